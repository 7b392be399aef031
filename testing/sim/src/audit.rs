//! Looks at the disks themselves, rather than believe what the nodes say of them.

use crate::observer::Observer;
use crate::setup::Setup;
use crate::world::Id;
use crate::world::network::id_of;
use crate::world::place::Place;
use scatterback_format::replica::{Block, Header, Key, Watermark};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{COPIES, LogId, SegmentId};
use std::collections::{BTreeMap, BTreeSet};

/// The audit owns the list of replica files, and strikes off each that some segment accounts for.
pub(crate) struct ReplicaAudit<'a> {
    setup: &'a Setup,
    nodes: &'a [Place],
    files: BTreeMap<(LogId, SegmentId), Vec<ReplicaFile<'a>>>,
}

struct ReplicaFile<'a> {
    node: Id,
    bytes: &'a [u8],
    flipped: &'a [(usize, u8)],
}

impl<'a> ReplicaAudit<'a> {
    pub fn new(setup: &'a Setup, places: &'a [Place]) -> ReplicaAudit<'a> {
        let (nodes, mut files) = (&places[..setup.nodes], BTreeMap::<_, Vec<_>>::new());
        for (node, place) in nodes.iter().enumerate().filter(|(_, it)| !it.is_gone()) {
            for (name, bytes) in place.disk.files() {
                if let Some(Key { log, segment, .. }) = Key::from_file_name(name) {
                    files.entry((log, segment)).or_default().push(ReplicaFile {
                        node,
                        bytes,
                        flipped: place.disk.flipped(name),
                    });
                }
            }
        }
        ReplicaAudit {
            setup,
            nodes,
            files,
        }
    }

    pub fn check(mut self, observer: &Observer) -> Result<(), String> {
        for member in observer.map.up() {
            let (log, master) = (member.log, id_of(member.profile.peer_addr));
            let Some((head, digest)) = observer.head(log).zip(observer.digest(log)) else {
                continue;
            };
            for segment in &digest.segments {
                self.check_segment(master, (log, segment.id), Some(segment))?;
                let keepers = self.files.remove(&(log, segment.id.directory()));
                if keepers.is_some_and(|it| it.len() > 1) {
                    return Err(format!("segment {log}-{} has several keepers", segment.id));
                }
            }
            self.check_segment(master, (log, head.open.segment), None)?;
        }
        match self.files.first_key_value() {
            Some(((log, id), replicas)) => Err(format!(
                "n{} keeps segment {log}-{id} for nothing",
                replicas[0].node
            )),
            None => Ok(()),
        }
    }

    fn check_segment(
        &mut self,
        master: Id,
        (log, id): (LogId, SegmentId),
        segment: Option<&SegmentInfo>,
    ) -> Result<(), String> {
        let replicas = self.files.remove(&(log, id)).unwrap_or_default();
        let intact = replicas.iter().filter(|replica| replica.is_intact(segment));
        let mut machines: BTreeSet<_> = intact.map(|it| self.nodes[it.node].machine).collect();
        machines.remove(&self.nodes[master].machine);
        // A node may have both a head and a copy of it. They are freed together.
        let nodes: BTreeSet<_> = replicas.iter().map(|replica| replica.node).collect();
        if machines.len() < COPIES || nodes.len() > COPIES {
            return Err(format!(
                "segment {log}-{id} is on nodes {nodes:?}, intact on machines {machines:?}"
            ));
        }
        machines.insert(self.nodes[master].machine);
        if !self.are_spread_over_racks(&machines) {
            return Err(format!(
                "segment {log}-{id} could be in more racks than machines {machines:?} are"
            ));
        }
        Ok(())
    }

    /// This assumes that two racks have two machines each.
    fn are_spread_over_racks(&self, machines: &BTreeSet<usize>) -> bool {
        let places = self.nodes.iter().filter(|place| !place.is_gone());
        let racks: BTreeSet<_> = places
            .filter_map(|it| self.setup.rack_of(it.machine))
            .collect();
        let count = |&rack: &usize| {
            let is_inside = |machine: &&usize| self.setup.rack_of(**machine) == Some(rack);
            machines.iter().filter(is_inside).count()
        };
        let counts = || racks.iter().map(count);
        counts().max().unwrap_or(0) <= counts().min().unwrap_or(0) + 1
    }
}

impl ReplicaFile<'_> {
    /// `segment` is None for a head, whose contents no digest describes yet.
    fn is_intact(&self, segment: Option<&SegmentInfo>) -> bool {
        let Ok(header) = Header::read_from(self.bytes) else {
            return false;
        };
        let Some(segment) = segment else {
            return self
                .flipped
                .iter()
                .all(|(offset, _)| Watermark::PLACE.contains(offset));
        };
        let records = self
            .bytes
            .get(header.records_start()..)
            .and_then(|all| all.get(..segment.length as usize));
        records.is_some_and(|records| checksum(records) == segment.checksum)
    }
}
