//! Choosing backups: at random, on different machines, and avoiding those that have just let us
//! down.

use crate::Turn;
use scatterback_probes::Mutant;
use scatterback_protocol::map::{ClusterMap, Duty, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, COPIES, LogId, NodeId, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a backup that was slow at a copy is chosen only if there is no other.
const HEARTBEATS_SLOW: u32 = 8;
const HEARTBEATS_DISK_LOW: u32 = 4;
const HEARTBEATS_PENALIZED: u32 = 2;

/// One incarnation of a backup. What it held in an earlier one has to be checked again (rule 15).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupId {
    pub node: NodeId,
    pub incarnation: LogId,
    pub addr: Addr,
}

pub struct Placement {
    machine: String,
    timing: Timing,
    pub rng: fastrand::Rng,
    /// The nodes that are up on other machines, and meet the standard.
    candidates: Vec<NodeId>,
    /// They are on more than one machine.
    has_choice: bool,
    standard: Standard,
    /// Backups that have told this master of a nearly full disk, and until when that is believed.
    /// The map says so too, but later, and not at all without a coordinator.
    disk_low: BTreeMap<LogId, Time>,
    /// Backups that have lately failed this master, by their incarnations.
    penalized: BTreeMap<LogId, Penalize>,
    probe_at: Time,
    /// Backups that work, but slowly, and until when others are preferred.
    slow: BTreeMap<LogId, Time>,
    usual_copy_time: Option<Duration>,
}

/// What is asked of a backup: the most that still leaves three machines to choose from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standard {
    Staying,
    HasRoom,
    Any,
}

struct Penalize {
    backup: BackupId,
    until: Time,
    strikes: u32,
    owes_answer: bool,
}

impl BackupId {
    pub fn of(member: &Member) -> BackupId {
        BackupId {
            node: member.id,
            incarnation: member.log,
            addr: member.profile.peer_addr,
        }
    }

    pub fn is_alive(self, map: &ClusterMap) -> bool {
        map.alive(self.node, self.incarnation).is_some()
    }

    /// A draining backup's replicas are made again as if they were lost, and freed when that is
    /// done.
    pub fn keeps_replicas(self, map: &ClusterMap) -> bool {
        map.alive(self.node, self.incarnation)
            .is_some_and(|member| member.duty != Duty::Draining)
    }
}

impl Placement {
    pub fn new(me: &Member, timing: Timing, rng: fastrand::Rng) -> Placement {
        let machine = me.profile.machine.clone();
        Placement {
            machine,
            timing,
            rng,
            candidates: Vec::new(),
            has_choice: false,
            standard: Standard::Staying,
            disk_low: BTreeMap::new(),
            penalized: BTreeMap::new(),
            probe_at: Time(0),
            slow: BTreeMap::new(),
            usual_copy_time: None,
        }
    }

    pub fn follow_map(&mut self, map: &ClusterMap) {
        let others = || {
            map.up()
                .filter(|member| member.profile.machine != self.machine)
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
        let mut machines = self
            .candidates
            .iter()
            .map(|node| &map.members[node].profile.machine);
        self.has_choice = machines
            .next()
            .is_some_and(|first| machines.any(|other| other != first));
    }

    pub fn note_disk_low(&mut self, backup: BackupId, turn: &Turn) {
        if self
            .disk_low
            .insert(
                backup.incarnation,
                turn.now + self.timing.heartbeat() * HEARTBEATS_DISK_LOW,
            )
            .is_none()
        {
            self.follow_map(turn.map);
        }
    }

    pub fn forget_disk_low(&mut self, turn: &Turn) {
        if self
            .disk_low
            .extract_if(.., |_, until| turn.now >= *until)
            .count()
            > 0
        {
            self.follow_map(turn.map);
        }
    }

    /// Whether three other machines have disks that are not nearly full.
    pub fn has_room(&self) -> bool {
        self.standard != Standard::Any
    }

    /// Whether the map itself explains a head with so few backups, rather than the network.
    pub fn can_expect_no_more_than(&self, backups: usize) -> bool {
        !self.has_room() && (backups > 1 || !self.has_choice)
    }

    /// False once it is leaving or low on disk, and can be done without.
    pub fn is_still_eligible(&self, backup: BackupId, map: &ClusterMap) -> bool {
        map.members
            .get(&backup.node)
            .is_some_and(|member| self.meets(self.standard, member))
    }

    pub fn penalize(&mut self, backup: BackupId, now: Time) {
        self.penalized.retain(|_, penalize| now < penalize.until);
        let strikes = self
            .penalized
            .get(&backup.incarnation)
            .map_or(0, |penalize| penalize.strikes)
            + 1;
        let until = now + self.timing.heartbeat() * HEARTBEATS_PENALIZED;
        self.penalized.insert(
            backup.incarnation,
            Penalize {
                backup,
                until,
                strikes,
                owes_answer: false,
            },
        );
    }

    /// For a master that lacks backups. Trying a silent one with a head would cost it its lease, so
    /// those stay penalized until they answer a probe.
    pub fn probe_on_penalized(&mut self, turn: &mut Turn) {
        if turn.now < self.probe_at {
            return;
        }
        self.probe_at = turn.now + self.timing.silence();
        for penalize in self
            .penalized
            .values_mut()
            .filter(|penalize| turn.now < penalize.until && penalize.backup.is_alive(turn.map))
        {
            if std::mem::replace(&mut penalize.owes_answer, true) {
                penalize.until = penalize.until.max(turn.now + self.timing.heartbeat());
            }
            turn.out.send(penalize.backup.addr, ToNode::Probe);
        }
    }

    pub fn probe_answered(&mut self, incarnation: LogId) {
        self.penalized
            .entry(incarnation)
            .and_modify(|penalize| penalize.owes_answer = false);
    }

    pub fn note_copy(&mut self, took: Duration) {
        self.usual_copy_time = Some(
            self.usual_copy_time
                .map_or(took, |usual| (usual * 7 + took) / 8),
        );
    }

    /// Whether a copy that has taken this long should go to another backup. An equal share of the
    /// copies would let one slow disk decide when there are three of everything again.
    pub fn should_replace(
        &mut self,
        backup: BackupId,
        took: Duration,
        others: &[BackupId],
        turn: &Turn,
    ) -> bool {
        if self
            .usual_copy_time
            .is_none_or(|usual| took < usual * 4 + self.timing.failure_timeout)
        {
            return false;
        }
        self.slow.retain(|_, until| turn.now < *until);
        self.slow.insert(
            backup.incarnation,
            turn.now + self.timing.heartbeat() * HEARTBEATS_SLOW,
        );
        self.another(turn.map, turn.now, others)
            .is_some_and(|other| !self.slow.contains_key(&other.incarnation))
    }

    /// Three backups if at all possible. With fewer, the head takes no writes (rule 9).
    pub fn for_head(&mut self, map: &ClusterMap, now: Time, one_will_do: bool) -> Vec<BackupId> {
        // In a small cluster a backup gets a second chance. After that a few that work are better
        // than three that do not, since they keep reads going.
        for (strikes_max, enough) in [(0, COPIES), (1, if one_will_do { 1 } else { COPIES - 1 })] {
            let chosen = self.choose_all(map, now, strikes_max);
            if chosen.len() >= enough {
                return chosen;
            }
        }
        self.choose_all(map, now, u32::MAX)
    }

    /// One more backup for a segment that has these.
    pub fn another(
        &mut self,
        map: &ClusterMap,
        now: Time,
        others: &[BackupId],
    ) -> Option<BackupId> {
        self.choose(map, now, others, 0)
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
        let duty_max = if self.standard == Standard::Staying {
            Duty::Full
        } else {
            Duty::Leaving
        };
        *machine != self.machine && member.duty <= duty_max && !others.iter().any(shares_machine)
    }

    fn meets(&self, standard: Standard, member: &Member) -> bool {
        let has_room = !member.is_disk_low && !self.disk_low.contains_key(&member.log);
        match standard {
            Standard::Staying => member.duty == Duty::Full && has_room,
            Standard::HasRoom => member.duty != Duty::Draining && has_room,
            Standard::Any => member.duty != Duty::Draining,
        }
    }

    fn choose_all(&mut self, map: &ClusterMap, now: Time, strikes_max: u32) -> Vec<BackupId> {
        let mut chosen = Vec::new();
        while chosen.len() < COPIES
            && let Some(backup) = self.choose(map, now, &chosen, strikes_max)
        {
            chosen.push(backup);
        }
        chosen
    }

    fn choose(
        &mut self,
        map: &ClusterMap,
        now: Time,
        others: &[BackupId],
        strikes_max: u32,
    ) -> Option<BackupId> {
        let mut second_best = None;
        // A shuffle that stops at the first that will do.
        for dealt in 0..self.candidates.len() {
            let pick = self.rng.usize(dealt..self.candidates.len());
            self.candidates.swap(dealt, pick);
            let member = &map.members[&self.candidates[dealt]];
            let strikes = self
                .penalized
                .get(&member.log)
                .filter(|penalize| now < penalize.until)
                .map_or(0, |penalize| penalize.strikes);
            if strikes <= strikes_max && self.may_join(map, member, others) {
                if self.slow.get(&member.log).is_none_or(|&until| now >= until) {
                    return Some(BackupId::of(member));
                }
                second_best.get_or_insert(BackupId::of(member));
            }
        }
        second_best
    }
}
