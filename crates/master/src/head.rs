//! One head: a segment that is being written to three backups, which never change (rule 1).
//!
//! A head mirrors one stretch of one of the log's buffers. When it ends early, the next head simply
//! carries on from there, and nothing moves in memory.

use crate::Turn;
use crate::placement::BackupId;
use bytes::Bytes;
use scatterback_log::{Appended, BufferId};
use scatterback_probes::Mutant;
use scatterback_protocol::message::{Append, Open, ToBackup};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, COPIES, LogId, SegmentId, Time, Timing, checksum};
use std::collections::VecDeque;
use std::time::Duration;

/// How many times longer a head waits when all three of its disks are slow.
const ALL_SLOW_TIMEOUT: u32 = 4;

pub struct Head {
    log: LogId,
    timing: Timing,
    links: Vec<Link>,
    digest: Bytes,
    /// Where its first byte is in memory, once it has one.
    pub start: Option<(BufferId, usize)>,
    /// The head with all that has been sent to its backups.
    sent: SegmentInfo,
    /// The part that has been confirmed to clients, or may have been.
    pub saved: SegmentInfo,
    /// What was sent beyond that, each with the head as it is up to there.
    pub in_flight: VecDeque<(Appended, SegmentInfo)>,
    /// When the last renewal was sent.
    renewed: Time,
    /// One of its backups is gone or has refused.
    is_broken: bool,
}

/// What is known of one backup of the head.
struct Link {
    backup: BackupId,
    /// When the newest request that it has answered was sent. Each request carries that time as its
    /// *ticket*, and the answer brings it back, so the lease is timed by the master's clock alone.
    granted: Time,
    /// Since when it has owed an answer to a renewal, without a word.
    silent_since: Option<Time>,
    /// How many bytes of records it holds. None until it holds the digest.
    held: Option<u32>,
    /// Since when it has had something to write, without finishing any.
    writing_since: Option<Time>,
    /// Since when another backup has held so much, and this one has not.
    behind: Option<(Time, Option<u32>)>,
    is_disk_low: bool,
}

/// What a backup says in a [`ToMaster::Ack`](scatterback_protocol::message::ToMaster::Ack).
pub struct Answer {
    pub ticket: u64,
    pub held: Option<u32>,
    pub is_disk_low: bool,
}

/// A reason to leave a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// A backup is gone, or has refused.
    Broken,
    /// It does not answer renewals, which need no disk.
    Silent(BackupId),
    /// It answers, but finishes no write.
    SlowDisk(BackupId),
    /// Its disk works, but cannot keep up with the other two.
    Lagging(BackupId),
}

impl Head {
    pub fn open(
        log: LogId,
        id: SegmentId,
        backups: &[BackupId],
        digest: Bytes,
        timing: Timing,
        turn: &mut Turn,
    ) -> Head {
        let link = |&backup| Link {
            backup,
            granted: Time(0),
            silent_since: None,
            held: None,
            writing_since: Some(turn.now),
            behind: None,
            is_disk_low: false,
        };
        let empty = SegmentInfo {
            id,
            ..SegmentInfo::default()
        };
        let mut head = Head {
            log,
            timing,
            links: backups.iter().map(link).collect(),
            digest,
            start: None,
            sent: empty,
            saved: empty,
            in_flight: VecDeque::new(),
            renewed: turn.now,
            is_broken: false,
        };
        head.send_renewal(turn);
        head
    }

    pub fn id(&self) -> SegmentId {
        self.sent.id
    }

    pub fn backups(&self) -> impl Iterator<Item = BackupId> {
        self.links.iter().map(|link| link.backup)
    }

    /// All its backups hold its digest.
    pub fn is_open(&self) -> bool {
        self.links.iter().all(|link| link.held.is_some())
    }

    pub fn takes_writes(&self) -> bool {
        self.links.len() == COPIES || Mutant::WriteWithFewBackups.is_on()
    }

    pub fn is_disk_low(&self) -> bool {
        self.links.iter().any(|link| link.is_disk_low)
    }

    pub fn unsaved_bytes(&self) -> usize {
        (self.sent.length - self.saved.length) as usize
    }

    /// When the newest request that all its backups have answered was sent.
    pub fn granted(&self) -> Time {
        self.links
            .iter()
            .map(|link| link.granted)
            .min()
            .unwrap_or_default()
    }

    pub fn append(&mut self, appended: Appended, records: &[u8], turn: &mut Turn) {
        self.start
            .get_or_insert((appended.buffer, appended.range.start));
        self.sent.length += records.len() as u32;
        self.sent.checksum = checksum::extend(self.sent.checksum, records);
        self.sent.highest_seq = appended.last_seq;
        self.in_flight.push_back((appended, self.sent));
        let append = Append {
            log: self.log,
            segment: self.sent,
            ticket: turn.now.0,
            records: Bytes::copy_from_slice(records),
        };
        for link in &mut self.links {
            link.writing_since.get_or_insert(turn.now);
            turn.out
                .send(link.backup.addr, ToBackup::Append(append.clone()));
        }
    }

    pub fn acked(
        &mut self,
        from: Addr,
        Answer {
            ticket,
            held,
            is_disk_low,
        }: Answer,
        now: Time,
    ) {
        let Some(link) = self.links.iter_mut().find(|link| link.backup.addr == from) else {
            return;
        };
        link.is_disk_low = is_disk_low;
        link.granted = link.granted.max(Time(ticket).min(now));
        link.silent_since = (link.granted < self.renewed).then_some(now);
        if held > link.held {
            link.held = held;
            link.writing_since = (held < Some(self.sent.length)).then_some(now);
            link.behind.take_if(|(_, goal)| held >= *goal);
            let most = self.links.iter().map(|link| link.held).max().flatten();
            for link in self.links.iter_mut().filter(|link| link.held < most) {
                link.behind.get_or_insert((now, most));
            }
        }
    }

    /// Moves `saved` over what all three backups hold, and says whether it moved.
    pub fn confirm(&mut self) -> bool {
        let all_hold = |length: u32| {
            let lacking = self
                .links
                .iter()
                .filter(|link| link.held < Some(length))
                .count();
            lacking == 0 || (lacking == 1 && Mutant::OkAfterTwoBackups.is_on())
        };
        let before = self.saved;
        while let Some((_, segment)) = self
            .in_flight
            .pop_front_if(|(_, segment)| all_hold(segment.length))
        {
            self.saved = segment;
        }
        self.saved != before
    }

    /// Returns the backup, if it is one of this head's.
    pub fn lose_backup(&mut self, addr: Addr) -> Option<BackupId> {
        let lost = self.backups().find(|backup| backup.addr == addr);
        self.is_broken |= lost.is_some();
        lost
    }

    pub fn troubles(&self, now: Time, disk_timeout: Duration) -> Vec<Trouble> {
        // If all three disks are slow the next three probably are too, and a new head only adds to
        // their work.
        let all_are_slow = self.links.iter().all(|link| {
            link.writing_since
                .is_some_and(|since| now >= since + disk_timeout / 2)
        });
        let disk_timeout = if all_are_slow {
            disk_timeout * ALL_SLOW_TIMEOUT
        } else {
            disk_timeout
        };
        let stalls = self.links.iter().filter_map(|link| {
            let overdue =
                |since: Option<Time>, limit| since.is_some_and(|since| now >= since + limit);
            if overdue(link.silent_since, self.timing.stall()) {
                Some(Trouble::Silent(link.backup))
            } else if overdue(link.writing_since, disk_timeout) {
                Some(Trouble::SlowDisk(link.backup))
            } else {
                overdue(link.behind.map(|(since, _)| since), disk_timeout)
                    .then_some(Trouble::Lagging(link.backup))
            }
        });
        stalls
            .chain(self.is_broken.then_some(Trouble::Broken))
            .collect()
    }

    /// Renews the lease unless appends are doing so, and returns when to look at this head again.
    pub fn renew(&mut self, turn: &mut Turn) -> Time {
        let due =
            |head: &Head| on_the_beat(head.granted().max(head.renewed), head.timing.renewal());
        if turn.now >= due(self) {
            self.send_renewal(turn);
        }
        let stalls = self
            .links
            .iter()
            .filter_map(|link| link.silent_since)
            .map(|since| since + self.timing.stall());
        stalls.fold(due(self), Time::min)
    }

    fn send_renewal(&mut self, turn: &mut Turn) {
        self.renewed = turn.now;
        let (log, ticket) = (self.log, turn.now.0);
        for link in &self.links {
            // A backup that has yet to answer may have missed the open, for not having joined yet.
            let message = if link.held.is_none() && link.granted == Time(0) {
                ToBackup::Open(Open {
                    log,
                    segment: self.id(),
                    incarnation: link.backup.incarnation,
                    backups: self.backups().map(|backup| backup.node).collect(),
                    lease: self.timing.lease(),
                    ticket,
                    digest: self.digest.clone(),
                })
            } else {
                ToBackup::Append(Append {
                    log,
                    segment: self.sent,
                    ticket,
                    records: Bytes::new(),
                })
            };
            turn.out.send(link.backup.addr, message);
        }
        for link in &mut self.links {
            link.silent_since.get_or_insert(turn.now);
        }
    }
}

/// The next multiple of the interval, and so at most one interval later. Nodes that share a machine
/// share its clock, so they renew together, and each wakes once for several messages.
fn on_the_beat(last: Time, interval: Duration) -> Time {
    Time(last.0 - last.0 % interval.as_nanos() as u64) + interval
}
