//! Who is in the cluster: nodes join, leave and die, and their logs' records change while they
//! live.
//!
//! | module | what it owns |
//! |---|---|
//! | [`admission`] | the decision whether a node may join |
//! | [`witnesses`] | who must know of a new node before it joins |
//! | [`detector`], [`verdict`] | pings and probes, and the decision that a silent node is dead |
//! | [`links`] | whether large messages pass between the coordinator and each node |
//! | [`pulses`] | which nodes' pulses have stopped, and how patient to be with them |
//! | [`walks`] | whether a loss of slots may have hidden keys from a scan of each master |
//! | [`trust`] | shunning nodes that lose packets, or keep falling silent |
//! | [`cut_off`] | masters that answer the coordinator but reach too few backups |
//! | [`exits`] | deaths that a watcher has proven |
//! | [`duty`] | leaving, draining, and disks that are nearly full or have failed |
//! | [`min_open_segment`] | the lowest segment that may be taken for a log's end |
//! | [`durable_marks`], [`timeline`] | how far each log has been saved, and when |
//! | [`clocks`] | what an operator is shown of the wall clocks |
//! | [`expiry_watermark`] | letting keys expire while writes are refused |
//! | [`feature_level`] | when the cluster may begin to use newer formats |

pub mod admission;
pub mod clocks;
mod cut_off;
mod detector;
mod durable_marks;
pub mod duty;
mod exits;
pub mod expiry_watermark;
pub mod feature_level;
mod links;
pub mod min_open_segment;
mod pulses;
pub mod spelling;
mod timeline;
mod trust;
mod verdict;
mod walks;
pub mod witnesses;

pub use detector::Detector;
pub use exits::RecentExits;
pub use pulses::Pulses;
pub use timeline::Timeline;

use crate::Turn;
use crate::store::{Change, LogRecord, Process, Store};
use crate::view::View;
use admission::JoinRequest;
use cut_off::CutOff;
use durable_marks::DurableMarks;
use exits::LateExits;
use scatterback_probes::Mark;
use scatterback_protocol::exit::ExitHash;
use scatterback_protocol::map::provenance::Provenance;
use scatterback_protocol::map::{Duty, Member};
use scatterback_protocol::segment::DurableMark;
use scatterback_protocol::{Addr, LogId, NodeId};
use std::collections::BTreeSet;

/// Proposes the beginning and the end of each incarnation of a node.
#[derive(Default)]
pub struct Membership {
    durable_marks: DurableMarks,
    cut_off: CutOff,
    trust: trust::Records,
    late_exits: LateExits,
}

impl Membership {
    /// Gives node `id` a new log. The cluster forms when enough nodes have been admitted.
    pub fn admit(&mut self, id: NodeId, request: JoinRequest, store: &mut Store, turn: &Turn) {
        let (log, profile) = (store.draft().last_log.next(), request.profile);
        tracing::info!(node = profile.name, %log, "joining");
        if let Some(holder) = admission::holder_of_address(&store.draft().map, &profile) {
            self.declare_dead(holder.log, store);
        }
        // The node's earlier log dies with the entry that this one replaces.
        if let Some(earlier) = request.replaces {
            self.durable_marks.record(earlier, store);
            let known = store.draft().map.members.get(&id);
            if known.is_some_and(|it| it.profile.peer_addr == profile.peer_addr)
                && let Some(record) = store.draft().logs.get(&earlier)
                && record.valid_end().is_none()
            {
                let record = LogRecord {
                    has_successor: true,
                    ..record.clone()
                };
                store.propose(Change::Log(earlier, record));
            }
        }
        let name = profile.name.clone();
        // Only a restart ends a drain. A verdict of death may be wrong, and must undo no decision.
        let known = store.draft().map.members.get(&id);
        let same = known.filter(|it| it.has_process_of(request.nonce));
        let duty = same.map_or(Duty::Full, |it| it.duty);
        let trust = same.map(|it| it.trust);
        let load_time = known.and_then(Member::lends_for);
        let provenance = Provenance::after(known, log, profile.stamp, request.disk_since);
        if provenance.changed_as == Some(log) {
            tracing::warn!(
                node = name,
                "its files have been copied, moved or put back since it last ran"
            );
        }
        store.propose_member(Member {
            id,
            profile,
            provenance,
            nonce: request.nonce,
            log,
            up: true,
            duty,
            is_disk_low: false,
            is_disk_failed: false,
            trust: trust.unwrap_or_default(),
            is_drained: false,
            is_needed: false,
            load_time,
        });
        witnesses::drop_needless(&name, store);
        let watch = request.watch;
        let process = watch.hash.map_or(Process::Unwatched, Process::Watched);
        let record = LogRecord {
            disk_since: request.disk_since,
            ..LogRecord::new(id, process)
        };
        store.propose(Change::Log(log, record));
        let predecessor = watch.predecessor.iter().map(|secret| secret.hash());
        self.record_exits(&predecessor.collect(), store, turn);
        admission::form_if_complete(store, turn.config.initial_nodes);
    }

    /// Proposes the death of this log's master, together with its last durable mark. Does nothing
    /// if the log is dead already.
    pub fn declare_dead(&mut self, log: LogId, store: &mut Store) {
        let Some(record) = store.draft().live_log(log) else {
            return;
        };
        let member = store.draft().map.members[&record.node].clone();
        tracing::warn!(node = member.profile.name, %log, "declaring it dead");
        store.propose_member(Member {
            up: false,
            ..member.clone()
        });
        witnesses::keep_if_needed(&member, store);
        self.durable_marks.record(log, store);
    }

    pub fn declare_cut_off_masters(&mut self, store: &mut Store, detector: &Detector, turn: &Turn) {
        for log in self.cut_off.verdicts(View::new(store, detector), turn) {
            self.declare_dead(log, store);
        }
    }

    pub fn review_trust(&mut self, store: &mut Store, detector: &Detector, turn: &Turn) {
        if let Some(log) = self.trust.review(detector, store, turn) {
            self.declare_dead(log, store);
        }
    }

    /// Whether the node was declared dead for being cut off, and may still be cut off.
    pub fn may_be_cut_off(&self, node: NodeId) -> bool {
        self.cut_off.is_suspected(node)
    }

    /// Acts on watchers' proofs that these processes have exited.
    pub fn record_exits(&mut self, exits: &BTreeSet<ExitHash>, store: &mut Store, turn: &Turn) {
        for log in exits::logs_of(store.draft(), exits) {
            Mark::ExitProven.hit();
            tracing::info!(%log, "its watcher has proven that its master's process has exited");
            if store.draft().live_log(log).is_some() {
                self.record_exit(log, store);
            } else {
                self.late_exits.note(log, turn.ticks);
            }
        }
    }

    pub fn record_late_exits(&mut self, store: &mut Store, turn: &Turn) {
        for log in self.late_exits.take_due(store.draft(), turn.ticks) {
            self.record_exit(log, store);
        }
    }

    /// Only mutants call this. It takes whichever process now has this address to have exited.
    pub fn presume_exit(&mut self, addr: Addr, store: &mut Store) {
        let is_there = |member: &&Member| member.profile.peer_addr == addr;
        let found = store.draft().map.up().find(is_there).map(|it| it.log);
        if let Some(log) = found {
            self.record_exit(log, store);
        }
    }

    pub fn heard_durable_mark(&mut self, log: LogId, mark: DurableMark, turn: &Turn) {
        self.durable_marks.heard(log, mark, turn.wall_ms);
    }

    pub fn record_durable_marks(&mut self, store: &mut Store) {
        self.durable_marks.record_all(store);
    }

    pub fn timeline(&self, log: LogId) -> Option<&Timeline> {
        self.durable_marks.timeline(log)
    }

    pub fn record_exit(&mut self, log: LogId, store: &mut Store) {
        self.declare_dead(log, store);
        let record = LogRecord {
            process: Process::Exited,
            ..store.draft().logs[&log].clone()
        };
        store.propose(Change::Log(log, record));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::SegmentId;

    #[test]
    fn a_death_is_recorded_with_the_highest_durable_mark_that_was_heard() {
        let (mut store, mut driver) = (testing::store(4), Driver::new());
        let (mut membership, log) = (Membership::default(), LogId(1));
        let mark = |length| DurableMark {
            head: SegmentId(1),
            length,
        };
        membership.heard_durable_mark(log, mark(90), &driver.turn());
        membership.heard_durable_mark(log, mark(50), &driver.turn());
        membership.declare_dead(log, &mut store);
        assert!(store.committed().live_log(log).is_some());

        testing::commit(&mut store);
        assert!(store.committed().live_log(log).is_none());
        assert_eq!(store.committed().logs[&log].durable_mark, mark(90));
    }
}
