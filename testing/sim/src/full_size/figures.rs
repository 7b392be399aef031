//! All that the model takes on trust. The journal says which figures were measured, and how.

use super::{Disk, Fault, Scenario};
use scatterback_protocol::Timing;
use scatterback_protocol::map::copysets::RINGS;
use std::time::Duration;

pub const MB: f64 = 1e6;
pub const GBIT: f64 = 1e9 / 8.0;

/// Moving bytes between sockets and memory, in either direction.
pub const SOCKET_RATE: f64 = 3550.0 * MB;
pub const ENCRYPTION_RATE: f64 = 2000.0 * MB;
/// Checking a segment, and cutting it into chunks.
pub const SPLIT_RATE: f64 = 820.0 * MB;
/// The part of a node's thread that goes to its own keys and to other masters' heads.
const SERVING_SHARE: f64 = 0.1;

/// What a turn costs besides its messages, and what each of those costs to encode or decode.
pub const TURN_COST: Duration = Duration::from_micros(2);
pub const MESSAGE_COST: Duration = Duration::from_micros(1);
/// For each connection that a turn writes to, or reads from.
pub const WRITE_COST: Duration = Duration::from_micros(10);
pub const READ_COST: Duration = Duration::from_micros(5);
/// Reading a client's request, and writing its reply.
pub const REQUEST_COST: Duration = Duration::from_micros(15);
/// What a new connection costs its caller and its listener, and what TLS adds to that.
pub const CONNECTION_COSTS: [Duration; 2] = [Duration::from_micros(38); 2];
pub const HANDSHAKE_COSTS: [Duration; 2] = [Duration::from_micros(270), Duration::from_micros(190)];

/// What an end or a manifest costs an heir that is only a stand-in, for each segment of the log.
pub const SEGMENT_COST: Duration = Duration::from_nanos(400);

const ONE_WAY: Duration = Duration::from_micros(100);
const STORE_WRITE: Duration = Duration::from_millis(3);

/// In a cluster that has them. The nodes are dealt out to them in turn.
pub const ZONES: usize = 3;
pub const RACKS: usize = ZONES * 8;

const LIVE_BYTES: u64 = 60_000_000_000;
const WRITES_PER_SECOND: u64 = 3750;
const REQUESTS_PER_SECOND: u32 = 19_000;
/// Each write goes to three backups, and there to both the journal and the head's file.
const DISK_WRITES_PER_WRITE: u64 = 6;
/// At most: each backup notes how much it holds once a batch, and a batch may have only one write.
const WATERMARK_BYTES_PER_WRITE: u64 = 3 * 64;

/// A run of the real system, without standing heirs. Times are from the declaration of the death.
pub struct Measured {
    pub name: &'static str,
    pub scenario: Scenario,
    pub answering: Duration,
    pub replayed: Duration,
}

/// On one quiet machine with 32 cores.
pub fn measured() -> Vec<Measured> {
    let runs = [
        // The name, nodes, log bytes, segment bytes, entry bytes, slow disks, and ms until any key
        // answers and until all are replayed.
        ("first", 8, 57_000_000, 1 << 20, 430, 0, 9, 132),
        ("few", 5, 1_590_000_000, 8 << 20, 820, 0, 28, 4426),
        ("deep", 21, 3_170_000_000, 8 << 20, 820, 0, 31, 1758),
        ("straggler", 40, 1_670_000_000, 2 << 20, 430, 3, 67, 707),
    ];
    let ms = Duration::from_millis;
    let run = |(name, nodes, bytes, segment_bytes, entry_bytes, slow, answering, replayed)| {
        let scenario = Scenario {
            free_bytes: 3 << 30,
            live_bytes: bytes,
            log_bytes: bytes,
            segment_bytes,
            keys_per_second: 2000,
            // These disks are a limit on the rate of reading from memory.
            disk: Disk {
                rate: 100.0 * MB,
                seek: Duration::ZERO,
                latency: Duration::from_micros(20),
                burst: ms(15),
                head_share: 0.005,
            },
            slow_disks: (slow, 5.0 * MB),
            link_rate: 100.0 * GBIT,
            all_are_connected: true,
            has_warm_heirs: false,
            ..customer(nodes, entry_bytes)
        };
        Measured {
            name,
            scenario,
            answering: ms(answering),
            // These runs are older than that pause.
            replayed: ms(replayed) + Timing::default().replay_pause(),
        }
    };
    runs.map(run).into()
}

/// The medians of three crashes each among 400 nodes on 206 small machines, from
/// `journal/data/where-the-time-goes.csv`. The model has none of their noise, so these are the times of the median heir.
pub fn measured_apart() -> Vec<Measured> {
    let runs = [
        ("small, apart", 29_000_000, 56, 276),
        ("large, apart", 2_200_000_000, 214, 1421),
    ];
    let run = |(name, bytes, answering, replayed)| Measured {
        name,
        scenario: Scenario {
            live_bytes: bytes,
            log_bytes: bytes,
            segment_bytes: 256 << 10,
            keys_per_second: 200,
            link_rate: 110.0 * MB,
            one_way: Duration::from_micros(925),
            // Two round trips and a sync.
            store_write: Duration::from_micros(4600),
            // Their threads were queued for a core about as long as they ran.
            thread_share: 0.5,
            has_warm_heirs: false,
            ..customer(400, 590)
        },
        answering: Duration::from_millis(answering),
        replayed: Duration::from_millis(replayed),
    };
    runs.map(run).into()
}

/// One process crashes among healthy masters of 60 GB, which have SSDs and no garbage on them.
pub fn customer(nodes: usize, entry_bytes: u32) -> Scenario {
    let rate = 100.0 * MB;
    let written = u64::from(entry_bytes) * DISK_WRITES_PER_WRITE + WATERMARK_BYTES_PER_WRITE;
    Scenario {
        nodes,
        // Small entries need more memory for their index.
        free_bytes: ((64 << 30) / 20 * 19 - LIVE_BYTES) * if entry_bytes < 300 { 2 } else { 1 },
        live_bytes: LIVE_BYTES,
        log_bytes: LIVE_BYTES,
        segment_bytes: 8 << 20,
        rings: RINGS,
        entry_bytes,
        has_racks: false,
        has_warm_heirs: true,
        fault: Fault::Crash,
        awaits_replay: true,
        keys_per_second: REQUESTS_PER_SECOND,
        disk: Disk {
            rate,
            seek: Duration::ZERO,
            latency: Duration::from_micros(100),
            burst: Duration::ZERO,
            head_share: (WRITES_PER_SECOND * written) as f64 / rate,
        },
        slow_disks: (0, 0.0),
        link_rate: 25.0 * GBIT,
        one_way: ONE_WAY,
        store_write: STORE_WRITE,
        thread_share: 1.0 - SERVING_SHARE,
        all_are_connected: false,
        has_tls: false,
        replay_rate: replay_rate(nodes, entry_bytes),
        cpu_clock: None,
    }
}

/// Among 1,000 the share takes all of a recovery master's free memory, so its cleaner works too.
fn replay_rate(nodes: usize, entry_bytes: u32) -> f64 {
    let with_room = if entry_bytes < 300 { 595.0 } else { 1640.0 };
    with_room * MB * if nodes > 400 { 0.68 } else { 1.0 }
}
