//! Every write appends its number to a key, so a key's last value shows which writes ran, and in which
//! order.

use crate::failure::Promise;
use scatterback_protocol::{Slot, Time};
use std::collections::BTreeMap;

/// A key takes no more writes than this, so that its value stays small.
const WRITES_MAX: usize = 48;

#[derive(Default)]
pub(super) struct Ledger {
    pub keys: Vec<Key>,
    pub writes: Vec<Write>,
    /// An operator has accepted a loss, so keys that have traded may be withheld.
    pub has_loss: bool,
    /// The key that each application now writes in each slot. Without one, all share it.
    current: BTreeMap<(Option<usize>, Slot), usize>,
}

pub(super) struct Key {
    pub name: String,
    pub slot: Slot,
    writes: usize,
    /// As it was last read.
    pub value: Vec<u8>,
    /// The numbers of its writes that clients know to have run.
    pub known: Vec<usize>,
    /// So many of those had run when an operator accepted a loss in its slot.
    pub forfeited: usize,
}

impl Key {
    fn order(&self) -> Vec<usize> {
        let text = String::from_utf8_lossy(&self.value);
        let numbers = text.split_terminator(',').map(str::parse::<usize>);
        Vec::from_iter(numbers.map(|it| it.expect("only numbers are appended")))
    }

    /// So many writes were `known` when the read reached its proxy.
    pub fn note_read(&mut self, value: &[u8], known: usize) {
        self.value = value.to_vec();
        let order = self.order();
        if let Some(number) = self.known[..known]
            .iter()
            .skip(self.forfeited)
            .find(|it| !order.contains(it))
        {
            Promise::RightAnswers.fail(format!(
                "a later read of {} lacks write {number}",
                self.name
            ));
        }
    }
}

#[derive(Debug)]
pub(super) struct Write {
    pub key: usize,
    /// A trade also appends to this key of another slot.
    pub far_key: Option<usize>,
    pub application: usize,
    pub proxy: usize,
    pub connection: u64,
    pub sent: Time,
    /// Its pipeline has filled the socket.
    pub is_of_loader: bool,
    /// The proxy's answer, whether or not the client was still there.
    pub answer: Answer,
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
                known: Vec::new(),
                forfeited: 0,
            });
        }
        keys[*current].writes += 1;
        *current
    }

    pub fn shared_key(&mut self, slot: Slot) -> usize {
        let current = self.current.get(&(None, slot)).copied();
        current.unwrap_or_else(|| self.key_for(None, slot))
    }

    pub fn check(&self) {
        let mut runs = vec![[0; 2]; self.writes.len()];
        for (index, key) in self.keys.iter().enumerate() {
            let order = key.order();
            for (position, &number) in order.iter().enumerate() {
                runs[number][usize::from(self.writes[number].key != index)] += 1;
                (order[..position].iter()).for_each(|&ahead| self.check_pair(index, ahead, number));
            }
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
            // A loader's close cannot be dated, so it may be misjudged after a long silence.
            if write.answer == Answer::Late
                && !(write.is_of_loader && write.end != End::Open)
                && !matches!(write.end, End::GaveUp(_) | End::Other)
            {
                Promise::Recovery.fail(format!("a healthy client's write is refused: {write:?}"));
            }
        }
    }

    /// The write `ahead` has run before the one `behind`.
    fn check_pair(&self, key: usize, ahead: usize, behind: usize) {
        let (newer, older) = (&self.writes[ahead], &self.writes[behind]);
        if ahead < behind || newer.application != older.application {
            return;
        }
        let is_settled = older.answer != Answer::InDoubt;
        let broken = match older.end {
            _ if newer.connection == older.connection => is_settled.then_some("its connection's"),
            End::GaveUp(at) => (newer.sent >= at).then_some("its client's"),
            // A trade's place among the writes to its other slots is kept by the session, which is not simulated.
            End::ClosedAtOnce if newer.key != key || older.key != key => None,
            End::ClosedAtOnce if newer.proxy == older.proxy => is_settled.then_some("its proxy's"),
            _ => None,
        };
        if let Some(whose) = broken {
            Promise::RightAnswers.fail(format!(
                "write {behind} ran after {whose} later write {ahead} (rule: no-late-writes): {older:?}, {newer:?}"
            ));
        }
    }
}
