//! Which segment a backup reads next, and when it drops one for a more urgent.
//!
//! `journal/full-size.md` has what each finer point gains.

use super::{Order, Reader, Reading, Segment};
use crate::Turn;
use scatterback_probes::Mark;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::{Addr, SegmentId, Time};
use std::time::Duration;

/// A backup with this many segments left to read is not about to run out.
const PLENTY: usize = 4;

impl Reading {
    /// The first reads are of the newest segments, and are given before anyone is known to be slow.
    /// Until the last of them is done, older keys cannot thaw. So once most are, other holders drop
    /// what they have begun.
    pub(super) fn overtake_first_reads(&mut self, turn: &mut Turn) {
        let beginners = self
            .readers
            .iter()
            .filter(|(addr, _)| !self.have_read.contains(addr));
        let first_reads: Vec<&Order> = beginners
            .filter_map(|(_, reader)| reader.order.as_ref())
            .collect();
        if first_reads.len() * 4 > self.have_read.len() {
            return;
        }
        let is_late = |order: &&Order| {
            turn.now >= order.given + self.usual_time(order, turn) * 9 / 8
                && self.orders_for(&self.segments[&order.segment]).count() == 1
        };
        for id in first_reads
            .into_iter()
            .filter(is_late)
            .map(|order| order.segment)
            .collect::<Vec<_>>()
        {
            let Some(helper) = self.helper_for(&self.segments[&id], turn.now) else {
                continue;
            };
            let Some(order) = self.order(id, turn.now) else {
                continue;
            };
            Mark::ReadOvertaken.hit();
            if let Some(dropped) = self.readers.entry(helper).or_default().order.replace(order) {
                turn.out.send(
                    helper,
                    ToBackup::CancelSplit {
                        log: self.log,
                        segment: dropped.segment,
                    },
                );
            }
        }
    }

    /// The holder that has proven quick, and loses least by turning to this segment.
    fn helper_for(&self, segment: &Segment, now: Time) -> Option<Addr> {
        let is_older = |order: &Order| {
            self.segments[&order.segment].info.highest_seq < segment.info.highest_seq
        };
        let holders = segment
            .holders
            .iter()
            .map(|&addr| (addr, &self.readers[&addr]));
        let able = holders.filter(|&(addr, reader)| {
            self.have_read.contains(&addr)
                && !reader.is_slow
                && !segment.passes_over(addr, now)
                && reader.order.as_ref().is_none_or(is_older)
        });
        let begun = |reader: &Reader| {
            reader
                .order
                .as_ref()
                .map_or(Time::NEVER, |order| order.given)
        };
        able.max_by_key(|(_, reader)| begun(reader))
            .map(|(addr, _)| addr)
    }

    /// The segment that this backup should read next.
    pub(super) fn choose(&self, addr: Addr, turn: &Turn) -> Option<SegmentId> {
        let reader = &self.readers[&addr];
        // Waiting for a backup that is known to be slow to be overdue again would only draw out the
        // end.
        let may_race = |(rival, order): (&Reader, &Order)| {
            rival.is_slow && !reader.is_slow || self.is_overdue(order, turn)
        };
        let holds = reader
            .holds
            .iter()
            .rev()
            .filter(|(seq, _)| *seq >= self.reach || reader.is_slow);
        let mut open = holds.map(|(_, id)| &self.segments[id]).filter(|segment| {
            !segment.wanted_by.is_empty()
                && !segment.passes_over(addr, turn.now)
                && self.orders_for(segment).all(may_race)
        });
        // A slow backup keeps out of the way of the newest keys, and starts on what no fast one
        // holds.
        let is_only_on_slow = |segment: &&Segment| {
            segment
                .holders
                .iter()
                .all(|holder| self.readers[holder].is_slow)
        };
        let is_unread = |segment: &&Segment| self.orders_for(segment).next().is_none();
        let mut unread = open.clone().filter(is_unread);
        let first = open.next()?;
        let chosen = if reader.is_slow {
            unread
                .clone()
                .find(is_only_on_slow)
                .or_else(|| unread.next_back())
        } else if first.info.highest_seq < self.old_up_to && is_unread(&first) {
            // Near the end it leaves to others those segments without which they would soon be
            // idle.
            unread.min_by_key(|segment| self.need_for(segment, addr))
        } else {
            None
        };
        let chosen = chosen.unwrap_or(first);
        if !is_unread(&chosen) {
            Mark::ReadRepeatedElsewhere.hit();
        }
        Some(chosen.info.id)
    }

    /// How much the segment's other holders need it in order to keep busy.
    fn need_for(&self, segment: &Segment, target: Addr) -> usize {
        let others = segment.holders.iter().filter(|&&holder| holder != target);
        let fast = others
            .map(|holder| &self.readers[holder])
            .filter(|other| !other.is_slow);
        let need = |other: &Reader| {
            let unread = other
                .holds
                .iter()
                .filter(|(_, id)| self.orders_for(&self.segments[id]).next().is_none());
            1 << (2 * (PLENTY - unread.take(PLENTY).count()))
        };
        fast.map(need).sum()
    }

    fn orders_for(&self, segment: &Segment) -> impl Iterator<Item = (&Reader, &Order)> {
        let readers = segment.holders.iter().map(|holder| &self.readers[holder]);
        let orders = readers.filter_map(|reader| Some((reader, reader.order.as_ref()?)));
        orders.filter(|(_, order)| order.segment == segment.info.id)
    }

    /// It has taken twice as long as such a read usually does.
    pub(super) fn is_overdue(&self, order: &Order, turn: &Turn) -> bool {
        turn.now >= order.given + self.usual_time(order, turn) * 2 + turn.config.tick()
    }

    fn usual_time(&self, order: &Order, turn: &Turn) -> Duration {
        let (length, (bytes, time)) = (self.segments[&order.segment].info.length, self.finished);
        if bytes > u64::from(length) {
            time.mul_f64(f64::from(length) / bytes as f64)
        } else {
            turn.config.timing.stall()
        }
    }
}
