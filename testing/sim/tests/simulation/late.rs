//! The order of one client's writes, when it gives up or is refused (rule: no-late-writes)
//! (rule: refusals-are-not-overtaken).

use crate::stage::{SECOND, Stage, Subject, play, play_with};
use scatterback_protocol::late::{Stamp, Yield};
use scatterback_protocol::{Slot, Time};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// A key outside the workload, in the subject's slot.
fn key_beside(world: &World, subject: Subject) -> String {
    let slot = world.workload.keys[subject.key].slot;
    let mut tags = (0..).map(|number| format!("{{{number}}}"));
    tags.find(|it| Slot::of(it.as_bytes()) == slot).unwrap()
}

fn await_replies(world: &mut World, listener: usize, count: usize) -> Option<Reply> {
    world.run_until(SECOND * 3, |world| world.heard(listener).len() >= count);
    world.heard(listener).get(count - 1).cloned()
}

/// Asks the subject's owner, whoever that is, until it answers.
fn ask(world: &mut World, subject: Subject, command: &str) -> Reply {
    for _ in 0..100 {
        if let Some(owner) = world.observer.owner(world.workload.keys[subject.key].slot) {
            let listener = world.listen(owner, command);
            if let Some(reply) = await_replies(world, listener, 1).filter(|it| !it.is_refusal()) {
                return reply;
            }
        }
        world.run_for(MS * 20);
    }
    Promise::Recovery.fail(format!("{command} is never answered"))
}

fn expect_value(world: &mut World, subject: Subject, key: &str, value: &str) {
    let found = ask(world, subject, &format!("GETDEL {key}"));
    if found != Reply::Bulk(value.into()) {
        Promise::RightAnswers.fail(format!("{key} should hold {value}, and holds {found:?}"));
    }
}

/// A stamp that expires now, for each node but the paused one.
fn stamps(world: &mut World, paused: Option<Id>) -> Vec<Time> {
    let nodes = world.nodes();
    let read = |node| {
        let listener = world.listen(node, "CLIENT CLOCK");
        match (Some(node) != paused).then(|| await_replies(world, listener, 1)) {
            Some(Some(Reply::Integer(reading))) => Time(reading as u64),
            _ => Time(0),
        }
    };
    nodes.map(read).collect()
}

/// Sends `SET key old` to the subject's owner, as a proxy would whose client was last seen at those times.
/// It is sent again as if the proxy had seen the close too late to tell whether the client had waited.
fn forward(world: &mut World, subject: Subject, key: &str, stamps: &[Time]) {
    ask(world, subject, &format!("GET {key}"));
    let owner = world
        .observer
        .owner(world.workload.keys[subject.key].slot)
        .unwrap();
    let listener = world.listen(owner, "TIME");
    let Some(Reply::Array(time)) = await_replies(world, listener, 1) else {
        panic!("the owner does not tell the time");
    };
    let Reply::Bulk(seconds) = &time[0] else {
        panic!("that is no time");
    };
    for (replies, yields) in [(2, None), (3, Some(Yield::ToPossible))] {
        let stamp = Stamp {
            until: stamps[owner],
            sent: stamps[owner],
            writer: u64::MAX,
            yields,
            ..Stamp::default()
        };
        let (key, mut sent_ms) = (key.as_bytes(), [seconds, &b"000"[..]].concat());
        stamp.encode(|bytes| sent_ms.extend(bytes));
        world.say_words(
            listener,
            &[b"ONCE", key, b"1", b"0", &sent_ms, b"SET", key, b"old"],
        );
        let reply = await_replies(world, listener, replies).unwrap();
        assert!(
            reply.is_error("LATE") || reply == Reply::Status("OK".into()),
            "{reply:?}"
        );
    }
}

fn write_is_overtaken(world: &mut World, meanwhile: impl Fn(&mut World, Subject)) {
    let subject = world.subject();
    let (key, stamps) = (key_beside(world, subject), stamps(world, None));
    ask(world, subject, &format!("SET {key} new"));
    meanwhile(world, subject);
    forward(world, subject, &key, &stamps);
    expect_value(world, subject, &key, "new");
}

pub fn write_is_overtaken_at_its_master(world: &mut World) {
    write_is_overtaken(world, |_, _| ());
}

pub fn write_is_overtaken_before_a_crash(world: &mut World) {
    write_is_overtaken(world, |world, subject| {
        world.kill(subject.master);
        world.await_recovery_master(subject);
    });
}

pub fn write_is_overtaken_long_ago(world: &mut World) {
    write_is_overtaken(world, |world, subject| {
        let others = format!(" {}x", key_beside(world, subject)).repeat(1000);
        (0..140).for_each(|_| drop(ask(world, subject, &format!("DEL{others}"))));
    });
}

#[test]
fn a_stamped_write_replaces_no_newer_one_whatever_has_happened_since() {
    play(6, write_is_overtaken_at_its_master);
    play(6, write_is_overtaken_before_a_crash);
    play(6, write_is_overtaken_long_ago);
    play(6, |world| {
        write_is_overtaken(world, |world, subject| {
            world.stop(subject.master);
            world.await_recovery_master(subject);
        })
    });
}

#[test]
fn it_runs_if_the_slots_earlier_owner_had_fallen_silent_before_its_stamp() {
    play(6, |world| {
        let subject = world.subject();
        let key = key_beside(world, subject);
        world.pause(subject.master, Step::Receive, SECOND * 5);
        world.run_for(MS * 50);
        let stamps = stamps(world, Some(subject.master));
        world.await_recovery_master(subject);
        forward(world, subject, &key, &stamps);
        expect_value(world, subject, &key, "old");
    });
}

/// The client closes at once, or after a wait. Its next write goes wherever the slot is by then.
pub fn clients_hang_up_and_write_again(world: &mut World) {
    for round in 0..8 {
        let subject = world.subject();
        let key = key_beside(world, subject);
        let fault = MS * world.rng.u32(..900);
        match round % 2 {
            0 => world.pause(subject.master, Step::Receive, fault),
            _ => world.isolate(&subject.backups[..1], fault),
        }
        let old = world.listen(subject.master, &format!("SET {key} old"));
        (0..world.rng.u32(..600)).for_each(|_| world.say(old, &format!("APPEND {key} !")));
        let wait = MS * [0, 30, 300][world.rng.usize(..3)];
        world.run_for(wait);
        world.hang_up(old);
        world.run_for(world.setup.network_latency);
        ask(world, subject, &format!("SET {key} new"));
        world.run_for(SECOND * 3);
        expect_value(world, subject, &key, "new");
    }
}

#[test]
fn what_a_client_leaves_behind_replaces_nothing_that_it_writes_next() {
    play(6, clients_hang_up_and_write_again);
    play_with(without_pulses, clients_hang_up_and_write_again);
}

/// A paused master then mostly lives to read what has piled up.
pub fn without_pulses(seed: u64) -> Setup {
    Setup {
        blocks_datagrams: true,
        ..Setup::plain(seed, 6)
    }
}

/// A stock library sends again what was refused.
pub fn pipeline_meets_a_slow_replay(world: &mut World) {
    let subject = world.subject();
    let key = key_beside(world, subject);
    ask(world, subject, &format!("SET {key} old"));
    world.lose_reads(|_| true);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    world.run_for(SECOND);
    let pipeline = [format!("DEL {key}"), format!("SET {key} new")];
    let listener = world.listen(owner, &pipeline[0]);
    world.say(listener, &pipeline[1]);
    await_replies(world, listener, 2).unwrap();
    world.heal_network();
    for (command, reply) in pipeline.iter().zip(world.heard(listener).to_vec()) {
        if reply.is_refusal() {
            ask(world, subject, command);
        }
    }
    expect_value(world, subject, &key, "new");
}

#[test]
fn no_command_overtakes_one_that_is_refused_during_a_slow_replay() {
    play(6, pipeline_meets_a_slow_replay);
}
