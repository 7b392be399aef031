//! When the questions of all connections leave, and in which datagrams. Only speed depends on this
//! ([why](../../../../journal/witnesses-under-load.md)).
//!
//! All that wait leave together, with one datagram for each witness, and only a few times in a round trip. So the
//! more reads there are, the less each costs.

use scatterback_protocol::witness::{SLIP_BYTES, Signed, Slip};
use scatterback_protocol::{Addr, Average, Time};
use std::cmp::Reverse;
use std::time::Duration;

/// So many may also follow each other at once, so that a few busy callers never wait.
const DEPARTURES_PER_TRIP: u32 = 4;
/// A longer one counts as this. No question then waits for over a quarter of it.
const TRIP_MAX: Duration = Duration::from_millis(16);

#[derive(Default)]
pub struct Departures {
    waiting: Vec<(Addr, Slip, Signed)>,
    due: Time,
    trip: Average<16>,
    /// The question that is being timed, and when it left.
    timed: Option<(Slip, Time)>,
}

impl Departures {
    pub fn add(&mut self, to: Addr, question: Signed) {
        (self.waiting).extend(Slip::unchecked(&question).map(|it| (to, it, question)));
    }

    /// When [`Self::depart`] is to be called.
    pub fn due(&self) -> Time {
        match self.waiting.is_empty() {
            true => Time::NEVER,
            false => self.due,
        }
    }

    /// No datagram has more than `slips_max` questions.
    pub fn depart(&mut self, now: Time, slips_max: usize, mut send: impl FnMut(Addr, &[u8])) {
        let gap = self.trip.or_zero() / DEPARTURES_PER_TRIP;
        let saved = (gap * (DEPARTURES_PER_TRIP - 1)).as_nanos() as u64;
        self.due = self.due.max(Time(now.0.saturating_sub(saved))) + gap;

        // The answer to a connection's last question does for its earlier ones.
        let subject = |(to, it, _): &(Addr, Slip, Signed)| {
            (*to, it.connection, it.log, it.incarnation, it.pass)
        };
        (self.waiting).sort_unstable_by_key(|it| (subject(it), Reverse(it.1.round)));
        self.waiting.dedup_by_key(|it| subject(it));
        self.timed.take_if(|it| it.1 + TRIP_MAX * 4 <= now);
        self.timed = (self.timed).or(self.waiting.first().map(|it| (it.1, now)));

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
        let reading = None;
        if let Some((_, left_at)) = self.timed.take_if(|it| it.0 == Slip { reading, ..answer }) {
            self.trip.add((now - left_at).min(TRIP_MAX));
        }
    }
}
