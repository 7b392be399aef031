//! What `accept-loss --serve-older` leaves of large collections and of transactions.

use crate::on_demand::{ask, await_missing, destroy_segment, expect, segment_with, show};
use crate::on_demand::{segment_with_mark, write_in_own_segment};
use crate::races;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use scatterback_protocol::SegmentId;
use scatterback_protocol::admin::AdminRequest;
use scatterback_protocol::message::Message::{Backup, Coordinator, Master};
use scatterback_protocol::message::{Purpose, ToBackup, ToCoordinator, ToMaster, decode};
use scatterback_protocol::takeover::{Manifest, ReadPart};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};

#[test]
fn a_torn_collection_is_removed_and_named_and_the_others_stay() {
    play_with(races::setup, collection_is_torn);
}

pub fn collection_is_torn(world: &mut World) {
    let (subject, _) = tear_collection(world);
    accept_loss(world, subject);
    expect_only_sound_collections(world, subject);
    let status = world.operator().status().expect("a coordinator answers");
    let recoveries = status.history.recoveries.iter();
    let names = Vec::from_iter(recoveries.flat_map(|it| &it.removed));
    assert!(matches!(names[..], [name] if name.ends_with("}torn")));
}

#[test]
fn a_collection_that_may_be_torn_takes_no_write_and_a_new_one_does() {
    play_with(races::setup, |world| {
        let (subject, owner) = tear_collection(world);
        expect(world, owner, "LINDEX @torn -1", "newest");
        expect(world, owner, "RPUSH @torn doomed", "-UNAVAILABLE");
        let pushed = "x".repeat(300);
        expect(world, owner, "SET @fresh 1; DEL @fresh", "1");
        for length in 1..6 {
            let commands = format!("RPUSH @fresh {pushed}");
            expect(world, owner, &commands, &length.to_string());
        }
        accept_loss(world, subject);
        expect_only_sound_collections(world, subject);
    });
}

#[test]
fn a_collection_without_pages_in_the_missing_segment_takes_writes() {
    play_with(races::setup, sound_and_torn_collections_are_written);
}

pub fn sound_and_torn_collections_are_written(world: &mut World) {
    let subject = world.subject();
    for _ in 0..12 {
        ask(
            world,
            subject.master,
            &format!("RPUSH @older {}", "x".repeat(300)),
        );
    }
    let (subject, lost) = write_collections(world);
    // The keeper's copy goes too, so the new owner must get the segment's directory before it goes.
    let owner = crate::on_demand::crash_without_replay(world, subject);
    world.run_for(SECOND);
    destroy_segment(world, subject.log, lost);
    world.heal_network();
    await_missing(world, lost);
    let home = world.workload.keys[subject.key].slot;
    expect(
        world,
        owner,
        &format!("ACROSS {home} CALL RPUSH @torn doomed"),
        "-UNAVAILABLE",
    );
    expect(world, owner, "RPUSH @torn doomed", "-UNAVAILABLE");
    let mut pushes = [
        "RPUSH @older kept".into(),
        format!("ACROSS {home} CALL RPUSH @older kept"),
    ];
    pushes.rotate_left(world.setup.seed as usize % 2);
    expect(world, owner, &pushes[0], "13");
    expect(world, owner, &pushes[1], "14");
    accept_loss(world, subject);
    expect_only_sound_collections(world, subject);
    let owner = world.subject_of(subject.key).master;
    expect(world, owner, "LRANGE @older 12 -1", "[kept kept]");
}

#[test]
fn a_torn_collection_is_not_served_while_the_replay_is_unfinished() {
    play_with(races::setup, |world| {
        world.hinder_replays(1, Fate::Lost);
        let (subject, owner) = tear_collection(world);
        accept_loss(world, subject);
        world.run_for(SECOND);
        expect(world, owner, "GET @string", "no reply");
        expect(world, owner, "SET @new 2; GET @new", "2");
        expect(world, owner, "LLEN @torn", "no reply");
        world.heal_network();
        expect_only_sound_collections(world, subject);
        expect(world, owner, "GET @string", "1");
    });
}

#[test]
fn a_torn_collection_is_removed_although_its_new_owner_dies_meanwhile() {
    for delay_us in [0, 300, 600, 1000, 3000, 400_000] {
        play_with(races::setup, |world| {
            let (subject, owner) = tear_collection(world);
            await_gap(world, subject, owner);
            world.run_for(SECOND * delay_us / 1_000_000);
            world.kill(owner);
            expect_only_sound_collections(world, subject);
        });
    }
}

#[test]
fn the_torn_log_is_kept_until_the_removal_is_saved() {
    play_with(races::setup, |world| {
        let (subject, owner) = tear_collection(world);
        await_gap(world, subject, owner);
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            packet.from == owner && matches!(packet.message, Backup(ToBackup::Append(_)))
        });
        world.run_for(SECOND);
        world.kill(owner);
        world.heal_network();
        expect_only_sound_collections(world, subject);
    });
}

#[test]
fn a_torn_collection_is_removed_although_its_new_owner_hands_the_slot_on() {
    play_with(races::setup, |world| {
        world.hinder_replays(1, Fate::Lost);
        let (subject, owner) = tear_collection(world);
        accept_loss(world, subject);
        let slot = world.workload.keys[subject.key].slot;
        let assignment = world.observer.map.assignment_of(slot);
        let (log, assignment) = assignment.map(|it| (it.log, it.id)).expect("it is formed");
        let packet = world.await_sent(|packet| {
            packet.from == owner
                && matches!(packet.message, Coordinator(ToCoordinator::Takeover(_)))
        });
        let message = ToCoordinator::CannotReplay { log, assignment }.into();
        world.transmit(Box::new(Packet { message, ..packet }));
        assert!(
            world.run_until(SECOND * 5, |world| world.observer.owner(slot)
                != Some(owner))
        );
        world.heal_network();
        expect_only_sound_collections(world, subject);
    });
}

/// The loss is accepted for the sake of other new owners, which have not read that segment.
#[test]
fn a_collection_takes_no_write_while_its_owner_has_the_only_copy_of_a_lost_segment() {
    play_with(races::setup, |world| {
        let (subject, owner) = lose_segment_after_its_replay(world);
        accept_loss(world, subject);
        expect(world, owner, "LLEN @torn", "61");
        expect(world, owner, "RPUSH @torn doomed", "no reply");
        world.kill(owner);
        world.heal_network();
        expect_only_sound_collections(world, subject);
    });
}

#[test]
fn an_owner_that_has_replayed_is_told_of_the_gap_until_it_has_heard() {
    play_with(races::setup, |world| {
        let (subject, owner) = lose_segment_after_its_replay(world);
        world.obstruct(Fate::Lost, SECOND * 2, move |packet| {
            packet.to == owner && matches!(packet.message, Master(ToMaster::Manifest { .. }))
        });
        accept_loss(world, subject);
        world.run_for(SECOND);
        assert_eq!(unaware_of_loss(world), 1);
        world.run_for(SECOND * 2);
        assert_eq!(unaware_of_loss(world), 0);
        expect(world, owner, "RPUSH @torn doomed", "no reply");
        world.kill(owner);
        world.heal_network();
        expect_only_sound_collections(world, subject);
    });
}

#[test]
fn a_write_to_an_owner_that_has_not_heard_of_the_gap_does_not_go_with_its_collection() {
    play_with(races::setup, owner_does_not_hear_of_the_gap);
}

pub fn owner_does_not_hear_of_the_gap(world: &mut World) {
    let (subject, owner) = lose_segment_after_its_replay(world);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.to == owner && matches!(packet.message, Master(ToMaster::Manifest { .. }))
    });
    accept_loss(world, subject);
    let reply = ask(world, owner, "RPUSH @torn late");
    world.kill(owner);
    world.heal_network();
    world.run_for(SECOND * 5);
    let next_owner = world.subject_of(subject.key).master;
    let last = ask(world, next_owner, "LINDEX @torn -1");
    if show(reply.as_ref()) == "62" && show(last.as_ref()) == "nil" {
        Promise::RightAnswers.fail("an acknowledged write has gone with its collection");
    }
    // Nothing was given up, so the operator has to decide again.
    assert_eq!(show(last.as_ref()), "late");
    accept_loss(world, subject);
    expect_only_sound_collections(world, subject);
}

#[test]
fn a_loss_waits_for_a_deaf_owner_although_the_coordinator_or_another_owner_dies() {
    for is_coordinator in [true, false] {
        play_with(races::setup, |world| {
            let (subject, owner) = lose_segment_after_its_replay(world);
            world.obstruct(Fate::Lost, FOREVER, move |packet| {
                packet.to == owner && matches!(packet.message, Master(ToMaster::Manifest { .. }))
            });
            accept_loss(world, subject);
            let taken_over = (world.observer.map.assignments()).filter(|it| !it.sources.is_empty());
            let owners = taken_over.filter_map(|it| world.observer.owner(it.slots.first));
            let other = owners.filter(|&it| it != owner).min();
            let victim = match is_coordinator {
                true => Some(world.active_coordinator()),
                false => other,
            };
            world.kill(victim.expect("the log has several new owners"));
            world.run_for(SECOND * 3);
            accept_loss(world, subject);
            world.run_for(SECOND * 3);
            let status = world.operator().status().expect("a coordinator answers");
            assert!(status.incomplete.iter().any(|it| it.log == subject.log));
            world.heal_network();
            world.run_for(SECOND);
            expect(world, owner, "LLEN @torn", "61");
        });
    }
}

/// The node that gets them would not read the dead log, and so could serve before it has heard of
/// the gap.
#[test]
fn slots_with_a_gap_do_not_fail_back_although_their_owner_had_replayed_them_before() {
    let setup = |seed| Setup {
        rebalance: true,
        repair_timeouts: 43,
        ..races::setup(seed)
    };
    play_with(setup, |world| {
        world.run_for(SECOND * 20);
        let (subject, owner) = lose_segment_after_its_replay(world);
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            packet.to == owner && matches!(packet.message, Master(ToMaster::Manifest { .. }))
        });
        accept_loss(world, subject);
        world.start(subject.master);
        let slot = world.workload.keys[subject.key].slot;
        let skips_the_gap = |world: &World| {
            let sources = world.observer.map.assignment_of(slot).map(|it| &it.sources);
            sources.is_some_and(|all| all.iter().any(|it| it.is_complete))
        };
        assert!(!world.run_until(SECOND * 10, |world| skips_the_gap(world)));
        world.heal_network();
    });
}

/// A log that ends too early may lack what its master had inherited, and have changes to that.
#[test]
fn an_end_that_was_guessed_counts_as_a_gap() {
    play(9, |world| {
        let subject = world.subject();
        world.kill(subject.master);
        subject.backups.into_iter().for_each(|it| world.wipe(it));
        world.end_faults();
        world.run_for(SECOND * 10);
        let owner = world.await_recovery_master(subject);
        world
            .keys(|_| true)
            .into_iter()
            .for_each(|it| world.forfeit(it));
        await_gap(world, subject, owner);
        world.operator().demand_recovery(true);
    });
}

#[test]
fn an_accepted_loss_leaves_no_transaction_half_applied() {
    play_with(races::setup, transactions_are_scattered_and_torn);
}

/// The cleaner has the same effect as this move, which stores entries in the order of the index.
pub fn transactions_are_scattered_and_torn(world: &mut World) {
    let first = world.subject();
    for index in 0..40 {
        let value = "v".repeat(200);
        let commands = format!("MSET @x{index} pair-{index}-{value} @y{index} {value}");
        expect(world, first.master, &commands, "OK");
    }
    world.operator().drain(first.master, false);
    world.run_for(SECOND * 10);
    let subject = world.subject();
    let lost = segment_with(world, subject.log, "pair-20-");
    destroy_segment(world, subject.log, lost);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, lost);
    accept_loss(world, subject);
    world.run_for(SECOND * 3);
    for index in 0..40 {
        let reply = ask(world, owner, &format!("EXISTS @x{index} @y{index}"));
        if show(reply.as_ref()) == "1" {
            Promise::RightAnswers.fail("half of a transaction is served");
        }
        // A key is withheld only if its partner is gone.
        if show(reply.as_ref()) == "-TORN" {
            expect(world, owner, &format!("DEL @x{index} @y{index}"), "1");
        }
    }
}

#[test]
fn a_key_that_has_changed_since_its_transaction_is_withheld_and_named() {
    play_with(
        races::setup,
        half_of_a_transfer_is_changed_and_the_other_is_lost,
    );
}

pub fn half_of_a_transfer_is_changed_and_the_other_is_lost(world: &mut World) {
    let (subject, _) = tear_transfer(world);
    accept_loss(world, subject);
    expect_only_whole_transfers(world, subject);
    let status = world.operator().status().expect("a coordinator answers");
    let recoveries = status.history.recoveries.iter();
    let mut names = recoveries.flat_map(|it| &it.withheld);
    assert!(names.any(|name| name.ends_with("}payee")));
}

/// A new value of the payer would pass for one that has the transfer in it.
#[test]
fn until_the_check_has_ended_a_tied_key_is_not_served_and_no_key_is_changed() {
    play_with(races::setup, |world| {
        world.hinder_replays(1, Fate::Lost);
        let (subject, owner) = tear_transfer(world);
        accept_loss(world, subject);
        world.run_for(SECOND);
        expect(world, owner, "GET @payee", "no reply");
        expect(world, owner, "INCR @payer", "no reply");
        expect(world, owner, "SET @other 1; GET @other", "1");
        world.heal_network();
        expect_only_whole_transfers(world, subject);
    });
}

#[test]
fn a_key_is_withheld_although_its_new_owner_dies_meanwhile_or_later() {
    for delay_us in [0, 300, 600, 1000, 3000, 400_000, 3_000_000] {
        play_with(races::setup, |world| {
            let (subject, owner) = tear_transfer(world);
            await_gap(world, subject, owner);
            world.run_for(SECOND * delay_us / 1_000_000);
            world.kill(owner);
            expect_only_whole_transfers(world, subject);
        });
    }
}

/// The payer's new value is made from one that lacks the transfer.
#[test]
fn a_key_is_withheld_again_if_a_second_loss_takes_its_mark() {
    play_with(races::setup, |world| {
        let (first, _) = tear_transfer(world);
        accept_loss(world, first);
        world.run_for(SECOND * 10);
        let second = world.subject_of(first.key);
        write_in_own_segment(world, second, "INCR @payer; INCR @note");
        let lost = segment_with_mark(world, second.log);
        destroy_segment(world, second.log, lost);
        world.kill(second.master);
        let owner = world.await_recovery_master(second);
        await_missing(world, lost);
        accept_loss(world, second);
        world.run_for(SECOND * 5);
        expect(world, owner, "GET @payer", "11");
        expect(world, owner, "GET @payee", "-TORN");
    });
}

/// `@x` has been replaced, so the first loss withholds nothing, and its new owner writes nothing.
/// The second loss brings the older entry back, which each recovery has copied.
#[test]
fn a_loss_is_remembered_although_its_new_owners_die_before_any_write() {
    for deaths in [1, 2] {
        play_with(races::setup, |world| {
            let first = world.subject();
            write_in_own_segment(world, first, "MSET @x half- @y a-transfer");
            write_in_own_segment(world, first, "APPEND @x of-it");
            write_in_own_segment(world, first, "SET @x replacement");
            let lost = segment_with(world, first.log, "a-transfer");
            destroy_segment(world, first.log, lost);
            recover_older_entry_first(world, first);
            await_missing(world, lost);
            let taken_over = (world.observer.map.assignments()).filter(|it| !it.sources.is_empty());
            let logs = Vec::from_iter(taken_over.map(|it| it.log));
            accept_loss(world, first);
            world.run_for(SECOND * 10);
            // Also the owners of empty slots save the era.
            assert!(logs.len() > 1);
            for log in logs {
                let digest = world.observer.digest(log).expect("it has a head");
                assert_eq!(digest.era_start.map(|it| it.era()), Some(1));
            }
            for _ in 0..deaths {
                let subject = world.subject_of(first.key);
                recover_older_entry_first(world, subject);
                world.run_for(SECOND * 10);
            }
            let last = world.subject_of(first.key);
            expect(world, last.master, "INCR @y", "1");
            let lost = segment_with(world, last.log, "replacement");
            destroy_segment(world, last.log, lost);
            world.kill(last.master);
            let owner = world.await_recovery_master(last);
            await_missing(world, lost);
            accept_loss(world, last);
            world.run_for(SECOND * 5);
            expect(world, owner, "GET @y", "1");
            expect(world, owner, "GET @x", "-TORN");
        });
    }
}

/// The end of the other master's replay has all that was replayed so far copied. So an owner of
/// slots from both has nothing left to copy when the loss is accepted.
#[test]
fn an_owner_that_made_its_copies_before_the_check_saves_the_new_era() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "MSET @x half @y a-transfer");
        let lost = segment_with(world, subject.log, "a-transfer");
        destroy_segment(world, subject.log, lost);
        let other = world.nodes().find(|&it| it != subject.master);
        world.kill(other.expect("there are several masters"));
        world.kill(subject.master);
        await_missing(world, lost);
        world.run_for(SECOND * 10);
        let taken_over = (world.observer.map.assignments()).filter(|it| !it.sources.is_empty());
        let logs = Vec::from_iter(taken_over.map(|it| it.log));
        accept_loss(world, subject);
        world.run_for(SECOND * 10);
        assert!(!logs.is_empty());
        for log in logs {
            let digest = world.observer.digest(log).expect("it has a head");
            assert_eq!(digest.era_start.map(|it| it.era()), Some(1));
        }
    });
}

/// Kills the master. Its successor reads the two entries of `@x` far apart, and so keeps both.
fn recover_older_entry_first(world: &mut World, subject: Subject) {
    let [older, newer] =
        ["half-of-it", "replacement"].map(|it| segment_with(world, subject.log, it));
    world.lose_reads(move |it| matches!(it.part, ReadPart::Entries(_)) && it.segment.id != older);
    world.kill(subject.master);
    world.await_recovery_master(subject);
    world.run_for(SECOND);
    world.heal_network();
    world.lose_reads(move |it| matches!(it.part, ReadPart::Entries(_)) && it.segment.id == newer);
    world.run_for(SECOND);
    world.heal_network();
}

/// There are only 512 eras, and a cluster may have as many logs.
#[test]
fn the_losses_of_one_power_cut_use_one_era() {
    let setup = |seed| Setup {
        slots_used: 30,
        ..races::setup_in_memory(seed)
    };
    play_with(setup, |world| {
        let keys = world.keys(|_| true);
        keys.iter().for_each(|&it| world.forfeit(it));
        world.cut_all_power();
        world.end_faults();
        world.run_for(SECOND * 20);
        // Those that are left get the slots of several logs each.
        for node in Vec::from_iter(world.nodes().take(4)) {
            world.kill(node);
            world.run_for(SECOND * 5);
            world.end_faults();
        }
        let status = world.operator().status().expect("a coordinator answers");
        assert!(status.incomplete.len() > 2);
        for lost in status.incomplete {
            let request =
                AdminRequest::AcceptLoss(lost.log, Some(lost.consent(true).serving_older()));
            world.operator().ask(&request);
            world.run_for(SECOND * 5);
        }
        for key in keys {
            let subject = world.subject_of(key);
            world.fill_heads(subject, 2);
            let digest = world.observer.digest(subject.log).expect("it has a head");
            let eras = digest.segments.iter().map(|it| it.highest_seq.era());
            assert_eq!(eras.max(), Some(1));
        }
    });
}

/// The record of a transfer is destroyed, but a later change of the payee is not.
fn tear_transfer(world: &mut World) -> (Subject, Id) {
    let subject @ Subject { master, .. } = world.subject();
    expect(world, master, "SET @payer 10; MSET @left 1 @right 1", "OK");
    write_in_own_segment(world, subject, "MSET @payer 0 @payee 10 @note a-transfer");
    write_in_own_segment(world, subject, "INCR @left; INCR @payee");
    let lost = segment_with(world, subject.log, "a-transfer");
    destroy_segment(world, subject.log, lost);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, lost);
    (subject, owner)
}

fn expect_only_whole_transfers(world: &mut World, subject: Subject) {
    world.run_for(SECOND * 5);
    let owner = world.subject_of(subject.key).master;
    expect(world, owner, "GET @payee", "-TORN");
    expect(world, owner, "MGET @left @right", "[2 1]");
    expect(world, owner, "RENAME @payee @payee; GET @payee", "11");
}

/// Some additions to a list are in a segment that is destroyed. Returns the dead master's subject,
/// and the new owner.
pub fn tear_collection(world: &mut World) -> (Subject, Id) {
    let (subject, lost) = write_collections(world);
    destroy_segment(world, subject.log, lost);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, lost);
    (subject, owner)
}

/// The subject's new owner has read the segment and made no copies. The other new owners lack it.
fn lose_segment_after_its_replay(world: &mut World) -> (Subject, Id) {
    let (subject, lost) = write_collections(world);
    let slot = world.workload.keys[subject.key].slot;
    world.lose_reads(move |read| {
        matches!(&read.part, ReadPart::Entries(all) if !all.iter().any(|it| it.contains(slot)))
    });
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(&packet.message, Backup(ToBackup::Copy(it)) if it.purpose == Purpose::Replayed)
    });
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    world.run_for(SECOND);
    destroy_segment(world, subject.log, lost);
    // Nobody reads it again, so only a round of the scrubbers finds the loss.
    world.run_for(world.timeout() * world.setup.scrub_timeouts);
    await_missing(world, lost);
    (subject, owner)
}

/// Returns the segment that has some of the additions to the list.
fn write_collections(world: &mut World) -> (Subject, SegmentId) {
    let subject @ Subject { master, .. } = world.subject();
    let push = |world: &mut World, indexes: std::ops::Range<usize>| {
        for index in indexes {
            let commands = format!("RPUSH @torn {index:040}");
            expect(world, master, &commands, &(index + 1).to_string());
        }
    };
    for index in 0..40 {
        let commands = format!("ZADD @whole {index} {index:040}");
        expect(world, master, &commands, "1");
    }
    push(world, 0..40);
    let commands = "SET @victim victims-value; LINSERT @torn BEFORE 00000000000000000000000000000000\
                    00000020 lost";
    write_in_own_segment(world, subject, commands);
    push(world, 41..60);
    write_in_own_segment(world, subject, "SET @string 1; RPUSH @torn newest");
    (subject, segment_with(world, subject.log, "victims-value"))
}

/// `accept-loss` ends only once this is 0.
fn unaware_of_loss(world: &mut World) -> usize {
    let status = world.operator().status().expect("a coordinator answers");
    status.recoveries.iter().map(|it| it.unaware_of_loss).sum()
}

fn acceptance(world: &mut World, subject: Subject) -> AdminRequest {
    let status = world.operator().status().expect("a coordinator answers");
    let lost = status.incomplete.iter().find(|it| it.log == subject.log);
    AdminRequest::AcceptLoss(subject.log, lost.map(|it| it.consent(true).serving_older()))
}

pub fn accept_loss(world: &mut World, subject: Subject) {
    world
        .keys(|_| true)
        .into_iter()
        .for_each(|it| world.forfeit(it));
    let request = acceptance(world, subject);
    world.operator().ask(&request);
}

/// Accepts the loss, and returns just as the owner is being told of it.
fn await_gap(world: &mut World, subject: Subject, owner: Id) {
    world
        .keys(|_| true)
        .into_iter()
        .for_each(|it| world.forfeit(it));
    let request = acceptance(world, subject);
    world.operator().tell(request);
    world.await_sent(|packet| match &packet.message {
        Master(ToMaster::Manifest { manifest, .. }) if packet.to == owner => {
            decode::<Manifest>(manifest).is_ok_and(|it| it.has_gap)
        }
        _ => false,
    });
}

fn expect_only_sound_collections(world: &mut World, subject: Subject) {
    world.run_for(SECOND * 5);
    let owner = world.subject_of(subject.key).master;
    expect(world, owner, "EXISTS @torn", "0");
    expect(world, owner, "RPUSH @torn new; LRANGE @torn 0 -1", "[new]");
    expect(world, owner, &format!("ZRANK @whole {:040}", 39), "39");
}
