//! Slots whose master is alive and answers the coordinator, but will never be able to serve them.

use crate::limits::small_memories;
use crate::races;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use scatterback_protocol::message::{Message, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::takeover::Chunk;
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Setup, World};

#[test]
fn a_master_that_reaches_no_backup_loses_its_slots_for_good() {
    play(6, |world| master_reaches_only(0, world));
}

#[test]
fn a_master_that_reaches_only_two_backups_loses_its_slots_for_good() {
    play(6, |world| master_reaches_only(2, world));
}

/// The promise for a failed master's keys is 2 s.
#[test]
fn a_master_that_reaches_too_few_backups_freezes_its_keys_for_under_2_s() {
    play(6, |world| {
        let subject = world.subject();
        let (master, nodes) = (subject.master, world.nodes());
        let is_unreached = move |node| {
            nodes.contains(&node) && node != master && !subject.backups[..2].contains(&node)
        };
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            packet.from == master && is_unreached(packet.to)
                || packet.to == master && is_unreached(packet.from)
        });
        let began = world.now;
        world.set(subject.key);
        let took = world.now - began;
        assert!(
            took < SECOND * 2,
            "the cut-off master's key took no write for {took:?}"
        );
    });
}

/// Neither a short fault of one master's links nor a long one of everyone's costs a recovery.
#[test]
fn no_master_is_declared_dead_for_links_that_return_in_time() {
    for (is_everyone, millis) in [(false, 500), (false, 800), (true, 1500), (true, 5000)] {
        play(7, |world| {
            let (master, nodes) = (world.subject().master, world.nodes());
            world.add_traffic();
            let delay = world.rng.u32(..800);
            world.run_for(SECOND / 1000 * delay);
            world.obstruct(Fate::Lost, SECOND / 1000 * millis, move |packet| {
                let ends = [packet.from, packet.to];
                ends.iter().all(|it| nodes.contains(it)) && (is_everyone || ends.contains(&master))
            });
            world.run_for(SECOND * 10);
            assert_eq!(world.observer.deaths, [], "after {millis} ms");
        });
    }
}

fn master_reaches_only(count: usize, world: &mut World) {
    let subject = world.subject();
    let master = subject.master;
    let unreached: Vec<Id> = world
        .nodes()
        .filter(|&node| node != master)
        .skip(count)
        .collect();
    world.add_traffic();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.from == master && unreached.contains(&packet.to)
            || packet.to == master && unreached.contains(&packet.from)
    });
    world.set(subject.key);
    world.read_keys(|_| true);
    world.run_for(SECOND * 10);
    assert_eq!(world.observer.deaths, [subject.log]);
}

/// Each opens its last heads on the other alone, from where they cannot be copied.
#[test]
fn two_masters_that_reach_only_each_other_are_recovered() {
    play(8, |world| {
        let subject = world.subject();
        let other = world
            .nodes()
            .find(|node| *node != subject.master && !subject.backups.contains(node));
        let (master, other, nodes) = (
            subject.master,
            other.expect("there are more than four nodes"),
            world.nodes(),
        );
        // One is cut off sooner, and so is back in its next incarnation to answer for the other's
        // log.
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            packet.from == other && nodes.contains(&packet.to) && packet.to != master
        });
        world.run_for(SECOND);
        split(world, vec![master, other]);
        world.add_traffic();
        world.set(subject.key);
        world.read_keys(|_| true);
    });
}

#[test]
fn no_slots_are_moved_between_nodes_that_do_not_reach_each_other() {
    play(10, |world| {
        split(world, world.nodes().take(5).collect());
        world.add_traffic();
        world.run_for(SECOND * 3);
        world.operator().drain(0, false);
        world.run_for(SECOND * 10);
        assert!(
            world
                .observer
                .map
                .assignments()
                .all(|assignment| world.observer.owner(assignment.slots.first) != Some(0))
        );
        world.read_keys(|_| true);
        assert_eq!(world.observer.deaths, []);
    });
}

/// The coordinator still thinks that it takes writes.
#[test]
fn no_slots_are_moved_off_a_master_that_has_just_lost_its_backups() {
    play(6, |world| {
        let subject = world.subject();
        world.operator().drain(subject.master, false);
        world
            .await_sent(|packet| matches!(packet.message, Message::Node(ToNode::WantLoads { .. })));
        let side = world.nodes().filter(|node| !subject.backups.contains(node));
        split(world, side.collect());
        let write = world.new_value(subject.key);
        world.begin_at(subject.master, write);
        world.run_for(SECOND * 3);
        assert!(
            world
                .observer
                .map
                .assignments()
                .all(|assignment| assignment.sources.is_empty())
        );
        assert!(matches!(
            world.try_get_at(subject.master, subject.key),
            Some(Reply::Bulk(_))
        ));
    });
}

#[test]
fn reads_go_on_without_a_break_when_no_master_reaches_three_backups() {
    for side in [2, 3] {
        play(side * 2, |world| {
            let subject = world.subject();
            split(world, world.nodes().take(side).collect());
            serves_reads_without_a_break(world, subject);
            assert_eq!(world.observer.deaths, []);
        });
    }
}

#[test]
fn reads_go_on_without_a_break_when_three_machines_are_left_and_a_link_fails() {
    play(4, |world| {
        let subject @ Subject {
            master,
            backups: [dead, near, _],
            ..
        } = world.subject();
        world.kill(dead);
        world.run_for(SECOND * 3);
        split(world, vec![master, near]);
        serves_reads_without_a_break(world, subject);
    });
}

fn serves_reads_without_a_break(world: &mut World, subject: Subject) {
    world.run_for(SECOND * 6);
    for _ in 0..100 {
        assert!(matches!(
            world.try_get_at(subject.master, subject.key),
            Some(Reply::Bulk(_))
        ));
        world.run_for(SECOND / 20);
    }
}

/// Cuts these nodes off from the others. All still reach the coordinators.
fn split(world: &mut World, side: Vec<Id>) {
    let nodes = world.nodes();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        nodes.contains(&packet.from)
            && nodes.contains(&packet.to)
            && side.contains(&packet.from) != side.contains(&packet.to)
    });
}

#[test]
fn no_master_is_declared_dead_when_none_reaches_a_backup() {
    play(6, |world| {
        let nodes = world.nodes();
        world.obstruct(Fate::Lost, SECOND * 10, move |packet| {
            nodes.contains(&packet.from) && nodes.contains(&packet.to)
        });
        world.run_for(SECOND * 15);
        assert_eq!(world.observer.deaths, []);
    });
}

/// Backups cannot tell that their chunks are lost, and would each time be the first to offer again.
#[test]
fn a_replay_ends_although_only_one_holder_of_a_segment_reaches_the_recovery_masters() {
    play(9, |world| {
        let subject = world.subject();
        let mut unheard = subject.backups;
        world.rng.shuffle(&mut unheard);
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            matches!(packet.message, Message::Master(ToMaster::Chunk(_)))
                && unheard[..2].contains(&packet.from)
        });
        world.kill(subject.master);
        world.read_keys(|_| true);
    });
}

/// The source's segments were last sent long ago, to the first recovery master. That says nothing
/// about the network.
#[test]
fn a_lost_chunk_is_soon_sent_again_when_a_source_is_read_a_second_time() {
    play_with(races::setup, |world| {
        let first = world.subject();
        world.obstruct(Fate::Lost, FOREVER, |packet| {
            matches!(
                packet.message,
                Message::Coordinator(ToCoordinator::DropSources { .. })
            )
        });
        world.kill(first.master);
        world.read_keys(|_| true);
        world.run_for(SECOND * 10);
        let segments = world
            .observer
            .digest(first.log)
            .expect("it has a head")
            .segments;
        let lost = segments.first().expect("the log is long").id;
        world.obstruct(Fate::Lost, SECOND / 2, move |packet| {
            matches!(packet.message, Message::Master(ToMaster::Chunk(Chunk { source, segment, .. })) if (source, segment) == (first.log, lost))
        });
        let recovery_master = world.subject_of(first.key).master;
        world.kill(recovery_master);
        world.run_for(SECOND * 2);
        let status = world.operator().status().expect("a coordinator answers");
        assert_eq!(
            status
                .nodes
                .iter()
                .map(|node| node.slots_served)
                .sum::<usize>(),
            SLOT_COUNT
        );
    });
}

#[test]
fn a_move_freezes_nothing_although_only_one_side_hears_of_it() {
    play(7, |world| only_one_side_hears_of_a_move(true, world));
    play(7, |world| only_one_side_hears_of_a_move(false, world));
}

/// The side that hears of the move has missed the change itself, and gets the whole map instead.
#[test]
fn a_move_that_one_side_learns_from_a_whole_map_freezes_nothing() {
    for giver_hears in [true, false] {
        play(7, |world| {
            let coordinator = world.active_coordinator();
            world.obstruct(Fate::Lost, FOREVER, move |packet| {
                let is_change = matches!(
                    packet.message,
                    Message::Node(ToNode::Map { since: 1.., .. })
                );
                packet.from == coordinator && is_change
            });
            only_one_side_hears_of_a_move(giver_hears, world);
        });
    }
}

fn only_one_side_hears_of_a_move(giver_hears: bool, world: &mut World) {
    let (subject, coordinator) = (world.subject(), world.active_coordinator());
    world.operator().drain(subject.master, false);
    world.await_sent(|packet| matches!(packet.message, Message::Node(ToNode::WantLoads { .. })));
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_deaf = (packet.to == subject.master) != giver_hears;
        packet.from == coordinator
            && is_deaf
            && !matches!(packet.message, Message::Node(ToNode::WantLoads { .. }))
    });
    let slots = |world: &World| {
        world
            .observer
            .map
            .assignments()
            .find(|it| !it.sources.is_empty())
            .map(|it| it.slots)
    };
    assert!(world.run_until(SECOND * 10, |world| slots(world).is_some()));
    world.run_for(world.timeout() / 4);
    let began = world.now;
    world.read_keys(|_| true);
    let took = world.now - began;
    assert!(took < world.timeout(), "the keys froze for {took:?}");
}

/// Each side is well, and the migration source has stopped serving the slots.
#[test]
fn a_move_ends_although_its_two_sides_cannot_reach_each_other() {
    play(7, |world| {
        let subject = world.subject();
        world.add_traffic();
        world.operator().drain(subject.master, false);
        let target = world.await_recovery_master(subject);
        // In some worlds it has part of the slots by then, and has served them.
        let delay = world.rng.u32(..4);
        world.run_for(SECOND / 2000 * delay);
        let link = [subject.master, target];
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            link == [packet.from, packet.to] || link == [packet.to, packet.from]
        });
        world.set(subject.key);
        world.read_keys(|_| true);
        assert_eq!(world.observer.deaths, []);
    });
}

/// Each half has enough backups, and everyone reaches the coordinators.
#[test]
fn a_moving_key_is_served_during_a_clean_split() {
    play(10, |world| {
        let subject = world.subject();
        world.operator().drain(subject.master, false);
        let target = world.await_recovery_master(subject);
        let others = world
            .nodes()
            .filter(|&node| node != subject.master && node != target);
        split(world, others.take(4).chain([subject.master]).collect());
        let reader = world.begin(&[world.workload.read(subject.key)]);
        let is_served = world.run_until(SECOND * 30, |world| world.is_done(reader));
        world.heal_network();
        world.finish(reader, SECOND * 20);
        assert_eq!(world.observer.deaths, []);
        assert!(
            is_served,
            "the moving key is not served while the split lasts"
        );
    });
}

/// In some worlds the new owner has part of the slots when the split comes, and has served them.
#[test]
fn a_move_across_a_clean_split_freezes_its_keys_for_under_2_s_and_ends() {
    for is_one_way in [false, true] {
        play_with(races::setup, |world| {
            let subject = world.subject();
            world.add_traffic();
            world.operator().drain(subject.master, false);
            let target = world.await_recovery_master(subject);
            let delay = world.rng.u32(..4);
            world.run_for(SECOND / 2000 * delay);
            // No node but a coordinator hears from the old owner's memory.
            let nodes = world.nodes();
            world.obstruct(Fate::Lost, FOREVER, move |packet| {
                let is_cut = match packet.message {
                    Message::Master(ToMaster::Pull(_)) => !is_one_way,
                    Message::Master(ToMaster::MigrationChunk(_) | ToMaster::Found { .. }) => true,
                    _ => false,
                };
                is_cut && nodes.contains(&packet.from) && nodes.contains(&packet.to)
            });
            let began = world.now;
            world.read_keys(|key| key.kind == KeyKind::String);
            world.set(subject.key);
            let took = world.now - began;
            assert!(took < SECOND * 2, "the keys froze for {took:?}");
            assert!(world.run_until(SECOND * 20, |world| {
                let mut assignments = world.observer.map.assignments();
                assignments.all(|it| it.sources.is_empty() && it.log != subject.log)
            }));
            assert_eq!(world.subject_of(subject.key).master, target);
            assert_eq!(world.observer.deaths, []);
        });
    }
}

/// One master's slots have many chunks, and it is drained. None of them arrives directly until one
/// has come through the coordinator.
fn relay_one_chunk(world: &mut World) {
    let master = world.subject().master;
    let coordinator = world.active_coordinator();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        is_chunk(packet) && packet.from == master && packet.to != coordinator
    });
    world.operator().drain(master, false);
    world.await_sent(|packet| match &packet.message {
        Message::Master(ToMaster::MigrationChunk(chunk)) => {
            packet.from == coordinator && !chunk.entries.is_empty()
        }
        _ => false,
    });
    world.heal_network();
}

fn is_chunk(packet: &Packet) -> bool {
    matches!(packet.message, Message::Master(ToMaster::MigrationChunk(_)))
}

fn one_large_slot(seed: u64) -> Setup {
    Setup {
        memory_bytes: 1 << 20,
        cold_keys: 200,
        slots_used: 1,
        ..Setup::plain(seed, 6)
    }
}

/// The old owner was only slow for a moment, or the link has been mended.
#[test]
fn a_move_leaves_the_coordinator_alone_once_the_direct_route_works() {
    play_with(one_large_slot, |world| {
        relay_one_chunk(world);
        let (coordinator, mut direct, mut relayed) = (world.active_coordinator(), 0, 0);
        world.run_until_sent(SECOND * 5, |packet| {
            if is_chunk(packet) && packet.to != coordinator {
                relayed += usize::from(packet.from == coordinator);
                direct += usize::from(packet.from != coordinator);
            }
            false
        });
        assert!(relayed < direct, "{relayed} relayed, {direct} direct");
    });
}

/// Here no further chunk comes, as when the replay has to wait.
#[test]
fn keys_of_a_relayed_move_are_served_without_a_coordinator() {
    play_with(one_large_slot, |world| {
        relay_one_chunk(world);
        world.obstruct(Fate::Lost, FOREVER, is_chunk);
        world.coordinators().for_each(|id| world.kill(id));
        world.read_keys(|_| true);
    });
}

/// The link fails after a direct chunk, and again no further one comes.
#[test]
fn keys_of_a_direct_move_are_served_after_a_clean_split() {
    play_with(one_large_slot, |world| {
        let master = world.subject().master;
        world.operator().drain(master, false);
        let chunk = world.await_sent(|packet| match &packet.message {
            Message::Master(ToMaster::MigrationChunk(chunk)) => !chunk.entries.is_empty(),
            _ => false,
        });
        world.run_for(SECOND / 500);
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            is_chunk(packet) || (packet.from, packet.to) == (master, chunk.to)
        });
        let keys = world.keys(|key| key.kind == KeyKind::Cold);
        for &key in keys.iter().rev().take(3) {
            let reader = world.begin_patiently(&[world.workload.read(key)]);
            assert!(world.run_until(SECOND * 2, |world| world.is_done(reader)));
        }
    });
}

/// Not even the coordinator can pass their messages on, so the slots go to a third master.
#[test]
fn a_move_ends_although_its_two_sides_have_no_route_at_all() {
    play(7, |world| {
        let subject = world.subject();
        world.add_traffic();
        world.operator().drain(subject.master, false);
        let target = world.await_recovery_master(subject);
        let delay = world.rng.u32(..4);
        world.run_for(SECOND / 2000 * delay);
        let (link, coordinators) = ([subject.master, target], world.coordinators());
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            link == [packet.from, packet.to]
                || link == [packet.to, packet.from]
                || coordinators.contains(&packet.to) && matches!(packet.message, Message::Master(_))
        });
        world.set(subject.key);
        world.read_keys(|_| true);
        assert_eq!(world.observer.deaths, []);
    });
}

#[test]
fn a_recovery_ends_although_the_recovery_master_cannot_reach_the_dead_masters_migration_source() {
    play(8, |world| {
        let migration_source = world.subject();
        let block_migrations = move |packet: &Packet| {
            matches!(packet.message, Message::Master(ToMaster::MigrationChunk(_)))
        };
        world.obstruct(Fate::Lost, FOREVER, block_migrations);
        world.operator().drain(migration_source.master, false);
        world.await_recovery_master(migration_source);
        let target = world.subject_of(migration_source.key);
        world.kill(target.master);
        let link = [migration_source.master, world.await_recovery_master(target)];
        world.heal_network();
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            link == [packet.from, packet.to] || link == [packet.to, packet.from]
        });
        world.read_keys(|_| true);
    });
}

#[test]
fn a_recovery_master_that_runs_out_of_memory_hands_its_slots_on() {
    play_with(crowdable, |world| {
        strand_a_recovery_master(world);
        world.read_keys(|_| true);
        assert_eq!(world.observer.deaths.len(), 1);
        delete_cold_keys(world);
    });
}

#[test]
fn slots_that_are_handed_on_keep_the_writes_of_their_first_recovery_master() {
    play_with(crowdable, first_recovery_master_is_slow_to_migrate);
}

#[test]
fn a_recovery_master_keeps_nothing_else_of_the_slots_that_it_hands_on() {
    play_with(crowdable, |world| {
        let (recovery_master, thawed) = strand_a_recovery_master(world);
        world.obstruct(Fate::Lost, SECOND * 2, |packet| {
            matches!(packet.message, Message::Master(ToMaster::Pull(_)))
        });
        world.await_sent(|packet| matches!(packet.message, Message::Master(ToMaster::Pull(_))));
        world.run_for(SECOND / 2);
        for index in world.keys(|key| key.kind == KeyKind::Cold) {
            let key = &world.workload.keys[index];
            let (slot, name) = (key.slot, key.name.clone());
            if world.observer.owner(slot) != Some(recovery_master) {
                let log = world.log_in_memory(recovery_master).expect("it is running");
                let is_kept = log.get(slot, name.as_bytes()).is_some();
                assert_eq!(is_kept, thawed.contains(&index), "{name}");
            }
        }
        delete_cold_keys(world);
    });
}

#[test]
fn slots_that_are_handed_on_survive_the_death_of_either_side() {
    play_with(crowdable, |world| {
        let (recovery_master, settled) = strand_a_recovery_master(world);
        let pull =
            world.await_sent(|packet| matches!(packet.message, Message::Master(ToMaster::Pull(_))));
        let (delay, victim) = (
            world.rng.u32(..20),
            if world.rng.bool() {
                recovery_master
            } else {
                pull.from
            },
        );
        world.run_for(SECOND / 1000 * delay);
        world.kill(victim);
        world.start_after(victim, SECOND / 1000);
        read_at_once(world, &settled);
        world.read_keys(|_| true);
        delete_cold_keys(world);
    });
}

/// The growth limit is off, so that one master can be filled while the others have room.
pub fn crowdable(seed: u64) -> Setup {
    Setup {
        absorb: 0,
        ..small_memories(seed)
    }
}

/// The next owners have the dead log's values long before those that have replaced them.
pub fn first_recovery_master_is_slow_to_migrate(world: &mut World) {
    // So much is written that the migration takes several chunks, of which only the first comes.
    let (_, settled) = strand_after_large_writes(world, 30);
    world.await_sent(|packet| {
        matches!(packet.message, Message::Master(ToMaster::MigrationChunk(_)))
    });
    world.obstruct(Fate::Lost, SECOND * 2, |packet| {
        matches!(packet.message, Message::Master(ToMaster::Pull(_)))
    });
    world.run_for(SECOND);
    read_at_once(world, &settled);
    world.read_keys(|_| true);
    delete_cold_keys(world);
}

#[test]
fn a_recovery_master_whose_share_does_not_fit_goes_on_answering() {
    play_with(crowdable, full_recovery_master_is_asked_for_every_key);
}

/// The coordinator never hears that the share does not fit, so nobody else can answer.
pub fn full_recovery_master_is_asked_for_every_key(world: &mut World) {
    let (recovery_master, settled) = strand_a_recovery_master(world);
    let cannot_replay = |packet: &Packet| {
        matches!(
            packet.message,
            Message::Coordinator(ToCoordinator::CannotReplay { .. })
        )
    };
    world.obstruct(Fate::Lost, FOREVER, cannot_replay);
    world.await_sent(|packet| packet.from == recovery_master && cannot_replay(packet));
    world.read_keys(|_| true);
    let slot = world.workload.keys[settled[0]].slot;
    assert_eq!(world.observer.owner(slot), Some(recovery_master));
    world.await_sent(|packet| packet.from == recovery_master && cannot_replay(packet));
    world.heal_network();
    delete_cold_keys(world);
}

/// Kills a master, and fills one of its recovery masters before the first chunk comes. Returns that
/// recovery master, and the inherited keys that it has overwritten meanwhile.
fn strand_a_recovery_master(world: &mut World) -> (Id, Vec<usize>) {
    strand_after_large_writes(world, 0)
}

/// The same, and so many more of its inherited keys get large values first.
fn strand_after_large_writes(world: &mut World, count: usize) -> (Id, Vec<usize>) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let keys_of = |world: &World, master| -> Vec<usize> {
        let is_its =
            |key: &usize| world.observer.owner(world.workload.keys[*key].slot) == Some(master);
        cold.iter().copied().filter(is_its).collect()
    };
    let subject = world.subject_of(cold[0]);
    let inherited: Vec<usize> = keys_of(world, subject.master)
        .into_iter()
        .take(70)
        .collect();
    let own: Vec<Vec<usize>> = world.nodes().map(|node| keys_of(world, node)).collect();
    inherited
        .iter()
        .for_each(|&key| assert!(grow(world, subject.master, key)));

    world.lose_reads(|_| true);
    world.kill(subject.master);
    let recovery_master = world.await_recovery_master(subject);
    world.run_for(SECOND);
    let recovery_masters_keys = keys_of(world, recovery_master);
    let mut settled: Vec<usize> = inherited
        .iter()
        .copied()
        .filter(|key| recovery_masters_keys.contains(key))
        .step_by(3)
        .collect();
    settled.iter().for_each(|&key| world.set(key));
    let small = own[subject.master]
        .iter()
        .filter(|key| !inherited.contains(key));
    for &key in small
        .filter(|key| recovery_masters_keys.contains(key))
        .take(count)
    {
        assert!(grow(world, recovery_master, key));
        settled.push(key);
    }
    assert!(
        !own[recovery_master]
            .iter()
            .all(|&key| grow(world, recovery_master, key)),
        "it should be full"
    );
    world.heal_network();
    (recovery_master, settled)
}

/// Returns whether there was room.
fn grow(world: &mut World, master: Id, key: usize) -> bool {
    let command = Command::Set(world.workload.values.issue(800));
    !world
        .try_at(master, Request { key, command })
        .as_ref()
        .is_some_and(Reply::is_refusal)
}

/// Each key has a client to itself, so that one that is held does not keep the others from being
/// tried.
fn read_at_once(world: &mut World, keys: &[usize]) {
    for &key in keys {
        world.begin(&[world.workload.read(key)]);
    }
}

fn delete_cold_keys(world: &mut World) {
    world
        .keys(|key| key.kind == KeyKind::Cold)
        .into_iter()
        .for_each(|key| world.delete(key));
}
