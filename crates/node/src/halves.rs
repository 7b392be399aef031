//! The backup as the rest of the node sees it, and as a machine of its own.
//!
//! [`scatterback_protocol::halves`] says why the two may run on different threads.

use crate::early_opens::EarlyOpens;
use scatterback_backup::Backup;
use scatterback_protocol::detour::{Detours, End};
use scatterback_protocol::halves::{BackupOrder, BackupStatus};
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::{Message, ToBackup};
use scatterback_protocol::{Clock, ClusterId, LogId, Time, Timing};
use std::time::Duration;

/// The figures that the serving half has are at most this old.
const STATUS_INTERVAL: Duration = Duration::from_millis(10);

/// The serving half's only way to the backup.
pub struct BackupLink {
    /// None once it has become a [`BackupHalf`].
    here: Option<Backup>,
    early_opens: EarlyOpens,
    orders: Vec<BackupOrder>,
    /// What the backup half last said, with the effects of the orders that it has been given.
    told: BackupStatus,
}

/// A backup that has a driver of its own.
pub struct BackupHalf {
    backup: Backup,
    early_opens: EarlyOpens,
    map: ClusterMap,
    detours: Detours,
    told: BackupStatus,
    next_status: Time,
    wants_turn: bool,
}

impl BackupLink {
    pub fn new(backup: Backup) -> BackupLink {
        BackupLink {
            told: backup.status(Time(0)),
            here: Some(backup),
            early_opens: EarlyOpens::default(),
            orders: Vec::new(),
        }
    }

    pub fn split_off(&mut self, timing: Timing) -> BackupHalf {
        let backup = self.here.take().expect("a node is divided only once");
        assert!(!backup.is_loaded(), "it is divided before its first turn");
        BackupHalf {
            backup,
            early_opens: EarlyOpens::default(),
            map: ClusterMap::default(),
            detours: Detours::new(timing, End::Node),
            told: self.told,
            next_status: Time(0),
            wants_turn: true,
        }
    }

    pub fn is_loaded(&self) -> bool {
        let here = self.here.as_ref();
        here.map_or(self.told.is_loaded, Backup::is_loaded)
    }

    pub fn cluster(&self) -> ClusterId {
        let here = self.here.as_ref();
        here.map_or(self.told.cluster, |backup| backup.identity().cluster)
    }

    pub fn vouches(&self, log: LogId, incarnation: LogId) -> bool {
        (self.here.as_ref()).is_some_and(|it| it.vouches(log, incarnation))
    }

    pub fn status(&self, now: Time) -> BackupStatus {
        let here = self.here.as_ref();
        here.map_or(self.told, |backup| backup.status(now))
    }

    pub fn order(&mut self, now: Time, order: BackupOrder) {
        if let Some(backup) = &mut self.here {
            return backup.obey(now, order);
        }
        match order {
            BackupOrder::Admit { cluster, .. } | BackupOrder::AdmitDead { cluster, .. } => {
                (self.told.cluster, self.told.counter_doubt) = (cluster, None)
            }
            BackupOrder::RememberCounter(counter) if counter <= self.told.counter => return,
            BackupOrder::RememberCounter(counter) => self.told.counter = counter,
            BackupOrder::SetDiskRate(rate) => self.told.disk.rate = rate,
            _ => {}
        }
        self.orders.push(order);
    }

    /// A backup that is here is shown the node's own map, and needs no copy.
    pub fn follow_map(&mut self, is_whole: bool, version: u64, changes: &[MapChange]) {
        if self.here.is_none() {
            self.orders.push(BackupOrder::FollowMap {
                is_whole,
                version,
                changes: changes.to_vec(),
            });
        }
    }

    /// Takes what [`Input::divide`] gives to the backup half, unless that has a driver of its own.
    pub fn handle(&mut self, now: Time, input: Input, map: &ClusterMap, out: &mut Outbox) {
        if let Some(backup) = &mut self.here {
            hand_to((backup, &mut self.early_opens), now, input, map, out);
        }
    }

    /// A status may be older than the last orders, and must not undo them.
    pub fn note_status(&mut self, mut status: BackupStatus) {
        if self.told.cluster != ClusterId::UNKNOWN {
            status.cluster = self.told.cluster;
            status.counter_doubt = self.told.counter_doubt.and(status.counter_doubt);
        }
        status.counter = status.counter.max(self.told.counter);
        status.disk.rate = self.told.disk.rate;
        self.told = status;
    }

    pub fn poll(&mut self, now: Time, map: &ClusterMap, out: &mut Outbox) -> Time {
        let here = self.here.as_mut();
        here.map_or(Time::NEVER, |backup| {
            poll((backup, &mut self.early_opens), now, map, out)
        })
    }

    pub fn send_orders(&mut self, out: &mut Outbox) {
        out.backup_orders.append(&mut self.orders);
    }
}

impl Machine for BackupHalf {
    fn handle(&mut self, now: Time, input: Input, out: &mut Outbox) {
        let sent = out.messages.len();
        self.wants_turn |= !is_mere_question(&input);
        match self.detours.unpack(input, self.cluster(), now) {
            Input::BackupOrder(BackupOrder::FollowMap {
                is_whole,
                version,
                changes,
            }) => {
                if is_whole {
                    self.map = ClusterMap::default();
                }
                for change in changes {
                    self.map.apply(change);
                }
                self.map.version = version;
            }
            input => hand_to(
                (&mut self.backup, &mut self.early_opens),
                now,
                input,
                &self.map,
                out,
            ),
        }
        self.detours.repeat(out, sent, now);
    }

    fn poll(&mut self, Clock { now, .. }: Clock, out: &mut Outbox) -> Time {
        let sent = out.messages.len();
        self.wants_turn = false;
        let due = poll(
            (&mut self.backup, &mut self.early_opens),
            now,
            &self.map,
            out,
        );
        self.detours.repeat(out, sent, now);
        let status = self.backup.status(now);
        // What the files show of the cluster counts only once they have all been seen.
        if status == self.told || !(status.is_loaded || status.has_stopped) {
            return due;
        }
        if now < self.next_status {
            return due.min(self.next_status);
        }
        (self.told, self.next_status) = (status, now + STATUS_INTERVAL);
        out.backup_status = Some(status);
        due
    }

    fn wants_turn(&self) -> bool {
        self.wants_turn
    }

    fn cluster(&self) -> ClusterId {
        self.backup.identity().cluster
    }

    fn vouches(&self, log: LogId, incarnation: LogId) -> bool {
        self.backup.vouches(log, incarnation)
    }
}

/// The backup answers it at once, and has nothing more to do for it.
pub fn is_mere_question(input: &Input) -> bool {
    matches!(
        input,
        Input::Message { message: Message::Backup(ToBackup::Confirm(it)), .. } if !it.is_trial
    )
}

pub fn is_only_for_backup(input: &Input) -> bool {
    match input {
        Input::Message { message, .. } => matches!(message, Message::Backup(_)),
        input => matches!(input, Input::Disk(_)),
    }
}

type Parts<'a> = (&'a mut Backup, &'a mut EarlyOpens);

fn poll((backup, early_opens): Parts, now: Time, map: &ClusterMap, out: &mut Outbox) -> Time {
    for (from, open) in early_opens.release(map) {
        backup.handle(now, from, ToBackup::Open(open), out);
    }
    backup.poll(now, map, out)
}

fn hand_to(
    (backup, early_opens): Parts,
    now: Time,
    input: Input,
    map: &ClusterMap,
    out: &mut Outbox,
) {
    match input {
        Input::Message {
            from,
            cluster,
            message: Message::Backup(message),
        } if cluster == backup.identity().cluster => match message {
            ToBackup::Open(open) => {
                if let Some(open) = early_opens.screen(from, open, map) {
                    backup.handle(now, from, ToBackup::Open(open), out);
                }
            }
            message => backup.handle(now, from, message, out),
        },
        Input::Disconnected { peer, .. } => backup.disconnected(now, peer),
        Input::Disk(done) => backup.disk_done(now, done, out),
        Input::BackupOrder(order) => backup.obey(now, order),
        _ => {}
    }
}
