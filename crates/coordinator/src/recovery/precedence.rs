//! Chooses the dead log whose heirs may use the last room on the disks (rule: one-log-can-be-freed).
//!
//! It is the one that frees the most for what has to be copied. That only grows as its heirs finish, so the next
//! coordinator is likely to choose the same. A log is passed over once it seems that it cannot be finished.

use super::{Recovery, dependents};
use crate::Turn;
use crate::store::State;
use scatterback_probes::Mutant;
use scatterback_protocol::map::Assignment;
use scatterback_protocol::{FeatureLevel, LogId, Retry, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Precedence {
    first: Option<LogId>,
    /// Since when each log has had slots that are not replayed.
    unready_since: BTreeMap<LogId, Time>,
    review: Retry,
}

type Running = BTreeMap<LogId, Recovery>;

impl Precedence {
    /// None while no disk is nearly full, and while the sizes of the logs are being found out.
    pub fn first(&mut self, running: &Running, state: &State, turn: &Turn) -> Option<LogId> {
        let is_gone = self.first.take_if(|it| !running.contains_key(it)).is_some();
        if self
            .review
            .fire(turn.now, turn.config.timing.source_repair())
            || is_gone
        {
            let is_short = state.map.up().any(|it| it.is_disk_low);
            match is_short && state.map.feature_level >= FeatureLevel::RELEASE_0_7 {
                true => self.choose(running, state, turn),
                false => self.unready_since.clear(),
            }
        }
        self.first
    }

    fn choose(&mut self, running: &Running, state: &State, turn: &Turn) {
        let (dependents, before) = (dependents(state), std::mem::take(&mut self.unready_since));
        let mut hopeful = Vec::new();
        for (&log, recovery) in running {
            let assignments = dependents.get(&log).map_or(&[][..], Vec::as_slice);
            let is_replayed = |it: &&Assignment| {
                state.map.owner(it).is_some()
                    && dead_sources(it, running).all(|source| source.has_replayed(it.id))
            };
            if !assignments.iter().all(is_replayed) {
                let since = before.get(&log).copied().unwrap_or(turn.now);
                self.unready_since.insert(log, since);
                let mut needed = assignments.iter().flat_map(|it| dead_sources(it, running));
                let is_hopeless = turn.now >= since + turn.config.timing.precedence()
                    || needed.any(Recovery::is_stuck);
                if is_hopeless && !Mutant::StuckLogKeepsItsTurn.is_on() {
                    continue;
                }
            }
            hopeful.push((recovery, assignments));
        }
        if hopeful.iter().any(|it| Some(it.0.log()) == self.first) {
            return;
        }
        let cost = |&(recovery, assignments): &(&Recovery, &[&Assignment])| {
            let needed: u64 = assignments.iter().map(|it| bytes_of(it, running)).sum();
            Some((
                needed as f64 / (recovery.log_bytes()? + 1) as f64,
                recovery.log(),
            ))
        };
        let costs: Option<Vec<_>> = hopeful.iter().map(cost).collect();
        let cheapest = costs
            .into_iter()
            .flatten()
            .min_by(|a, b| a.0.total_cmp(&b.0));
        self.first = cheapest.map(|it| it.1);
    }
}

fn dead_sources<'a>(
    assignment: &'a Assignment,
    running: &'a Running,
) -> impl Iterator<Item = &'a Recovery> {
    (assignment.sources.iter()).filter_map(|it| running.get(&it.log))
}

/// What its owner has to copy. A slot may have grown under each of its earlier owners.
fn bytes_of(assignment: &Assignment, running: &Running) -> u64 {
    let logs = || dead_sources(assignment, running).chain(running.get(&assignment.log));
    let largest = |slot| logs().filter_map(|it| Some(it.size_of(slot)?.bytes)).max();
    assignment.slots.iter().filter_map(largest).sum()
}
