//! The cluster map: who is a member, and who owns which slots. Every node has a recent copy.

pub mod copysets;
pub mod packing;
pub mod provenance;
pub mod site;
pub mod spelling;

use crate::functions::{Functions, Receipt};
use crate::losses::{Losses, Wound};
use crate::steady::{Calendar, Era};
use crate::{Addr, AssignmentId, FeatureLevel, FeatureLevels, LogId, NodeId, Slot, SlotRange};
use minicbor::{Decode, Encode};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterMap {
    /// The store's counter when the map last changed.
    pub version: u64,
    pub coordinator: Option<Leader>,
    /// Which formats and messages may be written.
    pub feature_level: FeatureLevel,
    pub members: BTreeMap<NodeId, Member>,
    /// Set once keys expire by the [steady time](crate::steady).
    pub era: Option<Era>,
    pub calendar: Calendar,
    /// A time of expiry that has passed for every node, whatever its own clock says.
    pub expiry_watermark_ms: u64,
    /// At feature level 8, most wall clocks have stepped ahead of the cluster's time, to at least this. It tells nodes that have all
    /// restarted not to believe them (rule: steps-need-a-word).
    pub clock_step_ms: Option<u64>,
    pub losses: Losses,
    pub functions: Arc<Functions>,
    /// By first slot. Empty until the cluster has formed; from then on every slot is in exactly
    /// one.
    assignments: BTreeMap<Slot, Assignment>,
}

/// The active coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Leader {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub addr: Addr,
    /// Every log hashes its keys with this, so that a scan can go on at any owner. Clients must not learn it,
    /// or they could choose keys that collide. Each coordinator takes it from the last, and one of release
    /// 0.2.0 has none.
    #[n(2)]
    pub hash_secret: Option<[u64; 2]>,
    /// What proxies know the cluster by. A coordinator that was given none takes it from the last.
    #[n(3)]
    pub cluster_name: Option<String>,
}

/// What a node says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Profile {
    #[n(0)]
    pub name: String,
    /// Nodes that name the same machine are expected to fail together.
    #[n(1)]
    pub machine: String,
    #[n(2)]
    pub peer_addr: Addr,
    #[n(3)]
    pub client_addr: Addr,
    #[n(4)]
    pub memory_bytes: u64,
    /// It gets no slots unless some master dies or leaves.
    #[n(5)]
    pub starts_empty: bool,
    #[n(6)]
    pub feature_levels: FeatureLevels,
    /// Machines that name the same rack may fail together too. A machine that names none is taken
    /// to share its rack with no other. The name may also give [a zone](site).
    #[n(7)]
    pub rack: Option<String>,
    /// That of its kernel, if `machine` is only its host's name, which differs between containers.
    #[n(8)]
    #[serde(skip)]
    pub boot_id: Option<u64>,
    #[n(9)]
    #[serde(skip)]
    pub stamp: Option<provenance::Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Member {
    #[n(0)]
    pub id: NodeId,
    #[n(1)]
    pub profile: Profile,
    /// From its request to join, by which the node knows that this entry is about its present
    /// incarnation. A process draws its first nonce at random, and counts up from there.
    #[n(2)]
    pub nonce: u64,
    #[n(3)]
    pub log: LogId,
    /// Once false, `log` is dead for good.
    #[n(4)]
    pub up: bool,
    #[n(5)]
    pub duty: Duty,
    /// Its disk is nearly full, so it gets new replicas only if no other node can take them.
    #[n(6)]
    pub is_disk_low: bool,
    /// Its disk hangs or keeps returning errors, so it counts as a backup no more than a dead node
    /// does. It is still a master.
    #[cbor(n(7), default)]
    pub is_disk_failed: bool,
    /// It changes only from feature level 6 on.
    #[cbor(n(8), default)]
    pub trust: Trust,
    /// Its drain has ended, so nobody need wait for its disk once it is down.
    #[cbor(n(9), default)]
    #[serde(skip)]
    pub is_drained: bool,
    /// It is draining, but keeps replicas for now, since too few other machines are up. It needs feature level 11.
    #[cbor(n(22), default)]
    #[serde(skip)]
    pub is_needed: bool,
    /// It is *lending* its slots while it restarts, or did before this incarnation, and its next process may
    /// need this long to read its memory. It is set only from feature level 7 on.
    #[n(20)]
    #[serde(skip)]
    pub load_time: Option<std::time::Duration>,
    #[cbor(n(21), default)]
    #[serde(skip)]
    pub provenance: provenance::Provenance,
}

/// How far the cluster relies on a member's process. A restart clears it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Trust {
    /// With a reason, it is given slots and replicas only if no other node can take them.
    #[n(0)]
    pub shunned_for: Option<Fault>,
    /// Each doubles the time for which it must behave before it is trusted again.
    #[n(1)]
    pub strikes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize)]
pub enum Fault {
    #[n(0)]
    LosesPackets,
    #[n(1)]
    FallsSilent,
}

impl Fault {
    pub fn describe(self) -> &'static str {
        match self {
            Fault::LosesPackets => "loses packets",
            Fault::FallsSilent => "keeps falling silent",
        }
    }
}

impl Member {
    pub fn is_trusted(&self) -> bool {
        self.trust.shunned_for.is_none()
    }

    /// Whether it should have its share of the slots and the replicas.
    pub fn is_in_service(&self) -> bool {
        self.duty == Duty::Full && self.is_trusted()
    }

    /// A draining backup's replicas are made again as if they were lost, and freed when that is
    /// done. So are those on a disk that has failed.
    pub fn keeps_replicas(&self) -> bool {
        !self.sheds_replicas() && !self.is_disk_failed
    }

    pub fn sheds_replicas(&self) -> bool {
        self.duty == Duty::Draining && !self.is_needed
    }

    /// If it is lending its slots, or has done so and stopped: how much longer than usual it may be away.
    pub fn lends_for(&self) -> Option<std::time::Duration> {
        self.load_time.filter(|_| self.duty == Duty::Leaving)
    }

    /// Whether this is the nonce of the member's process, in this incarnation or a later one.
    pub fn has_process_of(&self, nonce: u64) -> bool {
        u32::try_from(nonce.wrapping_sub(self.nonce)).is_ok()
    }
}

/// What a member is asked to do, for as long as its process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize)]
pub enum Duty {
    #[n(0)]
    Full,
    /// Its slots move away, and it gets new replicas only if no other node can take them.
    #[n(1)]
    Leaving,
    /// Its slots and all its replicas move away.
    #[n(2)]
    Draining,
}

/// One assignment of slots to a log.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assignment {
    #[n(0)]
    pub id: AssignmentId,
    /// The first of the assignments that were given to `log` together, and differ only in their
    /// sources. Their entries all carry this, so they become one when the sources are dropped.
    /// Otherwise every move and every recovery would cut the map into smaller chunks for good.
    #[n(1)]
    pub epoch: AssignmentId,
    #[n(2)]
    pub slots: SlotRange,
    #[n(3)]
    pub node: NodeId,
    #[n(4)]
    pub log: LogId,
    /// Where the slots' older entries are, oldest first, until `log` has its own copies of them.
    #[n(5)]
    pub sources: Vec<Source>,
    /// Its owner answers nothing until the sources are dropped, and so need not become one of them
    /// (rule: sources-are-bounded).
    #[cbor(n(6), default)]
    pub awaits_copies: bool,
}

impl Assignment {
    /// The slot epoch with which these slots may return to the log `woken`, whose master still has
    /// the memory of the dead log `earlier`. That log must have had all of their data. Once this is
    /// None, it stays so (rule: woken-memory-is-a-prefix).
    pub fn epoch_of_return(&self, earlier: LogId, woken: LogId) -> Option<AssignmentId> {
        let sources = self.sources.iter().map(|it| (it.log, it.epoch));
        let mut logs = sources.chain([(self.log, self.epoch)]);
        let (_, epoch) = logs.next().filter(|&(first, _)| first == earlier)?;
        let is_plain = !self.awaits_copies && self.sources.iter().all(|it| !it.is_complete);
        (is_plain && logs.all(|it| it.0 != woken && it.1 != epoch)).then_some(epoch)
    }

    /// Whether the slots have returned in that way. Only then is a slot epoch used again.
    pub fn is_return(&self) -> bool {
        (self.sources.first()).is_some_and(|first| first.epoch == self.epoch)
    }
}

/// The entries that a log holds for an earlier assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Source {
    #[n(0)]
    pub log: LogId,
    /// That assignment's slot epoch, which its entries carry.
    #[n(1)]
    pub epoch: AssignmentId,
    /// Its master has replayed all the earlier sources. While it lives, they need not be read.
    /// The first source has this if they were dropped after its death, so that its slots never return to its memory.
    #[n(2)]
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum MapChange {
    #[n(0)]
    Coordinator(#[n(0)] Leader),
    #[n(1)]
    Member(#[n(0)] Member),
    /// Takes its slots from whichever assignments had them.
    #[n(2)]
    Assignment(#[n(0)] Assignment),
    #[n(3)]
    ExpiryWatermark {
        #[n(0)]
        wall_ms: u64,
    },
    #[n(4)]
    FeatureLevel(#[n(0)] FeatureLevel),
    /// See [`Losses::add`] and [`Losses::latest_ms`]. It needs feature level 7.
    #[n(5)]
    Losses(#[n(0)] u32, #[n(1)] Vec<SlotRange>, #[n(2)] Option<u64>),
    /// See [`Losses::add_wound`]. It needs feature level 9.
    #[n(90)]
    Wound(#[n(0)] u32, #[n(1)] Wound),
    /// It needs feature level 7.
    #[n(6)]
    Functions(#[n(0)] Functions),
    /// A revision that leaves the libraries as they are. It needs feature level 8.
    #[n(12)]
    FunctionsKept(#[n(0)] Receipt),
    /// It needs [`FeatureLevel::RELEASE_0_5`].
    #[n(20)]
    ClockStep(#[n(0)] Option<u64>),
    /// These two need [`FeatureLevel::RELEASE_0_6`].
    #[n(71)]
    Era(#[n(0)] Era),
    #[n(72)]
    Calendar(#[n(0)] Calendar),
}

impl Profile {
    pub fn site(&self) -> site::Site<&str> {
        site::Site::of(self.rack.as_deref())
    }

    pub fn shares_rack_with(&self, other: &Profile) -> bool {
        self.rack.is_some() && self.rack == other.rack
    }
}

impl ClusterMap {
    pub fn is_formed(&self) -> bool {
        !self.assignments.is_empty()
    }

    /// See [`Leader::hash_secret`].
    pub fn hash_secret(&self) -> Option<[u64; 2]> {
        self.coordinator.as_ref()?.hash_secret
    }

    pub fn cluster_name(&self) -> Option<&str> {
        self.coordinator.as_ref()?.cluster_name.as_deref()
    }

    /// In the order of their slots.
    pub fn assignments(&self) -> impl Iterator<Item = &Assignment> {
        self.assignments.values()
    }

    pub fn assignment_of(&self, slot: Slot) -> Option<&Assignment> {
        let (_, assignment) = self.assignments.range(..=slot).next_back()?;
        assignment.slots.contains(slot).then_some(assignment)
    }

    /// None from a master's death until its slots are given to others.
    pub fn owner(&self, assignment: &Assignment) -> Option<&Member> {
        self.alive(assignment.node, assignment.log)
    }

    /// Whether its owner is dead, and every living master's log is one of its sources.
    pub fn is_heirless(&self, assignment: &Assignment) -> bool {
        let is_source = |log| assignment.sources.iter().any(|source| source.log == log);
        // Each node asks this of every assignment in every new map, and few have sources.
        !assignment.sources.is_empty()
            && self.owner(assignment).is_none()
            && self.up().all(|member| is_source(member.log))
    }

    /// The node, if it is still in the incarnation in which it has this log.
    pub fn alive(&self, node: NodeId, log: LogId) -> Option<&Member> {
        self.members
            .get(&node)
            .filter(|member| member.up && member.log == log)
    }

    pub fn master_of(&self, log: LogId) -> Option<&Member> {
        self.up().find(|member| member.log == log)
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.up)
    }

    pub fn apply(&mut self, change: MapChange) {
        match change {
            MapChange::Coordinator(leader) => self.coordinator = Some(leader),
            MapChange::FeatureLevel(level) => self.feature_level = level,
            MapChange::Losses(after, slots, at_ms) => {
                self.losses.add(after, &slots);
                self.losses.latest_ms = self.losses.latest_ms.max(at_ms);
            }
            MapChange::Wound(after, wound) => self.losses.add_wound(after, wound),
            MapChange::Functions(functions) => self.functions = functions.into(),
            MapChange::FunctionsKept(receipt) => Arc::make_mut(&mut self.functions).record(receipt),
            MapChange::Member(member) => drop(self.members.insert(member.id, member)),
            MapChange::Assignment(assignment) => self.assign(assignment),
            MapChange::ExpiryWatermark { wall_ms } => self.expiry_watermark_ms = wall_ms,
            MapChange::Era(era) => self.era = Some(era),
            MapChange::Calendar(calendar) => self.calendar = calendar,
            MapChange::ClockStep(wall_ms) => self.clock_step_ms = wall_ms,
        }
    }

    /// The changes that turn an empty map into this one.
    pub fn to_changes(&self) -> Vec<MapChange> {
        let coordinator = self.coordinator.iter().cloned().map(MapChange::Coordinator);
        let members = self.members.values().cloned().map(MapChange::Member);
        let assignments = self.assignments().cloned().map(MapChange::Assignment);
        [MapChange::FeatureLevel(self.feature_level)]
            .into_iter()
            .chain(coordinator)
            .chain(members)
            .chain(assignments)
            .chain(
                (self.losses.count() > 0).then(|| {
                    MapChange::Losses(0, self.losses.since(0).into(), self.losses.latest_ms)
                }),
            )
            .chain(
                ((0..).zip(self.losses.wounds())).map(|(at, it)| MapChange::Wound(at, it.clone())),
            )
            .chain(
                (self.functions.revision > 0)
                    .then(|| MapChange::Functions((*self.functions).clone())),
            )
            .chain(self.era.map(MapChange::Era))
            .chain(self.era.map(|_| MapChange::Calendar(self.calendar)))
            .chain(self.clock_step_ms.map(|it| MapChange::ClockStep(Some(it))))
            .chain([MapChange::ExpiryWatermark {
                wall_ms: self.expiry_watermark_ms,
            }])
            .collect()
    }

    /// Assignments that it overlaps are cut short, cut in two or removed. Both parts of one that is
    /// cut keep its id.
    fn assign(&mut self, assignment: Assignment) {
        let SlotRange { first, last } = assignment.slots;
        if first > last {
            return;
        }
        if let Some(mut rest) = self
            .assignment_of(last)
            .filter(|old| old.slots.last > last)
            .cloned()
        {
            rest.slots.first = Slot::at(last.index() + 1);
            self.assignments.insert(rest.slots.first, rest);
        }
        if let Some((_, before)) = self.assignments.range_mut(..first).next_back() {
            before.slots.last = before.slots.last.min(Slot::at(first.index() - 1));
        }
        self.assignments
            .extract_if(first..=last, |_, _| true)
            .for_each(drop);
        self.assignments.insert(first, assignment);
        if last < SlotRange::ALL.last {
            self.fuse_with_previous(Slot::at(last.index() + 1));
        }
        self.fuse_with_previous(first);
    }

    fn fuse_with_previous(&mut self, first: Slot) {
        let mut pair = self
            .assignments
            .range_mut(..=first)
            .rev()
            .map(|(_, assignment)| assignment);
        if let (Some(next), Some(previous)) = (pair.next(), pair.next())
            && previous.slots.last.index() + 1 == first.index()
            && (previous.log, previous.epoch) == (next.log, next.epoch)
            && previous.sources.is_empty()
            && next.sources.is_empty()
        {
            previous.slots.last = next.slots.last;
            self.assignments.remove(&first);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign(
        map: &mut ClusterMap,
        (id, epoch): (AssignmentId, AssignmentId),
        slots: [usize; 2],
        has_source: bool,
    ) -> String {
        let slots = SlotRange {
            first: Slot::at(slots[0]),
            last: Slot::at(slots[1]),
        };
        let sources = Vec::from_iter(has_source.then_some(Source {
            is_complete: false,
            log: LogId(9),
            epoch: AssignmentId(1),
        }));
        map.apply(MapChange::Assignment(Assignment {
            id,
            epoch,
            slots,
            node: NodeId(1),
            log: LogId(1),
            sources,
            awaits_copies: false,
        }));
        map.assignments()
            .map(|assignment| format!("{}:{} ", assignment.id, assignment.slots))
            .collect()
    }

    #[test]
    fn a_new_assignment_cuts_its_slots_out_of_older_ones() {
        let mut map = ClusterMap::default();
        let assignments = [
            (1, [0, 16_383]),
            (2, [100, 199]),
            (3, [150, 300]),
            (4, [0, 149]),
        ];
        let maps = assignments.map(|(id, slots)| {
            assign(&mut map, (AssignmentId(id), AssignmentId(id)), slots, false)
        });
        assert_eq!(maps[3], "4:0-149 3:150-300 1:301-16383 ");
    }

    #[test]
    fn a_epoch_becomes_one_assignment_when_its_sources_are_dropped() {
        let mut map = ClusterMap::default();
        assign(
            &mut map,
            (AssignmentId(1), AssignmentId(1)),
            [0, 16_383],
            false,
        );
        let mut assign = |id, slots, has_source| {
            assign(
                &mut map,
                (AssignmentId(id), AssignmentId(2)),
                slots,
                has_source,
            )
        };
        for (id, slots) in [(2, [10, 19]), (3, [20, 29]), (4, [30, 39])] {
            assign(id, slots, true);
        }
        assign(2, [10, 19], false);
        assert_eq!(
            assign(4, [30, 39], false),
            "1:0-9 2:10-19 3:20-29 4:30-39 1:40-16383 "
        );
        assert_eq!(assign(3, [20, 29], false), "1:0-9 2:10-39 1:40-16383 ");
    }
}
