//! The cluster's map, as a node pushes it: the live nodes, and the owner of each slot.

use scatterback_resp::frames;
use scatterback_resp::slot::{SLOT_COUNT, Slot, SlotRange};
use std::net::SocketAddr;
use std::time::Duration;

/// It holds until a map has told the real time, and fits the default failure timeout.
const LAST_DELIVERY_DEFAULT: Duration = Duration::from_millis(864);

/// One incarnation of a node. A node that is declared dead and comes back is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    /// Where clients reach it.
    pub addr: SocketAddr,
    /// The id of its log. None for an address that was given on the command line.
    pub log: Option<u64>,
}

/// One answer to `CLUSTER NEXTMAP`.
#[derive(Debug)]
pub struct Map {
    /// It rises with each change, unless the store loses its latest state.
    pub version: i64,
    /// The same for all maps with the same nodes and owners.
    pub digest: i64,
    /// So long after a node's death, a message of its that a later one has passed is no longer delivered.
    pub last_delivery: Duration,
    /// The cluster's feature level, or 0 if a node of release 0.5.0 has answered.
    pub level: u16,
    /// That of the cluster's functions, settings and users. It is 0 below feature level 12.
    pub revision: i64,
    nodes: Vec<Node>,
    processes: Vec<u32>,
    /// For each node, numbers that stand for its rack and its machine.
    places: Vec<[i64; 2]>,
    /// By slot, a position in `nodes`.
    owners: Vec<Option<u16>>,
}

impl Map {
    /// What is known before any node has answered.
    pub fn empty() -> Map {
        Map {
            version: -1,
            digest: -1,
            last_delivery: LAST_DELIVERY_DEFAULT,
            nodes: Vec::new(),
            level: 0,
            revision: 0,
            processes: Vec::new(),
            places: Vec::new(),
            owners: vec![None; SLOT_COUNT],
        }
    }

    /// Reads the answer to `CLUSTER NEXTMAP`.
    pub fn parse(reply: &[u8]) -> Option<Map> {
        let mut fields = frames::items(reply)?;
        let version = frames::integer(fields.next()?)?;
        let digest = frames::integer(fields.next()?)?;
        let (mut members, mut nodes) = (frames::items(fields.next()?)?, Vec::new());
        while let Some(addr) = members.next() {
            nodes.push(Node {
                addr: str::from_utf8(frames::string(addr)?).ok()?.parse().ok()?,
                log: Some(frames::integer(members.next()?)?.try_into().ok()?),
            });
        }
        let (mut ranges, mut owners) = (frames::items(fields.next()?)?, Vec::new());
        while let Some(last) = ranges.next() {
            let last = Slot::try_from(u16::try_from(frames::integer(last)?).ok()?).ok()?;
            let owner = u16::try_from(frames::integer(ranges.next()?)?).ok();
            let owner = owner.filter(|&owner| usize::from(owner) < nodes.len());
            owners.resize(last.index() + 1, owner);
        }
        let ms = (fields.next().and_then(frames::integer)).and_then(|it| u32::try_from(it).ok());
        let processes = fields.next().and_then(frames::items).into_iter().flatten();
        let processes = processes
            .map_while(|it| frames::integer(it)?.try_into().ok())
            .collect();
        let level = fields.next().and_then(frames::integer);
        let places = fields.next().and_then(frames::items).into_iter().flatten();
        let places = Vec::from_iter(places.map_while(frames::integer));
        (owners.len() == SLOT_COUNT).then_some(Map {
            version,
            digest,
            last_delivery: ms.map_or(LAST_DELIVERY_DEFAULT, |it| Duration::from_millis(it.into())),
            nodes,
            level: level.and_then(|it| it.try_into().ok()).unwrap_or(0),
            revision: fields.next().and_then(frames::integer).unwrap_or(0),
            processes,
            places: places.as_chunks().0.to_vec(),
            owners,
        })
    }

    /// All that are alive.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// For each of the nodes, a number that stays the same for as long as its process runs.
    pub fn processes(&self) -> &[u32] {
        &self.processes
    }

    /// That number, for the node with this address.
    pub fn process_at(&self, addr: SocketAddr) -> Option<u32> {
        let position = self.nodes.iter().position(|node| node.addr == addr)?;
        self.processes.get(position).copied()
    }

    /// For two positions among the nodes: 2 if they share a machine, 1 if only a rack, and otherwise 0.
    pub fn nearness(&self, one: usize, other: usize) -> usize {
        match (self.places.get(one), self.places.get(other)) {
            (Some([_, one]), Some([_, other])) if one == other => 2,
            (Some([one, _]), Some([other, _])) => usize::from(one == other),
            _ => 0,
        }
    }

    /// The live node with this address.
    pub fn node_at(&self, addr: SocketAddr) -> Option<Node> {
        self.nodes.iter().copied().find(|node| node.addr == addr)
    }

    /// Whether this incarnation is over.
    pub fn has_lost(&self, node: Node) -> bool {
        node.log.is_some() && !self.nodes.contains(&node)
    }

    /// None from a master's death until its slots are given to others.
    pub fn owner(&self, slot: Slot) -> Option<Node> {
        self.owners[slot.index()].map(|owner| self.nodes[usize::from(owner)])
    }

    /// The slots from `first` on that have the same owner as it.
    pub fn range_from(&self, first: Slot) -> SlotRange {
        let rest = &self.owners[first.index()..];
        let count = rest.iter().take_while(|&owner| *owner == rest[0]).count();
        SlotRange {
            first,
            last: Slot::at(first.index() + count - 1),
        }
    }

    /// All slots, cut wherever the owner changes.
    pub fn ranges(&self) -> Vec<SlotRange> {
        let first = self.range_from(Slot::default());
        std::iter::successors(Some(first), |range| {
            Some(self.range_from(after(range.last)?))
        })
        .collect()
    }
}

/// None after the last slot.
pub fn after(slot: Slot) -> Option<Slot> {
    Slot::try_from(u16::from(slot) + 1).ok()
}
