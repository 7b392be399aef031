//! When the questions of all connections leave, and in which datagrams. Only speed depends on this
//! ([why](../../../../journal/witnesses-under-load.md)).
//!
//! All that wait leave together, with one datagram for each witness, and only twice in a round trip. So the
//! more reads there are, the less each costs.

use scatterback_protocol::witness::{SLIP_BYTES, Signed, Slip};
use scatterback_protocol::{Addr, Average, Time};
use std::cmp::Reverse;
use std::time::Duration;

/// A read waits for a quarter of a round trip on average. With 4 that is an eighth, for half as many packets again.
const DEPARTURES_PER_TRIP: u32 = 2;
/// So many may follow each other at once, so that a few busy callers never wait.
const BURST: u32 = 4;
/// A longer one counts as this.
const TRIP_MAX: Duration = Duration::from_millis(16);

#[derive(Default)]
pub struct Departures {
    waiting: Vec<(Addr, Slip, Signed)>,
    due: Time,
    trip: Average<16>,
    /// The question that is being timed, and when it left.
    timed: Option<(Slip, Time)>,
    /// One of the last departure's.
    last: Option<Slip>,
}

impl Departures {
    pub fn add(&mut self, to: Addr, question: Signed) {
        (self.waiting).extend(Slip::unchecked(&question).map(|it| (to, it, question)));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// When the next may leave.
    pub fn due(&self) -> Time {
        self.due
    }

    /// No datagram has more than `slips_max` questions.
    pub fn depart(&mut self, now: Time, slips_max: usize, mut send: impl FnMut(Addr, &[u8])) {
        let gap = self.trip.or_zero() / DEPARTURES_PER_TRIP;
        let saved = (gap * (BURST - 1)).as_nanos() as u64;
        self.due = self.due.max(Time(now.0.saturating_sub(saved))) + gap;

        // The answer to a connection's last question does for its earlier ones.
        let subject = |(to, it, _): &(Addr, Slip, Signed)| {
            (*to, it.connection, it.log, it.incarnation, it.pass)
        };
        (self.waiting).sort_unstable_by_key(|it| (subject(it), Reverse(it.1.round)));
        self.waiting.dedup_by_key(|it| subject(it));
        self.timed.take_if(|it| it.1 + TRIP_MAX * 4 <= now);
        self.last = self.waiting.first().map(|it| it.1);
        self.timed = self.timed.or(self.last.map(|it| (it, now)));

        let mut datagram = Vec::with_capacity(slips_max.min(self.waiting.len()) * SLIP_BYTES);
        let by_witness = self.waiting.chunk_by(|a, b| a.0 == b.0);
        for questions in by_witness.flat_map(|it| it.chunks(slips_max)) {
            datagram.clear();
            datagram.extend(questions.iter().flat_map(|it| &it.2));
            send(questions[0].0, &datagram);
        }
        self.waiting.clear();
    }

    pub fn note_answer(&mut self, now: Time, answer: Slip) {
        let question = Slip {
            reading: None,
            ..answer
        };
        if let Some((_, left_at)) = self.timed.take_if(|it| it.0 == question) {
            self.trip.add((now - left_at).min(TRIP_MAX));
        }
        // One slow answer would otherwise hold up a caller that waits for each of its reads.
        if self.last == Some(question) {
            self.due = self.due.min(now);
        }
    }
}
