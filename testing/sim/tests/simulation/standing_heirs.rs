//! A standing heir answers from a dead log's end alone, and nothing that it has loaded before changes an answer
//! (rule: a-will-is-a-cache).

use crate::on_demand::{
    ask, await_missing, closed_replicas, destroy_replicas, expect, segment_with, show,
};
use crate::on_demand::{use_every_kind, write_every_kind, write_in_own_segment};
use crate::races::setup;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use crate::woken::{put_to_sleep, wake};
use scatterback_probes::Mark;
use scatterback_protocol::admin::Figures;
use scatterback_protocol::message::Message::{Backup, Coordinator, Master};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster, decode};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::takeover::{Manifest, ReadPart};
use scatterback_protocol::will::Will;
use scatterback_protocol::{LogId, SlotRange};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World};

macro_rules! tests {
    ($($script:ident),*) => {
        mod right {$(
            #[test]
            fn $script() {
                super::play_with(super::setup, super::$script);
            }
        )*}
    };
}

tests!(
    every_kind_of_request_is_answered_from_the_end_alone,
    heir_follows_the_cleaner_and_loads_no_directory_twice,
    heir_misses_the_last_briefs,
    end_is_longer_than_the_briefed_head,
    heir_has_loaded_other_slots,
    all_hinted_holders_have_lost_their_copies,
    heir_dies_before_its_ward_and_the_next_during_its_takeover,
    woken_master_gets_new_heirs,
    slots_move_and_get_new_heirs,
    warm_segment_is_lost_and_leaves_a_scar,
    heir_has_loaded_wrong_directories,
    connections_to_a_wards_backups_are_used
);

#[test]
fn a_long_list_is_paged_and_mended_while_briefs_are_lost_late_and_repeated() {
    let roomy = |seed| Setup {
        memory_bytes: 8 << 20,
        segment_bytes: 2 << 10,
        value_bytes_max: 200,
        scrub_timeouts: 10_000,
        ..setup(seed)
    };
    play_with(roomy, |world| {
        let subject = world.subject();
        // The others would take long, and show little more.
        let count = if world.setup.seed < 2 { 1400 } else { 100 };
        for fate in [
            Fate::Lost,
            Fate::Delayed(SECOND / 10),
            Fate::Repeated(SECOND),
        ] {
            world.obstruct_some(20, fate, FOREVER, |it| {
                matches!(
                    it.message,
                    Master(ToMaster::Brief(_) | ToMaster::WantList { .. } | ToMaster::Directory(_))
                )
            });
        }
        let value = "x".repeat(700);
        for index in 0..count {
            expect(
                world,
                subject.master,
                &format!("SET @{index} {value}"),
                "OK",
            );
        }
        world.heal_network();
        let owner = crash_with_end_alone(world, subject);
        for index in (0..count).step_by(37) {
            expect(world, owner, &format!("STRLEN @{index}"), "700");
        }
    });
}

#[test]
fn a_heir_gives_its_tables_up_for_its_own_data_and_loads_them_again_when_it_has_room() {
    let setup = |seed| Setup {
        absorb: 0,
        ..Setup::plain(seed, 5)
    };
    play_with(setup, |world| {
        await_warmth(world);
        let subject = world.subject();
        let fill = |world: &mut World, first: usize| {
            let mut set = |index| {
                ask(
                    world,
                    subject.master,
                    &format!("SET @fill{index} {}", "x".repeat(300)),
                )
            };
            (first..)
                .find(|&index| set(index).is_none_or(|it| it.is_refusal()))
                .unwrap()
        };
        let before = figures(world, subject.master);
        let count = fill(world, 0);
        let full = figures(world, subject.master);
        assert!(
            before.warm_bytes > 0 && full.warm_bytes == 0 && full.slots_warm < before.slots_warm
        );
        assert!(full.live_bytes + 1000 > full.capacity_bytes);
        for index in 0..count {
            expect(world, subject.master, &format!("DEL @fill{index}"), "1");
        }
        await_warmth(world);
    });
}

fn every_kind_of_request_is_answered_from_the_end_alone(world: &mut World) {
    let subject = write_every_kind(world);
    let owner = crash_with_end_alone(world, subject);
    world.read_keys(|_| true);
    use_every_kind(world, owner);
}

fn heir_follows_the_cleaner_and_loads_no_directory_twice(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "MSET @kept 1 @deleted 1");
    await_warmth(world);
    let loaded = Vec::from_iter(
        closed_replicas(world, subject.log)
            .iter()
            .map(|it| it.segment),
    );
    world.lose_reads(move |it| it.source == subject.log && loaded.contains(&it.segment.id));
    Mark::TableSwept.take_hits();
    expect(world, subject.master, "DEL @deleted", "1");
    for _ in 0..30 {
        world.fill_heads(subject, 2);
        world.run_for(SECOND / 5);
    }
    await_warmth(world);
    assert!(Mark::TableSwept.take_hits() > 0);
    world.heal_network();
    let owner = crash_with_end_alone(world, subject);
    expect(world, owner, "MGET @kept @deleted @never", "[1 nil nil]");
    world.read_keys(|_| true);
}

pub fn heir_misses_the_last_briefs(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "MSET @changed old @deleted old");
    await_warmth(world);
    world.keep_heirs_cold();
    write_in_own_segment(world, subject, "SET @changed new; DEL @deleted");
    world.obstruct(Fate::Held, SECOND * 2, is_whole_manifest);
    world.hinder_replays(1, Fate::Lost);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    expect_patiently(world, owner, "MGET @changed @deleted", "[new nil]");
}

/// The master gives up a head with an unsaved write, and briefs its heir. No backup hears of the next head.
pub fn end_is_longer_than_the_briefed_head(world: &mut World) {
    let subject @ Subject { master, log, .. } = world.subject();
    write_in_own_segment(world, subject, "PING");
    expect(world, master, "SET @saved 1", "OK");
    await_warmth(world);
    let head = world
        .observer
        .head(log)
        .expect("it has a head")
        .open
        .segment;
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Master(ToMaster::Ack { log: of, .. }) => *of == log,
        Backup(ToBackup::Open(_) | ToBackup::Close { .. } | ToBackup::Confirm(_)) => {
            it.from == master
        }
        Coordinator(ToCoordinator::RaiseMinOpenSegment { .. }) => it.from == master,
        _ => false,
    });
    let write = world.workload.text(0, "SET @unsaved 1");
    world.begin_at(master, write);
    world.run_for(SECOND / 200);
    // A master that had waited for the write to time out would be overloaded, and put off its brief.
    let backup = world.jury_of(log)[0];
    world.hint(master, backup, false);
    let is_loaded =
        |it: &Packet| matches!(&it.message, Master(ToMaster::Directory(it)) if it.segment == head);
    // The heir may be that backup itself.
    world.run_until_sent(SECOND / 2, is_loaded);
    world.run_for(SECOND / 100);
    world.hinder_replays(1, Fate::Lost);
    world.kill(master);
    let owner = world.await_recovery_master(subject);
    expect_patiently(world, owner, "MGET @saved @unsaved", "[1 1]");
}

/// The master has not heard that its heir's share has grown.
pub fn heir_has_loaded_other_slots(world: &mut World) {
    let subject @ Subject { master, log, .. } = world.subject();
    write_in_own_segment(world, subject, "SET @cold 1");
    let (slot, mut will) = (world.workload.keys[subject.key].slot, will_of(world, log));
    will.shares.retain(|it| it.slots.contains(slot));
    let SlotRange { first, last } = will.shares[0].slots;
    let other = if first == slot { last } else { first };
    will.shares[0].slots = SlotRange {
        first: other,
        last: other,
    };
    let coordinator = world.active_coordinator();
    let packet = world.await_sent(|it| (it.from, it.to) == (coordinator, master));
    let message = ToMaster::Will { log, will }.into();
    world.transmit(Box::new(Packet { message, ..packet }));
    world.run_for(SECOND / 100);
    world.obstruct(Fate::Lost, FOREVER, |it| {
        matches!(it.message, Master(ToMaster::Will { .. }))
    });
    world.run_for(SECOND * 2);
    world.hinder_replays(1, Fate::Lost);
    world.kill(master);
    let owner = world.await_recovery_master(subject);
    expect_patiently(world, owner, "GET @cold", "1");
}

/// The master has made three other copies, of which the heir has not heard.
fn all_hinted_holders_have_lost_their_copies(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "SET @cold in-the-moved-segment");
    let (heir, segment) = (
        heir_of(world, subject),
        segment_with(world, subject.log, "in-the-moved"),
    );
    world.keep_heirs_cold();
    let replicas = closed_replicas(world, subject.log)
        .into_iter()
        .filter(|it| it.segment == segment);
    for node in Vec::from_iter(replicas.map(|it| it.node).filter(|&it| it != heir)) {
        world.wipe(node);
        world.run_for(SECOND * 4);
        world.start(node);
    }
    world.obstruct(Fate::Held, SECOND, is_whole_manifest);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    expect_patiently(world, owner, "GET @cold", "in-the-moved-segment");
}

fn heir_dies_before_its_ward_and_the_next_during_its_takeover(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "MSET @cold 1 @changed 1");
    let first = heir_of(world, subject);
    world.kill(first);
    world.run_for(SECOND * 5);
    let second = crash_with_end_alone(world, subject);
    expect(world, second, "INCR @changed", "2");
    world.heal_network();
    world.hinder_replays(1, Fate::Lost);
    let subject = world.subject_of(subject.key);
    world.kill(second);
    let third = world.await_recovery_master(subject);
    expect_patiently(world, third, "MGET @cold @changed", "[1 2]");
    world.read_keys(|_| true);
}

/// Its segments keep the directories that were hashed for its earlier log.
fn woken_master_gets_new_heirs(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "MSET @cold 1 @changed 1");
    await_warmth(world);
    put_to_sleep(world, subject);
    wake(world, subject);
    world.heal_network();
    world.run_for(SECOND * 5);
    let woken = world.subject_of(subject.key);
    assert!(woken.master == subject.master && woken.log != subject.log);
    write_in_own_segment(world, woken, "SET @changed 2");
    let owner = crash_with_end_alone(world, woken);
    expect(world, owner, "MGET @cold @changed", "[1 2]");
    world.read_keys(|_| true);
}

fn slots_move_and_get_new_heirs(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "MSET @cold 1 @changed 1");
    await_warmth(world);
    world.add_traffic();
    world.operator().drain(subject.master, false);
    world.run_for(SECOND * 10);
    world.end_load();
    let moved = world.subject_of(subject.key);
    assert_ne!(moved.master, subject.master);
    write_in_own_segment(world, moved, "SET @changed 2");
    let owner = crash_with_end_alone(world, moved);
    expect(world, owner, "MGET @cold @changed", "[1 2]");
    world.read_keys(|_| true);
    world.operator().drain(subject.master, true);
}

fn warm_segment_is_lost_and_leaves_a_scar(world: &mut World) {
    let subject = world.subject();
    write_in_own_segment(world, subject, "MSET @older 1 @changed 1");
    write_in_own_segment(world, subject, "SET @changed in-the-lost-segment");
    let lost = segment_with(world, subject.log, "in-the-lost");
    for key in world.keys(|_| true) {
        let request = world.workload.write(key, &mut world.rng);
        world.try_at(subject.master, request);
    }
    await_warmth(world);
    destroy_replicas(world, subject.log, lost);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, lost);
    expect(world, owner, "MGET @older @never", "[1 nil]");
    expect(world, owner, "GET @changed", "-UNAVAILABLE");
    let incomplete = world.operator().status().expect("it answers").incomplete;
    world.operator().accept_with_scars(&incomplete);
    world.run_for(SECOND * 5);
    expect(world, owner, "MGET @older @never", "[1 nil]");
    expect(world, owner, "GET @changed", "-TORN");
    world.operator().end_scars("DELETE");
}

/// The backups' scrubbers mend them only after the heir has loaded them.
fn heir_has_loaded_wrong_directories(world: &mut World) {
    let subject = world.subject();
    world.keep_heirs_cold();
    write_in_own_segment(world, subject, "SET @cold 1");
    let replicas = closed_replicas(world, subject.log);
    replicas
        .iter()
        .for_each(|it| crate::on_demand::forge_directory(world, it));
    world.heal_network();
    world.fill_heads(subject, 1);
    world.run_for(world.setup.timing.ward_renewal() * (replicas.len() as u32 / 3 + 4));
    let owner = crash_with_end_alone(world, subject);
    expect(world, owner, "GET @cold", "1");
    world.read_keys(|_| true);
}

fn connections_to_a_wards_backups_are_used(world: &mut World) {
    let subject = world.subject();
    let heir = heir_of(world, subject);
    let mut unused = Vec::from_iter(closed_replicas(world, subject.log).iter().map(|it| it.node));
    unused.retain(|&it| it != heir);
    let is_last = |it: &Packet| {
        unused.retain(|&node| {
            !(it.from == heir && it.to == node && it.message == ToBackup::KeepOpen.into())
        });
        unused.is_empty()
    };
    assert!(world.run_until_sent(SECOND * 45, is_last).is_some());
}

fn figures(world: &mut World, node: Id) -> Figures {
    let now = world.now;
    world.processes[node]
        .report(now)
        .and_then(|it| it.figures)
        .expect("it has a master")
}

fn await_warmth(world: &mut World) {
    let is_warm = |_| {
        world.run_for(SECOND * 2);
        let running = Vec::from_iter(world.nodes().filter(|&it| world.is_running(it)));
        running
            .into_iter()
            .map(|it| figures(world, it).slots_warm)
            .sum::<usize>()
            == SLOT_COUNT
    };
    assert!((0..60).any(is_warm), "some slots stay cold");
}

fn will_of(world: &mut World, log: LogId) -> Will {
    await_warmth(world);
    let subject = world.subject();
    let packet = world.await_sent(|it| {
        matches!(&it.message, Coordinator(ToCoordinator::Pong { .. })) && it.from == subject.master
    });
    match packet.message {
        Coordinator(ToCoordinator::Pong {
            standing: Some(it), ..
        }) if it.log == log => it.will,
        _ => panic!("a heartbeat has the will"),
    }
}

fn heir_of(world: &mut World, subject: Subject) -> Id {
    let (slot, will) = (
        world.workload.keys[subject.key].slot,
        will_of(world, subject.log),
    );
    let heir = will.share_of(slot).expect("it is warm").heir;
    world
        .nodes()
        .find(|&it| world.observer.log_of(it) == Some(heir))
        .expect("it is alive")
}

fn is_whole_manifest(packet: &Packet) -> bool {
    let Master(ToMaster::Manifest { manifest, .. }) = &packet.message else {
        return false;
    };
    decode::<Manifest>(manifest).is_ok_and(|it| it.rest.is_none())
}

/// Returns the standing heir, which gets no manifest, and no directory but the head's, until the network is healed.
fn crash_with_end_alone(world: &mut World, subject: Subject) -> Id {
    let heir = heir_of(world, subject);
    let head = world
        .observer
        .head(subject.log)
        .expect("it has a head")
        .open
        .segment;
    world.obstruct(Fate::Lost, FOREVER, is_whole_manifest);
    world.lose_reads(move |it| {
        it.source == subject.log
            && it.segment.id != head
            && matches!(it.part, ReadPart::Directory(_))
    });
    world.kill(subject.master);
    assert_eq!(world.await_recovery_master(subject), heir);
    heir
}

/// The node may refuse or wait for a while, but its first answer must be this one.
fn expect_patiently(world: &mut World, node: Id, commands: &str, expected: &str) {
    let mut replies = (0..100).filter_map(|_| {
        world.run_for(SECOND / 20);
        ask(world, node, commands).filter(|it| !it.is_error(""))
    });
    let reply = replies.next();
    if show(reply.as_ref()) != expected {
        Promise::RightAnswers.fail(format!("{commands} got {reply:?}, and not {expected}"));
    }
}
