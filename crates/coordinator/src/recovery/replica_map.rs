//! Sealing a dead log on every backup, and keeping track of what each holds of it.
//!
//! The proof of its end needs only its last head's jurors, and standing heirs need only that end. So a log with a will is
//! first sealed only in that *circle*, which then widens in slices. A proof never rests on who has not answered, so
//! this is no different from the others being slow (rule: proof-of-end).
//!
//! The circle's answers are *short*: they list only the last heads. Until whole ones have replaced them all, a proof sees
//! nothing older, so it cannot take what they leave out for something that their backups lack.

use crate::Turn;
use crate::publisher::SLICE;
use crate::view::View;
use scatterback_probes::Mutant;
use scatterback_protocol::map::Member;
use scatterback_protocol::map::provenance::Provenance;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::segment::{Inventory, Replica, ReplicaState, Seat, SegmentInfo};
use scatterback_protocol::stamp::LastWord;
use scatterback_protocol::{Addr, LogId, NodeId, SegmentId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Among many nodes some are always late. They are not awaited once so many have answered for each.
const ANSWERS_PER_STRAGGLER: usize = 7;

pub struct ReplicaMap {
    log: LogId,
    answers: BTreeMap<NodeId, Answer>,
    /// The backups that list each segment.
    index: BTreeSet<(SegmentId, NodeId)>,
    /// The incarnations that have been asked and have not answered, and when to ask again.
    unanswered: BTreeMap<LogId, (Addr, Time)>,
    /// Changes whenever the answers do.
    revision: u64,
    /// When the first seals were sent, and later when the circle had widened to all.
    began: Time,
    /// None once all backups are asked.
    circle: Option<Circle>,
    /// The backups whose answers are short, and the lowest segment that each lists.
    short: BTreeMap<NodeId, SegmentId>,
}

struct Circle {
    first: BTreeSet<NodeId>,
    /// Until it widens, its answers may begin here.
    lowest: Option<SegmentId>,
    /// All nodes below this one are asked too.
    widened_to: NodeId,
}

/// What one backup said after it had sealed the log.
pub struct Answer {
    pub node: NodeId,
    pub incarnation: LogId,
    pub addr: Addr,
    /// No lease that it granted lasts longer.
    pub lease_until: Time,
    pub came: Time,
    last_word: Option<LastWord>,
    pub seats: Vec<Seat>,
    pub disk_since: Option<LogId>,
    /// Read it through [`Answer::has_stayed_since`] and [`Answer::returned_as`].
    provenance: Provenance,
    pub lacks_notes: bool,
    pub process_since: Option<LogId>,
    /// Its replicas do not count as copies, and are read only if there is no other.
    pub is_disk_failed: bool,
    stamp: u64,
    replicas: Vec<Replica>,
    directories: Vec<Replica>,
    /// Whether its own replica of a head begins with these bytes, as far as that is known.
    prefixes: Vec<(SegmentInfo, bool)>,
}

impl Answer {
    /// None until that has been checked.
    pub fn begins_with(&self, prefix: SegmentInfo) -> Option<bool> {
        if Mutant::SkipPrefixCheck.is_on() {
            return Some(true);
        }
        let found = self.prefixes.iter().find(|(it, _)| *it == prefix);
        found.map(|&(_, matches)| matches)
    }

    /// Whether its node has been on this machine and in this folder since an incarnation that is old enough.
    /// All later ones but this have then ended (rule: copies-are-not-originals).
    pub fn has_stayed_since(&self, is_old: impl FnOnce(LogId) -> bool) -> bool {
        self.provenance.moved_as.is_none_or(is_old) || Mutant::ImageFences.is_on()
    }

    /// If its disk had been replaced by another, the incarnation that brought it back. It cannot show what
    /// was opened before that (rule: copies-are-not-originals).
    pub fn returned_as(&self) -> Option<LogId> {
        (self.provenance.returned_as).filter(|_| !Mutant::ReturnedDiskTestifies.is_on())
    }

    pub fn holds_any(&self) -> bool {
        !(self.replicas.is_empty() && self.seats.is_empty() && self.directories.is_empty())
    }
}

impl ReplicaMap {
    pub fn new(
        log: LogId,
        began: Time,
        first: Option<(BTreeSet<NodeId>, Option<SegmentId>)>,
    ) -> ReplicaMap {
        ReplicaMap {
            log,
            answers: BTreeMap::new(),
            index: BTreeSet::new(),
            unanswered: BTreeMap::new(),
            revision: 0,
            began,
            short: BTreeMap::new(),
            circle: first.map(|(first, lowest)| Circle {
                first,
                lowest,
                widened_to: NodeId(0),
            }),
        }
    }

    /// None while some backups have not been asked.
    pub fn all_asked_at(&self) -> Option<Time> {
        self.circle.is_none().then_some(self.began)
    }

    /// Whether every backup has had so long to answer.
    pub fn has_waited(&self, time: Duration, now: Time) -> bool {
        self.all_asked_at().is_some_and(|it| now >= it + time)
    }

    pub fn is_widening(&self) -> bool {
        (self.circle.as_ref()).is_some_and(|it| it.widened_to > NodeId(0))
    }

    pub fn asks(&self, node: NodeId) -> bool {
        let circle = self.circle.as_ref();
        circle.is_none_or(|it| node < it.widened_to || it.first.contains(&node))
    }

    /// Asks a slice of the backups that are outside the circle.
    pub fn widen(&mut self, view: View, turn: &mut Turn) {
        let Some(circle) = &mut self.circle else {
            return;
        };
        // Those that still owe a short answer are asked anew too.
        if circle.lowest.take().is_some() {
            self.unanswered.clear();
        }
        let mut later = view.state.map.members.range(circle.widened_to..);
        match later.nth(SLICE) {
            Some((&node, _)) => circle.widened_to = node,
            None => (self.circle, self.began) = (None, turn.now),
        }
        self.follow_map(view, turn);
    }

    pub fn log(&self) -> LogId {
        self.log
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn prefix_checked(&mut self, incarnation: LogId, prefix: SegmentInfo, matches: bool) {
        let mut answers = self.answers.values_mut();
        if let Some(answer) = answers.find(|it| it.incarnation == incarnation)
            && answer.begins_with(prefix).is_none()
        {
            answer.prefixes.push((prefix, matches));
        }
    }

    /// The last that any backup has heard of the master's clock (rule: no-late-writes).
    pub fn last_word(&self, now: Time) -> Option<LastWord> {
        LastWord::best(self.answers().filter_map(|answer| {
            let word = answer.last_word?;
            let ago = word.ago.saturating_add(now - answer.came);
            Some(LastWord { ago, ..word })
        }))
    }

    pub fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.answers.values()
    }

    pub fn answer(&self, node: NodeId) -> Option<&Answer> {
        self.answers.get(&node)
    }

    pub fn unanswered(&self) -> impl Iterator<Item = Addr> {
        self.unanswered.values().map(|&(addr, _)| addr)
    }

    pub fn unanswered_count(&self) -> usize {
        self.unanswered.len()
    }

    /// Nodes that are in doubt are not expected to answer. All others of a circle are.
    pub fn has_nearly_all_answers(&self, view: View) -> bool {
        let silent = self
            .unanswered
            .keys()
            .filter_map(|&it| view.state.live_log(it));
        let mut expected = silent.filter(|it| !view.detector.is_in_doubt(it.node));
        let stragglers = match self.circle {
            Some(_) => 0,
            None => self.answers.len() / ANSWERS_PER_STRAGGLER,
        };
        expected.nth(stragglers).is_none()
    }

    /// Whether this would be its backup's first answer to the seal.
    pub fn awaits(&self, inventory: &Inventory) -> bool {
        inventory.sealed.is_some() && self.unanswered.contains_key(&inventory.incarnation)
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node)
    }

    pub fn has_whole_answer(&self, node: NodeId) -> bool {
        self.has_answered(node) && !self.short.contains_key(&node)
    }

    /// Returns whether there were any. Their backups then count as silent.
    pub fn drop_short_answers(&mut self) -> bool {
        let short = std::mem::take(&mut self.short);
        short.keys().for_each(|&node| self.remove(node));
        !short.is_empty()
    }

    fn lowest_asked(&self) -> Option<SegmentId> {
        self.circle.as_ref()?.lowest
    }

    fn is_answer_enough(&self, node: NodeId) -> bool {
        self.has_answered(node) && self.short.get(&node).copied() <= self.lowest_asked()
    }

    /// What is listed of the segments that no answer leaves out, the highest first.
    pub fn replicas(&self) -> impl Iterator<Item = (&Answer, &Replica)> {
        let before = |&id: &SegmentId| Some(self.index.range(..(id, NodeId(0))).next_back()?.0);
        let ids = std::iter::successors(self.index.last().map(|it| it.0), before);
        let lowest = self.short.values().max().copied();
        let ids = ids.take_while(move |&it| Some(it) >= lowest);
        ids.flat_map(|id| self.replicas_of(id))
    }

    pub fn replicas_of(&self, id: SegmentId) -> impl Iterator<Item = (&Answer, &Replica)> {
        self.index
            .range((id, NodeId(0))..)
            .take_while(move |it| it.0 == id)
            .flat_map(move |(_, node)| {
                let answer = &self.answers[node];
                let first = answer
                    .replicas
                    .partition_point(|replica| replica.segment.id < id);
                answer.replicas[first..]
                    .iter()
                    .take_while(move |replica| replica.segment.id == id)
                    .map(move |replica| (answer, replica))
            })
    }

    /// The replicas that match this length and checksum (rule: digest-defines-log).
    pub fn holders(&self, segment: SegmentInfo) -> impl Iterator<Item = (&Answer, &Replica)> {
        self.replicas_of(segment.id)
            .filter(move |(_, replica)| replica.covers(&segment))
    }

    /// Who keeps each segment's key directory.
    pub fn keepers(&self) -> BTreeMap<SegmentId, Addr> {
        let kept = self.answers().flat_map(|answer| {
            let sound = answer
                .directories
                .iter()
                .filter(|it| it.state != ReplicaState::Damaged);
            sound.filter_map(|it| Some((it.segment.id.described()?, answer.addr)))
        });
        kept.collect()
    }

    pub fn has_digest(&self, head: SegmentId) -> bool {
        self.replicas_of(head)
            .any(|(_, replica)| replica.has_digest)
    }

    /// Forgets the backups that have died, and asks those that have joined.
    pub fn follow_map(&mut self, view: View, turn: &mut Turn) {
        let map = &view.state.map;
        let dead = self
            .answers
            .values()
            .filter(|answer| map.alive(answer.node, answer.incarnation).is_none());
        for node in dead.map(|answer| answer.node).collect::<Vec<_>>() {
            self.remove(node);
        }
        for answer in self.answers.values_mut() {
            let is_disk_failed = map.members[&answer.node].is_disk_failed;
            self.revision += u64::from(answer.is_disk_failed != is_disk_failed);
            answer.is_disk_failed = is_disk_failed;
        }
        let asked: Vec<&Member> = match &self.circle {
            Some(Circle {
                first, widened_to, ..
            }) => {
                let first = first
                    .range(widened_to..)
                    .filter_map(|it| map.members.get(it));
                first
                    .chain(map.members.range(..widened_to).map(|it| it.1))
                    .collect()
            }
            None => map.members.values().collect(),
        };
        let unanswered = (asked.into_iter()).filter(|it| it.up && !self.is_answer_enough(it.id));
        let ask = |member: &Member| {
            (
                member.log,
                self.unanswered
                    .get(&member.log)
                    .copied()
                    .unwrap_or((member.profile.peer_addr, turn.now)),
            )
        };
        self.unanswered = unanswered.map(ask).collect();
        self.ask_again(turn);
    }

    /// Repeats the seal to the backups that have not answered, ever less often.
    pub fn ask_again(&mut self, turn: &mut Turn) {
        let timing = turn.config.timing;
        let pause = (turn.now - self.began).clamp(timing.retry(), timing.heartbeat());
        let (log, lowest) = (self.log, self.lowest_asked());
        for (addr, at) in self
            .unanswered
            .values_mut()
            .filter(|(_, at)| turn.now >= *at)
        {
            *at = turn.now + pause;
            turn.out.send(*addr, ToBackup::Seal { log, lowest });
        }
    }

    /// Returns whether the inventory told anything new.
    pub fn take(&mut self, inventory: Inventory, view: View, turn: &Turn) -> bool {
        let Inventory {
            backup: node,
            incarnation,
            stamp,
            mut replicas,
            directories,
            since_lease,
            last_word,
            seats,
            disk_since,
            lacks_notes,
            process_since,
            lowest,
            ..
        } = inventory;
        let (Some(member), Some(lease_left)) =
            (view.state.map.alive(node, incarnation), inventory.sealed)
        else {
            return false;
        };
        if self
            .answers
            .get(&node)
            .is_some_and(|answer| answer.stamp >= stamp)
            || lowest > self.lowest_asked()
            || lowest.is_some() && self.has_whole_answer(node)
        {
            return false;
        }
        self.remove(node);
        self.unanswered.remove(&incarnation);
        self.short.extend(lowest.map(|it| (node, it)));
        replicas.sort_by_key(|replica| replica.segment.id);
        (self.index).extend(replicas.iter().map(|it| (it.segment.id, node)));
        let lease_until = turn.now.back_by(since_lease)
            + lease_left.saturating_add(scatterback_protocol::time::drift(lease_left));
        self.answers.insert(
            node,
            Answer {
                node,
                incarnation,
                addr: member.profile.peer_addr,
                lease_until,
                came: turn.now,
                last_word,
                seats,
                disk_since,
                provenance: member.provenance,
                lacks_notes: lacks_notes == Some(true),
                process_since,
                is_disk_failed: member.is_disk_failed,
                stamp,
                replicas,
                directories,
                prefixes: Vec::new(),
            },
        );
        self.revision += 1;
        true
    }

    /// A backup has made a copy, which its inventories up to `stamp` do not show.
    pub fn add(&mut self, node: NodeId, stamp: u64, replica: Replica) {
        let Some(answer) = self.answers.get_mut(&node) else {
            return;
        };
        self.index.insert((replica.segment.id, node));
        answer.stamp = answer.stamp.max(stamp);
        answer.replicas.insert(
            answer
                .replicas
                .partition_point(|other| other.segment.id < replica.segment.id),
            replica,
        );
        self.revision += 1;
    }

    fn remove(&mut self, node: NodeId) {
        self.short.remove(&node);
        for replica in self
            .answers
            .remove(&node)
            .into_iter()
            .flat_map(|answer| answer.replicas)
        {
            self.index.remove(&(replica.segment.id, node));
            self.revision += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};

    /// It has segment 3, and segment 8 if it is short.
    fn inventory(node: u32, stamp: u64, lowest: Option<SegmentId>) -> Inventory {
        let replica = Replica {
            segment: SegmentInfo {
                id: lowest.unwrap_or(SegmentId(3)),
                ..SegmentInfo::default()
            },
            state: ReplicaState::Closed,
            has_digest: true,
            is_replacement: false,
            is_made_as_copy: false,
        };
        Inventory {
            log: LogId(1),
            backup: NodeId(node),
            incarnation: LogId(node.into()),
            stamp,
            sealed: Some(Duration::ZERO),
            since_lease: Duration::ZERO,
            last_word: None,
            seats: Vec::new(),
            disk_since: None,
            lacks_notes: None,
            process_since: None,
            lowest,
            directories: Vec::new(),
            replicas: vec![replica],
        }
    }

    #[test]
    fn no_proof_sees_a_segment_that_some_answer_leaves_out() {
        let (mut store, mut driver) = (testing::store(4), Driver::new());
        testing::kill(&mut store, 1);
        testing::commit(&mut store);
        let detector = driver.detector(&store, healthy);
        let (view, lowest) = (View::new(&store, &detector), Some(SegmentId(8)));
        let circle = ([2, 3, 4].map(NodeId).into(), lowest);
        let mut map = ReplicaMap::new(LogId(1), driver.now, Some(circle));
        let seen = |map: &ReplicaMap| Vec::from_iter(map.replicas().map(|it| it.1.segment.id.0));
        map.follow_map(view, &mut driver.turn());
        for (node, lowest) in [(2, lowest), (3, lowest), (4, None)] {
            assert!(map.take(inventory(node, 1, lowest), view, &driver.turn()));
        }
        assert!(!map.take(inventory(4, 2, lowest), view, &driver.turn()));
        assert_eq!((seen(&map), map.unanswered_count()), (vec![8, 8], 0));

        map.widen(view, &mut driver.turn());
        assert!(map.take(inventory(2, 2, None), view, &driver.turn()));
        assert_eq!((seen(&map), map.unanswered_count()), (vec![8], 1));
        assert!(map.drop_short_answers());
        assert_eq!(seen(&map), [3, 3]);
        assert!(!map.has_answered(NodeId(3)));
    }
}
