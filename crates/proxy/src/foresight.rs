//! Finds the writes in the input that a client has left by hanging up, long before their turn comes.

use crate::clients::Charge;
use crate::machine::Keys;
use crate::pipeline::Pipeline;
use scatterback_resp::parser::{Parsed, Parser};
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use scatterback_spec::{Command as Entry, Keys as Shape, Trait};
use smallvec::SmallVec;
use std::rc::Rc;
use tokio::task::yield_now;

/// Each turn of the proxy gives the search about a millisecond.
const REQUESTS_A_TURN: u64 = 2048;
const BYTES_A_TURN: usize = 512 << 10;
const BYTES_ALWAYS_ALLOWED: usize = 4 << 10;

/// What a command may change in one slot. Without a slot, that is any key at all.
pub type Change = (Option<Slot>, Keys);

/// A copy of all that a session has yet to take.
pub struct Foresight {
    pub input: Vec<u8>,
    pub parser: Parser,
    /// How many requests have come before.
    pub request: u64,
    /// Those of the transaction that is open.
    pub queued: Vec<Change>,
    /// Otherwise it looks only for a login, behind which the input is looked through anew.
    pub may_write: bool,
}

pub fn changes_of(entry: &Entry, args: Args, note: &mut dyn FnMut(Change)) {
    if entry.keys == Shape::Wrapped {
        let wrapped = &args[ONCE_PREFIX_ARGS..];
        let entry = Entry::find(wrapped)
            .ok()
            .filter(|it| it.keys != Shape::Wrapped);
        return entry.map_or((), |it| changes_of(it, wrapped, note));
    } else if !entry.writes || entry.publishes() {
        return;
    } else if entry.flushes() || entry.is_script() {
        note((None, Keys::any()));
    }
    (entry.keys_in(args)).for_each(|key| note((Some(Slot::of(key)), Keys::of([key]))));
}

impl Foresight {
    /// If memory runs short, the rest of the input stays unknown. Returns the charge for what it has listed.
    pub async fn list(mut self, pipeline: Rc<Pipeline>) -> Charge {
        let client = pipeline.host.output.client();
        let (mut charge, mut start) = (Charge::new(client, 0), 0);
        for (slot, keys) in &self.queued {
            pipeline.foresee(self.request, *slot, keys);
        }
        let mut turn_began = (self.request, 0);
        while pipeline.has_unseen_rest() {
            let parsed = self.parser.parse(&mut self.input[start..]);
            start += self.parser.take_discarded();
            match parsed {
                Ok(Parsed::Request) if !self.note_request(&pipeline, start) => return charge,
                Ok(Parsed::Request | Parsed::Oversized) => {}
                Ok(Parsed::Incomplete) | Err(_) => break,
            }
            (start, self.request) = (start + self.parser.finish(), self.request + 1);
            let has_had_its_turn = self.request >= turn_began.0 + REQUESTS_A_TURN
                || pipeline.rest_bytes() > turn_began.1 + BYTES_A_TURN;
            if has_had_its_turn || pipeline.rest_bytes() > charge.bytes() + BYTES_ALWAYS_ALLOWED {
                charge.set(pipeline.rest_bytes());
                if !client.is_memory_ample() && charge.bytes() > BYTES_ALWAYS_ALLOWED {
                    return charge;
                }
            }
            if has_had_its_turn {
                yield_now().await;
                turn_began = (self.request, pipeline.rest_bytes());
            }
        }
        pipeline.note_rest_seen();
        charge
    }

    /// False if what follows cannot be known yet.
    fn note_request(&self, pipeline: &Pipeline, start: usize) -> bool {
        let (ranges, request) = (self.parser.arguments().iter(), &self.input[start..]);
        let args: SmallVec<[&[u8]; 8]> = ranges.map(|it| &request[it.clone()]).collect();
        let Some(name) = args.first() else {
            return true;
        };
        if let (true, Ok(entry)) = (self.may_write, Entry::find(&args)) {
            changes_of(entry, &args, &mut |(slot, keys)| {
                pipeline.foresee(self.request, slot, &keys)
            });
        }
        let is_last = request.len() == self.parser.extent();
        self.may_write || is_last || !Entry::named(name).is_some_and(|it| it.has(Trait::LogsIn))
    }
}
