//! Says until when one client wanted its writes. A master refuses a write only if someone else has
//! written one of its keys since then, and only then does it matter whether the client has given up.
//!
//! The judgement of the client's socket is [`Presence`], as at a node. This decides when to look.
//! That judgement rests on the kernel's ticks, and may take a client that has given up for one that has not. So
//! whatever runs on its word alone yields to the writes that have come since the close (rule: no-late-writes).

use super::{Ask, Host, LinkClock, Place, Routes};
use scatterback_client::Error;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::late::{
    GRACE, LATE, LOADER_PATIENCE, Presence, Sighting, Socket, Verdict, Yield, earlier, look,
};
use std::cell::Cell;
use std::time::Duration;

/// The writes of a deep pipeline share a look for this long. An older look only makes stamps earlier.
const LOOK_LASTS: Duration = Duration::from_millis(1);
/// Without room to look for its close, a loader counts as connected for this long after it has taken a reply.
const STREAM_PATIENCE: Duration = Duration::from_secs(1);

pub const GIVEN_UP: &str =
    "the write could replace a newer one, and its client has hung up while it waited";
pub const GAVE_WAY: &str = "the write could replace a later one, which has gone ahead since this client had hung up and stood still, in an outage or with its replies unread";

pub(super) struct Voucher {
    presence: Cell<Presence>,
    looked_at: Cell<Time>,
    /// Whatever is read from now on has arrived after this.
    drained_at: Cell<Time>,
    /// The input of the last read has arrived between these times.
    input: Cell<(Time, Time)>,
    /// Before its first reply, when it connected.
    replied_at: Cell<Time>,
    /// Its socket may have been full since it last had all its replies.
    is_loader: Cell<bool>,
    /// It has had replies in that time.
    is_streaming: Cell<bool>,
    /// In that time, it has waited for the writes of a client that has hung up, which may take long.
    has_queued: Cell<bool>,
    /// The last read has left nothing in the socket.
    is_drained: Cell<bool>,
    /// Its close has come with its last input, and within a loader's patience.
    has_ended_in_time: Cell<bool>,
    /// When its socket was last found full while it had queued. Its close could not come sooner.
    held_back_at: Cell<Time>,
    /// Later writes have not waited for its requests from this place on, since this time.
    gave_way: Cell<Option<(Place, Time)>>,
    /// The client was there then. Its socket may have been full since, and it has had no reply.
    stuck_since: Cell<Time>,
    /// It has hung up after this time, and its writes yield in this way.
    close: Cell<Option<(Time, Yield)>>,
}

impl Voucher {
    pub fn new(connected_at: Time) -> Voucher {
        Voucher {
            presence: Cell::new(Presence::new(connected_at)),
            looked_at: Cell::default(),
            drained_at: Cell::default(),
            input: Cell::default(),
            replied_at: Cell::new(connected_at),
            is_loader: Cell::default(),
            is_streaming: Cell::default(),
            has_queued: Cell::default(),
            is_drained: Cell::default(),
            has_ended_in_time: Cell::default(),
            held_back_at: Cell::default(),
            gave_way: Cell::default(),
            stuck_since: Cell::new(Time::NEVER),
            close: Cell::default(),
        }
    }

    /// `drained_at` is when the read began, if it has left nothing in the socket.
    pub fn note_input(&self, now: Time, drained_at: Option<Time>, begins_wait: bool) {
        if begins_wait {
            self.forget_last_wait(now);
        }
        self.input.set((self.drained_at.get(), now));
        if let Some(drained_at) = drained_at {
            self.drained_at.set(drained_at);
            self.change(|it| it.note_room(now));
        }
        self.is_drained.set(drained_at.is_some());
        // This read has made room, and what comes now may have waited on the client's machine.
        if drained_at.is_none() && now - self.drained_at.get() > GRACE / 2 {
            self.change(|it| it.note_poll(self.drained_at.get()));
            self.change(Presence::note_full);
            self.is_loader.set(true);
        }
    }

    /// All that has been read is answered. Unless more lay in the socket, the client is a loader no longer.
    fn forget_last_wait(&self, next_begins: Time) {
        if self.is_drained.get() && !self.has_hung_up() {
            self.is_loader.set(false);
            self.is_streaming.set(false);
        }
        self.has_queued.set(false);
        self.change(|it| it.note_request(next_begins));
    }

    pub fn note_replies(&self, now: Time, is_deep: bool) {
        self.change(|it| it.note_reply(now, is_deep));
        self.replied_at.set(now);
        if !self.has_hung_up() {
            self.stuck_since.set(Time::NEVER);
            self.is_streaming.set(self.is_loader.get());
        }
    }

    /// A time before which the client did not send the last input. If the socket has not been read for a
    /// while, the proxy may have stood still, so the kernel is asked. Its clock is coarse.
    pub fn date_input(&self, host: &impl Host) -> Time {
        let (mut after, read_at) = self.input.get();
        if read_at - after > GRACE / 2 {
            let (now, sighting) = self.look(host);
            let data_at = read_at.min(earlier(now, sighting.since_data));
            after = after.max(earlier(data_at, GRACE / 2));
            self.input.set((after, after));
        }
        after
    }

    pub fn look(&self, host: &impl Host) -> (Time, Sighting) {
        let (now, mut sighting) = look(|| host.routes().time(), || host.sight());
        if Mutant::ProxyTrustsFullSocket.is_on() && sighting.socket == Socket::Full {
            sighting.socket = Socket::Open;
        }
        if host.is_idle() {
            self.forget_last_wait(Time::NEVER);
        }
        if sighting.socket == Socket::Full && self.has_queued.get() {
            self.held_back_at.set(now);
        }
        if sighting.socket == Socket::HungUp && !self.has_hung_up() {
            let since = self.replied_at.get().max(self.held_back_at.get());
            let silence = earlier(now, sighting.since_packet) - since;
            let is_with_input = sighting.since_data < sighting.since_packet + GRACE;
            (self.has_ended_in_time).set(is_with_input && silence < LOADER_PATIENCE);
        }
        // Reading a full socket lets in the rest, so the dates of its packets hide a wait from before that.
        if now - self.stuck_since.get() >= LOADER_PATIENCE {
            self.change(|it| it.note_wait_since(self.stuck_since.get()));
        }
        let before = self.presence.get();
        self.change(|it| it.observe(now, sighting));
        if sighting.socket == Socket::Full {
            (self.stuck_since).update(|it| it.min(self.presence.get().seen_at()));
        }
        if self.has_hung_up() && !before.has_hung_up() {
            self.note_close(host, before.is_open(), now);
        }
        self.looked_at.set(now);
        (self.is_loader).update(|it| it || sighting.socket == Socket::Full);
        (now, sighting)
    }

    /// Only the proxy's own clock can show that a close is new, and so that no wait is hidden before it.
    fn note_close(&self, host: &impl Host, had_room: bool, now: Time) {
        let (looked_at, last_data) = host.date_close();
        let is_new = now - looked_at < GRACE;
        let after = match last_data {
            _ if !had_room => self.presence.get().seen_at(),
            Some(at) => at.max(looked_at),
            None if is_new => now,
            None => looked_at,
        };
        let yields = if is_new {
            Yield::ToKnown
        } else {
            Yield::ToPossible
        };
        (self.close).set(Some((after.min(self.stuck_since.get()), yields)));
    }

    /// Puts the time that is vouched for on the master's clock, and says whether the write is to yield.
    /// `is_excused` says that it was late, and runs again although it has not been tried in that way.
    pub fn stamp(
        &self,
        host: &impl Host,
        clock: &LinkClock,
        ask: Ask,
        (until, now): (Time, Time),
        is_excused: bool,
    ) -> (Time, Option<Yield>) {
        let presence = self.presence.get();
        let doubt = match self.close.get() {
            Some(_) if until != Time::NEVER && !is_excused => None,
            Some(_) if host.still_reads() => {
                return (clock.translate(now, GRACE), None);
            }
            Some(_) => self.last_sign(),
            None if is_excused && presence.is_in_doubt() => {
                Some((presence.seen_at(), Yield::ToKnown))
            }
            None => None,
        };
        let Some((since, yields)) = doubt else {
            let seen_at = presence.seen_at();
            // A hidden pause may lie between any two times, so a grace is counted from its start.
            let until = match until {
                Time::NEVER => until,
                _ if presence.has_hung_up() && until == seen_at => {
                    clock.translate(until.min(self.stuck_since.get()), Duration::ZERO)
                }
                _ if until == ask.sent_after + GRACE => (clock.translate(ask.sent_after, GRACE))
                    .max(clock.translate(seen_at.min(until), Duration::ZERO)),
                _ => clock.translate(until, Duration::ZERO),
            };
            return (until, None);
        };
        let began = ask.sent_after.min(since).max(presence.taken_at());
        match yields {
            // Its stamp may be a little early, and a write that nothing has held up must not suffer for that.
            Yield::ToKnown if !is_excused && now < began + GRACE => {
                (clock.translate(began, GRACE), None)
            }
            _ => (on_clock(clock, since, yields), Some(yields)),
        }
    }

    /// For a client that has hung up: when it was last known to be there, and to what its writes yield.
    fn last_sign(&self) -> Option<(Time, Yield)> {
        let ((after, yields), presence) = (self.close.get()?, self.presence.get());
        Some(match presence.still_reads() {
            true => (presence.taken_at(), Yield::ToKnown),
            false => (after.max(presence.taken_at()), yields),
        })
    }

    /// The same on a master's clock.
    pub fn since_close(&self, clock: &LinkClock) -> Option<(Time, Yield)> {
        (self.last_sign()).map(|(since, yields)| (on_clock(clock, since, yields), yields))
    }

    pub fn taken_at(&self) -> Time {
        self.presence.get().taken_at()
    }

    pub fn has_taken_since(&self, host: &impl Host, taken_at: Time) -> bool {
        self.look(host);
        self.taken_at() > taken_at
    }

    /// Whether it has only ended its input. Over TCP, a close after that sends nothing, so a reply's proof expires.
    pub fn is_reading(&self, host: &impl Host, now: Time) -> bool {
        let presence = self.presence.get();
        presence.still_reads() && now < presence.taken_at() + GRACE
            || presence.has_hung_up() && host.still_reads()
    }

    /// One of its writes waits for another client's. That is no excuse for an earlier silence.
    pub fn note_queued(&self, now: Time) {
        (self.has_queued).update(|it| it || now - self.replied_at.get() < LOADER_PATIENCE);
    }

    /// For a client that has hung up: when it was last sent a reply, if it still reads and has taken that.
    pub fn last_taken(&self, host: &impl Host) -> Option<Time> {
        let (_, sighting) = self.look(host);
        let has_all = sighting.socket == Socket::HungUp && !sighting.has_unacknowledged;
        (has_all && self.presence.get().still_reads()).then(|| self.replied_at.get())
    }

    /// It had not closed by then.
    pub fn seen_at(&self) -> Time {
        self.presence.get().seen_at()
    }

    pub fn has_queued(&self) -> bool {
        self.has_queued.get()
    }

    pub fn give_way(&self, from: Place, now: Time) {
        self.gave_way.set(Some((from, now)));
    }

    /// For a client that has hung up: its last sign of life, or `at` if that is earlier. It may have gone on
    /// at another proxy since then.
    pub fn present_until(&self, host: &impl Host, at: Time) -> Time {
        match host.still_reads() {
            true => at,
            false => at.min(self.last_sign().map_or(self.seen_at(), |it| it.0)),
        }
    }

    /// Since when later writes may have gone ahead of this one.
    #[inline]
    pub fn gave_way_at(&self, ask: Ask) -> Option<Time> {
        let (from, at) = self.gave_way.get()?;
        (ask.place.0 >= from.0).then_some(at)
    }

    pub fn has_hung_up(&self) -> bool {
        self.presence.get().has_hung_up()
    }

    /// For a client that has hung up: whether its writes may run although they are late.
    pub fn may_write_late(&self, host: &impl Host) -> bool {
        self.is_loader.get() || self.is_patient(host)
    }

    pub fn is_patient(&self, host: &impl Host) -> bool {
        self.presence.get().vouch(Time(0)) == Time::NEVER || !host.may_have_given_up()
    }

    /// The time for the stamp of an attempt that is made `now`.
    #[inline]
    pub fn vouch(&self, host: &impl Host, ask: Ask, now: Time) -> Time {
        if let Some(at) = self.gave_way_at(ask) {
            // A reply that it has taken since shows that it had only ended its input.
            if self.taken_at() < at && now - self.looked_at.get() >= LOOK_LASTS {
                self.look(host);
            }
            return self.present_until(host, at);
        }
        let until = || self.presence.get().vouch(ask.sent_after);
        let may_be_stale = until() - now < GRACE / 4 || self.presence.get().still_reads();
        if may_be_stale && now - self.looked_at.get() >= LOOK_LASTS {
            self.look(host);
        }
        until()
    }

    /// Whether the client still wants a command that is late. If that `has_yielded`, only proof will do.
    pub fn judge(&self, host: &impl Host, ask: Ask, has_yielded: bool) -> Verdict {
        let (now, sighting) = self.look(host);
        let (is_reset, is_next) = (
            sighting.socket == Socket::Reset,
            host.has_sent_all_before(ask.place),
        );
        let may_wait_on = self.has_queued.get() && !self.has_hung_up()
            || self.has_ended_in_time.get()
            || now - self.replied_at.get() < LOADER_PATIENCE;
        let is_streaming = self.is_streaming.get() && now - self.replied_at.get() < STREAM_PATIENCE;
        let verdict = match self.presence.get() {
            _ if self.is_reading(host, now) => Verdict::Again(Time::NEVER),
            it if has_yielded && it.has_hung_up() => Verdict::GivenUp,
            it => it.after_late(now),
        };
        match verdict {
            _ if Mutant::ProxyRefusesUnseen.is_on() => Verdict::GivenUp,
            _ if self.gave_way_at(ask).is_some() => Verdict::GivenUp,
            again @ Verdict::Again(_) => again,
            _ if !has_yielded && self.has_hung_up() && self.is_patient(host) => {
                Verdict::Again(Time::NEVER)
            }
            verdict if is_reset => verdict,
            _ if sighting.has_unacknowledged => Verdict::Undecided,
            // It has no room for them. A close with replies unread would have been a reset.
            _ if host.has_replies_in_socket() => Verdict::Again(now),
            _ if !has_yielded && is_next && self.is_loader.get() && may_wait_on => {
                Verdict::Again(now)
            }
            _ if !self.has_hung_up() && host.read_on() || !is_next => Verdict::Undecided,
            _ if has_yielded && !is_streaming && host.is_short_of_memory() => Verdict::GivenUp,
            // Only the reply to this command can show whether a close is stuck.
            _ if !self.has_hung_up() => Verdict::Again(now),
            verdict => verdict,
        }
    }

    /// For a write that is not sent again.
    pub fn refusal(&self, ask: Ask) -> Error {
        match self.gave_way_at(ask) {
            Some(_) => Error::NoEffect(GAVE_WAY.into()),
            None => Error::Server(format!("{LATE} {GIVEN_UP}")),
        }
    }

    fn change(&self, change: impl FnOnce(&mut Presence)) {
        let mut presence = self.presence.get();
        change(&mut presence);
        self.presence.set(presence);
    }
}

/// The time on a master's clock from which a write yields.
fn on_clock(clock: &LinkClock, since: Time, yields: Yield) -> Time {
    match yields {
        Yield::ToKnown => clock.estimate(since),
        Yield::ToPossible => clock.estimate(since).min(clock.translate(since, GRACE)),
    }
}
