//! Every write appends its number to a key, so a key's last value shows which writes ran, and in which
//! order. Some do so by replacing the whole value.

use crate::failure::Promise;
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::{Slot, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A key takes no more writes than this, so that its value stays small.
const WRITES_MAX: usize = 48;

#[derive(Default)]
pub(super) struct Ledger {
    pub keys: Vec<Key>,
    pub writes: Vec<Write>,
    /// The cluster has begun below feature level 9.
    pub has_old_level: bool,
    /// When each proxy has learnt the cluster's clock.
    pub dated_from: BTreeMap<usize, Time>,
    /// The most by which the proxies' readings of that clock have differed, from each other or from their last.
    pub clock_error: Duration,
    /// The widest margin that any node has allowed for the clocks, from each of these times on.
    margins: Vec<(Time, Duration)>,
    offsets: BTreeMap<usize, u64>,
    /// The key that each application now writes in each slot. Without one, all share it.
    current: BTreeMap<(Option<usize>, Slot), usize>,
}

pub(super) struct Key {
    pub name: String,
    pub slot: Slot,
    writes: usize,
    /// As it was last read.
    pub value: Vec<u8>,
}

#[derive(Debug)]
pub(super) struct Write {
    pub key: usize,
    /// A trade also appends to this key of another slot.
    pub far_key: Option<usize>,
    /// Otherwise it only adds.
    pub replaces: bool,
    pub proxy: usize,
    pub connection: u64,
    pub sent: Time,
    /// Its date may be so much too early.
    pub earliness: Duration,
    /// Its pipeline has filled the socket.
    pub is_of_loader: bool,
    /// The proxy's answer, whether or not the client was still there.
    pub answer: Answer,
    pub answered: Time,
    /// How its client had ended the connection by then.
    pub end: End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// The proxy never took it.
    None,
    Done,
    NoEffect,
    Late,
    InDoubt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    Open,
    /// Straight after its last request, with room for the close in the socket.
    ClosedAtOnce,
    HalfClosedAtOnce,
    /// It closed at this time, after a wait that is long enough for the promise.
    GaveUp(Time),
    /// In a way for which nothing is promised.
    Other,
}

impl Ledger {
    /// Returns the key for one more write.
    pub fn key_for(&mut self, owner: Option<usize>, slot: Slot) -> usize {
        let keys = &mut self.keys;
        let current = self.current.entry((owner, slot)).or_insert(keys.len());
        if keys.get(*current).is_none_or(|it| it.writes == WRITES_MAX) {
            *current = keys.len();
            keys.push(Key {
                name: format!("{}-proxied-{current}", slot.some_key()),
                slot,
                writes: 0,
                value: Vec::new(),
            });
        }
        keys[*current].writes += 1;
        *current
    }

    /// Unless the dates of all entries could be had all along, a write may be left out for one that its master cannot rule out.
    /// After a master's hidden pause, or with clocks that differ, so it may for one that is up to the `leeway` earlier, or within the
    /// nodes' margin. Nothing excuses a confirmed write that is undone.
    pub fn check(&self, has_dates: bool, leeway: Duration) {
        let mut runs = vec![[0; 2]; self.writes.len()];
        let mut orders = Vec::new();
        for (index, key) in self.keys.iter().enumerate() {
            let text = String::from_utf8_lossy(&key.value);
            let numbers = text.split_terminator(',').map(str::parse::<usize>);
            let order = Vec::from_iter(numbers.map(|it| it.expect("only numbers are appended")));
            for (position, &number) in order.iter().enumerate() {
                runs[number][usize::from(self.writes[number].key != index)] += 1;
                (order[..position].iter()).for_each(|&ahead| self.check_pair(ahead, number));
            }
            orders.push(order);
        }
        for (number, (write, [runs, far_runs])) in self.writes.iter().zip(runs).enumerate() {
            let allowed = match write.answer {
                Answer::Done => 1..=1,
                Answer::InDoubt => 0..=1,
                Answer::None | Answer::NoEffect | Answer::Late => 0..=0,
            };
            if !allowed.contains(&runs) || write.far_key.is_some() && far_runs != runs {
                Promise::RightAnswers.fail(format!(
                    "write {number} ran {runs} and {far_runs} times: {write:?}"
                ));
            }
            let keys = [write.key].into_iter().chain(write.far_key);
            let mut others = keys.flat_map(|it| &orders[it]).map(|&it| &self.writes[it]);
            let leeway = leeway.saturating_add(self.margin_for(write));
            let is_excused = write.end != End::Open
                && (!has_dates
                    || !self.was_dated(write.proxy, write.sent)
                    || others.any(|it| it.may_be_rival_of(write, leeway)));
            if write.answer == Answer::Late && !is_excused {
                Promise::Recovery.fail(format!(
                    "write {number} is left out for no later one (rule: no-late-writes): {write:?}"
                ));
            }
        }
    }

    /// The proxy's reading of the cluster's clock is so far ahead of the true time.
    pub fn note_offset(&mut self, proxy: usize, offset: u64) {
        let errors = (self.offsets.values()).map(|it| Duration::from_nanos(it.abs_diff(offset)));
        // A larger one is a step of the clock, or a doubt that the proxy knows of.
        let errors = errors.filter(|&it| it <= GRACE);
        self.clock_error = errors.fold(self.clock_error, Duration::max);
        self.offsets.insert(proxy, offset);
    }

    pub fn note_margin(&mut self, margin: Duration, now: Time) {
        if self.margins.last().is_none_or(|it| it.1 != margin) {
            self.margins.push((now, margin));
        }
    }

    /// Its door has had the earliest time of some nodes, and its master has judged by the latest of its own.
    fn margin_for(&self, write: &Write) -> Duration {
        let [first, last] =
            [write.sent, write.answered].map(|at| self.margins.partition_point(|it| it.0 <= at));
        let during = self.margins[first.saturating_sub(1)..last].iter();
        during
            .map(|it| it.1)
            .max()
            .unwrap_or_default()
            .saturating_mul(2)
    }

    /// Whether the proxy has yet to answer a write from before it knew the cluster's clock.
    pub fn has_undated(&self, proxy: usize) -> bool {
        let mut early = (self.writes.iter()).take_while(|it| !self.was_dated(proxy, it.sent));
        early.any(|it| it.proxy == proxy && it.answer == Answer::None)
    }

    fn was_dated(&self, proxy: usize, at: Time) -> bool {
        self.dated_from.get(&proxy).is_some_and(|&it| it < at)
    }

    /// The write `ahead` has run before the one `behind`.
    fn check_pair(&self, ahead: usize, behind: usize) {
        let (newer, older) = (&self.writes[ahead], &self.writes[behind]);
        if ahead < behind {
            return;
        }
        let is_settled = older.answer != Answer::InDoubt;
        let is_dated = !self.has_old_level || self.was_dated(older.proxy, older.sent);
        let (closed, leeway) = match older.end {
            End::GaveUp(at) => (at, Duration::ZERO),
            End::ClosedAtOnce if newer.replaces && newer.proxy != older.proxy => {
                (older.sent, Duration::ZERO)
            }
            // Of two writes that one proxy takes at the same instant, neither is the later.
            End::ClosedAtOnce if newer.replaces => (older.sent, Duration::from_nanos(1)),
            // In this time only an overwrite makes it late (pair B).
            End::ClosedAtOnce => (older.sent, GRACE),
            _ => (Time::NEVER, Duration::ZERO),
        };
        let is_in_one_line =
            newer.proxy == older.proxy && (older.end == End::ClosedAtOnce || !older.is_of_loader);
        let broken = match () {
            () if newer.connection == older.connection => is_settled.then_some("its connection's"),
            () if is_in_one_line && is_settled && newer.sent > closed => Some("its proxy's"),
            () if newer.sent < closed + leeway => None,
            // Without dates, such a write runs at a new owner, and such an addition wherever the overwrite is forgotten.
            () if older.end == End::ClosedAtOnce && !is_dated => None,
            () => (newer.replaces || older.replaces).then_some("another client's"),
        };
        if let Some(whose) = broken {
            Promise::RightAnswers.fail(format!(
                "write {behind} ran after {whose} later write {ahead} (rule: no-late-writes): {older:?}, {newer:?}"
            ));
        }
    }
}

impl Write {
    /// For one that has run on a key of the other. A full socket hides when its input was sent.
    fn may_be_rival_of(&self, other: &Write, leeway: Duration) -> bool {
        let is_later = other.sent - self.answered <= leeway.saturating_add(other.earliness)
            || self.answer == Answer::InDoubt;
        (self.replaces || other.replaces)
            && (is_later && self.connection != other.connection || other.is_of_loader)
    }
}
