//! The [copysets] that one master may use, which are the *homes* of its segments.
//!
//! They are only a preference. A segment that is on any other triple is *astray*, and is as safe from
//! two failures as ever. It only adds to the odds that three lose something.

use scatterback_protocol::map::Member;
use scatterback_protocol::map::copysets::{self, RINGS, Spot};
use scatterback_protocol::map::site::Site;
use scatterback_protocol::{COPIES, NodeId};
use std::collections::BTreeMap;
use std::ops::Range;

const TRIPLES_PER_TURN: usize = 1000;

#[derive(Default)]
pub struct Homes {
    /// Empty if the cluster uses no copysets. Every triple is then a home.
    nodes: BTreeMap<NodeId, Node>,
}

#[derive(Default)]
struct Node {
    homes: Vec<Home>,
    /// How many of the master's segments it has been given since the homes were worked out.
    segments: u32,
}

/// A copyset, as one of its members sees it.
struct Home {
    partners: [NodeId; COPIES - 1],
    /// All three take new replicas. Otherwise what is there may stay, but nothing is added.
    is_open: bool,
}

/// Homes that are being worked out, a few rings in each turn.
pub struct Survey {
    master: Spot,
    crowding_max: usize,
    spots: Vec<Spot>,
    /// For each of those.
    takes_replicas: Vec<bool>,
    nodes: Vec<Node>,
    rings: Range<usize>,
}

impl Survey {
    /// Of the copysets of the `members` that have at most `crowding_max` together with the master, and
    /// are not on its machine.
    pub fn new(
        (master, crowding_max): (&Member, usize),
        members: &[&Member],
        takes_replicas: impl Fn(NodeId) -> bool,
    ) -> Survey {
        let mut spots = Spot::of_all(members.iter().copied().chain([master]));
        Survey {
            master: spots.pop().expect("it is the last"),
            crowding_max,
            takes_replicas: spots.iter().map(|it| takes_replicas(it.node)).collect(),
            nodes: spots.iter().map(|_| Node::default()).collect(),
            spots,
            rings: 0..RINGS,
        }
    }

    /// Does one turn's work, and returns the homes if that was the last.
    pub fn advance(&mut self) -> Option<Homes> {
        let (master, spots) = (self.master, &self.spots);
        let rings = self
            .rings
            .by_ref()
            .take(TRIPLES_PER_TURN.div_ceil(spots.len().max(1)));
        for places in rings.flat_map(|it| copysets::ring(spots, it)) {
            let all @ [one, two, three] = places.map(|place| spots[place]);
            if all.iter().any(|it| it.machine == master.machine)
                || Site::crowding_among(&[master, one, two, three].map(|it| it.site))
                    > self.crowding_max
            {
                continue;
            }
            let is_open = places.iter().all(|&it| self.takes_replicas[it]);
            let pairs = [[two, three], [one, three], [one, two]];
            for (place, pair) in places.into_iter().zip(pairs) {
                let partners = pair.map(|it| it.node);
                self.nodes[place].homes.push(Home { partners, is_open });
            }
        }
        self.rings.is_empty().then(|| {
            let nodes = spots.iter().map(|it| it.node).zip(self.nodes.drain(..));
            let nodes = nodes.filter(|(_, node)| !node.homes.is_empty()).collect();
            Homes { nodes }
        })
    }
}

impl Homes {
    pub fn are_limited(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub fn is_astray(&self, backups: &[NodeId]) -> bool {
        let &[one, two, three] = backups else {
            return false;
        };
        let is_it = |home: &Home| home.partners == [two, three] || home.partners == [three, two];
        self.are_limited() && !self.of(one).any(is_it)
    }

    /// How many of the `others` are not in the open home of this node that has most of them.
    pub fn strangers(&self, node: NodeId, others: &[NodeId]) -> usize {
        let lacking = |home: &Home| {
            others
                .iter()
                .filter(|it| !home.partners.contains(it))
                .count()
        };
        let fewest = self.of(node).filter(|it| it.is_open).map(lacking).min();
        fewest.unwrap_or(COPIES * usize::from(self.are_limited()))
    }

    /// How many of these three must be replaced to make an open home.
    pub fn distance(&self, backups: &[NodeId]) -> usize {
        let beside = |&node: &NodeId| {
            let others = Vec::from_iter(backups.iter().copied().filter(|&it| it != node));
            self.strangers(node, &others)
        };
        backups.iter().map(beside).min().unwrap_or(0)
    }

    /// The nodes that share an open home with any of these.
    pub fn partners(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let homes = nodes.iter().flat_map(|&it| self.of(it));
        let mut partners = Vec::from_iter(homes.filter(|it| it.is_open).flat_map(|it| it.partners));
        partners.sort_unstable();
        partners.dedup();
        partners
    }

    pub fn note_segment(&mut self, node: NodeId) {
        self.nodes.entry(node).and_modify(|it| it.segments += 1);
    }

    /// How many segments the node has been given. If only one more backup would be lacking, those of the
    /// least used that could complete a home count too, since there will be little choice.
    pub fn load(&self, node: NodeId, others: &[NodeId]) -> u32 {
        let segments = |node| self.nodes.get(&node).map_or(0, |it| it.segments);
        let thirds = self
            .of(node)
            .filter_map(|home| match (home.partners, others) {
                ([one, third] | [third, one], &[other]) if one == other => Some(segments(third)),
                _ => None,
            });
        segments(node) + thirds.min().unwrap_or(0)
    }

    fn of(&self, node: NodeId) -> impl Iterator<Item = &Home> {
        self.nodes.get(&node).into_iter().flat_map(|it| &it.homes)
    }
}
