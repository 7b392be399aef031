//! Gives the log the cluster's quotas, and evicts the keys of caches (rule: only-caches-are-evicted).
//!
//! An eviction is a request that deletes a key. So it is saved, needs the lease, and reaches watches, clients' caches,
//! subscribers and the feed, like any other.

use crate::families::quota;
use crate::host::{Access, Writes};
use crate::sweeper::{self, BETWEEN_TURNS, Context};
use crate::view::{LOOKUP_WORK, notes};
use scatterback_keyspace::collection::memory_bytes;
use scatterback_log::Log;
use scatterback_log::quotas::{self, Victim};
use scatterback_protocol::Time;
use scatterback_spec::events::EVICTED;
use std::time::Duration;

/// That is as much as all clients' requests may do in a turn.
const TURN_WORK: usize = 2 << 20;
/// The sweeper takes so long for each byte of a large collection. Only then is its memory free.
const NANOSECONDS_PER_PAGED_BYTE: u64 = 10;
/// After so many turns that have found nothing to evict, which take half a second, writes stop waiting.
const VAIN_TURNS_MAX: u32 = 100;

#[derive(Default)]
pub struct Evictor {
    /// One for each quota.
    paces: Vec<Pace>,
}

#[derive(Clone, Copy, Default)]
struct Pace {
    rests_until: Time,
    /// It asks for no turn before this. The backups' answer brings one, in which it must come before the clients.
    hindered_until: Time,
    vain_turns: u32,
}

impl Evictor {
    #[inline]
    pub fn take_turn(&mut self, context: &mut Context) {
        let known = quotas::revision(context.host.log());
        if let Some(all) = context.host.definitions().filter(|it| it.revision != known) {
            let (revision, all) = (all.revision, quota::all_in(all));
            quotas::set(context.host.log(), revision, all, memory_bytes);
        }
        if quotas::exist(context.host.log()) {
            self.count_and_evict(context);
        }
    }

    #[inline]
    pub fn next_turn(&self, log: &Log) -> Option<Time> {
        quotas::exist(log).then_some(())?;
        let rest = |quota| {
            self.paces
                .get(quota)
                .map_or(Time(0), |it: &Pace| it.rests_until.max(it.hindered_until))
        };
        (quotas::is_counting(log).then_some(Time(0))).or_else(|| quotas::due(log).map(rest).min())
    }

    #[inline(never)]
    fn count_and_evict(&mut self, context: &mut Context) {
        let log = context.host.log();
        quotas::count_some(log);
        self.paces.resize(quotas::usage(log).len(), Pace::default());
        // The writes of one cache must not wait until another has shrunk.
        let allowed = TURN_WORK / quotas::due(log).count().max(1);
        for (quota, pace) in self.paces.iter_mut().enumerate() {
            if pace.rests_until <= context.clock.now && quotas::is_due(context.host.log(), quota) {
                pace.evict(context, quota, allowed);
            }
            if !quotas::is_due(context.host.log(), quota) {
                pace.vain_turns = 0;
                quotas::end_credit(context.host.log(), quota);
            }
            quotas::set_stuck(context.host.log(), quota, pace.vain_turns >= VAIN_TURNS_MAX);
        }
    }
}

impl Pace {
    fn evict(&mut self, context: &mut Context, quota: usize, allowed: usize) {
        let (now, mut work, mut has_evicted) = (context.clock.now, 0, false);
        let may_append = |it: &Context| !matches!(it.host.writes(), Writes::Backlogged);
        let is_due = |it: &mut Context| quotas::is_due(it.host.log(), quota);
        while work < allowed && self.rests_until <= now && may_append(context) && is_due(context) {
            for victim in choose(context, quota, &mut work) {
                if self.rests_until <= now
                    && is_due(context)
                    && let Some(bytes) = delete(context, quota, &victim, &mut work)
                {
                    let ns = u64::from(victim.has_pages) * bytes * NANOSECONDS_PER_PAGED_BYTE;
                    (self.rests_until, has_evicted) = (now + Duration::from_nanos(ns), true);
                }
            }
        }
        if has_evicted {
            self.vain_turns = 0;
        } else if may_append(context) && context.host.map().is_some() {
            self.vain_turns = self.vain_turns.saturating_add(1);
            self.rests_until = now + BETWEEN_TURNS;
        } else {
            self.hindered_until = now + BETWEEN_TURNS;
        }
    }
}

/// The oldest quarter of a sample.
fn choose(context: &mut Context, quota: usize, work: &mut usize) -> Vec<Victim> {
    let (mut victims, visited) = quotas::victims(context.host.log(), quota);
    *work += visited * LOOKUP_WORK / 4;
    // What a replay has brought so far may be outdated, and is left until it has ended.
    victims.retain(|it| match context.host.access(it.slot) {
        Access::Restoring { final_above, .. } => it.seq > final_above,
        access => access == Access::Open,
    });
    victims.truncate(victims.len().div_ceil(4));
    victims
}

/// Returns how much that has freed, unless it would be held or refused.
fn delete(context: &mut Context, quota: usize, victim: &Victim, work: &mut usize) -> Option<u64> {
    let before = quotas::used(context.host.log(), quota);
    let was_there = sweeper::run(context, victim.slot, &victim.key, work, |call| {
        let (keys, key) = (&mut call.data.keys, call.data.args[0]);
        // One that has expired is deleted as that.
        let is_there = notes::exists(keys, key)?;
        if is_there {
            keys.delete(key);
            notes::name(keys, EVICTED, key);
        }
        Ok(is_there)
    })?;
    context.shared.stats.evicted += u64::from(was_there);
    let bytes = before.saturating_sub(quotas::used(context.host.log(), quota));
    quotas::note_eviction(context.host.log(), quota, bytes);
    (bytes > 0).then_some(bytes)
}
