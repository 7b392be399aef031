//! Choosing backups: at random, on different machines and in as many racks as can be, and avoiding
//! those that have just let us down.

use super::racks::{self, Racks, Unreached};
use crate::Turn;
use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::{ClusterMap, Duty, Member, Profile};
use scatterback_protocol::probes::Probes;
use scatterback_protocol::segment::SPARES_MAX;
use scatterback_protocol::{COPIES, FeatureLevel, LogId, NodeId, Penalties, Retry, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

pub struct Placement {
    me: Profile,
    timing: Timing,
    rng: fastrand::Rng,
    /// The nodes that are up on other machines, and meet the standard.
    candidates: Vec<NodeId>,
    /// The nodes that do not meet it. There are seldom any, so they are cheap to check in every turn.
    ineligible: BTreeSet<NodeId>,
    /// Grows whenever those two may have changed.
    revision: u64,
    /// They are on more than one machine.
    has_choice: bool,
    /// There are none, but some nodes would be if their disks had not failed.
    have_all_disks_failed: bool,
    /// What the best three of them would give.
    least_crowding: usize,
    standard: Standard,
    /// Backups that have told this master of a nearly full disk. The map says so too, but later,
    /// and not at all without a coordinator.
    disk_low: Penalties<LogId>,
    /// Since when some of them have lacked the room even for writes that only remove data.
    too_full_since: BTreeMap<NodeId, Time>,
    /// Those for which that has lasted, and which have lately said so.
    too_full: Penalties<LogId>,
    /// Backups that have lately failed this master.
    failed: Penalties<BackupId>,
    /// Machines that have lately been slow, and are chosen only if there is no other.
    slow: Penalties<String>,
    unreached: Unreached,
    probes: Probes,
    next_probes: Retry,
}

/// What is asked of a backup: the most that still leaves three machines to choose from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standard {
    Staying,
    HasRoom,
    Any,
}

/// What a backup is chosen for.
#[derive(Clone, Copy)]
enum Use<'a> {
    /// It may have failed this master so often lately. Among equals, the `preferred` go first.
    Head {
        strikes_max: u32,
        preferred: &'a [BackupId],
    },
    /// One that has failed is better than none, since it may return before it is needed.
    Spare { preferred: &'a [BackupId] },
    /// A disk that is too full for deletes still takes its share of copies.
    Other,
}

/// What speaks against a backup that could be chosen, the weightiest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_failed_spare: bool,
    is_rack_unreached: bool,
    crowding: usize,
    is_too_full: bool,
    is_slow: bool,
}

impl Placement {
    pub fn new(me: &Member, timing: Timing, rng: fastrand::Rng) -> Placement {
        Placement {
            me: me.profile.clone(),
            timing,
            rng,
            candidates: Vec::new(),
            ineligible: BTreeSet::new(),
            revision: 0,
            has_choice: false,
            have_all_disks_failed: false,
            least_crowding: 0,
            standard: Standard::Staying,
            disk_low: Penalties::default(),
            too_full_since: BTreeMap::new(),
            too_full: Penalties::default(),
            failed: Penalties::default(),
            slow: Penalties::default(),
            unreached: Unreached::default(),
            probes: Probes::default(),
            next_probes: Retry::default(),
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        self.revision += 1;
        let others = || {
            map.up()
                .filter(|member| member.profile.machine != self.me.machine)
        };
        let leaves_enough = |standard: &Standard| {
            let mut machines = BTreeSet::new();
            let mut fit = others().filter(|member| self.meets(*standard, member));
            fit.any(|member| machines.insert(&member.profile.machine) && machines.len() == COPIES)
        };
        self.standard = [Standard::Staying, Standard::HasRoom]
            .into_iter()
            .find(leaves_enough)
            .unwrap_or(Standard::Any);
        self.candidates = others()
            .filter(|member| self.meets(self.standard, member))
            .map(|member| member.id)
            .collect();
        self.have_all_disks_failed =
            self.candidates.is_empty() && others().any(|it| it.is_disk_failed);
        let members = map.members.values();
        let unfit = members.filter(|member| !self.meets(self.standard, member));
        self.ineligible = unfit.map(|member| member.id).collect();
        let mut machines = self
            .candidates
            .iter()
            .map(|node| &map.members[node].profile.machine);
        self.has_choice = machines
            .next()
            .is_some_and(|first| machines.any(|other| other != first));
        let profiles = self.candidates.iter().map(|it| &map.members[it].profile);
        self.least_crowding = racks::least_crowding(&self.me, profiles);
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn least_crowding(&self) -> usize {
        self.least_crowding
    }

    pub fn racks<'a>(&'a self, backups: &[BackupId], map: &'a ClusterMap) -> Racks<'a> {
        Racks::of(&self.me, backups, map)
    }

    /// One of these backups, if a sound one in a less crowded rack could take its place.
    pub fn misplaced(&mut self, backups: &[BackupId], turn: &Turn) -> Option<BackupId> {
        let racks = self.racks(backups, turn.map);
        if racks.crowding() <= self.least_crowding {
            return None;
        }
        let mut others = backups.to_vec();
        let worst = others.swap_remove(racks.most_crowded()?);
        let member = turn.map.members.get(&worst.node)?;
        self.can_do_better(member, &others, turn).then_some(worst)
    }

    /// Whether a sound backup could join these others with less crowding than this one would add.
    pub fn can_do_better(&mut self, member: &Member, others: &[BackupId], turn: &Turn) -> bool {
        let racks = self.racks(others, turn.map);
        let crowding = racks.added_by(member.profile.rack.as_deref());
        let is_better = |it: Drawbacks| !it.is_rack_unreached && it.crowding < crowding;
        crowding > 0
            && self
                .choose(others, Use::Other, turn)
                .is_some_and(|(_, it)| is_better(it))
    }

    pub fn note_disk_low(&mut self, backup: BackupId, turn: &Turn) {
        let is_news = !self.disk_low.contains(&backup.incarnation);
        let have_ended = self.disk_low.expire(turn.now);
        self.disk_low
            .penalize(backup.incarnation, turn.now, self.timing.avoid_full_disk());
        if is_news || have_ended {
            self.follow_map(turn.map);
        }
    }

    /// A merge takes room before it frees any, so a disk is often too full only for a moment.
    pub fn note_room_for_removals(&mut self, backup: BackupId, has_room: bool, now: Time) {
        if has_room {
            self.too_full_since.remove(&backup.node);
            return;
        }
        let since = *self.too_full_since.entry(backup.node).or_insert(now);
        if now >= since + self.timing.lastingly_full() {
            (self.too_full).penalize(backup.incarnation, now, self.timing.avoid_full_disk());
        }
    }

    pub fn is_too_full(&self, backup: BackupId, now: Time) -> bool {
        self.too_full.is_avoided(&backup.incarnation, now)
    }

    /// Whether backups that may have room for deletes could join these. Only a new head shows
    /// whether they have, and it takes room itself. So the search rests while several have had none.
    pub fn may_find_room_for_removals(&mut self, keep: Vec<BackupId>, turn: &Turn) -> bool {
        if self.too_full.avoided(turn.now).count() >= COPIES {
            return false;
        }
        let chosen = self.choose_all(keep, (0, &[]), turn);
        chosen.len() == COPIES && !chosen.iter().any(|&it| self.is_too_full(it, turn.now))
    }

    pub fn forget_disk_low(&mut self, turn: &Turn) {
        if self.disk_low.expire(turn.now) {
            self.follow_map(turn.map);
        }
    }

    /// Whether three other machines have disks that are not nearly full.
    pub fn has_room(&self) -> bool {
        self.standard != Standard::Any
    }

    pub fn have_all_disks_failed(&self) -> bool {
        self.have_all_disks_failed
    }

    /// Whether the map itself explains a head with so few backups, rather than the network.
    pub fn can_expect_no_more_than(&self, backups: usize) -> bool {
        !self.has_room() && (backups > 1 || !self.has_choice)
    }

    /// False once its disk has failed, or it is leaving or low on disk and can be done without.
    pub fn is_still_eligible(&self, backup: BackupId) -> bool {
        !self.ineligible.contains(&backup.node)
    }

    pub fn penalize(&mut self, backup: BackupId, now: Time) {
        self.failed
            .penalize(backup, now, self.timing.avoid_failed());
        self.unreached
            .note_failure(backup.node, now, self.timing.avoid_slow());
    }

    /// Whether it is dead, or has lately failed this master.
    pub fn has_failed(&self, backup: BackupId, turn: &Turn) -> bool {
        !backup.is_alive(turn.map)
            || backup.is_disk_failed(turn.map)
            || self.failed.is_avoided(&backup, turn.now)
    }

    /// It has put something on its disk. A mere answer does not show that its rack can.
    pub fn note_progress(&mut self, backup: BackupId, map: &ClusterMap) {
        self.unreached.note_progress(backup.node, map);
    }

    /// What holds up one node often holds up its whole machine.
    pub fn note_slow(&mut self, backup: BackupId, turn: &Turn) {
        if let Some(member) = turn.map.members.get(&backup.node) {
            let machine = member.profile.machine.clone();
            self.slow
                .penalize(machine, turn.now, self.timing.avoid_slow());
        }
    }

    /// For a master that lacks backups. Trying a silent one with a head would cost it its lease, so
    /// those stay penalized until they answer a probe.
    pub fn probe_penalized(&mut self, turn: &mut Turn) {
        if !self.next_probes.fire(turn.now, self.timing.reachability()) {
            return;
        }
        let avoided = self.failed.avoided(turn.now).copied();
        let avoided: Vec<BackupId> = avoided.filter(|it| it.is_alive(turn.map)).collect();
        let last_round = std::mem::take(&mut self.probes);
        for backup in avoided {
            if last_round.is_unanswered(backup.incarnation) {
                self.failed
                    .prolong(&backup, turn.now + self.timing.avoid_failed() / 2);
            }
            self.probes
                .send(backup.incarnation, backup.addr, Time::NEVER, turn.out);
        }
    }

    pub fn probe_answered(&mut self, incarnation: LogId) {
        self.probes.answered(incarnation);
    }

    /// So many of the nodes that could be backups, drawn at random, or all if there are fewer.
    pub fn some_candidates(&mut self, count: usize) -> Vec<NodeId> {
        (self.rng).choose_multiple(self.candidates.iter().copied(), count)
    }

    /// Three backups if at all possible, starting with those to `keep`. With fewer, the head takes
    /// no writes (rule: lease-without-writes).
    pub fn for_head(
        &mut self,
        (keep, preferred): (&[BackupId], &[BackupId]),
        one_will_do: bool,
        turn: &Turn,
    ) -> Vec<BackupId> {
        let is_fit =
            |backup: &BackupId| backup.is_alive(turn.map) && self.is_still_eligible(*backup);
        let keep = keep
            .iter()
            .copied()
            .filter(is_fit)
            .fold(Vec::new(), |mut kept, it| {
                if kept.len() < COPIES
                    && self.may_join(turn.map, &turn.map.members[&it.node], &kept)
                {
                    kept.push(it);
                }
                kept
            });
        // In a small cluster a backup gets a second chance. After that a few that work are better
        // than three that do not, since they keep reads going.
        for (strikes_max, enough) in [(0, COPIES), (1, if one_will_do { 1 } else { COPIES - 1 })] {
            let chosen = self.choose_all(keep.clone(), (strikes_max, preferred), turn);
            if chosen.len() >= enough {
                return chosen;
            }
        }
        self.choose_all(keep, (u32::MAX, preferred), turn)
    }

    /// As many spares as a head with these backups can have (rule: any-three-jurors).
    pub fn spares(
        &mut self,
        backups: &[BackupId],
        preferred: &[BackupId],
        turn: &Turn,
    ) -> Vec<BackupId> {
        let mut jury = backups.to_vec();
        while (COPIES..COPIES + SPARES_MAX).contains(&jury.len())
            && turn.map.feature_level >= FeatureLevel::RELEASE_0_3
            && let Some((spare, _)) = self.choose(&jury, Use::Spare { preferred }, turn)
        {
            jury.push(spare);
        }
        jury.split_off(backups.len())
    }

    /// One more backup for a segment that has these.
    pub fn another(&mut self, others: &[BackupId], turn: &Turn) -> Option<BackupId> {
        self.choose(others, Use::Other, turn)
            .map(|(backup, _)| backup)
    }

    /// Whether there is another machine than these, against which nothing is known.
    pub fn has_spare(&mut self, others: impl Iterator<Item = BackupId>, turn: &Turn) -> bool {
        let found = self.choose(&others.collect::<Vec<_>>(), Use::Other, turn);
        found.is_some_and(|(_, drawbacks)| !drawbacks.is_slow)
    }

    /// Another machine than these, even if it has lately failed this master.
    pub fn for_trial(&mut self, others: &[BackupId], turn: &Turn) -> Option<BackupId> {
        let members = self.some_candidates(SPARES_MAX + COPIES + 1).into_iter();
        let members = Vec::from_iter(
            members
                .map(|it| &turn.map.members[&it])
                .filter(|it| self.may_join(turn.map, it, others)),
        );
        self.rng.choice(members).map(BackupId::of)
    }

    pub fn any_of(&mut self, backups: &[BackupId]) -> Option<BackupId> {
        self.rng.choice(backups).copied()
    }

    /// Whether it may hold a segment beside these others: no two of them and the master share a
    /// machine.
    pub fn may_join(&self, map: &ClusterMap, member: &Member, others: &[BackupId]) -> bool {
        let machine = &member.profile.machine;
        let shares_machine = |other: &BackupId| {
            map.members
                .get(&other.node)
                .is_some_and(|other| other.profile.machine == *machine)
                && (other.node == member.id || !Mutant::BackupsShareMachine.is_on())
        };
        // What a backup that is low on disk holds already is as good as ever.
        let is_wanted = match self.standard {
            Standard::Staying => member.is_in_service(),
            _ => member.duty != Duty::Draining,
        };
        *machine != self.me.machine
            && is_wanted
            && !member.is_disk_failed
            && !others.iter().any(shares_machine)
    }

    fn meets(&self, standard: Standard, member: &Member) -> bool {
        let has_room = !member.is_disk_low && !self.disk_low.contains(&member.log);
        match standard {
            _ if member.is_disk_failed => false,
            Standard::Staying => member.is_in_service() && has_room,
            Standard::HasRoom => member.duty != Duty::Draining && has_room,
            Standard::Any => member.duty != Duty::Draining,
        }
    }

    fn choose_all(
        &mut self,
        mut chosen: Vec<BackupId>,
        (strikes_max, preferred): (u32, &[BackupId]),
        turn: &Turn,
    ) -> Vec<BackupId> {
        let purpose = Use::Head {
            strikes_max,
            preferred,
        };
        while chosen.len() < COPIES
            && let Some((backup, _)) = self.choose(&chosen, purpose, turn)
        {
            chosen.push(backup);
        }
        chosen
    }

    /// A backup with the fewest drawbacks, drawn at random among those.
    fn choose(
        &mut self,
        others: &[BackupId],
        purpose: Use,
        turn: &Turn,
    ) -> Option<(BackupId, Drawbacks)> {
        let (strikes_max, preferred) = match purpose {
            Use::Head {
                strikes_max,
                preferred,
            } => (strikes_max, preferred),
            Use::Spare { preferred } => (u32::MAX, preferred),
            Use::Other => (0, &[][..]),
        };
        let is_spare = matches!(purpose, Use::Spare { .. });
        let is_fit = |it: &&BackupId| it.is_alive(turn.map) && self.is_still_eligible(**it);
        let preferred = Vec::from_iter(preferred.iter().filter(is_fit).map(|it| it.node));
        let racks = Racks::of(&self.me, others, turn.map);
        let unreached = self.unreached.racks(turn.map, turn.now);
        let mut best: Option<(BackupId, Drawbacks)> = None;
        // A shuffle that stops at the first that has no drawback.
        for place in 0..preferred.len() + self.candidates.len() {
            let node = preferred.get(place).copied().unwrap_or_else(|| {
                let dealt = place - preferred.len();
                let pick = self.rng.usize(dealt..self.candidates.len());
                self.candidates.swap(dealt, pick);
                self.candidates[dealt]
            });
            let member = &turn.map.members[&node];
            let (backup, rack) = (BackupId::of(member), member.profile.rack.as_deref());
            let counted = rack.filter(|_| !Mutant::IgnoreRacks.is_on());
            let crowding = match is_spare {
                true => racks.added_by_spare(counted),
                false => Some(racks.added_by(counted)),
            };
            let Some(crowding) = crowding else { continue };
            let drawbacks = Drawbacks {
                is_failed_spare: is_spare && self.failed.is_avoided(&backup, turn.now),
                is_rack_unreached: rack.is_some_and(|rack| unreached.contains(&rack)),
                crowding,
                is_too_full: !matches!(purpose, Use::Other) && self.is_too_full(backup, turn.now),
                is_slow: self.slow.is_avoided(&member.profile.machine, turn.now),
            };
            if best.is_none_or(|(_, best)| drawbacks < best)
                && self.failed.strikes(&backup, turn.now) <= strikes_max
                && self.may_join(turn.map, member, others)
            {
                best = Some((backup, drawbacks));
                if drawbacks == Drawbacks::default() {
                    break;
                }
            }
        }
        best
    }
}
