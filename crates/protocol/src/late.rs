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
//! A client that hangs up without a visible wait may have given up too, or may want no reply. Its writes
//! *yield*: they are refused only where they would undo what another sender has written since the close.

use crate::Time;
pub use crate::stamp::old::{Stamp, Yield, abroad, after_breaches, proxy_of, sender_of};
pub use crate::stamp::{GRACE, LATE, STAMP_VERSION, reading_in};
use std::time::Duration;

/// A loader's close is delayed by its input, and a busy cluster keeps it waiting. Unless it has had no reply
/// for this long before its close, its oldest write runs, and the reply shows whether it is there.
pub const LOADER_PATIENCE: Duration = Duration::from_millis(250);
/// So long a time without a look is a pause. TCP sends nothing again in a shorter one, but for one probe.
pub const PAUSE_MIN: Duration = Duration::from_millis(150);
/// The kernel may put off acknowledging data for up to this long. Meanwhile the client's kernel probes for a loss,
/// by sending its close again.
const ACK_DELAY_MAX: Duration = Duration::from_millis(200);
/// A socket with so much unread input may have had no room for the client's close.
pub const FULL_BYTES: usize = 32 << 10;
/// A close is behind at most the buffers of two sockets, so reading this much further finds it.
pub const READ_ON_BYTES: usize = 16 << 20;

/// What one look at a client's socket shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sighting {
    pub socket: Socket,
    /// How long ago data last came from the client.
    pub since_data: Duration,
    /// The same for any packet, such as its close.
    pub since_packet: Duration,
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
    /// When the last reply was sent that it has acknowledged since it hung up.
    taken_at: Time,
    /// A close that was stuck would have come by then, since the socket has had room.
    unstuck_at: Time,
    is_deep: bool,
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
    /// It has hung up without a wait that shows. The flag is the same.
    Hasty(bool),
    /// It has hung up, and has taken a reply since. If it closes now, only the next reply will show that.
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

    /// Its wait has begun by then, however much later its input was read.
    pub fn note_wait_since(&mut self, since: Time) {
        self.waiting_since = self.waiting_since.min(since);
    }

    /// Replies have gone to the socket. If they are those of a pipeline that `is_deep`, its client
    /// expects to wait for all of them, and its wait begins anew.
    pub fn note_reply(&mut self, now: Time, is_deep: bool) {
        self.replied_at = now;
        self.is_deep |= is_deep;
        if let State::Suspect(has_reply) | State::Hasty(has_reply) = &mut self.state {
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
        use State::{Emptied, Full, Gone, Hasty, Open, Patient, Suspect};
        // The last data was sent before any close, and the socket had room until then.
        self.note_poll(earlier(now, sighting.since_data));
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
            (Hasty(_) | Patient, Socket::Reset) => Hasty(false),
            (Suspect(true) | Hasty(true), _) if !sighting.has_unacknowledged => Patient,
            (settled, _) => settled,
        };
        self.note_poll(now);
        if !self.has_hung_up() && !sighting.has_unacknowledged {
            self.seen_at = self.seen_at.max(self.replied_at);
        }
        if self.still_reads() && !sighting.has_unacknowledged {
            self.taken_at = self.replied_at;
        }
    }

    fn judge_close(&mut self, now: Time, sighting: Sighting) -> State {
        let ago = |age| earlier(now, age);
        let (data_at, is_reset) = (ago(sighting.since_data), sighting.socket == Socket::Reset);
        // The kernel does not date a reset.
        let closed_at = if is_reset {
            now
        } else {
            ago(sighting.since_packet)
        };
        if self.is_open() {
            // It dates packets by ticks of some milliseconds.
            let before_close = match sighting.since_data > sighting.since_packet + ACK_DELAY_MAX {
                true => ago(sighting.since_packet + GRACE / 2),
                false => data_at,
            };
            self.seen_at = self.seen_at.min(closed_at).max(data_at).max(before_close);
        }
        let mut since = self.waiting_since.min(data_at);
        // Reading a full socket lets in the rest and the close together, however long ago those were sent.
        if !self.is_open() {
            since = since.min(self.seen_at);
        }
        if self.is_deep && !is_reset {
            since = since.max(self.replied_at);
        }
        match () {
            // A tick that comes late makes the wait seem shorter.
            () if closed_at + GRACE / 4 < since + GRACE => State::Hasty(false),
            () if is_reset => State::Gone,
            () => State::Suspect(false),
        }
    }

    /// Whether a close would have been reported by the last poll.
    pub fn is_open(&self) -> bool {
        self.state == State::Open
    }

    pub fn has_hung_up(&self) -> bool {
        matches!(
            self.state,
            State::Suspect(_) | State::Hasty(_) | State::Patient | State::Gone
        )
    }

    /// Whether it has hung up, and has shown since that it still reads.
    pub fn still_reads(&self) -> bool {
        self.state == State::Patient
    }

    /// It had only ended its input by then, if it has ever shown that.
    pub fn taken_at(&self) -> Time {
        self.taken_at
    }

    /// It had not closed by then.
    pub fn seen_at(&self) -> Time {
        self.seen_at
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
            State::Hasty(_) | State::Patient => Time::NEVER,
        }
    }

    /// This follows a look.
    pub fn after_late(&self, now: Time) -> Verdict {
        match self.state {
            State::Hasty(_) | State::Patient => Verdict::Again(Time::NEVER),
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
            has_unacknowledged: false,
        }
    }

    /// It has sent a request at 100 ms and hung up so much later, which the sender sees at 1 s.
    fn hung_up_after(ms: u64) -> Presence {
        let mut presence = Presence::new(at(0));
        presence.note_request(at(1000));
        presence.observe(at(1000), sighting(Socket::HungUp, 900, 900 - ms));
        presence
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
    fn only_a_client_that_has_waited_has_given_up_however_late_that_is_seen() {
        assert_eq!(hung_up_after(14).vouch(at(1000)), Time::NEVER);
        // The kernel counts 16 ms for a wait of 20 if its last tick is late.
        assert_eq!(hung_up_after(16).after_late(at(1000)), Verdict::GivenUp);
        assert_eq!(hung_up_after(300).vouch(at(1000)), at(390));
        assert_eq!(hung_up_after(20).after_late(at(1000)), Verdict::GivenUp);
    }

    #[test]
    fn a_packet_that_may_be_a_repeat_of_the_close_does_not_date_it() {
        for last_packet_ms in [12, 20, 37, 200] {
            assert_eq!(hung_up_after(last_packet_ms).seen_at(), at(100));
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
