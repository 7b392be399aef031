//! Players in different slots pay each other while their masters fail (rule: trades-lock-first).

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

/// It moves a coin, does the same between two large boards, and counts itself in a third slot.
const PAY: &str = "redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[2]) \
    if ARGV[1] % 4 == 0 then for side = 1, 2 do for i = 1, 5 do \
      redis.call('ZINCRBY', KEYS[side] .. 'board', 2 * side - 3, (ARGV[1] + i * 7) % 40) \
    end end end return redis.call('INCR', KEYS[3])";
const SUM_OF_BOARDS: &str = "local sum = 0 for _, key in ipairs(KEYS) do \
      local all = redis.call('ZRANGE', key .. 'board', 0, -1, 'WITHSCORES') \
      for i = 2, #all, 2 do sum = sum + all[i] end \
    end return sum";
const PLAYERS: usize = 6;
const TICK: Duration = Duration::from_micros(500);
const TICKS_PER_ROUND: u32 = 3000;
const ROUNDS: u32 = 6;

/// A client with one request under way, which it repeats until it is answered.
#[derive(Default)]
struct Payer {
    paid: i64,
    step: usize,
    words: Vec<String>,
    /// Its listener, its node, and how many replies it has had there.
    line: Option<(usize, usize, usize)>,
    /// For how many ticks it has waited, if it has sent its request.
    waited: Option<u32>,
}

pub fn setup(seed: u64) -> Setup {
    Setup {
        segment_bytes: 16 << 10,
        memory_bytes: 4 << 20,
        rebalance: true,
        ..Setup::plain(seed, 6)
    }
}

#[test]
fn trades_are_whole_and_run_once_and_show_at_once_whatever_fails() {
    play_with(setup, players_pay_each_other_amid_faults);
}

#[test]
fn a_collection_does_not_expire_under_a_trade() {
    play_with(crate::jobs::setup, list_expires_under_a_trade);
}

/// The trade has the list's header long before it asks for the pages.
pub fn list_expires_under_a_trade(world: &mut World) {
    let fill = "for i = 1, 100 do redis.call('RPUSH', KEYS[1], string.rep('x', 99)) end";
    let count = "redis.call('GET', KEYS[1] .. table.concat(redis.call('TIME'))) \
        for i = 1, 9 do redis.call('GET', KEYS[1] .. i) end \
        for i = 1, 6e5 do end return #redis.call('LRANGE', KEYS[1], 0, -1)";
    let key = world.subject().key;
    let key = world.workload.keys[key].name.clone() + ":n";
    let slot = Slot::of(key.as_bytes());
    let owner = world.observer.owner(slot).expect("the slot is served");
    let (client, home) = (world.listen(owner, "PING"), slot.to_string());
    world.say_words(client, &["EVAL", fill, "1", &key].map(str::as_bytes));
    world.say_words(client, &["PEXPIRE", &key, "1000"].map(str::as_bytes));
    let trade = ["ACROSS", &home, "CALL", "EVAL_RO", count, "1", &key];
    world.say_words(client, &trade.map(str::as_bytes));
    world.run_for(SECOND * 20);
    match world.heard(client) {
        [_, _, Reply::Integer(1), Reply::Integer(100)] => {}
        replies => Promise::RightAnswers.fail(format!("a trade has lost pages: {replies:?}")),
    }
}

/// The players' keys, and the time for their `ONCE`.
pub fn purses_and_time(world: &mut World) -> (Vec<String>, String) {
    let tags = world
        .workload
        .keys
        .iter()
        .filter_map(|it| it.name.split_inclusive('}').next());
    let purses = Vec::from_iter(
        BTreeSet::from_iter(tags)
            .into_iter()
            .take(PLAYERS)
            .map(|it| format!("{it}purse")),
    );
    let clock = world.listen(0, "TIME");
    world.run_for(SECOND / 10);
    let [Reply::Array(time)] = world.heard(clock) else {
        panic!("no time")
    };
    let Reply::Bulk(seconds) = &time[0] else {
        panic!("no time")
    };
    let sent_ms = format!("{}000", String::from_utf8_lossy(seconds));
    (purses, sent_ms)
}

/// Each call lets them pay for so many ticks, and returns how often each has paid.
fn payers(purses: &[String], sent_ms: &str) -> impl FnMut(&mut World, u32) -> [i64; 4] {
    let mut payers: [Payer; 4] = Default::default();
    move |world, ticks| {
        for _ in 0..ticks {
            (0..)
                .zip(&mut payers)
                .for_each(|(name, it)| it.act(world, name, purses, sent_ms));
            world.run_for(TICK);
        }
        payers.each_ref().map(|it| it.paid)
    }
}

#[test]
fn trades_go_on_while_the_link_between_two_masters_is_cut() {
    play_with(setup, link_between_two_masters_is_cut);
}

/// Every payer also reads all purses, so none may stay locked.
pub fn link_between_two_masters_is_cut(world: &mut World) {
    let (purses, sent_ms) = purses_and_time(world);
    let mut run = payers(&purses, &sent_ms);
    let owners = purses
        .iter()
        .filter_map(|it| world.observer.owner(Slot::of(it.as_bytes())));
    let owners = Vec::from_iter(BTreeSet::from_iter(owners));
    let ways = [(owners[0], owners[1]), (owners[1], owners[0])];
    let cut = [&ways[..], &ways[..1], &ways[1..]][world.setup.seed as usize % 3].to_vec();
    let cut_links = |world: &mut World| -> usize {
        let nodes = world.operator().status().unwrap().nodes;
        nodes
            .iter()
            .filter_map(|it| Some(it.health?.cut_links))
            .sum()
    };
    let mut before = run(world, 100);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        cut.contains(&(it.from, it.to))
    });
    for _ in 0..3 {
        let mut counts = (0..(2 * SECOND).div_duration_f32(TICK) as u32).map(|_| run(world, 1));
        let after = counts.find(|after| before.iter().zip(after).all(|(old, &new)| new >= old + 3));
        before = after.unwrap_or_else(|| Promise::Recovery.fail("a cut link stops trades for 2 s"));
    }
    world.run_for(2 * SECOND);
    assert_eq!(cut_links(world), 2);
    world.heal_network();
    run(world, TICKS_PER_ROUND / 6);
    world.run_for(2 * SECOND);
    assert_eq!(cut_links(world), 0);
}

pub fn four_machines(seed: u64) -> Setup {
    Setup {
        segment_bytes: 16 << 10,
        memory_bytes: 4 << 20,
        ..Setup::plain(seed, 4)
    }
}

#[test]
fn all_keys_of_trades_can_be_read_while_writes_are_refused() {
    play_with(four_machines, one_of_four_machines_fails);
}

/// Afterwards the payers repeat their requests, and find that each has run once.
pub fn one_of_four_machines_fails(world: &mut World) {
    let (purses, sent_ms) = purses_and_time(world);
    let mut run = payers(&purses, &sent_ms);
    for round in 0..3 {
        let ticks = world.rng.u32(100..200);
        run(world, ticks);
        let victim = world.rng.usize(..4);
        world.kill(victim);
        run(world, 20);
        world.run_for(SECOND * 2);
        let shown = read_purses(world, &purses);
        // No recovery may find the writes that were dropped.
        if round == 1 {
            world.kill((victim + 1) % 4);
            world.start((victim + 1) % 4);
        }
        world.start(victim);
        world.operator().demand_recovery(false);
        if read_purses(world, &purses) != shown {
            Promise::RightAnswers.fail("a write that reads had passed has come back");
        }
    }
    run(world, 400);
}

/// Also reads them in the ways that wait for more than one key.
fn read_purses(world: &mut World, purses: &[String]) -> Vec<i64> {
    let mut read = |key: &str, command: String| {
        let owner = world.observer.owner(Slot::of(key.as_bytes()));
        let client = world.listen(owner.expect("the slot is served"), &command);
        world.run_until(SECOND / 4, |it| !it.heard(client).is_empty());
        let reply = world.heard(client).first();
        (reply.and_then(sum))
            .unwrap_or_else(|| Promise::Recovery.fail(format!("{command} got {reply:?}")))
    };
    let (mut coins, mut totals) = (Vec::new(), Vec::new());
    for key in purses {
        let (home, all) = (Slot::of(key.as_bytes()), purses.join(" "));
        coins.push(read(key, format!("GET {key}")));
        totals.push(read(key, format!("ACROSS {home} CALL MGET {all}")));
        read(key, "DBSIZE".into());
    }
    if coins.iter().sum::<i64>() != 0 || totals.iter().any(|&it| it != 0) {
        Promise::RightAnswers.fail(format!("half of a trade shows: {coins:?} {totals:?}"));
    }
    coins
}

pub fn players_pay_each_other_amid_faults(world: &mut World) {
    let (purses, sent_ms) = purses_and_time(world);
    let mut run = payers(&purses, &sent_ms);
    for _ in 0..ROUNDS {
        let slot = Slot::of(purses[world.rng.usize(..PLAYERS)].as_bytes());
        let Some(victim) = world.observer.owner(slot) else {
            continue;
        };
        let fate = [
            Fate::Lost,
            Fate::Delayed(SECOND / 25),
            Fate::Repeated(SECOND / 10),
        ][world.rng.usize(..3)];
        world.obstruct_some(12, fate, SECOND / 4, |it| {
            matches!(it.message, Message::Node(ToNode::Trade(_)))
        });
        run(world, TICKS_PER_ROUND / 4);
        match world.rng.u8(..5) {
            0 => world.isolate(&[victim], SECOND / 2),
            1 => world.stop(victim),
            2 => world.kill(victim),
            // It goes on trading for a while, and none of that is saved.
            _ => {
                world.obstruct(Fate::Lost, SECOND / 100, move |it| {
                    it.from == victim && matches!(it.message, Message::Backup(_))
                });
                run(world, 16);
                world.kill(victim);
            }
        }
        run(world, TICKS_PER_ROUND / 2);
        if !world.is_running(victim) {
            world.start(victim);
        }
        run(world, TICKS_PER_ROUND / 4);
    }
    world.end_faults();
    let (before, after) = (run(world, TICKS_PER_ROUND), run(world, TICKS_PER_ROUND));
    if before
        .iter()
        .zip(after)
        .any(|(before, after)| after < before + 8)
    {
        Promise::Recovery.fail(format!(
            "some client's trades do not get through: {before:?} {after:?}"
        ));
    }
}

impl Payer {
    fn act(&mut self, world: &mut World, name: usize, purses: &[String], sent_ms: &str) {
        if let (Some(waited), Some((listener, _, count))) = (&mut self.waited, &mut self.line) {
            *waited += 1;
            match world.heard(*listener).get(*count).cloned() {
                Some(reply) => {
                    *count += 1;
                    self.judge(reply);
                }
                None if *waited < 600 && !world.was_hung_up_on(*listener) => return,
                None => self.line = None,
            }
            self.waited = None;
            return;
        }
        if self.words.is_empty() {
            let [from, to] = [(); 2].map(|()| &*purses[world.rng.usize(..PLAYERS)]);
            let (home, counter) = (
                &Slot::of(from.as_bytes()).to_string(),
                &format!("{}count", purses[name]),
            );
            let (client, seq) = (&format!("payer{name}"), &(self.paid + 1).to_string());
            let all = purses.iter().map(String::as_str);
            let words = match self.step % 3 {
                0 => {
                    let once = ["ONCE", client, seq, "EARLIER", sent_ms];
                    [
                        &once[..],
                        &[
                            "ACROSS", home, "CALL", "EVAL", PAY, "3", from, to, counter, seq,
                        ],
                    ]
                    .concat()
                }
                1 => vec!["GET", counter],
                _ if self.paid % 8 > 0 => ["ACROSS", home, "CALL", "MGET"]
                    .into_iter()
                    .chain(all)
                    .collect(),
                _ => ["ACROSS", home, "CALL", "EVAL_RO", SUM_OF_BOARDS, "6"]
                    .into_iter()
                    .chain(all)
                    .collect(),
            };
            self.words = words.into_iter().map(String::from).collect();
        }
        let slot = match self.words.iter().position(|it| it == "ACROSS") {
            Some(at) => Slot::at(self.words[at + 1].parse().expect("a slot")),
            None => Slot::of(self.words[1].as_bytes()),
        };
        let Some(owner) = world
            .observer
            .owner(slot)
            .filter(|&it| world.is_running(it))
        else {
            return;
        };
        if let Some((listener, ..)) = self.line.take_if(|it| it.1 != owner) {
            world.hang_up(listener);
        }
        let (listener, ..) = *self
            .line
            .get_or_insert_with(|| (world.listen(owner, "PING"), owner, 1));
        world.say_words(
            listener,
            &Vec::from_iter(self.words.iter().map(|it| it.as_bytes())),
        );
        self.waited = Some(0);
    }

    fn judge(&mut self, reply: Reply) {
        if ["MOVED", "TRYAGAIN", "UNAVAILABLE"]
            .iter()
            .any(|it| reply.is_error(it))
        {
            return;
        }
        let wanted = if self.step % 3 == 2 {
            0
        } else {
            self.paid + i64::from(self.step.is_multiple_of(3))
        };
        if sum(&reply) != Some(wanted) {
            Promise::RightAnswers.fail(format!("{:?} got {reply:?}, and not {wanted}", self.words));
        }
        self.paid += i64::from(self.step.is_multiple_of(3));
        (self.step, self.words) = (self.step + 1, Vec::new());
    }
}

fn sum(reply: &Reply) -> Option<i64> {
    match reply {
        Reply::Nil => Some(0),
        Reply::Integer(number) => Some(*number),
        Reply::Bulk(digits) => str::from_utf8(digits).ok()?.parse().ok(),
        Reply::Array(parts) => parts.iter().map(sum).sum(),
        _ => None,
    }
}
