//! Drops the sources that a dead heir had copied, although it died before it could say so (rule: copies-outlive-their-heir).
//!
//! The disks would otherwise hold those slots twice, and need room for them a third time before either copy is freed.

use super::Recovery;
use crate::store::{Change, Store};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::LogId;
use scatterback_protocol::map::{Assignment, MapChange, Source};
use scatterback_protocol::segment::DurableMark;
use std::collections::BTreeMap;

pub fn drop_sources(running: &BTreeMap<LogId, Recovery>, store: &mut Store) {
    if running.len() < 2 || Mutant::KeepSupersededSources.is_on() {
        return;
    }
    let shortened = |it: &Assignment| {
        let mut sources = it.sources[first_needed(it, running, store)?..].to_vec();
        sources[0].is_complete = true;
        Some(Assignment {
            sources,
            ..it.clone()
        })
    };
    for assignment in Vec::from_iter(store.draft().map.assignments().filter_map(shortened)) {
        Mark::SupersededSourcesDropped.hit();
        // Only the mark keeps the copies in the log if its end is lost (rule: guesses-keep-what-is-intact).
        let heir = assignment.sources[0].log;
        let record = &store.draft().logs[&heir];
        let head = record.valid_end().and_then(|it| it.head);
        let mark = DurableMark::from(head.expect("its end has a digest"));
        if record.durable_mark < mark && !Mutant::DropSourcesUnmarked.is_on() {
            store.propose(Change::DurableMark(heir, mark));
        }
        store.propose(Change::Map(MapChange::Assignment(assignment)));
    }
}

/// The place of the last source that has copies of all earlier ones. The owner goes by the sources that it was first
/// given, so it must have read them all, and not have skipped any for a living one.
fn first_needed(
    assignment: &Assignment,
    running: &BTreeMap<LogId, Recovery>,
    store: &Store,
) -> Option<usize> {
    let sources = &assignment.sources;
    let is_read =
        |it: &Source| (running.get(&it.log)).is_some_and(|it| it.has_replayed(assignment.id));
    let may_shorten = sources.len() > 1
        && store.draft().map.owner(assignment).is_some()
        && !assignment.is_return()
        && sources[1..].iter().all(|it| !it.is_complete)
        && sources.iter().all(is_read);
    let has_inherited = |source: &Source| {
        let record = store.committed().logs.get(&source.log);
        let record = record.filter(|&it| store.draft().logs.get(&source.log) == Some(it));
        let digest = record.and_then(|it| running[&source.log].sound_digest(it));
        digest.is_some_and(|it| it.has_inherited(source.epoch, assignment.slots))
    };
    (1..sources.len()).rfind(|&place| may_shorten && has_inherited(&sources[place]))
}
