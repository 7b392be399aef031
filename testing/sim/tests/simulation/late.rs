//! The order of one client's writes, when it gives up or is refused (rule: no-late-writes)
//! (rule: refusals-are-not-overtaken).

use crate::hidden_pauses::settled_subject;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play, play_with};
use scatterback_protocol::message::{Message, ToBackup, ToNode};
use scatterback_protocol::stamp::{GRACE, Stamp, Undated};
use scatterback_protocol::{Slot, Time};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// As a proxy of release 0.5.0 stamps a write, and a later one below feature level 9.
const UNDATED: Stamp = Stamp {
    date: Time::NEVER,
    seen: Time(0),
    deadline: Time(0),
    undated: Some(Undated::Open),
    ..Stamp::NEVER_LATE
};

/// A key outside the workload, in the subject's slot.
fn key_beside(world: &World, subject: Subject) -> String {
    let slot = world.workload.keys[subject.key].slot;
    let mut tags = (0..).map(|number| format!("{{{number}}}"));
    tags.find(|it| Slot::of(it.as_bytes()) == slot).unwrap()
}

pub fn await_replies(world: &mut World, listener: usize, count: usize) -> Option<Reply> {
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
    let link = ProxyLink::open(world, owner);
    for (replies, undated) in [(2, Undated::Open), (3, Undated::Closed)] {
        let stamp = Stamp {
            seen: stamps[owner],
            sent: stamps[owner],
            undated: Some(undated),
            ..UNDATED
        };
        link.set_old(world, key, stamp);
        let reply = await_replies(world, link.listener, replies).unwrap();
        assert!(
            reply.is_error("LATE") || reply == Reply::Status("OK".into()),
            "{reply:?}"
        );
    }
}

/// A proxy falls silent behind a blocked pop, and keeps its link open (rule: waiters-pop-after-a-look).
pub fn waiter_is_left_by_a_silent_proxy(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let key = key_beside(world, subject);
    let Time(until) = stamps(world, None)[master] + MS * 150;
    let link = world.listen(master, &format!("CLIENT WAITER 1 {until} 0"));
    world.say(link, &format!("BLPOP {key} 0"));
    world.run_for(MS * 300);
    ask(world, subject, &format!("RPUSH {key} job"));
    if ask(world, subject, &format!("LPOP {key}")) != Reply::Bulk("job".into()) {
        Promise::RightAnswers.fail(format!("the job in {key} was popped for nobody"));
    }
}

#[test]
fn a_silent_proxys_waiter_takes_no_job() {
    play(5, waiter_is_left_by_a_silent_proxy);
}

/// The same, but the proxy was only paused, and its client is still there (rule: waiters-come-before-removals).
pub fn waiter_returns_from_a_paused_proxy(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let key = key_beside(world, subject);
    let Time(until) = stamps(world, None)[master];
    let link = world.listen(master, &format!("CLIENT WAITER 1 {until} 0"));
    world.say(link, &format!("BLPOP {key} 0"));
    world.run_for(MS * 300);
    ask(world, subject, &format!("RPUSH {key} job"));
    world.listen(master, &format!("LTRIM {key} 1 0"));
    world.run_for(MS * 1600);
    world.say(link, &format!("BLPOP {key} 0.01"));
    if !matches!(await_replies(world, link, 3), Some(Reply::Array(popped)) if popped.len() == 2) {
        Promise::RightAnswers.fail(format!("the waiter has missed the job in {key}"));
    }
}

#[test]
fn a_paused_proxys_waiter_gets_its_job_before_a_trim() {
    play(5, waiter_returns_from_a_paused_proxy);
}

/// A connection that has had one reply, and stamps its writes.
struct ProxyLink {
    listener: usize,
    sent_ms: Vec<u8>,
}

impl ProxyLink {
    fn open(world: &mut World, node: Id) -> ProxyLink {
        let listener = world.listen(node, "TIME");
        let Some(Reply::Array(time)) = await_replies(world, listener, 1) else {
            panic!("the owner does not tell the time");
        };
        let Reply::Bulk(seconds) = &time[0] else {
            panic!("that is no time");
        };
        let sent_ms = [seconds, &b"000"[..]].concat();
        ProxyLink { listener, sent_ms }
    }

    fn set_old(&self, world: &mut World, key: &str, stamp: Stamp) {
        self.write_old(world, b"SET", key, stamp);
    }

    fn write_old(&self, world: &mut World, command: &[u8], key: &str, stamp: Stamp) {
        let (key, mut sent_ms, writer) = (key.as_bytes(), self.sent_ms.clone(), u64::MAX);
        Stamp { writer, ..stamp }.encode(|bytes| sent_ms.extend(bytes));
        world.say_words(
            self.listener,
            &[b"ONCE", key, b"1", b"0", &sent_ms, command, key, b"old"],
        );
    }
}

/// A write leaves its proxy as the master's pause begins. Its client gives up, and writes again directly. The
/// master comes to that write first, and so much later to the older one.
fn master_hides_a_pause(world: &mut World, lag: Duration) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let (key, link) = (key_beside(world, subject), ProxyLink::open(world, master));
    let direct = world.listen(master, "CLIENT CLOCK");
    let Some(Reply::Integer(reading)) = await_replies(world, direct, 1) else {
        panic!("the master does not tell its clock");
    };
    world.freeze(master, FOREVER);
    world.run_for(MS * 100);
    world.resume_unaware(master, MS * 100);
    world.say(direct, &format!("SET {key} new"));
    world.await_sent(|it| {
        matches!(&it.message, Message::Backup(ToBackup::Append(append)) if it.from == master && !append.records.is_empty())
    });
    world.run_for(lag);
    let (sent, until) = (Time(reading as u64), Time(reading as u64) + GRACE);
    link.set_old(
        world,
        &key,
        Stamp {
            seen: until,
            sent,
            ..UNDATED
        },
    );
    await_replies(world, link.listener, 2).unwrap();
    assert_eq!(
        await_replies(world, direct, 2),
        Some(Reply::Status("OK".into()))
    );
    expect_value(world, subject, &key, "new");
}

pub fn older_write_comes_before_the_backups_show_a_pause(world: &mut World) {
    let master = settled_subject(world).master;
    world.obstruct(Fate::Delayed(MS * 3), FOREVER, move |it| it.to == master);
    master_hides_a_pause(world, Duration::ZERO);
}

#[test]
fn a_masters_hidden_pause_lets_no_write_on_its_way_replace_a_direct_one() {
    play_with(
        without_pulses,
        older_write_comes_before_the_backups_show_a_pause,
    );
    play_with(without_pulses, |it| master_hides_a_pause(it, MS * 5));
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

/// So many of these are more writes than a master remembers. They change nothing, which makes them cheap.
pub fn flood(tag: &str) -> impl Iterator<Item = String> {
    let script = "for\ti=1,1000\tdo\tredis.call('lpushx',KEYS[1]..i,1)end";
    std::iter::repeat_n(format!("EVAL {script} 1 {tag}x"), 140)
}

fn write_much(world: &mut World, subject: Subject) {
    for command in flood(&key_beside(world, subject)) {
        assert!(!ask(world, subject, &command).is_error("ERR"));
    }
}

pub fn write_is_overtaken_long_ago(world: &mut World) {
    write_is_overtaken(world, write_much);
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

/// The proxy has seen the close at once, so what the owner does not know drops no write by itself. `meanwhile`
/// returns that owner.
fn yielding_write_is_overtaken(world: &mut World, meanwhile: impl Fn(&mut World, Subject) -> Id) {
    let subject = settled_subject(world);
    let (key, stamps) = (key_beside(world, subject), stamps(world, None));
    world.run_for(GRACE * 2);
    ask(world, subject, &format!("SET {key} new"));
    let owner = meanwhile(world, subject);
    ask(world, subject, &format!("GET {key}"));
    let stamp = Stamp {
        seen: stamps[owner],
        undated: Some(Undated::ClosedAtOnce),
        ..UNDATED
    };
    for (key, value) in [(format!("{key}absent"), "old"), (key, "new")] {
        let link = ProxyLink::open(world, owner);
        link.set_old(world, &key, stamp);
        await_replies(world, link.listener, 2).unwrap();
        expect_value(world, subject, &key, value);
    }
}

pub fn yielding_write_is_overtaken_long_ago(world: &mut World) {
    yielding_write_is_overtaken(world, |world, subject| {
        write_much(world, subject);
        subject.master
    });
}

#[test]
fn a_write_that_yields_replaces_no_value_that_its_master_has_forgotten() {
    play(6, yielding_write_is_overtaken_long_ago);
}

/// A trade writes a key at each master. Then an older write with this stamp reaches the far one.
fn expect_a_trade_to_outlast(
    world: &mut World,
    (home, far): (Subject, Subject),
    command: &[u8],
    stamp: Stamp,
) {
    let [near, key] = [home, far].map(|it| key_beside(world, it));
    let slot = Slot::of(near.as_bytes());
    ask(
        world,
        home,
        &format!("ACROSS {slot} CALL MSET {near} new {key} new"),
    );
    ask(world, far, &format!("GET {key}"));
    let link = ProxyLink::open(world, far.master);
    link.write_old(world, command, &key, stamp);
    await_replies(world, link.listener, 2).unwrap();
    expect_value(world, far, &key, "new");
    expect_value(world, home, &near, "new");
}

#[test]
fn an_addition_yields_to_a_trade_whose_home_is_another_master() {
    play(6, |world| {
        let home = settled_subject(world);
        let mut subjects = (0..world.workload.keys.len()).map(|it| world.subject_of(it));
        let far = subjects.find(|it| it.master != home.master).unwrap();
        let stamp = Stamp {
            seen: stamps(world, None)[far.master],
            undated: Some(Undated::ClosedAtOnce),
            ..UNDATED
        };
        expect_a_trade_to_outlast(world, (home, far), b"APPEND", stamp);
    });
}

#[test]
fn the_trade_of_a_direct_client_that_has_closed_at_once_yields_at_other_masters() {
    play(6, |world| {
        let home = settled_subject(world);
        let mut subjects = (0..world.workload.keys.len()).map(|it| world.subject_of(it));
        let far = subjects.find(|it| it.master != home.master).unwrap();
        let [near, key] = [home, far].map(|it| key_beside(world, it));
        for (newer, value) in [(key.clone(), "new"), (format!("{key}other"), "old")] {
            world.obstruct(Fate::Delayed(MS * 60), MS * 20, move |it| {
                (it.from, it.to) == (home.master, far.master)
            });
            let slot = Slot::of(near.as_bytes());
            let trade = format!("ACROSS {slot} CALL MSET {near} old {key} old");
            let old = world.listen(home.master, &trade);
            world.hang_up(old);
            world.run_for(MS * 30);
            ask(world, far, &format!("SET {newer} new"));
            world.run_for(SECOND);
            expect_value(world, far, &key, value);
            ask(world, home, &format!("DEL {near}"));
        }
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

/// The client's next connection is the older one, so the master comes to it first.
pub fn a_client_goes_on_without_its_reply(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let key = key_beside(world, subject);
    let next = world.listen(master, "PING");
    await_replies(world, next, 1);
    world.pause(master, Step::Receive, MS * 100);
    world.run_for(MS * 30);
    let first = world.listen(master, &format!("SET {key} 5"));
    world.hang_up(first);
    world.run_for(world.setup.network_latency + MS);
    world.say(next, &format!("INCR {key}"));
    if matches!(await_replies(world, next, 2), Some(Reply::Integer(_))) {
        expect_value(world, subject, &key, "6");
    }
}

#[test]
fn nor_is_it_left_out_for_what_that_client_writes_next_at_the_same_node() {
    play_with(without_pulses, a_client_goes_on_without_its_reply);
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

/// The home counts the trade's age on its own clock, and the far master takes that from its time.
#[test]
fn a_write_does_not_follow_a_newer_trade_that_has_waited_at_a_home_with_a_fast_clock() {
    let setup = |seed| Setup {
        drifting_clocks: true,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        settled_subject(world);
        let before = stamps(world, None);
        world.run_for(SECOND);
        let after = stamps(world, None);
        let mut subjects =
            Vec::from_iter((0..world.workload.keys.len()).map(|it| world.subject_of(it)));
        subjects.sort_by_key(|it| after[it.master] - before[it.master]);
        let (far, home) = (subjects[0], subjects[subjects.len() - 1]);
        let stamp = Stamp {
            seen: stamps(world, None)[far.master],
            ..UNDATED
        };
        world.obstruct(Fate::Lost, SECOND / 2, |it| {
            matches!(
                it.message,
                Message::Node(ToNode::Trade(_)) | Message::Detour(_)
            )
        });
        expect_a_trade_to_outlast(world, (home, far), b"SET", stamp);
    });
}

/// A client's write stands in a long line when the master stalls, and the client hangs up at once
/// (rule: overload-drops-the-given-up).
pub fn master_stalls_before_a_close(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let key = key_beside(world, subject);
    let clients = Vec::from_iter((0..200).map(|_| world.listen(master, "PING")));
    for &client in &clients {
        await_replies(world, client, 1);
    }
    let (&writer, crowd) = clients.split_last().unwrap();
    world.pause(master, Step::Receive, FOREVER);
    for &client in crowd {
        world.say_words(client, &[b"EVAL", b"for i = 1, 20000 do end", b"0"]);
    }
    world.say(writer, &format!("INCR {key}"));
    world.run_for(MS * 10);
    world.resume(master);
    world.pause(master, Step::Send, MS * 100);
    world.run_for(MS);
    world.hang_up(writer);
    if await_replies(world, writer, 2) != Some(Reply::Integer(1)) {
        Promise::Recovery.fail(format!(
            "{key} was not written, although its client hardly waited"
        ));
    }
}

/// No master is declared dead for that stall.
pub fn patient(seed: u64) -> Setup {
    let mut setup = without_pulses(seed);
    setup.timing.failure_timeout = SECOND;
    setup
}

#[test]
fn a_stall_of_its_master_is_no_wait_of_a_client() {
    play_with(patient, master_stalls_before_a_close);
}
