//! The decisions about live logs: nodes join, raise their min open segments, drop their sources,
//! and die.

use crate::Turn;
use crate::active::Active;
use crate::state::{Change, LogRecord, Process};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::exit::Watch;
use scatterback_protocol::map::{Assignment, Duty, MapChange, Member, Profile};
use scatterback_protocol::message::{ToMaster, ToNode};
use scatterback_protocol::segment::{DurableMark, ReadOnly};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Addr, COPIES, FeatureLevel, LogId, NodeId, SegmentId, Slot, SlotRange};
use std::collections::BTreeSet;

impl Active {
    pub fn join(
        &mut self,
        from: Addr,
        mut profile: Profile,
        nonce: u64,
        replaces: Option<LogId>,
        watch: Watch,
        turn: &mut Turn,
    ) {
        let draft = &self.ledger.draft;
        let level = draft.map.feature_level;
        if !profile.feature_levels.contains(level) {
            return turn.out.send(from, ToNode::LevelRequired(level));
        }
        let known = draft
            .map
            .members
            .values()
            .find(|member| member.profile.name == profile.name);
        match known {
            Some(member) if member.nonce == nonce && !draft.map.is_formed() => return,
            Some(member) if member.nonce == nonce || Some(member.log) != replaces => {
                return turn.out.send(from, self.whole_map());
            }
            // If all nodes come back at new addresses, no witness is left to have the old ones
            // declared dead. This request then shows that the coordinator is not cut off.
            Some(member)
                if member.up
                    && member.profile.peer_addr != profile.peer_addr
                    && !self.detector.is_long_silent(member.id, turn) =>
            {
                // Otherwise a standby would take over, and begin the wait again.
                self.detector.heard_elsewhere(turn);
                let why = format!(
                    "a node named {} is running at {}",
                    profile.name, member.profile.peer_addr
                );
                return turn.out.send(from, ToNode::JoinRefused(why));
            }
            _ => {}
        }
        let last_id = draft
            .map
            .members
            .last_key_value()
            .map_or(NodeId(0), |(id, _)| *id);
        let (id, log) = (
            known.map_or(last_id.next(), |member| member.id),
            draft.last_log.next(),
        );
        tracing::info!(node = profile.name, %log, "joining");
        // An older build would lose the rack when it passed the map on.
        if draft.map.feature_level < FeatureLevel::RACKS && profile.rack.take().is_some() {
            tracing::warn!(
                node = profile.name,
                "its rack is ignored until it restarts at feature level {}",
                FeatureLevel::RACKS
            );
        }
        // Its earlier log dies with the entry that this one replaces.
        if let Some(earlier) = replaces {
            self.durable_marks.record(earlier, &mut self.ledger);
        }
        self.ledger.propose(Change::Map(MapChange::Member(Member {
            id,
            profile,
            nonce,
            log,
            up: true,
            duty: Duty::Full,
            is_disk_low: false,
        })));
        self.ledger.propose(Change::Log(
            log,
            LogRecord {
                node: id,
                min_open_segment: SegmentId(0),
                read_only: None,
                durable_mark: DurableMark::default(),
                end: None,
                process: watch.hash.map_or(Process::Unwatched, Process::Watched),
            },
        ));
        self.record_exits(
            &watch.predecessor.iter().map(|it| it.hash()).collect(),
            turn,
        );
        self.assigner.note_join(turn);
        if !self.ledger.draft.map.is_formed()
            && self.ledger.draft.map.up().count() >= turn.config.initial_nodes
        {
            self.form_cluster();
        }
    }

    pub fn let_leave(&mut self, log: LogId) {
        if let Some(member) = self
            .ledger
            .draft
            .map
            .master_of(log)
            .filter(|member| member.duty == Duty::Full)
        {
            tracing::info!(node = member.profile.name, "leaving");
            self.ledger.propose(Change::Map(MapChange::Member(Member {
                duty: Duty::Leaving,
                ..member.clone()
            })));
        }
    }

    /// Passes on to the masters which disks are nearly full.
    pub fn note_disk_low(&mut self) {
        let changed = self.ledger.draft.map.up().filter_map(|member| {
            self.ledger.committed.map.alive(member.id, member.log)?;
            let is_disk_low = self.detector.health(member.id)?.is_disk_low;
            (is_disk_low != member.is_disk_low).then(|| Member {
                is_disk_low,
                ..member.clone()
            })
        });
        for member in changed.collect::<Vec<_>>() {
            self.ledger.propose(Change::Map(MapChange::Member(member)));
        }
    }

    /// For a node that is down, this only records that it is not expected back.
    pub fn drain(&mut self, name: &str, cancel: bool) -> Result<(), String> {
        let map = &self.ledger.draft.map;
        let member = map
            .members
            .values()
            .find(|member| member.profile.name == name);
        let member = member.ok_or_else(|| format!("there is no node named {name}"))?;
        let staying = map
            .up()
            .filter(|other| other.duty == Duty::Full && other.id != member.id);
        let machines = staying
            .map(|other| &other.profile.machine)
            .collect::<BTreeSet<_>>()
            .len();
        if machines <= COPIES && member.up && !cancel {
            return Err(format!(
                "only {machines} machines would be left, and a write needs {}",
                COPIES + 1
            ));
        }
        let duty = if cancel { Duty::Full } else { Duty::Draining };
        if member.duty != duty {
            tracing::info!(node = name, ?duty, "an operator changes its duty");
            self.ledger.propose(Change::Map(MapChange::Member(Member {
                duty,
                ..member.clone()
            })));
        }
        Ok(())
    }

    pub fn declare_dead(&mut self, log: LogId) {
        let draft = &self.ledger.draft;
        if let Some(member) = draft
            .live_log(log)
            .map(|record| &draft.map.members[&record.node])
        {
            tracing::warn!(node = member.profile.name, %log, "declaring it dead");
            self.ledger.propose(Change::Map(MapChange::Member(Member {
                up: false,
                ..member.clone()
            })));
            self.durable_marks.record(log, &mut self.ledger);
        }
    }

    /// A dead log's min open segment never moves (rule: close-before-count): its end may have been chosen already.
    pub fn raise_min_open_segment(
        &mut self,
        master: Addr,
        log: LogId,
        min_open_segment: SegmentId,
        read_only: Option<ReadOnly>,
        turn: &mut Turn,
    ) {
        let (committed, draft) = (&self.ledger.committed, &self.ledger.draft);
        match (committed.logs.get(&log), draft.live_log(log)) {
            (Some(record), _)
                if record.min_open_segment >= min_open_segment
                    || Mutant::RaiseDeadMinOpenSegment.is_on()
                        && committed.live_log(log).is_none() =>
            {
                turn.out.send(
                    master,
                    ToMaster::MinOpenSegmentRaised {
                        log,
                        min_open_segment,
                        counter: committed.counter,
                    },
                );
            }
            (_, Some(record)) if record.min_open_segment < min_open_segment => {
                let change = Change::Log(
                    log,
                    LogRecord {
                        min_open_segment,
                        read_only,
                        ..record.clone()
                    },
                );
                if Mutant::ActBeforeRecording.is_on() {
                    turn.out.send(
                        master,
                        ToMaster::MinOpenSegmentRaised {
                            log,
                            min_open_segment,
                            counter: committed.counter,
                        },
                    );
                }
                self.ledger.propose(change);
            }
            _ if log <= committed.last_log && committed.live_log(log).is_none() => {
                Mark::DeadMinOpenSegmentRefused.hit();
                turn.out.send(master, ToMaster::Sealed { log });
            }
            _ => {}
        }
    }

    /// Only a live owner's word counts: a dead one's log may end before the copies that it speaks
    /// of.
    pub fn drop_sources(&mut self) {
        let (asked, draft) = (
            std::mem::take(&mut self.sources_to_drop),
            &self.ledger.draft,
        );
        let may_drop = |assignment: &&Assignment| {
            !assignment.sources.is_empty()
                && asked.contains(&(assignment.log, assignment.id))
                && draft.map.owner(assignment).is_some()
        };
        for assignment in draft
            .map
            .assignments()
            .filter(may_drop)
            .cloned()
            .collect::<Vec<_>>()
        {
            let draft = &self.ledger.draft;
            let migration_sources = assignment
                .sources
                .iter()
                .filter_map(|source| Some(draft.live_log(source.log)?.node));
            self.balancer.move_ends(
                migration_sources.chain([assignment.node]),
                draft.counter + 1,
            );
            self.ledger
                .propose(Change::Map(MapChange::Assignment(Assignment {
                    sources: Vec::new(),
                    ..assignment
                })));
        }
    }

    fn form_cluster(&mut self) {
        let mut masters: Vec<Member> = self
            .ledger
            .draft
            .map
            .up()
            .filter(|member| !member.profile.starts_empty)
            .cloned()
            .collect();
        masters.sort_by_key(|member| member.profile.client_addr);
        masters.truncate(SLOT_COUNT);
        for (place, master) in masters.iter().enumerate() {
            let boundary = |place: usize| place * SLOT_COUNT / masters.len();
            let slots = SlotRange {
                first: Slot::at(boundary(place)),
                last: Slot::at(boundary(place + 1) - 1),
            };
            let id = self.ledger.draft.last_assignment.next();
            let assignment = Assignment {
                id,
                epoch: id,
                slots,
                node: master.id,
                log: master.log,
                sources: Vec::new(),
            };
            self.ledger
                .propose(Change::Map(MapChange::Assignment(assignment)));
        }
    }
}
