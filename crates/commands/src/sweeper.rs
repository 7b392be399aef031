//! Deletes what nobody needs any more: the pages of collections that are gone, fields that have expired,
//! and the receipts of quiet clients. Its deletions are requests like any.

use crate::host::{Access, Host, Writes};
use crate::outcome::Outcome;
use crate::receipts;
use crate::reply::Reply;
use crate::request::{Call, Request, Standing, Tally};
use crate::session::Session;
use crate::shared::Shared;
use crate::view::LOOKUP_WORK;
use bumpalo::Bump;
use scatterback_keyspace::collection::Hash;
use scatterback_log::{Kind, Log, OrphanCandidate, ReceiptCursor};
use scatterback_probes::Mutant;
use scatterback_protocol::steady::deadline::lane_of;
use scatterback_protocol::{Clock, Slot, Time};
use std::time::Duration;

/// Together, some 25,000 entries a second for a few percent of a core.
const TURN_WORK: usize = 512 << 10;
const BETWEEN_TURNS: Duration = Duration::from_millis(5);
/// With a turn after each of these, pages are still freed faster than a disk takes new ones.
const BESIDE_CLIENTS: Duration = Duration::from_millis(1);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// What each page that a client writes earns. It is more than finding and deleting a page costs, so
/// pages are freed faster than they can be made.
const CREDIT_PER_PAGE: usize = 3 * LOOKUP_WORK;
/// What each new client's receipts earn. A round also looks at those that must stay, so it is several
/// times the cost of deleting them.
const CREDIT_PER_RECEIPTS: usize = 8 * LOOKUP_WORK;
/// What each hash earns when it gets its first deadline.
const CREDIT_PER_HASH: usize = 16 * LOOKUP_WORK;
/// A turn spends no more credit than this, which takes a few milliseconds.
const CREDIT_PER_TURN_MAX: usize = 16 << 20;

/// What a turn of sweeping needs.
pub struct Context<'a> {
    pub clock: Clock,
    pub host: &'a mut dyn Host,
    pub shared: &'a mut Shared,
    pub arena: &'a mut Bump,
}

#[derive(Default)]
pub struct Sweeper {
    pages: PageSweeper,
    fields: FieldSweeper,
    receipts: ReceiptSweeper,
}

/// Works through the paged collections whose keys may be gone.
#[derive(Default)]
struct PageSweeper {
    next_turn: Time,
    /// Work that it may do beyond what time allows.
    credit: usize,
    /// Some attempt failed in its last turn, so credit does not bring the next one sooner.
    is_hindered: bool,
    /// How many the node had answered by then.
    requests: u64,
}

/// Works through the hashes that have fields to delete.
#[derive(Default)]
struct FieldSweeper {
    /// It takes no turn before this.
    rests_until: Time,
    /// None while no field has a deadline.
    next_turn: Option<Time>,
    /// Work that it may do beyond what time allows.
    credit: usize,
}

/// Goes round the log's index of receipts.
#[derive(Default)]
struct ReceiptSweeper {
    /// The last position that is done in this round.
    done: Option<ReceiptCursor>,
    /// The clocks when it last looked, and since when the date has not jumped ahead.
    steady: Option<(Clock, Time)>,
    /// Work that it may do in this round beyond what time allows.
    credit: usize,
    next_turn: Time,
}

impl Sweeper {
    /// Takes a turn, if one is due.
    pub fn sweep(&mut self, context: &mut Context) {
        self.fields.sweep(context);
        self.pages.sweep(context);
        self.receipts.sweep(context);
    }

    pub fn next_turn(&self, log: &mut Log) -> Time {
        let pages = (!log.orphan_candidates().is_empty()).then_some(self.pages.next_turn);
        let receipts = log.has_receipts().then_some(self.receipts.next_turn);
        pages
            .into_iter()
            .chain(self.fields.next_turn)
            .chain(receipts)
            .min()
            .unwrap_or(Time::NEVER)
    }
}

impl PageSweeper {
    fn sweep(&mut self, context: &mut Context) {
        let earned = std::mem::take(&mut context.shared.pages_written) * CREDIT_PER_PAGE;
        let mut next = context.host.log().orphan_candidates().first();
        self.credit = next.map_or(0, |_| self.credit.saturating_add(earned));
        let is_eager = self.credit >= TURN_WORK && !self.is_hindered;
        if next.is_none() || context.clock.now < self.next_turn && !is_eager {
            return;
        }
        (self.next_turn, self.is_hindered) = (context.clock.now + BETWEEN_TURNS, false);
        let allowed = self.credit.clamp(TURN_WORK, CREDIT_PER_TURN_MAX);
        let (mut work, mut wasted, last_seq) = (0, 0, context.host.log().last_seq());
        while let Some(candidate) = next.filter(|_| work < allowed && wasted < TURN_WORK)
            && context.host.writes() != Writes::Backlogged
        {
            let Some(candidate) = first_to_check(context, candidate) else {
                next = (context.host.log().orphan_candidates()).after_slot_of(candidate);
                self.is_hindered = true;
                continue;
            };
            let mut cost = 0;
            let is_ahead =
                (context.host.log()).is_written_ahead(candidate.slot, candidate.collection);
            let is_unfinished = run(context, candidate.slot, &[], &mut cost, |call| {
                if is_ahead && !Mutant::SweepWrittenAhead.is_on() || Mutant::KeepDeadPages.is_on() {
                    return Ok(false);
                }
                scatterback_keyspace::sweep(&mut call.keys, candidate.collection)
            });
            let candidates = context.host.log().orphan_candidates();
            next = match is_unfinished {
                Some(true) => Some(candidate),
                Some(false) => candidates.dismiss(candidate),
                None => candidates.after_slot_of(candidate),
            };
            match is_unfinished {
                Some(_) => work += cost,
                None => (wasted, self.is_hindered) = (wasted + cost, true),
            }
        }
        // A job can make pages as fast as the disks take them, so they must be able to go as fast.
        let log = context.host.log();
        let requests = context.shared.census.requests;
        let has_clients = std::mem::replace(&mut self.requests, requests) != requests;
        if work >= allowed && log.last_seq() > last_seq && log.has_few_unsaved() {
            let gives_way = has_clients && context.shared.jobs.count() == 0;
            self.next_turn = context.clock.now + BESIDE_CLIENTS * gives_way.into();
        }
        // The log is backlogged after every large write, which is just when the credit is needed.
        self.credit = self.credit.saturating_sub(work);
    }
}

/// The first candidate of this one's slot that may be checked now. While a slot is being replayed,
/// those are the collections that clients have made here. All their entries are in memory and
/// outrank the sources, so nothing is fetched. What came with the slot waits, and does not grow.
fn first_to_check(context: &mut Context, from: OrphanCandidate) -> Option<OrphanCandidate> {
    match context.host.access(from.slot) {
        Access::Open => Some(from),
        Access::Restoring { .. } => context.host.log().orphan_candidates().first_made_here(from),
        _ => None,
    }
}

impl FieldSweeper {
    fn sweep(&mut self, context: &mut Context) {
        let Clock { now, wall_ms } = context.clock;
        let calendar = context.host.calendar();
        let due = context.host.log().due_hashes();
        let earned = due.take_added() * CREDIT_PER_HASH;
        let first = Some(due.earliest().end_ms(&calendar)).filter(|&it| it < u64::MAX);
        self.credit = (self.credit + earned).min(CREDIT_PER_TURN_MAX / 4);
        if first.is_some_and(|it| it <= wall_ms) && now >= self.rests_until {
            context.clock.wall_ms = context.shared.confirmed_ms;
            if first > Some(context.clock.wall_ms) {
                context.host.ask_confirmation(context.host.next_ticket());
            }
            let lanes = calendar.passed_at(context.clock.wall_ms);
            let has_more = context.host.knows_time()
                && lanes.map(|it| self.take_turn(context, it)).contains(&true);
            context.clock.wall_ms = wall_ms;
            let is_eager = has_more && context.host.log().has_few_unsaved();
            self.rests_until = now + BETWEEN_TURNS / if is_eager { 10 } else { 1 };
        }
        // The wall clock may jump ahead meanwhile.
        let wait =
            |at_ms: u64| Duration::from_millis(at_ms.saturating_sub(wall_ms)).min(BETWEEN_ROUNDS);
        self.next_turn = first.map(|it| self.rests_until.max(now + wait(it)));
    }

    /// Sweeps one lane up to the deadline `through`. Returns whether it has done all the work that it may.
    fn take_turn(&mut self, context: &mut Context, through: u64) -> bool {
        let (lane, allowed) = (lane_of(through), self.credit.max(TURN_WORK));
        let (mut work, mut wasted, mut passed) = (0, 0, None);
        while let Some((at_ms, slot)) = context.host.log().due_hashes().next_slot(lane, passed)
            && at_ms <= through
            && work < allowed
            && wasted < TURN_WORK
        {
            (passed, wasted) = (Some((at_ms, slot)), wasted + 1);
            let mut done = None;
            // During a replay, a field expires only when its hash is touched.
            while work < allowed
                && wasted < TURN_WORK
                && context.host.access(slot) == Access::Open
                && let Some((cursor, keys)) = context.host.log().next_due((slot, done), through)
            {
                (done, wasted) = (
                    Some(cursor),
                    wasted + usize::from(keys.is_empty()) * LOOKUP_WORK,
                );
                for key in keys {
                    let mut cost = 0;
                    // Several long fields may be too much for one request.
                    let has_swept = [false, true].into_iter().any(|is_wary| {
                        let sweep = |call: &mut Call| {
                            Hash::sweep(&mut call.data.keys, call.data.args[0], is_wary)
                        };
                        run(context, slot, &key, &mut cost, sweep).is_some()
                    });
                    // One hash that always fails must not keep the sweeper from the others.
                    match has_swept {
                        true => work += cost,
                        false => wasted += cost.min(TURN_WORK / 8),
                    }
                }
            }
        }
        self.credit = self.credit.saturating_sub(work);
        work >= allowed
    }
}

impl ReceiptSweeper {
    /// Whether the date has run for as long as receipts are kept, without a jump ahead. A time
    /// that is wrong for less than that then drops no receipt early, and cannot take the dedup
    /// watermark into the future.
    fn is_steady(&mut self, clock: Clock, kept: Duration) -> bool {
        let (last, mut since) = self.steady.unwrap_or((clock, clock.now));
        let advance = Duration::from_millis(clock.wall_ms.saturating_sub(last.wall_ms));
        if advance > clock.now - last.now + kept / 2 {
            since = clock.now;
        }
        self.steady = Some((clock, since));
        clock.now >= since + kept
    }

    /// What fails is left for the next round.
    fn sweep(&mut self, context: &mut Context) {
        let now = context.clock.now;
        if now < self.next_turn {
            return;
        }
        let earned = std::mem::take(&mut context.shared.ledger.begun) * CREDIT_PER_RECEIPTS;
        self.credit = self.credit.saturating_add(earned);
        let wall_ms = context
            .host
            .calendar()
            .by_clocks()
            .date_ms(context.clock.wall_ms);
        let is_steady = self.is_steady(Clock { now, wall_ms }, context.shared.config.receipts_kept);
        if !context.host.log().has_receipts() {
            return;
        }
        if !is_steady {
            self.next_turn = now + BETWEEN_ROUNDS;
            return;
        }
        self.next_turn = now + BETWEEN_TURNS;
        let kept_ms = context.shared.config.receipts_kept.as_millis() as u64;
        let mut work = 0;
        let allowed = self.credit.clamp(TURN_WORK, CREDIT_PER_TURN_MAX);
        while work < allowed {
            let Some((cursor, keys)) = context.host.log().next_receipts(self.done) else {
                (self.done, self.next_turn) = (None, now + BETWEEN_ROUNDS);
                self.credit = 0;
                break;
            };
            work += LOOKUP_WORK;
            let is_open = context.host.access(cursor.slot) == Access::Open;
            for key in keys.into_iter().filter(|_| is_open) {
                run(context, cursor.slot, &key, &mut work, |call| {
                    let (keys, key) = (&mut call.data.keys, call.data.args[0]);
                    match keys.get(key)? {
                        Some(value) if value.kind == Kind::Receipts => {
                            receipts::sweep(keys, key, value.bytes, kept_ms)
                        }
                        _ => Ok(()),
                    }
                });
            }
            self.done = Some(cursor);
        }
        self.credit = self.credit.saturating_sub(work);
    }
}

/// Runs `body` as a request with one argument. None if it would be held or refused.
fn run<T>(
    context: &mut Context,
    slot: Slot,
    argument: &[u8],
    work: &mut usize,
    body: impl FnOnce(&mut Call) -> Outcome<T>,
) -> Option<T> {
    context.arena.reset();
    let mut request = Request {
        args: &[argument],
        clock: context.clock,
        host: context.host,
        shared: context.shared,
        session: &mut Session::default(),
        reply: &mut Reply::default(),
        arena: context.arena,
        is_first_in_line: true,
        standing: Standing::default(),
        scope: None,
        tally: Tally::default(),
    };
    let outcome = request.on_slot_uncounted(Some(slot), body);
    *work += request.tally.work;
    outcome.ok()
}
