//! What a door knows of one client: when each of its writes came, and whether it is still there
//! (rule: no-late-writes).
//!
//! A door is a proxy, or a node for its direct clients. It never guesses why a client has closed.
//!
//! 1. It dates each write. No date falls on one connection, or lies after a close that the door can know of.
//! 2. After `-LATE` it looks at the socket once, and repeats the write only for a sign of life.
//! 3. Later writes wait for a closed client's writes to the same keys. For keys that are not known they wait
//!    for [`GRACE`], and then go. That changes no date, so the master protects them.
//!
//! TLS has a close of its own, the *goodbye*, which the kernel takes for data. A client that has sent it may keep its
//! socket open and acknowledge replies. So there only its requests and an empty socket show that it is there.
//!
//! All times are on the door's own clock.

use crate::Time;
use crate::stamp::GRACE;
use std::time::Duration;

/// A socket with so much unread input may have had no room for the client's close.
pub const FULL_BYTES: usize = 32 << 10;
/// A close is behind at most the buffers of two sockets, so reading this much further finds it.
pub const READ_ON_BYTES: usize = 16 << 20;
/// What a full socket has held back on the client's machine comes within this time of there being room.
const UNDER_WAY: Duration = Duration::from_millis(10);
/// TCP sends a dropped packet again after this time, and then after as long as it has tried in vain.
const RESEND: Duration = Duration::from_millis(200);
/// A much earlier close is that of a client which wants no reply.
pub const SHOWS_A_WAIT: Duration = Duration::from_millis(100);
/// The writes of a deep pipeline share a look for this long. An older look only makes their stamps earlier.
const LOOK_LASTS: Duration = Duration::from_millis(1);

/// What one look at a client's socket shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sighting {
    pub socket: Socket,
    /// A reply is on its way, and the client's machine has yet to acknowledge or reset it.
    pub has_unacknowledged: bool,
    /// A close would have shown as a reset. That is so on a Unix socket, and while replies wait for room.
    pub is_reading: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Socket {
    #[default]
    Open,
    /// It seems open, but a close may be waiting for room, on the client's machine.
    Full,
    /// It seems open, but holds input that has yet to be decrypted, and may end in a goodbye.
    Sealed,
    /// The client sends nothing more. It may have gone, or may still read.
    HungUp,
    Reset,
}

/// One read from a client's socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Read {
    /// All that it has taken has come after this, as an examination of this very socket has proven. Zero without one.
    pub idle_at: Time,
    /// The kernel's date of the last byte. A Unix socket has none, nor has any under gVisor.
    pub arrived: Option<Time>,
    pub began: Time,
    pub ended: Time,
    /// What it has taken and left together, if a close can be stuck behind that. On a Unix socket none can.
    pub backlog_bytes: usize,
    /// It has left nothing.
    pub is_drained: bool,
}

/// When some input came. It holds for the requests that end in that input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dates {
    /// Behind a full socket, the input may be older. But its client may be there, and get an answer that must stand.
    pub date: Time,
    /// The client had not closed by then. It is the date, unless a close may be stuck.
    pub seen: Time,
    pub deadline: Time,
    /// The date is only that of the read, which may have come after a close. See [`Visitor::settle`].
    pub is_provisional: bool,
}

/// What else could still show that a client is there.
#[derive(Clone, Copy, Debug)]
pub struct Prospect {
    /// Replies to earlier requests have yet to go to the socket.
    pub has_replies_due: bool,
    pub search: Search,
}

/// How far the door can read a full socket, to find a close behind its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    GoesOn,
    /// It has read [`READ_ON_BYTES`] ahead, and found none.
    Exhausted,
    NoMemory,
}

/// What is to become of a write that the master has found late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The client has outlived the refusal. The repeat's `seen` is now, or the refusal's time if that is later.
    There,
    /// It was there later than the write said. The repeat's `seen` is this time.
    WasThere(Time),
    /// Look again soon. Meanwhile send the replies that are due, and read on if the socket is full.
    Undecided,
    /// The write is left out.
    Gone,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Visitor {
    /// The last look. Once that has shown a hang-up, it always does.
    sighting: Sighting,
    looked_at: Time,
    /// It had not closed by then.
    seen_at: Time,
    /// No close had arrived by then, although one may have been stuck.
    open_at: Time,
    /// Whatever is read next has arrived after this.
    empty_at: Time,
    read_at: Time,
    /// Until then, packets may have waited for room on the client's machine, and so have outlasted the client.
    held_back_until: Time,
    /// The same for those that the socket has dropped while the door left it full.
    resent_until: Time,
    /// It had room after the last read, and the last look is the first to find it full since.
    has_filled_anew: bool,
    /// Since its last sign of life, a read may have let in what was held back.
    has_made_room: bool,
    last: Dates,
    /// All that has been read had arrived by then. It is zero before the first read, and [`Time::NEVER`] once a
    /// [stay](Self::note_stay) has shown a wait.
    came_by: Time,
    /// When the last reply left.
    replied_at: Time,
    probe: Probe,
    /// A kernel that dates no data does not report acknowledgements either.
    has_kernel_dates: bool,
    /// Under TLS, whether the last read has left nothing.
    is_tls_drained: Option<bool>,
}

/// A reply that has left since the hang-up, or while a close could be stuck.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Probe {
    #[default]
    None,
    /// The last reply is one.
    Sent,
    /// One has been acknowledged.
    Taken,
}

/// Under TLS, only the search can show that a loader is there, so it may take nearly all of the door's memory. But no
/// client takes more than it leaves, so that many share what there is.
pub fn may_search_under_tls(own_bytes: usize, all_bytes: usize, bytes_max: usize) -> bool {
    all_bytes + own_bytes <= bytes_max - bytes_max / 16
}

impl Sighting {
    /// Adds what TLS knows to what the kernel shows.
    pub fn under_tls(self, has_said_goodbye: bool, has_unread: bool) -> Sighting {
        let socket = match self.socket {
            Socket::Open | Socket::Full if has_said_goodbye => Socket::HungUp,
            Socket::Open if has_unread => Socket::Sealed,
            socket => socket,
        };
        Sighting { socket, ..self }
    }
}

impl Read {
    /// All that there was, which has come at that very time.
    pub fn at_once(backlog_bytes: usize, now: Time) -> Read {
        Read {
            idle_at: now,
            arrived: Some(now),
            began: now,
            ended: now,
            backlog_bytes,
            is_drained: true,
        }
    }
}

impl Visitor {
    /// The connection was made after this time, such as the last at which its listener was found empty.
    pub fn new(connected_after: Time) -> Visitor {
        Visitor {
            seen_at: connected_after,
            open_at: connected_after,
            empty_at: connected_after,
            ..Visitor::default()
        }
    }

    /// It must come before the first read. Looks must then be made [under TLS](Sighting::under_tls), and no poll
    /// counts while the socket has unread input.
    pub fn note_tls(&mut self) {
        self.is_tls_drained = Some(false);
    }

    #[inline]
    pub fn has_tls(&self) -> bool {
        self.is_tls_drained.is_some()
    }

    /// After a lull, the door should first look at a socket that holds over a kilobyte. Small packets can fill it.
    #[inline]
    pub fn note_read(&mut self, read: Read) -> Dates {
        let arrived = read.arrived.map_or(read.ended, |it| it.min(read.ended));
        let empty_at = self.empty_at.max(read.idle_at).min(arrived);
        self.has_kernel_dates |= read.arrived.is_some();
        self.note_no_close(empty_at);
        // What has filled the socket has come after it was empty, and so has hidden no earlier close.
        let was_clear = std::mem::take(&mut self.has_filled_anew)
            && (self.resent_until.max(self.read_at + UNDER_WAY)..self.looked_at)
                .contains(&empty_at);
        // Behind a close that has arrived, only packets that were dropped can have waited.
        if read.backlog_bytes >= FULL_BYTES << u8::from(self.has_hung_up()) {
            self.held_back_until = Time::NEVER;
        }
        let unread_for = read.began - self.read_at.max(empty_at);
        if self.held_back_until == Time::NEVER && unread_for > GRACE {
            self.resent_until = self.resent_until.max(read.ended + unread_for + RESEND);
        }
        if read.arrived.is_some() {
            self.note_no_close(arrived);
        }
        // Until a read has made room, nothing that comes so soon can have been held back.
        let seen_at = self.seen_at.max(if was_clear { empty_at } else { Time(0) });
        let is_prompt = (was_clear || !self.has_made_room)
            && read.arrived.is_some()
            && arrived <= seen_at + GRACE;
        let seen = match self.may_hide_close(arrived) && !is_prompt {
            true if self.last.is_provisional => seen_at,
            true => self.last.seen.max(seen_at),
            false => self.last.seen.max(arrived),
        };
        self.has_made_room = self.may_hide_close(arrived);
        self.came_by = self.came_by.max(arrived).max(Time(1));
        let date = (self.last.date).max(if self.has_hung_up() { seen } else { arrived });
        (self.empty_at, self.read_at) = (empty_at, read.ended);
        self.is_tls_drained = self.is_tls_drained.and(Some(read.is_drained));
        if read.is_drained {
            self.note_room(read.ended);
        }
        self.last = Dates {
            date,
            seen,
            // A later write may be read before the goodbye, and so does not wait for this one.
            deadline: seen.min(empty_at) + GRACE * u32::from(!self.has_tls()),
            is_provisional: read.arrived.is_none() || self.last.is_provisional && arrived < date,
        };
        self.last
    }

    /// The door has polled for closes at that time, and has had none for this client. Nor has it left input in the
    /// socket for longer than [`GRACE`], without saying so by a read or a look.
    #[inline]
    pub fn note_poll(&mut self, at: Time) {
        if !self.has_hung_up() && self.is_tls_drained != Some(false) {
            self.note_no_close(at);
        }
    }

    /// The final dates of a write. If they are provisional, the door must have polled for this client's close since
    /// the read, and have [looked](Self::observe) if there was one.
    #[inline]
    pub fn settle(&self, dates: Dates) -> Dates {
        let latest = match dates.is_provisional && self.may_have_closed() {
            _ if dates.is_provisional && self.is_tls_drained == Some(false) => self.seen_at,
            true if self.has_tls() => self.seen_at,
            true => self.open_at,
            false => Time::NEVER,
        };
        Dates {
            date: dates.date.min(latest),
            seen: dates.seen.min(latest),
            deadline: dates.deadline.min(dates.seen.min(latest) + GRACE),
            is_provisional: false,
        }
    }

    /// The [final](Self::settle) dates of the last read. Its `seen` and its deadline do for all earlier input too,
    /// since the client was there to send more.
    #[inline]
    pub fn settle_last(&mut self) -> Dates {
        self.last = self.settle(self.last);
        self.last
    }

    /// Later stamps are to say that it was there then, as a [`Verdict`] has.
    pub fn note_seen(&mut self, at: Time) {
        self.last.seen = self.last.seen.max(at);
    }

    #[inline]
    pub fn last_dates(&self) -> Dates {
        self.last
    }

    /// Replies have gone to the socket. `began` is from before that.
    #[inline]
    pub fn note_reply(&mut self, began: Time) {
        self.replied_at = began;
        self.probe = match self.probe {
            Probe::Taken => Probe::Taken,
            _ if self.has_hung_up() || self.may_hide_close(began) => Probe::Sent,
            _ => Probe::None,
        };
    }

    /// `now` is from before the look. `told_until` is the door's last poll for closes that came before this client's
    /// close. It must be no earlier than the date of any write that the door has passed on before that close.
    pub fn observe(&mut self, now: Time, mut sighting: Sighting, told_until: Time) {
        sighting.is_reading &= !self.has_tls();
        if !self.has_hung_up() {
            self.open_at = self.open_at.max(told_until.min(now));
        }
        let socket = match (self.sighting.socket, sighting.socket) {
            (Socket::Reset, _) => Socket::Reset,
            (Socket::HungUp, Socket::Open | Socket::Full | Socket::Sealed) => Socket::HungUp,
            (_, socket) => socket,
        };
        (self.sighting, self.looked_at) = (Sighting { socket, ..sighting }, now);
        self.has_filled_anew =
            socket == Socket::Full && self.held_back_until <= self.read_at + UNDER_WAY;
        match socket {
            Socket::Reset => return self.sighting.is_reading = false,
            Socket::Full => self.held_back_until = Time::NEVER,
            Socket::Open => {
                self.note_room(now);
                self.note_no_close(now);
            }
            Socket::Sealed | Socket::HungUp => {}
        }
        if sighting.is_reading {
            (self.seen_at, self.open_at) = (now, now);
        }
        // A socket that is closed answers data with a reset.
        if self.heeds_acknowledgements() && !sighting.has_unacknowledged {
            if self.replied_at > self.seen_at {
                (self.seen_at, self.resent_until) = (self.replied_at, Time(0));
            }
            if self.probe == Probe::Sent {
                self.probe = Probe::Taken;
            }
        }
    }

    /// Whether a look could now raise `seen`, for a write that is about to be sent, or the dates of the next read.
    /// Leaving it out is safe.
    #[inline]
    pub fn wants_look(&self, now: Time) -> bool {
        let could_show = !self.may_have_closed() && self.held_back_until != Time::NEVER
            || self.replied_at > self.seen_at && !self.is_reset() && !self.has_tls();
        could_show && now > self.seen_at + GRACE / 2 && now >= self.looked_at + LOOK_LASTS
    }

    /// For the stamp of any attempt.
    #[inline]
    pub fn seen(&self, dates: Dates) -> Time {
        self.seen_at.max(dates.seen)
    }

    /// It must follow a look that was made after the refusal came. `seen` is what the refused attempt said.
    pub fn after_late(&mut self, seen: Time, prospect: Prospect) -> Verdict {
        let (now, sighting) = (self.looked_at, self.sighting);
        if sighting.socket == Socket::Open && now >= self.held_back_until {
            (self.seen_at, self.resent_until) = (now, Time(0));
        }
        match (sighting.socket, prospect.search) {
            (Socket::Open, _) if self.seen_at == now => Verdict::There,
            _ if sighting.is_reading => Verdict::There,
            // A reply that it has taken proves nothing of any later time.
            _ if self.seen_at > seen => Verdict::WasThere(self.seen_at),
            (Socket::Reset, _) => Verdict::Gone,
            (Socket::Sealed, Search::Exhausted) => Verdict::There,
            (Socket::Open, _) | (Socket::Full | Socket::Sealed, Search::GoesOn) => {
                Verdict::Undecided
            }
            _ if self.heeds_acknowledgements()
                && (sighting.has_unacknowledged || prospect.has_replies_due) =>
            {
                Verdict::Undecided
            }
            (Socket::Full, Search::Exhausted) => Verdict::There,
            (Socket::Full | Socket::Sealed, Search::NoMemory) | (Socket::HungUp, _) => {
                Verdict::Gone
            }
        }
    }

    /// The time of the last look.
    #[inline]
    pub fn looked_at(&self) -> Time {
        self.looked_at
    }

    /// Whether it sends nothing more. It may still read.
    #[inline]
    pub fn has_hung_up(&self) -> bool {
        matches!(self.sighting.socket, Socket::HungUp | Socket::Reset)
    }

    /// Whether it has shown that it still reads, since it hung up or its socket was full.
    pub fn still_reads(&self) -> bool {
        !self.is_reset() && (self.sighting.is_reading || self.probe == Probe::Taken)
    }

    /// Whether no reply can reach it, so that no look could show anything new.
    #[inline]
    pub fn is_reset(&self) -> bool {
        self.sighting.socket == Socket::Reset
    }

    /// The same as [`Self::has_hung_up`], unless the last look has shown that it still reads.
    #[inline]
    pub fn may_have_closed(&self) -> bool {
        self.has_hung_up() && !self.sighting.is_reading
    }

    /// Whether its close, if any, has come only after the deadline of these writes. That never decides whether a
    /// write is late, but work that no master can date may be ended for it.
    pub fn has_outstayed(&self, dates: Dates) -> bool {
        self.open_at.max(self.seen_at) >= dates.seen + GRACE
    }

    /// It has hung up, and the kernel has seen it stay so long after its last byte. A paused door cannot see that.
    pub fn note_stay(&mut self, stay: Duration) {
        if stay >= SHOWS_A_WAIT {
            self.came_by = Time::NEVER;
        }
    }

    /// Whether it is proven to have waited for a reply, and has then closed (rule: overload-drops-the-given-up).
    /// When the door noticed the close proves nothing.
    pub fn has_given_up(&self) -> bool {
        let there_at = match self.may_hide_close(self.open_at) {
            true => self.seen_at,
            false => self.open_at.max(self.seen_at),
        };
        let has_waited = match self.came_by {
            Time(0) => false,
            Time::NEVER => true,
            came_by => there_at >= came_by + SHOWS_A_WAIT,
        };
        self.may_have_closed() && has_waited
    }

    /// Whether a close from before this time could have been stuck until then.
    #[inline]
    pub fn may_hide_close(&self, at: Time) -> bool {
        at < self.held_back_until.max(self.resent_until)
    }

    fn heeds_acknowledgements(&self) -> bool {
        self.has_kernel_dates && !self.has_tls()
    }

    #[inline]
    fn note_no_close(&mut self, at: Time) {
        self.open_at = self.open_at.max(at);
        if !self.may_hide_close(at) {
            (self.seen_at, self.has_made_room) = (self.seen_at.max(at), false);
        }
    }

    #[inline]
    fn note_room(&mut self, now: Time) {
        self.held_back_until = self.held_back_until.min(now + UNDER_WAY);
    }
}

#[cfg(test)]
mod tests;
