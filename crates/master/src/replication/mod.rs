//! Keeping the log on backups, and holding the lease.
//!
//! | file | concept |
//! |---|---|
//! | `chain` | from head to head, and when a write is saved |
//! | `head` | one head and its three backups |
//! | `jury` | those and its spares, any three of which can rule it out or grant a lease |
//! | `changes` | when to change the head, and to which backups |
//! | `lateness` | which of a head's backups are late or slow |
//! | `hedging` | how long to wait for a backup that is later than the others |
//! | `earlier_heads` | making sure that recovery cannot take an earlier head for the end |
//! | `lease` | until when the master may answer |
//! | `beats` | what it sends in place of renewals while it waits for nothing |
//! | `confirmation` | showing that it still could when a read arrived, whatever its clock says |
//! | `line` | how one juror is asked for that |
//! | `isolation` | finding out whether three backups can be reached at all |
//! | `stranded` | dropping the writes that too few machines are left to save |
//! | `placement` | choosing backups |
//! | `racks`, `homes`, `spreading` | keeping a segment's copies in different racks, and on one of a few triples |
//! | `segments` | the rest of the log on disk, and how it is revised |
//! | `keepers` | keeping each segment's key directory on a fourth node |
//! | `copying`, `inventory` | keeping three copies of each segment, and checking that they are there |

mod beats;
mod chain;
mod changes;
mod confirmation;
mod copying;
mod earlier_heads;
mod head;
mod hedging;
mod homes;
mod inventory;
mod isolation;
mod jury;
mod keepers;
mod lateness;
mod lease;
mod line;
mod pauses;
mod placement;
mod racks;
mod segments;
mod spreading;
mod stranded;

pub use confirmation::Answers;
pub use segments::{Ending, Segments};

use crate::link_pace::LinkPace;
use crate::{Config, Turn};
use chain::{Chain, Parts};
use confirmation::Testimony;
use copying::Copying;
use head::Head;
use isolation::Isolation;
use keepers::Keepers;
use placement::Placement;
use scatterback_log::{Log, RevisionId};
use scatterback_protocol::admin::Figures;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::lease::Grant;
use scatterback_protocol::map::site::Domain;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::{CopyOutcome, Purpose, ToMaster};
use scatterback_protocol::segment::DurableMark;
use scatterback_protocol::{Addr, LogId, NodeId, Retry, Seq, Time, Timing};
use spreading::Spreading;
use std::time::Duration;
use stranded::Stranded;

pub struct Replication {
    log: LogId,
    timing: Timing,
    chain: Chain,
    segments: Segments,
    copying: Copying,
    placement: Placement,
    spreading: Spreading,
    keepers: Keepers,
    /// For the work of those two, which can wait.
    next_chores: Retry,
    /// Only while the master is cut off.
    isolation: Option<Isolation>,
    stranded: Stranded,
}

impl Replication {
    pub fn new(config: Config, me: &Member, rng: fastrand::Rng, now: Time) -> Replication {
        Replication {
            log: me.log,
            timing: config.timing,
            chain: Chain::new(me.log, config, now),
            segments: Segments::new(me.log),
            copying: Copying::new(me, config),
            placement: Placement::new(me, config.timing, config.spares_max, rng),
            spreading: Spreading::default(),
            keepers: Keepers::new(me),
            next_chores: Retry::default(),
            isolation: None,
            stranded: Stranded::default(),
        }
    }

    /// Ends the log, and returns the segments that hold all that was saved of it.
    pub fn into_segments(mut self, log: &mut Log, map: &ClusterMap) -> Segments {
        if let Some(head) = self.chain.head().filter(|it| it.saved().length > 0)
            && let Some(start) = head.start()
        {
            (self.segments).add_ended_head(head.saved(), start, head.backups(), log, map);
        }
        self.segments
    }

    /// See [`Segments::inherit`]. Each copy is ordered from a backup that had the segment, if possible.
    pub fn inherit(&mut self, earlier: Segments, revision: RevisionId, log: &mut Log, now: Time) {
        for (id, holders) in self.segments.inherit(earlier, revision, log) {
            let segment = self.segments.get(id).expect("it has just been added");
            (holders.into_iter()).for_each(|it| self.copying.offer(segment, it, now));
        }
    }

    pub fn lease_until(&self) -> Time {
        self.chain.lease().until()
    }

    pub fn standing_until(&self) -> Time {
        self.chain.lease().standing_until()
    }

    pub fn keep_lease(&mut self, until: Time, now: Time) {
        self.chain.keep_lease(until, now);
    }

    pub fn is_news(&self, incarnation: LogId) -> bool {
        self.chain.confirmations().is_news(incarnation)
    }

    pub fn lease_confirmed_at(&self) -> Time {
        self.chain.confirmations().confirmed()
    }

    pub fn witnesses(&self) -> Option<[BackupId; scatterback_protocol::COPIES]> {
        self.chain.witnesses()
    }

    pub fn patience_for_datagrams(&self, now: Time) -> Option<Duration> {
        self.chain
            .confirmations()
            .patience_for_datagrams(self.witnesses()?, now)
    }

    pub fn answers(&self) -> Answers {
        self.chain.confirmations().answers()
    }

    pub fn grant(&self) -> Grant {
        self.chain.lease().grant()
    }

    pub fn next_ticket(&self, now: Time) -> Time {
        self.chain.next_ticket(now)
    }

    pub fn take_hidden_pauses(&mut self) -> Duration {
        self.chain.take_hidden_pauses()
    }

    pub fn ask_confirmation(&mut self, ticket: Time) {
        self.chain.ask_confirmation(ticket);
    }

    pub fn outflow(&mut self) -> &mut LinkPace {
        &mut self.copying.outflow
    }

    pub fn takes_writes(&self) -> bool {
        self.chain.head().is_some_and(Head::takes_writes)
    }

    /// See [`Stranded::poll`].
    pub fn drop_stranded(&mut self, log: &mut Log, now: Time) -> Option<Seq> {
        self.stranded.poll(&mut self.chain, log, self.timing, now)
    }

    pub fn is_in_touch(&self, now: Time) -> bool {
        now < self.chain.lease().answered_in_full() + self.timing.stall()
    }

    pub fn has_disk_room(&self) -> bool {
        self.placement.has_room()
    }

    pub fn takes_removals(&self) -> bool {
        self.chain.takes_removals()
    }

    /// Whether the head's disks may have no room for the writes that the master takes.
    pub fn is_head_short_of_room(&self) -> bool {
        self.chain
            .head()
            .is_some_and(|head| match self.has_disk_room() {
                true => head.is_disk_low(),
                false => !(head.lateness().knows_disks() && head.takes_removals()),
            })
    }

    pub fn set_endings(&mut self, endings: impl Iterator<Item = Ending>) {
        self.segments.endings = endings.collect();
    }

    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    /// The segments that have joined or left the log, or have other holders, since the last call.
    pub fn take_changed(&mut self) -> Vec<scatterback_protocol::SegmentId> {
        self.segments.take_changed()
    }

    pub fn head_id(&self) -> Option<scatterback_protocol::SegmentId> {
        self.chain.head().map(Head::id)
    }

    pub fn synopsis(&self) -> Option<&scatterback_protocol::will::Synopsis> {
        self.chain.synopsis.as_ref()
    }

    pub fn head_backups(&self) -> impl Iterator<Item = NodeId> {
        let backups = self.chain.head().into_iter().flat_map(Head::backups);
        backups.map(|backup| backup.node)
    }

    pub fn head_spares(&self) -> impl Iterator<Item = NodeId> {
        let spares = self
            .chain
            .head()
            .into_iter()
            .flat_map(|it| it.jury.spares());
        spares.map(|spare| spare.node)
    }

    /// A head that is only waiting for the coordinator or for a disk is answered all the same.
    /// And where all disks have failed, this master's memory is the only copy that can be read.
    pub fn is_cut_off(&self, now: Time) -> bool {
        now >= self.chain.lease().answered_in_full() + self.timing.lease()
            && !self.placement.have_all_disks_failed()
    }

    /// It is cut off, and fewer than three machines answer its probes.
    pub fn is_isolated(&self) -> bool {
        self.isolation.as_ref().is_some_and(Isolation::is_isolated)
    }

    pub fn figures(&self, map: &ClusterMap) -> Figures {
        let head: Vec<_> = self
            .chain
            .head()
            .into_iter()
            .flat_map(Head::backups)
            .collect();
        let going_home = self.spreading.going_home(&self.segments, map) as u64;
        let astray = self.spreading.astray() as u64 + u64::from(self.placement.is_astray(&head));
        let head = self.placement.racks(&head, map);
        let exposed = |it| self.spreading.exposed(it) as u64 + u64::from(head.is_exposed(it));
        let is_head_crowded = head.crowding() > self.placement.least_crowding();
        let crowded = self.spreading.improvable(&self.placement);
        let crowded: usize = crowded.map(|ids| ids.len()).sum();
        Figures {
            segments_exposed: exposed(Domain::Rack),
            segments_in_one_zone: Some(exposed(Domain::Zone)),
            segments_astray: (self.placement.has_homes()).then_some(astray + going_home),
            segments_crowded: crowded as u64 + u64::from(is_head_crowded),
            segments: (self.segments.count() + self.chain.head().iter().len()) as u64,
            heads_abandoned: self.chain.heads_abandoned(),
            segments_short: (self
                .copying
                .count(Purpose::Repair)
                .saturating_sub(going_home))
            .max(self.segments.is_checking().into()),
            segments_lone: self.spreading.lone() as u64,
            segments_delayed: self.copying.delayed(),
            segments_staged: self.copying.count(Purpose::Replayed)
                + self.copying.count(Purpose::Merged),
            staged: self.copying.staged(),
            ..Figures::default()
        }
    }

    /// Until then, a coordinator can be expected to record a min open segment.
    pub fn set_supervised_until(&mut self, until: Time) {
        self.chain.set_supervised_until(until);
    }

    /// How far the log is saved.
    pub fn durable_mark(&self) -> DurableMark {
        self.chain.durable_mark()
    }

    /// Further writes are saved only when their backups also hold this counter of the store
    /// (rule: store-never-goes-back).
    pub fn rely_on(&mut self, counter: u64) {
        self.chain.rely_on(counter);
    }

    /// Tells the head's backups of this counter of the store.
    pub fn tell_counter(&mut self, counter: u64, now: Time) {
        self.chain.tell_counter(counter, now);
    }

    /// Whether a store that went back to before this counter would be noticed.
    pub fn is_counter_heard(&self, counter: u64) -> bool {
        self.chain.is_counter_heard(counter)
    }

    pub fn follow_map(&mut self, turn: &Turn) {
        self.placement.follow_map(turn);
        self.chain.follow_map(turn.map);
        self.segments.follow_map(turn.map);
        self.copying.follow_map(turn.map);
    }

    pub fn disconnected(&mut self, peer: Addr, now: Time) {
        self.chain.disconnected(peer, now, &mut self.placement);
    }

    pub fn probe_answered(&mut self, incarnation: LogId) {
        self.placement.probe_answered(incarnation);
        if let Some(isolation) = &mut self.isolation {
            isolation.probe_answered(incarnation);
        }
    }

    /// Messages that are not about replication, or are for an earlier incarnation, are ignored.
    pub fn handle(&mut self, from: Addr, message: ToMaster, log: &Log, turn: &mut Turn) {
        let (mine, is_checking) = (self.log, self.segments.is_checking());
        match message {
            ToMaster::Ack {
                log,
                segment,
                ticket,
                held,
                is_disk_low,
                write_rate,
                counter,
                is_unsynced,
                takes_removals,
                heard,
                clock,
            } if log == mine => {
                let answer = head::Answer {
                    ticket,
                    held,
                    is_disk_low,
                    takes_removals,
                    write_rate,
                    counter,
                    heard,
                    is_unsynced,
                };
                self.chain.acked(
                    from,
                    segment,
                    (answer, clock.map(Time)),
                    &mut self.placement,
                    turn,
                );
            }
            ToMaster::Confirmed { question, .. } if question.log == mine && question.is_trial => {
                self.chain.passed_trial(question, turn.now)
            }
            ToMaster::Confirmed { question, clock } if question.log == mine => {
                let testimony = Testimony {
                    incarnation: question.incarnation,
                    ticket: Time(question.ticket),
                    reading: Some(Time(clock)),
                    is_datagram: question.is_datagram,
                    brief: question.brief,
                };
                self.chain.hear(testimony, turn.now)
            }
            ToMaster::Closed { log, segment, .. } if log == mine => {
                self.chain.closed(from, segment, turn.now)
            }
            ToMaster::Refused { log, segment } if log == mine => {
                self.chain
                    .refused(from, segment, turn.now, &mut self.placement)
            }
            ToMaster::MinOpenSegmentRaised {
                log,
                min_open_segment,
                counter,
                ..
            } if log == mine => self
                .chain
                .min_open_segment_raised(min_open_segment, counter, turn),
            ToMaster::Inventory(inventory) if inventory.log == mine => {
                // A replica must not be freed because a dead backup is still counted.
                for replica in (inventory.replicas.iter()).filter(|_| is_checking) {
                    self.segments.check(replica.segment.id, turn.map);
                }
                self.keepers.reconcile(&inventory, &self.segments, turn);
                let (segments, copying) = (&mut self.segments, &mut self.copying);
                inventory::reconcile(inventory, &self.chain, segments, copying, turn);
            }
            ToMaster::Copy(report) if report.log == mine => {
                if let Some(id) = report.segment.id.described() {
                    return self.keepers.reported(id, report, &self.segments, turn);
                }
                let backup = turn.map.alive(report.backup, report.incarnation);
                if backup.is_some_and(|it| it.is_disk_failed) {
                    return;
                }
                if let Some((backup, segments)) = backup.zip(report.last_room) {
                    self.placement.note_last_room(backup, segments, turn);
                }
                // If the segment has gone bad in memory, every further attempt would fail too.
                if matches!(report.outcome, CopyOutcome::CannotFetch)
                    && let Some(segment) = self.segments.get(report.segment.id)
                {
                    segment.check_bytes(log);
                }
                self.copying
                    .reported(report, &mut self.segments, &mut self.placement, turn.now)
            }
            ToMaster::Fetch(fetch) => self.segments.serve_fetch(from, fetch, log, turn.out),
            _ => {}
        }
    }

    /// Takes in what the backups have confirmed. Returns the revisions that are done now.
    pub fn count_confirmations(&mut self, log: &mut Log, now: Time) -> Vec<RevisionId> {
        self.chain.count_confirmations(log, &self.placement, now);
        self.chain.confirm_reads();
        self.chain.review_rest(now);
        let mut done = self.segments.take_copied_parts();
        if self.chain.has_saved_its_digest() {
            done.extend(self.segments.take_published());
        }
        done
    }

    /// Sends what is new in the log, and returns when to be called again.
    pub fn replicate(&mut self, log: &mut Log, turn: &mut Turn) -> Time {
        let probes = self.check_isolation(turn);
        let Replication {
            chain,
            segments,
            copying,
            placement,
            spreading,
            keepers,
            next_chores,
            timing,
            ..
        } = self;
        placement.forget_disk_low(turn);
        chain.collect_appends(log);
        segments.stage_revisions(log, chain.last_appended());
        segments.check_some(turn.map);
        let copies = copying.poll(segments, placement, log, turn);
        for id in spreading.follow(segments, placement, turn) {
            keepers.review(id, segments, turn);
        }
        let has_more =
            segments.is_checking() || spreading.is_behind() || placement.is_renewing_homes();
        if !has_more && next_chores.fire(turn.now, timing.spreading()) {
            let has_repairs = copying.count(Purpose::Repair) > 0;
            let others = copying.count(Purpose::Replayed) + copying.count(Purpose::Merged);
            if !keepers.yield_to_copies(has_repairs || others > 0, *timing, turn.now) {
                keepers.ask_some(segments, placement, *timing, turn);
            }
            if !has_repairs {
                spreading.move_some(segments, placement, turn);
            }
        }
        // The deletions that a new min open segment allows must not go ahead of its counter.
        if !chain.awaits_counter() {
            segments.free_retired(chain.earliest_end(), turn);
            if let Some(lasting) = chain.lasting_unaided(turn) {
                segments.forget_retired(lasting, turn);
            }
        }
        let parts = &mut Parts {
            log,
            segments,
            placement,
        };
        let deadline = probes.min(copies).min(chain.drive(parts, turn));
        if has_more { turn.now } else { deadline }
    }

    fn check_isolation(&mut self, turn: &mut Turn) -> Time {
        // A new master is cut off until its first head has answered.
        let is_new = turn.now < self.chain.lease().began() + self.timing.lease();
        if is_new || !self.is_cut_off(turn.now) {
            self.isolation = None;
            return Time::NEVER;
        }
        let isolation = self.isolation.get_or_insert_default();
        isolation.probe(&mut self.placement, self.timing, turn)
    }
}
