//! New owners for *orphans*: tenures whose master is dead.

use crate::Turn;
use crate::active::Active;
use crate::partition::{Candidate, divide};
use crate::state::{Change, State};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Duty, MapChange, Member, Source, Tenure};
use scatterback_protocol::segment::Size;
use scatterback_protocol::{LogId, NodeId, Slot, SlotRange, TenureId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// In an outage, how long after the last node returned the others are still waited for.
const HEARTBEATS_OF_OUTAGE: u32 = 6;
const ORPHANED_LOGS_PER_TURN_MAX: usize = 16;

#[derive(Default)]
pub struct Assigner {
    /// The dead logs that have orphans, and since when.
    orphaned: BTreeMap<LogId, Time>,
    /// Most of the cluster went down together, and is probably starting again. Its slots must not all
    /// land on the first few nodes to return, so each node waits for its own.
    outage_until: Option<Time>,
    last_join: Time,
    /// Memory that recovery masters have been asked for, and may not have counted yet.
    promised: BTreeMap<TenureId, (NodeId, u64)>,
}

impl Assigner {
    pub fn follow_map(&mut self, draft: &State, turn: &Turn) {
        let logs: BTreeSet<LogId> = draft
            .map
            .tenures()
            .filter(|tenure| draft.map.owner(tenure).is_none())
            .map(|tenure| tenure.log)
            .collect();
        self.orphaned =
            logs.into_iter().map(|log| (log, self.orphaned.get(&log).copied().unwrap_or(turn.now))).collect();
        if self.orphaned.is_empty() && self.outage_until.is_some_and(|until| turn.now >= until) {
            self.outage_until = None;
        }
    }

    pub fn nodes_are_returning(&self, turn: &Turn) -> bool {
        self.outage_until.is_some_and(|until| turn.now < until)
            && turn.now < self.last_join + turn.config.timing.heartbeat()
    }

    pub fn note_join(&mut self, turn: &Turn) {
        self.last_join = turn.now;
        if let Some(until) = self.outage_until.as_mut().filter(|until| turn.now < **until) {
            *until = turn.now + turn.config.timing.heartbeat() * HEARTBEATS_OF_OUTAGE;
        }
    }

    pub fn release(&mut self, tenure: TenureId) {
        self.promised.remove(&tenure);
    }
}

impl Active {
    pub fn assign_orphans(&mut self, is_tick: bool, turn: &mut Turn) {
        if self.assigner.orphaned.is_empty() {
            return;
        }
        // With many orphans this is too much work for every turn.
        if self.assigner.orphaned.len() > ORPHANED_LOGS_PER_TURN_MAX && !is_tick {
            return;
        }
        let is_outage = self.is_outage(turn);
        for (log, since) in self.assigner.orphaned.clone() {
            // The sizes come with the log's end. Without it the slots still need an owner, to say why
            // they are unavailable.
            let knows_sizes = self.recoveries.get(&log).is_none_or(|recovery| recovery.has_digest());
            let is_ready = knows_sizes || is_tick && turn.now >= since + turn.config.timing.failure_timeout;
            if !is_ready || self.ledger.committed.live_log(log).is_some() {
                continue;
            }
            if is_outage && !self.detector.is_responsive(self.ledger.draft.logs[&log].node) {
                continue;
            }
            let candidates = self.candidates(log, is_outage, turn);
            if !candidates.is_empty() {
                self.assign(log, candidates);
                self.assigner.orphaned.remove(&log);
            }
        }
    }

    fn is_outage(&mut self, turn: &Turn) -> bool {
        let draft = &self.ledger.draft;
        let bereft: BTreeSet<NodeId> =
            self.assigner.orphaned.keys().filter_map(|log| Some(draft.logs.get(log)?.node)).collect();
        let others = draft.map.up().filter(|member| !bereft.contains(&member.id));
        let balance: isize =
            others.map(|member| if self.detector.is_in_doubt(member.id) { -1 } else { 1 }).sum();
        if self.assigner.outage_until.is_none() && balance < bereft.len() as isize {
            Mark::Outage.hit();
            self.assigner.outage_until =
                Some(turn.now + turn.config.timing.heartbeat() * HEARTBEATS_OF_OUTAGE);
        }
        self.assigner.outage_until.is_some_and(|until| turn.now < until)
    }

    fn candidates(&self, log: LogId, is_outage: bool, turn: &mut Turn) -> Vec<Candidate> {
        let draft = &self.ledger.draft;
        let dead = &draft.map.members[&draft.logs[&log].node];
        let is_fit = |node: NodeId, log| {
            self.detector.is_responsive(node) && self.ledger.committed.map.alive(node, log).is_some()
        };
        let mut fit: Vec<_> = draft
            .map
            .up()
            .filter(|member| is_fit(member.id, member.log) && (!is_outage || member.id == dead.id))
            .collect();
        // A master that is lending these slots still has them under their old tenure.
        let sources =
            || draft.map.tenures().filter(|tenure| tenure.log == log).flat_map(|tenure| &tenure.sources);
        let lenders: BTreeSet<LogId> = sources().map(|source| source.log).collect();
        fit.retain(|member| !lenders.contains(&member.log));
        // The dead node's neighbours may be just as dead, and not be missed yet.
        let is_doubtful = |member: &&Member| {
            member.profile.machine == dead.profile.machine && !dead.up
                || member.duty != Duty::Full
                || self.cut_off.is_suspected(member.id)
        };
        if !fit.iter().all(is_doubtful) {
            fit.retain(|member| !is_doubtful(member));
        }
        turn.rng.shuffle(&mut fit);
        let mut promised: BTreeMap<NodeId, u64> = BTreeMap::new();
        self.assigner
            .promised
            .values()
            .for_each(|&(node, bytes)| *promised.entry(node).or_default() += bytes);
        let free_bytes = |node| {
            self.detector
                .health(node)
                .map_or(0, |health| health.free_bytes())
                .saturating_sub(promised.get(&node).copied().unwrap_or(0))
        };
        fit.into_iter()
            .map(|member| Candidate { node: member.id, free_bytes: free_bytes(member.id) })
            .collect()
    }

    fn assign(&mut self, log: LogId, candidates: Vec<Candidate>) {
        let orphans: Vec<Tenure> =
            self.ledger.draft.map.tenures().filter(|tenure| tenure.log == log).cloned().collect();
        let slots: Vec<(&Tenure, Slot)> =
            orphans.iter().flat_map(|tenure| tenure.slots.iter().map(move |slot| (tenure, slot))).collect();
        let sizes: Vec<Size> = slots.iter().map(|&(tenure, slot)| self.size_of(tenure, slot)).collect();
        let has_entries = self.ledger.draft.logs[&log].floor.0 > 0;
        orphans.iter().for_each(|tenure| self.assigner.release(tenure.id));

        for (run, node) in divide(&sizes, candidates) {
            let batch = self.ledger.draft.last_tenure.next();
            let mut sizes = sizes[run.clone()].iter();
            for stretch in slots[run].chunk_by(|(one, _), (other, _)| one.slots == other.slots) {
                let ((old, first), (_, last)) = (stretch[0], stretch[stretch.len() - 1]);
                // Rule 12: a new tenure, whose entries cannot be mistaken for those of an earlier one.
                let id = self.ledger.draft.last_tenure.next();
                let inherited = old.sources.iter().copied().filter(|_| !Mutant::ForgetEarlierSources.is_on());
                let sources =
                    inherited.chain(has_entries.then_some(Source { log, tenure: old.batch })).collect();
                let tenure = Tenure {
                    id,
                    batch,
                    slots: SlotRange { first, last },
                    node,
                    log: self.ledger.draft.map.members[&node].log,
                    sources,
                };
                if !tenure.sources.is_empty() {
                    self.assigner
                        .promised
                        .insert(id, (node, sizes.by_ref().take(stretch.len()).map(|size| size.bytes).sum()));
                }
                self.ledger.propose(Change::Map(MapChange::Tenure(tenure)));
            }
        }
    }

    /// A log and its sources mostly hold the same keys, so the largest of them is the best guess.
    fn size_of(&self, tenure: &Tenure, slot: Slot) -> Size {
        let logs = tenure.sources.iter().map(|source| source.log).chain([tenure.log]);
        logs.filter_map(|log| self.recoveries.get(&log)?.size_of(slot))
            .max_by_key(|size| size.bytes)
            .unwrap_or_default()
    }
}
