//! What happens on a job's thread. Nothing that it does there has an effect on any key.

use super::task::OwnedTask;
use crate::blocking::Attempt;
use crate::outcome::{Outcome, TOO_MUCH};
use crate::pubsub::{PubSub, Publication};
use crate::receipts::{self, Ledger};
use crate::reply::Reply;
use crate::request::Call;
use crate::script_cache::ScriptCache;
use crate::stats::Stats;
use crate::view::{Summary, View};
use crate::written::{Named, dating};
use bumpalo::Bump;
use scatterback_datatypes as datatypes;
use scatterback_keyspace::loan::{CALLED_IN, Loan};
use scatterback_keyspace::plan::{Plan, Sizes};
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::{FeatureLevel, Seq, Slot};
use scatterback_spec::Role;
use scatterback_workers::{self as workers, Borrower, Halt};
use std::time::Duration;

/// Something of the node's that a command uses, on whichever thread it runs.
pub enum Reach<'r, T> {
    Here(&'r mut T),
    Borrowed(&'r Borrower<T>),
}

/// All that a job's thread is given.
pub struct Brief {
    pub task: OwnedTask,
    pub setting: Setting,
    /// The client and the number that `ONCE` has given.
    pub receipt: Option<(Vec<u8>, u64)>,
    pub loan: Loan,
    pub final_above: Option<Seq>,
    pub wall_ms: u64,
    pub seed: u64,
    /// For the entries that it writes, if they get any.
    pub date: Option<scatterback_log::Date>,
    pub sizes: Sizes,
    pub bytes_max: usize,
    pub reply_bytes_max: usize,
    pub pubsub: Borrower<PubSub>,
    pub scripts: Borrower<ScriptCache>,
}

/// What it takes over from the [`Call`] that the serving thread would have made.
pub struct Setting {
    slot: Option<Slot>,
    names_no_key: bool,
    is_settling: bool,
    is_no_hold: bool,
    script_seed: Option<u64>,
    role: Role,
    first_sent_ms: Option<u64>,
    is_map_behind: bool,
    is_ordered: bool,
    totals: crate::pubsub::Totals,
    may_tie: bool,
    may_chunk: bool,
    level: FeatureLevel,
    calendar: Calendar,
    latest_ms: u64,
    micros: u16,
    resp3: bool,
}

/// All that it hands back.
pub struct Report {
    pub plan: Outcome<Plan>,
    /// If it was told to stop, the plan is an error that means nothing.
    pub halt: Option<Halt>,
    pub output: Output,
}

/// What counts once the writes do.
pub struct Output {
    pub reply: Vec<u8>,
    /// What stands for that in its receipt, if it is too long.
    pub in_receipt: Option<[u8; 2]>,
    pub summary: Summary,
    pub publications: Vec<Publication>,
    pub named: Named,
    pub stats: Stats,
    /// The counts of subscribers for which it must run again.
    pub lacking: Option<crate::pubsub::Lacking>,
}

impl<T> Reach<'_, T> {
    /// The node waits for `use_it`, so that must be short, and must charge nothing.
    #[inline]
    pub fn with<R>(&mut self, use_it: impl FnOnce(&mut T) -> R) -> Outcome<R> {
        match self {
            Reach::Here(it) => Ok(use_it(it)),
            Reach::Borrowed(it) => it.with(use_it).ok_or(CALLED_IN),
        }
    }
}

impl Setting {
    pub fn of(call: &Call) -> Setting {
        Setting {
            slot: call.slot,
            names_no_key: call.names_no_key,
            is_settling: call.is_settling,
            is_no_hold: call.is_no_hold,
            script_seed: call.script_seed,
            role: call.role,
            first_sent_ms: call.first_sent_ms,
            is_map_behind: call.is_map_behind,
            is_ordered: call.is_ordered,
            totals: call.totals.clone(),
            may_tie: call.keys.may_tie,
            may_chunk: call.keys.may_chunk,
            level: call.keys.level,
            calendar: call.keys.calendar,
            latest_ms: call.keys.latest_ms,
            micros: call.keys.micros,
            resp3: call.reply.resp3,
        }
    }
}

impl Brief {
    pub fn run(self) -> Report {
        let (arena, setting) = (Bump::new(), self.setting);
        let slot = setting.slot.unwrap_or_default();
        let (wall_ms, seed) = (self.wall_ms, self.seed);
        let mut keys = View::on_loan(self.loan, slot, self.final_above, wall_ms, seed, &arena);
        (keys.may_tie, keys.bytes_max) = (setting.may_tie, self.bytes_max);
        (keys.may_chunk, keys.level) = (setting.may_chunk, setting.level);
        (keys.calendar, keys.latest_ms) = (setting.calendar, setting.latest_ms);
        keys.micros = setting.micros;
        let mut reply = Reply::of_at_most(self.reply_bytes_max);
        reply.resp3 = setting.resp3;
        let (mut stats, mut named) = (Stats::default(), Named::default());
        let (mut sandbox, mut ledger, mut totals) = (None, Ledger::default(), setting.totals);
        let mut call = Call {
            data: datatypes::Call {
                args: &[],
                keys,
                reply: &mut reply,
                attempt: Attempt::default(),
                is_no_hold: setting.is_no_hold,
                first_sent_ms: setting.first_sent_ms,
                is_scripted: false,
                is_reply_used: false,
                named: &mut named,
            },
            slot: setting.slot,
            names_no_key: setting.names_no_key,
            is_settling: setting.is_settling,
            script_seed: setting.script_seed,
            role: setting.role,
            publications: Vec::new(),
            is_repeated: false,
            is_map_behind: setting.is_map_behind,
            is_ordered: setting.is_ordered,
            totals: &mut totals,
            lacks_count: false,
            pubsub: Reach::Borrowed(&self.pubsub),
            scripts: Reach::Borrowed(&self.scripts),
            sandbox: &mut sandbox,
            jobs: None,
            stats: &mut stats,
            // The serving thread sees to the receipt and the stamp.
            ledger: &mut ledger,
            receipts_kept: Duration::ZERO,
        };
        let mut in_receipt = None;
        let plan = (self.task.borrow(&arena).run(&mut call))
            .and_then(|()| (!call.reply.overflowed()).then_some(()).ok_or(TOO_MUCH))
            .and_then(|()| {
                if let Some((client, seq)) = self.receipt.filter(|_| setting.slot.is_some()) {
                    let reply = call.data.reply.written();
                    in_receipt =
                        receipts::save_in_parts(&mut call.data.keys, (&client, seq), reply)?;
                }
                call.named.shrink();
                if let Some(date) = self.date {
                    dating::date(call.data.keys.writes_mut(), call.data.named, date);
                }
                call.keys.plan(self.sizes)
            });
        let (summary, publications) = (call.data.keys.into_summary(), call.publications);
        reply.bytes.shrink_to_fit();
        let output = Output {
            reply: reply.bytes,
            in_receipt,
            summary,
            publications,
            named,
            stats,
            lacking: totals.take_lacking(),
        };
        Report {
            plan,
            halt: workers::halt(),
            output,
        }
    }
}
