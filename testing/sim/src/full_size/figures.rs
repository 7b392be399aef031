//! All that the model takes on trust. The journal says which figures were measured, and how.

use super::{Disk, Fault, Layout, Scenario};
use std::time::Duration;

pub const MB: f64 = 1e6;
pub const GBIT: f64 = 1e9 / 8.0;

/// What a recovery master does in a second, with the share that it gets among 400: the lower of
/// `measure inherit` in the log crate and `chunks receive` in the runtime. The larger share among
/// 1,000 takes all of its free memory, and goes at 1,120.
pub const REPLAY_RATE: f64 = 1640.0 * MB;
/// Taking bytes out of sockets: `chunks receive`.
pub const RECEIVE_RATE: f64 = 3550.0 * MB;
/// Checking a segment, splitting it and sending the chunks: `chunks split`.
pub const SPLIT_RATE: f64 = 820.0 * MB;
/// The part of the serving thread that goes to clients and to other masters' heads.
pub const SERVING_SHARE: f64 = 0.1;
/// What the coordinator's driver spends on each message, in or out.
pub const MESSAGE_COST: Duration = Duration::from_micros(5);
pub const ONE_WAY: Duration = Duration::from_micros(100);
pub const STORE_WRITE: Duration = Duration::from_millis(3);

pub const SEGMENT_BYTES: u32 = 8 << 20;
const LIVE_BYTES: u64 = 60_000_000_000;
const ENTRY_BYTES: u64 = 590;
const WRITES_PER_SECOND: u64 = 3750;
const RECENT_SECONDS: u64 = 300;
/// Each write goes to three backups, and there to both the journal and the head's file.
const DISK_WRITES_PER_WRITE: u64 = 6;
/// At most: each backup notes how much it holds once a batch, and a batch may have only one write.
const WATERMARK_BYTES_PER_WRITE: u64 = 3 * 64;

/// A run of the real system, on one quiet machine with 32 cores. Times are from the fault.
pub struct Measured {
    pub name: &'static str,
    pub scenario: Scenario,
    pub recent_keys: Duration,
    pub every_key: Duration,
}

pub fn measured() -> Vec<Measured> {
    let runs = [
        // name, nodes, log bytes, segment bytes, entry bytes, slow disks, ms to: detect, recent
        // keys, every key
        ("deep", 21, 3_170_000_000, 8 << 20, 820, 0, 2, 274, 1702),
        ("straggler", 40, 1_670_000_000, 2 << 20, 430, 3, 2, 273, 518),
    ];
    let ms = Duration::from_millis;
    let run = |(name, nodes, bytes, segment_bytes, entry_bytes, slow, detection, recent, every)| {
        Measured {
            name,
            scenario: Scenario {
                nodes,
                free_bytes: 3 << 30,
                live_bytes: bytes,
                entry_bytes,
                layout: Layout::appended(bytes, segment_bytes, 0),
                failures: 1,
                fault: Fault::Crash(ms(detection)),
                disk: Disk {
                    rate: 100.0 * MB,
                    burst: ms(15),
                    head_share: 0.005,
                    waiting_classes: 0,
                },
                slow_disks: (slow, 5.0 * MB),
                link_rate: 100.0 * GBIT,
                replay_rate: REPLAY_RATE,
                cpu_clock: None,
            },
            recent_keys: ms(recent),
            every_key: ms(every),
        }
    };
    runs.map(run).into()
}

/// The log of one of the customer's masters. It takes some seconds to make.
pub fn customer_log() -> Layout {
    Layout::cleaned(LIVE_BYTES, WRITES_PER_SECOND * ENTRY_BYTES * RECENT_SECONDS)
}

/// One process crashes among healthy masters of 60 GB, whose logs on disk are `on_disk` times that.
pub fn customer(nodes: usize, log: &Layout, on_disk: f64) -> Scenario {
    let rate = 100.0 * MB;
    let head_share = (WRITES_PER_SECOND
        * (ENTRY_BYTES * DISK_WRITES_PER_WRITE + WATERMARK_BYTES_PER_WRITE))
        as f64
        / rate;
    Scenario {
        nodes,
        free_bytes: (64 << 30) / 20 * 19 - LIVE_BYTES,
        live_bytes: LIVE_BYTES,
        entry_bytes: ENTRY_BYTES,
        layout: log.resized((LIVE_BYTES as f64 * on_disk) as u64),
        failures: 1,
        fault: Fault::Crash(ONE_WAY),
        // The cleaners' survivors, and the repair of what the dead node held as a backup.
        disk: Disk {
            rate,
            burst: Duration::ZERO,
            head_share,
            waiting_classes: 2,
        },
        slow_disks: (0, 0.0),
        link_rate: 25.0 * GBIT,
        replay_rate: REPLAY_RATE,
        cpu_clock: None,
    }
}
