//! Heads: the replicas that masters are writing. Each answer about one also renews its master's
//! lease.
//!
//! Only a head that this process opened is ever here. So a seal cannot be forgotten by restarting,
//! and an old disk cannot confirm a write (rule: seal-survives-restart).

use crate::batch::{Achievement, Batch, Share};
use crate::catalog::Stored;
use crate::{Backup, Membership, spares};
use bytes::Bytes;
use scatterback_format::replica::{BLOCKS_BYTES, Closing, HeadHeader, Header, Key};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::disk::{DiskClass, DiskLane, DiskOp, DiskResult, Durability, FileName};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Append, Open, ToCoordinator, ToMaster};
use scatterback_protocol::segment::{Custody, OpenHead, ReplicaState, SegmentInfo};
use scatterback_protocol::{Addr, COPIES, LogId, NodeId, Retry, SegmentId, Time, checksum};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// A silent master is reported to the coordinator this many times, each after twice the wait. Then
/// its head is taken to be abandoned.
const REPORTS_MAX: u32 = 16;
const CLOSES_REMEMBERED: usize = 64;

#[derive(Default)]
pub struct Heads {
    open: BTreeMap<Key, Head>,
    /// The job on the disk's head lane.
    writing: Option<Batch>,
    /// The next batch starts after this head, so that a busy one cannot crowd out the rest.
    last_served: Option<Key>,
    /// For each log, the highest head that this process has opened.
    highest: BTreeMap<LogId, SegmentId>,
    /// The last few heads whose close this process has confirmed. It may say so again, which it may not
    /// of one that it finds closed on the disk: a seal may have come between.
    closed: VecDeque<Key>,
}

struct Head {
    master: Addr,
    file: FileName,
    records_start: u64,
    terms: OpenHead,
    /// All that has come, written or not.
    received: SegmentInfo,
    /// The same, up to the end of the last whole record.
    whole: SegmentInfo,
    /// How much of it has been confirmed. None until the digest has.
    held: Option<u32>,
    /// The highest that its master has sent, which each answer repeats.
    ticket: u64,
    unwritten: VecDeque<Step>,
    /// The next write is the rest of one that did not fit one batch, or of a large record.
    is_split: bool,
    /// Set once its master has closed it, until that is on the disk.
    closing: Option<SegmentInfo>,
    /// When to tell the coordinator that its master is silent, unless that speaks first.
    report: Retry,
}

/// One operation, and what is achieved once it and all before it are held.
struct Step {
    op: DiskOp,
    achieves: Option<Achievement>,
}

impl Heads {
    pub fn is_open(&self, key: Key) -> bool {
        self.open.contains_key(&key)
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn is_in_batch(&self, key: Key) -> bool {
        self.writing
            .iter()
            .flat_map(|batch| &batch.shares)
            .any(|share| share.key == key)
    }

    fn note_closed(&mut self, key: Key) {
        self.open.remove(&key);
        self.closed.push_front(key);
        self.closed.truncate(CLOSES_REMEMBERED);
    }

    pub fn forget(&mut self, key: Key) {
        self.open.remove(&key);
    }
}

impl Backup {
    pub(crate) fn open(
        &mut self,
        now: Time,
        master: Addr,
        open: Open,
        me: Membership,
        out: &mut Outbox,
    ) {
        let (key, is_disk_low) = (Key::head(open.log, open.segment), self.space.is_disk_low);
        if let Some(head) = self.heads.open.get(&key) {
            return head.acknowledge(key, is_disk_low, out);
        }
        // A repeat of an open that was carried out before, by this process or an earlier one, would
        // make an empty replica that looks unbroken.
        let highest = self.heads.highest.entry(key.log).or_default();
        let is_late = key.segment <= *highest
            || open.incarnation < me.first_incarnation
                && !Mutant::OpenFromEarlierIncarnation.is_on();
        *highest = key.segment.max(*highest);
        // Not sooner, since a master that is refused needs a coordinator to move on (rule: close-before-count).
        let is_drained = me.is_draining && self.catalog.len() == 0;
        if is_late
            || is_drained
            || self.sealed.contains(&key.log)
            || self.catalog.get(key).is_some()
            || open.backups.len() > COPIES
        {
            return self.refuse(master, key, out);
        }
        let boot_id = (self.config.durability == Durability::Memory).then_some(self.config.boot_id);
        let head_header = HeadHeader {
            backups: open.backups.clone(),
            lease: open.lease,
            boot_id,
        };
        let header = Header::new(self.identity.cluster, key, &open.digest, Some(head_header));
        let mut head = Head::new(master, key, &header, open.backups, open.lease);
        let mut ops = header.create(&head.file);
        if let Some(spare) = self.spares.take() {
            ops[0] = DiskOp::Rename {
                from: spares::file_name(spare),
                to: head.file.clone(),
            };
        }
        head.unwritten
            .extend(ops.map(|op| Step { op, achieves: None }));
        head.queue(BLOCKS_BYTES as u64, open.digest);
        self.catalog
            .insert(key, Stored::being_written(header, self.inventories.stamp));
        self.heads.open.insert(key, head);
        self.grant(now, key, open.ticket)
            .acknowledge(key, is_disk_low, out);
    }

    pub(crate) fn append(&mut self, now: Time, master: Addr, append: Append, out: &mut Outbox) {
        let Append {
            log,
            segment,
            ticket,
            records,
            is_partial,
        } = append;
        let (key, is_disk_low) = (Key::head(log, segment.id), self.space.is_disk_low);
        if Mutant::AppendAfterRestart.is_on() {
            self.revive_head(master, key);
        }
        let Some(head) = self.heads.open.get_mut(&key) else {
            return self.refuse(master, key, out);
        };
        // A head that is being closed still renews the lease.
        let is_news = segment.length > head.received.length && head.closing.is_none();
        if is_news {
            let follows = head.received.length as usize + records.len() == segment.length as usize;
            if !follows || checksum::extend(head.received.checksum, &records) != segment.checksum {
                Mark::AppendOutOfOrder.hit();
                return self.refuse(master, key, out);
            }
            self.directories.append(key, head.received.length, &records);
            let offset = head.records_start + u64::from(head.received.length);
            head.received = segment;
            if !is_partial {
                head.whole = segment;
            }
            head.queue(offset, records);
        }
        let head = self.grant(now, key, ticket);
        // New records are answered when they are held. A renewal must not wait for the disk.
        if !is_news {
            head.acknowledge(key, is_disk_low, out);
        }
    }

    pub(crate) fn close(
        &mut self,
        master: Addr,
        log: LogId,
        segment: SegmentInfo,
        out: &mut Outbox,
    ) {
        let key = Key::head(log, segment.id);
        match self.heads.open.get_mut(&key) {
            Some(head) if head.closing.is_some() => {}
            Some(head) if segment.length <= head.whole.length => {
                let op = Closing(segment).write_to_head(&head.file);
                head.unwritten.push_back(Step {
                    op,
                    achieves: Some(Achievement::Closed(segment)),
                });
                head.closing = Some(segment);
            }
            _ => self.refuse(master, key, out),
        }
    }

    /// From now on nothing is confirmed for these heads, so what the catalog says of them is final.
    pub(crate) fn give_up_heads(&mut self, chosen: impl Fn(Key) -> bool) {
        for (key, head) in self.heads.open.extract_if(.., |key, _| chosen(*key)) {
            // A close that is on its way to the disk may still land, so nothing beyond it can be
            // counted on.
            let replica = self
                .catalog
                .get_mut(key)
                .and_then(|stored| stored.replica.as_mut());
            if let Some((replica, closed)) = replica
                .zip(head.closing)
                .filter(|(replica, closed)| closed.length < replica.segment.length)
            {
                replica.segment = closed;
            }
            if !self.sealed.contains(&key.log) {
                self.directories.forget(key);
            }
            self.upkeep.checkpoint(key);
        }
    }

    /// A master whose connection closes is reported at once.
    pub fn disconnected(&mut self, now: Time, peer: Addr) {
        for head in self
            .heads
            .open
            .values_mut()
            .filter(|head| head.master == peer && head.report.tries() == 0)
        {
            head.report = Retry::at(now);
        }
    }

    pub(crate) fn report_silent_masters(
        &mut self,
        now: Time,
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> Time {
        let mut abandoned = Vec::new();
        for (key, head) in self
            .heads
            .open
            .iter_mut()
            .filter(|(_, head)| head.report.is_due(now))
        {
            if let Some(coordinator) = &map.coordinator {
                out.send(coordinator.addr, ToCoordinator::Suspect { log: key.log });
            }
            head.report.fire(now, self.config.timing.suspicion());
            if head.report.tries() == REPORTS_MAX {
                abandoned.push(*key);
            }
        }
        if !abandoned.is_empty() {
            self.give_up_heads(|key| abandoned.contains(&key));
        }
        self.heads
            .open
            .values()
            .map(|head| head.report.due())
            .fold(Time::NEVER, Time::min)
    }

    /// Starts one batch with what has arrived for all heads while the last was being written.
    pub(crate) fn write_heads(&mut self, now: Time, out: &mut Outbox) -> Time {
        let heads = &mut self.heads;
        if heads.writing.is_some() || heads.open.values().all(|head| head.unwritten.is_empty()) {
            return Time::NEVER;
        }
        if let Err(later) = self.scheduler.admit(now, DiskClass::Head) {
            return later;
        }
        let mut waiting: Vec<_> = heads
            .open
            .iter_mut()
            .filter(|(_, head)| !head.unwritten.is_empty())
            .collect();
        let served = waiting.partition_point(|(key, _)| Some(**key) <= heads.last_served);
        waiting.rotate_left(served);

        let (mut batch, mut ops) = (Batch::default(), Vec::new());
        let mut room = self.scheduler.batch_bytes();
        for (&key, head) in waiting {
            let (first, was_split) = (ops.len(), head.is_split);
            let achieves = head.take_steps(&mut room, &mut ops);
            let (is_new, is_large) = (
                matches!(ops[first], DiskOp::Create(_) | DiskOp::Rename { .. }),
                was_split || head.is_split,
            );
            batch.shares.push(Share {
                key,
                writes: first..ops.len(),
                syncs: 0..0,
                is_new,
                is_large,
                achieves,
            });
            heads.last_served = Some(key);
            room = room.saturating_sub(self.scheduler.seek_bytes());
            if room == 0 {
                break;
            }
        }
        if self.config.durability == Durability::Disk && !Mutant::HeldBeforeSync.is_on() {
            batch.add_syncs(&mut ops, &mut self.journal);
            if !Mutant::LateWatermark.is_on() {
                batch.add_watermarks(&mut ops);
            }
        }
        heads.writing = Some(batch);

        self.scheduler
            .start(now, DiskClass::Head, DiskLane::Head, ops, out);
        Time::NEVER
    }

    pub(crate) fn heads_written(&mut self, results: &[DiskResult], out: &mut Outbox) {
        let batch = self.heads.writing.take().expect("the head lane had a job");
        let has_failed = |ops: Range<usize>| results[ops].iter().any(Result::is_err);
        if let Some(record) = batch.journal_record.clone() {
            self.journal.appended(!has_failed(record));
        }
        for Share {
            key,
            writes,
            syncs,
            achieves,
            is_new,
            ..
        } in batch.shares
        {
            let is_journalled = batch.journal_record.as_ref() == Some(&syncs);
            if is_journalled || self.config.durability == Durability::Memory {
                self.upkeep.has_new_files |= is_new;
                self.upkeep.checkpoint(key);
            }
            if has_failed(syncs.clone()) && !is_journalled {
                self.condemn(key, out);
            } else if has_failed(writes) || has_failed(syncs) {
                self.end_early(key, out);
            } else if let Some(achievement) = achieves {
                self.confirm(key, achievement, out);
            }
        }
    }

    /// A write has failed, perhaps on a full disk. What was held before is unharmed, and may be all
    /// there is.
    fn end_early(&mut self, key: Key, out: &mut Outbox) {
        if self
            .catalog
            .get(key)
            .is_some_and(|stored| stored.replica.is_none())
        {
            self.condemn(key, out);
        } else if let Some(head) = self.heads.open.get(&key) {
            Mark::WriteFailed.hit();
            self.refuse(head.master, key, out);
            self.give_up_heads(|other| other == key);
        }
    }

    /// The file may look whole in the page cache, but is never believed again.
    pub(crate) fn condemn(&mut self, key: Key, out: &mut Outbox) {
        Mark::WriteFailed.hit();
        if let Some(head) = self.heads.open.remove(&key) {
            self.refuse(head.master, key, out);
        }
        self.mark_damaged(key);
    }

    fn confirm(&mut self, key: Key, achievement: Achievement, out: &mut Outbox) {
        // If the log was sealed while the disk was busy, the master must hear nothing.
        let (Some(head), Some(stored)) = (self.heads.open.get_mut(&key), self.catalog.get_mut(key))
        else {
            return;
        };
        match achievement {
            Achievement::Holds { segment, bytes } => {
                stored.advance(segment, ReplicaState::Open(head.terms.clone()));
                head.held = Some(bytes);
                head.acknowledge(key, self.space.is_disk_low, out);
                self.upkeep.checkpoint(key);
            }
            Achievement::Closed(segment) => {
                stored.advance(segment, ReplicaState::Closed);
                self.directories
                    .close(key, segment, head.records_start as usize);
                out.send(
                    head.master,
                    ToMaster::Closed {
                        log: key.log,
                        segment: key.segment,
                    },
                );
                self.heads.note_closed(key);
            }
        }
    }

    /// Notes a request from an open head's master. The lease that it asks for began before now.
    fn grant(&mut self, now: Time, key: Key, ticket: u64) -> &Head {
        let head = self.heads.open.get_mut(&key).expect("the head is open");
        self.catalog
            .get_mut(key)
            .expect("an open head is on the catalog")
            .lease_until = now + head.terms.lease;
        head.ticket = head.ticket.max(ticket);
        head.report = Retry::at(now + self.config.timing.silence());
        head
    }

    fn refuse(&self, master: Addr, key: Key, out: &mut Outbox) {
        let Key { log, segment, .. } = key;
        if self.sealed.contains(&log) {
            Mark::SealedLogRefused.hit();
            out.send(master, ToMaster::Sealed { log });
        } else if self.heads.closed.contains(&key) {
            out.send(master, ToMaster::Closed { log, segment });
        } else {
            out.send(master, ToMaster::Refused { log, segment });
        }
    }

    /// Only for the mutant: takes up a head of an earlier process, which rule: seal-survives-restart forbids.
    fn revive_head(&mut self, master: Addr, key: Key) {
        if let Some(Stored {
            header: Some(header),
            replica: Some(replica),
            ..
        }) = self.catalog.get(key)
            && let ReplicaState::Open(terms) = &replica.state
            && !self.heads.is_open(key)
            && !self.sealed.contains(&key.log)
        {
            let mut head = Head::new(master, key, header, terms.backups.clone(), terms.lease);
            (head.received, head.whole) = (replica.segment, replica.segment);
            head.held = Some(replica.segment.length);
            self.heads.open.insert(key, head);
        }
    }
}

impl Head {
    fn new(master: Addr, key: Key, header: &Header, backups: Vec<NodeId>, lease: Duration) -> Head {
        let empty = SegmentInfo {
            id: key.segment,
            ..SegmentInfo::default()
        };
        Head {
            master,
            file: key.file_name(),
            records_start: header.records_start() as u64,
            terms: OpenHead {
                backups,
                lease,
                custody: Custody::Unbroken,
            },
            received: empty,
            whole: empty,
            held: None,
            ticket: 0,
            unwritten: VecDeque::new(),
            is_split: false,
            closing: None,
            report: Retry::NEVER,
        }
    }

    /// With these bytes, the file will hold all that has been received.
    fn queue(&mut self, offset: u64, bytes: Bytes) {
        let op = DiskOp::Write {
            file: self.file.clone(),
            offset,
            bytes,
        };
        self.unwritten.push_back(Step {
            op,
            achieves: Some(Achievement::Holds {
                segment: self.whole,
                bytes: self.received.length,
            }),
        });
    }

    /// Moves up to `room` bytes of steps to `ops`, and returns what they achieve.
    fn take_steps(&mut self, room: &mut usize, ops: &mut Vec<DiskOp>) -> Option<Achievement> {
        let mut achieved = None;
        while let Some(mut step) = self.unwritten.pop_front() {
            if let DiskOp::Write {
                file,
                offset,
                bytes,
            } = &mut step.op
            {
                // A block is never split: half of one would look like damage.
                if bytes.len() > (*room).max(BLOCKS_BYTES) {
                    let part = bytes.split_to((*room).max(BLOCKS_BYTES));
                    let part_offset = std::mem::replace(offset, *offset + part.len() as u64);
                    ops.push(DiskOp::Write {
                        file: file.clone(),
                        offset: part_offset,
                        bytes: part,
                    });
                    self.unwritten.push_front(step);
                    (*room, self.is_split) = (0, true);
                    break;
                }
                *room = room.saturating_sub(bytes.len());
            }
            ops.push(step.op);
            self.is_split = step.achieves.is_some_and(Achievement::ends_within_record);
            achieved = step.achieves.or(achieved);
            if *room == 0 {
                break;
            }
        }
        achieved
    }

    fn acknowledge(&self, Key { log, segment, .. }: Key, is_disk_low: bool, out: &mut Outbox) {
        out.send(
            self.master,
            ToMaster::Ack {
                log,
                segment,
                ticket: self.ticket,
                held: self.held,
                is_disk_low,
            },
        );
    }
}
