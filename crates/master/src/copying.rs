//! Keeping three copies of each segment: new side segments get them, and lost ones are made again.
//!
//! The master only gives orders. Each backup fetches the bytes at its own pace, from the master's
//! memory if the segment is still there unchanged, and otherwise from another backup.

use crate::placement::BackupId;
use crate::segments::{Kind, Segment};
use crate::{Master, Turn};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{
    CopyOrder, CopyOutcome, CopyReport, Fetch, Origin, Purpose, ToBackup,
};
use scatterback_protocol::{Addr, COPIES, SegmentId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Segments being copied at once, for each purpose, so that repairs, moves and the cleaner cannot
/// hold each other up.
const RUNNING_MAX: usize = 4;

/// The segments that lack a copy.
#[derive(Default)]
pub struct Copying {
    queues: BTreeMap<Purpose, Queue>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<SegmentId>,
    running: BTreeSet<SegmentId>,
    /// Set when a segment could not be given a backup, which the next is unlikely to fare better
    /// at.
    paused_until: Time,
}

/// A backup that has a segment.
#[derive(Clone, Copy)]
pub struct Holder {
    pub backup: BackupId,
    /// Inventories with a later stamp must show the replica.
    pub since_stamp: u64,
}

/// A backup that has been told to get one.
pub struct Transfer {
    pub backup: BackupId,
    origin: Origin,
    started: Time,
    /// The order is repeated until it is done, and the backup answers each repeat.
    repeat_at: Time,
    heard: Time,
}

impl Copying {
    pub fn count(&self, purpose: Purpose) -> u64 {
        self.queues
            .get(&purpose)
            .map_or(0, |queue| queue.waiting.len() + queue.running.len()) as u64
    }

    /// The oldest and the newest side segment that has yet to get its copies.
    pub fn staged(&self) -> Option<(SegmentId, SegmentId)> {
        let queues = self.queues.range(Purpose::Replayed..);
        let ids = queues
            .flat_map(|(_, queue)| queue.waiting.iter().chain(&queue.running))
            .copied();
        ids.clone().min().zip(ids.max())
    }

    pub fn enqueue(&mut self, segment: &Segment) {
        let id = segment.info.id;
        if !self
            .queues
            .values()
            .any(|queue| queue.running.contains(&id) || queue.waiting.contains(&id))
        {
            self.queue(purpose(segment)).waiting.push_back(id);
        }
    }

    /// Orders a copy on this backup, ahead of the queue.
    pub fn start_now(&mut self, segment: &mut Segment, backup: BackupId, master: Addr, now: Time) {
        segment
            .transfers
            .push(Transfer::new(backup, Origin::Master(master), now));
        self.forget(segment.info.id);
        self.queue(purpose(segment)).running.insert(segment.info.id);
    }

    pub fn forget(&mut self, id: SegmentId) {
        for queue in self.queues.values_mut() {
            queue.running.remove(&id);
            queue.waiting.retain(|&other| other != id);
        }
    }

    fn queue(&mut self, purpose: Purpose) -> &mut Queue {
        self.queues.entry(purpose).or_default()
    }
}

impl Master {
    /// Rule 15: a backup that has died holds nothing, until its next incarnation shows otherwise.
    pub(crate) fn check_holders(&mut self, map: &ClusterMap) {
        let is_gone = |holder: &Holder| {
            !holder.backup.keeps_replicas(map) && !Mutant::TrustDeadHolders.is_on()
        };
        let touched = self
            .segments
            .all
            .iter()
            .filter(|(_, segment)| segment.holders.iter().any(is_gone));
        for id in touched.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.lose_holders(id, is_gone);
        }
    }

    pub(crate) fn lose_holders(&mut self, id: SegmentId, is_lost: impl Fn(&Holder) -> bool) {
        let Some(segment) = self.segments.all.get_mut(&id) else {
            return;
        };
        segment.holders.retain(|holder| !is_lost(holder));
        if segment.holders.len() < COPIES {
            self.copying.enqueue(segment);
            if segment.kind == Kind::EndedHead {
                // The lost replica was evidence that this head is not the end, and a copy will not
                // be.
                self.chain.require_min_open_segment(id.next());
            }
        }
    }

    pub(crate) fn copy_segments(&mut self, turn: &mut Turn) -> Time {
        let mut deadline = Time::NEVER;
        for purpose in [Purpose::Repair, Purpose::Replayed, Purpose::Merged] {
            let queue = self.copying.queue(purpose);
            while queue.running.len() < RUNNING_MAX
                && turn.now >= queue.paused_until
                && let Some(id) = queue.waiting.pop_front()
            {
                queue.running.insert(id);
            }
            for id in queue.running.iter().copied().collect::<Vec<_>>() {
                deadline = deadline.min(self.copy_segment(id, purpose, turn));
            }
        }
        deadline
    }

    pub(crate) fn copy_reported(&mut self, report: CopyReport, now: Time) {
        let Some(segment) = self.segments.all.get_mut(&report.segment.id) else {
            return;
        };
        let Some(place) = segment
            .transfers
            .iter()
            .position(|transfer| transfer.backup.incarnation == report.incarnation)
        else {
            return;
        };
        let transfer = &mut segment.transfers[place];
        match report.outcome {
            CopyOutcome::Working => return transfer.heard = now,
            CopyOutcome::Held => {
                self.placement.note_copy(now - transfer.started);
                segment.holders.push(Holder {
                    backup: transfer.backup,
                    since_stamp: report.stamp,
                });
            }
            CopyOutcome::CannotStore => self.placement.penalize(transfer.backup, now),
            CopyOutcome::CannotFetch => {
                // If the bytes have gone bad here, every further attempt would fail too.
                if matches!(transfer.origin, Origin::Master(_)) {
                    segment.check_bytes(&self.log);
                }
                self.copying.queue(purpose(segment)).paused_until = now + self.timing.renewal()
            }
        }
        segment.transfers.remove(place);
        if segment.holders.len() >= COPIES {
            self.copying.forget(report.segment.id);
        }
    }

    pub(crate) fn serve_fetch(&mut self, backup: Addr, fetch: Fetch, turn: &mut Turn) {
        let segment = self
            .segments
            .all
            .get(&fetch.segment.id)
            .filter(|_| fetch.log == self.me.log);
        let bytes = segment.and_then(|segment| segment.bytes(&self.log)?.get(fetch.range()?));
        turn.out.send(
            backup,
            ToBackup::Fetched {
                fetch,
                bytes: bytes.map(Bytes::copy_from_slice),
            },
        );
    }

    /// Gives up the transfers whose backups are dead, silent or far slower than others.
    fn drop_bad_transfers(&mut self, id: SegmentId, turn: &Turn) {
        let segment = self
            .segments
            .all
            .get_mut(&id)
            .expect("a segment that leaves the log leaves the queue");
        let is_given_up = |transfer: &mut Transfer| {
            !transfer.backup.keeps_replicas(turn.map)
                || turn.now >= transfer.heard + self.timing.heartbeat()
        };
        for transfer in segment.transfers.extract_if(.., is_given_up) {
            self.placement.penalize(transfer.backup, turn.now);
        }
        // Looked at only when an order is due again, which is often enough.
        let due = |transfer: &&Transfer| turn.now >= transfer.repeat_at;
        if let Some(oldest) = segment.transfers.first().filter(due)
            && self.placement.should_replace(
                oldest.backup,
                turn.now - oldest.started,
                &segment.backups(),
                turn,
            )
        {
            segment.transfers.remove(0);
        }
    }

    /// Starts the transfers that the segment needs, and returns when their orders are to be
    /// repeated.
    fn copy_segment(&mut self, id: SegmentId, purpose: Purpose, turn: &mut Turn) -> Time {
        self.drop_bad_transfers(id, turn);
        let segment = self
            .segments
            .all
            .get_mut(&id)
            .expect("a segment that leaves the log leaves the queue");
        let queue = self.copying.queue(purpose);
        while segment.holders.len() + segment.transfers.len() < COPIES
            && turn.now >= queue.paused_until
        {
            let origin = match self.placement.rng.choice(&segment.holders) {
                _ if segment.bytes(&self.log).is_some() => {
                    Some(Origin::Master(self.me.profile.peer_addr))
                }
                Some(holder) => Some(Origin::Backup(holder.backup.addr)),
                None => {
                    // No replica is left and memory has been compacted, so the cleaner must make it
                    // anew.
                    Mark::SegmentRewritten.hit();
                    self.log.rewrite(segment.buffer);
                    None
                }
            };
            let backup = self
                .placement
                .another(turn.map, turn.now, &segment.backups());
            let Some((origin, backup)) = origin.zip(backup) else {
                queue.paused_until = turn.now + self.timing.renewal();
                break;
            };
            segment
                .transfers
                .push(Transfer::new(backup, origin, turn.now));
        }
        if segment.transfers.is_empty() {
            queue.running.remove(&id);
            queue.waiting.push_back(id);
        }
        for transfer in segment
            .transfers
            .iter_mut()
            .filter(|transfer| turn.now >= transfer.repeat_at)
        {
            transfer.repeat_at = turn.now + self.timing.silence();
            let order = CopyOrder {
                log: self.me.log,
                segment: segment.info,
                from: transfer.origin,
                purpose,
                digest: Bytes::new(),
            };
            turn.out.send(transfer.backup.addr, ToBackup::Copy(order));
        }
        segment
            .transfers
            .iter()
            .map(|transfer| transfer.repeat_at)
            .fold(Time::NEVER, Time::min)
    }
}

impl Transfer {
    fn new(backup: BackupId, origin: Origin, now: Time) -> Transfer {
        Transfer {
            backup,
            origin,
            started: now,
            repeat_at: now,
            heard: now,
        }
    }
}

fn purpose(segment: &Segment) -> Purpose {
    if let Kind::Staged(purpose) = segment.kind {
        purpose
    } else {
        Purpose::Repair
    }
}
