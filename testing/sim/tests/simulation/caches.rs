//! Clients keep copies of counters that others raise (rule: copies-are-called-back).

use crate::races::setup;
use crate::stage::{SECOND, play_with};
use scatterback_protocol::Slot;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::{Nemesis, Promise, World};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const COUNTERS: usize = 24;
const STEP: Duration = Duration::from_millis(20);

/// A connection to one node, which asks for every counter.
struct Connection {
    node: Id,
    /// What follows `CLIENT TRACKING`. One that has it off is a writer.
    mode: &'static str,
    listener: Option<usize>,
    heard: usize,
    /// The counter that each unanswered command is about.
    asked: VecDeque<Option<usize>>,
    /// Each with how long it has been stale while its node could have said so.
    copies: BTreeMap<usize, (i64, Duration)>,
}

struct Clients {
    connections: Vec<Connection>,
    acknowledged: [i64; COUNTERS],
    steps: usize,
    hits: usize,
    are_writes_trades: bool,
}

impl Connection {
    fn say(&mut self, world: &mut World, command: &str, counter: Option<usize>) {
        world.say(self.listener.unwrap(), command);
        self.asked.push_back(counter);
    }

    /// Returns whether anything has come.
    fn listen(&mut self, world: &mut World, acknowledged: &mut [i64]) -> bool {
        let Some(listener) = self.listener.filter(|&it| !world.was_hung_up_on(it)) else {
            (self.heard, self.asked, self.copies) = (0, [None].into(), BTreeMap::new());
            self.listener = Some(world.listen(self.node, "HELLO 3"));
            self.say(world, &format!("CLIENT TRACKING {}", self.mode), None);
            return false;
        };
        let number = |digits: &[u8]| str::from_utf8(digits).unwrap().parse::<i64>().unwrap();
        let news = &world.heard(listener)[self.heard..];
        self.heard += news.len();
        for reply in news {
            match reply {
                Reply::Array(push) if push.len() == 2 => match &push[1] {
                    Reply::Array(keys) => (self.copies)
                        .retain(|it, _| !keys.contains(&Reply::Bulk(format!("copied{it}").into()))),
                    _ => self.copies.clear(),
                },
                _ => match (self.asked.pop_front().unwrap(), reply) {
                    (Some(it), &Reply::Integer(new)) => {
                        acknowledged[it] = new.max(acknowledged[it])
                    }
                    (Some(it), Reply::Bulk(value)) => {
                        _ = self.copies.insert(it, (number(value), Duration::ZERO))
                    }
                    (Some(it), Reply::Nil) => _ = self.copies.insert(it, (0, Duration::ZERO)),
                    _ => {}
                },
            }
        }
        !news.is_empty()
    }
}

impl Clients {
    fn new(world: &mut World) -> Clients {
        let connection = |node, mode| Connection {
            node,
            mode,
            listener: None,
            heard: 0,
            asked: VecDeque::new(),
            copies: BTreeMap::new(),
        };
        let at_node = |node| ["OFF", "ON", "ON BCAST PREFIX copied"].map(|it| connection(node, it));
        let mut clients = Clients {
            connections: world.nodes().flat_map(at_node).collect(),
            acknowledged: [0; COUNTERS],
            steps: 0,
            hits: 0,
            are_writes_trades: false,
        };
        clients.run_for(world, 2 * SECOND);
        // Calling everything back all the time would be safe too.
        assert!(clients.hits > clients.steps * 2 * COUNTERS * 8 / 10);
        clients
    }

    fn run_for(&mut self, world: &mut World, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            world.run_for(STEP);
            self.steps += 1;
            for it in &mut self.connections {
                let is_lively = it.listen(world, &mut self.acknowledged);
                self.hits += it.copies.len();
                for (&counter, (value, stale_for)) in &mut it.copies {
                    *stale_for +=
                        STEP * u32::from(is_lively && *value < self.acknowledged[counter]);
                    if *stale_for > SECOND * 6 / 10 {
                        Promise::RightAnswers.fail(format!(
                            "a copy of counter {counter} from {} stays stale",
                            it.node
                        ));
                    }
                }
                let due = self.steps % (2 * COUNTERS);
                if it.mode == "OFF" && due < COUNTERS {
                    let home = Slot::of(format!("copied{}", (due + 1) % COUNTERS).as_bytes());
                    let wrapping = self
                        .are_writes_trades
                        .then(|| format!("ACROSS {home} CALL "));
                    it.say(
                        world,
                        &format!("{}INCR copied{due}", wrapping.unwrap_or_default()),
                        Some(due),
                    );
                } else if it.mode != "OFF" && it.asked.is_empty() {
                    for counter in
                        Vec::from_iter((0..COUNTERS).filter(|key| !it.copies.contains_key(key)))
                    {
                        // A request that is held would keep the connection from showing that its node is there.
                        if world
                            .observer
                            .owner(Slot::of(format!("copied{counter}").as_bytes()))
                            == Some(it.node)
                        {
                            it.say(world, &format!("GET copied{counter}"), Some(counter));
                        }
                    }
                    it.say(world, "PING", None);
                }
            }
        }
    }
}

#[test]
fn a_master_that_is_cut_off_calls_its_copies_back() {
    play_with(setup, master_is_cut_off);
}

pub fn master_is_cut_off(world: &mut World) {
    let mut clients = Clients::new(world);
    world.isolate(&[world.nodes().start], 4 * SECOND);
    clients.run_for(world, 5 * SECOND);
}

#[test]
fn so_does_one_whose_slots_move() {
    play_with(setup, slots_move);
}

pub fn slots_move(world: &mut World) {
    let (mut clients, node) = (Clients::new(world), world.nodes().start);
    world.operator().drain(node, false);
    clients.run_for(world, 4 * SECOND);
    world.operator().drain(node, true);
}

#[test]
fn so_does_one_that_has_lent_a_key_to_a_trade() {
    play_with(setup, trades_raise_the_counters);
}

pub fn trades_raise_the_counters(world: &mut World) {
    let mut clients = Clients::new(world);
    clients.are_writes_trades = true;
    clients.run_for(world, 2 * SECOND);
    assert!(clients.acknowledged.iter().all(|&it| it >= 4));
}

#[test]
fn no_copy_stays_stale_after_hidden_pauses_or_random_faults() {
    play_with(setup, |world| {
        let (mut clients, mut nemesis) = (Clients::new(world), Nemesis::new(world));
        world.hide_pause(world.nodes().start, 2 * SECOND);
        for node in world.nodes() {
            clients.run_for(world, 2 * SECOND);
            world.end_faults();
            clients.run_for(world, SECOND);
            nemesis.strike_near(world, &[node]);
        }
    });
}
