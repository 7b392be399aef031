//! The shape of a cluster and of its surroundings.

use crate::dice::Dice;
use fastrand::Rng;
use scatterback_coordinator::ConfirmDisks;
use scatterback_protocol::disk::Durability;
use scatterback_protocol::{FeatureLevel, FeatureLevels, Timing};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub nodes: usize,
    /// Node `i` is on machine `i % machines`. Each coordinator has one more to itself.
    pub machines: usize,
    /// Machine `j` is in rack `j % racks`, whether it has nodes or a coordinator.
    pub racks: Option<usize>,
    /// Rack `k` is in zone `k % zones`.
    pub zones: Option<usize>,
    /// The other nodes start without slots.
    pub masters: usize,
    pub coordinators: usize,
    pub segment_bytes: usize,
    /// A backup writes more than this for one head through its lane for large writes.
    pub small_write_bytes: usize,
    pub memory_bytes: u64,
    pub absorb: usize,
    pub absorb_rack: bool,
    pub absorb_zone: bool,
    pub rebalance: bool,
    pub confirm_disks: ConfirmDisks,
    /// Backups have a place for notes that outlive their processes.
    pub notes: bool,
    pub disk_rate: u64,
    pub durability: Durability,
    pub timing: Timing,
    /// How many failure timeouts a pass of the scrubber takes.
    pub scrub_timeouts: u32,
    /// And how many a lost replica waits for its backup to return.
    pub repair_timeouts: u32,
    /// The usual most that a message, a disk job, a request to the store and a process's turn take.
    pub network_latency: Duration,
    pub disk_latency: Duration,
    pub store_latency: Duration,
    pub turn_time: Duration,
    /// Keys of each busy kind, and keys that are written about once and then only read.
    pub hot_keys: usize,
    pub cold_keys: usize,
    /// The busy keys include sorted sets, sets, lists and streams.
    pub collections: bool,
    /// Keys share this many slots. With few, one master gets all the traffic.
    pub slots_used: usize,
    pub value_bytes_max: usize,
    /// The cold keys fill their masters, so writing one may be refused. In a seed's first story all
    /// keys are then in one slot.
    pub crowded: bool,
    /// Receipts are kept so briefly that a retried request may get `-FORGOTTEN`.
    pub forgetful: bool,
    /// The cluster begins at `old_level`, with a mix of old and new builds.
    pub mixed_builds: bool,
    /// The highest feature level of an old build.
    pub old_level: FeatureLevel,
    pub raise_level_after: Option<Duration>,
    pub spares_max: usize,
    /// Each node has a watcher, which reports its exit unless the machine has lost power.
    pub watchers: bool,
    /// Each node runs its backup half on a second thread.
    pub replication_threads: bool,
    /// Each node lends connections to a side port, on a thread of its own.
    pub port_threads: bool,
    /// Monotonic clocks differ in rate by up to 1/64, which is all that the design allows.
    pub drifting_clocks: bool,
    /// A firewall passes only connections.
    pub blocks_datagrams: bool,
    /// Clients also shut down their sending sides, and settle requests that got no answer. Nodes
    /// differ in their settings, and there are more kinds of fault.
    pub wide: bool,
    /// All but the smallest requests become jobs, and those take long.
    pub long_requests: bool,
}

/// So many nodes that are 90% full have room for the data of one of them.
pub const FULL_NODES: usize = 16;
/// Gives a seed's second cluster other dice than its first.
const SEQUEL: u64 = 1 << 62;

impl Setup {
    pub fn random(seed: u64) -> Setup {
        let setup = Setup::drawn(seed);
        if !setup.crowded {
            return setup;
        }
        Setup {
            memory_bytes: setup.segment_bytes as u64 * 32,
            value_bytes_max: setup.segment_bytes / 5,
            cold_keys: 300,
            slots_used: 1,
            ..setup
        }
    }

    /// A random cluster that can lose a machine or two and still take writes.
    pub fn with_spare_machines(seed: u64) -> Setup {
        let setup = Setup::drawn(seed ^ SEQUEL);
        Setup {
            nodes: setup.nodes + 1,
            machines: setup.machines + 1,
            crowded: false,
            ..setup
        }
    }

    /// A random cluster whose nodes all have slots and little memory. It has no cold keys yet.
    pub fn for_filling(seed: u64) -> Setup {
        let setup = Setup::drawn(seed ^ SEQUEL);
        let (nodes, absorb) = Rng::with_seed(seed).pick(&[(FULL_NODES, 1), (12, 1), (12, 0)]);
        Setup {
            nodes,
            machines: nodes,
            masters: nodes,
            memory_bytes: setup.segment_bytes as u64 * 32,
            value_bytes_max: setup.segment_bytes / 5,
            absorb,
            cold_keys: 0,
            slots_used: 60,
            crowded: true,
            ..setup
        }
    }

    /// A random cluster in which a whole rack can be lost, and the rest still take writes.
    pub fn with_racks(seed: u64) -> Setup {
        let setup = Setup::drawn(seed ^ SEQUEL);
        let shapes = [(2, 9), (3, 6), (3, 9), (4, 8), (4, 12), (5, 10), (6, 12)];
        let (racks, nodes) = Rng::with_seed(seed).pick(&shapes);
        Setup {
            nodes,
            machines: nodes,
            masters: nodes,
            racks: Some(racks),
            coordinators: 3,
            crowded: false,
            mixed_builds: false,
            ..setup
        }
    }

    /// A random cluster at the newest feature level, whose receipts last.
    pub fn for_messages(seed: u64) -> Setup {
        Setup {
            forgetful: false,
            mixed_builds: false,
            ..Setup::with_spare_machines(seed)
        }
    }

    /// The same with a machine for each node, and a network that is quick beside the failure timeout.
    pub fn for_single_faults(seed: u64) -> Setup {
        let setup = Setup::for_messages(seed);
        Setup {
            machines: setup.nodes,
            network_latency: setup
                .network_latency
                .min(setup.timing.failure_timeout / 200),
            ..setup
        }
    }

    /// The same cluster, in which most requests become jobs.
    pub fn with_long_requests(self) -> Setup {
        Setup {
            long_requests: true,
            collections: true,
            ..self
        }
    }

    pub fn widened(self) -> Setup {
        // Only large values meet the limits on the sizes of messages, chunks and journal records.
        let is_large = self.seed % 23 == 22 && !self.crowded;
        let scale = if is_large { 64 } else { 1 };
        Setup {
            wide: true,
            segment_bytes: self.segment_bytes * scale,
            small_write_bytes: self.small_write_bytes * scale,
            value_bytes_max: self.value_bytes_max * scale,
            memory_bytes: self.memory_bytes * scale as u64,
            disk_rate: self.disk_rate * scale as u64,
            ..self
        }
    }

    pub fn rack_of(&self, machine: usize) -> Option<usize> {
        self.racks.map(|racks| machine % racks)
    }

    fn drawn(seed: u64) -> Setup {
        let rng = &mut Rng::with_seed(!seed);
        let nodes = rng.pick(&[4, 5, 5, 6, 6, 6, 7, 7, 8, 9, 10]);
        let segment_bytes = rng.pick(&[4, 4, 4, 8, 16]) << 10;
        let failure_timeout = Duration::from_millis(rng.pick(&[80, 200, 400, 400, 1000]));
        let segments_a_timeout = rng.pick(&[0, 0, 100, 400, 2000]);
        Setup {
            seed,
            nodes,
            machines: if rng.one_in(3) {
                rng.usize(4..=nodes)
            } else {
                nodes
            },
            masters: if rng.bool() {
                rng.usize(1..=nodes)
            } else {
                nodes
            },
            coordinators: rng.pick(&[1, 2, 3, 3]),
            segment_bytes,
            small_write_bytes: segment_bytes / [1, 8, 32][(seed / 11 % 3) as usize],
            memory_bytes: segment_bytes as u64 * rng.pick(&[32, 40, 64]),
            absorb: rng.usize(0..=2),
            racks: None,
            zones: None,
            absorb_rack: false,
            absorb_zone: false,
            rebalance: rng.bool(),
            confirm_disks: [ConfirmDisks::Never, ConfirmDisks::InDoubt][(seed / 13 % 2) as usize],
            notes: seed / 17 % 2 == 1,
            disk_rate: segments_a_timeout * segment_bytes as u64 * 1000
                / failure_timeout.as_millis() as u64,
            durability: if rng.one_in(3) {
                Durability::Memory
            } else {
                Durability::Disk
            },
            timing: Timing { failure_timeout },
            scrub_timeouts: rng.pick(&[2, 8, 16]),
            repair_timeouts: [0, 4, 43][(seed / 7 % 3) as usize],
            network_latency: rng.spread(failure_timeout / 4000..failure_timeout / 60),
            disk_latency: rng.spread(failure_timeout / 4000..failure_timeout / 60),
            store_latency: rng.spread(failure_timeout / 1000..failure_timeout / 16),
            turn_time: rng.spread(failure_timeout / 40_000..failure_timeout / 400),
            hot_keys: rng.usize(1..=6),
            cold_keys: rng.usize(4..=40),
            collections: seed % 3 == 1,
            slots_used: rng.pick(&[1, 3, 8, 20, 60]),
            value_bytes_max: segment_bytes / rng.pick(&[5, 5, 8, 32]),
            crowded: rng.one_in(12),
            forgetful: rng.one_in(6),
            mixed_builds: seed % 4 == 3,
            old_level: [
                FeatureLevels::OF_THIS_BUILD.lowest,
                FeatureLevel::HEAVY_LOADS,
            ][seed as usize / 4 % 2],
            raise_level_after: None,
            spares_max: scatterback_protocol::segment::SPARES_MAX,
            watchers: !rng.one_in(3),
            replication_threads: seed % 5 < 2,
            port_threads: seed / 5 % 4 == 2,
            drifting_clocks: seed % 7 < 4,
            blocks_datagrams: seed % 19 < 3,
            long_requests: false,
            wide: false,
        }
    }

    /// A quick, roomy cluster with a machine for each node, in which only a script makes trouble.
    pub fn plain(seed: u64, nodes: usize) -> Setup {
        Setup {
            seed,
            nodes,
            machines: nodes,
            masters: nodes,
            coordinators: 3,
            segment_bytes: 4 << 10,
            small_write_bytes: 4 << 10,
            memory_bytes: 256 << 10,
            absorb: 2,
            racks: None,
            zones: None,
            absorb_rack: false,
            absorb_zone: false,
            rebalance: false,
            confirm_disks: ConfirmDisks::Never,
            notes: false,
            disk_rate: 0,
            durability: Durability::Disk,
            timing: Timing::default(),
            scrub_timeouts: 16,
            repair_timeouts: 0,
            network_latency: Duration::from_micros(200),
            disk_latency: Duration::from_micros(500),
            store_latency: Duration::from_millis(2),
            turn_time: Duration::from_micros(20),
            hot_keys: 4,
            cold_keys: 30,
            collections: false,
            slots_used: 30,
            value_bytes_max: 800,
            crowded: false,
            forgetful: false,
            raise_level_after: None,
            mixed_builds: false,
            old_level: FeatureLevels::OF_THIS_BUILD.lowest,
            spares_max: scatterback_protocol::segment::SPARES_MAX,
            watchers: false,
            replication_threads: false,
            port_threads: false,
            drifting_clocks: false,
            blocks_datagrams: false,
            long_requests: false,
            wide: false,
        }
    }
}
