//! Judges a cluster once its faults have stopped: whether it is as safe as a new one, and whether
//! the design excuses a log that stays incomplete.

use crate::world::network::id_of;
use crate::world::place::Place;
use crate::world::{Id, World};
use scatterback_protocol::COPIES;
use scatterback_protocol::Time;
use scatterback_protocol::admin::{IncompleteLog, Status};
use scatterback_protocol::map::Duty;
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::BTreeSet;

/// Returns the first thing that is wrong. `status` is the active coordinator's answer.
pub(crate) fn check(world: &World, status: Option<&Status>) -> Result<(), String> {
    let is_stopping =
        |place: &&Place| !place.is_gone() && place.process.as_ref().is_none_or(|it| it.may_exit);
    if let Some(place) = world.processes.iter().find(is_stopping) {
        return Err(format!("{} has yet to stop and start again", place.name));
    }
    let status = status.ok_or("no coordinator answers")?;
    if !status.incomplete.is_empty() {
        let mut logs: Vec<_> = status.incomplete.iter().collect();
        logs.sort_by_key(|lost| world.observer.is_known_limit(lost));
        let IncompleteLog {
            log,
            end_proven,
            missing_segments,
            ..
        } = logs[0];
        let what = if *end_proven {
            format!("lacks {missing_segments:?}")
        } else {
            "has no proven end".into()
        };
        return Err(format!("log {log} {what} ({} incomplete)", logs.len()));
    }
    if status.nodes.len() < world.setup.nodes || status.slots_served < SLOT_COUNT {
        let healths = status.nodes.iter().filter_map(|node| node.health);
        let free = healths.map(|it| it.capacity_bytes as i64 - it.live_bytes as i64);
        let free: Vec<_> = free.collect();
        let unfinished = world
            .observer
            .map
            .assignments()
            .filter(|it| !it.sources.is_empty());
        let unfinished: Vec<_> = unfinished.take(3).collect();
        return Err(format!(
            "{} nodes serve {} slots, with {free:?} bytes free; unfinished: {unfinished:?}",
            status.nodes.len(),
            status.slots_served
        ));
    }
    let mut logs = world.observer.map.up().map(|it| it.log);
    if let Some(log) = logs.find(|&it| world.observer.keeps_a_lost_spare(it)) {
        return Err(format!(
            "the head of log {log} has a spare that has lost its disk"
        ));
    }
    for node in &status.nodes {
        if world.processes[id_of(node.member.profile.peer_addr)].is_gone() && !node.member.up {
            continue;
        }
        let is_well = node.health.is_some_and(|health| !health.is_copying());
        if !node.member.up || node.member.duty != Duty::Full || !is_well {
            return Err(format!(
                "{} is unwell: up {}, {:?}",
                node.member.profile.name, node.member.up, node.health
            ));
        }
    }
    if let Some(assignment) = world
        .observer
        .map
        .assignments()
        .find(|assignment| !assignment.sources.is_empty())
    {
        return Err(format!("sources are left: {assignment:?}"));
    }
    world.audit_replicas()
}

pub(crate) fn is_excused(world: &World, lost: &IncompleteLog) -> bool {
    let awaits = awaits_the_gone(world, lost);
    let has_failed = |&id: &Id| world.observer.ended[id] > Time(0);
    let failed = world.nodes().filter(has_failed);
    let machines = BTreeSet::from_iter(failed.map(|id| world.processes[id].machine));
    assert!(
        !awaits || machines.len() > 2,
        "the failures of only {machines:?} excuse nothing"
    );
    awaits || world.observer.is_known_limit(lost)
}

/// Once three of a head's jurors have not run without a break, all must answer (rule:
/// proof-of-end). If one is gone for good, only an operator can end the wait.
fn awaits_the_gone(world: &World, lost: &IncompleteLog) -> bool {
    let is_gone = |id: Id| world.processes[id].is_gone();
    let mut heads = world.observer.heads.get(&lost.log).into_iter().flatten();
    !lost.end_proven
        && heads.any(|head| {
            let jurors = world.observer.jury(head);
            // A master names a spare without asking it, so that incarnation may have ended just before.
            let was_named_too_late = |id: Id| {
                let mut spares = head.open.spares.iter();
                spares.any(|it| world.observer.ended_as.contains(&(id, it.incarnation)))
            };
            let has_ended = |&&id: &&Id| {
                is_gone(id) || world.observer.ended[id] >= head.opened_at || was_named_too_late(id)
            };
            jurors.iter().any(|&id| is_gone(id))
                && jurors.iter().filter(has_ended).count() >= COPIES
        })
}
