//! Runs one request. Every command that touches keys goes through [`Request::on_slot`].

use crate::arguments::{Args, Keyword};
use crate::blocking::{self, Attempt};
use crate::claims::Remover;
use crate::departed::Wanted;
use crate::failovers;
use crate::families::witnesses::ends_within_leeway;
use crate::families::{auth, channels, transactions};
use crate::gate;
use crate::handlers::Run;
use crate::host::{Access, Host, Writes};
use crate::jobs::{self, Jobs, Reach, Task};
use crate::outcome::{Cause, Outcome, Stop, TOO_MUCH, refused, too_large};
use crate::pubsub::{PubSub, Publication, Stamp};
use crate::receipts::Ledger;
use crate::reply::Reply;
use crate::script_cache::ScriptCache;
use crate::session::Session;
use crate::session::refusals::Refusals;
use crate::shared::Shared;
use crate::stats::Stats;
use crate::trades::Trades;
use crate::view::{Effects, FRESH_BYTE_WORK, STEP_WORK, View};
pub use crate::written::admission::late;
use crate::written::{Timed, admission, carriers, dating, effect};
use bumpalo::Bump;
use scatterback_datatypes as datatypes;
use scatterback_log::{AppendError, Kind, Rank, Write};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::stamp;
use scatterback_protocol::takeover::Fetch;
use scatterback_protocol::{Clock, FeatureLevel, Seq, Slot, SlotRange, Time};
use scatterback_spec::{Command, Keys, Role};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

const TIME_UNKNOWN: &str =
    "this node does not know the time yet, since too few machines' clocks agree";

/// One request, and all that it may touch. Commands about the node or the connection are given
/// this.
pub struct Request<'a> {
    pub args: Args<'a>,
    pub clock: Clock,
    pub host: &'a mut dyn Host,
    pub shared: &'a mut Shared,
    pub session: &'a mut Session,
    pub reply: &'a mut Reply,
    pub arena: &'a Bump,
    /// No earlier reply on its connection is waiting to be saved.
    pub is_first_in_line: bool,
    pub standing: Standing<'a>,
    /// The slots to which `INSLOTS` confines it.
    pub scope: Option<SlotRange>,
    pub tally: Tally,
}

/// What decides whether a request may run after those that have run before it.
#[derive(Clone, Copy)]
pub struct Standing<'a> {
    /// The node's own is on its own clock.
    pub stamp: stamp::Stamp,
    /// The node has seen its client close before the deadline, or read on. That matters only below feature level 9.
    pub is_hasty: bool,
    /// It has waited for its keys since then, and makes no later request late.
    pub sent_by: Option<Time>,
    /// The stamp has come with the request, so its sender is to be told if it is late.
    pub is_forwarded: bool,
    /// Its writes wait for the departed clients with lower numbers.
    pub number: u64,
    /// Of the earlier requests on its connection.
    pub refusals: Option<&'a Refusals>,
}

impl Default for Standing<'_> {
    /// For the node's own work, which nothing is ahead of.
    fn default() -> Self {
        Standing {
            stamp: stamp::Stamp::NEVER_LATE,
            is_hasty: false,
            sent_by: None,
            is_forwarded: false,
            number: 0,
            refusals: None,
        }
    }
}

/// What the connection needs to know of a request, besides its reply.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// The newest entry that it wrote or read. The reply may not be sent until that is saved.
    pub shown: Seq,
    pub appended_bytes: usize,
    pub work: usize,
    /// What it ran, or wrapped in `ONCE`.
    pub command: Option<&'static Command>,
    /// The last slot that it asked for.
    pub slot: Option<Slot>,
    /// The slot that it turned out to need, although it names no key.
    pub found_slot: Option<Slot>,
    /// It is held for a key that was not being fetched yet.
    pub began_fetch: bool,
    /// What became of the keys that it stopped for: the first look-up that has not ended, if any.
    pub fetch: Option<Fetch>,
    /// See [`View::has_used_time`].
    pub has_used_time: bool,
    /// See [`View::micros`].
    pub(crate) micros: u16,
    /// It is a command that blocks if it finds nothing.
    pub may_block: bool,
    /// It has published, or it repeats a request that may have.
    pub may_have_published: bool,
}

/// What the commands on data are given, and what scripts, messages and `ONCE` need besides.
pub struct Call<'a: 'log, 'log> {
    pub data: datatypes::Call<'a, 'log>,
    /// None if the request has named no key. The view must then not be used.
    pub slot: Option<Slot>,
    /// Its slot, if it has one, is that of the first key that a script of it has touched.
    pub names_no_key: bool,
    /// For the next script's random numbers, if every attempt must draw the same ones.
    pub script_seed: Option<u64>,
    pub role: Role,
    /// Its `ONCE` says `SETTLE`, so it runs only to find its slot.
    pub is_settling: bool,
    /// These go out if the request takes effect, once that is saved.
    pub publications: Vec<Publication>,
    /// It was answered from its receipt.
    pub is_repeated: bool,
    /// The client knows of a death that this node's map may not show.
    pub is_map_behind: bool,
    /// Its client has sent `CLIENT ORDERED ON`, as the proxy does.
    pub is_ordered: bool,
    /// The counts of subscribers that it has asked for.
    pub totals: &'log mut crate::pubsub::Totals,
    /// It has gone on without one of those, so this run must be dropped.
    pub lacks_count: bool,
    /// For the commands that publish, or ask about subscribers.
    pub(crate) pubsub: Reach<'log, PubSub>,
    /// For scripts, which count the commands that they run.
    pub(crate) scripts: Reach<'log, ScriptCache>,
    pub(crate) sandbox: &'log mut Option<scatterback_lua::Sandbox>,
    pub(crate) stats: &'log mut Stats,
    /// For `SCRIPT KILL`, unless this is a job itself.
    pub(crate) jobs: Option<(&'log Jobs, &'log mut Trades)>,
    /// For `ONCE`.
    pub(crate) ledger: &'log mut Ledger,
    pub(crate) receipts_kept: Duration,
}

impl<'a> Request<'a> {
    pub fn run(&mut self) -> Outcome {
        let command = Command::find(self.args).map_err(|error| self.reject(error.into()))?;
        self.tally.command = Some(command);
        if self.session.role != Some(Role::Admin) {
            auth::permit(self, command)?;
        }
        if !self.session.subscribed.is_empty()
            && !self.reply.resp3
            && let Some(outcome) = channels::intercept(self, command)
        {
            return outcome;
        }
        match self.dispatch(command) {
            Err(Stop::Held(slot, Cause::NoSlot)) => {
                self.reply.rewind(0);
                self.tally.found_slot = Some(slot);
                self.dispatch(command)
            }
            Err(Stop::Held(slot, Cause::Locked)) => {
                if (self.shared.trades.waiters).insert((slot, self.session.origin.client)) {
                    self.session.front.reruns.note_locked_out();
                }
                Err(Stop::Held(slot, Cause::Locked))
            }
            outcome => outcome.map(|()| failovers::announce(self)),
        }
    }

    fn dispatch(&mut self, command: &'static Command) -> Outcome {
        match Run::of(command) {
            Run::Control(run) => run(self),
            _ if self.session.transaction.is_some() => transactions::queue(self, command),
            Run::Server(run) => run(self),
            Run::Data(_) | Run::Node(_) => {
                let (args, slot) = (self.args, command.slot(self.args)?);
                if command.may_block(args) {
                    return blocking::run(self, command, args, slot, None);
                }
                let is_short = self.session.front.job.is_none();
                jobs::perform(
                    self,
                    slot,
                    None,
                    Task::Command(command, args, Attempt::default()),
                )?;
                if !command.writes
                    && self.is_first_in_line
                    && is_short
                    && !self.host.log().is_saved(self.tally.shown)
                    && self.host.log().may_read_saved(self.clock.wall_ms)
                {
                    self.answer_from_saved(slot.or(self.tally.found_slot), command);
                }
                Ok(())
            }
        }
    }

    /// Runs `body` on the keys of a slot, and appends all that it wrote as one record. On failure,
    /// nothing was appended. A body that touches no key needs no slot.
    pub fn on_slot<T>(
        &mut self,
        slot: Option<Slot>,
        body: impl FnOnce(&mut Call<'a, '_>) -> Outcome<T>,
    ) -> Outcome<T> {
        let slot = slot.or(self.tally.found_slot);
        let result = self.on_slot_uncounted(slot, body)?;
        // Only now, or a write that is held and tried again every millisecond would make its slot
        // look hot.
        if let Some(slot) = slot {
            self.host.count_requests(slot, 1);
        }
        Ok(result)
    }

    /// The same for the node's own work, which the balancer must not take for clients' demand.
    pub fn on_slot_uncounted<T>(
        &mut self,
        slot: Option<Slot>,
        body: impl FnOnce(&mut Call<'a, '_>) -> Outcome<T>,
    ) -> Outcome<T> {
        let final_above = slot.map_or(Ok(None), |slot| self.admit(slot))?;
        if (self.tally.command).is_some_and(|it| self.session.freshness.expects_read(it)) {
            self.confirm_unless_witnessed(slot, false)?;
        }
        let mut call = self.call(slot, final_above);
        let (slot_if_any, slot, first_micros) = (slot, slot.unwrap_or_default(), call.keys.micros);
        // Writing adds work without checking the limit, so that is checked once more at the end.
        let result = body(&mut call).and_then(|result| call.keys.charge(0).map(|()| result));
        let result = result.and_then(|result| {
            call.keys.tie_writes();
            call.keys.check_gap().map(|()| result)
        });
        let (first_sent_ms, is_repeated) = (call.first_sent_ms, call.is_repeated);
        let (has_used_time, passed_ms) = (call.keys.has_used_time(), call.keys.passed_ms());
        let micros = call.keys.has_used_micros.then_some(call.keys.micros);
        let has_two_times = call.keys.has_two_times();
        let (mut effects, publications) = (call.data.keys.into_effects(), call.publications);
        self.tally.work += effects.work;
        self.tally.has_used_time |= has_used_time;
        if let Some(micros) = micros {
            let used_us = u64::from(micros.saturating_sub(first_micros)) + 1;
            self.shared.time_us = self.shared.time_us.saturating_add(used_us);
            self.tally.micros = first_micros;
        }
        if has_used_time && !self.host.knows_time() {
            return Err(try_again(TIME_UNKNOWN));
        }
        let has_ended = matches!(result, Ok(_) | Err(Stop::Error(_)));
        // A request that reads `TIME` has one time, which is later in each run. So it too waits only once.
        if passed_ms > self.shared.confirmed_ms
            && has_ended
            && !((micros.is_some() || self.session.front.reruns.reads_time)
                && self.session.freshness.has_waited_for_expiry(self.host))
            && !Mutant::ExpiryUnconfirmed.is_on()
        {
            self.session.freshness.renew(self.host);
            return Err(Stop::Held(slot, Cause::Unconfirmed));
        }
        if has_two_times
            && has_ended
            && !std::mem::replace(&mut self.session.front.reruns.reads_time, true)
        {
            return Err(Stop::Unfinished);
        }
        let rests_on_time = (has_used_time || micros.is_some())
            && !Mutant::LeewayIgnoresShownTime.is_on()
            || ends_within_leeway(&effects, self.clock.wall_ms);
        let result = match result {
            Ok(result) => result,
            Err(stop @ Stop::Error(_)) if effects.awaited.is_empty() => {
                return (self.confirm_unless_witnessed(slot_if_any, rests_on_time)).and(Err(stop));
            }
            Err(stop) if effects.awaited.is_empty() => return Err(self.unless_blocked(stop)),
            Err(stop) => return Err(self.fetch(slot, &effects.awaited).err().unwrap_or(stop)),
        };
        if has_used_time && self.session.front.reruns.is_outdated_by(effects.newest_key) {
            return Err(Stop::Unfinished);
        }
        if self.reply.overflowed() {
            return Err(TOO_MUCH);
        }
        // The message would go out only once this node has joined, which may be much later.
        if !publications.is_empty() && self.host.myself().is_none() {
            return Err(refused("TRYAGAIN this node has not joined the cluster"));
        }
        let publishes = !publications.is_empty() && !is_repeated;
        let is_write = !self.shared.written.named.is_empty() || publishes;
        let timed = (is_write || !effects.writes.is_empty()).then(|| admission::timed(self));
        if let Some(timed) = timed.as_ref().filter(|_| is_write) {
            self.shared.written.named.tidy();
            self.admit_write(timed, slot, &effects.writes)?;
        }
        let needs_no_append = effects.writes.is_empty()
            || effects
                .only_expiries
                .is_some_and(|at_ms| self.may_expire_unwritten(at_ms, &effects.writes));
        let traced = timed.as_ref().map_or(Ok(None), |timed| {
            let place = (slot, final_above);
            admission::date(self, timed, place, &mut effects, needs_no_append)
        })?;
        if traced.is_some() {
            self.session.freshness.note_write();
        } else if needs_no_append {
            (self.session.freshness).note_read(self.tally.command, effects.work);
            self.confirm_unless_witnessed(slot_if_any, rests_on_time)?;
        } else if has_used_time
            && (effects.first_expiry_ms.is_some()
                || effects.expired > 0
                || effects.expired_fields > 0)
            && !Mutant::DeadlineUnconfirmed.is_on()
            && !self.session.freshness.confirm_beforehand(self.host)
        {
            // The backups' answer to the write itself would show a hidden pause or a leap too late.
            return Err(Stop::Held(slot, Cause::Unconfirmed));
        }
        let appended = if needs_no_append {
            traced.unwrap_or_default()
        } else {
            self.append(slot, &mut effects, first_sent_ms)?
        };
        if let Some(timed) = timed.as_ref().filter(|_| is_write) {
            self.shared
                .written
                .end_request(timed, self.standing.sent_by, self.clock.now);
            carriers::note(self);
        }
        self.tally.shown = self.tally.shown.max(effects.newest_seen).max(appended);
        if let Some(at_ms) = effects.first_expiry_ms
            && !(self.is_first_in_line && self.host.log().is_saved(self.tally.shown))
        {
            self.host.log().note_expiry_seen(at_ms);
        }
        self.shared.stats.expired += u64::from(effects.expired);
        self.shared.stats.expired_fields += effects.expired_fields;
        if self.tally.command.is_some_and(|command| !command.writes) {
            self.shared.stats.hits += u64::from(effects.hits);
            self.shared.stats.misses += u64::from(effects.misses);
        }
        self.tally.may_have_published |= is_repeated || !publications.is_empty();
        let written = (!needs_no_append || is_repeated).then_some(slot);
        (publications.into_iter()).for_each(|it| self.publish(it, written));
        Ok(result)
    }

    #[inline(always)]
    fn call(&mut self, slot: Option<Slot>, final_above: Option<Seq>) -> Call<'a, '_> {
        let (seed, wall_ms, calendar) = (self.seed(), self.clock.wall_ms, self.host.calendar());
        let needed = self.session.map_version_min;
        let is_map_behind = needed > 0 && self.host.map().is_none_or(|it| it.version < needed);
        self.shared.written.begin_request();
        let latest_ms = self.host.latest_ms();
        let micros = (self.session.front.reruns.kept_micros())
            .unwrap_or((self.shared.time_us).saturating_sub(wall_ms.saturating_mul(1000)) as u16);
        let expiry_ms = match self.session.freshness.has_waited_for_expiry(self.host) {
            true => wall_ms.min(self.shared.confirmed_ms),
            false => wall_ms,
        };
        let (log, in_slot) = (self.host.log(), slot.unwrap_or_default());
        let mut keys = View::new(log, in_slot, final_above, wall_ms, seed, self.arena);
        // No cluster runs below these levels. Tests do, to make the entries that old disks still hold.
        keys.may_tie = self.shared.feature_level >= Some(FeatureLevel::SAFEGUARDS);
        keys.may_chunk = self.shared.feature_level >= Some(FeatureLevel::RELEASE_0_3);
        keys.level = self.shared.feature_level.unwrap_or_default();
        (keys.deadline, keys.calendar) = (self.shared.timer.deadline(), calendar);
        (keys.expiry_ms, keys.latest_ms) = (expiry_ms, latest_ms);
        (keys.hints, keys.micros) = (&self.shared.hints, micros);
        if self.session.front.reruns.reads_time {
            keys.expiry_ms = keys.shown_ms();
        }
        Call {
            data: datatypes::Call {
                args: self.args,
                keys,
                reply: self.reply,
                attempt: Attempt::default(),
                named: &mut self.shared.written.named,
                first_sent_ms: None,
                is_no_hold: self.session.no_hold,
                is_scripted: false,
                is_reply_used: false,
            },
            pubsub: Reach::Here(&mut self.shared.pubsub),
            scripts: Reach::Here(&mut self.shared.scripts),
            sandbox: &mut self.shared.sandbox,
            jobs: Some((&self.shared.jobs, &mut self.shared.trades)),
            stats: &mut self.shared.stats,
            ledger: &mut self.shared.ledger,
            receipts_kept: self.shared.config.receipts_kept,
            slot,
            names_no_key: slot.is_none() || self.tally.found_slot.is_some(),
            script_seed: None,
            role: self.session.role.unwrap_or(Role::ReadOnly),
            is_settling: false,
            publications: Vec::new(),
            is_repeated: false,
            is_map_behind,
            is_ordered: self.session.is_ordered,
            totals: &mut self.session.front.totals,
            lacks_count: false,
        }
    }

    /// A message waits as its publisher's reply does. Whoever gets it can then read what was
    /// written before it, in this request or an earlier one on the connection.
    fn publish(&mut self, mut publication: Publication, written: Option<Slot>) {
        publication.stamp = self.host.myself().map(|myself| Stamp {
            node: myself.id,
            incarnation: myself.log,
            // It is numbered when it goes out.
            number: 0,
        });
        publication.awaited_until = self.session.is_ordered.then_some(Time::NEVER);
        // The reply must wait as long, or the client's next message could overtake this one.
        if !self.is_first_in_line {
            self.tally.shown = self.host.log().last_seq();
        }
        (self.shared.pubsub).publish(publication, self.tally.shown, written, self.clock.now);
        self.shared.pubsub.release_saved(self.host.log());
    }

    /// For scans and counts, which read the log without a view: all of the slot must be here, and
    /// the reply waits for every write so far.
    pub fn admit_whole_slot(&mut self, slot: Slot) -> Outcome {
        self.admit_replayed(slot)?;
        crate::families::scars::require_none(self.host.log(), slot)?;
        if (self.shared.trades).has_doubt(
            self.host.log(),
            slot,
            self.session.front.began.unwrap_or(self.clock.now),
        ) {
            return Err(self.unless_blocked(Stop::Held(slot, Cause::Locked)));
        }
        self.confirm(Some(slot))?;
        self.tally.work += STEP_WORK / 4;
        self.tally.shown = self.tally.shown.max(self.host.log().last_seq());
        Ok(())
    }

    /// Holds the request until all of the slot is in memory.
    pub fn admit_replayed(&mut self, slot: Slot) -> Outcome {
        if self.admit(slot)?.is_some() && !Mutant::ScanDuringReplay.is_on() {
            return Err(self.unless_blocked(Stop::Held(slot, Cause::NotReady)));
        }
        Ok(())
    }

    /// Whether the slot may be served now, which includes the check of the lease. While it is being
    /// replayed, returns the number above which entries are final.
    pub fn admit(&mut self, slot: Slot) -> Outcome<Option<Seq>> {
        self.tally.slot = Some(slot);
        (self.standing.refusals).map_or(Ok(()), |it| it.admit(slot))?;
        if self.shared.announcements.hold_up(slot) {
            return Err(self.unless_blocked(Stop::Held(slot, Cause::Locked)));
        }
        match self.host.access(slot) {
            Access::Open => Ok(None),
            Access::Restoring { final_above, .. } => Ok(Some(final_above)),
            Access::Wait => Err(Stop::Held(slot, Cause::NotReady)),
            Access::Unavailable(why) => Err(unavailable(why)),
            Access::TryAgain(why) => Err(Stop::Refused(format!("TRYAGAIN {why}").into())),
            Access::Moved(to) => Err(Stop::Refused(
                format!("MOVED {slot} {}:{}", to.ip(), to.port()).into(),
            )),
        }
    }

    /// A reply that shows a slot, and waits for no write of its own, must pass this
    /// (rule: wait-out-the-lease).
    #[inline]
    pub(crate) fn confirm(&mut self, slot: Option<Slot>) -> Outcome {
        let unconfirmed = slot.filter(|_| !self.session.freshness.confirm(self.host));
        unconfirmed.map_or(Ok(()), |slot| Err(Stop::Held(slot, Cause::Unconfirmed)))
    }

    /// The same, unless its sender has it confirmed. That shows no short pause (rule: witnesses-vouch).
    #[inline]
    pub(crate) fn confirm_unless_witnessed(
        &mut self,
        slot: Option<Slot>,
        rests_on_time: bool,
    ) -> Outcome {
        match self.session.freshness.is_witnessed() && !rests_on_time {
            true => Ok(()),
            false => self.confirm(slot),
        }
    }

    /// A read has met an unsaved write, and its reply would have to wait. Replaces that reply, if
    /// it can, by the one that the read would have got just before that write.
    #[cold]
    fn answer_from_saved(&mut self, slot: Option<Slot>, command: &Command) {
        let Ok(final_above) = self.admit(slot.unwrap_or_default()) else {
            return;
        };
        let (first_bytes, args) = (self.reply.written().len(), self.args);
        let mut call = self.call(slot, final_above);
        call.keys.is_of_saved = true;
        let outcome = call.run(command, args);
        let has_used_time = call.keys.has_used_time();
        let effects = call.data.keys.into_effects();
        self.tally.work += effects.work;
        let rests_on_time = has_used_time || ends_within_leeway(&effects, self.clock.wall_ms);
        let outcome = match rests_on_time && self.session.freshness.is_witnessed() {
            true => outcome.and_then(|()| self.confirm(slot)),
            false => outcome,
        };
        // It writes if it finds a key expired, and that may be shown only once it is saved.
        if outcome.is_ok() && effects.writes.is_empty() && !self.reply.overflowed() {
            Mark::ReadFromSaved.hit();
            self.reply.drop_first(first_bytes);
            self.tally.shown = Seq(0);
        } else {
            self.reply.rewind(first_bytes);
        }
    }

    /// The same for each attempt, or a held request would wait for other random items each time.
    pub fn seed(&self) -> u64 {
        let began = self.session.front.began.unwrap_or(self.clock.now);
        began.0 ^ self.session.requests.rotate_right(24) ^ self.session.id.rotate_right(40)
    }

    /// For a request that names no command, or has the wrong number of arguments.
    fn reject(&mut self, error: Stop) -> Stop {
        transactions::spoil(self.session);
        match Keyword::new(self.args[0]).as_str() {
            "exec" => {
                return refused(
                    "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command",
                );
            }
            // A web page can make a browser post to this port. What follows must not be run.
            "post" | "host:" => self.session.quitting = true,
            _ => {}
        }
        error
    }

    /// Has these keys fetched. Fails if one of them may be in a segment that is lost.
    pub(crate) fn fetch(&mut self, slot: Slot, keys: &[&[u8]]) -> Outcome {
        let (mut outcome, mut first) = (Ok(()), Fetch::Ended);
        for key in keys {
            match crate::commit::fetch(self.host, slot, key) {
                Ok(fetch) => {
                    self.tally.began_fetch |= matches!(fetch, Fetch::Begun(_) | Fetch::Ended);
                    first = if first == Fetch::Ended { fetch } else { first };
                }
                Err(refusal) => outcome = Err(refusal),
            }
        }
        self.tally.fetch.get_or_insert(first);
        outcome
    }

    /// A write that seems to be growth may replace values that are not replayed yet. So it is held
    /// until those are in the log.
    #[cold]
    fn refuse_growth(&mut self, slot: Slot, writes: &[Write]) -> Stop {
        if let Ok(Some(final_above)) = self.admit(slot) {
            let log = &*self.host.log();
            let is_unsettled = |key: &&[u8]| {
                log.settled((slot, key), log.get(slot, key), final_above)
                    .is_err()
            };
            let unsettled: Vec<_> = writes
                .iter()
                .map(|write| write.key)
                .filter(is_unsettled)
                .collect();
            if !unsettled.is_empty() && self.fetch(slot, &unsettled).is_ok() {
                return Stop::Held(slot, Cause::NotReady);
            }
        }
        Mark::WriteOutOfMemory.hit();
        self.shared.census.last_out_of_memory = Some(self.clock.now);
        refused("OOM command not allowed: there is no room for more data")
    }

    /// A request is not held for a replay that cannot go on, nor for a trade or a count while others share its connection.
    fn unless_blocked(&self, stop: Stop) -> Stop {
        if matches!(stop, Stop::Held(_, Cause::Locked | Cause::Counting)) && self.session.is_shared
        {
            return refused(scatterback_protocol::ALONE);
        }
        let Stop::Held(slot, Cause::NotReady) = stop else {
            return stop;
        };
        match self.host.access(slot) {
            Access::Restoring {
                blocked: Some(why), ..
            } => unavailable(why),
            _ => stop,
        }
    }

    /// Whether keys that had expired by `at_ms` need no tombstones, because none can be written and
    /// the expiry watermark has passed them. If it has not, it soon will. Holding the request would
    /// hold up its whole connection.
    #[cold]
    fn may_expire_unwritten(&mut self, at_ms: u64, tombstones: &[Write]) -> bool {
        matches!(self.host.writes(), Writes::Refused(_))
            // A long trade that comes after this read takes them for alive.
            && !(tombstones.iter()).any(|it| self.host.log().locks.forbid(it.key, false))
            && self.host.reach_expiry_watermark(at_ms)
    }

    /// Whether the write that has just run on a view may take effect. That is asked even if it has changed
    /// nothing, since it might have after the older ones.
    #[inline]
    fn admit_write(&mut self, timed: &Timed, slot: Slot, writes: &[Write]) -> Outcome {
        // A blocked request keeps the place that it had when it first ran, and a hang-up ends it.
        if self.session.front.wait.is_some() {
            return Ok(());
        }
        if !(self.shared.waiters).has_offered_to(self.session.origin.client) {
            self.await_turn(Wanted::Keys(slot))?;
        }
        carriers::admit(self, slot)?;
        let (stamp, now) = (&timed.stamp, self.clock.now);
        let written = &mut self.shared.written;
        let sent_by = timed.sent_by().min(self.session.front.began.unwrap_or(now));
        if written.is_kept(stamp.writer, sent_by, now) {
            return Err(Stop::Held(slot, Cause::Kept));
        }
        let remover = Remover {
            writes,
            since: sent_by,
            has_departed: self.session.has_hung_up || stamp.may_have_left(),
        };
        if (self.shared.waiters.claims).hold_up(written, &remover, self.host.log(), now) {
            return Err(Stop::Held(slot, Cause::Owed));
        }
        admission::judge(self, timed, slot)
    }

    #[inline]
    pub(crate) fn await_turn(&mut self, wanted: Wanted) -> Outcome {
        (self.standing.refusals).map_or(Ok(()), Refusals::admit_write)?;
        let (departed, number) = (&mut self.shared.departed, self.standing.number);
        let cause =
            match departed.ahead_of(number, (wanted, &self.shared.written.named), self.clock.now) {
                None => return Ok(()),
                Some(_) if Mutant::OvertakeDeparted.is_on() => return Ok(()),
                Some(cause) => cause,
            };
        departed.add_waiter(number, self.session.origin.client);
        Err(Stop::Held(wanted.slot().unwrap_or_default(), cause))
    }

    /// A write waits for the older jobs that have its keys, and breaks the younger
    /// (rule: reserved-keys-stay).
    fn await_jobs(&mut self, slot: Slot, writes: &[Write]) -> Outcome {
        let rank = self.session.front.job.as_ref().map_or(
            Rank {
                began: self.session.front.began.unwrap_or(self.clock.now),
                number: u64::MAX,
            },
            |it| it.rank(),
        );
        let keys = writes.iter().map(|it| it.key);
        match self.host.log().reservations.admit(rank, slot, keys) {
            Err(holder) if !Mutant::WriteIgnoresReservation.is_on() => {
                Mark::WriteHeldForJob.hit();
                Err(self.shared.jobs.wait_for(holder, self.session, slot))
            }
            _ => Ok(()),
        }
    }

    fn append(
        &mut self,
        slot: Slot,
        effects: &mut Effects,
        first_sent_ms: Option<u64>,
    ) -> Outcome<Seq> {
        let writes = &effects.writes[..];
        let pass = gate::enter(effects.only_removes, self.host)?;
        let pass = pass.ok_or(Stop::Held(slot, Cause::Backlog))?;
        let locks = &self.host.log().locks;
        if writes.iter().any(|it| locks.forbid(it.key, true)) {
            return Err(self.unless_blocked(Stop::Held(slot, Cause::Locked)));
        }
        if !self.host.log().reservations.is_empty() {
            self.await_jobs(slot, writes)?;
        }
        let log = self.host.log();
        let (unsaved_before, only_removes) = (log.unsaved_bytes(), effects.only_removes);
        // A request that has read no key replaces values, and does not change them.
        log.may_patch = effects.hits > 0;
        log.are_sizes_checked = effects.are_sizes_checked;
        let terms = (slot, only_removes, first_sent_ms);
        let mut appended = pass.append(log, terms, writes);
        if appended == Err(AppendError::OutOfMemory)
            && dating::squeeze(&mut effects.writes, slot, log)
        {
            appended = pass.append(log, terms, &effects.writes);
        }
        let writes = &effects.writes[..];
        (log.may_patch, log.are_sizes_checked) = (false, false);
        let seq = appended.map_err(|error| match error {
            AppendError::OutOfMemory => self.refuse_growth(slot, writes),
            AppendError::CleanerBehind => Stop::Held(slot, Cause::Cleaner),
            AppendError::TooLarge => too_large(self.host.log().value_bytes_max()),
        })?;
        self.tally.appended_bytes += self.host.log().unsaved_bytes() - unsaved_before;
        self.session.freshness.note_write();
        self.shared.watches.note(writes);
        self.shared.waiters.note(writes);
        self.shared.new_keys.note(slot, writes, self.clock.now);
        self.shared.pages_written += writes.iter().filter(|it| it.kind == Kind::Page).count();
        Ok(seq)
    }
}

impl<'a, 'log> Deref for Call<'a, 'log> {
    type Target = datatypes::Call<'a, 'log>;

    fn deref(&self) -> &Self::Target {
        &self.data
    }
}

impl DerefMut for Call<'_, '_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.data
    }
}

impl<'a> Call<'a, '_> {
    /// Runs one command, whose own error is a reply like any other. So a command must not write
    /// before it has checked all that can fail.
    pub fn run(&mut self, command: &Command, args: Args<'a>) -> Outcome {
        self.keys.charge(STEP_WORK)?;
        self.args = args;
        if args.len() > 2 && command.keys != Keys::First {
            self.keys.prefetch(command.keys_in(args));
        }
        let is_write = command.writes && self.role != Role::ReadOnly;
        let before = self.reply.written().len();
        let puts = self.keys.puts();
        self.keys.touches.begin(effect::noting(command, is_write));
        let outcome = match Run::of(command) {
            Run::Data(run) => run(&mut self.data),
            Run::Node(run) => run(self),
            Run::Server(_) | Run::Control(_) => {
                unreachable!("only a command on keys is given a view")
            }
        };
        let has_failed = match outcome {
            Err(Stop::Error(text)) => {
                self.reply.rewind(before);
                self.reply.error(&text);
                true
            }
            outcome => outcome.map(|()| false)?,
        };
        let has_put = self.keys.puts() > puts;
        let destination = command.destination(args);
        if let Some(to) = destination {
            // (rule: no-torn-transactions)
            (command.keys_in(args)).for_each(|from| self.keys.pass_ties(from, to));
        }
        if is_write {
            effect::note(
                self.data.named,
                (command, args),
                has_failed,
                &self.data.reply.written()[before..],
                &mut self.data.keys,
            );
        }
        // A script goes on after its command.
        self.keys.touches.begin(effect::noting(command, false));
        if is_write
            && has_put
            && let Some(removal) = command.removal(args)
        {
            (command.keys_in(args))
                .filter(|key| destination.is_none() || *key == args[1])
                .for_each(|key| self.named.note_removal(key, removal));
        }
        let replied = self.reply.written().len() - before;
        self.keys.charge(replied * FRESH_BYTE_WORK)
    }
}

fn try_again(why: &str) -> Stop {
    Stop::Refused(format!("TRYAGAIN {why}").into())
}

fn unavailable(why: &str) -> Stop {
    Stop::Refused(format!("UNAVAILABLE {why}").into())
}
