//! *Convoys*: short trades that want the same keys, and go as one (rule: convoys-are-serial).
//!
//! A key passes only one trade for each round of messages and saves. So a lender that sees a crowd names one slot to
//! all of it, and their doors make that their home. There they wait as *riders* for the convoy that is under way, and
//! then form the next. It borrows all their keys, runs them one after another, and has one verdict, whose record holds
//! all their receipts.
//!
//! A rider's writes cannot be taken out again. So if one of them fails, the others form anew without it.

use super::attempt::{Attempt, Phase, Terms};
use super::cargo::Cargo;
use super::order::Needs;
use super::{PATIENCE, PATIENCE_MAX, TIME_FOR_EACH, TURN_WORK, Trades};
use crate::arguments::Args;
use crate::host::{Access, Writes};
use crate::jobs::Words;
use crate::outcome::Cause;
use crate::receipts::RequestId;
use crate::reply::Reply;
use crate::request::{Request, Standing, Tally};
use crate::session::Session;
use crate::sweeper::Context;
use crate::waits::{HOLD_MAX, WAITED_IN_VAIN};
use scatterback_log::{Write, WriteList};
use scatterback_protocol::trade::{Crowd, TradeId};
use scatterback_protocol::{FeatureLevel, LogId, Seq, Slot, Time};
use scatterback_spec::Role;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// A dead home blocks the keys of so many, and one that fails has so many run again.
const RIDERS_MAX: usize = 256;
/// A convoy takes no more riders once it has so many keys.
const KEYS_MAX: usize = 2048;
/// A request with more goes alone.
const RIDER_KEYS_MAX: usize = 64;
const RIDER_BYTES_MAX: usize = 32 << 10;
/// With so many riders, a convoy draws the trades that meet it.
pub(super) const CROWD_MIN: usize = 4;

/// What a connection has of its front request's trade. Dropping it ends that.
pub struct Ticket {
    pub(super) id: TradeId,
    seat: Mutex<Seat>,
}

#[derive(Default)]
pub(super) enum Seat {
    /// It is in no convoy.
    #[default]
    None,
    Waiting,
    Aboard,
    /// With its reply, which shows the log up to that record.
    Arrived(Vec<u8>, Seq),
}

#[derive(Default)]
pub struct Convoys {
    stops: BTreeMap<Slot, Stop>,
    under_way: Vec<Convoy>,
    /// Since the last poll, a rider has come to an empty stop, or a convoy has ended.
    pub(super) has_news: bool,
}

/// Where the riders with one home wait.
#[derive(Default)]
struct Stop {
    /// The oldest first.
    waiting: BTreeMap<(Time, TradeId), Rider>,
    /// The record of the last convoy. Its keys come free once that is saved.
    last_record: (LogId, Seq),
    /// By how long that one's votes took. On slow disks, a line stands still for as long with nothing amiss.
    patience: Duration,
}

pub(super) struct Rider {
    /// It has asked nobody, and goes on if the rider leaves the convoy.
    pub attempt: Box<Attempt>,
    pub words: Words,
    /// The id with which it came in `ONCE`, and that one's client.
    once: Option<(RequestId<'static>, Vec<u8>)>,
    pub caller: Caller,
    /// The keys that it names, and further slots that its runs have needed.
    pub wanted: BTreeMap<Slot, WriteList>,
    since: Time,
}

/// What its commands see of a rider's connection.
#[derive(Clone)]
pub(super) struct Caller {
    pub id: u64,
    pub role: Option<Role>,
    pub login: Option<std::sync::Arc<crate::users::Login>>,
    pub resp3: bool,
    pub no_hold: bool,
    pub is_ordered: bool,
}

struct Convoy {
    /// It stands for a connection, and has the ticket.
    session: Session,
    cargo: Cargo,
    /// It has waited in vain, so the next one does not wait for it.
    is_stalled: bool,
}

/// Why a rider leaves without its reply.
pub(super) enum Exit {
    /// Its request runs again, and may take a later convoy.
    Again,
    Alone,
    Refused(String),
}

impl Ticket {
    pub(super) fn new(id: TradeId) -> Ticket {
        let seat = Mutex::default();
        Ticket { id, seat }
    }

    pub(super) fn seat(&self) -> MutexGuard<'_, Seat> {
        self.seat.lock().expect("nothing panics under it")
    }

    /// Whether its request has taken effect, and has yet to be answered.
    pub fn has_arrived(&self) -> bool {
        matches!(*self.seat(), Seat::Arrived(..))
    }

    /// What its request is to be held for, if it is a rider.
    pub(super) fn hold(&self) -> Option<Cause> {
        match *self.seat() {
            Seat::Waiting => Some(Cause::Riding),
            // If it ran out of time, the others would have to run again.
            Seat::Aboard => Some(Cause::OwnJob),
            Seat::None | Seat::Arrived(..) => None,
        }
    }
}

/// Whether the running request is fit for a convoy.
pub(super) fn may_ride(
    request: &mut Request,
    args: Args,
    id: Option<RequestId>,
    attempt: &Attempt,
) -> bool {
    let (terms, timed) = (attempt.terms, attempt.stamp);
    !terms.goes_alone
        && request.shared.feature_level >= Some(FeatureLevel::HEAVY_LOADS)
        && terms.needs.keys <= RIDER_KEYS_MAX
        && args.iter().map(|it| it.len()).sum::<usize>() <= RIDER_BYTES_MAX
        && id.is_none_or(|it| !it.is_settling)
        && timed.steady_seen().is_some()
        && timed.stamp.follows.is_none()
        && (request.session.is_ordered || !request.session.has_hung_up)
        && request.session.front.job.is_none()
        && !matches!(request.host.writes(), Writes::Refused(_))
}

impl Rider {
    pub fn id(&self) -> Option<RequestId<'_>> {
        (self.once.as_ref()).map(|(id, client)| RequestId { client, ..*id })
    }

    pub fn take_seat(&self, seat: Seat) {
        if let Some(ticket) = self.attempt.ticket.upgrade() {
            *ticket.seat() = seat;
        }
    }

    pub fn has_gone(&self) -> bool {
        self.attempt.ticket.strong_count() == 0
    }

    /// Gives the trade back to its request.
    pub fn leave(self, exit: Exit, now: Time, trades: &mut Trades) {
        self.take_seat(Seat::None);
        let mut attempt = self.attempt;
        match exit {
            Exit::Again => {}
            Exit::Alone => attempt.terms.goes_alone = true,
            Exit::Refused(why) => attempt.progress.failure = Some(Some(why)),
        }
        (attempt.began, attempt.progress.runs) = (now, 0);
        attempt.note_alive(now);
        trades.woken.extend(attempt.client);
        trades.attempts.held.insert(attempt.id, attempt);
    }
}

impl Convoys {
    pub(super) fn is_empty(&self) -> bool {
        self.stops.is_empty() && self.under_way.is_empty()
    }

    /// The running request waits for the next convoy of its home.
    pub(super) fn join(
        request: &mut Request,
        (args, id): (Args, Option<RequestId>),
        attempt: Box<Attempt>,
        wanted: BTreeMap<Slot, WriteList>,
    ) {
        let session = &*request.session;
        let rider = Rider {
            attempt,
            words: Words::of(args),
            once: id.map(|it| (RequestId { client: &[], ..it }, it.client.to_vec())),
            caller: Caller {
                id: session.id,
                role: session.role,
                login: session.login.clone(),
                resp3: request.reply.resp3,
                no_hold: session.no_hold,
                is_ordered: session.is_ordered,
            },
            wanted,
            since: request.clock.now,
        };
        request.shared.trades.convoys.queue(rider);
    }

    fn queue(&mut self, rider: Rider) {
        rider.take_seat(Seat::Waiting);
        let (id, sent_by) = (rider.attempt.id, rider.attempt.sent_by);
        self.has_news |= !self.stops.contains_key(&id.home);
        let stop = self.stops.entry(id.home).or_default();
        stop.waiting.insert((sent_by, id), rider);
    }
}

/// Moves all convoys on, and forms new ones. Returns whether it has to be called again at once.
#[inline]
pub fn drive(context: &mut Context) -> bool {
    !context.shared.trades.convoys.is_empty() && drive_some(context)
}

fn drive_some(context: &mut Context) -> bool {
    let mut work = 0;
    for mut convoy in std::mem::take(&mut context.shared.trades.convoys.under_way) {
        let ticket = convoy.session.front.trade.as_ref().expect("it has begun");
        // One that has been stuck for long has been ended.
        let attempt = context.shared.trades.attempts.held.remove(&ticket.id);
        match attempt {
            Some(attempt) => convoy.advance(attempt, &mut work, context),
            None => (convoy.cargo.unload().into_iter()).for_each(|it| {
                it.leave(Exit::Again, context.clock.now, &mut context.shared.trades)
            }),
        }
    }
    let convoys = &context.shared.trades.convoys;
    let ahead = convoys.under_way.iter().filter(|it| !it.is_stalled);
    let busy = BTreeSet::from_iter(ahead.map(|it| it.cargo.home));
    for home in Vec::from_iter(
        convoys
            .stops
            .keys()
            .copied()
            .filter(|it| !busy.contains(it)),
    ) {
        board(home, context);
    }
    work >= 8 * TURN_WORK
}

/// Forms the next convoy of this home, if it is time.
fn board(home: Slot, context: &mut Context) {
    let own = super::own_log(context.host);
    let stops = &mut context.shared.trades.convoys.stops;
    let mut stop = stops.remove(&home).expect("it is listed");
    if stop.last_record.0 == own && !context.host.log().is_saved(stop.last_record.1) {
        // The oldest are refused first.
        while let Some(first) = stop.waiting.first_entry().filter(|it| it.get().has_gone()) {
            first.remove();
        }
        return drop(stops.insert(home, stop));
    }
    let (mut riders, mut keys) = (Vec::new(), 0);
    while riders.len() < RIDERS_MAX
        && keys < KEYS_MAX
        && let Some((_, rider)) = stop.waiting.pop_first()
    {
        keys += rider.attempt.terms.needs.keys;
        riders.extend((!rider.has_gone()).then_some(rider));
    }
    let mut terms = Terms::default();
    terms.patience = stop.patience.clamp(terms.patience, PATIENCE_MAX);
    if !stop.waiting.is_empty() {
        stops.insert(home, stop);
    }
    Convoy::form(riders, terms, None, context);
}

/// Runs `body` as a request of the node's own.
pub(super) fn as_request<T>(
    context: &mut Context,
    session: &mut Session,
    body: impl FnOnce(&mut Request) -> T,
) -> T {
    context.arena.reset();
    body(&mut Request {
        args: &[],
        clock: context.clock,
        host: context.host,
        shared: context.shared,
        session,
        reply: &mut Reply::default(),
        arena: context.arena,
        is_first_in_line: false,
        standing: Standing::default(),
        scope: None,
        tally: Tally::default(),
    })
}

impl Convoy {
    /// If the last attempt has waited for some slots in vain, those are `slow`.
    fn form(
        mut riders: Vec<Rider>,
        mut terms: Terms,
        slow: Option<BTreeSet<Slot>>,
        context: &mut Context,
    ) {
        let (now, shared) = (context.clock.now, &mut *context.shared);
        let Some(home) = riders.first().map(|it| it.attempt.id.home) else {
            return;
        };
        let is_served = matches!(
            context.host.access(home),
            Access::Open | Access::Restoring { .. }
        );
        for rider in std::mem::take(&mut riders) {
            let exit = match rider.attempt.client {
                _ if rider.has_gone() => continue,
                _ if !is_served => Exit::Again,
                // Others' writes wait for it, and those may be in this convoy (rule: no-late-writes).
                Some(client) if shared.departed.has(client) && !rider.caller.is_ordered => {
                    Exit::Alone
                }
                _ if rider.since + HOLD_MAX <= now => Exit::Refused(WAITED_IN_VAIN.into()),
                _ => {
                    riders.push(rider);
                    continue;
                }
            };
            rider.leave(exit, now, &mut shared.trades);
        }
        let attempts = || riders.iter().map(|it| &*it.attempt);
        let Some(oldest) = attempts().min_by_key(|it| (it.sent_by, it.id)) else {
            return;
        };
        terms.needs = attempts().fold(Needs::default(), |all, it| all.and(it.terms.needs));
        let mut session = Session::default();
        let mut attempt = as_request(context, &mut session, |request| {
            Box::new(Attempt::begin(request, home, oldest.id.began_ms, terms))
        });
        (attempt.client, attempt.stamp, attempt.sent_by) = (None, oldest.stamp, oldest.sent_by);
        attempt.number = attempts().map(|it| it.number).max().unwrap_or_default();
        attempt.be_patient(PATIENCE + TIME_FOR_EACH * terms.needs.keys as u32);
        attempt.riders = riders.len();
        let is_stalled = slow.is_some();
        attempt.slow = slow.unwrap_or_default();
        riders.iter().for_each(|it| it.take_seat(Seat::Aboard));
        let cargo = Cargo::new(home, riders);
        let convoy = Convoy {
            session,
            cargo,
            is_stalled,
        };
        convoy.advance(attempt, &mut 0, context);
    }

    fn advance(mut self, mut attempt: Box<Attempt>, work: &mut usize, context: &mut Context) {
        let now = context.clock.now;
        if let Some(crowd) = attempt.progress.crowd.take() {
            self.follow(crowd, &mut attempt, context);
        }
        let progress = &attempt.progress;
        let is_over = !progress.is_waiting() && !progress.left_out.is_empty();
        if is_over
            || progress.failure.is_some()
            || attempt.deadline <= now && progress.unasked.is_empty()
        {
            return self.form_again(attempt, context);
        }
        if !progress.is_waiting() {
            let went_on = match progress.phase {
                Phase::Voting(..) => {
                    (self.cargo).conclude(&mut attempt, &mut self.session, context)
                }
                _ => self
                    .cargo
                    .load(&mut attempt, &mut self.session, work, context),
            };
            let trades = &mut context.shared.trades;
            (self.cargo.deferred.drain(..)).for_each(|it| trades.convoys.queue(it));
            if let Some(record) = went_on {
                let stop = trades.convoys.stops.entry(self.cargo.home).or_default();
                (stop.last_record, trades.convoys.has_news) = ((attempt.id.log, record), true);
                stop.patience = 4 * (now - self.cargo.prepared_at.unwrap_or(now));
                return attempt.end(trades);
            } else if attempt.progress.failure.is_some() {
                return self.form_again(attempt, context);
            }
        }
        let trades = &mut context.shared.trades;
        attempt.ask_some(&mut 0, now, &mut trades.outbox);
        trades.attempts.held.insert(attempt.id, attempt);
        trades.convoys.under_way.push(self);
    }

    /// Of two crowds that meet, the one whose home has the higher number moves. So all end up at one.
    fn follow(&mut self, crowd: Crowd, attempt: &mut Attempt, context: &mut Context) {
        if crowd.home >= self.cargo.home {
            return;
        }
        let trades = &mut context.shared.trades;
        let is_roaming = |it: &Rider| it.attempt.terms.needs.is_roaming;
        let mut moving = self.cargo.take_if(is_roaming);
        if !moving.is_empty() {
            attempt.progress.failure.get_or_insert(None);
        }
        if let Some(stop) = trades.convoys.stops.get_mut(&self.cargo.home) {
            moving.extend(
                stop.waiting
                    .extract_if(.., |_, it| is_roaming(it))
                    .map(|it| it.1),
            );
        }
        for rider in moving {
            rider.leave(Exit::Refused(crowd.refusal()), context.clock.now, trades);
        }
    }

    /// The attempt has failed. Whoever needs the slots that are to blame goes apart from the others.
    fn form_again(mut self, mut attempt: Box<Attempt>, context: &mut Context) {
        let (now, trades) = (context.clock.now, &mut context.shared.trades);
        attempt.end(trades);
        trades.counts.repeated += 1;
        let progress = &mut attempt.progress;
        let is_silence = progress.failure.is_none() && progress.left_out.is_empty();
        let (mut sound, mut stalled) = (Vec::new(), Vec::new());
        for (number, rider) in (0..).zip(self.cargo.unload()) {
            let needs = |slots: &BTreeSet<Slot>| rider.wanted.keys().any(|it| slots.contains(it));
            match progress.left_out.remove(&number) {
                Some(why) => rider.leave(Exit::Refused(why), now, trades),
                // The refusal may be meant for another.
                None if needs(&progress.refusers) => rider.leave(Exit::Alone, now, trades),
                None if is_silence && needs(&progress.awaited) => stalled.push(rider),
                None => sound.push(rider),
            }
        }
        let (terms, slow) = (attempt.terms, attempt.slowest());
        Convoy::form(sound, terms, self.is_stalled.then(BTreeSet::new), context);
        attempt.be_patient(2 * terms.patience);
        Convoy::form(stalled, attempt.terms, Some(slow), context);
    }
}

/// All the keys that these want, each once.
pub(super) fn merged<'w>(
    all: impl Iterator<Item = &'w BTreeMap<Slot, WriteList>>,
) -> BTreeMap<Slot, Vec<&'w [u8]>> {
    let mut merged = BTreeMap::<_, Vec<_>>::new();
    for (&slot, keys) in all.flatten() {
        (merged.entry(slot).or_default()).extend(keys.iter().map(|it: Write| it.key));
    }
    for keys in merged.values_mut() {
        keys.sort_unstable();
        keys.dedup();
    }
    merged
}
