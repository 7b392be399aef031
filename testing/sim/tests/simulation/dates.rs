//! Abandoned writes reach their master in any order, before and after faults (rule: no-late-writes).
//!
//! The script plays three doors, and makes two checks. No write that has run is undone by an older one. And each
//! write that is left out has a later one that has really run, and that it would undo.

use crate::hidden_pauses::settled_subject;
use crate::late::{await_replies, flood, without_pulses};
use crate::stage::{FOREVER, SECOND, play, play_with};
use scatterback_protocol::stamp::{GRACE, Stamp};
use scatterback_protocol::time::earlier;
use scatterback_protocol::{Slot, Time};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

/// The writes are so far apart. That is more than the clocks' error, and than what their drift may add while a
/// door holds a write for several seconds.
const APART: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Op {
    Set,
    Delete,
    Add,
    /// It is no overwrite, and often changes nothing.
    Persist,
    SetField,
    DeleteField,
    AddToMember,
    Flush,
}

#[derive(Clone, Copy, Debug)]
struct Write {
    op: Op,
    key: usize,
    stamp: Stamp,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Crash,
    /// The master has forgotten the errors of its clock by then.
    LateCrash,
    /// The slot moves, and comes back to the node's next process.
    Restart,
    /// The master is wrongly declared dead.
    Pause,
    /// The master forgets its latest writes.
    Flood,
}

/// The script's keys are in a slot without any of the workload's, which a flush would delete.
struct Scene<'w> {
    world: &'w mut World,
    tag: String,
    slot: Slot,
    writes: u64,
}

impl Write {
    fn would_undo(&self, other: &Write) -> bool {
        self.key == other.key
            && self.stamp.date < other.stamp.date
            && (self.op != Op::Add || matches!(other.op, Op::Set | Op::Delete))
    }
}

impl Scene<'_> {
    fn new(world: &mut World) -> Scene<'_> {
        settled_subject(world);
        let is_free = |slot| world.workload.keys.iter().all(|it| it.slot != slot);
        let mut tags = (0..).map(|number| format!("{{{number}}}"));
        let tag = tags.find(|it| is_free(Slot::of(it.as_bytes()))).unwrap();
        let slot = Slot::of(tag.as_bytes());
        Scene {
            world,
            tag,
            slot,
            writes: 0,
        }
    }

    /// None if the slot's owner is not there, or refuses for now. A stamp takes the place of `@`.
    fn try_once(&mut self, command: &str, stamp: Stamp) -> Option<Reply> {
        let mut words = Vec::from_iter(command.split(' ').map(Vec::from));
        if let Some(word) = words.iter_mut().find(|it| it.ends_with(b"@")) {
            word.pop();
            stamp.encode(|bytes| word.extend(bytes));
        }
        let link = (self.world).listen(self.world.observer.owner(self.slot)?, "CLIENT NO-HOLD ON");
        (self.world).say_words(link, &Vec::from_iter(words.iter().map(Vec::as_slice)));
        await_replies(self.world, link, 2).filter(|it| it.is_error("LATE") || !it.is_refusal())
    }

    fn until<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Option<T>) -> T {
        for _ in 0..1000 {
            if let Some(result) = attempt(self) {
                return result;
            }
            self.world.run_for(GRACE / 4);
        }
        Promise::Recovery.fail(format!("slot {} is never served", self.slot))
    }

    fn time(&mut self) -> Time {
        self.until(
            |it| match it.try_once("CLIENT CLOCK STEADY", Stamp::NEVER_LATE)? {
                Reply::Integer(time) => Some(Time(time as u64)),
                _ => None,
            },
        )
    }

    /// A write of a new client that reaches this door now.
    fn write(&mut self, op: Op, key: usize, door: u64) -> Write {
        self.writes += 1;
        let stamp = Stamp::fresh(self.time(), 1 << 63 | door << 48 | self.writes);
        Write { op, key, stamp }
    }

    /// Its door's clock is behind by `lag`.
    fn attempt(&mut self, write: Write, lag: Duration) -> Option<bool> {
        let (key, slot, now) = (format!("{}{}", self.tag, write.key), self.slot, self.time());
        let once = format!("ONCE {} 1 0 {}@", write.stamp.writer, now.0 / 1_000_000);
        let command = match write.op {
            Op::Set => format!("{once} SET {key} 1 EX 9999"),
            Op::Delete => format!("{once} DEL {key}"),
            Op::Add => format!("{once} INCR {key}"),
            Op::Persist => format!("{once} PERSIST {key}"),
            Op::SetField => format!("{once} HSET {key} field 1"),
            Op::DeleteField => format!("{once} HDEL {key} field"),
            Op::AddToMember => format!("{once} ZINCRBY {key} 1 member"),
            Op::Flush => format!("INSLOTS {slot} {slot} YIELD @ FLUSHALL"),
        };
        let sent = Time(now.0 - lag.as_nanos() as u64);
        let reply = self.try_once(
            &command,
            Stamp {
                sent,
                ..write.stamp
            },
        )?;
        let has_run = matches!(reply, Reply::Status(_) | Reply::Integer(_) | Reply::Bulk(_));
        assert!(has_run || reply.is_error("LATE"), "{reply:?}");
        Some(has_run)
    }

    /// Sends it until it has run or is late. Returns whether it has run.
    fn deliver(&mut self, write: Write) -> bool {
        self.until(|it| it.attempt(write, Duration::ZERO))
    }

    fn expect(&mut self, write: Write, rival: Option<Write>) {
        match (self.deliver(write), rival) {
            (true, Some(rival)) => {
                Promise::RightAnswers.fail(format!("{write:?} has undone {rival:?}"))
            }
            (false, None) => {
                Promise::RightAnswers.fail(format!("{write:?} is dropped for no rival"))
            }
            _ => {}
        }
    }

    fn inflict(&mut self, fault: Fault) {
        let (slot, master) = (self.slot, self.until(|it| it.world.observer.owner(it.slot)));
        match fault {
            Fault::None => return,
            Fault::Flood => {
                let tag = self.tag.clone();
                return flood(&tag).for_each(|command| {
                    self.until(|it| it.try_once(&command, Stamp::NEVER_LATE));
                });
            }
            Fault::Crash => self.world.kill(master),
            Fault::LateCrash => {
                self.world.run_for(SECOND * 125);
                self.world.kill(master)
            }
            Fault::Restart => self.world.stop(master),
            Fault::Pause => self.world.pause(master, Step::Receive, SECOND),
        }
        let has_moved = |world: &World| world.observer.owner(slot) != Some(master);
        self.world.run_until(SECOND * 2, has_moved);
        if self.world.rng.bool() {
            self.world.run_for(SECOND * 2);
        }
    }

    /// Writes that come one after another.
    fn apart<const N: usize>(&mut self, ops: [Op; N]) -> [Write; N] {
        ops.map(|op| {
            self.world.run_for(APART);
            self.write(op, 0, 0)
        })
    }
}

fn writes_arrive_in_any_order(world: &mut World, faults: [Fault; 2]) {
    let ops = [Op::Set, Op::Delete, Op::Add, Op::Add, Op::Add, Op::Persist];
    let mut scene = Scene::new(world);
    let mut writes = Vec::from_iter((0..24).map(|_| {
        scene.world.run_for(APART);
        let rng = &mut scene.world.rng;
        let (op, key, door) = (ops[rng.usize(..ops.len())], rng.usize(..5), rng.u64(..3));
        scene.write(op, key, door)
    }));
    scene.world.run_for(APART);
    scene.world.rng.shuffle(&mut writes);
    let mut done = Vec::new();
    for (number, write) in writes.into_iter().enumerate() {
        if number % 8 == 0 && number > 0 {
            scene.inflict(faults[number / 8 - 1]);
        }
        let rival = done.iter().find(|it| write.would_undo(it)).copied();
        scene.expect(write, rival);
        done.extend(rival.is_none().then_some(write));
    }
}

pub fn abandoned_writes_meet_no_fault(world: &mut World) {
    writes_arrive_in_any_order(world, [Fault::None; 2]);
}

pub fn abandoned_writes_meet_crashes(world: &mut World) {
    writes_arrive_in_any_order(world, [Fault::Crash; 2]);
}

#[test]
fn no_write_is_undone_and_none_is_dropped_without_a_later_rival() {
    play(7, abandoned_writes_meet_no_fault);
    play(7, abandoned_writes_meet_crashes);
    for faults in [
        [Fault::Restart, Fault::Pause],
        [Fault::Flood, Fault::Restart],
    ] {
        play(7, |world| writes_arrive_in_any_order(world, faults));
    }
}

/// The key is absent throughout, so only the watermark shows the flush.
fn flush_is_followed_by(world: &mut World, faults: [Fault; 2]) {
    let mut scene = Scene::new(world);
    let [older, flush, newer] = scene.apart([Op::Set, Op::Flush, Op::Set]);
    scene.expect(flush, None);
    faults.into_iter().for_each(|it| scene.inflict(it));
    scene.expect(older, Some(flush));
    scene.expect(newer, None);
}

pub fn flush_is_followed_by_crashes(world: &mut World) {
    flush_is_followed_by(world, [Fault::Crash; 2]);
}

#[test]
fn the_date_of_a_flush_follows_its_slots() {
    play(7, flush_is_followed_by_crashes);
    play(7, |world| {
        flush_is_followed_by(world, [Fault::Restart, Fault::Crash])
    });
}

pub fn field_is_written_again_before_a_crash(world: &mut World) {
    let mut scene = Scene::new(world);
    let [older, newer] = scene.apart([Op::SetField; 2]);
    scene.expect(newer, None);
    scene.inflict(Fault::Crash);
    scene.expect(older, Some(newer));
}

#[test]
fn a_field_is_safe_although_it_has_no_date_of_its_own() {
    play(7, field_is_written_again_before_a_crash);
}

pub fn member_is_popped(world: &mut World) {
    let mut scene = Scene::new(world);
    let [first, older] = scene.apart([Op::AddToMember; 2]);
    scene.expect(first, None);
    scene.world.run_for(APART);
    let pop = format!("ZPOPMIN {}0", scene.tag);
    scene.until(|it| it.try_once(&pop, Stamp::NEVER_LATE));
    if scene.deliver(older) {
        Promise::RightAnswers.fail("a member that was popped has come back");
    }
}

#[test]
fn a_member_that_was_popped_stays_away() {
    play(7, member_is_popped);
}

pub fn client_goes_on_at_once_at_a_door_that_lags(world: &mut World) {
    let mut scene = Scene::new(world);
    let [older, mut newer] = [0, 1].map(|door| scene.write(Op::Set, 0, door));
    let lagging = Time(newer.stamp.date.0 - SECOND.as_nanos() as u64);
    newer.stamp = Stamp::fresh(lagging, newer.stamp.writer);
    assert_eq!(scene.attempt(newer, SECOND), Some(true));
    scene.expect(older, Some(newer));
}

#[test]
fn a_newer_overwrite_counts_at_once_whatever_its_doors_clock_shows() {
    play(7, client_goes_on_at_once_at_a_door_that_lags);
}

/// The door has hidden a pause. Its own next write, with as early a date, must not be late for its first.
fn door_lags_before(world: &mut World, fault: Fault) {
    let mut scene = Scene::new(world);
    let older = [0, 1, 2].map(|key| scene.write(Op::Set, key, 0));
    let lagging = |scene: &mut Scene, op, key| {
        let write = scene.write(op, key, 1);
        let stamp = Stamp::fresh(earlier(write.stamp.date, SECOND), write.stamp.writer);
        Write { stamp, ..write }
    };
    let newer = [(Op::Set, 0), (Op::Delete, 1), (Op::Add, 2)];
    let newer = newer.map(|(op, key)| lagging(&mut scene, op, key));
    let next = lagging(&mut scene, Op::Set, 0);
    newer
        .iter()
        .for_each(|&write| assert!(scene.until(|it| it.attempt(write, SECOND))));
    scene.inflict(fault);
    (older.into_iter().zip(newer)).for_each(|(older, newer)| scene.expect(older, Some(newer)));
    scene.expect(next, None);
}

pub fn door_lags_before_a_crash(world: &mut World) {
    door_lags_before(world, Fault::Crash)
}

#[test]
fn and_it_does_when_only_the_log_remembers_it() {
    play(7, door_lags_before_a_crash);
    play(7, |world| door_lags_before(world, Fault::Restart));
}

#[test]
fn a_newer_value_is_safe_although_its_slot_has_moved_since() {
    play(7, |world| {
        let mut scene = Scene::new(world);
        let [older, newer] = scene.apart([Op::Set; 2]);
        scene.expect(newer, None);
        scene.inflict(Fault::Restart);
        scene.expect(older, Some(newer));
    });
}

/// The older write leaves its door as the pause begins, or in its middle. The newer one comes directly.
#[test]
fn so_it_is_although_all_nodes_have_hidden_a_pause() {
    let pause = GRACE * 5;
    for sent_after in [Duration::ZERO, pause / 2] {
        play_with(without_pulses, |world| {
            let mut scene = Scene::new(world);
            let older = Stamp::fresh(scene.time() + sent_after, 1 << 63);
            let nodes = Vec::from_iter(scene.world.nodes());
            nodes.iter().for_each(|&it| scene.world.freeze(it, FOREVER));
            scene.world.run_for(pause);
            (nodes.iter()).for_each(|&it| scene.world.resume_unaware(it, pause));
            let (key, sent_ms) = (scene.tag.clone(), older.sent.0 / 1_000_000);
            scene.until(|it| it.try_once(&format!("SET {key} new"), older));
            let once = format!("ONCE older 1 0 {sent_ms}@ SET {key} old");
            if !scene.until(|it| it.try_once(&once, older)).is_error("LATE") {
                Promise::RightAnswers.fail("the older write has run last");
            }
        });
    }
}

/// The older write reaches its door in the middle of the pause. The newer one comes directly, at its end or a moment
/// later. If it `is_trade`, the master that pauses is its home, and the key is another's.
fn master_hides_a_pause_before(world: &mut World, (fault, is_trade): (Fault, bool), newer: &str) {
    let mut scene = Scene::new(world);
    let owner = scene.world.observer.owner(scene.slot);
    let is_elsewhere = |it: &String| scene.world.observer.owner(Slot::of(it.as_bytes())) != owner;
    let other = (0..)
        .map(|it| format!("other{it}"))
        .find(is_elsewhere)
        .unwrap();
    let first = if is_trade { &other } else { &scene.tag }.clone();
    let master = scene
        .world
        .observer
        .owner(Slot::of(first.as_bytes()))
        .unwrap();
    let untouched = scene.write(Op::Set, 1, 0);
    scene.expect(untouched, None);
    scene.world.run_for(APART);
    // The last write before the pause may count as one from after it.
    let link = scene.world.listen(master, &format!("SET {first} 1"));
    scene.world.run_for(APART);
    let [mut older, mut bystander] = [0, 1].map(|key| scene.write(Op::Set, key, 0));
    let pause = GRACE * 5;
    for write in [&mut older, &mut bystander] {
        write.stamp = Stamp::fresh(write.stamp.date + pause / 2, write.stamp.writer);
    }
    scene.world.freeze(master, FOREVER);
    scene.world.run_for(pause);
    scene.world.resume_unaware(master, pause);
    let moment = Duration::from_micros(scene.world.rng.u64(..3).pow(2) * 500);
    scene.world.run_for(moment);
    let command = (newer.replace("KEY", &format!("{}0", scene.tag))).replace("OTHER", &other);
    let command = command.replace("HOME", &Slot::of(other.as_bytes()).to_string());
    let reply = scene.until(|it| {
        it.world.say(link, &command);
        let count = it.world.heard(link).len() + 1;
        await_replies(it.world, link, count).filter(|it| !it.is_refusal())
    });
    assert!(
        matches!(reply, Reply::Status(_) | Reply::Integer(_)),
        "{reply:?}"
    );
    scene.inflict(fault);
    if scene.deliver(older) {
        Promise::RightAnswers.fail(format!("an older write has undone {command}"));
    }
    scene.expect(bystander, None);
}

pub fn master_hides_a_pause_and_crashes(world: &mut World) {
    master_hides_a_pause_before(world, (Fault::LateCrash, false), "SET KEY new");
}

#[test]
fn a_direct_write_is_safe_although_its_master_had_just_hidden_a_pause_and_then_fails() {
    play_with(without_pulses, master_hides_a_pause_and_crashes);
    for (faults, newer) in [
        ((Fault::Crash, false), "SET KEY new"),
        ((Fault::Restart, false), "INCR KEY"),
        ((Fault::Flood, false), "SET KEY new"),
        ((Fault::Crash, false), "DEL KEY"),
        (
            (Fault::Crash, true),
            "ACROSS HOME CALL MSET OTHER new KEY new",
        ),
    ] {
        play_with(without_pulses, |world| {
            master_hides_a_pause_before(world, faults, newer)
        });
    }
}

impl Scene<'_> {
    fn master(&mut self) -> Id {
        self.until(|it| it.world.observer.owner(it.slot))
    }

    /// A write at a door that follows this node, and then a direct one of the same key.
    fn abandon_and_overwrite(&mut self, key: usize, followed: Id) -> Write {
        let seen = self.until(|it| {
            let link = it.world.listen(followed, "CLIENT CLOCK STEADY");
            match await_replies(it.world, link, 1)? {
                Reply::Integer(time) => Some(Time(time as u64)),
                _ => None,
            }
        });
        let newer = format!("SET {}{key} new", self.tag);
        self.until(|it| it.try_once(&newer, Stamp::NEVER_LATE));
        let stamp = Stamp::fresh(seen, 1 << 63 | key as u64);
        Write {
            op: Op::Set,
            key,
            stamp,
        }
    }

    /// It has been long on its way from its door, so it shows the master nothing of the time.
    fn expect_late(&mut self, write: Write) {
        let late = self.until(|it| {
            let lag = it.time() - write.stamp.date;
            it.attempt(write, lag)
        });
        if late {
            Promise::RightAnswers.fail(format!("{write:?} has undone a confirmed write"));
        }
    }
}

/// The writes are spread over a round of the nodes' agreement, in which the master falls behind by up to 12 ms.
fn crystal_is_slow_before(world: &mut World, fault: Fault) {
    let mut scene = Scene::new(world);
    let master = scene.master();
    for node in scene.world.nodes() {
        scene
            .world
            .set_crystal(node, if node == master { 1 << 30 } else { 64 });
    }
    scene.world.run_for(SECOND * 3);
    let followed = scene.world.nodes().find(|&it| it != master).unwrap();
    let mut held = Vec::from_iter((0..20).map(|key| {
        scene.world.run_for(SECOND / 20);
        let write = scene.abandon_and_overwrite(key, followed);
        if matches!(fault, Fault::None) {
            scene.world.run_for(GRACE);
            scene.expect_late(write);
        }
        write
    }));
    scene.inflict(fault);
    held.drain(..).for_each(|it| scene.expect_late(it));
}

pub fn drifting(seed: u64) -> Setup {
    Setup {
        drifting_clocks: true,
        ..without_pulses(seed)
    }
}

pub fn master_has_a_slow_crystal(world: &mut World) {
    crystal_is_slow_before(world, Fault::None)
}

#[test]
fn a_direct_write_is_safe_although_its_masters_crystal_is_slow() {
    play_with(drifting, master_has_a_slow_crystal);
    for fault in [Fault::Crash, Fault::Restart, Fault::Flood] {
        play_with(drifting, |world| crystal_is_slow_before(world, fault));
    }
}

pub fn fourteen_without_pulses(seed: u64) -> Setup {
    Setup {
        blocks_datagrams: true,
        ..Setup::plain(seed, 14)
    }
}

/// The pause is too short for the other nodes' questions to show it.
fn jurors_share_a_pause_before(world: &mut World, then: impl Fn(&mut Scene, Write)) {
    let mut scene = Scene::new(world);
    scene.world.run_for(SECOND * 2);
    let (master, observer) = (scene.master(), &scene.world.observer);
    let mut paused = observer.jury(observer.head(observer.log_of(master).unwrap()).unwrap());
    paused.push(master);
    paused
        .iter()
        .for_each(|&it| scene.world.freeze(it, FOREVER));
    scene.world.run_for(GRACE);
    (paused.iter()).for_each(|&it| scene.world.resume_unaware(it, GRACE));
    let followed = scene.world.nodes().find(|it| !paused.contains(it)).unwrap();
    let older = scene.abandon_and_overwrite(0, followed);
    then(&mut scene, older);
}

/// Its door's clock has run on, also where the paused nodes have outvoted the others and taken the time back.
fn arrives_promptly_after(scene: &mut Scene, older: Write, (wait, fault): (Duration, Fault)) {
    let began = scene.world.now;
    scene.world.run_for(wait);
    scene.inflict(fault);
    let reply = scene.until(|it| {
        let times = it
            .world
            .nodes()
            .filter_map(|node| it.world.steady_time(node));
        let latest = Time(times.max()?.0);
        let sent = latest.max(older.stamp.date + (it.world.now - began));
        let once = format!("ONCE older 1 0 {}@ SET {}0 old", sent.0 / 1_000_000, it.tag);
        it.try_once(
            &once,
            Stamp {
                sent,
                ..older.stamp
            },
        )
    });
    if !reply.is_error("LATE") {
        Promise::RightAnswers.fail(format!("the older write has got {reply:?}"));
    }
}

pub fn master_and_jurors_hide_a_pause(world: &mut World) {
    jurors_share_a_pause_before(world, |scene, older| {
        arrives_promptly_after(scene, older, (Duration::ZERO, Fault::Crash))
    });
}

#[test]
fn and_although_it_has_hidden_a_pause_with_its_jurors_and_then_fails() {
    play_with(fourteen_without_pulses, master_and_jurors_hide_a_pause);
    for (found_in, fault) in [
        (0, Fault::None),
        (0, Fault::Restart),
        (2, Fault::Crash),
        (2, Fault::Flood),
    ] {
        play_with(fourteen_without_pulses, |world| {
            jurors_share_a_pause_before(world, |scene, older| {
                arrives_promptly_after(scene, older, (SECOND * found_in, fault))
            })
        });
    }
}

/// The master sees just what it would if there had been no pause, and the older write had been sent after the other.
#[test]
fn limit_a_pause_that_jurors_share_and_as_long_a_delay_of_the_older_write_undo_a_confirmed_one() {
    let undone = std::sync::atomic::AtomicUsize::new(0);
    play_with(fourteen_without_pulses, |world| {
        jurors_share_a_pause_before(world, |scene, older| {
            scene.world.run_for(GRACE * 2);
            let has_run = scene.deliver(older);
            undone.fetch_add(has_run.into(), std::sync::atomic::Ordering::Relaxed);
        })
    });
    assert!(undone.into_inner() > 0);
}

/// The crystals are sound, and the rounds have measured them.
#[test]
fn the_margin_is_a_few_milliseconds_and_not_much_more_after_a_crash() {
    for (fault, margin_ms) in [(Fault::None, 5), (Fault::Crash, 25)] {
        play(7, |world| {
            let mut scene = Scene::new(world);
            // What the first rounds have left open is remembered for up to two minutes.
            scene
                .world
                .run_for(SECOND * if margin_ms > 5 { 121 } else { 2 });
            let earlier = scene.write(Op::Set, 0, 0);
            scene.expect(earlier, None);
            scene.world.run_for(Duration::from_millis(margin_ms));
            let unread = scene.write(Op::Set, 0, 1);
            scene.inflict(fault);
            scene.expect(unread, None);
        });
    }
}

/// The key exists, and the newer write finds nothing to delete in it.
pub fn trace_is_dropped_before_crashes(world: &mut World) {
    let mut scene = Scene::new(world);
    let first = format!("HSET {}0 other 1", scene.tag);
    scene.until(|it| it.try_once(&first, Stamp::NEVER_LATE));
    let [older, newer] = scene.apart([Op::SetField, Op::DeleteField]);
    scene.expect(newer, None);
    scene.world.run_for(SECOND * 65);
    for _ in 0..2 {
        scene.inflict(Fault::Restart);
        scene.world.run_for(SECOND * 5);
    }
    scene.inflict(Fault::Crash);
    scene.expect(older, Some(newer));
}

#[test]
fn a_write_that_changed_nothing_is_safe_after_its_trace_has_gone() {
    play(7, trace_is_dropped_before_crashes);
}

/// The newer write reaches no backup. The older one's door keeps trying until it has an answer.
pub fn rival_is_lost_with_its_master(world: &mut World) {
    let mut scene = Scene::new(world);
    let [older, newer] = scene.apart([Op::Set; 2]);
    let master = scene.world.observer.owner(scene.slot).unwrap();
    scene
        .world
        .obstruct(Fate::Lost, SECOND * 2, move |it| it.from == master);
    let sent_ms = newer.stamp.sent.0 / 1_000_000;
    let command = format!("ONCE newer 1 0 {sent_ms} SET {}0 new", scene.tag);
    let mut words = Vec::from_iter(command.split(' ').map(Vec::from));
    newer.stamp.encode(|bytes| words[4].extend(bytes));
    let link = scene.world.listen(master, "CLIENT NO-HOLD ON");
    (scene.world).say_words(link, &Vec::from_iter(words.iter().map(Vec::as_slice)));
    scene.world.run_for(GRACE / 10);
    let (sent, key) = (older.stamp.date + APART, scene.tag.clone());
    let once = format!("ONCE older 1 0 {}@ SET {key}0 old", sent.0 / 1_000_000);
    let reply = scene.until(|it| {
        it.try_once(
            &once,
            Stamp {
                sent,
                ..older.stamp
            },
        )
    });
    if reply.is_error("LATE") {
        Promise::RightAnswers.fail("a write is dropped for one that was never saved");
    }
}

#[test]
fn a_held_write_gives_way_only_to_one_that_is_saved() {
    play(7, rival_is_lost_with_its_master);
}

/// Another client writes the key while each attempt is on its way.
pub fn repeat_meets_a_hot_key(world: &mut World) {
    let mut scene = Scene::new(world);
    let mut write = scene.write(Op::Set, 0, 0);
    for _ in 0..3 {
        let other = scene.write(Op::Set, 0, 1);
        scene.attempt(other, Duration::ZERO);
        if scene.deliver(write) {
            return;
        }
        (write.stamp.seen, write.stamp.is_repeat) = (scene.time(), true);
    }
    Promise::Recovery.fail("a connected client's write is late again and again")
}

#[test]
fn a_hot_key_starves_no_client_that_is_there() {
    play(7, repeat_meets_a_hot_key);
}
