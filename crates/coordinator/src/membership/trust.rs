//! Nodes that live, but are no good: they lose packets, or keep falling silent.
//!
//! Such a node is *shunned*. It gives up its slots, and is an heir or a backup only as a last resort.
//! It is trusted again after a *probation* without a fault, which doubles each time that it relapses.

use super::Detector;
use crate::store::Store;
use crate::{Ticks, Turn};
use scatterback_protocol::map::{ClusterMap, Duty, Fault, Member, Trust};
use scatterback_protocol::pulse::Loss;
use scatterback_protocol::{COPIES, LogId, NodeId, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// From here on, over one write in a hundred waits for TCP's timer.
const LOSS_MAX: Loss = Loss::percent(2);
/// A node must lose so many times as much as the median one. Otherwise the fault is the network's.
const TIMES_THE_MEDIAN: u32 = 3;
/// The longest probation is about three hours.
const STRIKES_MAX: u8 = 11;
/// One node in so many may be shunned, and no more than a few may be giving up slots at once.
const NODES_PER_SHUNNED: usize = 5;
const VACATING_MAX: usize = 2;

#[derive(Default)]
pub struct Records(BTreeMap<NodeId, Record>);

/// A new coordinator knows only the strikes, so probations begin anew with it.
struct Record {
    /// The node's entry when it last joined.
    member: Member,
    /// If that log has ended, it was by our own decision.
    is_evicted: bool,
    lossy_since: Option<Ticks>,
    /// The last two times that its process outlived a verdict of death, the older first.
    woke_at: [Option<Ticks>; 2],
    /// Or when its trust last changed, if that was later.
    faulty_at: Ticks,
}

impl Records {
    /// Proposes the changes of trust. Returns a lossy master whose slots its backups can give to
    /// others far sooner than it could itself.
    pub fn review(&mut self, detector: &Detector, store: &mut Store, turn: &Turn) -> Option<LogId> {
        let up = Vec::from_iter(store.draft().map.up().map(|it| it.id));
        let loss = |node| detector.health(node).map(|it| it.loss);
        let mut losses = Vec::from_iter(up.iter().filter_map(|&it| loss(it)));
        losses.sort_unstable();
        let median = losses.get(losses.len() / 2)?;
        let too_much = LOSS_MAX.max(Loss(median.0.saturating_mul(TIMES_THE_MEDIAN)));
        let mut evicted = None;
        for node in up {
            let (map, member) = (&store.draft().map, &store.draft().map.members[&node]);
            let record = self
                .0
                .entry(node)
                .or_insert_with(|| Record::new(member, turn));
            let fault = record.find_fault(member, loss(node) >= Some(too_much), turn);
            let trust = record.judge(member.trust, fault, turn);
            let is_new_outcast = trust.shunned_for.is_some() && member.is_trusted();
            if trust != member.trust && (!is_new_outcast || can_spare(member, map, detector)) {
                tracing::warn!(node = member.profile.name, ?trust, "its trust changes");
                store.propose_member(Member {
                    trust,
                    ..member.clone()
                });
            } else if evicted.is_none()
                && fault == Some(Fault::LosesPackets)
                && !member.is_trusted()
                && let Some(health) = detector.health(node)
                && health.slots_kept > 0
                && health.takes_writes
                && !health.has_short_segments
                && can_spare(member, map, detector)
            {
                (evicted, record.is_evicted) = (Some(member.log), true);
            }
        }
        evicted
    }
}

impl Record {
    fn new(member: &Member, turn: &Turn) -> Record {
        Record {
            member: member.clone(),
            is_evicted: false,
            lossy_since: None,
            woke_at: [None; 2],
            faulty_at: turn.ticks,
        }
    }

    /// Two wrong verdicts are no fault, since any machine may be paused, and they cost little.
    fn find_fault(&mut self, member: &Member, is_lossy: bool, turn: &Turn) -> Option<Fault> {
        let lasts = |since: Ticks, time| turn.ticks - since >= turn.config.ticks_in(time);
        self.lossy_since = is_lossy.then(|| self.lossy_since.unwrap_or(turn.ticks));
        if self.member.log != member.log {
            let has_woken = self.member.has_process_of(member.nonce) && !self.is_evicted;
            let woke_lately = self.woke_at[0].is_some_and(|it| !lasts(it, Timing::relapse));
            (self.member, self.is_evicted) = (member.clone(), false);
            self.woke_at = [self.woke_at[1], Some(turn.ticks)].map(|it| it.filter(|_| has_woken));
            if has_woken && (woke_lately || member.trust.strikes > 0) {
                return Some(Fault::FallsSilent);
            }
        }
        (self.lossy_since).and_then(|it| lasts(it, Timing::lossy).then_some(Fault::LosesPackets))
    }

    fn judge(&mut self, before: Trust, fault: Option<Fault>, turn: &Turn) -> Trust {
        let (mut trust, clean_for) = (before, turn.ticks - self.faulty_at);
        let is_over = |time| {
            clean_for >= turn.config.ticks_in(time) << before.strikes.clamp(1, STRIKES_MAX) >> 1
        };
        match (fault, before.shunned_for) {
            (Some(Fault::LosesPackets), Some(_)) => trust.shunned_for = fault,
            (Some(_), _) => {
                trust.shunned_for = fault;
                trust.strikes = before.strikes.min(STRIKES_MAX - 1) + 1;
            }
            (None, Some(_)) if is_over(Timing::probation) => trust.shunned_for = None,
            (None, None) if is_over(Timing::relapse) => trust.strikes = 0,
            (None, _) => {}
        }
        if fault.is_some() || trust != before {
            self.faulty_at = turn.ticks;
        }
        trust
    }
}

/// Whether the others are enough to take writes, and have room for twice its data.
fn can_spare(member: &Member, map: &ClusterMap, detector: &Detector) -> bool {
    let others = || map.up().filter(|it| it.id != member.id);
    let health = |it: &Member| detector.health(it.id).unwrap_or_default();
    let shunned = || others().filter(|it| !it.is_trusted());
    let sound = || others().filter(|it| it.is_in_service() && !it.is_disk_failed);
    let free_bytes: u64 = sound().map(|it| health(it).free_bytes()).sum();
    member.duty == Duty::Full
        && shunned().count() < (map.up().count() / NODES_PER_SHUNNED).max(1)
        && shunned().filter(|it| health(it).slots_kept > 0).count() < VACATING_MAX
        && BTreeSet::from_iter(sound().map(|it| &it.profile.machine)).len() > COPIES
        && free_bytes / 2 >= health(member).live_bytes
}
