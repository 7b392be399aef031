//! Clients that write keys, and subscribers to the keyspace notifications of that (rule: events-are-whole-or-closed).
//!
//! An event does not say which write it is of. So each write counts a key up, and sets a short-lived *marker* whose
//! name has the count and the write's number.

use super::{Lines, say};
use crate::clients::Surroundings;
use crate::dice::Dice;
use crate::failure::Promise;
use scatterback_protocol::{Slot, Time};
use scatterback_pubsub::Scope;
use scatterback_resp::frames;
use std::collections::{BTreeMap, BTreeSet};

pub const SETTING: &str = "CONFIG SET notify-keyspace-events E$x";
pub const TOPICS: [(Scope, &str); 3] = [
    (Scope::Channel, "__keyevent@0__:incrby"),
    (Scope::Channel, "__keyevent@0__:set"),
    (Scope::Pattern, "__keyevent@*:expired"),
];
const KEYS: [&str; 4] = ["{seen0}", "{seen1}", "{seen2}", "{seen3}"];
const SCRIPT: &str = "local counts = {} for i, key in ipairs(KEYS) do counts[i] = redis.call('INCR', key) \
    redis.call('SET', key .. ':' .. counts[i] .. ':' .. ARGV[1], '', 'PX', ARGV[2]) end return counts";

#[derive(Default)]
pub struct Onlookers {
    /// Each with its socket, and the write that it waits for.
    writers: Vec<Option<(usize, usize)>>,
    /// Each with its socket, when it has asked, and its ear.
    subscribers: Vec<Option<(usize, Time, Option<usize>)>>,
    /// The keys of each, and when it was sent.
    writes: Vec<(Vec<usize>, Time)>,
    /// For each key and count, the write that its client or a subscriber has been shown.
    shown: BTreeMap<(usize, u64), usize>,
    ears: Vec<Ear>,
}

/// One client's subscriptions, from their confirmation until it is closed.
#[derive(Default)]
struct Ear {
    since: Time,
    is_closed: bool,
    /// For each key, the counts of its markers, and whether it has been counted up since the last.
    keys: BTreeMap<usize, (BTreeSet<u64>, bool)>,
    expired: BTreeSet<(usize, u64)>,
}

fn fail(why: String) -> ! {
    Promise::RightAnswers.fail(why)
}

impl Onlookers {
    pub fn start(&mut self) {
        (self.writers, self.subscribers) = (vec![None; 5], vec![None; 4]);
    }

    pub fn act(&mut self, around: &mut Surroundings, lines: &mut Lines, is_calm: bool) {
        let (now, patience) = (around.cx.now, around.cx.timeout() * 8);
        for index in 0..self.writers.len() {
            match self.writers[index] {
                None if !is_calm && around.cx.rng.one_in(3) => self.write(index, around, lines),
                Some((socket, write)) if now - self.writes[write].1 > patience => {
                    lines.close(around, socket);
                    self.writers[index] = None;
                }
                _ => {}
            }
        }
        for subscriber in &mut self.subscribers {
            match *subscriber {
                None if around.cx.rng.one_in(10) => {
                    let node = around.cx.rng.usize(..around.cx.setup.nodes);
                    let socket = lines.open(around, node);
                    say(around, socket, &["PSUBSCRIBE", "__keyevent@0__:*"]);
                    *subscriber = Some((socket, now, None));
                }
                Some((socket, since, None)) if now - since > patience => {
                    lines.close(around, socket);
                    *subscriber = None;
                }
                _ => {}
            }
        }
    }

    /// Of one key, or as a trade of two that may join a convoy.
    fn write(&mut self, index: usize, around: &mut Surroundings, lines: &mut Lines) {
        let mut keys = Vec::from_iter(0..KEYS.len());
        around.cx.rng.shuffle(&mut keys);
        keys.truncate(around.cx.rng.usize(1..=2));
        let is_convoy = keys.len() > 1 && around.cx.rng.bool();
        let home = Slot::of(KEYS[if is_convoy { 0 } else { keys[0] }].as_bytes());
        let Some(node) = around.cx.observer.owner(home) else {
            return;
        };
        let life_ms = 1 + around.cx.rng.up_to(around.cx.timeout() * 2).as_millis() as usize;
        let numbers = [home.index(), keys.len(), self.writes.len(), life_ms];
        let [home, count, number, life_ms] = &numbers.map(|it| it.to_string());
        let mut words = match (keys.len(), is_convoy) {
            (1, _) => vec![],
            (_, false) => vec!["ACROSS", home, "CALL"],
            (_, true) => vec!["ACROSS", home, "JOINING", "CALL"],
        };
        words.extend(["EVAL", SCRIPT, count]);
        words.extend(keys.iter().map(|&it| KEYS[it]).chain([&**number, life_ms]));
        let socket = lines.open(around, node);
        say(around, socket, &words);
        self.writers[index] = Some((socket, self.writes.len()));
        self.writes.push((keys, around.cx.now));
    }

    pub fn receive(
        &mut self,
        (around, lines): (&mut Surroundings, &mut Lines),
        socket: usize,
        frame: Option<&[u8]>,
    ) {
        let items = Vec::from_iter(frame.and_then(frames::items).into_iter().flatten());
        let mut writers = self.writers.iter_mut();
        if let Some((_, write)) = writers.find_map(|it| it.take_if(|it| it.0 == socket)) {
            let counts = items.iter().filter_map(|it| frames::integer(it));
            for (key, count) in self.writes[write].0.clone().into_iter().zip(counts) {
                self.show((key, count as u64), write);
            }
            return lines.close(around, socket);
        }
        let is_its = |it: &Option<(usize, _, _)>| it.is_some_and(|it| it.0 == socket);
        let Some(index) = self.subscribers.iter().position(is_its) else {
            return;
        };
        let (_, since, ear) = self.subscribers[index].expect("it was found");
        match (items.first().and_then(|it| frames::string(it)), ear) {
            (Some(b"pong"), _) => {}
            (Some(b"pmessage"), Some(ear)) => self.hear(ear, &items),
            (Some(b"psubscribe"), None) => {
                self.subscribers[index] = Some((socket, since, Some(self.open(around.cx.now))))
            }
            _ => {
                lines.close(around, socket);
                ear.into_iter().for_each(|it| self.close(it));
                self.subscribers[index] = None;
            }
        }
    }

    /// That shows whether their machines have lost power since.
    pub fn ping(&self, around: &mut Surroundings) {
        (self.subscribers.iter().flatten()).for_each(|it| say(around, it.0, &["PING"]));
    }

    pub fn open(&mut self, since: Time) -> usize {
        tracing::debug!("onlooker {} has subscribed", self.ears.len());
        self.ears.push(Ear {
            since,
            ..Ear::default()
        });
        self.ears.len() - 1
    }

    pub fn close(&mut self, ear: usize) {
        tracing::debug!("onlooker {ear} is closed");
        self.ears[ear].is_closed = true;
    }

    /// Only a write that is never saved can leave its count to another.
    fn show(&mut self, count: (usize, u64), write: usize) {
        let known = *self.shown.entry(count).or_insert(write);
        if known != write {
            fail(format!(
                "writes {known} and {write} were both shown as {count:?}"
            ));
        }
    }

    /// `items` are those of a push, which end with the channel and the key.
    pub fn hear(&mut self, number: usize, items: &[&[u8]]) {
        let text = |back: usize| {
            let bytes = frames::string(items[items.len() - back]).expect("a string");
            String::from_utf8_lossy(bytes).into_owned()
        };
        let (channel, name) = (text(2), text(1));
        let mut parts = name.split(':');
        let Some(key) = parts
            .next()
            .and_then(|it| KEYS.iter().position(|key| *key == it))
        else {
            return;
        };
        tracing::debug!("onlooker {number} hears {channel} {name}");
        let [count, write] = [(); 2].map(|()| parts.next().map_or(0, |it| it.parse().unwrap()));
        if count > 0 {
            self.show((key, count), write as usize);
        }
        let ear = &mut self.ears[number];
        let (counts, is_counted) = ear.keys.entry(key).or_default();
        let is_in_order = match channel.rsplit(':').next() {
            Some("incrby") => return *is_counted = true,
            // Only a gap, for which it is yet to be closed, can have taken the count's event.
            Some("set") => {
                (std::mem::take(is_counted) || counts.last().is_none_or(|it| it + 1 < count))
                    && counts.last() < Some(&count)
                    && !ear.expired.contains(&(key, count))
                    && counts.insert(count)
            }
            _ => ear.expired.insert((key, count)),
        };
        if !is_in_order {
            fail(format!(
                "onlooker {number} has heard {channel} {name} twice or out of order"
            ));
        }
    }

    /// An event that a subscriber which is still open has yet to get.
    pub fn first_missing(&self) -> Option<String> {
        let mut open = self.ears.iter().enumerate().filter(|it| !it.1.is_closed);
        open.find_map(|(number, ear)| {
            self.shown.iter().find_map(|(&(key, count), &write)| {
                let counts = ear.keys.get(&key).map(|it| &it.0);
                let has_earlier = counts
                    .and_then(BTreeSet::first)
                    .is_some_and(|&it| it <= count);
                let lacks = match has_earlier || ear.since < self.writes[write].1 {
                    true if !counts.is_some_and(|it| it.contains(&count)) => "set",
                    true if !ear.expired.contains(&(key, count)) => "expired",
                    _ => return None,
                };
                let key = KEYS[key];
                Some(format!(
                    "onlooker {number} is open, and lacks {lacks} {key}:{count}:{write}"
                ))
            })
        })
    }

    /// How many events of markers have been heard.
    pub fn heard(&self) -> usize {
        let keys = self.ears.iter().flat_map(|it| it.keys.values());
        keys.map(|it| it.0.len()).sum()
    }
}
