//! Whole racks that fail, return or are cut off. Every healthy cluster is also audited for segments
//! that could be in more racks.

use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_protocol::Slot;
use scatterback_protocol::admin::Figures;
use scatterback_protocol::message::{Message, Purpose, ToBackup};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeMap;

fn in_racks(seed: u64, nodes: usize, racks: usize) -> Setup {
    Setup {
        racks: Some(racks),
        ..Setup::plain(seed, nodes)
    }
}

/// Each of three zones has two racks.
fn in_zones(seed: u64, nodes: usize) -> Setup {
    Setup {
        zones: Some(3),
        ..in_racks(seed, nodes, 6)
    }
}

pub fn four_racks(seed: u64) -> Setup {
    in_racks(seed, 16, 4)
}

pub fn uneven_racks(seed: u64) -> Setup {
    in_racks(seed, 7, 2)
}

#[test]
fn a_rack_gets_no_third_juror_although_the_other_has_no_more_machines() {
    play_with(uneven_racks, larger_rack_is_killed);
}

/// The third machine of the smaller rack returns just afterwards, and so is in no jury.
pub fn larger_rack_is_killed(world: &mut World) {
    world.kill(1);
    world.run_for(SECOND * 5);
    world.nodes().step_by(2).for_each(|node| world.kill(node));
    world.start(1);
    world.read_keys(|_| true);
}

pub fn total(world: &mut World, figure: fn(Figures) -> u64) -> u64 {
    let status = world.operator().status().expect("a coordinator is up");
    status
        .nodes
        .iter()
        .filter_map(|it| it.health)
        .map(figure)
        .sum()
}

pub fn rack_is_destroyed(world: &mut World) {
    world.add_traffic();
    world.run_for(SECOND);
    if total(world, |it| it.segments_exposed) > 0 {
        Promise::ThreeCopies.fail("a segment has all its backups in one rack");
    }
    for machine in world.machines_in(world.setup.seed as usize % 2) {
        world.destroy(machine);
    }
    world.read_keys(|_| true);
}

#[test]
fn a_whole_rack_is_lost_and_no_key_with_it() {
    for (nodes, racks) in [(8, 2), (12, 3), (16, 4)] {
        play_with(|seed| in_racks(seed, nodes, racks), rack_is_destroyed);
    }
}

/// So many machines that fall silent together would otherwise be taken for a fault of the network.
#[test]
fn a_rack_that_loses_power_is_recovered_as_soon_as_one_machine() {
    play_with(
        |seed| in_racks(seed, 24, 4),
        |world| {
            // The coordinators are in the other three.
            let (rack, began) = (3, world.now);
            for machine in world.machines_in(rack) {
                world.cut_power(machine);
            }
            let deaths = world.observer.deaths.len() + world.in_rack(rack).len();
            assert!(world.run_until(SECOND * 20, |it| it.observer.deaths.len() == deaths));
            assert!(world.now - began < world.timeout() * 2);
            world.read_keys(|_| true);
            let has_two_sources = |slot| {
                let assignment = world.observer.map.assignment_of(Slot::at(slot));
                assignment.is_some_and(|it| it.sources.len() > 1)
            };
            assert!(!(0..16_384).any(has_two_sources), "a dead node got slots");
        },
    );
}

/// For a moment the survivors are all in doubt, as if the whole cluster were down.
#[test]
fn a_lost_rack_is_not_waited_for_because_the_others_were_slow_to_answer() {
    play_with(
        |seed| in_racks(seed, 12, 4),
        |world| {
            let (rack, coordinator) = (3, world.active_coordinator());
            let deaths = world.observer.deaths.len() + world.in_rack(rack).len();
            for machine in world.machines_in(rack) {
                world.destroy(machine);
            }
            assert!(world.run_until(SECOND * 20, |it| it.observer.deaths.len() == deaths));
            let nodes = world.nodes();
            world.obstruct(Fate::Held, world.timeout(), move |packet| {
                nodes.contains(&packet.from) && packet.to == coordinator
            });
            for node in world.nodes() {
                world.hint(coordinator, node, false);
            }
            let began = world.now;
            world.read_keys(|_| true);
            let took = world.now - began;
            assert!(took < world.timeout() * 5, "the keys froze for {took:?}");
        },
    );
}

#[test]
fn what_was_written_while_a_rack_was_away_is_spread_when_it_returns() {
    play_with(
        |seed| in_racks(seed, 8, 2),
        |world| {
            let away = world.in_rack(1);
            away.iter().for_each(|&id| world.wipe(id));
            world.write_keys(|_| true);
            world.run_for(SECOND * 2);
            assert!(total(world, |it| it.segments_exposed) > 0);
            away.iter().for_each(|&id| world.start(id));
            world.operator().demand_recovery(false);
            world.run_for(SECOND);
            assert_eq!(
                total(world, |it| it.segments_exposed + it.segments_crowded),
                0
            );
        },
    );
}

/// The coordinator reaches everybody, so the map goes on listing that rack's nodes.
#[test]
fn a_master_that_cannot_reach_one_of_four_racks_goes_on_saving_writes() {
    play_with(
        |seed| in_racks(seed, 28, 4),
        |world| {
            let subject = world.subject();
            let far = world.in_rack((subject.master + 1) % 4);
            let far: Vec<_> = far
                .into_iter()
                .filter(|id| world.nodes().contains(id))
                .collect();
            world.obstruct(Fate::Lost, FOREVER, move |Packet { from, to, .. }| {
                *from == subject.master && far.contains(to)
            });
            world.fill_heads(subject, 4);
            assert!(total(world, |it| it.heads_abandoned) <= 4);
            assert!(!world.observer.deaths.contains(&subject.log));
        },
    );
}

/// A full cluster still has room for the keys of a whole rack (rule: room-for-failures).
#[test]
fn a_cluster_that_is_filled_to_its_limit_has_room_for_a_rack() {
    fill_and_lose(&[0], |seed| Setup {
        absorb_rack: true,
        ..in_racks(seed, 6, 3)
    });
}

#[test]
fn a_cluster_that_is_filled_to_its_limit_has_room_for_a_zone() {
    fill_and_lose(&[0, 3], |seed| Setup {
        absorb_zone: true,
        ..in_zones(seed, 6)
    });
}

fn fill_and_lose(racks: &[usize], shape: fn(u64) -> Setup) {
    let setup = |seed| Setup {
        memory_bytes: 128 << 10,
        cold_keys: 1200,
        slots_used: 1000,
        value_bytes_max: 8,
        absorb: 0,
        ..shape(seed)
    };
    play_with(setup, |world| {
        let (cold, mut refused) = (world.keys(|key| key.kind == KeyKind::Cold), 0);
        for &key in &cold {
            let master = world.subject_of(key).master;
            let command = Command::Set(world.workload.values.issue(800));
            let reply = world.try_at(master, Request { key, command });
            refused += usize::from(reply.as_ref().is_some_and(Reply::is_refusal));
            world.run_for(SECOND / 50);
        }
        assert!(refused > 0);
        let lost = Vec::from_iter(racks.iter().flat_map(|&rack| world.in_rack(rack)));
        lost.iter().for_each(|&id| world.kill(id));
        world.read_keys(|_| true);
        let is_recovered = |world: &World| {
            let map = &world.observer.map;
            map.assignments()
                .all(|it| it.sources.is_empty() && map.owner(it).is_some())
        };
        assert!(world.run_until(SECOND * 20, is_recovered));
        cold.into_iter().for_each(|key| world.delete(key));
    });
}

/// The audit at the end finds any old segment that has not been moved.
#[test]
fn a_running_cluster_is_given_racks_by_restarting_its_nodes() {
    play(8, |world| {
        world.add_traffic();
        world.run_for(SECOND);
        world.setup.racks = Some(4);
        for node in world.nodes() {
            world.kill(node);
            world.start(node);
            world.run_for(SECOND);
        }
    });
}

#[test]
fn a_whole_zone_is_lost_and_no_key_with_it() {
    play_with(
        |seed| in_zones(seed, [12, 24][seed as usize % 2]),
        |world| {
            world.add_traffic();
            world.run_for(SECOND);
            for machine in [1, 4].map(|rack| world.machines_in(rack)).concat() {
                world.destroy(machine);
            }
            world.read_keys(|_| true);
        },
    );
}

#[test]
fn segments_that_are_down_to_one_copy_are_repaired_first() {
    let setup = |seed| Setup {
        masters: 1,
        cold_keys: 1500,
        memory_bytes: 2 << 20,
        ..Setup::plain(seed, 7)
    };
    play_with(setup, |world| {
        let order = |packet: &Packet| match &packet.message {
            Message::Backup(ToBackup::Copy(it))
                if it.purpose == Purpose::Repair && packet.from == 0 =>
            {
                Some((it.segment.id, it.skips_rests))
            }
            _ => None,
        };
        // The few repairs that begin between the two verdicts get nowhere meanwhile.
        world.obstruct(Fate::Lost, SECOND / 2, move |it| order(it).is_some());
        [1, 2].into_iter().for_each(|node| world.wipe(node));
        let mut first_orders = BTreeMap::new();
        world.run_until_sent(SECOND * 5, |packet| {
            if let Some((id, is_lone)) = order(packet) {
                let place = first_orders.len();
                first_orders.entry(id).or_insert((place, is_lone));
            }
            false
        });
        let lone = Vec::from_iter(first_orders.values().filter(|it| it.1).map(|it| it.0));
        assert!(lone.len() > 4 && first_orders.len() > lone.len() * 2);
        assert!(lone.iter().all(|&place| place < lone.len() + 4), "{lone:?}");
    });
}
