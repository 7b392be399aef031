//! Keeping three copies of each segment: new side segments get them, and lost ones are made again.
//!
//! The master only gives orders, and only a few at a time. Each backup fetches the bytes from the
//! master's memory if the segment is still there unchanged, and otherwise from another backup. A
//! backup that returns with its disk gets the same orders, and finds that it need only check what
//! it has. So a segment that still has two copies waits a little for a dead backup to return.

use super::placement::{Need, Placement};
use super::segments::{News, Segment, Segments};
use crate::link_pace::LinkPace;
use crate::{Config, Turn};
use bytes::Bytes;
use scatterback_log::Log;
use scatterback_probes::Mark;
use scatterback_protocol::copies::{
    BackupId, RUNNING_MAX, Transfer, Transfers, takeover_running_max,
};
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::{CopyOrder, CopyOutcome, CopyReport, Origin, Purpose};
use scatterback_protocol::{Addr, Average, COPIES, LogId, SegmentId, Time, Timing};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A copy that takes this many times as long as is usual goes to another backup. An equal share of
/// the copies would let one slow disk decide when there are three of everything again.
const SLOW_COPY_FACTOR: u32 = 4;

pub struct Copying {
    log: LogId,
    master: Addr,
    timing: Timing,
    repair_delay: Duration,
    queues: BTreeMap<Purpose, Queue>,
    transfers: Transfers,
    /// For a takeover's copies beyond the first few.
    pub outflow: LinkPace,
    /// Backups that have shown a replica which the segment could use.
    offers: BTreeMap<SegmentId, Vec<BackupId>>,
    copy_time: Average<8>,
    polled: Time,
    /// Some of this master's slots have several sources. Either failures are coming faster than
    /// copies are made, or the slots have come home and their copying has been put off already.
    has_chained_sources: bool,
    /// Some slots have no heir, so this log may be ended once all its segments have three copies.
    may_be_ended: bool,
}

/// The segments of one purpose that lack a copy.
#[derive(Default)]
struct Queue {
    /// When each may start.
    waiting: BTreeMap<SegmentId, Time>,
    in_order: BTreeSet<(Time, SegmentId)>,
    running: BTreeSet<SegmentId>,
    /// Set when a segment could not be given a backup, which the next is unlikely to fare better
    /// at.
    paused_until: Time,
}

impl Copying {
    pub fn new(me: &Member, config: Config) -> Copying {
        Copying {
            log: me.log,
            master: me.profile.peer_addr,
            timing: config.timing,
            repair_delay: config.repair_delay,
            queues: BTreeMap::new(),
            transfers: Transfers::default(),
            outflow: LinkPace::new(config.timing),
            offers: BTreeMap::new(),
            copy_time: Average::default(),
            polled: Time(0),
            has_chained_sources: false,
            may_be_ended: false,
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        let mut mine = map.assignments().filter(|it| it.log == self.log);
        self.has_chained_sources = mine.any(|it| it.sources.len() > 1);
        self.may_be_ended = map.assignments().any(|it| map.is_heirless(it));
    }

    pub fn count(&self, purpose: Purpose) -> u64 {
        let queue = self.queues.get(&purpose);
        queue.map_or(0, |queue| queue.waiting.len() + queue.running.len()) as u64
    }

    /// How many segments are waiting for a dead backup to return.
    pub fn delayed(&self) -> u64 {
        let queue = self.queues.get(&Purpose::Repair);
        let later = (self.polled + Duration::from_nanos(1), SegmentId(0))..;
        queue.map_or(0, |queue| queue.in_order.range(later).count() as u64)
    }

    /// The oldest and the newest side segment that has yet to get its copies.
    pub fn staged(&self) -> Option<(SegmentId, SegmentId)> {
        let queues = self.queues.range(Purpose::Replayed..);
        let ids = queues.flat_map(|(_, queue)| queue.waiting.keys().chain(&queue.running));
        ids.clone().min().copied().zip(ids.max().copied())
    }

    /// The backups that hold the segment, and those that are fetching it.
    pub fn backups(&self, segment: &Segment) -> Vec<BackupId> {
        let mut backups = segment.holders();
        backups.extend(self.transfers.of(segment.info.id).map(|it| it.target));
        backups
    }

    /// This backup has the segment, though it is not counted as a holder.
    pub fn offer(&mut self, segment: &Segment, backup: BackupId, now: Time) {
        let backups = self.backups(segment);
        if backups.len() < COPIES && !backups.contains(&backup) {
            let offers = self.offers.entry(segment.info.id).or_default();
            offers.retain(|other| other.node != backup.node);
            offers.push(backup);
            self.queue(segment.purpose()).add(segment.info.id, now);
        }
    }

    pub fn reported(
        &mut self,
        report: CopyReport,
        segments: &mut Segments,
        placement: &mut Placement,
        now: Time,
    ) {
        let Some(transfer) = self.transfers.reported(&report, now) else {
            return;
        };
        match report.outcome {
            CopyOutcome::Held => {
                // A link takes no time, and would make every real copy seem slow.
                if transfer.order.twin.is_none() {
                    self.copy_time.add(now - transfer.started);
                }
                segments.add_holder(report.segment.id, transfer.target, report.stamp);
            }
            CopyOutcome::CannotStore => placement.penalize(transfer.target, now),
            CopyOutcome::NoRoom => {
                let need = Need {
                    purpose: transfer.order.purpose,
                    skips_rests: transfer.order.skips_rests,
                };
                placement.note_no_room(transfer.target, need, now)
            }
            CopyOutcome::CannotFetch | CopyOutcome::Working => {
                self.queue(transfer.order.purpose).paused_until = now + self.timing.copy_pause()
            }
        }
    }

    /// Gives the orders that are due, and returns when to be called again.
    pub fn poll(
        &mut self,
        segments: &mut Segments,
        placement: &mut Placement,
        log: &mut Log,
        turn: &mut Turn,
    ) -> Time {
        self.polled = turn.now;
        self.take_news(segments, turn.now);
        if self.may_be_ended {
            self.queue(Purpose::Repair).hurry(turn.now);
        }
        self.drop_bad_transfers(segments, placement, turn);
        let mut has_room_at = Time::NEVER;
        for purpose in [Purpose::Repair, Purpose::Replayed, Purpose::Merged] {
            let Some(queue) = self.queues.get_mut(&purpose) else {
                continue;
            };
            let has_copies = |id: &SegmentId| {
                let segment = segments.get(*id).expect("it would have left the queue");
                segment.holders().len() >= COPIES
            };
            for id in queue.running.extract_if(.., has_copies) {
                self.offers.remove(&id);
            }
            queue.start_some(turn.now);
            if purpose == Purpose::Replayed && queue.waiting.is_empty() {
                self.outflow = LinkPace::new(self.timing);
            } else if purpose == Purpose::Replayed {
                has_room_at = queue.start_more(&mut self.outflow, segments, turn);
            }
            let segment = |id: &SegmentId| segments.get(*id).expect("it would have left the queue");
            let mut running = Vec::from_iter(queue.running.iter().map(segment));
            // A third copy that finds no room pauses the queue, which must not hold up a second one.
            running.sort_by_key(|it| due(it, Time::NEVER));
            for segment in running {
                self.start_transfers(segment, purpose, placement, log, turn);
            }
        }
        let is_urgent = LazyCell::new(|| log.needs_revisions_done());
        for order in self.transfers.due_orders(turn.now) {
            order.is_urgent = order.purpose != Purpose::Repair && *is_urgent;
        }
        has_room_at.min(self.transfers.send_orders(turn.now, self.timing, turn.out))
    }

    fn take_news(&mut self, segments: &mut Segments, now: Time) {
        for (id, news) in segments.take_news() {
            let Some(segment) = segments.get(id) else {
                self.queues.values_mut().for_each(|queue| queue.remove(id));
                self.offers.remove(&id);
                for transfer in self.transfers.cancel(|it| it.order.segment.id == id) {
                    segments.retire_copy(id, transfer.target);
                }
                continue;
            };
            let purpose = segment.purpose();
            let start_at = match news {
                _ if purpose != Purpose::Repair => now,
                News::BackupDied(load_time) => now + self.repair_delay + load_time,
                News::BackupReturned => now + self.timing.returned_inventory(),
                News::LacksCopies | News::LeftTheLog => now,
            };
            // It may have been published since it was last copied.
            for (_, queue) in self
                .queues
                .iter_mut()
                .filter(|(other, _)| **other != purpose)
            {
                queue.remove(id);
            }
            self.queue(purpose).add(id, due(segment, start_at));
        }
    }

    /// Gives up the transfers whose backups are dead, silent or far slower than others.
    fn drop_bad_transfers(&mut self, segments: &Segments, placement: &mut Placement, turn: &Turn) {
        let (now, timing) = (turn.now, self.timing);
        let is_lost =
            |it: &Transfer| !it.target.keeps_replicas(turn.map) || it.is_unanswered(now, timing);
        for transfer in self.transfers.cancel(is_lost) {
            placement.penalize(transfer.target, now);
        }
        let Some(usual) = self.copy_time.get() else {
            return;
        };
        let too_long = usual * SLOW_COPY_FACTOR + timing.failure_timeout;
        // Each is looked at only when its order is due again, which is often enough.
        let slow = self.transfers.cancel(|transfer| {
            if !transfer.is_due(now) || now < transfer.started + too_long {
                return false;
            }
            let holders = segments
                .get(transfer.order.segment.id)
                .map(Segment::holders);
            placement.has_spare(holders.into_iter().flatten().chain([transfer.target]), turn)
        });
        // Each counts as a copy that took so long, so that when all copies slow down few are given up.
        for transfer in slow {
            placement.note_slow(transfer.target, turn);
            self.copy_time.add(now - transfer.started);
        }
    }

    fn start_transfers(
        &mut self,
        segment: &Segment,
        purpose: Purpose,
        placement: &mut Placement,
        log: &mut Log,
        turn: &Turn,
    ) {
        let (id, mut backups) = (segment.info.id, self.backups(segment));
        let skips_rests = match purpose {
            Purpose::Repair => segment.holders().len() < COPIES - 1,
            Purpose::Replayed => self.has_chained_sources,
            Purpose::End | Purpose::Merged => false,
        };
        let need = Need {
            purpose,
            skips_rests,
        };
        while backups.len() < COPIES && turn.now >= self.queue(purpose).paused_until {
            let origin = if segment.bytes(log).is_some() {
                Some(Origin::Master(self.master))
            } else {
                let holder = placement.any_of(&segment.holders());
                holder.map(|holder| Origin::Backup(holder.addr))
            };
            let target = match self.take_offer(id, &backups, placement, turn) {
                Some(target) => Some((target, origin.unwrap_or(Origin::Master(self.master)))),
                None => placement.another(&backups, need, turn).zip(origin),
            };
            let Some((target, from)) = target else {
                if origin.is_none() && backups.is_empty() {
                    // No replica is left and memory has been compacted, so the cleaner must make it
                    // anew.
                    Mark::SegmentRewritten.hit();
                    log.rewrite(segment.buffer);
                }
                self.queue(purpose).paused_until = turn.now + self.timing.copy_pause();
                break;
            };
            let order = CopyOrder {
                log: self.log,
                segment: segment.info,
                from,
                purpose,
                digest: Bytes::new(),
                is_urgent: false,
                twin: segment.twin.filter(|_| !segment.is_in_log()),
                skips_rests,
            };
            self.transfers.start(order, target, turn.now);
            backups.push(target);
        }
        if self.transfers.of(id).next().is_none() {
            let queue = self.queue(purpose);
            queue.remove(id);
            queue.add(id, due(segment, turn.now));
        }
    }

    fn take_offer(
        &mut self,
        id: SegmentId,
        others: &[BackupId],
        placement: &mut Placement,
        turn: &Turn,
    ) -> Option<BackupId> {
        let offers = self.offers.get_mut(&id)?;
        let may_join = |backup: &BackupId| {
            let member = turn.map.alive(backup.node, backup.incarnation);
            member.is_some_and(|member| {
                // The only copy that is left is taken wherever it is.
                placement.may_join(turn.map, member, others)
                    && (others.is_empty() || !placement.can_do_better(member, others, turn))
            })
        };
        let found = std::iter::from_fn(|| offers.pop()).find(may_join);
        found.inspect(|_| Mark::OldReplicaAdopted.hit())
    }

    fn queue(&mut self, purpose: Purpose) -> &mut Queue {
        self.queues.entry(purpose).or_default()
    }
}

/// A segment of the log that is down to one copy goes before all others.
fn due(segment: &Segment, otherwise: Time) -> Time {
    match segment.is_in_log() && segment.holders().len() < COPIES - 1 {
        true => Time(0),
        false => otherwise,
    }
}

impl Queue {
    /// A segment that is waiting already keeps the earlier time.
    fn add(&mut self, id: SegmentId, start_at: Time) {
        if self.running.contains(&id) || self.waiting.get(&id).is_some_and(|&at| at <= start_at) {
            return;
        }
        self.remove(id);
        self.waiting.insert(id, start_at);
        self.in_order.insert((start_at, id));
    }

    /// None waits any longer than this.
    fn hurry(&mut self, start_at: Time) {
        while let Some(&(at, id)) = self.in_order.last()
            && at > start_at
        {
            self.add(id, start_at);
        }
    }

    fn remove(&mut self, id: SegmentId) {
        self.running.remove(&id);
        if let Some(at) = self.waiting.remove(&id) {
            self.in_order.remove(&(at, id));
        }
    }

    fn start_some(&mut self, now: Time) {
        while self.running.len() < RUNNING_MAX && self.start_next(now).is_some() {}
    }

    /// Returns when the link has room again, if that is what holds the next one back.
    fn start_more(&mut self, link: &mut LinkPace, segments: &Segments, turn: &Turn) -> Time {
        let most = takeover_running_max(turn.map);
        while self.running.len() < most {
            if link.room(turn.now) == 0 {
                return link.note_asked(0, turn.now);
            }
            let Some(id) = self.start_next(turn.now) else {
                break;
            };
            // A twin is only linked.
            let segment = segments.get(id).filter(|it| it.twin.is_none());
            link.note_asked(
                segment.map_or(0, |it| it.info.length as usize * COPIES),
                turn.now,
            );
        }
        Time::NEVER
    }

    fn start_next(&mut self, now: Time) -> Option<SegmentId> {
        let &(_, id) = (self.in_order.first()).filter(|it| now >= it.0.max(self.paused_until))?;
        self.remove(id);
        self.running.insert(id);
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_few_start_at_once_and_the_most_urgent_first() {
        let mut queue = Queue::default();
        (1..=9).for_each(|id| queue.add(SegmentId(id), Time(10)));
        queue.add(SegmentId(9), Time(0));
        queue.add(SegmentId(9), Time(20));
        queue.start_some(Time(5));
        assert_eq!(queue.running, [SegmentId(9)].into());
        queue.start_some(Time(10));
        assert_eq!(queue.running, [1, 2, 3, 9].map(SegmentId).into());
    }
}
