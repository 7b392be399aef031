//! Keeps the memory of a long script or transaction in proportion to what it changes, however many commands that takes
//! ([why](../../../../journal/large-requests.md)).
//!
//! When most of its arena is garbage, its view moves to a fresh one, and in the end back to the request's own.

use super::Reach;
use crate::arguments::Args;
use crate::outcome::Outcome;
use crate::request::Call;
use crate::view::View;
use bumpalo::Bump;
use scatterback_datatypes as datatypes;
use scatterback_keyspace::view::moving::{live_bytes, moved_to, released};
use scatterback_spec::Command;

/// Less garbage is not worth a move. A short request never has so much.
const GARBAGE_BYTES_MIN: usize = 8 << 20;

/// None only while a command has it.
type Tenant<'a> = Option<View<'a, 'a>>;

self_cell::self_cell!(
    struct Annex {
        owner: Bump,
        #[not_covariant]
        dependent: Tenant,
    }
);

/// The commands of one script or transaction. [`Self::end`] must follow the last, whatever its outcome.
pub struct Series {
    annex: Option<Annex>,
    /// When the arena has grown to this, it is time to look how much of it is garbage.
    look_at_bytes: usize,
}

impl Default for Series {
    #[inline]
    fn default() -> Series {
        Series {
            annex: None,
            look_at_bytes: GARBAGE_BYTES_MIN,
        }
    }
}

impl Series {
    /// Runs one command. Until the end, `call.keys` may be used only within `step`.
    #[inline]
    pub fn run<R>(&mut self, call: &mut Call, step: impl FnOnce(&mut Call) -> R) -> R {
        match self.is_short(call) {
            true => step(call),
            false => self.run_long(call, step),
        }
    }

    /// The same for a command whose arguments are in the request's own arena.
    #[inline]
    pub fn run_command<'a>(
        &mut self,
        call: &mut Call<'a, '_>,
        it: &Command,
        args: Args<'a>,
    ) -> Outcome {
        match self.is_short(call) {
            true => call.run(it, args),
            false => self.run_long(call, |call| {
                let args = call.keys.keep_all(args)?;
                call.run(it, args)
            }),
        }
    }

    #[inline]
    fn is_short(&self, call: &Call) -> bool {
        self.annex.is_none() && call.keys.arena_bytes() < self.look_at_bytes
    }

    #[cold]
    fn run_long<R>(&mut self, call: &mut Call, step: impl FnOnce(&mut Call) -> R) -> R {
        let look_at_bytes = &mut self.look_at_bytes;
        let fresh = match &mut self.annex {
            None => move_if_due(&mut call.keys, look_at_bytes),
            Some(annex) => annex.with_dependent_mut(|_, it| move_if_due(tenant(it), look_at_bytes)),
        };
        if fresh.is_some() {
            self.annex = fresh;
        }
        match &mut self.annex {
            None => step(call),
            Some(annex) => annex.with_dependent_mut(|_, it| run_on(it, call, step)),
        }
    }

    #[inline]
    pub fn end(self, call: &mut Call) {
        if let Some(mut annex) = self.annex {
            let arena = call.keys.arena();
            call.keys = annex.with_dependent_mut(|_, it| moved_to(tenant(it), arena));
        }
    }
}

fn tenant<'t, 'a>(it: &'t mut Tenant<'a>) -> &'t mut View<'a, 'a> {
    it.as_mut().expect("no command is running")
}

fn move_if_due(keys: &mut View, look_at_bytes: &mut usize) -> Option<Annex> {
    let taken = Some(keys.arena_bytes()).filter(|it| it >= look_at_bytes)?;
    let Some(live) = live_bytes(keys).filter(|&live| live <= taken / 2) else {
        *look_at_bytes = taken + taken / 2;
        return None;
    };
    let limit = |live| 2 * live + live / 2 + GARBAGE_BYTES_MIN;
    let arena = Bump::with_capacity(limit(live) + GARBAGE_BYTES_MIN / 8);
    Some(Annex::new(arena, |arena| {
        let moved = moved_to(keys, arena);
        // `live` is only an estimate, and each move must be paid for by new garbage.
        *look_at_bytes = limit(moved.arena_bytes());
        Some(moved)
    }))
}

/// Gives `step` a call like this one, but on that view.
fn run_on<R>(keys: &mut Tenant, call: &mut Call, step: impl FnOnce(&mut Call) -> R) -> R {
    let mut own = Call {
        data: datatypes::Call {
            args: &[],
            keys: keys.take().expect("no command is running"),
            reply: call.data.reply,
            attempt: call.data.attempt.with_ids(&[]),
            named: call.data.named,
            first_sent_ms: call.data.first_sent_ms,
            is_no_hold: call.data.is_no_hold,
            is_scripted: call.data.is_scripted,
            is_reply_used: call.data.is_reply_used,
        },
        slot: call.slot,
        names_no_key: call.names_no_key,
        script_seed: call.script_seed,
        role: call.role,
        login: call.login.clone(),
        is_settling: call.is_settling,
        publications: std::mem::take(&mut call.publications),
        is_repeated: call.is_repeated,
        is_map_behind: call.is_map_behind,
        is_ordered: call.is_ordered,
        began: call.began,
        lacks_count: call.lacks_count,
        pubsub: call.pubsub.reborrow(),
        scripts: call.scripts.reborrow(),
        sandbox: call.sandbox,
        stats: call.stats,
        jobs: (call.jobs.as_mut()).map(|(jobs, trades)| (*jobs, &mut **trades)),
        ledger: call.ledger,
        receipts_kept: call.receipts_kept,
    };
    let result = step(&mut own);
    *keys = Some(released(own.data.keys));
    (call.script_seed, call.lacks_count) = (own.script_seed, own.lacks_count);
    call.publications = own.publications;
    result
}

impl<T> Reach<'_, T> {
    fn reborrow(&mut self) -> Reach<'_, T> {
        match self {
            Reach::Here(it) => Reach::Here(it),
            Reach::Borrowed(it) => Reach::Borrowed(it),
        }
    }
}
