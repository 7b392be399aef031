//! A store that has lost a commit must be noticed, and a sound one should need no operator.

use crate::ends::{by_default, start_all_but};
use crate::on_demand::show;
use crate::stage::{FOREVER, SECOND, Stage, play, play_with};
use scatterback_format::replica::IDENTITY_FILE;
use scatterback_protocol::ClusterId;
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::Disk;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::world::store::Store;
use scatterback_sim::{Promise, Setup, World, run_script};

pub fn with_one_master(seed: u64) -> Setup {
    Setup {
        masters: 1,
        nodes: 12,
        machines: 12,
        ..by_default(seed)
    }
}

#[test]
fn no_write_is_saved_before_disks_remember_the_stores_state() {
    play(6, store_goes_back_just_after_a_write);
}

fn store_goes_back_just_after_a_write(world: &mut World) {
    let subject = world.subject();
    let old = world.store.clone();
    world.kill(subject.master);
    world.set(subject.key);
    world.cut_all_power();
    world.operator().demand_refusal_of(old);
}

#[test]
fn no_source_is_dropped_before_disks_remember_the_stores_state() {
    play(6, |world| {
        let subject = world.subject();
        let old = world.store.clone();
        world.kill(subject.master);
        world.await_sent(|it| matches!(it.message, Message::Backup(ToBackup::Retired { .. })));
        world.run_for(SECOND / 20);
        world.cut_all_power();
        world.operator().demand_refusal_of(old);
    });
}

/// Returns an old store, and the only nodes that have heard of a later one: a master, and the
/// backups of a write that relies on it.
fn write_under_a_commit_that_few_know(world: &mut World) -> (Store, [Id; 4]) {
    write_unknown_to_most(world, None)
}

/// Kills all standbys but one that is `absent` anyway.
fn write_unknown_to_most(world: &mut World, absent: Option<Id>) -> (Store, [Id; 4]) {
    let first = world.subject();
    let old = world.store.clone();
    let only_coordinator = world.active_coordinator();
    for standby in world.coordinators() {
        if standby != only_coordinator && Some(standby) != absent {
            world.kill(standby);
        }
    }
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_close = matches!(packet.message, Message::Backup(ToBackup::Close { .. }));
        is_close || packet.from == only_coordinator && packet.to != first.master
    });
    while world.store.counter == old.counter {
        world.set(first.key);
    }
    let subject = world.subject();
    let [one, two, three] = subject.backups;
    (old, [subject.master, one, two, three])
}

#[test]
fn a_node_that_has_lost_its_disk_does_not_vouch_for_the_store() {
    play_with(by_default, |world| {
        let subject = world.subject();
        kill_everything(world);
        world.wipe(subject.backups[0]);
        start_all_but(world, &subject.backups[1..]);
        let counter = world.store.counter;
        world.run_for(SECOND * 20);
        if world.store.counter != counter {
            Promise::Stability.fail("a coordinator has taken over");
        }
    });
}

/// A node that has yet to hear of its admission names no cluster, as one that has lost its disk does.
#[test]
fn coordinators_that_restart_while_the_cluster_forms_need_no_operator() {
    for (seed, uninformed) in [(0, 9), (1, 9), (2, 5), (3, 5)] {
        let story = run_script(by_default(seed), |world| {
            let coordinators = world.coordinators();
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                coordinators.contains(&it.from) && it.to < uninformed
            });
            world.operator().await_service();
            world.coordinators().for_each(|id| world.kill(id));
            world.run_for(SECOND / 10);
            let counter = world.store.counter;
            world.end_faults();
            if !world.run_until(SECOND * 20, |world| world.store.counter > counter) {
                Promise::Recovery.fail("no coordinator has taken over");
            }
            world.operator().demand_recovery(false);
        });
        if let Err(failure) = story {
            panic!("seed {seed}: {failure}");
        }
    }
}

#[test]
fn nodes_that_were_declared_dead_before_they_heard_of_their_cluster_vouch_for_the_store() {
    restart_coordinators_of_a_new_cluster(|world| {
        let is_alone = |world: &World| world.observer.map.up().count() == 1;
        assert!(world.run_until(SECOND * 10, is_alone));
        world.heal_network();
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(
                it.message,
                Message::Coordinator(ToCoordinator::Join {
                    replaces: Some(_),
                    ..
                })
            )
        });
        world.run_for(SECOND);
    });
}

/// Their disks are still empty, as if they had been wiped.
#[test]
fn a_new_cluster_needs_no_operator_if_its_nodes_restart_before_they_hear_of_it() {
    restart_coordinators_of_a_new_cluster(kill_everything);
}

/// Only one of five nodes has heard that the cluster has formed when `meanwhile` is called.
fn restart_coordinators_of_a_new_cluster(meanwhile: fn(&mut World)) {
    for seed in 0..4 {
        let setup = Setup {
            nodes: 5,
            machines: 5,
            masters: 5,
            ..by_default(seed)
        };
        let story = run_script(setup, |world| {
            let coordinators = world.coordinators();
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                coordinators.contains(&it.from) && it.to < 4
            });
            world.operator().await_service();
            meanwhile(world);
            world.coordinators().for_each(|id| world.kill(id));
            world.run_for(SECOND / 10);
            let counter = world.store.counter;
            world.end_faults();
            if !world.run_until(SECOND * 20, |world| world.store.counter > counter) {
                Promise::Recovery.fail("no coordinator has taken over");
            }
            world.operator().demand_recovery(false);
        });
        if let Err(failure) = story {
            panic!("seed {seed}: {failure}");
        }
    }
}

#[test]
fn an_old_store_is_not_trusted_while_all_who_know_better_are_cut_off() {
    play_with(with_one_master, |world| {
        let (old, knowing) = write_under_a_commit_that_few_know(world);
        let isolate = |world: &mut World| world.isolate(&knowing, FOREVER);
        world.operator().demand_refusal_while(old, isolate);
    });
}

#[test]
fn an_active_coordinator_that_was_paused_does_not_trust_an_old_store() {
    coordinator_misses_a_restart_of_the_store(|world| {
        let active = world.active_coordinator();
        world.pause(active, Step::Receive, FOREVER);
        (active, None)
    });
}

#[test]
fn an_active_coordinator_that_was_cut_off_does_not_trust_an_old_store() {
    coordinator_misses_a_restart_of_the_store(|world| {
        let active = world.active_coordinator();
        world.isolate(&[active], FOREVER);
        (active, None)
    });
}

#[test]
fn a_standby_that_was_paused_does_not_trust_an_old_store() {
    coordinator_misses_a_restart_of_the_store(|world| {
        let packet = world.await_sent(is_leading);
        let standby = packet.to;
        world.pause(standby, Step::Receive, FOREVER);
        world.transmit(Box::new(packet));
        (standby, None)
    });
}

#[test]
fn a_late_word_of_the_last_coordinator_does_not_vouch_for_an_old_store() {
    coordinator_misses_a_restart_of_the_store(|world| {
        let packet = world.await_sent(is_leading);
        world.kill(packet.to);
        (packet.to, Some(packet))
    });
}

/// The store goes back to just the counter that the sleeper knows, so its next write would succeed.
#[test]
fn a_paused_coordinator_does_not_act_on_a_store_that_has_forgotten_its_successor() {
    for step in [Step::Receive, Step::ReadClock, Step::Poll, Step::Send] {
        play_with(with_one_master, |world| {
            world.run_for(SECOND * 5);
            let sleeper = world.active_coordinator();
            world.pause(sleeper, step, FOREVER);
            world.run_for(SECOND / 5);
            let old = world.store.clone();
            let cut_off = world.subject().backups;
            let knowing = [cut_off.as_slice(), &[world.subject().master]].concat();
            let (standbys, informed) = (world.coordinators(), knowing.clone());
            world.obstruct(Fate::Lost, FOREVER, move |it| {
                let from_informed = standbys.contains(&it.from) || informed.contains(&it.from);
                from_informed && !standbys.contains(&it.to) && !informed.contains(&it.to)
            });
            assert!(world.run_until(SECOND * 5, |world| world.store.counter > old.counter));
            world.run_for(SECOND / 20);
            let others = world.coordinators().filter(|&id| id != sleeper);
            others.for_each(|id| world.kill(id));
            world.heal_network();
            world.isolate(&knowing, FOREVER);
            world.run_for(SECOND * 6);
            let (counter, present) = (old.counter, std::mem::replace(&mut world.store, old));
            world.resume(sleeper);
            if world.run_until(SECOND * 20, |world| world.store.counter != counter) {
                Promise::Stability.fail("a coordinator accepts an old store");
            }
            world.store = present;
        });
    }
}

#[test]
fn coordinators_that_wake_from_a_long_pause_need_no_operator() {
    // If standbys have kept watch, three nodes may have failed meanwhile.
    for (all_sleep, deaths) in [(true, 2), (false, 3)] {
        play_with(by_default, |world| {
            world.run_for(SECOND * 2);
            let (victims, active) = (world.subject().backups, world.active_coordinator());
            for id in world.coordinators().filter(|&id| all_sleep || id == active) {
                let span = SECOND * 4 + SECOND / 1000 * world.rng.u32(..2000);
                world.pause(id, Step::Receive, span);
            }
            victims[..deaths].iter().for_each(|&id| world.kill(id));
            world.run_for(SECOND * 12);
            let status = world.operator().status().expect("a coordinator is active");
            let down = status.nodes.iter().filter(|it| !it.member.up);
            assert_eq!(down.count(), deaths);
        });
    }
}

/// The map is the one that its own cluster would send, so it has the node's own nonce.
#[test]
fn a_map_of_another_cluster_does_not_claim_a_node_that_it_calls_dead() {
    play_with(by_default, |world| {
        let (node, coordinators) = (world.subject().master, world.coordinators());
        let is_up = |world: &World| {
            let mut up = world.observer.map.up();
            up.any(|it| it.profile.name == world.processes[node].name)
        };
        world.kill(node);
        assert!(world.run_until(SECOND * 5, |world| !is_up(world)));
        world.obstruct(Fate::Lost, FOREVER, move |it| it.to == node);
        world.start(node);
        // It learns of its predecessor, but not of its admission.
        let is_map = move |it: &Packet| {
            let is_whole = matches!(it.message, Message::Node(ToNode::Map { since: 0, .. }));
            is_whole && it.to == node && coordinators.contains(&it.from)
        };
        let map = world.await_sent(&is_map);
        deliver(world, map);
        assert!(world.run_until(SECOND * 5, is_up));
        assert!(world.run_until(SECOND * 5, |world| !is_up(world)));
        let mut map = world.await_sent(&is_map);
        let ours = std::mem::replace(&mut map.cluster, ClusterId(7));
        deliver(world, map);
        world.run_for(SECOND / 10);
        assert_eq!(world.await_sent(|it| it.from == node).cluster, ours);
        world.heal_network();
    });
}

/// Lets only this packet through to its recipient.
fn deliver(world: &mut World, packet: Packet) {
    let (to, message, cluster) = (packet.to, packet.message.clone(), packet.cluster);
    world.heal_network();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.to == to && (it.cluster != cluster || it.message != message)
    });
    world.transmit(Box::new(packet));
}

#[test]
fn a_slow_store_does_not_stop_coordinators_that_were_paused_during_a_write() {
    play_with(by_default, |world| {
        world.run_for(SECOND * 2);
        let (victim, counter) = (world.subject().master, world.store.counter);
        let latency = std::mem::replace(&mut world.setup.store_latency, SECOND);
        world.kill(victim);
        assert!(world.run_until(SECOND * 5, |world| world.store.counter > counter));
        for id in world.coordinators() {
            world.pause(id, Step::Receive, SECOND * 6);
        }
        world.run_for(SECOND * 60);
        let status = world.operator().status().expect("a coordinator is active");
        assert_eq!(status.slots_served, 16384);
        let active = world.active_coordinator();
        let has_changed = |world: &World| world.active_coordinator() != active;
        assert!(!world.run_until(SECOND * 20, has_changed));
        world.setup.store_latency = latency;
    });
}

fn is_leading(packet: &Packet) -> bool {
    matches!(
        packet.message,
        Message::Coordinator(ToCoordinator::Leading { .. })
    )
}

/// `keep_away` returns a coordinator that hears nothing until the store is old, and any message
/// that it gets only then.
fn coordinator_misses_a_restart_of_the_store(keep_away: fn(&mut World) -> (Id, Option<Packet>)) {
    let setup = |seed| Setup {
        coordinators: 3,
        ..with_one_master(seed)
    };
    play_with(setup, |world| {
        world.run_for(SECOND * 5);
        let (absent, late) = keep_away(world);
        world.run_for(SECOND * 3);
        let (old, knowing) = write_unknown_to_most(world, Some(absent));
        world.run_for(SECOND / 2);
        let active = world.active_coordinator();
        world.kill(active);
        world.heal_network();
        world.isolate(&[absent], FOREVER);
        world.isolate(&knowing, FOREVER);
        world.trouble_store(1, FOREVER);
        world.run_for(SECOND * 10);
        let (counter, present) = (old.counter, std::mem::replace(&mut world.store, old));
        world.end_faults();
        world.isolate(&knowing, FOREVER);
        world.run_for(SECOND * 2);
        if let Some(packet) = late {
            world.transmit(Box::new(packet));
        }
        if world.run_until(SECOND * 20, |world| world.store.counter != counter) {
            Promise::Stability.fail("a coordinator accepts an old store");
        }
        world.store = present;
    });
}

#[test]
#[should_panic = "a coordinator accepts an old store"]
fn limit_a_store_that_goes_back_within_seconds_is_trusted_while_its_witnesses_are_away() {
    play_with(with_one_master, |world| {
        world.run_for(SECOND * 5);
        let standby = world.await_sent(is_leading).to;
        world.pause(standby, Step::Receive, FOREVER);
        let (old, knowing) = write_unknown_to_most(world, Some(standby));
        world.kill(world.active_coordinator());
        world.heal_network();
        world.isolate(&knowing, FOREVER);
        let (counter, present) = (old.counter, std::mem::replace(&mut world.store, old));
        world.resume(standby);
        if world.run_until(SECOND * 20, |world| world.store.counter != counter) {
            Promise::Stability.fail("a coordinator accepts an old store");
        }
        world.store = present;
    });
}

#[test]
fn an_old_store_is_not_trusted_if_only_nodes_that_it_lists_as_dead_have_saved_a_later_counter() {
    play_with(by_default, |world| {
        let returning = Vec::from_iter(world.nodes().take(4));
        for &node in &returning {
            world.kill(node);
            world.run_for(SECOND * 5);
        }
        let old = world.store.clone();
        // These stand for disks that have yet to save the later counter.
        let old_disks = Vec::from_iter(world.nodes().skip(4).map(|id| (id, world.copy_disk(id))));
        world.end_faults();
        world.run_for(SECOND);
        world.cut_all_power();
        for (node, disk) in old_disks {
            world.replace_disk(node, disk);
        }
        let isolate = |world: &mut World| world.isolate(&returning, FOREVER);
        world.operator().demand_refusal_while(old, isolate);
    });
}

#[test]
fn no_write_relies_only_on_nodes_that_an_old_store_lists_as_dead() {
    play_with(with_one_master, nodes_return_unknown_to_most);
}

/// Three nodes return, and only they and one master hear the coordinator any more.
pub fn nodes_return_unknown_to_most(world: &mut World) {
    let subject = world.subject();
    let others = world.nodes().filter(|&id| id != subject.master);
    let returning = Vec::from_iter(others.take(3));
    for &node in &returning {
        world.kill(node);
        world.run_for(SECOND * 5);
    }
    let (old, active) = (world.store.clone(), world.active_coordinator());
    let few = [&returning[..], &[subject.master]].concat();
    for standby in world.coordinators().filter(|&id| id != active) {
        world.kill(standby);
    }
    world.isolate(&[&few[..], &[active]].concat(), FOREVER);
    returning.iter().for_each(|&node| world.start(node));
    world.run_for(SECOND * 10);
    let request = world.new_value(subject.key);
    let client = world.begin_at(subject.master, request);
    world.run_for(SECOND * 5);
    if world
        .last_reply(client)
        .is_some_and(|it| show(Some(it)) == "OK")
    {
        let isolate = |world: &mut World| world.isolate(&few, FOREVER);
        world.operator().demand_refusal_while(old, isolate);
    }
}

#[test]
fn a_cluster_that_has_lost_nearly_all_machines_admits_others_on_an_operators_word() {
    play_with(with_one_master, |world| {
        let subject = world.subject();
        let others = Vec::from_iter(world.nodes().filter(|&id| id != subject.master));
        for &node in &others[..10] {
            world.kill(node);
            world.run_for(SECOND * 5);
        }
        let count_up = |world: &World| world.observer.map.up().count();
        world.start(others[0]);
        world.run_for(SECOND * 5);
        let store = world.operator().status().expect("one is active").store;
        assert_eq!(
            (count_up(world), store.newcomers.len(), store.unheard.len()),
            (2, 1, 3)
        );
        if world.rng.bool() {
            world
                .operator()
                .ask(&AdminRequest::ConfirmDisks(Vec::new()));
            assert_eq!(count_up(world), 3);
        } else {
            // Any of the last five machines needs nobody's word, and then vouches for the first.
            world.start(others[7]);
            world.run_for(SECOND * 2);
            assert_eq!(count_up(world), 4);
        }
    });
}

#[test]
fn a_disk_that_has_gone_back_does_not_vouch_for_an_old_store() {
    for outage in [World::cut_all_power, kill_everything] {
        play_with(by_default, |world| {
            harm_the_only_witness_that_answers(world, outage, |disk, earlier| *disk = earlier);
        });
    }
}

#[test]
fn a_disk_that_has_lost_its_identity_file_does_not_vouch_for_an_old_store() {
    for outage in [World::cut_all_power, kill_everything] {
        play_with(by_default, |world| {
            harm_the_only_witness_that_answers(world, outage, |disk, _| {
                disk.truncate(&IDENTITY_FILE.into(), 0)
            });
        });
    }
}

#[test]
fn one_sound_disk_that_knows_better_is_enough_to_refuse_an_old_store() {
    // With `confirm-disks` off, nothing else stops the coordinator.
    play(9, store_goes_back_just_after_a_change_of_head);
}

pub fn store_goes_back_just_after_a_change_of_head(world: &mut World) {
    harm_the_only_witness_that_answers(world, World::cut_all_power, |_, _| {});
}

fn kill_everything(world: &mut World) {
    world.everyone().for_each(|id| world.kill(id));
}

/// Three disks remember a commit, and two of them are cut off. `harm` is given the third, and a copy
/// of it from before the commit.
fn harm_the_only_witness_that_answers(
    world: &mut World,
    outage: fn(&mut World),
    harm: impl FnOnce(&mut Disk, Disk),
) {
    world.subject();
    let earlier = Vec::from_iter(world.nodes().map(|id| (id, world.copy_disk(id))));
    let (old, [_, witness, silent @ ..]) = write_under_a_commit_that_few_know(world);
    outage(world);
    let (_, earlier) = (earlier.into_iter().find(|it| it.0 == witness)).expect("it is a node");
    let mut disk = world.copy_disk(witness);
    harm(&mut disk, earlier);
    world.replace_disk(witness, disk);
    let isolate = |world: &mut World| world.isolate(&silent, FOREVER);
    world.operator().demand_refusal_while(old, isolate);
}

#[test]
fn an_old_store_does_not_take_back_an_unacknowledged_write_that_was_read() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let (old, [_, lacking @ ..]) = (world.store.clone(), subject.backups);
        world.forfeit(subject.key);
        world.obstruct(Fate::Lost, FOREVER, move |packet| match packet.message {
            Message::Backup(ToBackup::Append(_)) if packet.from == subject.master => {
                lacking.contains(&packet.to)
            }
            Message::Coordinator(ToCoordinator::Inventory(_)) => lacking.contains(&packet.from),
            _ => false,
        });
        let request = world.new_value(subject.key);
        world.begin_at(subject.master, request);
        world.run_for(SECOND / 500);
        world.kill(subject.master);
        let read = |world: &mut World| {
            let client = world.begin(&[world.workload.read(subject.key)]);
            world.finish(client, SECOND * 20)
        };
        let first = read(world);
        world.everyone().for_each(|id| world.kill(id));
        let present = std::mem::replace(&mut world.store, old);
        let counter = world.store.counter;
        world.end_faults();
        if !world.run_until(SECOND * 10, |world| world.store.counter != counter) {
            world.store = present;
        }
        if read(world) != first {
            Promise::RightAnswers.fail("a value that was read is gone");
        }
    });
}

#[test]
fn no_dead_log_is_read_before_three_machines_know_of_its_end() {
    play_with(by_default, only_the_new_owner_is_told_of_the_end);
}

pub fn only_the_new_owner_is_told_of_the_end(world: &mut World) {
    let subject = world.subject();
    let is_manifest =
        |it: &Packet| matches!(it.message, Message::Master(ToMaster::Manifest { .. }));
    world.obstruct(Fate::Lost, FOREVER, is_manifest);
    // The end is recorded by a write of its own, which changes no map.
    world.obstruct(Fate::Lost, SECOND, |it| {
        matches!(
            it.message,
            Message::Coordinator(ToCoordinator::Inventory(_))
        )
    });
    world.kill(subject.master);
    let mut old = world.store.clone();
    let ping_counter = |it: &Packet| match it.message {
        Message::Node(ToNode::Ping { counter, .. }) => counter,
        _ => 0,
    };
    let mut last = world.store.clone();
    while world.run_until_sent(SECOND / 5000, is_manifest).is_none() {
        if world.store.counter != last.counter {
            old = std::mem::replace(&mut last, world.store.clone());
        }
    }
    if world.store.counter != last.counter {
        old = last;
    }
    let slot = world.workload.keys[subject.key].slot;
    let heir = world.observer.owner(slot).expect("it has been assigned");
    let (coordinators, known) = (world.coordinators(), old.counter);
    world.heal_network();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        let is_news =
            ping_counter(it) > known || !matches!(it.message, Message::Node(ToNode::Ping { .. }));
        coordinators.contains(&it.from) && it.to != heir && is_news
    });
    let mut is_read = || {
        world.run_for(SECOND / 1000);
        let client = world.begin_at(heir, world.workload.read(subject.key));
        !show(world.finish(client, SECOND).as_ref()).starts_with('-')
    };
    assert!((0..100).any(|_| is_read()));
    kill_everything(world);
    let isolate = |world: &mut World| world.isolate(&[heir], FOREVER);
    world.operator().demand_refusal_while(old, isolate);
}

#[test]
fn a_rack_that_fails_during_a_short_outage_of_the_store_needs_no_operator() {
    play_with(by_default, |world| {
        let rack = world.subject().backups;
        if world.rng.bool() {
            let active = world.active_coordinator();
            world.kill(active);
        }
        world.trouble_store(1, SECOND * 3);
        rack.into_iter().for_each(|id| world.kill(id));
        world.run_for(SECOND * 12);
        let status = world.operator().status().expect("a coordinator is active");
        assert_eq!(status.nodes.iter().filter(|it| !it.member.up).count(), 3);
    });
}

#[test]
fn a_disk_that_has_gone_back_to_an_earlier_clean_stop_does_not_vouch_for_the_store() {
    play_with(by_default, |world| {
        let subject = world.subject();
        let old_disks = subject.backups.map(|id| {
            world.stop(id);
            assert!(world.run_until(SECOND * 30, |world| !world.is_running(id)));
            let disk = world.copy_disk(id);
            world.start(id);
            world.run_for(SECOND * 5);
            (id, disk)
        });
        let mut logs = world.nodes().filter_map(|it| world.observer.log_of(it));
        let loses_a_head =
            logs.any(|log| (world.jury_of(log)[..3].iter()).all(|it| subject.backups.contains(it)));
        kill_everything(world);
        let true_disks = subject.backups.map(|id| (id, world.copy_disk(id)));
        for (id, disk) in old_disks {
            world.cut_power(world.processes[id].machine);
            world.replace_disk(id, disk);
        }
        world.end_faults();
        world.run_for(SECOND * 10);
        let reply = world.operator().ask(&AdminRequest::Store);
        assert!(matches!(reply, Some(AdminReply::Store(store)) if store.doubtful.len() == 3));
        // No recovery can do without all three copies of a head.
        for (id, disk) in true_disks.into_iter().filter(|_| loses_a_head) {
            world.kill(id);
            world.replace_disk(id, disk);
        }
    });
}

#[test]
fn a_store_is_not_trusted_while_three_machines_are_silent() {
    play_with(by_default, |world| {
        let absent = world.subject().backups;
        kill_everything(world);
        start_all_but(world, &absent);
        world.run_for(SECOND / 10);
        let counter = world.store.counter;
        world.run_for(SECOND * 20);
        if world.store.counter != counter || world.operator().status().is_some() {
            Promise::Stability.fail("a coordinator has taken over");
        }
        let reply = world.operator().ask(&AdminRequest::Store);
        assert!(matches!(reply, Some(AdminReply::Store(store)) if store.unheard.len() == 3));
        let reply = world
            .operator()
            .ask(&AdminRequest::ConfirmDisks(Vec::new()));
        assert_eq!(reply, Some(AdminReply::Done));
        world.run_for(SECOND * 2);
        assert!(world.operator().status().is_some());
    });
}
