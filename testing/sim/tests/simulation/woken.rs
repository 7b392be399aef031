//! A master that was wrongly declared dead gets its slots back out of its own memory
//! (rule: woken-memory-is-a-prefix).

use crate::circles;
use crate::on_demand::{await_missing, destroy_segment, expect, segment_with};
use crate::on_demand::{show, write_in_own_segment};
use crate::races::{self, is_data};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use crate::torn::accept_loss;
use scatterback_probes::Mark;
use scatterback_protocol::detour::{Cargo, Detour};
use scatterback_protocol::message::Message::{self, Backup, Coordinator, Master, Node};
use scatterback_protocol::message::{Purpose, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::takeover::ReadPart;
use scatterback_sim::clients::KeyKind;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World};

macro_rules! tests {
    ($($script:ident),*) => {
        mod right {$(
            #[test]
            fn $script() {
                super::play_with(super::races::setup, super::$script);
            }
        )*}
    };
}

tests!(
    writes_lie_beyond_the_end,
    unsaved_writes_lie_before_the_end,
    cleaner_takes_what_unsaved_writes_replaced,
    heir_changes_every_kind_of_key,
    master_dies_while_its_segments_are_not_linked,
    inherited_segments_are_searched_on_demand,
    master_wakes_after_a_loss_was_accepted
);

/// Every master has many slots and segments, and nothing is scrubbed.
pub fn well_filled(seed: u64) -> Setup {
    Setup {
        scrub_timeouts: 100_000,
        rebalance: seed % 2 == 1,
        collections: true,
        ..crate::failback::setup(seed)
    }
}

/// Keeps the dead log a source of its heirs, and returns the subject's heir.
pub fn put_to_sleep(world: &mut World, subject: Subject) -> Id {
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from != subject.master
            && matches!(it.message, Coordinator(ToCoordinator::DropSources { .. }))
    });
    world.pause(subject.master, Step::Receive, FOREVER);
    let heir = world.await_recovery_master(subject);
    world.run_for(SECOND / 1000);
    heir
}

pub fn has_returned(world: &World, subject: Subject) -> bool {
    let slot = world.workload.keys[subject.key].slot;
    (world.observer.map.assignment_of(slot)).is_some_and(|it| it.is_return())
}

pub fn wake(world: &mut World, subject: Subject) {
    world.resume(subject.master);
    assert!(world.run_until(SECOND * 2, |world| has_returned(world, subject)));
    world.run_for(SECOND / 1000);
}

pub fn await_no_sources(world: &mut World) {
    let is_done =
        |world: &World| (world.observer.map.assignments()).all(|it| it.sources.is_empty());
    assert!(world.run_until(SECOND * 10, is_done));
}

pub fn begin(world: &mut World, node: Id, commands: &str) -> usize {
    let request = world.workload.text(0, commands);
    let client = world.begin_at(node, request);
    world.run_for(SECOND / 500);
    client
}

/// The master sleeps with unsaved writes, while these packets are lost.
fn sleep_on_writes(world: &mut World, is_lost: fn(&Packet) -> bool) -> (Subject, Id) {
    let subject = world.subject();
    // The writes must not have to wait for a new head.
    world.fill_heads(subject, 1);
    expect(world, subject.master, "MSET @changed 1 @deleted 1", "OK");
    world.obstruct(Fate::Lost, SECOND / 100, is_lost);
    let writes = "INCR @changed; INCR @changed; DEL @deleted; SET @new 1";
    begin(world, subject.master, writes);
    (subject, put_to_sleep(world, subject))
}

pub fn writes_lie_beyond_the_end(world: &mut World) {
    let (subject, heir) = sleep_on_writes(world, is_data);
    let (read, saved) = ("MGET @changed @deleted @new", "[1 1 nil]");
    expect(world, heir, read, saved);
    wake(world, subject);
    expect(world, subject.master, read, saved);
}

pub fn unsaved_writes_lie_before_the_end(world: &mut World) {
    let is_ack = |it: &Packet| matches!(it.message, Master(ToMaster::Ack { .. }));
    let (subject, heir) = sleep_on_writes(world, is_ack);
    let (read, written) = ("MGET @changed @deleted @new", "[3 nil 1]");
    expect(world, heir, read, written);
    wake(world, subject);
    expect(world, subject.master, read, written);
}

pub fn cleaner_takes_what_unsaved_writes_replaced(world: &mut World) {
    let subject @ Subject { master, log, .. } = world.subject();
    world.obstruct(Fate::Lost, FOREVER, move |packet| match &packet.message {
        Backup(ToBackup::Append(it)) => it.log == log && is_data(packet),
        Backup(ToBackup::Open(it)) => it.log == log,
        _ => false,
    });
    for key in world.keys(|key| key.kind == KeyKind::Cold) {
        let write = world.new_value(key);
        world.begin_at(master, write);
    }
    world.run_for(SECOND / 4);
    put_to_sleep(world, subject);
    Mark::WokenSlotInDoubt.take_hits();
    wake(world, subject);
    assert!(Mark::WokenSlotInDoubt.take_hits() > 0);
    world.read_keys(|_| true);
}

pub fn heir_changes_every_kind_of_key(world: &mut World) {
    let subject @ Subject { master, .. } = world.subject();
    let item = "x".repeat(300);
    for length in 1..=8 {
        for name in ["grown", "gone"] {
            let push = format!("RPUSH @{name} {item}");
            expect(world, master, &push, &length.to_string());
        }
    }
    expect(world, master, "MSET @kept 1 @changed 1 @deleted 1", "OK");
    expect(world, master, "SET @renewed 1 PX 3000", "OK");
    let heir = put_to_sleep(world, subject);
    let changes = "SET @changed 2; DEL @deleted @gone; RPUSH @grown last; PERSIST @renewed";
    expect(world, heir, changes, "1");
    world.run_for(SECOND * 4);
    wake(world, subject);
    let check = |world: &mut World, node| {
        let read = "MGET @kept @changed @deleted @renewed";
        expect(world, node, read, "[1 2 nil 1]");
        expect(world, node, "LINDEX @grown 8", "last");
        expect(world, node, "EXISTS @gone", "0");
    };
    check(world, master);
    await_no_sources(world);
    let subject = world.subject_of(subject.key);
    world.kill(master);
    let heir = world.await_recovery_master(subject);
    world.run_for(SECOND / 1000);
    check(world, heir);
}

pub fn master_dies_while_its_segments_are_not_linked(world: &mut World) {
    let subject = world.subject();
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(&packet.message, Backup(ToBackup::Copy(it)) if it.twin.is_some() || it.purpose == Purpose::Merged)
    });
    put_to_sleep(world, subject);
    wake(world, subject);
    world.run_for(SECOND * 3);
    world.kill(subject.master);
}

/// After two wrong verdicts, the log has segments from three authors.
pub fn inherited_segments_are_searched_on_demand(world: &mut World) {
    for name in ["first", "second"] {
        let subject = world.subject();
        write_in_own_segment(world, subject, &format!("SET @{name} 1"));
        put_to_sleep(world, subject);
        wake(world, subject);
        await_no_sources(world);
    }
    // The backups must know the linked files again by their contents.
    let subject = world.subject();
    for node in world.nodes().filter(|&it| it != subject.master) {
        world.kill(node);
        world.start(node);
        world.run_for(SECOND);
    }
    world.lose_reads(|it| matches!(it.part, ReadPart::Entries(_)));
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    world.read_keys(|_| true);
    expect(world, heir, "MGET @first @second", "[1 1]");
}

pub fn master_wakes_after_a_loss_was_accepted(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "SET @lost 1");
    let lost = segment_with(world, subject.log, "}lost");
    destroy_segment(world, subject.log, lost);
    let heir = put_to_sleep(world, subject);
    await_missing(world, lost);
    accept_loss(world, subject);
    world.run_for(SECOND);
    expect(world, heir, "GET @lost", "nil");
    world.resume(subject.master);
    world.run_for(SECOND * 2);
    let owner = world.subject_of(subject.key).master;
    expect(world, owner, "GET @lost", "nil");
}

#[test]
fn the_memory_makes_up_for_a_segment_that_every_backup_has_lost() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "SET @lost 1");
        let lost = segment_with(world, subject.log, "}lost");
        destroy_segment(world, subject.log, lost);
        put_to_sleep(world, subject);
        await_missing(world, lost);
        wake(world, subject);
        expect(world, subject.master, "GET @lost", "1");
        await_no_sources(world);
    });
}

#[test]
fn a_blocked_client_learns_of_what_was_pushed_at_the_heir() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        let blocked = begin(world, subject.master, "BLPOP @jobs 0");
        let heir = put_to_sleep(world, subject);
        expect(world, heir, "RPUSH @jobs one", "1");
        wake(world, subject);
        world.run_for(SECOND);
        assert_ne!(show(world.last_reply(blocked)), "no reply");
    });
}

#[test]
fn a_short_pause_costs_the_disks_less_than_one_copy_of_the_data() {
    play_with(well_filled, |world| {
        world.run_for(SECOND * 20);
        let subject = world.subject();
        let digest = world.observer.digest(subject.log).expect("it has a head");
        let data: u64 = digest.slots.iter().map(|(_, size)| size.bytes).sum();
        let ranges = world.observer.map.assignments().count();
        let moved = |world: &World| -> u64 {
            let disks = world.nodes().map(|node| &world.processes[node].disk);
            disks.map(|disk| disk.bytes_moved).sum()
        };
        let before = moved(world);
        put_to_sleep(world, subject);
        world.run_for(SECOND / 20);
        wake(world, subject);
        world.run_for(SECOND * 10);
        let moved = moved(world) - before;
        assert!(moved < data, "{moved} for {data}");
        assert_eq!(world.observer.map.assignments().count(), ranges);
    });
}

#[test]
fn slots_that_return_after_their_memory_was_given_up_end_the_log() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        put_to_sleep(world, subject);
        let is_claim = |it: &Packet| matches!(it.message, Coordinator(ToCoordinator::Woken { .. }));
        world.obstruct(Fate::Lost, SECOND * 20, is_claim);
        world.obstruct(Fate::Lost, SECOND * 20, |it| {
            matches!(&it.message, Message::Detour(Detour::To(_, cargo))
                if matches!(**cargo, Cargo::Coordinator(ToCoordinator::Woken { .. })))
        });
        world.resume(subject.master);
        let claim = world.await_sent(is_claim);
        world.run_for(SECOND * 21);
        let memory = world.log_in_memory(subject.master).map(|it| it.usage());
        assert_eq!(memory.map(|it| it.live_bytes), Some(0));
        let woken = world.observer.log_of(subject.master).expect("it has one");
        world.transmit(Box::new(claim));
        world.await_death(woken);
    });
}

/// Each step is known by its first message.
#[test]
fn any_party_may_fail_at_any_step() {
    let steps: [fn(&Packet) -> bool; 6] = [
        |it| matches!(it.message, Coordinator(ToCoordinator::Join { .. })),
        |it| matches!(&it.message, Backup(ToBackup::Copy(order)) if order.twin.is_some()),
        |it| matches!(it.message, Node(ToNode::WantLoads { .. })),
        |it| matches!(it.message, Master(ToMaster::Pull(_))),
        |it| matches!(it.message, Master(ToMaster::MigrationChunk(_))),
        |it| matches!(it.message, Coordinator(ToCoordinator::DropSources { .. })),
    ];
    let faults: [fn(&mut World, Subject, Id); 5] = [
        |world, subject, _| world.kill(subject.master),
        |world, subject, _| world.pause(subject.master, Step::Send, SECOND),
        |world, _, heir| world.kill(heir),
        |world, _, _| world.kill(world.active_coordinator()),
        |world, _, _| world.cut_all_power(),
    ];
    let setup = |seed| Setup {
        collections: true,
        slots_used: 8,
        ..Setup::plain(seed, 7)
    };
    for (step, fault) in steps.iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        play_with(setup, |world| {
            let subject = world.subject();
            world.add_traffic();
            world.run_for(SECOND / 4);
            let heir = put_to_sleep(world, subject);
            world.run_for(SECOND / 10);
            world.resume(subject.master);
            world.await_sent(step);
            fault(world, subject, heir);
            world.run_for(SECOND * 2);
        });
    }
}

#[test]
fn a_master_is_mistaken_for_dead_again_and_again() {
    play_with(well_filled, |world| {
        world.add_traffic();
        for _ in 0..8 {
            let subject = world.subject();
            world.pause(subject.master, Step::Send, FOREVER);
            world.await_recovery_master(subject);
            let (asleep_ms, awake_ms) = (world.rng.u32(..400), world.rng.u32(..2000));
            world.run_for(SECOND * asleep_ms / 1000);
            world.resume(subject.master);
            world.run_for(SECOND * awake_ms / 1000);
        }
    });
}

#[test]
fn slots_do_not_return_from_an_heir_whose_log_could_not_be_recovered() {
    play_with(races::setup, heir_dies_before_its_first_head_counts);
}

pub fn heir_dies_before_its_first_head_counts(world: &mut World) {
    let subject = world.subject();
    let jury = world.jury_of(subject.log);
    let is_bystander = |it: &Id| *it != subject.master && !jury.contains(it);
    let heir = world.nodes().find(is_bystander).unwrap();
    world.kill(heir);
    world.run_for(SECOND * 17);
    let will = circles::will_of(world, subject);
    world.obstruct(Fate::Lost, FOREVER, move |it| match it.message {
        Coordinator(ToCoordinator::RaiseMinOpenSegment { .. }) => it.from == heir,
        Master(ToMaster::Pull(_)) => it.to == heir,
        _ => false,
    });
    world.start(heir);
    world.run_for(SECOND / 10);
    // The new node stands for nothing yet, so it takes this one's place in the will.
    let standing = circles::heirs_of(&will, world).pop_first().unwrap();
    world.kill(standing);
    world.await_sent(
        |it| matches!(it.message, Master(ToMaster::Will { log, .. }) if log == subject.log),
    );
    world.isolate(&[subject.master], SECOND / 2);
    world.await_death(subject.log);
    world.run_for(SECOND);
    world.kill(heir);
}
