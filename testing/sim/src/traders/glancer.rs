//! Reads across slots without locks, and judges the answers as a proxy does (rule: glances-share-an-instant).
//!
//! It asks one slot after another, which leaves trades far more time to come between than a proxy would.

use super::Market;
use super::deal::{REGISTERS, name_of, number, words};
use super::line::{Asker, Question, Socket};
use crate::clients::Reply;
use crate::world::context::Context;
use scatterback_history::Transaction;
use std::collections::BTreeMap;

/// What each log had saved by its last reply under each version of the map.
type Saved = BTreeMap<(i64, i64), i64>;

#[derive(Default)]
pub(super) struct Glancer {
    saved: Saved,
    /// That as it was when this read began.
    saved_before: Saved,
    read: Transaction,
    /// The positions of the slots that are yet to be asked. The next is last.
    unasked: Vec<usize>,
}

impl Asker for Glancer {
    fn next(&mut self, cx: &mut Context, market: &mut Market) -> Option<Question> {
        if self.unasked.is_empty() {
            self.unasked.extend(0..market.slots.len());
            cx.rng.shuffle(&mut self.unasked);
            self.unasked.truncate(2);
            (self.saved_before, self.read) = (self.saved.clone(), Transaction::default());
            self.read.sent = cx.now.0;
        }
        let &position = self.unasked.last().filter(|_| !market.is_closing)?;
        let [one, other] = [0, 1].map(|it| name_of(&market.slots, position * REGISTERS + it));
        Some(Question {
            slot: market.slots[position],
            commands: vec![words(&format!("ACROSS 0 GLANCE MGET {one} {other}"))],
            socket: Socket::Any,
        })
    }

    fn take(&mut self, cx: &mut Context, market: &mut Market, reply: Option<Reply>) {
        let Some(reply) = reply.filter(|it| it.error().is_none()) else {
            return self.unasked.clear();
        };
        match self.note(&reply) {
            None => market.complain(format!("GLANCE got {reply:?}")),
            Some(false) => self.unasked.clear(),
            Some(true) if self.unasked.is_empty() => {
                self.read.answered = Some(cx.now.0);
                market.history.push(self.read.clone());
            }
            Some(true) => {}
        }
    }
}

impl Glancer {
    /// Returns whether the keys are unchanged. None if the reply makes no sense.
    fn note(&mut self, reply: &Reply) -> Option<bool> {
        use Reply::{Array, Integer};
        let Array(parts) = reply else { return None };
        let [
            Array(ref one),
            Array(ref other),
            Integer(log),
            Integer(version),
            Integer(newest),
            Integer(saved),
        ] = parts[..]
        else {
            return None;
        };
        for (register, value) in (self.unasked.pop()? * REGISTERS..).zip([one, other]) {
            self.read.reads.push((register, number(value.first()?)?));
        }
        self.saved.insert((log, version), saved);
        Some(Some(&newest) <= self.saved_before.get(&(log, version)))
    }
}
