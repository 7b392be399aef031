//! The two lanes that write heads share one disk limit, and may hang.

use scatterback_backup::{Backup, Config, JOURNAL_BYTES_MAX, SMALL_WRITE_BYTES};
use scatterback_protocol::checksum;
use scatterback_protocol::disk::{DiskDone, DiskOp, DiskValue, Durability};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Append, Message, Open, ToBackup, ToMaster};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, ClusterId, LogId, NodeId, SegmentId, Time, Timing};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

const MASTERS: Addr = Addr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
const INCARNATION: LogId = LogId(99);
const HEAD: SegmentId = SegmentId(1);
const DISK_RATE: u64 = 4_000_000;

/// A backup on an empty disk that is instant but for the limit.
struct Rig {
    backup: Backup,
    now: Time,
    out: Outbox,
}

impl Rig {
    fn new() -> Rig {
        let backup = Backup::new(Config {
            segment_bytes: 8 << 20,
            memory_bytes: 64 << 20,
            journal_bytes: JOURNAL_BYTES_MAX,
            small_write_bytes: SMALL_WRITE_BYTES,
            seed: 1,
            disk_rate: DISK_RATE,
            disk_seek: Duration::ZERO,
            durability: Durability::Memory,
            timing: Timing::default(),
            boot_id: 1,
            notes: Default::default(),
            scrub_interval: Duration::from_secs(3600),
        });
        let (now, out) = Default::default();
        let mut rig = Rig { backup, now, out };
        while !rig.backup.is_loaded() {
            rig.turn();
        }
        (rig.backup).admit(rig.now, ClusterId(5), NodeId(1), INCARNATION);
        rig
    }

    fn send(&mut self, message: ToBackup) {
        (self.backup).handle(self.now, MASTERS, message, &mut self.out);
    }

    /// Lets a little time pass. Returns the logs that were acknowledged, with the bytes held.
    fn turn(&mut self) -> Vec<(LogId, u32)> {
        (self.backup).poll(self.now, &ClusterMap::default(), &mut self.out);
        self.now = self.now + Duration::from_micros(100);
        for job in std::mem::take(&mut self.out.disk) {
            let value = |op: &DiskOp| match op {
                DiskOp::List => Ok(DiskValue::Files(Default::default())),
                DiskOp::FreeSpace => Ok(DiskValue::FreeSpace(u64::MAX)),
                _ => Ok(DiskValue::Done),
            };
            let (lane, results) = (job.lane, job.ops.iter().map(value).collect());
            (self.backup).disk_done(self.now, DiskDone { lane, results }, &mut self.out);
        }
        let held = |(_, message)| match message {
            Message::Master(ToMaster::Ack { log, held, .. }) => Some((log, held?)),
            _ => None,
        };
        self.out.messages.drain(..).filter_map(held).collect()
    }
}

/// Runs masters for a second, each of which appends so many bytes whenever the backup holds all
/// that it has sent. Returns how many bytes of each are held.
fn bytes_held<const MASTERS: usize>(append_bytes: [usize; MASTERS]) -> [u32; MASTERS] {
    let mut rig = Rig::new();
    for log in 0..MASTERS {
        rig.send(ToBackup::Open(Open {
            log: LogId(log as u64),
            segment: HEAD,
            incarnation: INCARNATION,
            backups: Vec::new(),
            spares: Vec::new(),
            lease: Duration::from_millis(250),
            ticket: 0,
            digest: "digest".into(),
        }));
    }
    let empty = SegmentInfo {
        id: HEAD,
        ..SegmentInfo::default()
    };
    let (mut sent, mut all_held) = ([empty; MASTERS], [0; MASTERS]);
    while rig.now < Time(0) + Duration::from_secs(1) {
        for (log, held) in rig.turn() {
            let (master, segment) = (log.0 as usize, &mut sent[log.0 as usize]);
            all_held[master] = held;
            if held == segment.length {
                let records = vec![0; append_bytes[master]];
                segment.length += records.len() as u32;
                segment.checksum = checksum::extend(segment.checksum, &records);
                rig.send(ToBackup::Append(Append {
                    log,
                    segment: *segment,
                    ticket: 0,
                    records: records.into(),
                    is_partial: false,
                    counter: None,
                    respite_ms: None,
                    is_beat: None,
                    earliest: None,
                }));
            }
        }
    }
    all_held
}

#[test]
fn neither_small_nor_large_writes_starve_the_other_kind_at_the_disk_limit() {
    let [small, large] = bytes_held([8 << 10, 128 << 10]);
    let tenth = DISK_RATE as u32 / 10;
    assert!(small > tenth && large > tenth, "{small} and {large}");
}

/// No inventory lists a file whose creation was never confirmed, so no master would free it.
#[test]
fn a_head_that_was_abandoned_before_its_file_was_made_is_deleted() {
    let mut rig = Rig::new();
    rig.send(ToBackup::Open(Open {
        log: LogId(1),
        segment: HEAD,
        incarnation: INCARNATION,
        backups: Vec::new(),
        spares: Vec::new(),
        lease: Duration::from_millis(250),
        ticket: 0,
        digest: "digest".into(),
    }));
    let files = |rig: &Rig| rig.backup.status(rig.now).disk.replicas;
    assert_eq!(files(&rig), 1);
    // The disk hangs, and the master goes on without it.
    while rig.now < Time(0) + Duration::from_secs(120) {
        (rig.backup).poll(rig.now, &ClusterMap::default(), &mut rig.out);
        rig.now = rig.now + Duration::from_millis(50);
    }
    for _ in 0..20_000 {
        assert!(rig.turn().is_empty(), "the head was not given up");
    }
    assert_eq!(files(&rig), 0);
}
