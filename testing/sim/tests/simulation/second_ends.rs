//! When an operator gives up a recorded end, the next may have entries with higher numbers. Those
//! must not replace what new owners have written (rule: writes-outrank-sources).

use crate::on_demand::{ask, expect, show};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with, without_spares};
use scatterback_format::replica::Key;
use scatterback_probes::Mutant;
use scatterback_protocol::admin::{AdminReply, AdminRequest, IncompleteLog};
use scatterback_protocol::disk::FileName;
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator};
use scatterback_protocol::{LogId, SegmentId};
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub fn setup(seed: u64) -> Setup {
    // One backup that has missed a close can then prove its head to be the end.
    without_spares(with_spares(seed))
}

fn with_spares(seed: u64) -> Setup {
    Setup {
        slots_used: 1,
        masters: 1,
        ..Setup::plain(seed, 9)
    }
}

fn play_both_ways(script: impl Fn(&mut World) + Sync) {
    play_with(setup, &script);
    play_with(with_spares, &script);
}

#[test]
fn unsaved_writes_in_a_later_head_replace_nothing_that_a_new_owner_wrote() {
    for writes_first in [true, false] {
        play_both_ways(|world| write_around_a_later_head(world, writes_first));
    }
}

pub fn write_around_a_later_head(world: &mut World, writes_first: bool) {
    let (subject, end) = die_with_a_later_head(world);
    let write = |world: &mut World| expect_at_owner(world, "SET @key new", "OK");
    if writes_first {
        write(world);
    }
    give_up(world, subject.log, end);
    if !writes_first {
        write(world);
    }
    kill_owner(world);
    expect_at_owner(world, "GET @key", "new");
    world.heal_network();
    world.run_for(SECOND * 5);
    expect_at_owner(world, "GET @key", "new");
    expect_at_owner(world, "GET @earlier", "kept");
}

/// Every replica of the earlier head has writes that are not in the first end.
#[test]
fn an_earlier_head_with_higher_numbers_keeps_its_saved_writes_and_loses_the_others() {
    for kills_owner in [true, false] {
        play_both_ways(|world| {
            let (subject, end) = die_with_an_emptier_head(world);
            expect_at_owner(world, "SET @key new", "OK");
            give_up(world, subject.log, end);
            if kills_owner {
                let owner = world.observer.owner(world.workload.keys[0].slot);
                world.kill(owner.expect("it has written"));
            }
            world.run_for(SECOND * 2);
            let owner = world.observer.owner(world.workload.keys[0].slot).unwrap();
            let found = show(ask(world, owner, "GET @key").as_ref());
            if !["new", "no reply"].contains(&found.as_str()) {
                Promise::RightAnswers.fail(format!("during the replay, the key is {found}"));
            }
            world.heal_network();
            world.run_for(SECOND * 5);
            expect_at_owner(world, "GET @key", "new");
            expect_at_owner(world, "GET @earlier", "kept");
        });
    }
}

/// The first new owner overwrites or deletes the key, and further faults follow the second end.
#[test]
fn a_second_end_undoes_no_write_whatever_fails_next() {
    let scenes = [die_with_a_later_head, die_with_an_emptier_head];
    let faults: [fn(&mut World); 4] = [
        |world| (0..2).for_each(|_| kill_owner(world)),
        |world| {
            world.kill(world.active_coordinator());
            kill_owner(world);
        },
        |world| {
            world.nodes().for_each(|node| world.kill(node));
            world.nodes().for_each(|node| world.start(node));
        },
        |world| {
            let owner = world.observer.owner(world.workload.keys[0].slot);
            world.stop(owner.expect("it has one"));
        },
    ];
    for (die, fault) in scenes.into_iter().flat_map(|it| faults.map(|f| (it, f))) {
        play_both_ways(|world| {
            let (subject, end) = die(world);
            expect_at_owner(world, "SET @key new", "OK");
            let deletes = world.setup.seed % 2 == 1;
            if deletes {
                expect_at_owner(world, "DEL @key", "1");
            }
            give_up(world, subject.log, end);
            fault(world);
            world.run_for(SECOND * 5);
            world.heal_network();
            world.run_for(SECOND * 10);
            expect_at_owner(world, "GET @key", if deletes { "nil" } else { "new" });
            expect_at_owner(world, "GET @earlier", "kept");
        });
    }
}

/// A store from before feature level 4 may have such an end. The mutant is on only until it is
/// recorded.
#[test]
fn an_end_without_its_highest_number_is_given_up_only_together_with_later_writes() {
    for die in [die_with_a_later_head, die_with_an_emptier_head] {
        let has_refused_with_spares = AtomicBool::new(false);
        play_both_ways(|world| {
            Mutant::activate(Some(Mutant::EndWithoutHighestNumber));
            let (subject, end) = die(world);
            Mutant::activate(None);
            expect_at_owner(world, "SET @key new", "OK");
            give_up(world, subject.log, end);
            kill_owner(world);
            world.heal_network();
            world.run_for(SECOND * 5);
            let owner = world.observer.owner(world.workload.keys[0].slot).unwrap();
            let found = show(ask(world, owner, "GET @key").as_ref());
            assert_ne!(found, "unsaved", "the new owner's write was undone");

            let has_spares = world.setup.spares_max > 0;
            if has_spares && incomplete(world).is_none() {
                // The jury has chosen another end, so only an ordinary segment was given up.
                expect_at_owner(world, "GET @key", "new");
            } else {
                expect_refusal(world, "an earlier release recorded that end");
                has_refused_with_spares.fetch_or(has_spares, Relaxed);
                accept(world, subject.log, true);
                world.run_for(SECOND * 5);
            }
            expect_at_owner(world, "GET @earlier", "kept");
        });
        assert!(has_refused_with_spares.into_inner());
    }
}

#[test]
fn a_second_end_is_checked_for_torn_transactions_whichever_coordinator_finds_it() {
    for is_replaced in [false, true] {
        play_both_ways(|world| tear_a_transaction(world, None, is_replaced.then_some(None)));
    }
}

/// The same check finds torn collections.
#[test]
fn a_second_end_is_checked_although_the_first_lacks_its_highest_number() {
    let mutant = Some(Mutant::EndWithoutHighestNumber);
    play_with(setup, |world| tear_a_transaction(world, mutant, Some(None)));
}

/// The mutant also stands for the successor, which does not know that the first end was given up.
#[test]
fn a_second_end_is_checked_although_an_earlier_release_takes_over_before_it_is_found() {
    let mutant = Some(Mutant::EndWithoutHighestNumber);
    play_with(setup, |world| {
        tear_a_transaction(world, mutant, Some(mutant))
    });
}

/// The first end is recorded under the `mutant`. It has a transaction that was never saved, and the
/// second lacks it. The coordinator that was told of the loss may stop when it has forgotten the
/// first end, and have a `successor` that loads the store under a mutant too.
fn tear_a_transaction(
    world: &mut World,
    mutant: Option<Mutant>,
    successor: Option<Option<Mutant>>,
) {
    Mutant::activate(mutant);
    let (subject, end) = die_with_a_transaction_in_the_last_head(world);
    Mutant::activate(None);
    expect_at_owner(world, "INCR @credit", "2");
    lose_end(world, subject.log, end);
    let lost = incomplete(world).expect("its end is lost");
    let mut consent = lost.consent(true).serving_older();
    consent.later_writes = mutant.is_some();
    (world.operator()).tell(AdminRequest::AcceptLoss(lost.log, Some(consent)));
    world.await_sent(|it| matches!(it.message, Message::Backup(ToBackup::ReadDigest { .. })));
    if let Some(mutant) = successor {
        Mutant::activate(mutant);
        world.kill(world.active_coordinator());
    }
    world.run_for(SECOND * 3);
    if successor.flatten().is_some() {
        Mutant::activate(None);
        accept(world, subject.log, true);
    }
    kill_owner(world);
    world.heal_network();
    world.run_for(SECOND * 5);
    let owner = world.observer.owner(world.workload.keys[0].slot).unwrap();
    let found = ["GET @credit", "GET @debit"].map(|it| show(ask(world, owner, it).as_ref()));
    if found != ["-TORN", "nil"] {
        Promise::RightAnswers.fail(format!("the two halves are {found:?}"));
    }
}

/// Returns the recorded end. The head before it is still open, and has all that was saved.
fn die_with_a_transaction_in_the_last_head(world: &mut World) -> (Subject, SegmentId) {
    let Subject { key, .. } = begin(world);
    let subject @ Subject { master, log, .. } = world.subject_of(key);
    let (first, deaf) = (head(world, log), subject.backups[0]);
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Message::Backup(ToBackup::Close { log: of, .. })
        | Message::Coordinator(ToCoordinator::RaiseMinOpenSegment { log: of, .. }) => *of == log,
        _ => (it.from, it.to) == (master, deaf),
    });
    assert!(world.run_until(SECOND * 5, |world| head(world, log) > first));
    let request = world.workload.text(0, "MSET @credit 1 @debit -1");
    world.begin_at(master, request);
    world.run_for(SECOND / 100);
    let end = head(world, log);
    world.kill(master);
    world.obstruct(Fate::Lost, SECOND, move |it| {
        let is_inventory = matches!(
            it.message,
            Message::Coordinator(ToCoordinator::Inventory(_))
        );
        is_inventory && subject.backups.contains(&it.from)
    });
    world.run_for(SECOND * 5);
    (subject, end)
}

fn incomplete(world: &mut World) -> Option<IncompleteLog> {
    world.operator().status().unwrap().incomplete.pop()
}

fn expect_refusal(world: &mut World, reason: &str) {
    let lost = incomplete(world).expect("its end is lost");
    let request = AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true).serving_older()));
    let reply = world.operator().ask(&request);
    let is_refused = matches!(&reply, Some(AdminReply::Refused(why)) if why.contains(reason));
    assert!(is_refused, "{reply:?}");
}

fn kill_owner(world: &mut World) {
    let owner = world.observer.owner(world.workload.keys[0].slot);
    world.kill(owner.expect("it has one"));
    world.run_for(SECOND * 2);
}

fn expect_at_owner(world: &mut World, command: &str, expected: &str) {
    let owner = world.observer.owner(world.workload.keys[0].slot);
    expect(world, owner.expect("it has one"), command, expected);
}

/// No replay will end, so the log stays a source.
fn begin(world: &mut World) -> Subject {
    let subject = world.subject();
    (world.keys(|_| true).into_iter()).for_each(|key| world.forfeit(key));
    world.hinder_replays(1, Fate::Lost);
    expect_at_owner(world, "SET @earlier kept", "OK");
    subject
}

fn head(world: &World, log: LogId) -> SegmentId {
    world.observer.head(log).expect("it has one").open.segment
}

/// The master can close no head, and it appends these writes but saves none.
fn write_unsaved(world: &mut World, Subject { master, log, .. }: Subject) -> SegmentId {
    let first = head(world, log);
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Message::Backup(ToBackup::Close { log: of, .. })
        | Message::Coordinator(ToCoordinator::RaiseMinOpenSegment { log: of, .. }) => *of == log,
        _ => false,
    });
    let request = world.workload.text(0, &["SET @key unsaved"; 8].join("; "));
    world.begin_at(master, request);
    assert!(world.run_until(SECOND * 5, |world| head(world, log) > first));
    first
}

/// Returns the recorded end. The head after it has the unsaved writes, and was not heard of in time.
fn die_with_a_later_head(world: &mut World) -> (Subject, SegmentId) {
    let Subject { key, .. } = begin(world);
    let first = world.subject_of(key);
    world.fill_heads(first, 1);
    world.set(key);
    let subject @ Subject { master, log, .. } = world.subject_of(key);
    let deaf = subject.backups[0];
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        (it.from, it.to) == (master, deaf)
    });
    let end = write_unsaved(world, subject);
    let later = head(world, log);
    world.await_sent(|it| {
        matches!(&it.message, Message::Backup(ToBackup::Append(append))
            if append.log == log && append.segment.id == later && append.segment.length > 0)
    });
    world.run_for(SECOND / 200);
    let slow = world.subject_of(key).backups;
    world.kill(master);
    world.obstruct(Fate::Lost, SECOND * 3, move |it| {
        let is_inventory = matches!(
            it.message,
            Message::Coordinator(ToCoordinator::Inventory(_))
        );
        is_inventory && slow.contains(&it.from)
    });
    world.run_for(SECOND * 5);
    (subject, end)
}

/// Returns the recorded end, which is a head that has a digest and no records. All backups of the
/// head before it have the unsaved writes.
fn die_with_an_emptier_head(world: &mut World) -> (Subject, SegmentId) {
    let Subject { key, .. } = begin(world);
    let subject @ Subject { master, log, .. } = world.subject_of(key);
    let (first, mute) = (head(world, log), subject.backups[0]);
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Message::Backup(ToBackup::Append(append)) if append.log == log => append.segment.id > first,
        _ => (it.from, it.to) == (mute, master),
    });
    write_unsaved(world, subject);
    world.run_for(SECOND / 200);
    let end = head(world, log);
    world.kill(master);
    world.run_for(SECOND * 5);
    (subject, end)
}

fn give_up(world: &mut World, log: LogId, end: SegmentId) {
    lose_end(world, log, end);
    accept(world, log, false);
}

/// The next coordinator cannot read the end's digest, and so would look for another end.
fn lose_end(world: &mut World, log: LogId, end: SegmentId) {
    let is_lost = |name: &FileName| {
        Key::from_file_name(name).is_some_and(|it| (it.log, it.segment) == (log, end))
    };
    world.coordinators().for_each(|id| world.kill(id));
    for node in world.nodes() {
        let disk = &mut world.processes[node].disk;
        let names = Vec::from_iter(disk.files().map(|it| it.0.clone()).filter(is_lost));
        names.iter().for_each(|name| disk.truncate(name, 0));
    }
    world.run_for(SECOND * 10);
    world.coordinators().for_each(|id| world.start(id));
    world.run_for(SECOND * 5);
    let lost = incomplete(world).expect("its end is lost");
    assert_eq!(lost.missing_segments, [end]);
}

fn accept(world: &mut World, log: LogId, later_writes: bool) {
    // A later head's digest names the lost one, which is then shown again.
    for _ in 0..2 {
        if let Some(lost) = incomplete(world) {
            let mut consent = lost.consent(true).serving_older();
            consent.later_writes = later_writes;
            let request = AdminRequest::AcceptLoss(log, Some(consent));
            world.operator().ask(&request);
            world.run_for(SECOND * 2);
        }
    }
}
