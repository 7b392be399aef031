//! A machine is cut off and replaced under its name, and then its process returns. The replacement may have taken
//! heads meanwhile, so that process is no witness that its name never had them (rule: proof-of-end).

use crate::stage::{FOREVER, SECOND, Stage};
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, peer_addr};
use scatterback_sim::{Setup, World};
use std::cell::Cell;
use std::rc::Rc;

const ORIGINAL: Id = 0;
const REPLACEMENT: Id = 1;
const MASTER: Id = 2;

#[test]
fn a_process_that_learns_of_its_death_and_its_replacement_at_once_vouches_for_nothing() {
    only_a_replacement_silences_the_witness(|world| world.isolate(&[ORIGINAL], FOREVER));
}

#[test]
fn nor_does_one_that_is_replaced_while_it_asks_to_join_again() {
    only_a_replacement_silences_the_witness(|world| {
        world.isolate(&[ORIGINAL], SECOND * 3);
        world.obstruct(Fate::Lost, FOREVER, |it| {
            it.from == ORIGINAL
                && (is_join(&it.message) || matches!(it.message, Message::Detour(_)))
        });
        world.await_sent(|it| it.from == ORIGINAL && is_join(&it.message));
    });
}

fn only_a_replacement_silences_the_witness(cut_off: fn(&mut World)) {
    for (seed, is_replaced) in (0..6).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new(Setup::plain(seed, 8));
        world.operator().await_service();
        world.operator().demand_recovery(false);
        world.wipe(REPLACEMENT);
        world.run_for(SECOND * 3);
        cut_off(&mut world);
        world.run_for(SECOND * 3);
        assert!(!is_member(&world, ORIGINAL));
        if is_replaced {
            replace_for_a_while(&mut world);
        }
        let_it_return(&mut world);
        assert_eq!(vouches(&mut world), !is_replaced, "in world {seed}");
    }
}

fn replace_for_a_while(world: &mut World) {
    world.processes[REPLACEMENT].name = world.processes[ORIGINAL].name.clone();
    world.start(REPLACEMENT);
    assert!(world.run_until(SECOND * 20, |it| is_member(it, REPLACEMENT)));
    world.run_for(SECOND);
    world.kill(REPLACEMENT);
    world.run_for(SECOND * 3);
}

/// It gets nothing but current maps, and no more of those than it needs to join. Any further one would also
/// show the replacement, and hide that the first was passed over.
fn let_it_return(world: &mut World) {
    world.heal_network();
    let (has_had_one, has_asked) = (Rc::new(Cell::new(false)), Cell::new(false));
    let (is_barred, newest) = (has_had_one.clone(), world.observer.map.version);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        if is_barred.get() && it.from == ORIGINAL && is_join(&it.message) {
            has_asked.set(true);
        }
        it.to == ORIGINAL
            && match it.message {
                Message::Node(ToNode::Map { version, .. }) => {
                    version < newest || has_asked.get() || is_barred.replace(true)
                }
                _ => true,
            }
    });
    let has_joined = (0..100).any(|_| {
        has_had_one.set(false);
        world.run_until(SECOND / 2, |it| is_member(it, ORIGINAL))
    });
    assert!(has_joined);
    world.heal_network();
    world.run_for(SECOND * 3);
}

/// Whether its inventory of a dead master's log says that its process has run all along.
fn vouches(world: &mut World) -> bool {
    world.kill(MASTER);
    let mut since = None;
    world.await_sent(|it| match &it.message {
        Message::Coordinator(ToCoordinator::Inventory(inventory)) if it.from == ORIGINAL => {
            since = inventory.process_since;
            true
        }
        _ => false,
    });
    since.is_some()
}

fn is_member(world: &World, node: Id) -> bool {
    (world.observer.map.up()).any(|it| it.profile.peer_addr == peer_addr(node))
}

fn is_join(message: &Message) -> bool {
    matches!(message, Message::Coordinator(ToCoordinator::Join { .. }))
}
