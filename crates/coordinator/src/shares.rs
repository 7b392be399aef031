//! How evenly memory and requests are spread, and how much a node with too much should give away.

use crate::selection::Quota;
use scatterback_protocol::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// Memory is left alone while every node is this near its fair share.
const MEMORY_TOLERANCE: f64 = 0.04;
/// While no node is fuller than this, uneven data is no reason to move slots. A few large keys
/// would otherwise set them moving under a tool that has just begun to load the cluster.
const NEARLY_EMPTY: f64 = 0.05;
/// A node gets its own slots back until it is this far above its share. The margin spares the map
/// slivers.
const HOME_TOLERANCE: f64 = 2.0 * MEMORY_TOLERANCE;
/// If it has guests it may go further, but from here on it must wait until some have left.
const CROWDED: f64 = 0.5;
/// Requests are noisy, so a node must be this far above the mean, and by this many a second.
const REQUEST_TOLERANCE: f64 = 0.25;
const REQUEST_EXCESS_MIN: f64 = 200.0;
/// Scans and large hashes wait for a whole move, so it is kept short unless one slot is larger.
pub const MOVE_BYTES_MAX: u64 = 32 << 20;
pub const MOVES_PER_LEAVER_MAX: usize = 8;

/// One node, as the balancer sees it.
#[derive(Clone, Copy)]
pub struct Share {
    pub node: NodeId,
    /// Its data, plus a little for each slot.
    pub weight: f64,
    pub slots: usize,
    /// What it would weigh if all that want slots were equally full.
    pub fair: f64,
    pub requests: f64,
    /// False while its rate may still be that of before a move.
    pub knows_requests: bool,
    pub free_bytes: u64,
    /// What it keeps free for other masters' largest slots (rule: room-for-failures).
    pub kept_bytes: u64,
    pub is_leaving: bool,
    /// How many other logs it is taking slots from or migrating them to.
    pub moves: usize,
    pub can_take: bool,
    /// If not, it may be cut off from some nodes, and a move to one of those would freeze the
    /// slots.
    pub takes_writes: bool,
}

/// All the nodes that answer, at one moment.
pub struct Survey {
    pub shares: Vec<Share>,
    pub mean_requests: f64,
    /// Balancing is on, and nothing more urgent or uncertain is going on.
    pub is_calm: bool,
    /// See [`is_nearly_empty`].
    pub is_nearly_empty: bool,
    /// Nodes that have returned, and who has slots of theirs.
    pub hosts: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

/// Why a node should give slots away.
pub enum Reason {
    Leaving,
    /// They belong to this node.
    Home(Share),
    Memory,
    Requests,
}

/// Lowers the fair shares of the nodes that keep room for large slots, if at the common level they
/// would not have that room. Each `fair` is still its node's capacity.
pub fn spare_keepers(shares: &mut [Share], live_bytes: f64) {
    let most = |share: &Share| {
        ((share.fair - share.kept_bytes as f64) * (1.0 - 2.0 * MEMORY_TOLERANCE)).max(1.0)
    };
    let at_level = |share: &Share, level: f64| match share.kept_bytes {
        0 => share.fair,
        _ => share.fair.min(most(share) / level),
    };
    // What the keepers are spared raises the level of the others, by less in each round.
    let mut level = 0.0;
    for _ in 0..4 {
        let capacity: f64 = shares.iter().map(|share| at_level(share, level)).sum();
        level = live_bytes / capacity.max(1.0);
    }
    // No moves can make that room if the others would be full.
    if level < 1.0 - 2.0 * MEMORY_TOLERANCE {
        for share in shares {
            share.fair = at_level(share, level);
        }
    }
}

/// Whether every node has its share of the slots, and too little data for its share of that to
/// matter. Each `fair` is still its node's capacity.
pub fn is_nearly_empty(shares: &[Share]) -> bool {
    let slots: usize = shares.iter().map(|share| share.slots).sum();
    let capacity: f64 = shares.iter().map(|share| share.fair).sum();
    shares.iter().all(|share| {
        let fair_slots = slots as f64 * share.fair / capacity;
        (share.slots as f64 - fair_slots).abs() <= (fair_slots * MEMORY_TOLERANCE).max(1.0)
            && share.weight <= share.fair * NEARLY_EMPTY
    })
}

impl Survey {
    pub fn reason(&self, donor: &Share) -> Option<Reason> {
        if donor.is_leaving {
            return (donor.weight > 0.0 && donor.moves < MOVES_PER_LEAVER_MAX)
                .then_some(Reason::Leaving);
        }
        if !self.is_calm || donor.moves > 0 || !donor.takes_writes {
            return None;
        }
        if let Some(home) = self.home_awaiting(donor) {
            return home.can_take.then_some(Reason::Home(*home));
        }
        let is_uneven = |share: &Share| share.excess().abs() > share.fair * MEMORY_TOLERANCE;
        let is_wanting = |share: &Share| {
            share.can_take && share.excess() < 0.0 && (is_uneven(share) || is_uneven(donor))
        };
        // Slots that are going home will even memory out, and any other move would only have to be
        // undone.
        if self.hosts.is_empty()
            && !self.is_nearly_empty
            && donor.excess() > 0.0
            && self.shares.iter().any(is_wanting)
        {
            Some(Reason::Memory)
        } else {
            self.is_too_busy(donor).then_some(Reason::Requests)
        }
    }

    /// Those that the donor may be told to give to: its guests' homes, the `count` emptiest, and
    /// the coolest.
    pub fn likely_targets(&self, donor: &Share, count: usize) -> BTreeSet<NodeId> {
        let lowest = |figure: fn(&Share) -> f64| {
            let mut others: Vec<_> = self
                .shares
                .iter()
                .filter(|share| share.node != donor.node)
                .collect();
            others.sort_by(|one, other| {
                other
                    .can_take
                    .cmp(&one.can_take)
                    .then(figure(one).total_cmp(&figure(other)))
            });
            others.into_iter().take(count).map(|share| share.node)
        };
        let homes = self
            .hosts
            .iter()
            .filter(|(_, hosts)| hosts.contains(&donor.node))
            .map(|(&home, _)| home);
        let coolest = self
            .is_too_busy(donor)
            .then(|| lowest(|share| share.requests));
        homes
            .chain(lowest(Share::excess))
            .chain(coolest.into_iter().flatten())
            .collect()
    }

    pub fn is_too_busy(&self, share: &Share) -> bool {
        let too_many = (self.mean_requests * REQUEST_TOLERANCE).max(REQUEST_EXCESS_MIN);
        share.knows_requests && share.requests > self.mean_requests + too_many
    }

    pub fn quota(&self, donor: &Share, target: &Share) -> Quota {
        let room = target.room();
        if donor.is_leaving {
            let wanted = (-target.excess()).max(donor.weight / MOVES_PER_LEAVER_MAX as f64) as u64;
            return Quota {
                least: 0,
                wanted: wanted.min(MOVE_BYTES_MAX),
                most: u64::MAX,
                room,
                hot: u32::MAX,
            };
        }
        // Each move must be a real step, or nodes that cannot be evened out would trade crumbs
        // for ever. And more than the difference between the two would only turn it round.
        let wanted = donor
            .excess()
            .min(-target.excess())
            .max(target.fair * MEMORY_TOLERANCE / 2.0);
        let least = ((target.fair * MEMORY_TOLERANCE / 8.0) as u64).min(MOVE_BYTES_MAX / 2);
        let most = ((donor.excess() - target.excess()) * 0.75) as u64;
        Quota {
            least,
            wanted: (wanted as u64).min(MOVE_BYTES_MAX),
            most,
            room,
            hot: self.hot_slot(),
        }
    }

    /// A slot with this many requests a second is not moved for the sake of memory.
    pub fn hot_slot(&self) -> u32 {
        ((self.mean_requests * REQUEST_TOLERANCE).max(REQUEST_EXCESS_MIN) / 4.0) as u32
    }

    /// A node whose slots the donor has: one that is free to take them, if there is any.
    fn home_awaiting(&self, donor: &Share) -> Option<&Share> {
        let awaits = |home: &&Share| {
            self.hosts
                .get(&home.node)
                .is_some_and(|it| it.contains(&donor.node))
        };
        self.shares
            .iter()
            .filter(awaits)
            .max_by_key(|home| home.can_take)
    }
}

impl Share {
    /// The most that one move may bring it.
    pub fn room(&self) -> u64 {
        self.free_bytes / 2
    }

    /// The most weight that may come home to it. Its guests, if it has any, will leave later.
    pub fn welcome(&self, has_guests: bool) -> u64 {
        let lacking = (self.fair * HOME_TOLERANCE - self.excess()) as u64;
        if has_guests { u64::MAX } else { lacking }
    }

    /// Also true of a node that wants no slots.
    pub fn is_crowded(&self) -> bool {
        self.excess() >= self.fair * CROWDED
    }

    pub fn excess(&self) -> f64 {
        self.weight - self.fair
    }
}
