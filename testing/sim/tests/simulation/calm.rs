//! Faults that clients should hardly notice.

use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World};

const STEPS: [Step; 4] = [Step::Receive, Step::ReadClock, Step::Poll, Step::Send];

fn nobody_dies(fault: impl Fn(&mut World)) {
    for coordinators in [1, 3] {
        let script = |world: &mut World| {
            world.add_traffic();
            let moment = SECOND / 1000 * world.rng.u32(..1000);
            world.run_for(moment);
            fault(world);
            world.run_for(SECOND * 8);
            assert_eq!(world.observer.deaths, []);
        };
        play_with(
            |seed| Setup {
                coordinators,
                ..Setup::plain(seed, 6)
            },
            script,
        );
    }
}

fn keeps_serving(world: &mut World) {
    let before = world.workload.tally;
    for _ in 0..10 {
        let start = world.now;
        world.write_keys(|_| true);
        world.read_keys(|_| true);
        assert!(world.now - start < SECOND);
        world.run_for(SECOND);
    }
    assert_eq!(
        (world.workload.tally.refused, world.workload.tally.unknown),
        (before.refused, before.unknown)
    );
    assert_eq!(world.observer.deaths, []);
}

#[test]
fn a_paused_coordinator_declares_nobody_dead() {
    nobody_dies(|world| {
        world.pause(
            world.active_coordinator(),
            STEPS[world.setup.seed as usize % 4],
            SECOND * 4,
        )
    });
}

#[test]
fn a_coordinator_that_is_cut_off_declares_nobody_dead() {
    for (is_deaf, is_mute) in [(true, true), (true, false), (false, true)] {
        nobody_dies(|world| {
            let id = world.active_coordinator();
            world.obstruct(Fate::Lost, SECOND * 4, move |packet| {
                is_deaf && packet.to == id || is_mute && packet.from == id
            });
        });
    }
}

#[test]
fn a_node_that_only_the_coordinators_cannot_reach_lives_on() {
    nobody_dies(|world| {
        let coordinators = world.coordinators();
        world.obstruct(Fate::Lost, SECOND * 4, move |packet| {
            packet.from.min(packet.to) == 0 && coordinators.contains(&packet.from.max(packet.to))
        });
    });
}

#[test]
fn a_pause_of_everything_kills_nobody() {
    for duration in [SECOND / 3, SECOND, SECOND * 4] {
        nobody_dies(|world| {
            for id in world.everyone() {
                let step = STEPS[world.rng.usize(..4)];
                world.pause(id, step, duration);
            }
        });
    }
}

#[test]
fn false_hints_kill_nobody() {
    nobody_dies(|world| world.everyone().for_each(|id| world.hint(id, 0, false)));
}

#[test]
fn masters_keep_serving_without_the_store() {
    play(6, |world| {
        world.trouble_store(1, FOREVER);
        keeps_serving(world);
    });
}

#[test]
fn masters_keep_serving_without_coordinators() {
    play(6, |world| {
        world.coordinators().for_each(|id| world.kill(id));
        keeps_serving(world);
    });
}

#[test]
fn without_coordinators_a_crash_stops_no_master_whose_head_is_elsewhere() {
    // Those that fall silent take longer to be missed than those whose connections close.
    for (is_silent, missed_after) in [(false, SECOND / 100), (true, SECOND * 2)] {
        play(8, |world| {
            for id in world.coordinators() {
                if is_silent {
                    world.cut_power(world.processes[id].machine)
                } else {
                    world.kill(id)
                }
            }
            world.run_for(missed_after);
            let subject = world.subject();
            let bystander = world
                .nodes()
                .find(|node| *node != subject.master && !subject.backups.contains(node));
            world.kill(bystander.expect("there are more than four nodes"));
            world.fill_heads(subject, 20);
        });
    }
}

#[test]
fn without_the_store_a_crash_stops_no_master_whose_head_is_elsewhere() {
    play(8, |world| {
        let latency = std::mem::replace(&mut world.setup.store_latency, FOREVER);
        let subject = world.subject();
        world.run_for(SECOND * 3);
        let bystander = world
            .nodes()
            .find(|node| *node != subject.master && !subject.backups.contains(node));
        world.kill(bystander.expect("there are more than four nodes"));
        world.fill_heads(subject, 20);
        world.setup.store_latency = latency;
        world.coordinators().for_each(|id| world.kill(id));
    });
}

#[test]
fn a_crash_freezes_only_the_dead_masters_keys_and_not_for_long() {
    for is_silent in [false, true] {
        play(8, |world| {
            let victim = world.subject().master;
            let mut clients = Vec::new();
            if is_silent {
                world.cut_power(victim)
            } else {
                world.kill(victim)
            }
            for key in world.keys(|_| true) {
                let is_frozen = world.observer.owner(world.workload.keys[key].slot) == Some(victim);
                let requests = [
                    world.workload.read(key),
                    world.workload.write(key, &mut world.rng),
                ];
                clients.push((world.begin(&requests), is_frozen));
            }
            world.run_for(SECOND / 4);
            assert!(
                clients
                    .iter()
                    .all(|&(client, is_frozen)| is_frozen || world.is_done(client))
            );
            world.run_for(SECOND * 7 / 4);
            assert!(clients.iter().all(|&(client, _)| world.is_done(client)));
            assert_eq!(world.observer.deaths.len(), 1);
        });
    }
}

#[test]
fn with_too_few_machines_reads_go_on_and_writes_are_refused() {
    play(4, |world| {
        let subject = world.subject();
        world.kill(subject.backups[0]);
        world.run_for(SECOND * 3);
        world.read_keys(|_| true);
        let write = world.new_value(subject.key);
        assert!(
            world
                .try_at(subject.master, write)
                .as_ref()
                .is_some_and(Reply::is_refusal)
        );
        assert!(matches!(
            world.try_get_at(subject.master, subject.key),
            Some(Reply::Bulk(_))
        ));
    });
}

#[test]
fn the_scrubber_repairs_one_rotten_disk_after_another() {
    play(5, |world| {
        for node in world.nodes() {
            let files = world.processes[node]
                .disk
                .files()
                .map(|(name, bytes)| (name.clone(), bytes.len()));
            for (name, length) in files.collect::<Vec<_>>() {
                let offset = world.rng.usize(..length);
                world.flip_bit(node, &name, offset);
            }
            world.run_for(SECOND * 15);
            assert_eq!(world.audit_replicas(), Ok(()));
        }
        assert_eq!(world.observer.deaths, []);
    });
}

#[test]
fn a_drained_node_keeps_neither_slots_nor_replicas() {
    play(6, |world| {
        world.add_traffic();
        let node = world.subject().master;
        world.operator().drain(node, false);
        world.run_for(SECOND * 20);
        let log = world.observer.log_of(node).expect("it is a member");
        assert!(
            world
                .observer
                .map
                .assignments()
                .all(|assignment| assignment.log != log && assignment.sources.is_empty())
        );
        assert_eq!(
            world.processes[node]
                .disk
                .files()
                .map(|(name, _)| &**name)
                .collect::<Vec<_>>(),
            ["identity", "journal"]
        );
        assert_eq!(world.observer.deaths, []);
    });
}

#[test]
fn a_rolling_restart_needs_no_recovery() {
    let setup = |seed| Setup {
        rebalance: true,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        world.add_traffic();
        for node in world.nodes() {
            world.stop(node);
            assert!(world.run_until(SECOND * 10, |world| !world.is_running(node)));
            world.start(node);
            world.run_for(SECOND * 2);
        }
        assert!(world.exits.iter().all(|(_, result)| result.is_ok()));
        assert_eq!(
            world
                .operator()
                .status()
                .expect("a coordinator answers")
                .recoveries,
            []
        );
    });
}
