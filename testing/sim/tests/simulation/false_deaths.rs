//! Nodes that were wrongly declared dead rejoin at once, and the cluster then makes use of them at
//! once.

use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::message::{Message, ToCoordinator};
use scatterback_sim::clients::KeyKind;
use scatterback_sim::world::Id;
use scatterback_sim::world::costs::Costs;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

fn setup(seed: u64) -> Setup {
    Setup {
        watchers: true,
        ..Setup::plain(seed, 7)
    }
}

/// These nodes are declared dead now, and can rejoin after so long.
fn mistake_for_dead(world: &mut World, nodes: &[Id], absence: Duration) {
    world.isolate(nodes, absence);
    for &node in nodes {
        world.hint(world.active_coordinator(), node, true);
    }
}

/// On slow disks a master spaces out its changes of head by up to 1.6 s, because each holds up
/// writes. A head that takes no writes holds up none by being left.
#[test]
fn writes_resume_as_soon_as_there_are_enough_machines_again() {
    play_with(setup, |world| {
        let subject = world.subject();
        world.costs = Costs {
            disk_trip: MS * 30,
            ..Costs::default()
        };
        world.fill_heads(subject, 12);
        let others = Vec::from_iter(world.nodes().filter(|&id| id != subject.master));
        others[..2].iter().for_each(|&id| world.kill(id));
        world.run_for(SECOND * 4);
        world.costs = Costs::default();

        mistake_for_dead(world, &others[2..4], MS * 200);
        world.run_for(MS * 150);
        let write = world.new_value(subject.key);
        let reply = world.try_at(subject.master, write);
        assert!(reply.is_some_and(|it| it.error().is_some()));
        let is_up = |world: &World| world.observer.map.up().count() == 5;
        assert!(world.run_until(SECOND * 2, is_up));

        world.run_for(MS * 100);
        let write = world.new_value(subject.key);
        let reply = world.try_at(subject.master, write).expect("it answers");
        assert_eq!(reply.error(), None);
    });
}

/// Four deaths among seven nodes look like an outage, until two of the four turn out to have run
/// all along.
#[test]
fn the_dead_are_not_waited_for_once_most_nodes_prove_to_have_survived() {
    play_with(setup, |world| {
        let key = world.keys(|key| key.kind == KeyKind::Cold)[0];
        let victim = world.subject_of(key).master;
        let others = Vec::from_iter(world.nodes().filter(|&id| id != victim));
        // No slots are given away before all four deaths are known.
        world.obstruct(Fate::Held, MS * 100, |packet| {
            matches!(
                packet.message,
                Message::Coordinator(ToCoordinator::Inventory(_))
            )
        });
        let began = world.now;
        world.kill(victim);
        world.kill(others[0]);
        mistake_for_dead(world, &others[1..3], MS * 200);

        let client = world.begin_patiently(&[world.workload.read(key)]);
        world.finish(client, SECOND * 20);
        assert_eq!(world.observer.deaths.len(), 4);
        let took = world.now - began;
        assert!(took < SECOND * 2, "{took:?}");
    });
}
