//! Shares each quota out among the masters, and evicts keys (rule: only-caches-are-evicted).
//!
//! Each master tells the map's first living node what its keys take, and is told what all the others' do. It may use
//! what they leave. Nothing waits for that, so a quota can be passed by what is written between two reports.

use crate::host::Writes;
use crate::sweeper::{self, Context};
use crate::view::LOOKUP_WORK;
use scatterback_keyspace::{memory_bytes, notes};
use scatterback_log::{Entry, Intent, Kind, quotas};
use scatterback_protocol::definitions::DefinitionsMessage;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::quotas::{Quota, QuotaUse};
use scatterback_protocol::{Addr, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time between two reports, for every fifty nodes. One whose use changes fast reports twenty times as often.
const BETWEEN_REPORTS: Duration = Duration::from_millis(100);
/// That is as much as all clients' requests may do in a turn.
const TURN_WORK: usize = 2 << 20;
/// The sweeper takes so long for each byte of a large collection. Only then is its memory free.
const NANOSECONDS_PER_PAGED_BYTE: u64 = 10;

/// One master's side. It lasts as long as the log.
#[derive(Default)]
pub struct Warden {
    /// Of the definitions that the log has.
    revision: u64,
    quotas: Vec<Quota>,
    nodes: u64,
    /// The last report, and its time.
    reported: Option<(QuotaUse, Time)>,
    rests_until: Time,
    pub next_turn: Option<Time>,
}

/// What the nodes tell each other.
#[derive(Default)]
pub struct Reports {
    /// What the other masters were last said to use.
    pub(crate) of_others: QuotaUse,
    pub(crate) unsent: Option<QuotaUse>,
    /// At the node that adds them up: each one's last, their sum, and the version of the map that they were checked by.
    heard: BTreeMap<Addr, QuotaUse>,
    sum: QuotaUse,
    map_version: u64,
}

impl Warden {
    #[inline]
    pub fn take_turn(&mut self, context: &mut Context) {
        if context
            .shared
            .users_revision
            .is_some_and(|it| it != self.revision)
            && let Some(map) = context.host.last_map()
        {
            (self.revision, self.quotas) =
                (map.definitions.revision, map.definitions.quotas.clone());
            (self.reported, self.next_turn) = (None, None);
            quotas::set(context.host.log(), &self.quotas, memory_bytes);
        }
        if !self.quotas.is_empty() {
            let next_report = self.report(context);
            let next_count = quotas::count_some(context.host.log()).then_some(context.clock.now);
            self.next_turn = [next_report, next_count, self.evict(context)]
                .into_iter()
                .flatten()
                .min();
        }
    }

    /// Sets the log's limits, and reports its use if that is due. Returns when it next is.
    fn report(&mut self, context: &mut Context) -> Option<Time> {
        let (now, used) = (context.clock.now, quotas::used(context.host.log())?);
        let reports = &mut context.shared.definitions.reports;
        let pause = BETWEEN_REPORTS * (1 + self.nodes as u32 / 50);
        let is_due = |(last, at): (QuotaUse, Time)| {
            let has_changed = |(at, quota): (usize, &Quota)| {
                used.bytes[at].abs_diff(last.bytes[at]) > quota.bytes / 32 / self.nodes
            };
            at + pause <= now
                || at + pause / 20 <= now && self.quotas.iter().enumerate().any(has_changed)
        };
        if self.reported.is_none_or(is_due) {
            self.nodes = context.host.last_map()?.up().count().max(1) as u64;
            (self.reported, reports.unsent) = (Some((used, now)), Some(used));
        }
        let (own, at) = self.reported?;
        let all = own.plus(reports.of_others);
        let limit = |(at, quota): (usize, &Quota)| {
            let left = quota.bytes as i64 - all.bytes[at] as i64;
            match quota.evicts {
                false => own.bytes[at].saturating_add_signed(left),
                // A cache is always full, so those that have more than an equal part must give some up.
                true => (own.bytes[at].saturating_add_signed(left / self.nodes as i64))
                    .max(quota.bytes / self.nodes),
            }
        };
        quotas::limit(
            context.host.log(),
            self.quotas.iter().enumerate().map(limit),
        );
        Some(at + pause)
    }

    /// An eviction is a request that deletes the key. Returns when to go on, if more are due.
    fn evict(&mut self, context: &mut Context) -> Option<Time> {
        let (now, mut work) = (context.clock.now, 0);
        loop {
            let quota = quotas::due(context.host.log())?;
            if now < self.rests_until || work >= TURN_WORK {
                return Some(self.rests_until.max(now));
            } else if matches!(
                context.host.writes(),
                Writes::Backlogged | Writes::Refused(_)
            ) {
                return Some(now + sweeper::BETWEEN_TURNS);
            }
            let (victims, visited) = quotas::victims(context.host.log(), quota);
            work += visited * LOOKUP_WORK / 4;
            let mut are_all_held = !victims.is_empty();
            for (slot, key, kind) in victims {
                let log = context.host.log();
                if quotas::due(log) != Some(quota) {
                    break;
                }
                let before = quotas::used(log)?.bytes[quota];
                let was_there = sweeper::run(context, slot, &key, &mut work, |call| {
                    notes::evict(&mut call.keys, call.args[0])
                });
                // A key that a request has only staged counts, although it is not there yet.
                let is_staged = |it: Entry| Intent::of(&it).is_some();
                are_all_held &= was_there.is_none()
                    || context.host.log().get(slot, &key).is_some_and(is_staged);
                if was_there == Some(true) {
                    let bytes =
                        before.saturating_sub(quotas::used(context.host.log())?.bytes[quota]);
                    quotas::note_eviction(context.host.log(), quota, bytes);
                    context.shared.stats.evicted += 1;
                    if kind == Kind::Root {
                        self.rests_until = self.rests_until.max(now)
                            + Duration::from_nanos(bytes * NANOSECONDS_PER_PAGED_BYTE);
                    }
                }
            }
            if are_all_held {
                quotas::note_held(context.host.log(), quota);
                self.rests_until = now + sweeper::BETWEEN_TURNS;
            }
        }
    }
}

impl Reports {
    pub(crate) fn send(&mut self, map: &ClusterMap, myself: Addr, out: &mut Outbox) {
        match self.unsent.take().zip(map.up().next()) {
            Some((own, first)) if first.profile.peer_addr == myself => {
                self.of_others = self.add(myself, own, map)
            }
            Some((own, first)) => out.send(
                first.profile.peer_addr,
                ToNode::Definitions(DefinitionsMessage::OwnUse(own.into())),
            ),
            None => {}
        }
    }

    /// Takes one node's report, and returns what all the others use.
    pub(crate) fn add(&mut self, node: Addr, its: QuotaUse, map: &ClusterMap) -> QuotaUse {
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            let living = BTreeSet::from_iter(map.up().map(|it| it.profile.peer_addr));
            self.heard.retain(|node, _| living.contains(node));
            let none = QuotaUse::none_of(&map.definitions.quotas);
            self.sum = self.heard.values().copied().fold(none, QuotaUse::plus);
        }
        let of_others = self
            .heard
            .insert(node, its)
            .map_or(self.sum, |last| self.sum.minus(last));
        self.sum = of_others.plus(its);
        of_others
    }
}
