//! Clusters that are nearly full. Slots cannot be divided, so a recovery needs room for each of
//! them whole (rule: room-for-failures).

use crate::limits::small_memories;
use crate::stage::{FOREVER, SECOND, Stage, play_with, try_play};
use scatterback_protocol::health::Health;
use scatterback_protocol::message::{Message, ToCoordinator, ToMaster};
use scatterback_protocol::takeover::ReadPart;
use scatterback_protocol::{Slot, room};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeMap;
use std::time::Duration;

/// Each slot has enough keys to fill most of a master.
fn few_slots(absorb: usize, seed: u64) -> Setup {
    Setup {
        absorb,
        slots_used: 12,
        cold_keys: 1700,
        ..small_memories(seed)
    }
}

fn cold_keys_by_slot(world: &World) -> BTreeMap<Slot, Vec<usize>> {
    let mut slots = BTreeMap::<Slot, Vec<usize>>::new();
    for key in world.keys(|key| key.kind == KeyKind::Cold) {
        let slot = world.workload.keys[key].slot;
        slots.entry(slot).or_default().push(key);
    }
    slots
}

pub fn master_of(world: &World, key: usize) -> Id {
    let slot = world.workload.keys[key].slot;
    world.observer.owner(slot).expect("it has a master")
}

/// Returns whether there was room.
pub fn grow(world: &mut World, key: usize) -> bool {
    world.run_for(SECOND / 50);
    grow_at_once(world, key)
}

pub fn grow_at_once(world: &mut World, key: usize) -> bool {
    let command = Command::Set(world.workload.values.issue(800));
    let reply = world.try_at(master_of(world, key), Request { key, command });
    !reply.as_ref().is_some_and(Reply::is_refusal)
}

/// Returns them in the order of the nodes' ids.
pub fn healths(world: &mut World) -> Vec<Health> {
    world.run_for(SECOND * 2);
    let mut nodes = world
        .operator()
        .status()
        .expect("a coordinator answers")
        .nodes;
    nodes.sort_by_key(|node| node.member.profile.peer_addr);
    let healths = nodes.iter().filter_map(|node| node.health);
    healths
        .map(|figures| Health {
            live_bytes: figures.live_bytes,
            capacity_bytes: figures.capacity_bytes,
            largest_slots: figures.largest_slots,
            ..Health::default()
        })
        .collect()
}

/// The checks after a script write every key, and need room for that.
pub fn shrink(world: &mut World, keys: impl IntoIterator<Item = usize>) {
    keys.into_iter().for_each(|key| world.delete(key));
}

/// Grows one slot until it fills four fifths of its master, and returns the keys that have grown.
fn grow_a_large_slot(world: &mut World) -> Vec<usize> {
    let slots = cold_keys_by_slot(world);
    let mut on_master = BTreeMap::<Id, Vec<&Vec<usize>>>::new();
    for keys in slots.values() {
        let master = master_of(world, keys[0]);
        on_master.entry(master).or_default().push(keys);
    }
    let emptiest = on_master.values().min_by_key(|slots| slots.len());
    let mut grown = Vec::new();
    for &key in emptiest.expect("some master has keys")[0] {
        if grown.len() % 4 == 0 {
            let health = healths(world)[master_of(world, key)];
            if health.largest_slots[0] > health.capacity_bytes / 5 * 4 {
                break;
            }
        }
        if grow(world, key) {
            grown.push(key);
        }
    }
    grown
}

#[test]
fn a_large_slot_finds_the_one_node_that_has_room_for_it() {
    play_with(
        |seed| few_slots(0, seed),
        |world| {
            let grown = grow_a_large_slot(world);
            let master = master_of(world, grown[0]);
            // Every other master that has keys is filled until the large slot would not fit there.
            let mut ballast = Vec::new();
            let before = healths(world);
            let large = before[master].largest_slots[0];
            let mut excess: Vec<u64> = before
                .iter()
                .map(|it| (it.free_bytes() + 4000).saturating_sub(large))
                .collect();
            for key in world.keys(|key| key.kind == KeyKind::Cold) {
                let owner = master_of(world, key);
                if owner != master && excess[owner] > 0 && grow(world, key) {
                    excess[owner] = excess[owner].saturating_sub(780);
                    ballast.push(key);
                }
            }
            excess.remove(master);
            if excess.iter().all(|&bytes| bytes == 0) {
                assert_eq!(room::failures_absorbed(&healths(world)), 0);
            }
            world.kill(master);
            world.start_after(master, SECOND * 2);
            world.read_keys(|_| true);
            shrink(world, grown.into_iter().chain(ballast));
        },
    );
}

#[test]
fn growth_leaves_room_for_a_large_slot() {
    play_with(
        |seed| few_slots(1, seed),
        |world| {
            let mut grown = grow_a_large_slot(world);
            let master = master_of(world, grown[0]);
            let mut cold = world.keys(|key| key.kind == KeyKind::Cold);
            cold.retain(|&key| master_of(world, key) != master);
            grown.extend(cold.into_iter().take(700).filter(|&key| grow(world, key)));
            world.kill(master);
            world.read_keys(|_| true);
            shrink(world, grown);
        },
    );
}

#[test]
fn a_full_cluster_recovers_from_a_power_cut_although_one_node_returns_late() {
    let setup = |seed| Setup {
        absorb: 1,
        slots_used: 240,
        ..small_memories(seed)
    };
    play_with(setup, |world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        let grown: Vec<usize> = cold.into_iter().filter(|&key| grow(world, key)).collect();
        world.cut_all_power();
        world.everyone().skip(1).for_each(|id| world.start(id));
        world.run_for(SECOND * 8);
        world.start(0);
        world.read_keys(|_| true);
        shrink(world, grown);
    });
}

#[test]
fn a_log_whose_tail_is_unreachable_is_divided_by_its_sizes() {
    let setup = |seed| Setup {
        memory_bytes: 1 << 20,
        slots_used: 1000,
        cold_keys: 2000,
        value_bytes_max: 8,
        ..Setup::plain(seed, 12)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        // All its data is in the first fifth of its slots.
        let mut keys: Vec<usize> = cold_keys_by_slot(world).into_values().flatten().collect();
        keys.retain(|&key| master_of(world, key) == subject.master);
        keys.truncate(keys.len() / 5);
        keys.iter().for_each(|&key| assert!(grow(world, key)));
        world.fill_heads(subject, 6);
        let subject = world.subject_of(subject.key);
        world.isolate(&subject.backups, FOREVER);
        world.kill(subject.master);
        world.run_for(SECOND * 3);

        let mut shares = BTreeMap::<Id, usize>::new();
        for &key in &keys {
            *shares.entry(master_of(world, key)).or_default() += 1;
        }
        assert!(
            shares.values().all(|&share| share < keys.len() * 2 / 3),
            "{shares:?}"
        );
        let status = world.operator().status().expect("a coordinator answers");
        let report = status.recoveries.iter().find(|it| it.log == subject.log);
        assert!(report.is_some_and(|it| it.proven.is_none() && it.log_bytes > 0));
    });
}

pub fn rebalancing(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        repair_timeouts: 43,
        ..small_memories(seed)
    }
}

#[test]
fn the_room_that_slots_leave_when_they_go_home_is_not_filled_again() {
    play_with(rebalancing, clients_write_while_slots_go_home);
}

pub fn clients_write_while_slots_go_home(world: &mut World) {
    let live_bytes =
        |world: &mut World| -> u64 { healths(world).iter().map(|it| it.live_bytes).sum() };
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let refused: Vec<usize> = cold
        .iter()
        .copied()
        .filter(|&key| !grow(world, key))
        .collect();
    let before = live_bytes(world);
    world.kill(0);
    world.run_for(SECOND * 3);
    world.start(0);
    let (mut keys, until) = (refused.iter().cycle(), world.now + SECOND * 10);
    while world.now < until {
        world.run_for(SECOND / 500);
        grow_at_once(world, *keys.next().expect("the cluster was full"));
    }
    // The limit depends on the largest slots, so a few more values may have found room.
    let after = live_bytes(world);
    if after > before + before / 50 {
        Promise::Limits.fail(format!(
            "a full cluster grew from {before} to {after} bytes"
        ));
    }
    shrink(world, cold);
}

/// The one slot can fill nine tenths of a master.
pub fn one_slot(seed: u64) -> Setup {
    Setup {
        absorb: 0,
        memory_bytes: 1 << 20,
        slots_used: 1,
        cold_keys: 1100,
        ..small_memories(seed)
    }
}

#[test]
fn a_full_recovery_master_takes_writes_while_others_are_still_replaying() {
    play_with(one_slot, replayed_keys_are_overwritten);
}

#[test]
fn it_also_does_once_its_log_on_disk_needs_merges() {
    play_with(one_slot, replayed_keys_are_overwritten_for_long);
}

fn replayed_keys_are_overwritten(world: &mut World) {
    overwrite_replayed_keys(world, 1);
}

pub fn replayed_keys_are_overwritten_for_long(world: &mut World) {
    overwrite_replayed_keys(world, 6);
}

/// What is being copied cannot be cleaned, and all backups have a part in a replay.
fn overwrite_replayed_keys(world: &mut World, rounds: u32) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    cold.iter()
        .for_each(|&key| assert!(grow_at_once(world, key)));
    let subject = world.subject_of(cold[0]);
    world.kill(subject.master);
    let recovery_master = world.await_recovery_master(subject);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        matches!(
            packet.message,
            Message::Master(ToMaster::Chunk(_) | ToMaster::Directory(_))
        ) && packet.to != recovery_master
    });
    world.run_for(SECOND);
    let began = world.now;
    for _ in 0..400 * rounds {
        let key = cold[world.rng.usize(..cold.len())];
        grow_at_once(world, key);
    }
    let took = world.now - began;
    if took > SECOND * 3 / 4 * rounds {
        Promise::Limits.fail(format!("{rounds} times 400 overwrites took {took:?}"));
    }
    world.heal_network();
    shrink(world, cold);
}

pub fn one_small_slot(seed: u64) -> Setup {
    Setup {
        memory_bytes: 128 << 10,
        cold_keys: 220,
        watchers: true,
        ..one_slot(seed)
    }
}

#[test]
fn a_slot_that_fits_is_replayed_although_its_two_sources_together_do_not() {
    play_with(one_small_slot, slot_is_refilled_between_two_deaths);
}

pub fn slot_is_refilled_between_two_deaths(world: &mut World) {
    refill_between_two_deaths(world, Duration::ZERO);
}

/// The second dead log's manifest is lost for the time `lateness`.
fn refill_between_two_deaths(world: &mut World, lateness: Duration) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let (first, second) = cold.split_at(cold.len() / 2);
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Message::Coordinator(ToCoordinator::DropSources { .. })
        )
    });
    first.iter().for_each(|&key| assert!(grow(world, key)));
    world.kill(master_of(world, cold[0]));
    world.run_for(SECOND * 3);
    shrink(world, first.iter().copied());
    second.iter().for_each(|&key| assert!(grow(world, key)));
    let newer = world.subject_of(cold[0]);
    if !lateness.is_zero() {
        world.obstruct(Fate::Lost, lateness, move |packet| {
            matches!(packet.message, Message::Master(ToMaster::Manifest { source, .. })
                if source == newer.log)
        });
    }
    world.kill(newer.master);
    demand_no_complaint(world, lateness + SECOND * 3);
    world.heal_network();
    shrink(world, second.iter().copied());
}

#[test]
fn a_slot_that_fits_is_replayed_although_its_newer_source_is_found_late() {
    play_with(one_small_slot, newer_manifest_is_late);
}

/// One slot fills its master. Under its next owner, new values take the room of deleted ones. The
/// third owner learns of the first log long before it learns of the second.
pub fn newer_manifest_is_late(world: &mut World) {
    refill_between_two_deaths(world, SECOND * 2);
}

#[test]
fn a_slot_that_fits_is_replayed_although_its_older_source_is_alive() {
    play_with(one_small_slot, slot_is_refilled_during_a_move);
}

/// The new owner deletes what the old one still holds, nearly fills itself, and dies.
pub fn slot_is_refilled_during_a_move(world: &mut World) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let (first, second) = (&cold[..50], &cold[50..170]);
    first.iter().for_each(|&key| assert!(grow(world, key)));
    let old_owner = master_of(world, cold[0]);
    world.operator().drain(old_owner, false);
    assert!(world.run_until(SECOND * 10, |world| master_of(world, cold[0]) != old_owner));
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Message::Coordinator(ToCoordinator::DropSources { .. })
        )
    });
    world.run_for(SECOND);
    shrink(world, first.iter().copied());
    second.iter().for_each(|&key| assert!(grow(world, key)));
    world.kill(master_of(world, cold[0]));
    demand_no_complaint(world, SECOND * 3);
    world.heal_network();
    shrink(world, second.iter().copied());
}

fn demand_no_complaint(world: &mut World, duration: Duration) {
    let complaint = world.run_until_sent(duration, |packet| {
        matches!(
            packet.message,
            Message::Coordinator(ToCoordinator::CannotReplay { .. })
        )
    });
    if complaint.is_some() {
        Promise::Recovery.fail("a slot that fits has run its owner out of memory");
    }
}

#[test]
fn a_slot_that_fits_is_replayed_although_its_deleted_values_come_first() {
    play_with(one_small_slot, deletions_are_slow_to_be_replayed);
}

/// One slot fills its master. Some of its values are deleted and others take their room, and the
/// segments with the deletions are the last to reach the recovery master.
pub fn deletions_are_slow_to_be_replayed(world: &mut World) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let fill = |world: &mut World, keys: &[usize]| {
        keys.iter().take_while(|&&key| grow(world, key)).count()
    };
    let filled = fill(world, &cold);
    let subject = world.subject_of(cold[0]);
    let head = |world: &World| {
        world
            .observer
            .head(subject.log)
            .expect("it has one")
            .open
            .segment
    };
    let first = head(world);
    shrink(world, cold[..16].iter().copied());
    let with_deletions = first..=head(world);
    assert!(fill(world, &cold[filled..]) >= 12);

    world.lose_reads(move |read| {
        matches!(read.part, ReadPart::Entries(_)) && with_deletions.contains(&read.segment.id)
    });
    world.kill(subject.master);
    world.run_for(SECOND * 2);
    world.heal_network();
    demand_restoration(world);
    shrink(world, cold);
}

fn demand_restoration(world: &mut World) {
    let is_restored =
        |world: &World| (world.observer.map.assignments()).all(|it| it.sources.is_empty());
    if !world.run_until(SECOND * 20, is_restored) {
        Promise::Recovery.fail("a slot that fitted its master fits no other");
    }
}

#[test]
fn a_slot_does_not_outgrow_its_masters_while_they_die_one_after_another() {
    play_with(one_small_slot, each_owner_fills_the_same_room);
}

/// One slot nearly fills its master. Each new owner takes what writes it can before its replay, and
/// dies while those are still in its head, so that no digest counts them.
pub fn each_owner_fills_the_same_room(world: &mut World) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let filled = cold.iter().take_while(|&&key| grow(world, key)).count();
    shrink(world, cold[..3].iter().copied());
    // These overwrites begin a new head, whose digest shows the room.
    cold[3..10]
        .iter()
        .for_each(|&key| assert!(grow(world, key)));
    let mut small = cold[filled..].iter().copied();
    world.lose_reads(|read| matches!(read.part, ReadPart::Entries(_)));
    for _ in 0..4 {
        let master = master_of(world, cold[0]);
        world.kill(master);
        world.start_after(master, SECOND);
        world.run_for(SECOND * 3);
        small.find(|&key| !grow(world, key));
    }
    world.heal_network();
    demand_restoration(world);
    shrink(world, cold);
}

pub fn many_keys(seed: u64) -> Setup {
    Setup {
        cold_keys: 300,
        ..one_small_slot(seed)
    }
}

#[test]
fn a_slot_that_fits_is_replayed_although_its_tombstones_do_not() {
    play_with(many_keys, full_slot_has_many_tombstones);
}

/// Many small keys are deleted, and large values take their room. The master drops the tombstones
/// from its memory, but they are still in its log on disk when it dies.
pub fn full_slot_has_many_tombstones(world: &mut World) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let (kept, deleted) = cold.split_at(170);
    let fill = |world: &mut World, keys: &[usize]| {
        keys.iter().take_while(|&&key| grow(world, key)).count()
    };
    let filled = fill(world, kept);
    shrink(world, deleted.iter().copied());
    assert!(filled + fill(world, &kept[filled..]) < kept.len());
    world.kill(master_of(world, cold[0]));
    world.run_for(SECOND * 2);
    demand_restoration(world);
    shrink(world, cold);
}

#[test]
fn the_balancer_makes_room_for_a_large_slot_that_fits_nowhere() {
    let setup = |seed| Setup {
        rebalance: true,
        ..few_slots(0, seed)
    };
    play_with(setup, |world| {
        let mut grown = grow_a_large_slot(world);
        let large = world.workload.keys[grown[0]].slot;
        let others = cold_keys_by_slot(world)
            .into_iter()
            .filter(|(slot, _)| *slot != large);
        let ballast = others.flat_map(|(_, keys)| keys.into_iter().take(18));
        grown.extend(ballast.filter(|&key| grow(world, key)));
        world.run_for(SECOND * 10);
        world.kill(master_of(world, grown[0]));
        world.run_for(SECOND * 30);
        assert!(
            world
                .observer
                .map
                .assignments()
                .all(|it| it.sources.is_empty())
        );
        shrink(world, grown);
    });
}

#[test]
fn a_slot_does_not_outgrow_its_new_owner_while_it_moves() {
    for absorb in [0, 2] {
        let setup = |seed| Setup {
            absorb,
            ..one_small_slot(seed)
        };
        play_with(setup, slot_is_filled_during_a_move);
    }
}

/// One slot fills most of its master, which is drained. The new owner gets only the first of its
/// entries. Returns the old owner.
fn begin_a_slow_move(world: &mut World, keys: &[usize]) -> Id {
    keys.iter().for_each(|&key| assert!(grow(world, key)));
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(&packet.message, Message::Master(ToMaster::MigrationChunk(chunk))
            if chunk.start.position > 0)
    });
    let old_owner = master_of(world, keys[0]);
    world.operator().drain(old_owner, false);
    assert!(world.run_until(SECOND * 10, |world| master_of(world, keys[0]) != old_owner));
    world.run_for(SECOND / 10);
    old_owner
}

/// Clients add what they can during a move. Nothing fails.
fn slot_is_filled_during_a_move(world: &mut World) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let (first, second) = cold.split_at(90);
    let old_owner = begin_a_slow_move(world, first);
    let added = second.iter().take_while(|&&key| grow_at_once(world, key));
    assert!(added.count() >= 20, "the room that is left may be used");
    world.heal_network();
    demand_restoration(world);
    world.operator().drain(old_owner, true);
    shrink(world, cold);
}

#[test]
fn room_is_kept_only_once_for_a_source_that_dies_during_a_move() {
    play_with(one_small_slot, |world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        let (first, second) = cold.split_at(90);
        let old_owner = begin_a_slow_move(world, first);
        world.lose_reads(|read| matches!(read.part, ReadPart::Entries(_)));
        world.kill(old_owner);
        world.run_for(SECOND * 2);
        let added = second.iter().take_while(|&&key| grow_at_once(world, key));
        let added = added.count();
        assert!(added >= 20, "only {added} writes could use the room");
        world.heal_network();
        demand_restoration(world);
        world.operator().drain(old_owner, true);
        shrink(world, cold);
    });
}

/// The slot takes a quarter of a master throughout. Each owner overwrites the same keys, and dies
/// before its replay has ended.
#[test]
#[should_panic(expected = "OOM")]
fn known_bug_a_small_slot_refuses_new_keys_after_several_owners_have_died_during_their_replays() {
    play_with(one_small_slot, |world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        let (hot, others) = cold.split_at(30);
        hot.iter().for_each(|&key| assert!(grow(world, key)));
        world.lose_reads(|read| matches!(read.part, ReadPart::Entries(_)));
        for (deaths, &new_key) in others[..6].iter().enumerate() {
            let master = master_of(world, hot[0]);
            world.kill(master);
            world.start_after(master, SECOND);
            world.run_for(SECOND * 3);
            hot.iter().for_each(|&key| assert!(grow(world, key)));
            let request = Request {
                key: new_key,
                command: Command::Set(world.workload.values.issue(800)),
            };
            let reply = world.try_at(master_of(world, new_key), request);
            let is_refused = reply.as_ref().is_some_and(Reply::is_refusal);
            assert!(!is_refused, "{reply:?} after {} deaths", deaths + 1);
        }
        world.heal_network();
        demand_restoration(world);
        shrink(world, cold);
    });
}

/// A manifest has the sizes of only those slots that its addressee had when it was sent. If one that is delayed were
/// taken for later slots too, their owner would keep no room for them, and take writes that the slot cannot hold.
#[test]
fn a_full_slot_outgrows_no_node_if_its_heir_gets_an_old_manifest() {
    let control = try_play(one_small_slot, |it| full_slot_is_handed_on(it, false));
    assert!(control.is_ok(), "it fails without the old manifest too");
    play_with(one_small_slot, |it| full_slot_is_handed_on(it, true));
}

/// Its first heir dies before its replay, and clients write what they can to the second. That one may get the
/// manifest that was meant for its other slots before the new one.
fn full_slot_is_handed_on(world: &mut World, is_a_manifest_late: bool) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let filled = cold.iter().take_while(|&&key| grow(world, key)).count();
    let full = world.subject_of(cold[0]);
    let is_its_manifest = move |it: &Packet| matches!(it.message, Message::Master(ToMaster::Manifest { source, .. }) if source == full.log);
    world.lose_reads(|read| matches!(read.part, ReadPart::Entries(_)));
    world.kill(full.master);
    let (end, mut sent) = (world.now + SECOND * 2, BTreeMap::new());
    while let Some(manifest) = world.run_until_sent(end - world.now, is_its_manifest) {
        sent.insert(manifest.to, manifest);
    }
    // The emptiest node is the next heir, and is to be one that has had a manifest.
    for node in world
        .nodes()
        .filter(|it| *it != full.master && !sent.contains_key(it))
    {
        let is_its = |key: &String| world.observer.owner(Slot::of(key.as_bytes())) == Some(node);
        let key = (0..).map(|it| format!("{it}")).find(is_its).unwrap();
        world.listen(node, &format!("SET {key} {}", "x".repeat(500)));
    }
    world.run_for(SECOND * 2);

    let first_heir = world.subject_of(cold[0]);
    if is_a_manifest_late {
        world.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(&it.message, Message::Master(ToMaster::Manifest { sizes, .. }) if !sizes.is_empty())
        });
    }
    world.kill(first_heir.master);
    let second_heir = world.await_recovery_master(first_heir);
    world.run_for(SECOND / 10);
    if is_a_manifest_late {
        world.transmit(Box::new(sent[&second_heir].clone()));
    }
    world.run_for(SECOND);
    cold[filled..]
        .iter()
        .take(20)
        .for_each(|&key| _ = grow(world, key));
    world.heal_network();
    demand_restoration(world);
    shrink(world, cold);
}

pub fn with_rebalancing(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        cold_keys: 380,
        watchers: true,
        ..small_memories(seed)
    }
}

/// The nodes are half full. They die one after another, but for so many, and then all start together.
pub fn nodes_die_in_turn(world: &mut World, survivors: usize) {
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let (old, new) = cold.split_at(350);
    assert!(old.iter().all(|&key| grow(world, key)));
    let victims = survivors..world.nodes().len();
    // Large nodes would take this long over a replay.
    world.lose_reads(|read| matches!(read.part, ReadPart::Entries(_)));
    for node in victims.clone() {
        world.kill(node);
        world.run_for(SECOND * 3 / 10);
    }
    world.run_for(SECOND);
    victims.for_each(|node| world.start(node));
    world.run_for(SECOND * 2);
    let share_of = |node| {
        old.iter()
            .filter(|&&it| master_of(world, it) == node)
            .count()
    };
    if world.nodes().any(|it| share_of(it) > old.len() / 3) {
        Promise::Limits.fail("a node keeps more than it can hold, beside empty ones");
    }
    world.heal_network();
    world.run_for(SECOND * 2);
    for &key in new {
        let command = Command::Set(world.workload.values.issue(60));
        let reply = world.try_at(master_of(world, key), Request { key, command });
        if reply.is_none_or(|it| it.is_refusal()) {
            Promise::Limits.fail("a cluster that is half full takes no more data");
        }
    }
    demand_restoration(world);
    shrink(world, cold);
}

#[test]
fn the_last_node_to_die_gets_back_no_more_than_it_can_hold() {
    play_with(with_rebalancing, |world| nodes_die_in_turn(world, 0));
}

#[test]
fn the_last_survivor_is_relieved_as_soon_as_the_others_return() {
    play_with(with_rebalancing, |world| nodes_die_in_turn(world, 1));
}
