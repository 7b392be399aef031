//! What a sender and a master agree on, so that the write of a client that has given up does not
//! replace a newer one (rule: no-late-writes).
//!
//! Every write has a time until which its sender vouches for the client. A master refuses it only if
//! someone else has written one of its keys since. The sender then looks at the client's connection, and
//! tries again with a new time unless the client has given up. The sender is a proxy, or the node itself
//! for a direct client.
//!
//! A client that has waited can give up at any moment, so a repeat is vouched for only until it is sent.
//! If it is late even so, the master keeps its keys for the next repeat.
//!
//! Only the kernel's ticks date a close, and those can stand still. So a close that is seen late may have come at
//! once or after a wait, and its sender is *unsure*. It then keeps the client's writes ahead of its own later ones,
//! and the master refuses those that could replace what another sender has written.

use crate::Time;
use std::time::Duration;

/// No client is taken to give up sooner than this.
pub const GRACE: Duration = Duration::from_millis(20);
/// A socket with so much unread input may have had no room for the client's close.
pub const FULL_BYTES: usize = 32 << 10;
/// A close is behind at most the buffers of two sockets, so reading this much further finds it.
pub const READ_ON_BYTES: usize = 16 << 20;
/// A master's refusal begins with this. The next word is a reading of its clock.
pub const LATE: &str = "LATE";
/// `CLIENT CLOCK` takes this as an argument at the nodes that know all of a [`Stamp`].
pub const STAMP_VERSION: &str = "2";
/// The writers of one sender differ only in these bits. All are set for a client of whom it is unsure.
pub const UNSURE: u64 = u32::MAX as u64;

/// What a sender says of a write. It follows the digits of `ONCE`'s `sent-ms`, in the same word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// The client had not given up by this time, on the master's clock.
    pub until: Time,
    /// That clock had reached this when the write was sent, unless it has stood still.
    pub sent: Time,
    /// Stands for the client's connection, whose own writes make none of its others late.
    pub writer: u64,
    /// The write is the rest of a transaction that has begun. It is never refused, but leaves alone the keys
    /// and members that others have overwritten since.
    pub finishes: bool,
    /// For a repeat: the sender has had the write for at least this long.
    pub waited: Duration,
    /// The write must run behind others that were sent on its connection from this time on. It is refused if
    /// any of those may have been.
    pub follows: Option<Time>,
}

impl Stamp {
    /// Whether the sender cannot tell if the client has waited before its close.
    pub fn is_unsure(&self) -> bool {
        self.writer & UNSURE == UNSURE
    }

    /// The last two fields are left out if they are empty.
    #[inline]
    pub fn encode(&self, mut append: impl FnMut(&[u8])) {
        append(&[b':', self.finishes.into()]);
        append(
            [self.until.0, self.sent.0, self.writer]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
        if !self.waited.is_zero() || self.follows.is_some() {
            let rest = [Time(0) + self.waited, self.follows.unwrap_or(Time::NEVER)];
            append(rest.map(|it| it.0.to_le_bytes()).as_flattened());
        }
    }

    /// Parts a word into what comes before its stamp, and the stamp. None if that is malformed.
    pub fn split(word: &[u8]) -> Option<(&[u8], Option<Stamp>)> {
        let Some(start) = word.iter().position(|&byte| byte == b':') else {
            return Some((word, None));
        };
        let (digits, [_, mode @ (0 | 1), numbers @ ..]) = word.split_at(start) else {
            return None;
        };
        let (numbers @ ([_, _, _] | [_, _, _, _, _]), []) = numbers.as_chunks() else {
            return None;
        };
        let number = |at: usize| numbers.get(at).copied().map(u64::from_le_bytes);
        let stamp = Stamp {
            until: Time(number(0)?),
            sent: Time(number(1)?),
            writer: number(2)?,
            finishes: *mode == 1,
            waited: Duration::from_nanos(number(3).unwrap_or(0)),
            follows: number(4).map(Time).filter(|&it| it != Time::NEVER),
        };
        Some((digits, Some(stamp)))
    }
}

/// A master's clock, as a sender knows it. Any delay of a reading makes stamps early, which costs a round
/// trip at worst.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeClock {
    reading: Time,
    learnt_at: Time,
}

impl NodeClock {
    /// `now` is the sender's time, from after the reply with that `reading` had arrived.
    pub fn learn(&mut self, reading: Time, now: Time) {
        (self.reading, self.learnt_at) = (reading, now);
    }

    /// The sender's time of the last reading.
    pub fn learnt_at(&self) -> Time {
        self.learnt_at
    }

    /// From the sender's clock to the master's.
    pub fn translate(&self, own: Time) -> Time {
        if own == Time::NEVER {
            return own;
        }
        let later = self.reading + (own - self.learnt_at);
        Time((later.0).saturating_sub(self.learnt_at.0.saturating_sub(own.0)))
    }

    /// The reading in the text of an error, if that refuses a late write.
    pub fn reading_in(error: &str) -> Option<Time> {
        let rest = error.strip_prefix(LATE)?.strip_prefix(' ')?;
        rest.split(' ').next()?.parse().ok().map(Time)
    }
}

/// What one look at a client's socket shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sighting {
    pub socket: Socket,
    /// How long ago data last came from the client, by the kernel's ticks.
    pub since_data: Duration,
    /// The same for any packet, such as its close.
    pub since_packet: Duration,
    /// Both may be too short by this much, because the ticks are behind. Either may be too long by any time.
    pub lag: Duration,
    /// A reply is on its way, and the client's machine has yet to acknowledge or reset it.
    pub has_unacknowledged: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Socket {
    #[default]
    Open,
    /// It seems open, but a close may be waiting for room, on the client's machine.
    Full,
    /// The client sends nothing more. It may have gone, or may still read.
    HungUp,
    Reset,
}

/// What is to become of a write that the master has found late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The sender now vouches until this time.
    Again(Time),
    /// An acknowledgement will tell, or else the rest of the input.
    Undecided,
    GivenUp,
}

/// What a sender knows of whether one client still wants its writes, on the sender's clock.
///
/// A client has given up if it hung up after waiting for [`GRACE`], and its machine has acknowledged no
/// reply since. A socket that is closed answers data with a reset, so only one that is still read does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Presence {
    state: State,
    /// It had not closed by then.
    seen_at: Time,
    waiting_since: Time,
    replied_at: Time,
    /// A close that was stuck would have come by then, since the socket has had room.
    unstuck_at: Time,
    is_deep: bool,
    /// The ticks show no wait before its close, but they may have stood still.
    seems_hasty: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Open,
    Full,
    /// It was full at the look before, so the close may be on its way.
    Emptied,
    /// It has hung up after a wait. The flag says that a reply has been sent since.
    Suspect(bool),
    /// It has hung up, and wants all its writes. That does not expire, or loaders would lose theirs.
    Patient,
    Gone,
}

impl Presence {
    pub fn new(now: Time) -> Presence {
        Presence {
            seen_at: now,
            waiting_since: now,
            ..Presence::default()
        }
    }

    /// Input has been read, and nothing earlier is unanswered.
    pub fn note_request(&mut self, now: Time) {
        (self.waiting_since, self.is_deep) = (now, false);
    }

    /// Replies have gone to the socket. If they are those of a pipeline that `is_deep`, its client
    /// expects to wait for all of them, and its wait begins anew.
    pub fn note_reply(&mut self, now: Time, is_deep: bool) {
        self.replied_at = now;
        self.is_deep |= is_deep;
        if let State::Suspect(has_reply) = &mut self.state {
            *has_reply = true;
        }
    }

    /// A read was so large, or so much is left unread, that the socket may have been full.
    pub fn note_full(&mut self) {
        self.unstuck_at = Time::NEVER;
        if !self.has_hung_up() {
            self.state = State::Full;
        }
    }

    /// All that had arrived by then has been read.
    pub fn note_room(&mut self, now: Time) {
        self.unstuck_at = self.unstuck_at.min(now + GRACE / 2);
    }

    /// The client had not hung up by then, as far as its socket can show.
    pub fn note_poll(&mut self, polled_at: Time) {
        if !self.has_hung_up() && self.unstuck_at < polled_at {
            self.state = State::Open;
        }
        if self.is_open() {
            self.seen_at = self.seen_at.max(polled_at);
        }
    }

    pub fn observe(&mut self, now: Time, sighting: Sighting) {
        use State::{Emptied, Full, Gone, Open, Patient, Suspect};
        // The last data was sent before any close, and the socket had room until then.
        self.note_poll(earlier(now, sighting.since_data + sighting.lag));
        match sighting.socket {
            Socket::Full => self.unstuck_at = Time::NEVER,
            _ => self.note_room(now),
        }
        self.state = match (self.state, sighting.socket) {
            (Open | Emptied, Socket::Open) => Open,
            (Full, Socket::Open) => Emptied,
            (Open | Emptied | Full, Socket::Full) => Full,
            (Open | Emptied | Full, _) => self.judge_close(now, sighting),
            (Suspect(_), Socket::Reset) => Gone,
            (Suspect(true), _) if !sighting.has_unacknowledged => Patient,
            (settled, _) => settled,
        };
        self.note_poll(now);
        if !self.has_hung_up() && !sighting.has_unacknowledged {
            self.seen_at = self.seen_at.max(self.replied_at);
        }
    }

    fn judge_close(&mut self, now: Time, sighting: Sighting) -> State {
        let (ago, is_reset) = (|age| earlier(now, age), sighting.socket == Socket::Reset);
        // The kernel does not date a reset.
        let closed_at = ago(sighting.since_packet * u32::from(!is_reset));
        let [by_ticks, at_earliest] = [Duration::ZERO, sighting.lag]
            .map(|it| self.wait_began(ago(sighting.since_data + it), is_reset));
        if self.is_open() {
            let last_packet = ago(sighting.since_packet.min(sighting.since_data) + sighting.lag);
            self.seen_at = self.seen_at.min(closed_at).max(last_packet);
        }
        self.seems_hasty = closed_at + GRACE / 4 < by_ticks + GRACE;
        if self.seems_hasty {
            self.seen_at = self.seen_at.max(at_earliest + GRACE);
        }
        match () {
            () if self.seems_hasty && now < at_earliest + GRACE => State::Patient,
            () if is_reset => State::Gone,
            () => State::Suspect(false),
        }
    }

    fn wait_began(&self, data_at: Time, is_reset: bool) -> Time {
        let mut since = self.waiting_since.min(data_at);
        // Reading a full socket lets in the rest and the close together, however long ago those were sent.
        if !self.is_open() {
            since = since.min(self.seen_at);
        }
        match self.is_deep && !is_reset {
            true => since.max(self.replied_at),
            false => since,
        }
    }

    /// Whether it may as well have closed at once as have given up.
    pub fn is_unsure(&self) -> bool {
        self.seems_hasty && self.state != State::Patient
    }

    /// The same, but a client that seems to have closed at once is taken to have.
    pub fn by_ticks(mut self) -> Presence {
        if self.seems_hasty {
            self.state = State::Patient;
        }
        self
    }

    /// Whether a close would have been reported by the last poll.
    pub fn is_open(&self) -> bool {
        self.state == State::Open
    }

    pub fn has_hung_up(&self) -> bool {
        matches!(self.state, State::Suspect(_) | State::Patient | State::Gone)
    }

    /// Whether it may have given up, so that another look could change what is vouched for.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.state, State::Full | State::Emptied | State::Suspect(_))
    }

    /// Until when the client wanted a write that had `arrived` by that time.
    pub fn vouch(&self, arrived: Time) -> Time {
        match self.state {
            State::Open => self.seen_at.max(arrived + GRACE),
            State::Full | State::Emptied => {
                let wait_began = self.seen_at.min(arrived.max(self.replied_at));
                self.seen_at.max(wait_began + GRACE)
            }
            State::Suspect(_) | State::Gone => self.seen_at,
            State::Patient => Time::NEVER,
        }
    }

    /// This follows a look.
    pub fn after_late(&self, now: Time) -> Verdict {
        match self.state {
            State::Patient => Verdict::Again(Time::NEVER),
            State::Open => Verdict::Again(self.seen_at),
            State::Full | State::Emptied if now < self.vouch(Time(0)) => Verdict::Again(now),
            State::Full | State::Emptied | State::Suspect(true) => Verdict::Undecided,
            State::Suspect(false) | State::Gone => Verdict::GivenUp,
        }
    }
}

/// Returns a sighting and its time. It is taken again if the thread has stood still meanwhile, since all its
/// dates would be wrong by that much, in one direction or the other.
pub fn look(clock: impl Fn() -> Time, sight: impl Fn() -> Sighting) -> (Time, Sighting) {
    loop {
        let (now, sighting) = (clock(), sight());
        if clock() - now < GRACE / 20 {
            return (now, sighting);
        }
    }
}

/// The time so long before another, on the same clock.
pub fn earlier(time: Time, by: Duration) -> Time {
    Time(time.0.saturating_sub(by.as_nanos() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(0) + Duration::from_millis(ms)
    }

    fn sighting(socket: Socket, since_data_ms: u64, since_packet_ms: u64) -> Sighting {
        Sighting {
            socket,
            since_data: Duration::from_millis(since_data_ms),
            since_packet: Duration::from_millis(since_packet_ms),
            ..Sighting::default()
        }
    }

    /// It has sent a request at 100 ms and hung up so much later, which the sender sees at 1 s.
    fn hung_up_after(ms: u64) -> Presence {
        let mut presence = Presence::new(at(0));
        presence.note_request(at(1000));
        let (seen, lag) = (sighting(Socket::HungUp, 900, 900 - ms), GRACE / 2);
        presence.observe(at(1000), Sighting { lag, ..seen });
        presence
    }

    #[test]
    fn a_stamp_survives_its_encoding_and_a_damaged_one_is_refused() {
        let short = Stamp {
            until: Time(u64::from(b':')),
            sent: Time(5),
            writer: 7,
            finishes: true,
            ..Stamp::default()
        };
        let (waited, follows) = (GRACE, Some(Time(0)));
        for stamp in [short, Stamp { waited, ..short }, Stamp { follows, ..short }] {
            let mut word = b"123".to_vec();
            stamp.encode(|bytes| word.extend(bytes));
            assert_eq!(Stamp::split(&word), Some((&b"123"[..], Some(stamp))));
            assert_eq!(Stamp::split(&word[..29]), Some((&b"123"[..], Some(short))));
            assert!((4..word.len()).all(|it| it == 29 || Stamp::split(&word[..it]).is_none()));
        }
        assert_eq!(Stamp::split(b"123"), Some((&b"123"[..], None)));
    }

    #[test]
    fn a_pause_on_either_side_of_a_sighting_does_not_move_the_close() {
        for pause_before_step in 1..=2 {
            let step = std::cell::Cell::new(0);
            let ms = || match step.replace(step.get() + 1) < pause_before_step {
                true => 100,
                false => 200,
            };
            let sight = || match ms() {
                ms @ 150.. => sighting(Socket::HungUp, ms - 100, ms - 150),
                _ => sighting(Socket::Open, 0, 0),
            };
            let (now, seen) = look(|| at(ms()), sight);
            let close = (seen.socket, earlier(now, seen.since_packet));
            assert_eq!(close, (Socket::HungUp, at(150)));
        }
    }

    #[test]
    fn times_are_translated_on_both_sides_of_a_reading() {
        let mut clock = NodeClock::default();
        clock.learn(NodeClock::reading_in("LATE 50000000 why").unwrap(), at(900));
        let own = [at(0), at(890), at(910), Time::NEVER];
        let theirs = [at(0), at(40), at(60), Time::NEVER];
        assert_eq!(own.map(|it| clock.translate(it)), theirs);
    }

    #[test]
    fn only_a_client_that_has_waited_has_given_up_however_late_that_is_seen() {
        assert_eq!(hung_up_after(14).by_ticks().vouch(at(1000)), Time::NEVER);
        // The kernel counts 16 ms for a wait of 20 if its last tick is late.
        assert_eq!(hung_up_after(16).after_late(at(1000)), Verdict::GivenUp);
        assert_eq!(hung_up_after(20).vouch(at(1000)), at(110));
        assert_eq!(hung_up_after(20).after_late(at(1000)), Verdict::GivenUp);
    }

    /// The ticks stand from one time to another. The request comes at 100 ms, and is read then or with the close.
    #[test]
    fn no_stall_of_the_ticks_vouches_for_a_client_beyond_the_close_that_ends_its_wait() {
        let stalls = (60..160).flat_map(|from| (from..200).map(move |to| from..to));
        for stall in stalls {
            let ticks = |ms| (if stall.contains(&ms) { stall.start } else { ms }) / 4 * 4;
            for (closed, seen, is_read) in [(120, 120, false), (122, 150, true), (140, 170, false)]
            {
                let mut presence = Presence::new(at(0));
                presence.note_request(if is_read { at(100) } else { Time::NEVER });
                let [data, packet] = [100, closed].map(|it| ticks(seen) - ticks(it));
                let lag = Duration::from_millis(seen - ticks(seen));
                presence.observe(
                    at(seen),
                    Sighting {
                        lag,
                        ..sighting(Socket::HungUp, data, packet)
                    },
                );
                assert!(presence.vouch(at(100)) <= at(closed), "{stall:?}");
                assert_eq!(presence.after_late(at(seen)), Verdict::GivenUp);
            }
        }
    }

    #[test]
    fn an_acknowledgement_clears_it_for_good_and_a_reset_does_not() {
        for (socket, verdict) in [
            (Socket::HungUp, Verdict::Again(Time::NEVER)),
            (Socket::Reset, Verdict::GivenUp),
        ] {
            let mut presence = hung_up_after(100);
            presence.note_reply(at(1001), false);
            assert_eq!(presence.after_late(at(1001)), Verdict::Undecided);
            presence.observe(at(1002), sighting(socket, 902, 0));
            assert_eq!(presence.after_late(at(9000)), verdict);
        }
    }

    #[test]
    fn input_from_a_full_socket_is_as_old_as_the_last_sign_of_its_client() {
        let mut presence = Presence::new(at(0));
        presence.note_full();
        presence.observe(at(500), sighting(Socket::Full, 0, 0));
        assert_eq!(presence.vouch(at(500)), at(20));
        presence.observe(at(501), sighting(Socket::Open, 0, 0));
        assert_eq!(presence.after_late(at(501)), Verdict::Undecided);
        let mut closed = presence;
        closed.note_request(at(501));
        closed.observe(at(502), sighting(Socket::HungUp, 0, 0));
        assert_eq!(closed.vouch(at(502)), at(0));
        presence.observe(at(502), sighting(Socket::Open, 1, 1));
        assert_eq!(presence.after_late(at(502)), Verdict::Again(at(502)));
    }

    #[test]
    fn a_client_that_fills_its_socket_after_a_wait_gets_no_new_grace_for_its_old_write() {
        let mut presence = Presence::new(at(0));
        presence.note_poll(at(500));
        presence.observe(at(501), sighting(Socket::Full, 1, 1));
        assert_eq!(presence.vouch(at(0)), at(500));
        assert_eq!(presence.after_late(at(501)), Verdict::Undecided);
    }

    #[test]
    fn a_socket_that_has_long_had_room_hides_no_close() {
        for (room_ms, until) in [(495, at(0)), (100, Time::NEVER)] {
            let mut presence = Presence::new(at(0));
            presence.note_full();
            presence.note_room(at(room_ms));
            presence.note_request(at(500));
            presence.observe(at(500), sighting(Socket::HungUp, 0, 0));
            assert_eq!(presence.vouch(at(500)), until);
        }
    }

    #[test]
    fn a_look_before_the_first_read_dates_a_full_socket() {
        let mut presence = Presence::new(at(0));
        presence.observe(at(500), sighting(Socket::Full, 100, 100));
        assert_eq!(presence.vouch(at(500)), at(420));
    }
}
