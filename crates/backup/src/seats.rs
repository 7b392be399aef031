//! Seats: what masters have told this node as a juror of their heads (rule: any-three-jurors).
//!
//! A spare votes for a head unless it has been told of a later one. The running incarnation knows that
//! from its memory. An ended one votes only if its seat has been kept: in a note, or on the disk, where
//! a seat is put only once it can no longer change. So a seat may be lost, but never goes back.

use scatterback_probes::Mutant;
use scatterback_protocol::lease::{Brief, Confirm};
use scatterback_protocol::segment::{Note, NoteChange, Seat};
use scatterback_protocol::{ClusterId, LogId, SegmentId, Time};
use std::collections::BTreeMap;

/// So many seats of ended incarnations are kept. A node has about two at a time.
pub const ENDED_MAX: usize = 512;

#[derive(Default)]
pub struct Seats {
    /// By log and incarnation.
    all: BTreeMap<(LogId, LogId), Held>,
    /// Those that are gone, and whose notes have yet to be cleared.
    dropped: Vec<Seat>,
    /// The disk would show any later head that the incarnations from this one on have opened.
    pub disk_since: Option<LogId>,
    pub lacks_notes: bool,
}

struct Held {
    seat: Seat,
    spare_of: SegmentId,
    /// None if an earlier process granted it.
    lease_until: Option<Time>,
}

impl Held {
    /// The seat, if its vote may yet be needed.
    fn to_keep(&self) -> Option<Seat> {
        (self.spare_of >= self.seat.open_head.max(SegmentId(1))).then_some(self.seat)
    }
}

impl Seats {
    /// Takes seats that earlier processes have kept.
    pub fn inherit(&mut self, seats: &[Seat]) {
        for &seat in seats {
            let held = Held {
                seat,
                spare_of: SegmentId(u64::MAX),
                lease_until: None,
            };
            self.all.insert((seat.log, seat.incarnation), held);
        }
    }

    /// Returns the change of notes that must come before the answer.
    pub fn brief(
        &mut self,
        cluster: ClusterId,
        (question, brief): (Confirm, Brief),
        now: Time,
    ) -> Option<NoteChange> {
        let (log, incarnation) = (question.log, question.incarnation);
        let held = self.all.entry((log, incarnation)).or_insert(Held {
            seat: Seat {
                cluster,
                log,
                incarnation,
                open_head: SegmentId(0),
            },
            spare_of: SegmentId(0),
            lease_until: None,
        });
        let noted = held.to_keep();
        held.seat.open_head = held.seat.open_head.max(brief.open_head);
        held.spare_of = held.spare_of.max(brief.spare_of);
        held.lease_until = held.lease_until.max(Some(now + brief.lease));
        match held.to_keep() {
            kept if kept == noted => None,
            Some(seat) => Some(NoteChange::Set(Note::Seat(seat))),
            None if Mutant::SeatOutlivesNotice.is_on() => None,
            None => noted.map(NoteChange::ClearSeat),
        }
    }

    /// This node is to close a head, so its votes for earlier ones will not be needed.
    pub fn pass(
        &mut self,
        log: LogId,
        incarnation: LogId,
        closed: SegmentId,
    ) -> Option<NoteChange> {
        let held = self.all.get_mut(&(log, incarnation))?;
        let noted = held.to_keep().filter(|_| held.spare_of < closed)?;
        held.spare_of = SegmentId(0);
        Some(NoteChange::ClearSeat(noted))
    }

    pub fn of_log(&self, log: LogId) -> Vec<Seat> {
        self.held(log).map(|it| it.seat).collect()
    }

    /// When the last lease ends that this process has granted by answering a question.
    pub fn lease_until(&self, log: LogId) -> Option<Time> {
        self.held(log).filter_map(|it| it.lease_until).max()
    }

    pub fn retire(&mut self, log: LogId) {
        self.drop_all(self.of_log(log));
    }

    /// Every incarnation so far has ended. Returns the seats that belong on the disk.
    pub fn end_all(&mut self, cluster: ClusterId) -> Vec<Seat> {
        let foreign = self.all.values().filter(|it| it.seat.cluster != cluster);
        self.drop_all(foreign.map(|it| it.seat).collect());
        let mut kept = Vec::from_iter(self.all.values().filter_map(Held::to_keep));
        kept.sort_by_key(|it| std::cmp::Reverse(it.incarnation));
        let oldest = kept.split_off(kept.len().min(ENDED_MAX)).into_iter();
        let is_inherited = |it: &Seat| self.all[&(it.log, it.incarnation)].lease_until.is_none();
        self.drop_all(oldest.filter(is_inherited).collect());
        kept
    }

    pub fn take_unwanted_notes(&mut self) -> impl Iterator<Item = NoteChange> {
        self.dropped.drain(..).map(NoteChange::ClearSeat)
    }

    fn drop_all(&mut self, seats: Vec<Seat>) {
        for seat in seats {
            self.all.remove(&(seat.log, seat.incarnation));
            self.dropped.push(seat);
        }
    }

    fn held(&self, log: LogId) -> impl Iterator<Item = &Held> {
        let seats = self.all.range((log, LogId(0))..=(log, LogId(u64::MAX)));
        seats.map(|(_, it)| it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{LEASE, LOG, at};

    #[test]
    fn a_seat_is_kept_only_while_it_may_vote_and_a_late_brief_does_not_bring_it_back() {
        let (mut seats, cluster) = (Seats::default(), ClusterId(1));
        let mut tell = |open_head, spare_of| {
            let brief = Brief {
                open_head: SegmentId(open_head),
                spare_of: SegmentId(spare_of),
                lease: LEASE,
            };
            let question = Confirm {
                log: LOG,
                incarnation: LogId(3),
                ticket: 0,
                is_datagram: true,
                brief: Some(brief),
                is_trial: false,
            };
            seats.brief(cluster, (question, brief), at(open_head))
        };
        assert!(matches!(tell(5, 5), Some(NoteChange::Set(_))));
        assert_eq!(tell(5, 5), None);
        assert!(matches!(tell(6, 5), Some(NoteChange::ClearSeat(_))));
        assert_eq!(tell(5, 5), None);
        assert_eq!(seats.of_log(LOG)[0].open_head, SegmentId(6));
        assert_eq!(seats.lease_until(LOG), Some(at(6) + LEASE));
        assert_eq!(seats.end_all(cluster), []);
    }
}
