//! The node as the door of one direct client: it stamps the writes, and looks for the client when one is late
//! (rule: no-late-writes).

use scatterback_protocol::Time;
use scatterback_protocol::door::{Prospect, Read, Sighting, Socket, Verdict, Visitor};
use scatterback_protocol::stamp::{GRACE, Stamp};
use std::collections::VecDeque;
use std::num::NonZeroU64;

/// Beyond so many reads that wait to be run, some share the date of the next.
const EARLIER_MAX: usize = 256;

#[derive(Default)]
pub struct Door {
    pub visitor: Visitor,
    /// Where in the stream the reads before the last have ended, and their dates.
    #[expect(clippy::box_collection, reason = "it keeps idle connections small")]
    earlier: Option<Box<VecDeque<(usize, Time)>>>,
    front: Front,
    /// All that the client will ever send has been read.
    pub has_input_ended: bool,
    /// It has hung up, and the rest of its input is wanted to see which keys that writes.
    pub is_scouted: bool,
    /// Some of that may write any key.
    pub writes_unknown: bool,
    /// There is no memory to look for its close.
    pub must_not_read_on: bool,
    /// By the last read or look, more has arrived than has been read.
    pub is_backed_up: bool,
    /// A side port has its socket.
    pub is_lent: bool,
    /// When it was last read or lent, if no read has been made here since.
    relayed_at: Option<NonZeroU64>,
}

/// How the front request has fared.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Front {
    #[default]
    NotLate,
    AwaitsLook,
    /// An acknowledgement will tell, or the rest of the input.
    Undecided,
    /// It is to run again, since its client was still there after the refusal.
    Repeated,
    Abandoned,
}

impl Door {
    /// The driver has left no input in its socket for long, until then.
    pub fn lend(&mut self, polled_at: Time) {
        (self.is_lent, self.relayed_at) = (true, NonZeroU64::new(polled_at.0.max(1)));
    }

    #[inline]
    pub fn note_read(&mut self, read: Read) {
        let read_at = match self.visitor.has_tls() {
            true => read.began,
            false => read.ended,
        };
        self.relayed_at = NonZeroU64::new(read_at.0.max(1)).filter(|_| self.is_lent);
        self.visitor.note_read(read);
    }

    /// Another read comes while the input up to this offset has yet to run.
    pub fn keep_date(&mut self, end: usize) {
        let earlier = self.earlier.get_or_insert_default();
        earlier.truncate(EARLIER_MAX - 1);
        earlier.push_back((end, self.visitor.last_dates().date));
    }

    /// For an attempt at the front request, which ends at that offset. The driver has told of all closes until
    /// `polled_at`.
    #[inline]
    pub fn stamp(&mut self, writer: u64, end: usize, (polled_at, now): (Time, Time)) -> Stamp {
        // A side port may have stopped reading since, so that a close is stuck behind the input.
        let to_fill = GRACE * u32::from(!self.visitor.has_tls());
        let read_until = (self.relayed_at).map_or(Time::NEVER, |it| Time(it.get()) + to_fill);
        self.visitor.note_poll(polled_at.min(read_until));
        let dates = self.visitor.settle_last();
        self.earlier.take_if(|earlier| {
            while earlier.pop_front_if(|it| it.0 < end).is_some() {}
            earlier.is_empty()
        });
        let first = self.earlier.as_ref().and_then(|it| it.front());
        Stamp {
            date: first.map_or(dates.date, |it| it.1.min(dates.date)),
            seen: self.seen(),
            deadline: dates.deadline,
            sent: now,
            writer,
            is_repeat: self.front == Front::Repeated,
            ..Stamp::default()
        }
    }

    /// The front request is late. Returns false if it is to be left out, and otherwise asks for a look.
    pub fn appeal(&mut self) -> bool {
        let is_abandoned = self.front == Front::Abandoned;
        self.front = Front::AwaitsLook;
        !is_abandoned
    }

    /// Returns whether the front request need wait no longer.
    pub fn observe(
        &mut self,
        now: Time,
        sighting: Sighting,
        told_until: Time,
        prospect: Prospect,
    ) -> bool {
        self.visitor.observe(now, sighting, told_until);
        self.is_backed_up = sighting.socket == Socket::Full;
        self.is_in_doubt() && self.judge(now, prospect)
    }

    /// The same for a look that was made at that time.
    pub fn judge(&mut self, looked_at: Time, prospect: Prospect) -> bool {
        let (front, seen) = match self.visitor.after_late(self.seen(), prospect) {
            Verdict::There => (Front::Repeated, looked_at),
            Verdict::WasThere(at) => (Front::NotLate, at),
            Verdict::Undecided => (Front::Undecided, Time(0)),
            Verdict::Gone => (Front::Abandoned, Time(0)),
        };
        self.front = front;
        self.visitor.note_seen(seen);
        front != Front::Undecided
    }

    /// The front request has its reply.
    #[inline]
    pub fn finish(&mut self) {
        self.front = Front::NotLate;
    }

    #[inline]
    pub fn awaits_look(&self) -> bool {
        self.front == Front::AwaitsLook
    }

    /// Whether the front request is late, and it is not known yet what is to become of it.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.front, Front::AwaitsLook | Front::Undecided)
    }

    /// A poll shows enough of most clients. A loader's socket is looked at so that its writes are seldom late.
    /// Before a refusal leaves, the look `is_urgent`: it tells whether the next input is from before that.
    #[inline]
    pub fn wants_look(&self, is_urgent: bool, now: Time) -> bool {
        self.awaits_look()
            || is_urgent && self.is_backed_up
            || self.visitor.may_hide_close(now) && (is_urgent || self.visitor.wants_look(now))
            || self.visitor.has_hung_up() && self.visitor.wants_look(now)
    }

    /// Whether it has hung up without a wait that shows, or has shown since that it still reads.
    #[inline]
    pub fn is_hasty(&self) -> bool {
        self.visitor.has_hung_up()
            && (!self.visitor.has_outstayed(self.visitor.last_dates())
                || self.visitor.still_reads())
    }

    #[inline]
    fn seen(&self) -> Time {
        self.visitor.seen(self.visitor.last_dates())
    }
}
