//! Looks at the disks themselves, rather than believe what the nodes say of them.

use crate::world::network::id_of;
use crate::world::{Id, World};
use scatterback_format::replica::{Block, Header, Key, Watermark};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{COPIES, LogId, SegmentId};
use std::collections::{BTreeMap, BTreeSet};

struct ReplicaFile<'a> {
    node: Id,
    bytes: &'a [u8],
    flipped: &'a [(usize, u8)],
}

impl World {
    /// Each segment of each living log must be intact on three other machines, and no other replica
    /// file left.
    pub fn audit_replicas(&self) -> Result<(), String> {
        let mut files = self.replica_files();
        for member in self.observer.map.up() {
            let (log, master) = (member.log, id_of(member.profile.peer_addr));
            let Some((head, digest)) = self.observer.head(log).zip(self.observer.digest(log))
            else {
                continue;
            };
            let closed = digest
                .segments
                .iter()
                .map(|segment| (segment.id, Some(segment)));
            for (id, segment) in closed.chain([(head.open.segment, None)]) {
                let replicas = files.remove(&(log, id)).unwrap_or_default();
                let intact = replicas.iter().filter(|replica| replica.is_intact(segment));
                let mut machines: BTreeSet<_> = intact
                    .map(|replica| self.processes[replica.node].machine)
                    .collect();
                machines.remove(&self.processes[master].machine);
                // A node may have both a head and a copy of it. They are freed together.
                let nodes: BTreeSet<_> = replicas.iter().map(|replica| replica.node).collect();
                if machines.len() < COPIES || nodes.len() > COPIES {
                    return Err(format!(
                        "segment {log}-{id} is on nodes {nodes:?}, intact on machines {machines:?}"
                    ));
                }
                machines.insert(self.processes[master].machine);
                if !self.are_spread_over_racks(&machines) {
                    return Err(format!(
                        "segment {log}-{id} could be in more racks than machines {machines:?} are"
                    ));
                }
            }
        }
        match files.first_key_value() {
            Some(((log, id), replicas)) => Err(format!(
                "n{} keeps segment {log}-{id} for nothing",
                replicas[0].node
            )),
            None => Ok(()),
        }
    }

    /// This assumes that two racks have two machines each.
    fn are_spread_over_racks(&self, machines: &BTreeSet<usize>) -> bool {
        let places = self.nodes().map(|node| &self.processes[node]);
        let places = places.filter(|place| !place.is_gone);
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

    fn replica_files(&self) -> BTreeMap<(LogId, SegmentId), Vec<ReplicaFile<'_>>> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes().filter(|&node| !self.processes[node].is_gone) {
            let disk = &self.processes[node].disk;
            for (name, bytes) in disk.files() {
                if let Some(Key { log, segment, .. }) = Key::from_file_name(name) {
                    files.entry((log, segment)).or_default().push(ReplicaFile {
                        node,
                        bytes,
                        flipped: disk.flipped(name),
                    });
                }
            }
        }
        files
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
