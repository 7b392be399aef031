//! What operators are told of a recovery: how far it has come, what it lacks, and what giving that up would cost.

use super::Recovery;
use crate::Turn;
use crate::membership::Timeline;
use crate::recovery::proof::{self, Restarted};
use crate::view::View;
use scatterback_protocol::Time;
use scatterback_protocol::admin::{DeadLogs, IncompleteLog, LossEstimate, RecoveryReport};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::takeover::Progress;
use std::collections::BTreeSet;
use std::time::Duration;

impl Recovery {
    /// What is missing, once there has been time for the backups to answer.
    pub fn incomplete(&self, view: View, turn: &Turn) -> Option<IncompleteLog> {
        let record = &view.state.logs[&self.log];
        let missing: Vec<SegmentInfo> = match (self.phase.locator(), record.valid_end()) {
            (Some(_), _) => self.lost_segments(),
            (None, Some(end)) => end
                .head
                .filter(|head| !self.replica_map.has_digest(head.id))
                .into_iter()
                .collect(),
            (None, None) => Vec::new(),
        };
        let has_end = |restarted| {
            record.valid_end().is_some()
                || proof::prove(&self.replica_map, record, restarted, turn.now).is_some()
        };
        let end_proven = has_end(self.restarted);
        let is_needed = self.recovery_masters.progress() != Some(Progress::Replayed);
        if end_proven && missing.is_empty() || !is_needed || self.is_early(turn) {
            return None;
        }
        let silent = self.silent_backups(view);
        let awaits_confirmation = !end_proven && has_end(Restarted::Confirmed);
        // Backups that have restarted grant no leases, but their images show nothing (rule: copies-are-not-originals).
        let mut holders = self.replica_map.answers().filter(|it| it.holds_any());
        let is_fenced =
            awaits_confirmation && holders.all(|it| it.has_stayed_since(|since| since <= self.log));
        let end = record.valid_end();
        let salvaged = || end.into_iter().flat_map(|it| &it.salvaged);
        let unnamed = salvaged().chain(end.and_then(|it| it.head.as_ref()));
        let unnamed = BTreeSet::from_iter(unnamed.map(|it| it.id));
        let length = |segment: &SegmentInfo| u64::from(segment.length);
        Some(IncompleteLog {
            log: self.log,
            node: self.report.node.clone(),
            slots: self
                .dependents(view)
                .map(|assignment| assignment.slots)
                .collect(),
            end_proven,
            awaits_confirmation,
            master_may_run: !end_proven && !is_fenced && !self.is_gone(record, view),
            missing_segments: missing.iter().map(|segment| segment.id).collect(),
            missing_bytes: missing.iter().map(length).sum(),
            silent_backups: silent.map(|member| member.profile.name.clone()).collect(),
            loss: LossEstimate {
                uncounted_bytes: (missing.iter().filter(|it| unnamed.contains(&it.id)))
                    .map(length)
                    .sum(),
                salvaged_bytes: salvaged().map(length).sum(),
                ..LossEstimate::default()
            },
        })
    }

    /// What doing without the missing parts would cost, as far as the newest digest tells.
    pub fn estimate_loss(&self, log: &IncompleteLog, timeline: Option<&Timeline>) -> LossEstimate {
        let sizes = || {
            self.digests
                .latest()
                .into_iter()
                .flat_map(|it| &it.digest.slots)
        };
        let entries: u64 = sizes().map(|(_, size)| size.entries).sum();
        let bytes: u64 = sizes().map(|(_, size)| size.bytes).sum();
        let missing = u128::from(log.missing_bytes.min(bytes)) * u128::from(entries)
            / u128::from(bytes.max(1));
        let (mut first, mut last) = (
            log.missing_segments.iter().min().copied(),
            log.missing_segments.iter().max().copied(),
        );
        if !log.end_proven {
            // The loss may begin in the newest head that is known, and goes on to the death.
            let head = self.digests.latest().map(|it| it.head);
            (first, last) = (head.map(|head| first.unwrap_or(head).min(head)), None);
        }
        let died_ms = self.report.declared_wall_ms;
        LossEstimate {
            entries: self.digests.latest().is_some().then_some(entries),
            missing_entries: self.digests.latest().is_some().then_some(missing as u64),
            stored_after_ms: first.and_then(|first| timeline?.last_before(first)),
            stored_before_ms: last
                .and_then(|last| timeline?.first_after(last))
                .unwrap_or(died_ms),
            ..log.loss
        }
    }

    /// Adds its segments to these counts.
    pub fn count_copies(&self, counts: &mut DeadLogs) {
        let Some(located) = self.phase.located() else {
            return counts.in_doubt += 1;
        };
        let missing = located.missing.len();
        counts.in_doubt += u64::from(missing > 0);
        counts.segments += self.report.segments as u64;
        counts.segments_short += (located.short.len() + missing) as u64;
        counts.segments_lone += (located.lone + missing) as u64;
    }

    pub fn report(&self) -> RecoveryReport {
        let mut report = self.report.clone();
        if self.loss.expects_gap() {
            report.unaware_of_loss = self.recovery_masters.unaware_count();
        }
        report
    }

    /// The log has been retired.
    pub fn conclude(self, now: Time) -> RecoveryReport {
        let report = RecoveryReport {
            copied: Some(now - self.declared),
            unaware_of_loss: 0,
            ..self.report()
        };
        let ms = |phase: Option<Duration>| phase.map(|time| time.as_millis() as u64);
        tracing::info!(
            node = report.node,
            log = report.log.0,
            proven_ms = ms(report.proven),
            fenced_ms = ms(report.fenced),
            answering_ms = ms(report.answering),
            replayed_ms = ms(report.replayed),
            copied_ms = ms(report.copied),
            log_bytes = report.log_bytes,
            segments = report.segments,
            backups_read = report.backups_read,
            recovery_masters = report.recovery_masters,
            "recovered"
        );
        report
    }
}
