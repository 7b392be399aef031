//! One client: runs its requests in order, and keeps each reply back until it may be sent.

use crate::door::Door;
use crate::hold::{self, Policy, Waker};
use crate::input::{ARRIVAL_GRAIN, Input, WINDOW_BYTES};
use crate::latency::Latencies;
use crate::output::Output;
use crate::retries::{Draft, Overtaken, Print, Retries};
use crate::scouting::without_once;
use bumpalo::Bump;
use scatterback_commands::arguments::Args;
use scatterback_commands::families::auth::{
    UNAUTHENTICATED_BYTES_MAX, UNAUTHENTICATED_REQUESTS_MAX,
};
use scatterback_commands::families::functions::Pending;
use scatterback_commands::families::slowlog;
use scatterback_commands::families::transactions::{self, Transaction};
use scatterback_commands::lookahead::{self, DRY_RUN_WORK};
use scatterback_commands::request::{self, Request, Standing, Tally};
use scatterback_commands::session::{Front, Session, Stage, refusals::Refusals};
use scatterback_commands::shared::Shared;
use scatterback_commands::{Access, Command, Conditions, Host};
use scatterback_keyspace::outcome::{Cause, Outcome, Stop, refused};
use scatterback_keyspace::read_ahead::read_ahead;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::door::{
    FULL_BYTES, Prospect, Read, Search, Sighting, Socket, may_search_under_tls,
};
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::takeover::Fetch;
use scatterback_protocol::{Clock, Slot, Time};
use scatterback_pubsub::Wait;
use scatterback_resp::parser::{Parsed, Parser};

const NOT_JOINED: &str = "TRYAGAIN this node has not joined the cluster; after a power cut, an operator must run `scatterback confirm-disks`";
const GUESSING: &str = "ERR too many wrong passwords have come from this address: wait for the reply to a login before ending the input";
/// What parsing and answering a request costs, in bytes copied.
const REQUEST_WORK: usize = 1024;

#[derive(Default)]
pub struct Connection {
    pub input: Input,
    pub output: Output,
    pub session: Session,
    pub door: Door,
    refusals: Option<Box<Refusals>>,
    retries: Option<Box<Retries>>,
    draft: Option<Box<Draft>>,
}

/// What a connection's turn needs from outside.
pub struct Context<'a> {
    pub clock: Clock,
    /// The driver has told of all closes until then.
    pub polled_at: Time,
    pub host: &'a mut dyn Host,
    pub shared: &'a mut Shared,
    pub arena: &'a mut Bump,
    pub latencies: &'a mut Latencies,
    pub overtaken: &'a mut Overtaken,
    /// Parses ahead in any connection, to find keys to prefetch.
    pub lookahead_parser: &'a mut Parser,
}

pub enum Step {
    /// It did this much work, and may have more.
    Worked(usize),
    /// It waits for input, or for room for its output.
    Idle,
    Held(Hold),
    /// It waits for another map.
    AwaitsMap,
    /// It waits for a key to be written, after doing this much work.
    Blocked(usize),
}

/// The request is to be run again at `until`, or as soon as the conditions of its slot are
/// different.
pub struct Hold {
    pub slot: Slot,
    pub cause: Cause,
    pub conditions: Conditions,
    pub until: Time,
    /// What the attempt cost.
    pub work: usize,
}

impl Connection {
    pub fn new(session: Session) -> Connection {
        Connection {
            session,
            ..Connection::default()
        }
    }

    /// One that has hung up is not made to wait for its own writes to be saved, since others wait for it.
    pub fn has_room(&self) -> bool {
        self.output.has_room() || self.session.has_hung_up && !self.output.is_full()
    }

    /// Runs the front request, if there is one and there is room for its reply.
    pub fn step(&mut self, context: &mut Context) -> Step {
        // A blocked request that did not run when its key is written would lose its place in line.
        if self.session.front.wait.is_none() {
            self.output.throttle(context.host.log().unsaved_bytes());
        }
        if self.session.quitting {
            return Step::Idle;
        }
        if !self.has_room() {
            return self.stall(context);
        }
        self.output.reply.begin();
        let is_partly_parsed = self.input.exceeds_window();
        let parsed = self.input.parse();
        if self.session.role.is_none()
            && !self.admit_unauthenticated(matches!(parsed, Ok(Parsed::Incomplete)))
        {
            self.output
                .reply
                .error("NOAUTH too much was sent before authentication");
            self.session.quitting = true;
            return Step::Idle;
        }
        let (outcome, tally) = match parsed {
            Ok(Parsed::Incomplete) if is_partly_parsed => return Step::Worked(WINDOW_BYTES),
            Ok(Parsed::Incomplete) => {
                self.session.quitting = self.door.has_input_ended;
                return Step::Idle;
            }
            // Nobody would get the element.
            Ok(Parsed::Request)
                if self.door.visitor.is_reset()
                    && self.session.transaction.is_none()
                    && is_blocking_pop(self.input.args(context.arena)) =>
            {
                self.stop_waiting();
                return Step::Worked(REQUEST_WORK);
            }
            Ok(Parsed::Request) => self.run(context),
            Ok(Parsed::Oversized) => {
                transactions::spoil(&mut self.session);
                if self.input.front_is_watch() {
                    self.session.watched.note_invalid();
                }
                (
                    Err(refused("ERR the request is too large")),
                    Tally::default(),
                )
            }
            Err(malformed) => {
                self.output
                    .reply
                    .error(&format!("ERR Protocol error: {malformed}"));
                self.session.quitting = true;
                return Step::Idle;
            }
        };
        let has_run = matches!(outcome, Ok(()) | Err(Stop::Error(_)));
        let mut work = REQUEST_WORK + tally.work + self.output.reply.written().len();
        if outcome.is_err() {
            self.output.reply.rewind(0);
        }
        // What it waited for could be popped for a client that has gone.
        if self.session.has_hung_up
            && tally.may_block
            && matches!(outcome, Err(Stop::Blocked(_) | Stop::Held(..)))
            && !matches!(outcome, Err(Stop::Held(_, cause)) if Policy::of(cause).outlasts_close)
        {
            self.stop_waiting();
            return Step::Worked(work);
        }
        if let Err(Stop::Held(slot, Cause::NotReady)) = outcome {
            work += self.look_ahead(slot, tally, context);
        }
        if let Err(stop) = outcome
            && let Some(step) = self.wait_or_answer(stop, tally, work, context)
        {
            return step;
        }
        if self.output.is_cut_off() {
            return Step::Idle;
        }
        self.count(tally.command, has_run.then_some(work), context);
        Step::Worked(work + self.finish(tally, work, context))
    }

    /// It has no room for replies. If it has hung up and takes none, it loses its place before others' writes.
    #[cold]
    fn stall(&mut self, context: &mut Context) -> Step {
        let (now, client) = (context.clock.now, self.session.origin.client);
        let departed = &mut context.shared.departed;
        if !self.output.released().is_empty()
            && (departed.note_stall(client, self.output.ends().0, now))
                .is_some_and(|it| it + GRACE <= now)
        {
            departed.leave(client);
        }
        let slot = Slot::default();
        match departed.has(client) {
            true => Step::Held(Hold {
                slot,
                cause: Cause::Claimed,
                conditions: Conditions::of(slot, context.host),
                until: now + GRACE,
                work: 0,
            }),
            false => Step::Idle,
        }
    }

    /// The front request is late. Returns whether it is to be tried again, which a look at the socket decides.
    #[cold]
    fn appeal(&mut self, now: Time, shared: &Shared) -> bool {
        let (all, max) = (shared.census.buffer_bytes, shared.config.buffer_bytes_max);
        // A buffer grows by doubling.
        let own = self.input.footprint();
        self.door.must_not_read_on = match self.door.visitor.has_tls() {
            true => !may_search_under_tls(own, all, max),
            false => all + own > max / 4 * 3,
        };
        // A look would show nothing new, and a loader may have left thousands of such writes.
        if self.door.visitor.is_reset() {
            self.door.judge(now, self.prospect());
        }
        self.door.appeal()
    }

    fn leave_out(&mut self, tally: Tally, context: &mut Context) {
        // A proxy counts its own.
        context.shared.census.writes_left_out += u64::from(!self.session.is_ordered);
        self.refuse(&request::late(context.clock.now), tally, context)
    }

    fn prospect(&self) -> Prospect {
        Prospect {
            has_replies_due: !self.output.is_empty(),
            search: match () {
                () if self.input.has_read_on() => Search::Exhausted,
                () if self.door.must_not_read_on => Search::NoMemory,
                () => Search::GoesOn,
            },
        }
    }

    /// Returns what the front request is to wait for, or else writes its error as its reply.
    fn wait_or_answer(
        &mut self,
        stop: Stop,
        tally: Tally,
        work: usize,
        context: &mut Context,
    ) -> Option<Step> {
        let now = context.clock.now;
        let stop = match stop {
            Stop::Refused(text) if self.awaits_company(&text, context) => {
                Stop::Held(Slot::default(), Cause::LoneWatch)
            }
            stop => stop,
        };
        match stop {
            Stop::Error(text) => self.output.reply.error(&text),
            Stop::Refused(text) => self.refuse(&text, tally, context),
            Stop::Unfinished => {
                self.session.front.began.get_or_insert(now);
                return Some(Step::Worked(work));
            }
            Stop::Blocked(_) => {
                // Waiting for a key makes no request slow, and uses up none of its time to be held.
                self.session.front.began = None;
                self.input.forget_arrivals();
                return Some(Step::Blocked(work));
            }
            Stop::Held(_, Cause::SameMap) => return Some(Step::AwaitsMap),
            // Others' writes would wait with it.
            Stop::Held(_, Cause::Guessing) if self.session.has_hung_up => {
                self.output.reply.error(GUESSING);
                self.session.quitting = true;
            }
            Stop::Held(_, cause @ Cause::Guessing) if self.hold_until(cause, now).is_none() => {
                self.session.front.stage = Stage::LoginIsDue;
                self.session.front.began = None;
                return Some(Step::Worked(work));
            }
            Stop::Held(_, Cause::Late) if !self.appeal(now, context.shared) => {
                self.leave_out(tally, context)
            }
            // Otherwise the later writes of its keys would wait for a client that has timed out.
            Stop::Held(_, Cause::OwnJob | Cause::Reserved)
                if self
                    .session
                    .front
                    .began
                    .is_some_and(|it| it + hold::JOB_PATIENCE <= now)
                    && self.output.is_empty()
                    && self.session.has_hung_up
                    && !self.door.is_hasty()
                    && self.is_in_the_way(context.shared, context.host.log()) =>
            {
                self.leave_out(tally, context)
            }
            // The keys that it lacked were settled on the spot, so it runs again at once.
            Stop::Held(_, cause @ Cause::NotReady)
                if tally.fetch == Some(Fetch::Ended)
                    && (*self.session.front.began.get_or_insert(now) == now
                        || self.hold_until(cause, now).is_some()) =>
            {
                return Some(Step::Worked(work));
            }
            Stop::Held(slot, cause) => {
                let mut until = self.hold_until(cause, now);
                if cause == Cause::Counting {
                    until = self.await_count(until, context.shared);
                }
                if let Some(mut until) = until {
                    Mark::RequestHeld.hit();
                    if cause == Cause::Departed {
                        let (departed, client) =
                            (&mut context.shared.departed, self.session.origin.client);
                        let number = departed.number(client, self.input.ends(), now);
                        // After that it waits only for hang-ups that are about to be told.
                        let patience_ends = departed.patience_ends(number);
                        if now < patience_ends {
                            until = until.min(patience_ends);
                        }
                    }
                    self.session.front.began.get_or_insert(now);
                    return Some(Step::Held(Hold {
                        slot,
                        cause,
                        conditions: Conditions::of(slot, context.host).awaiting(cause, tally.fetch),
                        until,
                        work,
                    }));
                }
                Mark::HoldGivenUp.hit();
                let text = match (Policy::of(cause).refusal, context.host.myself()) {
                    (Some(text), _) => text,
                    (None, Some(_)) => &format!("TRYAGAIN slot {slot} is not ready yet"),
                    (None, None) => NOT_JOINED,
                };
                let text = Pending::doubt(&self.session).unwrap_or(text);
                self.refuse(text, tally, context);
            }
        }
        None
    }

    /// Libraries write the commands that are sent together one by one, so the next may be just behind.
    fn awaits_company(&self, error: &str, context: &Context) -> bool {
        let now = context.clock.now;
        error.starts_with("MOVED ")
            && now < self.session.front.began.unwrap_or(now) + GRACE
            && self.session.library.is_none()
            && !self.session.has_hung_up
            && (self.reworded(self.input.args(context.arena), error)).is_some()
    }

    fn reworded(&self, args: Args, error: &str) -> Option<String> {
        let (end, all) = self.input.ends();
        transactions::reword_refusal(args, &self.session, end < all, error)
    }

    /// Returns until when the request is held, if it still is.
    fn await_count(&mut self, until: Option<Time>, shared: &mut Shared) -> Option<Time> {
        let (pubsub, session) = (&mut shared.pubsub, &mut self.session);
        let client = session.origin.client;
        if until.is_none() {
            pubsub.give_up_count(client);
        }
        until.filter(|_| pubsub.begin_count(client, session.requests, &mut session.front.totals))
    }

    fn is_in_the_way(&self, shared: &Shared, log: &scatterback_log::Log) -> bool {
        shared.departed.is_awaited(self.session.origin.client)
            || (self.session.front.job.as_ref()).is_some_and(|it| shared.jobs.is_awaited(it, log))
            || (self.session.front.trade.as_ref()).is_some_and(|it| shared.trades.is_awaited(it))
    }

    /// The front request has its reply. Keeps that back until what it shows is saved, and removes
    /// the request from the input. Returns the work of removing it.
    #[inline]
    fn finish(&mut self, tally: Tally, work: usize, context: &mut Context) -> usize {
        self.door.finish();
        // A link may have been reset before it could say that it is one.
        self.session.quitting |= self.session.no_hold && self.door.visitor.is_reset();
        self.session.freshness.end_request();
        if !context.host.log().is_saved(tally.shown) && !Mutant::ReplyBeforeSaved.is_on() {
            self.output
                .gate(tally.shown, tally.appended_bytes, context.clock.now);
        }
        if tally.may_have_published
            && (self.session.is_ordered || !Mutant::ConfirmBeforeDelivery.is_on())
        {
            let (pubsub, publisher) = (&mut context.shared.pubsub, self.session.publisher());
            if let Some(ticket) = pubsub.await_delivery(publisher, tally.shown, context.host.log())
            {
                self.output.await_delivery(ticket);
            }
        }
        // A command that is only queued is timed with its `EXEC`.
        if let Some(command) = tally.command.filter(|_| self.session.transaction.is_none()) {
            let since = self.input.waiting_since().or(self.session.front.began);
            let (since, gate) = (since.unwrap_or(context.clock.now), self.output.last_gate());
            context.latencies.note(command, since, gate);
        }
        if work >= slowlog::WORK_TIMED_MIN || self.session.front.began.is_some() {
            let args = self.input.args(context.arena);
            let began = self.session.front.began.take();
            context
                .shared
                .slowlog
                .consider(args, &self.session, began, context.clock);
        }
        if self.draft.is_some() || self.session.transaction.is_some() && !self.session.no_hold {
            self.extend_draft(context);
        }
        (self.session.requests, self.session.front) = (self.session.requests + 1, Front::default());
        self.input.pop()
    }

    /// The front request belongs to a transaction, and may have ended it.
    fn extend_draft(&mut self, context: &mut Context) {
        let args = self.input.args(context.arena);
        self.draft.get_or_insert_default().print.add(args);
        if let Some(draft) = self.draft.take_if(|_| self.session.transaction.is_none())
            && draft.is_refused
        {
            (self.retries.get_or_insert_default()).expect(draft.print, context.clock.now);
        }
    }

    /// Counts a request that has been answered, with its work unless it was refused.
    fn count(
        &mut self,
        command: Option<&'static Command>,
        work: Option<usize>,
        context: &mut Context,
    ) {
        let (reply, stats) = (self.output.reply.written(), &mut context.shared.stats);
        match (command, work) {
            (Some(command), Some(work)) => stats.count(command, work, reply),
            (Some(command), None) => stats.count_rejected(command),
            (None, _) => {}
        }
        if let [b'-', error @ ..] = reply {
            stats.count_error(error);
        }
        context.shared.census.requests += 1;
        self.session.last_request = (context.clock.now, command);
    }

    /// Whether the log's death would leave a request with an outcome that nobody knows.
    pub fn is_in_doubt(&self) -> bool {
        self.output.first_gate().is_some()
            || self.output.awaits_delivery()
            || self.session.front.has_taken_effect()
    }

    /// Ends the connection after the replies that are released. Silence is the only true answer to
    /// a request that was appended and may or may not be saved (rule: appended-is-never-refused).
    pub fn abort(&mut self) {
        let lies = self.is_in_doubt() && Mutant::RefuseAfterAppend.is_on();
        self.output.discard_gated();
        if lies {
            self.output.reply.error("TRYAGAIN the log is dead");
        }
        self.output.cut_off();
        (self.input, self.refusals) = (Input::default(), None);
        (self.session.transaction, self.session.inquiry) = (None, None);
        (self.session.front, self.session.quitting) = (Front::default(), true);
    }

    pub fn receive(&mut self, bytes: &[u8], mut read: Read) {
        if !self.input.is_empty() {
            self.door.keep_date(self.input.ends().1);
        }
        self.input.push(bytes);
        if let Some(refusals) = self.refusals.as_mut().filter(|it| !it.is_read_up) {
            match self.output.ends().0 < refusals.output_end || self.door.is_backed_up {
                true => refusals.input_end = refusals.input_end.max(self.input.ends().1),
                // A large retry backs the socket up by itself, and must not be refused for that.
                false => refusals.is_read_up = true,
            }
        }
        // Under TLS, more bytes were unread than have come of them.
        if let Some(refusals) = &mut self.refusals
            && read.is_drained
            && self.door.visitor.has_tls()
        {
            refusals.input_end = refusals.input_end.min(self.input.ends().1);
        }
        self.door.is_backed_up = bytes.len() >= FULL_BYTES || !self.input.has_room();
        // The socket is left alone from now on, and may fill.
        if !self.input.has_room() {
            (read.backlog_bytes, read.is_drained) = (read.backlog_bytes.max(FULL_BYTES), false);
        }
        self.door.note_read(read);
    }

    pub fn has_refusals(&self) -> bool {
        self.refusals.is_some()
    }

    #[inline]
    pub fn is_refusing(&self) -> bool {
        (self.refusals.as_ref()).is_some_and(|it| self.output.ends().0 < it.output_end)
    }

    pub fn note_unread(&mut self, bytes: usize) {
        if let Some(refusals) = &mut self.refusals {
            refusals.input_end = refusals.input_end.max(self.input.ends().1 + bytes);
        }
    }

    /// A side port has given it back, and has not sent these replies.
    pub fn take_back(&mut self, unsent: &[u8]) {
        self.door.is_lent = false;
        self.output.put_back(unsent);
        (self.refusals.iter_mut()).for_each(|it| it.output_end += unsent.len());
    }

    /// Returns whether a late request need wait no longer. The requests of a client that has hung up are still run,
    /// up to the first that blocks.
    pub fn observe(&mut self, now: Time, sighting: Sighting, told_until: Time) -> bool {
        let is_decided = (self.door).observe(now, sighting, told_until, self.prospect());
        self.session.has_hung_up = self.door.visitor.has_hung_up();
        if self.session.has_hung_up && self.session.front.wait.is_some() {
            self.stop_waiting();
        }
        is_decided
    }

    pub fn wants_look(&self, now: Time) -> bool {
        self.door.wants_look(self.refusals.is_some(), now)
    }

    pub fn end_input(&mut self, now: Time, told_until: Time) {
        self.door.has_input_ended = true;
        if !self.session.has_hung_up {
            let sighting = Sighting {
                socket: Socket::HungUp,
                has_unacknowledged: true,
                is_reading: false,
            };
            self.observe(now, sighting, told_until);
        }
    }

    /// The driver has sent so many bytes of the replies, after that time.
    pub fn advance(&mut self, sent: usize, now: Time) {
        self.output.advance(sent);
        if sent > 0 {
            self.door.visitor.note_reply(now);
        }
        // Whatever fills the socket from now on may be the retry itself.
        if let Some(refusals) = &mut self.refusals {
            refusals.is_read_up |=
                self.output.ends().0 >= refusals.output_end && !self.door.is_backed_up;
        }
    }

    /// Ends the connection after the replies to the requests before the front one.
    fn stop_waiting(&mut self) {
        (self.session.front.wait, self.session.quitting) = (None, true);
    }

    pub fn is_finished(&self) -> bool {
        self.output.is_cut_off() || self.session.quitting && self.output.is_empty()
    }

    /// A client that is blocked, or may be late, is read on, since that shows whether it is still there.
    pub fn wants_input(&self) -> bool {
        let has_room = self.input.has_room()
            || self.session.front.wait.is_some()
            || self.door.is_in_doubt() && !self.door.must_not_read_on && !self.input.has_read_on()
            || self.door.is_scouted;
        has_room && !self.session.quitting && !self.door.has_input_ended
    }

    /// Only the thread that reads its socket can hear of its goodbye.
    #[inline]
    pub fn is_blocked_under_tls(&self) -> bool {
        self.session.front.wait.is_some() && self.door.visitor.has_tls()
    }

    /// The memory that counts against [`Config::buffer_bytes_max`].
    pub fn footprint(&self) -> usize {
        let queued = self
            .session
            .transaction
            .as_deref()
            .map_or(0, Transaction::footprint);
        self.input.footprint()
            + self.output.footprint()
            + queued
            + self.session.front.footprint()
            + self.session.watched.footprint()
            + self.session.subscribed.footprint()
    }

    /// Counts a request that comes before authentication, and returns whether it is within the
    /// limits.
    fn admit_unauthenticated(&mut self, is_incomplete: bool) -> bool {
        let is_new = !is_incomplete && matches!(self.session.front.stage, Stage::Fresh);
        self.session.requests_as_unauthenticated += u8::from(is_new);
        self.session.requests_as_unauthenticated <= UNAUTHENTICATED_REQUESTS_MAX
            && !self.input.front_exceeds(UNAUTHENTICATED_BYTES_MAX)
    }

    fn run(&mut self, context: &mut Context) -> (Outcome, Tally) {
        context.arena.reset();
        (self.session.freshness).note_input(self.input.ends(), context.host);
        if let Some(upcoming) = self.input.upcoming(context.lookahead_parser, context.arena) {
            context.host.log().prefetch(upcoming.keys);
            read_ahead(
                context.host.log(),
                upcoming.items,
                &mut context.shared.hints,
            );
        }
        let mut stamp = (self.door).stamp(
            self.session.id,
            self.input.ends().0,
            (context.polled_at, context.clock.now),
        );
        // It must not take what was pushed after the close.
        if self.session.has_hung_up && is_blocking_pop(self.input.args(context.arena)) {
            stamp.deadline = Time(0);
        }
        let number = (context.shared.departed).number(
            self.session.origin.client,
            self.input.ends(),
            context.clock.now,
        );
        (self.refusals).take_if(|it| it.input_end <= self.input.offset());
        let is_first_in_line =
            self.output.first_gate().is_none() || Mutant::SavedReadPassesOwnWrite.is_on();
        let mut request = Request {
            args: self.input.args(context.arena),
            clock: context.clock,
            host: context.host,
            shared: context.shared,
            session: &mut self.session,
            reply: &mut self.output.reply,
            arena: context.arena,
            is_first_in_line,
            standing: Standing {
                stamp,
                sent_by: None,
                is_forwarded: false,
                is_hasty: self.door.is_hasty(),
                number,
                refusals: self.refusals.as_deref(),
            },
            scope: None,
            tally: Tally::default(),
        };
        (self.retries).take_if(|it| it.are_over(context.clock.now));
        let (retries, draft) = (self.retries.as_deref_mut(), self.draft.as_deref());
        let outcome = match request.args.is_empty() {
            true => Ok(()),
            false => context.overtaken.run(&mut request, retries, draft),
        };
        (outcome, request.tally)
    }

    /// Starts fetching what the held request, and those behind it, will wait for next. Returns the
    /// work done.
    fn look_ahead(&mut self, slot: Slot, held: Tally, context: &mut Context) -> usize {
        if !matches!(context.host.access(slot), Access::Restoring { .. }) {
            return 0;
        }
        let mut request = Request {
            args: &[],
            clock: context.clock,
            host: context.host,
            shared: context.shared,
            session: &mut self.session,
            reply: &mut self.output.reply,
            arena: context.arena,
            is_first_in_line: false,
            standing: Standing::default(),
            scope: None,
            tally: Tally::default(),
        };
        let (mut is_front, mut work_max) = (self.input.front_needs_dry_run(), DRY_RUN_WORK);
        while request.tally.work < work_max
            && !request.shared.timer.deadline().has_passed()
            && let Some((args, length)) = self
                .input
                .next_for_dry_run(context.lookahead_parser, request.arena)
        {
            request.tally.work += REQUEST_WORK + length;
            // To run a costly request again would double the turn, and would show nothing new.
            match is_front && held.work >= DRY_RUN_WORK {
                true => lookahead::dry_run_of_held(&mut request, args),
                false => lookahead::dry_run(&mut request, args),
            }
            self.input.note_dry_run(length);
            // It must not use up the share of those behind it.
            if std::mem::take(&mut is_front) {
                work_max += request.tally.work;
            }
        }
        request.tally.work
    }

    /// Says that the front request had no effect. Of a `FLUSHALL` that has begun, that would be a
    /// lie.
    fn refuse(&mut self, mut text: &str, tally: Tally, context: &mut Context) {
        if self.session.front.has_taken_effect() {
            return self.abort();
        }
        let args = self.input.args(context.arena);
        transactions::note_refusal(args, text, &mut self.session, context.shared);
        let reworded = self.reworded(args, text);
        let keeps_own_order = self.session.no_hold || Mutant::OvertakeRefused.is_on();
        if Refusals::are_needed_after(text) && !keeps_own_order {
            let refusals = self.refusals.get_or_insert_default();
            let may_write = tally
                .command
                .is_some_and(|it| it.writes || !it.fits_transaction());
            text = refusals.add(tally.slot, may_write, text);
            refusals.is_read_up = false;
            match (text.starts_with("TRYAGAIN "), &mut self.draft) {
                (true, Some(draft)) => draft.is_refused = true,
                (true, None) => (self.retries.get_or_insert_default())
                    .expect(Print::default().with(args), context.clock.now),
                (false, _) => {}
            }
            // The client may act as soon as the error has begun to arrive.
            refusals.input_end = refusals.input_end.max(self.input.ends().1);
            refusals.output_end = self.output.ends().1 + 1;
        }
        self.output.reply.error(reworded.as_deref().unwrap_or(text));
    }

    /// When to run the front request again at the latest. None if it has been held for long enough.
    fn hold_until(&mut self, cause: Cause, now: Time) -> Option<Time> {
        if let (Cause::Announcing, Stage::Subscribing { until, .. }) =
            (cause, &self.session.front.stage)
        {
            return Some(*until);
        }
        if let (Cause::Announcing, Stage::Unsubscribing(wait)) =
            (cause, &mut self.session.front.stage)
        {
            // One roll call serves all of a pipeline. That has its own limit.
            if let Wait::Others(by) = wait {
                let arrived = self.input.waiting(now) + ARRIVAL_GRAIN;
                if arrived < *by {
                    *by = arrived;
                    return Some(now);
                }
            }
            return Some(now + hold::HOLD_MAX);
        }
        // The logins on a proxy's link are those of many clients, and wait together.
        if cause == Cause::Guessing && !self.session.no_hold {
            return hold::retry_at(
                cause,
                self.session.front.began.unwrap_or(now),
                &self.session,
                now,
            );
        }
        if Policy::of(cause).waker == Waker::Job {
            // A job uses up none of the time for which a request may be held.
            self.input.forget_arrivals();
            return hold::retry_at(cause, now, &self.session, now);
        }
        hold::retry_at(cause, self.input.waiting(now), &self.session, now)
    }
}

fn is_blocking_pop(args: Args) -> bool {
    let args = without_once(args);
    !args.is_empty() && Command::find(args).is_ok_and(|it| it.writes && it.may_block(args))
}
