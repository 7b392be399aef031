//! Keys are answered before the replay has brought them. In most of these scripts the replay makes
//! no progress at all, so every answer must have come from a directory and a block.

use crate::races::{self, have_wrongly_declared_dead, is_data};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_format::entry::{Encoded, Ties, entries};
use scatterback_format::replica::{Block, Header, Key};
use scatterback_probes::Mutant;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::FileName;
use scatterback_protocol::message::Message::{Backup, Coordinator, Master};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::takeover::{Cursor, MigrationPart, Pull, ReadPart};
use scatterback_protocol::{COPIES, LogId, SegmentId};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::disk::Disk;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};
use std::ops::Range;

/// The simulated wall clocks begin at this time.
const SENT_MS: u64 = 1_800_000_000_000;

macro_rules! tests {
    ($($script:ident),*) => {
        mod right {$(
            #[test]
            fn $script() {
                super::play_with(super::races::setup, super::$script);
            }
        )*}

        mod right_at_a_cold_heir {$(
            #[test]
            fn $script() {
                super::play_with(super::races::setup, |world| {
                    super::Stage::keep_heirs_cold(world);
                    super::$script(world)
                });
            }
        )*}
    };
}

tests!(
    every_kind_of_request_comes_after_a_crash,
    every_kind_of_request_comes_in_a_move,
    log_that_was_replayed_out_of_order_is_read,
    old_value_lies_in_the_segment_that_is_searched_first,
    every_directory_is_rotten,
    every_directory_is_cut_off,
    wrong_directories_with_good_checksums_lie_for_long,
    two_replicas_of_each_block_are_rotten,
    one_backup_has_a_write_beyond_the_end,
    recovery_master_is_deposed_while_it_answers_on_demand,
    expired_version_is_replayed_long_before_its_successor,
    keys_are_counted_before_the_replay,
    older_segment_is_lost_with_its_directory,
    older_segment_is_lost_after_its_directory_has_come,
    segment_has_a_damaged_entry_within_a_matching_checksum
);

#[test]
fn a_look_up_revives_no_key_of_an_earlier_slot_epoch() {
    play_with(races::setup_nearly_empty, slot_has_been_in_the_log_before);
}

/// The scrubber is what keeps such directories from lying for long, so it is switched off here.
#[test]
fn a_replay_that_contradicts_a_look_up_stops_the_slot_until_all_is_in_memory() {
    Mutant::activate(Some(Mutant::NoDirectoryScrubbing));
    play_with(races::setup, |world| {
        world.keep_heirs_cold();
        let subject = world.subject();
        write_in_own_segment(world, subject, "SET @first 1");
        write_in_own_segment(world, subject, "SET @second 2");
        for replica in closed_replicas(world, subject.log) {
            forge_directory(world, &replica);
        }
        let second = segment_with(world, subject.log, "}second");
        let owner = crash_without_replay(world, subject);
        expect(world, owner, "GET @first", "nil");
        world.heal_network();
        world.lose_reads(move |it| {
            it.segment.id == second && matches!(it.part, ReadPart::Entries(_))
        });
        world.run_for(SECOND * 3);
        expect(world, owner, "GET @second", "-UNAVAILABLE");
        world.heal_network();
        world.run_for(SECOND * 3);
        expect(world, owner, "MGET @first @second", "[1 2]");
    });
}

#[test]
fn every_byte_of_a_directory_and_of_a_block_is_charged_to_the_disk_limit() {
    let setup = |seed| Setup {
        scrub_timeouts: 100_000,
        ..crate::limits::slow_disks(seed)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        let survivors: Vec<Id> = world.nodes().filter(|&it| it != subject.master).collect();
        // What each disk has moved beyond its charge, and what all have moved.
        let account = |world: &mut World| {
            world.run_for(SECOND * 2);
            let moved = |world: &World, node: Id| world.processes[node].disk.bytes_moved;
            let uncharged = survivors.iter().map(|&node| {
                let charged =
                    info(world, node, "disk_bytes_read") + info(world, node, "disk_bytes_written");
                moved(world, node) as i64 - charged
            });
            let uncharged: Vec<i64> = uncharged.collect();
            (
                uncharged,
                survivors
                    .iter()
                    .map(|&node| moved(world, node))
                    .sum::<u64>(),
            )
        };
        let (at_first, _) = account(world);
        subject_with_closed_segments(world);
        let replicas = closed_replicas(world, subject.log);
        assert!(replicas.iter().all(|it| !it.directory().is_empty()));
        let (after_writing, moved_before) = account(world);
        crash_without_replay(world, subject);
        let (after_loading, moved_for_directories) = account(world);
        world.read_keys(|_| true);
        let (after_look_ups, moved_for_blocks) = account(world);
        assert!(moved_before < moved_for_directories);
        // Every closed segment has some key's only entry, so most of their blocks have been read.
        let closed_bytes: usize = replicas.iter().map(|it| it.records.len() / COPIES).sum();
        assert!(moved_for_blocks - moved_for_directories > closed_bytes as u64 / 2);
        assert_eq!(
            [&after_writing, &after_loading, &after_look_ups],
            [&at_first; 3]
        );
    });
}

fn every_kind_of_request_comes_after_a_crash(world: &mut World) {
    let subject = write_every_kind(world);
    let owner = crash_without_replay(world, subject);
    use_every_kind(world, owner);
}

fn every_kind_of_request_comes_in_a_move(world: &mut World) {
    let subject = write_every_kind(world);
    let slot = world.workload.keys[subject.key].slot;
    // The source says that it has stopped by answering. This answer brings no entries.
    let nowhere = MigrationPart::From(Cursor {
        slot,
        position: u32::MAX,
    });
    let spared = nowhere.clone();
    world.obstruct(Fate::Lost, FOREVER, move |packet| match &packet.message {
        Master(ToMaster::Pull(Pull {
            part: part @ MigrationPart::From(_),
            ..
        })) => *part != spared,
        message => matches!(message, Coordinator(ToCoordinator::CannotReplay { .. })),
    });
    world.operator().drain(subject.master, false);
    let owner = world.await_recovery_master(subject);
    world.run_for(SECOND / 100);
    let assignment = world
        .observer
        .map
        .assignment_of(slot)
        .expect("it has moved")
        .id;
    let packet = world.await_sent(
        |packet| matches!(&packet.message, Master(ToMaster::Pull(it)) if it.assignment == assignment),
    );
    let pull = Pull {
        source: subject.log,
        assignment,
        part: nowhere,
    };
    let message = ToMaster::Pull(pull).into();
    world.transmit(Box::new(Packet { message, ..packet }));
    use_every_kind(world, owner);
    world.operator().drain(subject.master, true);
}

pub fn write_every_kind(world: &mut World) -> Subject {
    let subject @ Subject { master, .. } = world.subject();
    for index in 0..150 {
        let (member, padding) = (format!("member-{index:040}"), "x".repeat(60));
        let commands = format!(
            "HSET @hash f{index} {index} pad{index} {padding}; ZADD @board {index} {member}; \
             HPEXPIREAT @hash 4102444800{index:03} FIELDS 1 f{index}; \
             SADD @set {member}; RPUSH @list {member}"
        );
        expect(world, master, &commands, &(index + 1).to_string());
    }
    expect(
        world,
        master,
        "MSET @counter 10 @from 5 @to 0 @taken a @watched w @gone x",
        "OK",
    );
    expect(
        world,
        master,
        &format!("ONCE c 1 0 {SENT_MS} INCR @coins"),
        "1",
    );
    expect(
        world,
        master,
        &format!("ONCE c 2 1 {SENT_MS} INCR @coins"),
        "2",
    );
    write_in_own_segment(world, subject, "DEL @gone");
    subject
}

pub fn use_every_kind(world: &mut World, owner: Id) {
    let member = |index: usize| format!("member-{index:040}");
    let once = |seq, acked| format!("ONCE c {seq} {acked} {SENT_MS} INCR @coins");
    for (commands, reply) in [
        ("GET @never", "nil"),
        ("GET @gone", "nil"),
        ("INCR @counter", "11"),
        ("SET @taken b NX", "nil"),
        ("SET @free b XX", "nil"),
        ("SET @free b NX", "OK"),
        ("MULTI; DECR @from; INCR @to; EXEC", "[4 1]"),
        ("WATCH @watched; MULTI; APPEND @watched !; EXEC", "[2]"),
        (&once(2, 1), "2"),
        (&once(1, 0), "-FORGOTTEN"),
        (&once(3, 2), "3"),
        (&format!("ONCE other 1 0 {SENT_MS} INCR @coins"), "4"),
        ("HMGET @hash f7 f149 absent", "[7 149 nil]"),
        ("HINCRBY @hash f80 1", "81"),
        ("HLEN @hash", "300"),
        ("HPEXPIRETIME @hash FIELDS 2 f80 pad7", "[4102444800080 -1]"),
        ("HPERSIST @hash FIELDS 1 f99", "[1]"),
        (&format!("ZRANK @board {}", member(90)), "90"),
        (&format!("ZINCRBY @board 1000 {}", member(3)), "1003"),
        ("ZRANGE @board -1 -1", &format!("[{}]", member(3))),
        (&format!("SISMEMBER @set {}", member(60)), "1"),
        ("LINDEX @list 75", &member(75)),
        ("LPOP @list", &member(0)),
    ] {
        expect(world, owner, commands, reply);
    }
    assert!(info(world, owner, "slots_restoring") > 0);
    world.heal_network();
    world.run_for(SECOND * 3);
    let request = world
        .workload
        .text(0, "MGET @counter @from @to @taken @free @coins @gone");
    let client = world.begin(&[request]);
    let reply = world.finish(client, SECOND * 20);
    assert_eq!(show(reply.as_ref()), "[11 4 1 a b 4 nil]");
}

/// A replay in any order leaves old values in segments that have high ids, and beside newer entries
/// of other keys. The cleaner does the same, but less often. That log is then read with none of its
/// segments replayed, or with every other one.
pub fn log_that_was_replayed_out_of_order_is_read(world: &mut World) {
    for replayed_parity in [None, Some(0), None, Some(1)] {
        let subject = world.subject();
        for index in 0..100 {
            let value = "x".repeat(400);
            let commands = format!("SET @ballast{index} {value}");
            expect(world, subject.master, &commands, "OK");
        }
        for _ in 0..4 {
            for key in world.keys(|key| key.kind == KeyKind::Cold) {
                world.set(key);
                let (index, value) = (world.rng.usize(..10_000), "x".repeat(60));
                expect(
                    world,
                    subject.master,
                    &format!("SET @{index} {value}"),
                    "OK",
                );
            }
        }
        world.hinder_replays(1, Fate::Delayed(SECOND / 10));
        world.kill(subject.master);
        world.await_recovery_master(subject);
        let slot = world.workload.keys[subject.key].slot;
        let is_copied = |world: &World| {
            let assignment = world.observer.map.assignment_of(slot);
            assignment.is_some_and(|it| it.sources.is_empty())
        };
        assert!(world.run_until(SECOND * 100, is_copied));
        world.heal_network();
        let subject = world.subject();
        world.lose_reads(move |read| {
            let is_replayed = Some(read.segment.id.0 % 2) == replayed_parity;
            matches!(read.part, ReadPart::Entries(_)) && !is_replayed
        });
        world.kill(subject.master);
        world.run_for(SECOND * 3);
        world.read_keys(|key| key.kind == KeyKind::Cold);
        world.end_faults();
        world.run_for(SECOND * 3);
    }
}

/// Builds what the script above leaves to chance. A recovery master takes in the log's newest entry,
/// then a key's old value, and its new value last of all. So the segment with the old value has the
/// higher number, and a look-up comes to it first.
pub fn old_value_lies_in_the_segment_that_is_searched_first(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "SET @changed old-value");
    let old = segment_with(world, subject.log, "old-value");
    // Only the head is newer, so waiting for it cannot take up all the requests to a backup.
    expect(world, subject.master, "SET @changed new-value", "OK");
    expect(world, subject.master, "SET @newest 1", "OK");
    let head = world.observer.head(subject.log).expect("it has a head");
    let new = head.open.segment;
    let owner = crash_without_replay(world, subject);
    world.run_for(SECOND);
    expect(world, owner, "GET @newest", "1");
    for is_only_old in [true, false] {
        world.heal_network();
        world.lose_reads(move |it| {
            let is_held_back = it.segment.id == new || (is_only_old && it.segment.id != old);
            is_held_back && matches!(it.part, ReadPart::Entries(_))
        });
        world.run_for(SECOND * 5);
    }
    world.heal_network();
    let slot = world.workload.keys[subject.key].slot;
    assert!(world.run_until(SECOND * 100, |world| {
        let assignment = world.observer.map.assignment_of(slot);
        assignment.is_some_and(|it| it.sources.is_empty())
    }));

    let subject = world.subject();
    let digest = world.observer.digest(subject.log).expect("it has a head");
    let [old, new] = ["old-value", "new-value"].map(|value| {
        let id = segment_with(world, subject.log, value);
        let info = digest.segments.iter().find(|it| it.id == id);
        info.expect("the digest names it").highest_seq
    });
    assert!(old > new, "the old value is not in the higher segment");
    let owner = crash_without_replay(world, subject);
    world.run_for(SECOND);
    expect(world, owner, "GET @changed", "new-value");
}

pub fn slot_has_been_in_the_log_before(world: &mut World) {
    world.hinder_replays(1, Fate::Lost);
    races::slot_moves_away_loses_keys_and_returns(world);
    world.read_keys(|_| true);
}

pub fn every_directory_is_rotten(world: &mut World) {
    world.keep_heirs_cold();
    let subject = subject_with_closed_segments(world);
    for replica in closed_replicas(world, subject.log) {
        // This is the fingerprint of the last cell.
        world.flip_bit(replica.node, &replica.name, replica.directory().end - 1);
    }
    crash_without_replay(world, subject);
    world.read_keys(|_| true);
}

fn every_directory_is_cut_off(world: &mut World) {
    world.keep_heirs_cold();
    let subject = subject_with_closed_segments(world);
    for replica in closed_replicas(world, subject.log) {
        let kept = world.rng.usize(replica.directory());
        let length = [replica.records.end, kept][world.rng.usize(..2)];
        world.processes[replica.node]
            .disk
            .truncate(&replica.name, length);
    }
    crash_without_replay(world, subject);
    world.read_keys(|_| true);
}

/// As if the backups had built them in faulty memory.
pub fn wrong_directories_with_good_checksums_lie_for_long(world: &mut World) {
    world.keep_heirs_cold();
    let subject = subject_with_closed_segments(world);
    for replica in closed_replicas(world, subject.log) {
        forge_directory(world, &replica);
    }
    world.run_for(world.timeout() * world.setup.scrub_timeouts * 3);
    crash_without_replay(world, subject);
    world.read_keys(|_| true);
}

pub fn two_replicas_of_each_block_are_rotten(world: &mut World) {
    let subject = subject_with_closed_segments(world);
    let mut replicas = closed_replicas(world, subject.log);
    world.rng.shuffle(&mut replicas);
    replicas.sort_by_key(|replica| replica.segment);
    for of_one_segment in replicas.chunk_by(|one, next| one.segment == next.segment) {
        for replica in &of_one_segment[1..] {
            let key_start = replica.find("{").expect("it has a key");
            world.flip_bit(replica.node, &replica.name, key_start);
        }
    }
    crash_without_replay(world, subject);
    world.read_keys(|_| true);
}

/// The first recovery master reads only from that backup, and the second only from the others.
pub fn one_backup_has_a_write_beyond_the_end(world: &mut World) {
    let subject @ Subject {
        key,
        master,
        log,
        backups: [only, ..],
    } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        is_data(packet) && packet.from == master && packet.to != only
    });
    let write = world.new_value(key);
    world.begin_at(master, write);
    world.run_for(SECOND / 1000);
    let head = world
        .observer
        .head(log)
        .expect("it has a head")
        .open
        .segment;
    let reads_head = move |packet: &Packet| matches!(&packet.message, Backup(ToBackup::Read(it)) if (it.source, it.segment.id) == (log, head));
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        reads_head(it) && it.to != only
    });
    let first = crash_without_replay(world, subject);
    world.run_for(SECOND);
    world.try_get_at(first, key);
    world.heal_network();
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        reads_head(it) && it.to == only
    });
    let subject = world.subject_of(key);
    crash_without_replay(world, subject);
    world.read_keys(|_| true);
}

pub fn recovery_master_is_deposed_while_it_answers_on_demand(world: &mut World) {
    let subject @ Subject { key, .. } = world.subject();
    let first = crash_without_replay(world, subject);
    world.read_keys(|_| true);
    let subject = world.subject_of(key);
    world.isolate(&[first], FOREVER);
    have_wrongly_declared_dead(world, subject);
    world.await_recovery_master(subject);
    world.set(key);
    world.try_get_at(first, key);
}

pub fn expired_version_is_replayed_long_before_its_successor(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "SET @session brief PX 3000");
    write_in_own_segment(world, subject, "SET @session lasting");
    let newer = segment_with(world, subject.log, "lasting");
    world.lose_reads(move |it| it.segment.id == newer && matches!(it.part, ReadPart::Entries(_)));
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    world.run_for(SECOND * 5);
    expect(world, owner, "GET @session", "lasting");
}

pub fn keys_are_counted_before_the_replay(world: &mut World) {
    let subject = world.subject();
    let before = show(ask(world, subject.master, "DBSIZE").as_ref());
    let owner = crash_without_replay(world, subject);
    world.run_for(SECOND);
    for commands in ["DBSIZE", "KEYS *", "SCAN 0 COUNT 100000"] {
        let reply = ask(world, owner, commands);
        if reply.as_ref().is_some_and(|reply| !reply.is_refusal()) {
            Promise::RightAnswers.fail(format!("{commands} got {reply:?} before the replay"));
        }
    }
    world.heal_network();
    world.run_for(SECOND * 3);
    expect(world, owner, "DBSIZE", &before);
}

fn older_segment_is_lost_with_its_directory(world: &mut World) {
    world.keep_heirs_cold();
    let (subject, lost) = write_around_one_segment(world);
    let disks = destroy_segment(world, subject.log, lost);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, lost);
    expect_only_provable_keys(world, owner);
    for commands in [
        "GET @older",
        "GET @never",
        "SET @never 1 NX",
        "HGET @hash f1",
    ] {
        expect(world, owner, commands, "-UNAVAILABLE");
    }
    // When a replica is found again, nothing has been lost.
    let (node, disk) = disks
        .into_iter()
        .find(|(node, _)| *node != owner)
        .expect("three");
    world.replace_disk(node, disk);
    world.start(node);
    world.run_for(SECOND * 5);
    expect(
        world,
        owner,
        "MGET @older @overwritten @deleted @never",
        "[1 2 nil nil]",
    );
}

fn older_segment_is_lost_after_its_directory_has_come(world: &mut World) {
    let (subject, lost) = write_around_one_segment(world);
    let owner = crash_without_replay(world, subject);
    expect(world, owner, "GET @another-that-never-was", "nil");
    destroy_segment(world, subject.log, lost);
    world.heal_network();
    await_missing(world, lost);
    expect_only_provable_keys(world, owner);
    expect(world, owner, "MGET @older @never", "[1 nil]");
    expect(world, owner, "HGET @hash f1", "1");
    world.operator().demand_recovery(true);
}

fn segment_has_a_damaged_entry_within_a_matching_checksum(world: &mut World) {
    let (subject, damaged) = write_around_one_segment(world);
    for replica in closed_replicas(world, subject.log) {
        if replica.segment == damaged {
            let mut start = replica.records.start;
            let entry = loop {
                let entry = Encoded::parse(&replica.bytes[start..]).expect("the victim is there");
                if entry.key().ends_with(b"victim") {
                    break start..start + entry.len();
                }
                start += entry.len();
            };
            damage_unnoticed(world, &replica, entry.start..entry.start + 1, entry.end - 4);
            // No backup builds a directory of such a segment.
            world.processes[replica.node]
                .disk
                .truncate(&replica.name, replica.records.end);
        }
    }
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, damaged);
    expect_only_provable_keys(world, owner);
    expect(world, owner, "GET @older", "-UNAVAILABLE");
    world.operator().demand_recovery(true);
    expect(
        world,
        owner,
        "MGET @older @overwritten @deleted @victim",
        "[1 2 nil nil]",
    );
}

/// Returns a segment that has a value, a tombstone, a page and a receipt. There are keys in older
/// segments and in newer ones.
fn write_around_one_segment(world: &mut World) -> (Subject, SegmentId) {
    let subject @ Subject { master, .. } = world.subject();
    for index in 0..100 {
        let commands = format!("HSET @hash f{index} {index} pad{index} {}", "x".repeat(60));
        expect(world, master, &commands, "2");
    }
    write_in_own_segment(world, subject, "MSET @older 1 @overwritten 1 @deleted 1");
    let commands = format!(
        "SET @overwritten 2; DEL @deleted; SET @victim victims-value; HSET @hash f50 in-a-page; \
         ONCE c 1 0 {SENT_MS} SET @coins 1"
    );
    write_in_own_segment(world, subject, &commands);
    write_in_own_segment(
        world,
        subject,
        "SET @newer 3; SET @coins 2; SET @gone 1; DEL @gone; EXPIRE @hash 99999",
    );
    let segment = segment_with(world, subject.log, "victims-value");
    assert_eq!(segment, segment_with(world, subject.log, "in-a-page"));
    (subject, segment)
}

/// What holds whether or not the directory of that segment is known.
fn expect_only_provable_keys(world: &mut World, owner: Id) {
    expect(world, owner, "MGET @newer @coins @gone", "[3 2 nil]");
    expect(world, owner, "INCR @newer", "4");
    expect(world, owner, "EXISTS @hash", "1");
    let repeat = format!("ONCE c 1 0 {SENT_MS} SET @coins 1");
    for commands in [
        "GET @overwritten",
        "GET @deleted",
        "MGET @newer @victim",
        "HGET @hash f50",
        "HGETALL @hash",
        &repeat,
        "DBSIZE",
    ] {
        expect(world, owner, commands, "-UNAVAILABLE");
    }
    let command = Command::Set(world.workload.values.issue(16));
    assert!(matches!(
        world.try_at(owner, Request { key: 0, command }),
        Some(Reply::Status(_))
    ));
    assert!(matches!(world.try_get_at(owner, 0), Some(Reply::Bulk(_))));
}

pub fn await_missing(world: &mut World, segment: SegmentId) {
    world.run_for(SECOND * 5);
    let incomplete = world
        .operator()
        .status()
        .expect("a coordinator answers")
        .incomplete;
    let missing = incomplete.iter().map(|log| &log.missing_segments[..]);
    assert_eq!(missing.collect::<Vec<_>>(), [[segment]]);
}

/// As [`destroy_replicas`], and its keeper's copy of its key directory goes too.
pub fn destroy_segment(world: &mut World, log: LogId, segment: SegmentId) -> Vec<(Id, Disk)> {
    let disks = destroy_replicas(world, log, segment);
    let is_its = |it: Key| (it.log, it.segment) == (log, segment.directory());
    for node in world.nodes() {
        let disk = &mut world.processes[node].disk;
        let names = disk.files().map(|it| it.0.clone());
        let names = Vec::from_iter(names.filter(|it| Key::from_file_name(it).is_some_and(is_its)));
        names.iter().for_each(|it| disk.truncate(it, 0));
    }
    disks
}

/// Returns the segment's holders, and copies of their disks as they were.
pub fn destroy_replicas(world: &mut World, log: LogId, segment: SegmentId) -> Vec<(Id, Disk)> {
    let mut replicas = closed_replicas(world, log);
    replicas.retain(|replica| replica.segment == segment);
    let destroy = |replica: ReplicaFile| {
        let disk = world.copy_disk(replica.node);
        world.processes[replica.node]
            .disk
            .truncate(&replica.name, 0);
        (replica.node, disk)
    };
    replicas.into_iter().map(destroy).collect()
}

/// Returns the recovery master, which gets no segment's entries until the network is healed.
pub fn crash_without_replay(world: &mut World, subject: Subject) -> Id {
    world.hinder_replays(1, Fate::Lost);
    world.kill(subject.master);
    world.await_recovery_master(subject)
}

/// Every cold key is then in a segment that is closed.
fn subject_with_closed_segments(world: &mut World) -> Subject {
    let subject = world.subject();
    write_in_own_segment(world, subject, "PING");
    subject
}

/// The commands begin a segment, which is closed when this returns. The rest of it is not garbage,
/// so the cleaner leaves it alone.
pub fn write_in_own_segment(world: &mut World, subject: Subject, commands: &str) {
    let close_head = |world: &mut World| {
        let head = |world: &World| world.observer.head(subject.log).map(|it| it.open.segment);
        let first = head(world);
        while head(world) == first {
            let padding = format!("SET @padding{} {}", world.now.0, "x".repeat(200));
            expect(world, subject.master, &padding, "OK");
        }
    };
    close_head(world);
    assert!(ask(world, subject.master, commands).is_some_and(|reply| !reply.is_error("")));
    close_head(world);
    world.run_for(SECOND / 2);
}

pub struct ReplicaFile {
    pub node: Id,
    name: FileName,
    pub segment: SegmentId,
    bytes: Vec<u8>,
    records: Range<usize>,
}

impl ReplicaFile {
    fn directory(&self) -> Range<usize> {
        self.records.end..self.bytes.len()
    }

    pub fn find(&self, text: &str) -> Option<usize> {
        let mut windows = self.bytes[self.records.clone()].windows(text.len());
        Some(self.records.start + windows.position(|window| window == text.as_bytes())?)
    }
}

/// The replicas of the segments that the log's latest digest names.
pub fn closed_replicas(world: &World, log: LogId) -> Vec<ReplicaFile> {
    let segments = world.observer.digest(log).expect("it has a head").segments;
    let files = world.nodes().flat_map(|node| {
        let files = world.processes[node].disk.files();
        files.map(move |(name, bytes)| (node, name, bytes))
    });
    let replica = |(node, name, bytes): (Id, &FileName, &[u8])| {
        let key = Key::from_file_name(name).filter(|key| key.log == log)?;
        let segment = segments
            .iter()
            .find(|it| it.id == key.segment && it.length > 0)?;
        let start = Header::read_from(bytes).ok()?.records_start();
        Some(ReplicaFile {
            node,
            name: name.clone(),
            segment: segment.id,
            bytes: bytes.to_vec(),
            records: start..start + segment.length as usize,
        })
    };
    let replicas: Vec<_> = files.filter_map(replica).collect();
    assert!(!replicas.is_empty());
    replicas
}

pub fn segment_with(world: &World, log: LogId, text: &str) -> SegmentId {
    let mut replicas = closed_replicas(world, log).into_iter();
    let replica = replicas.find(|replica| replica.find(text).is_some());
    replica.expect("it is in a closed segment").segment
}

/// The segment with the entry by which a key is withheld.
pub fn segment_with_mark(world: &World, log: LogId) -> SegmentId {
    let has_mark = |it: &ReplicaFile| {
        let mut entries = entries(&it.bytes[it.records.clone()]).flatten();
        entries.any(|entry| {
            Encoded::parse(entry.bytes).is_ok_and(|it| it.decode().ties == Ties::Broken)
        })
    };
    let replica = closed_replicas(world, log).into_iter().find(has_mark);
    replica.expect("it is in a closed segment").segment
}

/// Changes the fingerprints of all cells. The segment has only one slot, and so only one run.
pub fn forge_directory(world: &mut World, replica: &ReplicaFile) {
    let (mut entries, mut rest) = (0, &replica.bytes[replica.records.clone()]);
    while let Ok(entry) = Encoded::parse(rest) {
        (entries, rest) = (entries + 1, &rest[entry.len()..]);
    }
    let end = replica.directory().end;
    let top_bytes = (1..entries).map(|cell| end - 1 - cell * 4);
    damage_unnoticed(world, replica, top_bytes, end - 4);
}

/// Flips a bit at each of the offsets, and then changes the four bytes at `balance` so that any CRC
/// which covers all of those bytes stays the same.
fn damage_unnoticed(
    world: &mut World,
    replica: &ReplicaFile,
    offsets: impl Iterator<Item = usize>,
    balance: usize,
) {
    let disk = &mut world.processes[replica.node].disk;
    let mut damaged = replica.bytes[..balance].to_vec();
    for offset in offsets {
        damaged[offset] ^= 1;
        disk.flip_bit(&replica.name, offset, 0);
    }
    let difference = checksum(&damaged) ^ checksum(&replica.bytes[..balance]);
    for bit in (0..32).filter(|bit| difference >> bit & 1 == 1) {
        disk.flip_bit(&replica.name, balance + bit / 8, bit as u8 % 8);
    }
}

/// In `commands`, `@` is the hash tag that all keys share.
pub fn ask(world: &mut World, node: Id, commands: &str) -> Option<Reply> {
    let request = world.workload.text(0, commands);
    world.try_at(node, request)
}

pub fn expect(world: &mut World, node: Id, commands: &str, expected: &str) {
    let reply = ask(world, node, commands);
    if show(reply.as_ref()) != expected {
        Promise::RightAnswers.fail(format!("{commands} got {reply:?}, and not {expected}"));
    }
}

/// Of an error, only the first word is shown.
pub fn show(reply: Option<&Reply>) -> String {
    match reply {
        None => "no reply".into(),
        Some(Reply::Nil) => "nil".into(),
        Some(Reply::Status(text)) => text.clone(),
        Some(Reply::Error(text)) => format!("-{}", text.split(' ').next().unwrap_or_default()),
        Some(Reply::Integer(number)) => number.to_string(),
        Some(Reply::Bulk(bytes)) => String::from_utf8_lossy(bytes).into(),
        Some(Reply::Array(items)) => {
            format!(
                "[{}]",
                Vec::from_iter(items.iter().map(Some).map(show)).join(" ")
            )
        }
    }
}

fn info(world: &mut World, node: Id, name: &str) -> i64 {
    let text = show(ask(world, node, "INFO scatterback").as_ref());
    let line = text
        .lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    line.and_then(|value| value.parse().ok())
        .expect("INFO has that line")
}
