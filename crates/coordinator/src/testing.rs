//! Small clusters for the unit tests of the parts. Node `n` has log `n` and assignment `n`.

use crate::membership::{Detector, Pulses};
use crate::store::{Change, LogRecord, Process, State, Store};
use crate::{Config, Ticks, Turn};
use bytes::Bytes;
use scatterback_protocol::detour::{Detours, End};
use scatterback_protocol::health::Health;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{Assignment, Duty, MapChange, Member, Profile};
use scatterback_protocol::segment::Inventory;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{
    Addr, AssignmentId, FeatureLevels, LogId, NodeId, SegmentId, Slot, SlotRange, Time, Timing,
};
use std::time::Duration;

/// Owns what a [`Turn`] borrows.
pub struct Driver {
    pub config: Config,
    pub now: Time,
    pub ticks: Ticks,
    pub out: Outbox,
    lateness: crate::Lateness,
    pulses: Pulses,
    detours: Detours,
    rng: fastrand::Rng,
}

impl Driver {
    pub fn new() -> Driver {
        let config = Config {
            name: "coordinator".into(),
            addr: addr(0),
            initial_nodes: 4,
            absorb: 0,
            absorb_rack: false,
            absorb_zone: false,
            cluster_name: None,
            host_racks: Default::default(),
            rebalance: true,
            raise_level_after: None,
            confirm_disks: crate::ConfirmDisks::Never,
            boot_id: 0,
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            timing: Timing::default(),
            seed: 1,
        };
        Driver {
            lateness: crate::Lateness::default(),
            pulses: Pulses::new(config.timing),
            detours: Detours::new(config.timing, End::Coordinator),
            config,
            now: Time(0),
            ticks: 0,
            out: Outbox::default(),
            rng: fastrand::Rng::with_seed(1),
        }
    }

    pub fn turn(&mut self) -> Turn<'_> {
        Turn {
            now: self.now,
            wall_ms: 0,
            ticks: self.ticks,
            config: &self.config,
            store_members: &[],
            lateness: &self.lateness,
            pulses: &self.pulses,
            detours: &mut self.detours,
            rng: &mut self.rng,
            out: &mut self.out,
        }
    }

    /// A detector to which every live member has just reported this health.
    pub fn detector(&mut self, store: &Store, health: impl Fn(NodeId) -> Health) -> Detector {
        let mut detector = Detector::new(self.ticks);
        detector.follow_map(store.committed(), &mut self.turn());
        for member in store.committed().map.up() {
            let incarnation = Some((member.log, health(member.id)));
            detector.ponged(member.id, incarnation, Bytes::new(), &self.turn());
        }
        self.out = Outbox::default();
        detector
    }
}

pub fn addr(node: u32) -> Addr {
    ([10, 0, 0, node as u8], 7000).into()
}

pub fn member(node: u32) -> Member {
    Member {
        id: NodeId(node),
        profile: Profile {
            name: format!("node-{node}"),
            machine: format!("machine-{node}"),
            peer_addr: addr(node),
            client_addr: addr(node),
            memory_bytes: 0,
            boot_id: None,
            stamp: None,
            starts_empty: false,
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            rack: None,
        },
        nonce: node.into(),
        log: LogId(node.into()),
        up: true,
        duty: Duty::Full,
        is_disk_low: false,
        is_disk_failed: false,
        trust: Default::default(),
        is_drained: false,
        is_needed: false,
        load_time: None,
        provenance: Default::default(),
    }
}

/// A node that takes writes, and has room for a thousand megabytes.
pub fn healthy(_: NodeId) -> Health {
    Health {
        takes_writes: true,
        slots_kept: 1,
        capacity_bytes: 1_000_000_000,
        ..Health::default()
    }
}

/// A formed cluster of nodes 1 to `count`, which have equal numbers of slots.
pub fn store(count: u32) -> Store {
    let mut state = State::default();
    state.map.feature_level = FeatureLevels::OF_THIS_BUILD.highest;
    let mut store = Store::new(state);
    for node in 1..=count {
        let (member, id) = (member(node), AssignmentId(node));
        let boundary = |node: u32| node as usize * SLOT_COUNT / count as usize;
        let assignment = Assignment {
            id,
            epoch: id,
            slots: SlotRange {
                first: Slot::at(boundary(node - 1)),
                last: Slot::at(boundary(node) - 1),
            },
            node: member.id,
            log: member.log,
            sources: Vec::new(),
            awaits_copies: false,
        };
        let record = LogRecord {
            min_open_segment: SegmentId(1),
            ..LogRecord::new(member.id, Process::Unwatched)
        };
        store.propose_member(member);
        store.propose(Change::Log(assignment.log, record));
        store.propose(Change::Map(MapChange::Assignment(assignment)));
    }
    commit(&mut store);
    store
}

/// Proposes this node's death.
pub fn kill(store: &mut Store, node: u32) {
    let up = false;
    store.propose_member(Member { up, ..member(node) });
}

/// Has all that was proposed written and committed.
pub fn commit(store: &mut Store) {
    store.write(&mut Outbox::default());
    store.commit();
}

/// The first answer to a seal of `log` from a node that holds nothing of it.
pub fn inventory(log: LogId, node: u32) -> Inventory {
    Inventory {
        log,
        backup: NodeId(node),
        incarnation: LogId(node.into()),
        stamp: 1,
        sealed: Some(Duration::ZERO),
        since_lease: Duration::ZERO,
        seats: Vec::new(),
        disk_since: None,
        lacks_notes: None,
        process_since: None,
        lowest: None,
        directories: Vec::new(),
        replicas: Vec::new(),
    }
}
