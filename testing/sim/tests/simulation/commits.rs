//! A request whose writes take many records meets a crash or a move at each of its steps
//! (rule: one-record-decides).

use crate::stage::{SECOND, Stage, play_with};
use scatterback_log::Kind;
use scatterback_protocol::Slot;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

/// It writes a new collection ahead, and stages another's pages and many keys.
const WRITE: &str = "local t = KEYS[1] \
    for i = 1, 150 do redis.call('INCR', t .. i) redis.call('ZINCRBY', t .. 'board', 1, i) end \
    redis.call('COPY', t .. 'board', t .. 'copy', 'REPLACE') \
    return redis.call('INCR', t .. 'runs')";
/// How often that has run, or -1 if the keys disagree.
const READ: &str = "local t = KEYS[1] local runs = redis.call('GET', t .. 'runs') \
    for i = 1, 150, ARGV[1] do \
      if redis.call('GET', t .. i) ~= runs or redis.call('ZSCORE', t .. 'board', i) ~= runs \
        or redis.call('ZSCORE', t .. 'copy', i) ~= runs then return -1 end \
    end return tonumber(runs or 0)";
const ROUNDS: u64 = 8;

pub fn setup(seed: u64) -> Setup {
    Setup {
        memory_bytes: 2 << 20,
        rebalance: true,
        ..Setup::plain(seed, 6)
    }
}

#[test]
fn a_long_request_runs_once_and_whole_wherever_its_master_dies() {
    play_with(setup, master_dies_at_each_step);
}

#[test]
fn a_long_request_runs_once_and_whole_wherever_its_slot_moves() {
    // A move then begins within a record or two of being asked for.
    let slow_disks = |seed| Setup {
        disk_latency: Duration::from_millis(20),
        ..setup(seed)
    };
    play_with(slow_disks, |world| {
        let drain = |world: &mut World, node| world.operator().drain(node, false);
        interrupt_at_each_step(world, drain, |world, node| {
            world.operator().drain(node, true)
        });
    });
}

pub fn master_dies_at_each_step(world: &mut World) {
    interrupt_at_each_step(world, World::kill, World::start);
}

/// Over all seeds, the faults are spread evenly over the staging, the decision and the tidying.
fn interrupt_at_each_step(world: &mut World, fault: fn(&mut World, Id), mend: fn(&mut World, Id)) {
    let key = world.subject().key;
    let key = world.workload.keys[key].name.clone() + ":";
    let slot = Slot::of(key.as_bytes());
    let read = |world: &mut World, step| ask(world, slot, &["EVAL", READ, "1", &key, step]);
    let sent_ms = (1000
        * ask(
            world,
            slot,
            &["EVAL", "return redis.call('TIME')[1] + 0", "0"],
        ))
    .to_string();
    let (mut entries, mut met_intents) = (0, 0);
    for round in 1..ROUNDS + 3 {
        let seq = round.to_string();
        let write = ["ONCE", "c", &seq, "0", &sent_ms, "EVAL", WRITE, "1", &key];
        let owner = world.observer.owner(slot).expect("the slot is served");
        let last_seq =
            |world: &mut World| world.log_in_memory(owner).map_or(0, |it| it.last_seq().0);
        let first = last_seq(world);
        send(world, owner, &write);
        // The first two rounds make the keys, and show how many entries a round appends.
        if let Some(step) = round.checked_sub(3) {
            let wanted = first + entries * (step * 12 + world.setup.seed % 12) / (ROUNDS * 12);
            for _ in 0..50_000 {
                if last_seq(world) < wanted {
                    world.run_for(Duration::from_micros(100));
                }
            }
            let log = world.log_in_memory(owner).expect("it is running");
            log.scan(slot, 0, usize::MAX, |it| {
                met_intents += usize::from(it.kind == Kind::Intent)
            });
            world.hinder_replays(2, Fate::Delayed(SECOND));
            fault(world, owner);
        }
        let runs = read(world, "37");
        let is_whole = runs == round as i64 || runs == round as i64 - 1;
        if !is_whole || ask(world, slot, &write) != round as i64 {
            Promise::RightAnswers.fail("a long request is torn, or has not run exactly once");
        }
        world.run_for(SECOND * 3);
        world.heal_network();
        match round {
            ..3 => entries = last_seq(world) - first,
            _ => mend(world, owner),
        }
        world.run_for(SECOND * 5);
        if read(world, "1") != round as i64 {
            Promise::RightAnswers.fail("part of a long request is gone");
        }
    }
    assert!(met_intents > 0, "no fault has come amid a commit");
}

fn send(world: &mut World, node: Id, words: &[&str]) -> usize {
    let listener = world.listen(node, "PING");
    world.say_words(
        listener,
        &Vec::from_iter(words.iter().map(|it| it.as_bytes())),
    );
    listener
}

/// Asks the slot's owner until it answers with a number.
fn ask(world: &mut World, slot: Slot, words: &[&str]) -> i64 {
    for _ in 0..100 {
        if let Some(owner) = world
            .observer
            .owner(slot)
            .filter(|&it| world.is_running(it))
        {
            let listener = send(world, owner, words);
            world.run_until(SECOND * 5, |it| {
                it.heard(listener).len() == 2 || it.was_hung_up_on(listener)
            });
            if let [_, Reply::Integer(number)] = *world.heard(listener) {
                return number;
            }
        }
        world.run_for(SECOND / 20);
    }
    Promise::Recovery.fail("a long request is never answered")
}
