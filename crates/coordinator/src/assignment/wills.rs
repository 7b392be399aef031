//! Draws up each master's [will](scatterback_protocol::will), and remembers its jury.
//!
//! A heir that gains slots has to load all of the log's directories again. So a will is amended, and never drawn anew:
//! a heir keeps its share for as long as it is fit, and a share that has grown too large, for the log or for the heirs' memory, is halved.

use super::partition;
use crate::Turn;
use crate::view::View;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::map::site::{Domain, Site};
use scatterback_protocol::map::{Assignment, ClusterMap, Member};
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::segment::Size;
use scatterback_protocol::will::{Share, Standing, Synopsis, Will};
use scatterback_protocol::{COPIES, LogId, NodeId, SegmentId, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Each heir is chosen among so many nodes, so that the work does not grow with the cluster.
const CANDIDATES: usize = 16;
/// Each heir costs the master a message for every head.
const HEIRS_WANTED_MAX: usize = 64;

/// A node, and its incarnation.
type Heir = (NodeId, LogId);

#[derive(Default)]
pub struct Wills {
    records: BTreeMap<LogId, Record>,
    /// What each node stands for.
    stakes: BTreeMap<NodeId, Vec<Stake>>,
    survey: Survey,
}

#[derive(Default)]
pub struct Record {
    pub will: Will,
    /// The newest head that its master has named, and that head's jury.
    pub head: SegmentId,
    pub jurors: Vec<NodeId>,
    pub synopsis: Option<Synopsis>,
    /// The jury before that, whose head is the end if the newest was never opened.
    earlier_jurors: Vec<NodeId>,
    earlier_head: Option<SegmentId>,
    /// The version of the map that the will agrees with.
    covers: Option<u64>,
    /// No better heirs were found, and none are sought until then.
    rests_until: Time,
}

/// How well a share fits into a node's free memory, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Room {
    Ample,
    /// It would have none for a second master's share, and might have to drop that one's directories.
    Tight,
    /// The share would go to other nodes, which have no directories.
    Lacking,
}

struct Stake {
    ward: LogId,
    site: Site<u32>,
    slots: usize,
}

/// What is worked out once for each version of the map.
#[derive(Default)]
struct Survey {
    version: Option<u64>,
    /// Each log's slots that have no sources. Others may soon go back, and would need their sources too.
    settled: BTreeMap<LogId, Vec<SlotRange>>,
    nodes: Vec<NodeId>,
}

impl Record {
    /// The log is unlikely to end before this head.
    pub fn lowest_end(&self) -> SegmentId {
        self.earlier_head.unwrap_or(self.head)
    }

    /// The nodes that the log's recovery needs before keys can answer, unless that may be any node.
    /// Heirs are among them to show that they are alive, which those that `are_called` are doing already.
    pub fn circle(
        &self,
        dependents: &[&Assignment],
        are_called: impl Fn(NodeId) -> bool,
        map: &ClusterMap,
    ) -> Option<BTreeSet<NodeId>> {
        let has_heir = |slot| {
            let share = self.will.share_of(slot);
            share.is_some_and(|it| map.alive(it.node, it.heir).is_some())
        };
        let is_willed = |it: &&Assignment| it.sources.is_empty() && it.slots.iter().all(has_heir);
        let heirs = self.will.shares.iter().map(|it| it.node).enumerate();
        // A few may be needed for copies of the end.
        let heirs = heirs
            .filter(|&(place, it)| place < COPIES || !are_called(it))
            .map(|it| it.1);
        let jurors = self.jurors.iter().chain(&self.earlier_jurors);
        (dependents.iter().all(is_willed)).then(|| heirs.chain(jurors.copied()).collect())
    }
}

impl Wills {
    pub fn get(&self, log: LogId) -> Option<&Record> {
        self.records.get(&log)
    }

    /// The logs whose heads have one of these nodes in their juries.
    pub fn judged_by(&self, nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = LogId> {
        let is_judged = |record: &Record| record.jurors.iter().any(|it| nodes.contains(it));
        (self.records.iter()).filter_map(move |(&log, it)| is_judged(it).then_some(log))
    }

    pub fn forget(&mut self, log: LogId) {
        self.replace(log, Site::default(), Will::default());
        self.records.remove(&log);
    }

    /// A coordinator takes over the will that the master has, and from then on goes by its own.
    pub fn hear(&mut self, standing: &Standing, view: View) {
        let Some(ward) = master_of(standing.log, view) else {
            return;
        };
        if !self.records.contains_key(&ward.log) {
            self.replace(ward.log, site_of(ward), standing.will.clone());
        }
        let record = self.records.entry(ward.log).or_default();
        if standing.head > record.head {
            record.earlier_head = Some(record.head).filter(|_| !record.jurors.is_empty());
            (record.head, record.synopsis) = (standing.head, standing.synopsis.clone());
            record.earlier_jurors = std::mem::replace(&mut record.jurors, standing.jurors.clone());
        }
    }

    /// Amends the will of a master that has just been heard, and sends it if the master has another.
    pub fn review(&mut self, standing: &Standing, view: View, turn: &mut Turn) {
        let (Some(ward), Some(record)) = (master_of(standing.log, view), self.get(standing.log))
        else {
            return;
        };
        // The sizes go with the master's will.
        if record.will == standing.will {
            self.survey.renew(&view.state.map);
            self.amend(ward, standing, view, turn);
        }
        let (log, will) = (ward.log, &self.records[&ward.log].will);
        if *will != standing.will {
            let will = will.clone();
            (turn.out).send(ward.profile.peer_addr, ToMaster::Will { log, will });
        }
    }

    fn amend(&mut self, ward: &Member, standing: &Standing, view: View, turn: &mut Turn) {
        let record = &self.records[&ward.log];
        let (is_current, is_resting) = (
            record.covers == self.survey.version,
            turn.now < record.rests_until,
        );
        if is_current && is_resting {
            return;
        }
        let mut sizes = BTreeMap::<Heir, (Size, usize)>::new();
        for (share, &size) in standing.will.shares.iter().zip(&standing.sizes) {
            let sum = sizes.entry((share.node, share.heir)).or_default();
            sum.0 += size;
            sum.1 += share.slots.count();
        }
        let wanted = partition::runs_wanted(standing.size).min(HEIRS_WANTED_MAX);
        let may_add = sizes.len() < 2 * wanted;
        let is_heavy = |size| may_add && partition::is_too_heavy(size, standing.size, wanted);
        let is_troubled = |&(&(node, _), &(size, slots)): &(&Heir, &(Size, usize))| {
            !is_resting
                && (slots > 1 && is_heavy(size)
                    || room(node, size.memory_bytes(), view) > Room::Ample)
        };
        let troubled = Vec::from_iter(sizes.iter().filter(is_troubled));
        if is_current && troubled.is_empty() {
            return;
        }

        let settled = self.survey.settled.get(&ward.log).into_iter().flatten();
        let settled = Vec::from_iter(settled.flat_map(|it| it.iter()));
        let (mut shares, mut loose) = (BTreeMap::<Heir, Vec<Slot>>::new(), Vec::new());
        let is_fit = |&&(node, log): &&Heir| {
            (view.state.map.alive(node, log)).is_some_and(Member::is_in_service)
        };
        let fit = BTreeSet::from_iter(sizes.keys().filter(is_fit));
        for &slot in &settled {
            match standing.will.share_of(slot).map(|it| (it.node, it.heir)) {
                Some(heir) if fit.contains(&heir) => shares.entry(heir).or_default().push(slot),
                _ => loose.push(slot),
            }
        }
        // The first nodes to report would get all of it.
        let needs_heirs = !loose.is_empty() || !troubled.is_empty();
        if needs_heirs && !view.detector.has_all_healths() {
            return;
        }

        let rng = &mut *turn.rng;
        for &(heir, &(size, count)) in &troubled {
            let bytes = size.memory_bytes();
            let own_room = room(heir.0, bytes, view);
            // Most of the data in one share is likely to be in one slot, which would only pass from heir to heir.
            let is_even = bytes <= standing.size.memory_bytes() / 3;
            let may_halve =
                count > 1 && (is_heavy(size) || is_even && shares.len() < HEIRS_WANTED_MAX);
            let keeps_half = may_halve && room(heir.0, bytes / 2, view) == Room::Ample;
            let moving = if keeps_half { bytes / 2 } else { bytes };
            let found = self.choose(ward, moving, |it| shares.contains_key(it), view, rng);
            let found = found.filter(|it| !shares.contains_key(it));
            if let (Some(other), Some(slots)) = (found, shares.get_mut(heir)) {
                // A half that is still too large is halved again at the next review.
                let is_half_better_off = room(other.0, bytes / 2, view) == Room::Ample
                    || own_room > Room::Ample && free(other.0, view) > free(heir.0, view) / 2;
                let kept = if !keeps_half && room(other.0, bytes, view) < own_room {
                    0
                } else if may_halve && is_half_better_off {
                    slots.len().div_ceil(2)
                } else {
                    continue;
                };
                let moved = slots.split_off(kept);
                shares.insert(other, moved);
            }
        }
        shares.retain(|_, slots| !slots.is_empty());

        let mut is_whole = true;
        let count = (loose.len() * wanted)
            .div_ceil(settled.len().max(1))
            .min(loose.len());
        let edge = |run: usize| run * loose.len() / count;
        let mut runs = Vec::from_iter((0..count).map(|it| &loose[edge(it)..edge(it + 1)]));
        // Two nodes that crash in turn would otherwise pass the same slots back and forth.
        rng.shuffle(&mut runs);
        for slots in runs {
            let bytes = standing.size.memory_bytes() / settled.len() as u64 * slots.len() as u64;
            let is_full = shares.len() >= wanted;
            let fewest = || shares.iter().min_by_key(|it| it.1.len()).map(|it| *it.0);
            let chosen = (!is_full)
                .then(|| self.choose(ward, bytes, |it| shares.contains_key(it), view, rng));
            match chosen.unwrap_or_else(fewest) {
                Some(heir) => shares.entry(heir).or_default().extend(slots),
                None => is_whole = false,
            }
        }
        self.replace(ward.log, site_of(ward), will_of(shares));
        let record = self.records.entry(ward.log).or_default();
        if !troubled.is_empty() && record.will == standing.will {
            record.rests_until = turn.now + turn.config.timing.probation();
        }
        record.covers = self.survey.version.filter(|_| is_whole);
    }

    /// The best heir is far from the ward, has room, and would get little else if the ward's rack or zone failed.
    fn choose(
        &mut self,
        ward: &Member,
        bytes: u64,
        is_heir: impl Fn(&Heir) -> bool,
        view: View,
        rng: &mut fastrand::Rng,
    ) -> Option<Heir> {
        // Neighbours in a fixed order would not do: a node among many of the ward's zone would always win.
        let nodes = &mut self.survey.nodes;
        let members = (0..nodes.len()).map(|place| {
            let other = rng.usize(place..nodes.len());
            nodes.swap(place, other);
            &view.state.map.members[&nodes[place]]
        });
        let may_inherit = |it: &&Member| {
            it.profile.machine != ward.profile.machine && view.detector.is_responsive(it.id)
        };
        let site = site_of(ward);
        let rank = |it: &&Member| {
            let stakes = self.stakes.get(&it.id).map_or(&[][..], Vec::as_slice);
            let in_rack = stakes
                .iter()
                .filter(|it| it.site.shares(Domain::Rack, site));
            let in_zone = stakes
                .iter()
                .filter(|it| it.site.name(Domain::Zone) == site.name(Domain::Zone));
            let slots: u128 = in_rack.chain(in_zone).map(|it| it.slots as u128).sum();
            let free_bytes = view.detector.health(it.id).map_or(0, |it| it.free_bytes());
            (
                room(it.id, bytes, view),
                it.profile.site().crowding(ward.profile.site()),
                is_heir(&(it.id, it.log)),
                ((slots + 1) << 64) / u128::from(free_bytes.max(1)),
            )
        };
        let best = members
            .filter(may_inherit)
            .take(CANDIDATES)
            .min_by_key(rank);
        best.map(|it| (it.id, it.log))
    }

    fn replace(&mut self, ward: LogId, site: Site<u32>, will: Will) {
        let record = self.records.entry(ward).or_default();
        if record.will == will {
            return;
        }
        for share in &record.will.shares {
            let stakes = self.stakes.entry(share.node).or_default();
            stakes.retain(|it| it.ward != ward);
        }
        for share in &will.shares {
            let slots = share.slots.count();
            (self.stakes.entry(share.node).or_default()).push(Stake { ward, site, slots });
        }
        record.will = will;
    }
}

impl Survey {
    fn renew(&mut self, map: &ClusterMap) {
        if self.version.replace(map.version) == Some(map.version) {
            return;
        }
        self.settled.clear();
        for assignment in map.assignments().filter(|it| it.sources.is_empty()) {
            (self.settled.entry(assignment.log).or_default()).push(assignment.slots);
        }
        self.nodes = Vec::from_iter(map.up().filter(|it| it.is_in_service()).map(|it| it.id));
    }
}

fn master_of(log: LogId, view: View<'_>) -> Option<&Member> {
    view.state.map.alive(view.state.live_log(log)?.node, log)
}

fn site_of(member: &Member) -> Site<u32> {
    member.profile.site().map(|name| checksum(name.as_bytes()))
}

/// A node that has not said is taken to have plenty.
fn free(node: NodeId, view: View) -> u64 {
    (view.detector.health(node)).map_or(u64::MAX, |it| it.free_bytes())
}

fn room(node: NodeId, bytes: u64, view: View) -> Room {
    match free(node, view) {
        free if bytes <= free / 2 => Room::Ample,
        free if partition::has_margin(bytes, free) => Room::Tight,
        _ => Room::Lacking,
    }
}

fn will_of(heirs: BTreeMap<Heir, Vec<Slot>>) -> Will {
    let mut shares = Vec::new();
    for ((node, heir), mut slots) in heirs {
        slots.sort_unstable();
        for run in slots.chunk_by(|one, next| one.index() + 1 == next.index()) {
            let (first, last) = (run[0], run[run.len() - 1]);
            let slots = SlotRange { first, last };
            shares.push(Share { slots, node, heir });
        }
    }
    shares.sort_unstable_by_key(|it| it.slots.first);
    Will { shares }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::health::Health;

    /// Node 1 of 24 gets its will while it is empty, and then holds so many megabytes, evenly. Returns what each heir
    /// is to get in the end.
    fn shares_after_growing(megabytes: u64, free_megabytes: u64) -> Vec<u64> {
        let (store, mut driver, mut wills) = (testing::store(24), Driver::new(), Wills::default());
        let detector = driver.detector(&store, |node| Health {
            capacity_bytes: free_megabytes * 1_000_000,
            ..testing::healthy(node)
        });
        let (view, log) = (View::new(&store, &detector), LogId(1));
        let slots = view.state.map.assignments().next().unwrap().slots.count() as u64;
        let mut reports = Vec::new();
        for review in 0..20 {
            let size_of = |count: u64| {
                let bytes = u64::from(review > 0) * megabytes * 1_000_000 * count / slots;
                let entries = bytes / 2000;
                Size { bytes, entries }
            };
            let will = wills.get(log).map(|it| it.will.clone()).unwrap_or_default();
            let sizes = will.shares.iter().map(|it| it.slots.count() as u64);
            let standing = Standing {
                log,
                head: SegmentId(1),
                jurors: Vec::new(),
                sizes: sizes.map(size_of).collect(),
                size: size_of(slots),
                synopsis: None,
                will,
            };
            wills.hear(&standing, view);
            wills.review(&standing, view, &mut driver.turn());
            driver.now = driver.now + driver.config.timing.probation();
            reports.push(standing);
        }
        assert_eq!(reports[10].will, reports[19].will, "it keeps changing");
        let mut shares = BTreeMap::<NodeId, u64>::new();
        for (share, size) in reports[19].will.shares.iter().zip(&reports[19].sizes) {
            *shares.entry(share.node).or_default() += size.bytes;
        }
        shares.into_values().map(|it| it / 1_000_000).collect()
    }

    #[test]
    fn a_master_that_has_grown_gets_as_many_heirs_as_its_size_calls_for() {
        let count = |megabytes| shares_after_growing(megabytes, 10_000).len();
        assert_eq!([10, 500, 2600].map(count), [4, 8, 16]);
    }

    #[test]
    fn shares_are_cut_until_they_fit_a_nearly_full_cluster() {
        let shares = shares_after_growing(200, 30);
        assert!(shares.iter().all(|&it| it <= 15), "{shares:?}");
    }
}
