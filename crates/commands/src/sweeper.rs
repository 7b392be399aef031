//! Deletes the hidden entries that nobody needs any more: the pages of hashes that are gone, and
//! the receipts of quiet clients. It goes round the log's roster, and its deletions are requests
//! like any.

use crate::connection::{Context, Session};
use crate::host::Access;
use crate::outcome::Outcome;
use crate::reply::Reply;
use crate::request::{Call, Request, Tally};
use crate::view::LOOKUP_WORK;
use crate::{hash, receipts};
use scatterback_log::{Kind, RosterPlace};
use scatterback_protocol::Time;
use std::time::Duration;

/// Together, some 25,000 entries a second for a few percent of a core.
const TURN_WORK: usize = 512 << 10;
const BETWEEN_TURNS: Duration = Duration::from_millis(5);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Sweeper {
    /// The last place that is done in this round.
    done: Option<RosterPlace>,
    next_turn: Time,
}

impl Sweeper {
    /// Returns when it wants its next turn.
    pub fn sweep(&mut self, context: &mut Context) -> Time {
        let now = context.clock.now;
        if !context.host.log().has_roster() {
            return Time::NEVER;
        }
        if now < self.next_turn {
            return self.next_turn;
        }
        self.next_turn = now + BETWEEN_TURNS;
        let mut work = 0;
        while work < TURN_WORK {
            let Some((place, keys)) = context.host.log().next_on_roster(self.done) else {
                (self.done, self.next_turn) = (None, now + BETWEEN_ROUNDS);
                break;
            };
            work += LOOKUP_WORK;
            let mut unfinished = false;
            if context.host.access(place.slot) == Access::Open {
                for key in keys {
                    unfinished |= sweep_entry(context, place, &key, &mut work);
                }
            }
            if !unfinished {
                self.done = Some(place);
            }
        }
        self.next_turn
    }
}

/// Returns whether there is more to do for this entry at once. What fails is left for the next
/// round.
fn sweep_entry(context: &mut Context, place: RosterPlace, key: &[u8], work: &mut usize) -> bool {
    context.arena.reset();
    let kept_ms = context.shared.config.receipts_kept.as_millis() as u64;
    let mut request = Request {
        args: &[key],
        clock: context.clock,
        host: context.host,
        shared: context.shared,
        session: &mut Session::default(),
        reply: &mut Reply::default(),
        arena: context.arena,
        is_first_in_line: true,
        tally: Tally::default(),
    };
    let outcome = request.on_slot_uncounted(Some(place.slot), |call| visit(call, kept_ms));
    *work += request.tally.work;
    outcome.unwrap_or(false)
}

fn visit(call: &mut Call, kept_ms: u64) -> Outcome<bool> {
    let (keys, key) = (&mut call.keys, call.args[0]);
    match keys.get(key)? {
        Some(value) if value.kind == Kind::Anchor => hash::sweep(keys, key, value.bytes),
        Some(value) if value.kind == Kind::Receipts => {
            receipts::sweep(keys, key, value.bytes, kept_ms).map(|()| false)
        }
        _ => Ok(false),
    }
}
