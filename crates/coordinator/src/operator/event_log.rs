//! Keeping the history that operators see: events, and the reports of recoveries.
//!
//! News goes along with every write to the store, so a death and its event are recorded together.
//! It gets a write of its own at most once a heartbeat, and not while keys wait for a recovery.

use crate::Turn;
use crate::membership::Detector;
use crate::recovery::Recoveries;
use crate::store::{Change, State, Store};
use crate::view::View;
use scatterback_protocol::admin::{RecoveryReport, StoreMember};
use scatterback_protocol::history::{Event, History};
use scatterback_protocol::map::{Duty, MapChange, Member};
use scatterback_protocol::{Addr, LogId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The same thing happening again this soon is added to the first event, or a restart of a thousand
/// nodes would push out all the others.
const GATHERING_MS: u64 = 5000;
const SUBJECTS_NAMED_MAX: usize = 4;
/// A recovery that has not answered by then waits for something other than the store.
const FREEZE_MS_MAX: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    Routine,
    Trouble,
}

pub struct EventLog {
    history: History,
    /// The recoveries that an earlier coordinator left unfinished, as it last recorded them.
    inherited: BTreeMap<LogId, RecoveryReport>,
    /// The incomplete logs of which an event has told already.
    incomplete: BTreeSet<LogId>,
    /// Whether each member of the store is in the quorum, from when it was first seen there.
    store_members: BTreeMap<Addr, bool>,
}

impl EventLog {
    pub fn new(history: History) -> EventLog {
        let unfinished = history.recoveries.iter().filter(|it| it.copied.is_none());
        EventLog {
            inherited: unfinished.map(|it| (it.log, it.clone())).collect(),
            incomplete: BTreeSet::new(),
            store_members: BTreeMap::new(),
            history,
        }
    }

    pub fn note(&mut self, what: &str, severity: Severity, subject: &str, wall_ms: u64) {
        let events = &mut self.history.events;
        let id = events.last().map_or(0, |last| last.id + 1);
        let is_recent = |it: &&mut Event| it.wall_ms.abs_diff(wall_ms) < GATHERING_MS;
        let mut recent = events.iter_mut().rev().take_while(is_recent);
        // A subject's own events stay in their order.
        let is_about_it = |it: &Event| it.subjects.iter().any(|named| named == subject);
        match recent.find(|it| it.what == what || is_about_it(it)) {
            Some(event) if !is_about_it(event) => {
                event.count += 1;
                if event.subjects.len() < SUBJECTS_NAMED_MAX {
                    event.subjects.push(subject.into());
                }
            }
            _ => self.history.merge(History {
                events: vec![Event {
                    id,
                    wall_ms,
                    what: what.into(),
                    is_trouble: severity == Severity::Trouble,
                    subjects: vec![subject.into()],
                    count: 1,
                }],
                recoveries: Vec::new(),
            }),
        }
    }

    /// Adds the news to the write that is about to be made, if one is.
    pub fn add_to_next_write(&mut self, store: &mut Store, recoveries: &Recoveries, turn: &Turn) {
        let changes = store.next_write();
        if !changes.is_empty() {
            self.observe(store.committed(), changes, turn.wall_ms);
            self.follow(recoveries.reports());
            self.propose_news(store);
        }
    }

    /// Notes what no change to the store tells of. It is called once a heartbeat.
    pub fn review(
        &mut self,
        store: &mut Store,
        detector: &Detector,
        recoveries: &Recoveries,
        turn: &Turn,
    ) {
        let view = View::new(store, detector);
        self.incomplete.retain(|log| !view.state.is_retired(*log));
        for log in recoveries
            .heard_out()
            .filter_map(|it| it.incomplete(view, turn))
        {
            if self.incomplete.insert(log.log) {
                self.note(
                    "Log is incomplete",
                    Severity::Trouble,
                    &log.node,
                    turn.wall_ms,
                );
            }
        }
        let reports: Vec<_> = recoveries.reports().collect();
        let is_frozen = reports.iter().any(|it| {
            it.answering.is_none() && it.declared_wall_ms.abs_diff(turn.wall_ms) < FREEZE_MS_MAX
        });
        self.follow(reports);
        self.close_retired(view.state, turn.wall_ms);
        self.follow_store(turn.store_members, turn.wall_ms);
        if !is_frozen && !detector.has_suspects() {
            self.propose_news(store);
        }
    }

    fn propose_news(&self, store: &mut Store) {
        store.propose_news(self.history.news_for(&store.draft().history));
    }

    /// Takes note of changes that are about to be written, and that `before` does not have yet.
    pub fn observe(&mut self, before: &State, changes: &[Change], wall_ms: u64) {
        for change in changes {
            match change {
                Change::Map(MapChange::FeatureLevel(level)) if before.map.is_formed() => {
                    self.note(
                        "Feature level raised",
                        Severity::Routine,
                        &format!("to {level}"),
                        wall_ms,
                    );
                }
                Change::Map(MapChange::Member(member)) => {
                    let earlier = before.map.members.get(&member.id);
                    if let Some((what, severity)) = describe(earlier, member) {
                        self.note(what, severity, &member.profile.name, wall_ms);
                    }
                }
                _ => {}
            }
        }
    }

    /// Takes in the latest reports of recoveries that this coordinator runs, or has just ended.
    pub fn follow(&mut self, reports: impl IntoIterator<Item = RecoveryReport>) {
        self.history.merge(self.news_of(reports));
    }

    /// The history as it would be after `follow`.
    pub fn with(&self, reports: impl IntoIterator<Item = RecoveryReport>) -> History {
        let mut history = self.history.clone();
        history.merge(self.news_of(reports));
        history
    }

    fn news_of(&self, reports: impl IntoIterator<Item = RecoveryReport>) -> History {
        let whole = |report: RecoveryReport| match self.inherited.get(&report.log) {
            Some(earlier) => resume(earlier, report),
            None => report,
        };
        History {
            events: Vec::new(),
            recoveries: reports.into_iter().map(whole).collect(),
        }
    }

    /// A log is retired without a recovery if its new owners had their copies when the coordinator
    /// changed.
    fn close_retired(&mut self, state: &State, wall_ms: u64) {
        let unfinished = self
            .history
            .recoveries
            .iter()
            .filter(|it| it.copied.is_none());
        let retired = unfinished.filter(|it| state.is_retired(it.log));
        let ending = RecoveryReport {
            declared_wall_ms: wall_ms,
            copied: Some(Duration::ZERO),
            ..RecoveryReport::default()
        };
        let closed = retired.map(|it| resume(it, ending.clone())).collect();
        self.history.merge(History {
            events: Vec::new(),
            recoveries: closed,
        });
    }

    fn follow_store(&mut self, members: &[StoreMember], wall_ms: u64) {
        for StoreMember { addr, state, .. } in members {
            let (what, severity) = match (self.store_members.get(addr), state.is_in_quorum()) {
                (Some(true), false) => ("Left the store's quorum", Severity::Trouble),
                (Some(false), true) => ("Rejoined the store's quorum", Severity::Routine),
                (None, true) => {
                    self.store_members.insert(*addr, true);
                    continue;
                }
                _ => continue,
            };
            self.store_members.insert(*addr, state.is_in_quorum());
            self.note(what, severity, &addr.to_string(), wall_ms);
        }
    }
}

fn describe(earlier: Option<&Member>, now: &Member) -> Option<(&'static str, Severity)> {
    let Some(earlier) = earlier else {
        return Some(("Joined", Severity::Routine));
    };
    Some(match now.duty {
        _ if now.log != earlier.log && earlier.up => match earlier.duty {
            Duty::Full => ("Restarted", Severity::Trouble),
            Duty::Leaving | Duty::Draining => ("Restarted", Severity::Routine),
        },
        _ if now.log != earlier.log => ("Came back", Severity::Routine),
        Duty::Full if earlier.up && !now.up => ("Declared dead", Severity::Trouble),
        _ if earlier.up && !now.up => ("Stopped", Severity::Routine),
        Duty::Full if earlier.duty == Duty::Draining => ("Drain cancelled", Severity::Routine),
        Duty::Draining if earlier.duty != Duty::Draining => ("Drain began", Severity::Routine),
        _ if earlier.is_trusted() && !now.is_trusted() => ("Shunned", Severity::Trouble),
        _ if now.is_trusted() && !earlier.is_trusted() => ("Trusted again", Severity::Routine),
        _ if now.is_disk_failed && !earlier.is_disk_failed => ("Disk failed", Severity::Trouble),
        _ if earlier.is_disk_failed && !now.is_disk_failed => {
            ("Disk works again", Severity::Routine)
        }
        _ if now.is_disk_low && !earlier.is_disk_low => ("Disk nearly full", Severity::Trouble),
        _ if earlier.is_disk_low && !now.is_disk_low => ("Disk has room again", Severity::Routine),
        _ => return None,
    })
}

/// A new coordinator times a recovery from when it took it up. This counts from the death again.
fn resume(earlier: &RecoveryReport, later: RecoveryReport) -> RecoveryReport {
    let offset = later
        .declared_wall_ms
        .saturating_sub(earlier.declared_wall_ms);
    let shifted = |phase: Option<Duration>| Some(Duration::from_millis(offset) + phase?);
    let mut whole = RecoveryReport {
        proven: earlier.proven.or(shifted(later.proven)),
        fenced: earlier.fenced.or(shifted(later.fenced)),
        answering: earlier.answering.or(shifted(later.answering)),
        replayed: earlier.replayed.or(shifted(later.replayed)),
        postponed: later.postponed.or(earlier.postponed),
        copied: shifted(later.copied),
        log_bytes: earlier.log_bytes.max(later.log_bytes),
        segments: earlier.segments.max(later.segments),
        backups_read: earlier.backups_read.max(later.backups_read),
        recovery_masters: earlier.recovery_masters.max(later.recovery_masters),
        unaware_of_loss: later.unaware_of_loss,
        ..earlier.clone()
    };
    whole.note_harm(&later.removed, &later.withheld);
    whole
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_deaths_are_one_event_but_a_node_that_flaps_has_its_own() {
        let mut event_log = EventLog::new(History::default());
        (0..1000)
            .for_each(|node| event_log.note("Died", Severity::Trouble, &format!("n{node}"), node));
        event_log.note("Back", Severity::Routine, "n0", 1000);
        event_log.note("Died", Severity::Trouble, "n0", 1001);
        event_log.note("Died", Severity::Trouble, "n7", 60_000);
        let events = event_log.history.events.iter();
        let events: Vec<_> = events.map(|it| (it.what.as_str(), it.count)).collect();
        assert_eq!(
            events,
            [("Died", 1000), ("Back", 1), ("Died", 1), ("Died", 1)]
        );
    }

    #[test]
    fn news_brings_the_stored_history_up_to_date_and_both_stay_bounded() {
        let (mut event_log, mut stored) = (EventLog::new(History::default()), History::default());
        for step in 0..1000 {
            event_log.note("Died", Severity::Trouble, &format!("n{step}"), step * 3000);
            event_log.follow([RecoveryReport {
                log: LogId(step / 2),
                segments: step as usize,
                ..RecoveryReport::default()
            }]);
            let news = event_log.history.news_for(&stored);
            assert_eq!((news.events.len(), news.recoveries.len()), (1, 1));
            stored.merge(news);
            assert_eq!(stored, event_log.history);
        }
        assert_eq!((stored.events.len(), stored.recoveries.len()), (128, 64));
    }

    #[test]
    fn a_recovery_that_another_coordinator_finishes_is_timed_from_the_death() {
        let ms = |ms| Some(Duration::from_millis(ms));
        let report = |declared_wall_ms, answering, replayed| RecoveryReport {
            declared_wall_ms,
            answering,
            replayed,
            ..RecoveryReport::default()
        };
        let mut event_log = EventLog::new(History {
            events: Vec::new(),
            recoveries: vec![report(1000, ms(20), None)],
        });
        event_log.follow([report(3000, ms(5), ms(700))]);
        assert_eq!(
            event_log.history.recoveries,
            [report(1000, ms(20), ms(2700))]
        );
    }
}
