//! Keeps the requests behind a refused one from overtaking it (rule: refusals-are-not-overtaken).
//!
//! Client libraries send a refused request again by themselves, and some send its whole batch. So what a
//! client has sent before it can have seen the refusal is refused too, if it is for the same slot. After
//! `-TRYAGAIN`, so is any write. A client that has sent `CLIENT NO-HOLD ON` keeps its own order.
//!
//! Some libraries send each command that got `-TRYAGAIN` through a random node. So of those whose order
//! matters, only a slot's first gets that error.

use crate::outcome::{Outcome, Stop};
use scatterback_protocol::Slot;
use std::collections::BTreeMap;

/// The errors that say that the same request may succeed later. `-OOM` is not among them, since no library
/// retries it, and a full node must go on serving reads and deletions.
const CODES: [&str; 3] = ["MOVED ", TRY_AGAIN, "UNAVAILABLE "];
const TRY_AGAIN: &str = "TRYAGAIN ";
const BEHIND: &str = "UNAVAILABLE an earlier command for this slot was refused, and must go first";

#[derive(Default)]
pub struct Refusals {
    /// Each slot's first error, and whether any of its refused requests may write.
    by_slot: BTreeMap<Slot, (Box<str>, bool)>,
    /// The first `-TRYAGAIN`.
    of_writes: Option<Box<str>>,
    /// They stand for the requests that begin before this offset of the input.
    pub input_end: usize,
    /// The client has seen them all once its replies are sent up to this offset.
    pub output_end: usize,
    /// All that it sent before that has been read, so `input_end` is final.
    pub is_read_up: bool,
}

impl Refusals {
    pub fn are_needed_after(error: &str) -> bool {
        CODES.iter().any(|code| error.starts_with(code))
    }

    /// Returns the error that the request is to get.
    pub fn add<'a>(&mut self, slot: Option<Slot>, may_write: bool, error: &'a str) -> &'a str {
        let is_try_again = error.starts_with(TRY_AGAIN);
        if is_try_again {
            self.of_writes.get_or_insert_with(|| error.into());
        }
        let Some(slot) = slot else { return error };
        let is_first = !self.by_slot.contains_key(&slot);
        let (_, has_write) = self.by_slot.entry(slot).or_insert((error.into(), false));
        *has_write |= may_write;
        if is_try_again && *has_write && !is_first {
            BEHIND
        } else {
            error
        }
    }

    pub fn admit(&self, slot: Slot) -> Outcome {
        repeat(self.by_slot.get(&slot).map(|it| &*it.0))
    }

    pub fn admit_write(&self) -> Outcome {
        repeat(self.of_writes.as_deref())
    }
}

fn repeat(error: Option<&str>) -> Outcome {
    error.map_or(Ok(()), |it| Err(Stop::Refused(it.to_owned().into())))
}
