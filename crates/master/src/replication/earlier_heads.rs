//! Making sure that recovery cannot take an earlier head for the end of the log (rule: close-before-count).
//!
//! There are two ways, and whichever comes first will do. Three [jurors](super::jury) of every earlier
//! head give it up, which needs no coordinator. Or the coordinator records a *min open segment*
//! above them all, which needs none of their jurors.

use super::head::Head;
use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::{Addr, Retry, SegmentId, Time, Timing};
use std::collections::VecDeque;

/// A master that is cut off gives up head after head. Backups report the older ones in the end.
const ENDED_MAX: usize = 8;
/// With so many, it leaves no more heads in the hope of doing without a coordinator. The other places are for heads
/// that it must leave, since reads stop once it loses track of one.
const ENDED_UNAIDED_MAX: usize = 4;

#[derive(Default)]
pub struct EarlierHeads {
    /// As the coordinator has recorded it. Until there is one, recovery takes the log to be empty.
    min_open_segment: SegmentId,
    /// The heads that have ended since one last counted, that one first.
    ended: VecDeque<Head>,
    /// `ended` is complete, and each of them took writes. The closes of fewer than three backups
    /// could be undone by two old disks.
    is_complete: bool,
    resend: Retry,
}

impl EarlierHeads {
    pub fn min_open_segment(&self) -> SegmentId {
        self.min_open_segment
    }

    pub fn min_open_segment_raised(&mut self, to: SegmentId) {
        self.min_open_segment = self.min_open_segment.max(to);
    }

    pub fn add_ended(&mut self, head: Head, has_counted: bool) {
        if has_counted {
            assert!(self.ended.is_empty(), "it counted, so they were fenced off");
            self.is_complete = true;
        }
        self.is_complete &= head.takes_writes() && self.ended.len() < ENDED_MAX;
        // The oldest stays: it is the one that may hold saved writes.
        if self.ended.len() == ENDED_MAX {
            self.ended.remove(1);
        }
        self.ended.push_back(head);
        self.resend = Retry::default();
    }

    /// Whether their jurors could yet let a new head count, without a coordinator.
    pub fn closes_may_do(&self) -> bool {
        self.can_do_without(|_| false)
    }

    /// The same with no further help from these.
    pub fn can_do_without(&self, is_away: impl Fn(BackupId) -> bool) -> bool {
        self.is_complete && self.ended.iter().all(|it| it.jury.can_do_without(&is_away))
    }

    /// Whether one more ended head would be too many for a master that hears no coordinator.
    pub fn is_full(&self) -> bool {
        self.ended.len() >= ENDED_UNAIDED_MAX
    }

    pub fn is_closing(&self, id: SegmentId) -> bool {
        self.ended.iter().any(|head| head.id() == id)
    }

    pub fn closes_awaited(&self) -> usize {
        self.ended.iter().map(|it| it.jury.awaited()).sum()
    }

    /// Whether no head before this one can be taken for the end any more. One that takes no writes
    /// counts only by the min open segment, whose record then names the one before.
    pub fn are_ruled_out_by(&self, head: &Head) -> bool {
        let all_closed = if Mutant::CountPastAbandonedHead.is_on() {
            self.ended.front().is_some_and(|it| it.jury.is_ruled_out())
        } else {
            self.ended.iter().all(|it| it.jury.is_ruled_out())
        };
        self.min_open_segment >= head.id()
            || (self.is_complete && all_closed && head.takes_writes())
            || (Mutant::HeadCountsAtOnce.is_on() && self.min_open_segment > SegmentId(0))
    }

    /// Whether the ended heads are all that a recovery could take for the end, besides the present
    /// one. Their jurors can then grant a lease (rule: wait-out-the-lease).
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Oldest first.
    pub fn ended_heads(&self) -> impl Iterator<Item = &Head> {
        self.ended.iter()
    }

    pub fn ended_heads_mut(&mut self) -> impl Iterator<Item = &mut Head> {
        self.ended.iter_mut()
    }

    /// A head that has ended, and is not closed yet.
    pub fn ended(&mut self, id: SegmentId) -> Option<&mut Head> {
        self.ended.iter_mut().find(|head| head.id() == id)
    }

    pub fn closed(&mut self, from: Addr, id: SegmentId) {
        if let Some(head) = self.ended(id) {
            head.closed(from);
        }
    }

    pub fn refused(&mut self, from: Addr, id: SegmentId) {
        let was_told = self.resend.tries() > 0;
        if let Some(head) = (self.ended(id)).filter(|it| was_told && it.awaits_close_by(from)) {
            head.jury.lose(from);
        }
    }

    pub fn send_renewals(&mut self, now: Time, out: &mut Outbox) {
        if self.closes_may_do() {
            let heads = self.ended.iter_mut();
            heads.for_each(|head| head.send_renewal(now, out));
        }
    }

    /// The caller has made sure that recovery can do without these heads. Returns when the closes
    /// are to be repeated.
    pub fn send_closes(&mut self, now: Time, timing: Timing, out: &mut Outbox) -> Time {
        if self.ended.is_empty() {
            return Time::NEVER;
        }
        if self.resend.fire(now, timing.head_change().first) {
            self.ended
                .iter_mut()
                .for_each(|head| head.send_close(false, out));
        }
        self.resend.due()
    }

    /// A later head counts. Returns the ended heads, each of which has been told to close.
    pub fn finish(&mut self, out: &mut Outbox) -> VecDeque<Head> {
        self.ended
            .iter_mut()
            .for_each(|head| head.send_close(true, out));
        self.is_complete = false;
        std::mem::take(&mut self.ended)
    }
}

#[cfg(test)]
mod tests {
    use super::super::head::tests::{answer, at, backup, open_head};
    use super::*;

    fn close(earlier: &mut EarlierHeads, id: u64, backups: &[u8]) {
        for &number in backups {
            earlier.closed(backup(number).addr, SegmentId(id));
        }
    }

    #[test]
    fn the_first_head_needs_a_min_open_segment() {
        let mut earlier = EarlierHeads::default();
        assert!(!earlier.are_ruled_out_by(&open_head(1)) && !earlier.is_complete());
        earlier.min_open_segment_raised(SegmentId(1));
        assert!(earlier.are_ruled_out_by(&open_head(1)));
    }

    #[test]
    fn every_backup_of_every_ended_head_must_close_it() {
        let (mut earlier, head) = (EarlierHeads::default(), open_head(3));
        earlier.add_ended(open_head(1), true);
        earlier.add_ended(open_head(2), false);
        close(&mut earlier, 1, &[0, 1, 2]);
        close(&mut earlier, 2, &[0, 1]);
        assert!(!earlier.are_ruled_out_by(&head));
        close(&mut earlier, 2, &[2]);
        assert!(earlier.are_ruled_out_by(&head));
    }

    #[test]
    fn a_lease_needs_an_answer_or_a_close_from_each_backup() {
        let mut earlier = EarlierHeads::default();
        earlier.add_ended(open_head(1), true);
        for number in [0, 1] {
            let head = earlier.ended(SegmentId(1)).unwrap();
            head.acked(backup(number).addr, answer(at(50), 0), at(51));
        }
        let granted = |it: &EarlierHeads| it.ended_heads().map(Head::granted).min();
        assert_eq!(granted(&earlier), Some(at(1)));
        close(&mut earlier, 1, &[2]);
        assert_eq!(granted(&earlier), Some(at(50)));
    }
}
