//! Choosing backups: at random among the master's [homes](super::homes), on different machines and in
//! as many racks as can be, and avoiding those that have just let us down.

use super::homes::{Homes, Survey};
use super::racks::{self, Racks, Unreached};
use crate::Turn;
use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::site::{Domain, Site};
use scatterback_protocol::map::{ClusterMap, Member, copysets};
use scatterback_protocol::message::Purpose;
use scatterback_protocol::probes::Probes;
use scatterback_protocol::segment::SPARES_MAX;
use scatterback_protocol::{COPIES, LogId, NodeId, Penalties, Retry, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// Where there are few racks or zones, every spare shares one. The best of so many is then taken.
const SPARES_DRAWN_MAX: usize = 48;

pub struct Placement {
    me: Member,
    timing: Timing,
    spares_max: usize,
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
    homes: Homes,
    survey: Option<Survey>,
    /// The incarnations that keep replicas, and whether each takes new ones. The homes follow from this.
    storers: Vec<(LogId, bool)>,
    /// When to work the homes out anew, if that has changed since.
    homes_due: Option<Time>,
    /// Slots are moving away, so the disks have better things to do, and the cleaner will soon rewrite much.
    is_giving: bool,
    /// Backups that have told this master of a nearly full disk. The map says so too, but later,
    /// and not at all without a coordinator.
    disk_low: Penalties<LogId>,
    /// The free segments that such backups have reported, and until when that is believed.
    last_room: BTreeMap<NodeId, (u64, Time)>,
    /// Since when some of them have lacked the room even for writes that only remove data.
    too_full_since: BTreeMap<NodeId, Time>,
    /// Those for which that has lasted, and which have lately said so.
    too_full: Penalties<LogId>,
    /// Backups that have lately had no room for a copy. They are as good as ever for heads, and for other needs.
    no_room: Penalties<(LogId, Need)>,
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

/// What decides how much of a disk's last room a copy may take.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Need {
    pub purpose: Purpose,
    pub skips_rests: bool,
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
    /// The same, but not one that has lately had no room for such a copy.
    Copy(Need),
    /// Like `Other`, but only one that shares a home with some of the others will do.
    Homing,
}

/// What speaks against a backup that could be chosen, the weightiest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_failed_spare: bool,
    is_rack_unreached: bool,
    crowding: usize,
    is_too_full: bool,
    is_slow: bool,
    /// Where all disks are nearly full, copies go to the emptiest. The last ones still need three that have room.
    fullness: u64,
    /// See [`Homes::strangers`].
    strangers: usize,
}

impl Placement {
    pub fn new(me: &Member, timing: Timing, spares_max: usize, rng: fastrand::Rng) -> Placement {
        Placement {
            me: me.clone(),
            timing,
            spares_max,
            rng,
            candidates: Vec::new(),
            ineligible: BTreeSet::new(),
            revision: 0,
            has_choice: false,
            have_all_disks_failed: false,
            least_crowding: 0,
            standard: Standard::Staying,
            homes: Homes::default(),
            survey: None,
            storers: Vec::new(),
            homes_due: None,
            is_giving: false,
            disk_low: Penalties::default(),
            last_room: BTreeMap::new(),
            too_full_since: BTreeMap::new(),
            too_full: Penalties::default(),
            no_room: Penalties::default(),
            failed: Penalties::default(),
            slow: Penalties::default(),
            unreached: Unreached::default(),
            probes: Probes::default(),
            next_probes: Retry::default(),
        }
    }

    pub fn follow_map(&mut self, turn: &Turn) {
        let map = turn.map;
        self.revision += 1;
        let others = || {
            map.up()
                .filter(|member| member.profile.machine != self.me.profile.machine)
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
        self.least_crowding = racks::least_crowding(&self.me.profile, profiles);
        let mut sources = map.assignments().flat_map(|it| &it.sources);
        self.is_giving = sources.any(|it| it.log == self.me.log);
        let storers = storers(map).map(|it| (it.log, !self.ineligible.contains(&it.id)));
        let storers = Vec::from_iter(storers);
        if storers != self.storers {
            self.storers = storers;
            // That takes milliseconds in a large cluster, and just after a death clients are waiting. Nor
            // do all masters do it at once, since they may share processors.
            let stagger = self.timing.hedge() * self.rng.u32(..=self.storers.len() as u32);
            let wait = (self.timing.crowded_head() + stagger) * u32::from(self.has_homes());
            self.homes_due.get_or_insert(turn.now + wait);
        }
    }

    /// Returns whether the homes may have changed.
    pub fn renew_homes(&mut self, turn: &Turn) -> bool {
        if self.homes_due.take_if(|due| turn.now >= *due).is_some() {
            let (me, members) = (&self.me, Vec::from_iter(storers(turn.map)));
            let takes_replicas = |node| !self.ineligible.contains(&node);
            self.survey = Some(Survey::new(
                (me, self.least_crowding),
                &members,
                takes_replicas,
            ));
        }
        // Without homes, each new head would be astray, so the first are not left for later turns.
        let turns = if self.has_homes() { 1 } else { usize::MAX };
        let survey = self.survey.as_mut();
        let Some(homes) = survey.and_then(|it| (0..turns).find_map(|_| it.advance())) else {
            return false;
        };
        (self.homes, self.survey) = (homes, None);
        true
    }

    pub fn is_renewing_homes(&self) -> bool {
        self.survey.is_some()
    }

    pub fn has_homes(&self) -> bool {
        self.homes.are_limited()
    }

    /// Whether the homes are those of the present map, and the segments are likely to stay.
    pub fn is_settled(&self) -> bool {
        self.homes_due.is_none() && !self.is_giving
    }

    pub fn is_astray(&self, backups: &[BackupId]) -> bool {
        self.homes.is_astray(&nodes_of(backups))
    }

    pub fn note_segment(&mut self, holders: &[BackupId]) {
        (holders.iter()).for_each(|it| self.homes.note_segment(it.node));
    }

    /// One of these three, if a sound one in its place would bring them nearer to a home.
    pub fn stranger_among(&mut self, backups: &[BackupId], turn: &Turn) -> Option<BackupId> {
        let distance = self.homes.distance(&nodes_of(backups));
        let crowding = self.racks(backups, turn.map).crowding();
        backups.iter().copied().find(|&stranger| {
            let mut then = Vec::from_iter(backups.iter().copied().filter(|&it| it != stranger));
            let Some((successor, mut drawbacks)) = self.choose(&then, Use::Homing, turn) else {
                return false;
            };
            then.push(successor);
            drawbacks.crowding = (self.racks(&then, turn.map).crowding()).saturating_sub(crowding);
            drawbacks.strangers = (drawbacks.strangers + 1).saturating_sub(distance);
            drawbacks == Drawbacks::default()
        })
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn least_crowding(&self) -> usize {
        self.least_crowding
    }

    pub fn racks<'a>(&'a self, backups: &[BackupId], map: &'a ClusterMap) -> Racks<'a> {
        Racks::of(&self.me.profile, backups, map)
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
        let with = |this: &Self, one| this.racks(&[others, &[one]].concat(), turn.map).crowding();
        let crowding = with(self, BackupId::of(member));
        crowding > self.least_crowding
            && (self.choose(others, Use::Other, turn))
                .is_some_and(|(rival, it)| !it.is_rack_unreached && with(self, rival) < crowding)
    }

    pub fn note_disk_low(&mut self, backup: BackupId, turn: &Turn) {
        let is_news = !self.disk_low.contains(&backup.incarnation);
        let have_ended = self.disk_low.expire(turn.now);
        self.disk_low
            .penalize(backup.incarnation, turn.now, self.timing.avoid_full_disk());
        if is_news || have_ended {
            self.follow_map(turn);
        }
    }

    pub fn note_last_room(&mut self, member: &Member, segments: u64, turn: &Turn) {
        let until = turn.now + self.timing.avoid_full_disk();
        self.last_room.insert(member.id, (segments, until));
        if !member.is_disk_low {
            self.note_disk_low(BackupId::of(member), turn);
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
            self.follow_map(turn);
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

    pub fn note_no_room(&mut self, backup: BackupId, need: Need, now: Time) {
        (self.no_room).penalize((backup.incarnation, need), now, self.timing.avoid_failed());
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
        if self.have_all_disks_failed {
            return self.for_lease_alone(turn);
        }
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
        let mut chosen = self.choose_all(keep, (u32::MAX, preferred), turn);
        // They may have no room for a head's file, which only one that takes writes needs.
        if !self.has_room() {
            chosen.truncate(COPIES - 1);
        }
        chosen
    }

    /// Backups for a head that takes no writes, which need no disks (rule: lease-without-writes).
    fn for_lease_alone(&mut self, turn: &Turn) -> Vec<BackupId> {
        let mut members = Vec::from_iter(turn.map.up().filter(|it| !it.sheds_replicas()));
        self.rng.shuffle(&mut members);
        members.sort_by_key(|it| self.failed.strikes(&BackupId::of(it), turn.now));
        let mut machines = BTreeSet::from([&self.me.profile.machine]);
        members.retain(|it| machines.insert(&it.profile.machine));
        let chosen = members.into_iter().take(COPIES - 1);
        chosen.map(BackupId::of).collect()
    }

    /// As many spares as a head with these backups can have (rule: any-three-jurors).
    pub fn spares(
        &mut self,
        backups: &[BackupId],
        preferred: &[BackupId],
        turn: &Turn,
    ) -> Vec<BackupId> {
        let mut jury = backups.to_vec();
        while (COPIES..COPIES + self.spares_max).contains(&jury.len())
            && let Some((spare, _)) = self.choose(&jury, Use::Spare { preferred }, turn)
        {
            jury.push(spare);
        }
        jury.split_off(backups.len())
    }

    /// One more backup for a segment that has these.
    pub fn another(&mut self, others: &[BackupId], need: Need, turn: &Turn) -> Option<BackupId> {
        self.choose(others, Use::Copy(need), turn)
            .map(|(backup, _)| backup)
    }

    /// Whether there is another machine than these, against which nothing is known.
    pub fn has_spare(&mut self, others: impl Iterator<Item = BackupId>, turn: &Turn) -> bool {
        let found = self.choose(&others.collect::<Vec<_>>(), Use::Other, turn);
        found.is_some_and(|(_, drawbacks)| !drawbacks.is_slow)
    }

    /// Another machine than these, even if it has lately failed this master.
    pub fn any_other(&mut self, others: &[BackupId], turn: &Turn) -> Option<BackupId> {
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
            _ => !member.sheds_replicas(),
        };
        *machine != self.me.profile.machine
            && is_wanted
            && !member.is_disk_failed
            && !others.iter().any(shares_machine)
    }

    fn meets(&self, standard: Standard, member: &Member) -> bool {
        let has_room = !member.is_disk_low && !self.disk_low.contains(&member.log);
        match standard {
            _ if member.is_disk_failed => false,
            Standard::Staying => member.is_in_service() && has_room,
            Standard::HasRoom => !member.sheds_replicas() && has_room,
            Standard::Any => !member.sheds_replicas(),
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
    ///
    /// Some nodes are in more homes than others. So where homes are used, two are drawn, and the one
    /// that has fewer of this log's segments is taken.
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
            Use::Other | Use::Copy(_) | Use::Homing => (0, &[][..]),
        };
        let is_spare = matches!(purpose, Use::Spare { .. });
        let is_copy = matches!(purpose, Use::Other | Use::Copy(_) | Use::Homing);
        let is_fit = |it: &BackupId| it.is_alive(turn.map) && self.is_still_eligible(*it);
        let mut first = nodes_of(&Vec::from_iter(preferred.iter().copied().filter(is_fit)));
        let preferred = first.len();
        // The spares are to be the next head's backups, so they need a home only with each other.
        let mates = nodes_of(&others[if is_spare { COPIES } else { 0 }..]);
        let partners = self.homes.partners(&mates).into_iter();
        first.extend(partners.filter(|it| {
            (turn.map.members.get(it)).is_some_and(|member| is_fit(&BackupId::of(member)))
        }));
        self.rng.shuffle(&mut first[preferred..]);
        let rest = match purpose {
            Use::Homing => 0,
            _ => self.candidates.len(),
        };
        let racks = Racks::of(&self.me.profile, others, turn.map);
        let unreached = self.unreached.names(turn.map, turn.now);
        let (mut best, mut wants_rival) = (None::<(BackupId, Drawbacks)>, false);
        // A shuffle that stops at the first that has no drawback.
        for place in 0..first.len() + rest {
            let is_perfect = best.is_some_and(|(_, it)| it == Drawbacks::default());
            let will_do = is_spare
                && self.has_homes()
                && place >= SPARES_DRAWN_MAX
                && best
                    .is_some_and(|(_, it)| Drawbacks { crowding: 0, ..it } == Drawbacks::default());
            if is_perfect && (!wants_rival || place == first.len()) || will_do {
                break;
            }
            let node = first.get(place).copied().unwrap_or_else(|| {
                let dealt = place - first.len();
                let pick = self.rng.usize(dealt..self.candidates.len());
                self.candidates.swap(dealt, pick);
                self.candidates[dealt]
            });
            let member = &turn.map.members[&node];
            let (backup, site) = (BackupId::of(member), member.profile.site());
            let counted = match Mutant::IgnoreRacks.is_on() {
                true => Site::default(),
                false => site,
            };
            let strangers = self.homes.strangers(node, &mates);
            let crowding = match is_spare {
                true => racks.added_by_spare(counted),
                // A home is spread as widely as can be, in whatever order its members are chosen.
                false if strangers == 0 && self.has_homes() => Some(0),
                false => Some(racks.added_by(counted)),
            };
            let Some(crowding) = crowding else { continue };
            let is_there = |&(domain, name): &(Domain, &str)| site.name(domain) == Some(name);
            let drawbacks = Drawbacks {
                is_failed_spare: is_spare && self.failed.is_avoided(&backup, turn.now),
                is_rack_unreached: unreached.iter().any(is_there),
                crowding,
                is_too_full: !is_copy && self.is_too_full(backup, turn.now),
                is_slow: self.slow.is_avoided(&member.profile.machine, turn.now),
                fullness: (self.last_room.get(&node))
                    .filter(|it| {
                        matches!(purpose, Use::Copy(_)) && !self.has_room() && turn.now < it.1
                    })
                    .map_or(0, |it| u64::MAX - it.0),
                strangers: if place < preferred { 0 } else { strangers },
            };
            let is_better = best.is_none_or(|(_, best)| drawbacks < best);
            let rival = best.filter(|&(_, best)| wants_rival && drawbacks == best);
            if (is_better || rival.is_some())
                && self.failed.strikes(&backup, turn.now) <= strikes_max
                && !matches!(purpose, Use::Copy(it) if self.no_room.is_avoided(&(member.log, it), turn.now))
                && self.may_join(turn.map, member, others)
            {
                let segments = |node| self.homes.load(node, &mates);
                if rival.is_none_or(|(rival, _)| segments(node) < segments(rival.node)) {
                    best = Some((backup, drawbacks));
                }
                wants_rival = is_better && place >= preferred && self.has_homes();
            }
        }
        best
    }
}

/// The members among which there are copysets.
fn storers(map: &ClusterMap) -> impl Iterator<Item = &Member> {
    let are_used = copysets::are_used(map.members.values());
    map.up().filter(move |it| are_used && it.keeps_replicas())
}

fn nodes_of(backups: &[BackupId]) -> Vec<NodeId> {
    backups.iter().map(|it| it.node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::FeatureLevels;
    use scatterback_protocol::machine::Outbox;
    use scatterback_protocol::map::Profile;

    type Layout = fn(u32) -> Option<String>;

    fn cluster(nodes: u32, rack_of: Layout) -> ClusterMap {
        let mut map = ClusterMap::default();
        map.feature_level = FeatureLevels::OF_THIS_BUILD.highest;
        for id in 1..=nodes {
            let addr = ([127, 0, 0, 1], id as u16).into();
            let member = Member {
                id: NodeId(id),
                profile: Profile {
                    name: id.to_string(),
                    machine: format!("m{id}"),
                    peer_addr: addr,
                    client_addr: addr,
                    memory_bytes: 0,
                    boot_id: None,
                    stamp: None,
                    starts_empty: false,
                    feature_levels: FeatureLevels::OF_THIS_BUILD,
                    rack: rack_of(id),
                },
                nonce: 0,
                log: LogId(id.into()),
                up: true,
                duty: scatterback_protocol::map::Duty::Full,
                is_disk_low: false,
                is_disk_failed: false,
                trust: Default::default(),
                is_drained: false,
                is_needed: false,
                load_time: None,
                provenance: Default::default(),
            };
            map.members.insert(member.id, member);
        }
        map
    }

    /// The backups of so many heads in a row, of each of six masters.
    fn heads(map: &ClusterMap, count: usize) -> Vec<BTreeSet<NodeId>> {
        let (out, mut all) = (&mut Outbox::default(), Vec::new());
        let turn = &Turn {
            now: Time(1),
            map,
            out,
        };
        for me in map.up().take(6) {
            let rng = fastrand::Rng::with_seed(me.log.0);
            let mut placement = Placement::new(me, Timing::default(), SPARES_MAX, rng);
            placement.follow_map(turn);
            placement.renew_homes(turn);
            let mut spares = Vec::new();
            for _ in 0..count {
                let backups = placement.for_head((&[], &spares), false, turn);
                spares = placement.spares(&backups, &spares, turn);
                assert_eq!(
                    placement.racks(&backups, map).crowding(),
                    placement.least_crowding()
                );
                placement.note_segment(&backups);
                all.push(nodes_of(&backups).into_iter().collect());
            }
        }
        all
    }

    /// Four lost disks of 400 then lose data less than once in 500 times.
    #[test]
    fn all_masters_use_the_same_few_triples_and_fill_all_disks_alike() {
        let layouts: [Layout; 6] = [
            |_| None,
            |id| Some(format!("r{}", id % 2)),
            |id| Some(format!("r{}", id % 3)),
            |id| Some(format!("r{}", id % 6)),
            |id| Some(format!("r{}", id % 20)),
            |id| Some(format!("z{}/r{}", id % 3, id % 6)),
        ];
        for layout in layouts {
            let heads = heads(&cluster(400, layout), 2000);
            let mut replicas = BTreeMap::<NodeId, usize>::new();
            (heads.iter().flatten()).for_each(|&it| *replicas.entry(it).or_default() += 1);
            assert!(BTreeSet::from_iter(&heads).len() <= 400 * copysets::RINGS);
            let (mean, counts) = (heads.len() * COPIES / 400, replicas.values());
            assert!(counts.len() == 400 && counts.max().is_some_and(|&most| most < mean * 3 / 2));
        }
    }
}
