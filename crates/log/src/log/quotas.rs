//! Keeps each prefix within this master's part of its quota, and chooses the keys to evict. The log deletes none of
//! them itself.

use super::Log;
use crate::memory::{AppendError, Purpose};
use crate::store::meter::{Meter, is_whole};
use scatterback_format::entry::{Kind, Write};
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_protocol::quotas::{QUOTAS_MAX, Quota, QuotaUse};
use scatterback_protocol::slot::SLOT_COUNT;

pub use crate::store::meter::Scales;

/// Caches are evicted while less than one part in so many of the master's room is left. Their writes wait at half of
/// that, so the rest is always there for other keys.
const ROOM_PARTS: usize = 16;
/// Eviction begins one part in so many below a limit, so that writes seldom wait for it.
const LIMIT_PARTS: u64 = 32;
/// The oldest quarter of so many keys is evicted.
const SAMPLE_KEYS: usize = 16;
const SAMPLE_ENTRIES_MAX: usize = 512;
const CREDIT_BYTES_MAX: i64 = 1 << 20;

/// The state of each quota at this master.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    bytes_max: u64,
    /// A cache that is beyond its limit may add half of what is evicted. Otherwise a limit that is lowered would stop
    /// its writes for long, and all that share a connection with them.
    credit_bytes: i64,
    /// The slot and the hash at which the search for old keys goes on.
    hand: (usize, u32),
    /// How many slots that has passed since the last eviction.
    slots_in_vain: usize,
    /// It has gone all the way round, and requests hold all that it has found.
    is_stuck: bool,
}

impl Allowance {
    pub const UNLIMITED: [Allowance; QUOTAS_MAX] = [Allowance {
        bytes_max: u64::MAX,
        credit_bytes: 0,
        hand: (0, 0),
        slots_in_vain: 0,
        is_stuck: false,
    }; _];
}

/// Nothing is refused or evicted for a new prefix until [`limit`] has been called.
pub fn set(log: &mut Log, quotas: &[Quota], scales: Scales) {
    let prefixes = |all: &[Quota]| Vec::from_iter(all.iter().map(|it| it.prefix.clone()));
    match &mut log.store.meter {
        Some(meter) if prefixes(&meter.quotas) == prefixes(quotas) => meter.quotas = quotas.into(),
        meter => {
            *meter = (!quotas.is_empty()).then(|| Meter::new(quotas, scales).into());
            log.allowances = Allowance::UNLIMITED;
        }
    }
}

/// Says how much the keys of each quota may take here.
pub fn limit(log: &mut Log, limits: impl Iterator<Item = u64>) {
    (log.allowances.iter_mut().zip(limits)).for_each(|(it, bytes_max)| it.bytes_max = bytes_max);
}

/// Takes one short turn at counting the keys that are older than their quotas. Returns whether some are left.
pub fn count_some(log: &mut Log) -> bool {
    let mut meter = log.store.meter.take();
    let has_more =
        (meter.as_mut()).is_some_and(|it| it.count_some(log.store.index(), log.store.buffers()));
    log.store.meter = meter;
    has_more
}

/// None if there are no quotas.
pub fn used(log: &Log) -> Option<QuotaUse> {
    log.store.meter.as_ref().map(|it| it.used)
}

/// The quota of which some keys should be evicted now.
pub fn due(log: &Log) -> Option<usize> {
    let meter = log.store.meter.as_ref()?;
    let used = &meter.used.bytes;
    let caches = || (0..meter.quotas.len()).filter(|&it| meter.quotas[it].evicts && used[it] > 0);
    let excess = |&quota: &usize| {
        let most = log.allowances[quota].bytes_max;
        used[quota].saturating_sub(most - most / LIMIT_PARTS)
    };
    // The writes of one cache must not wait until another has shrunk.
    let neediest =
        (caches().filter(|it| excess(it) > 0)).min_by_key(|&it| log.allowances[it].credit_bytes);
    let can_shrink = |&quota: &usize| !log.allowances[quota].is_stuck;
    let largest = || {
        caches()
            .max_by_key(|it| (can_shrink(it), used[*it]))
            .filter(|_| lacks_room(log, ROOM_PARTS))
    };
    neediest.filter(can_shrink).or_else(largest).or(neediest)
}

/// Some keys of a quota that were written longest ago, and how many entries it has looked at to find them.
pub fn victims(log: &mut Log, quota: usize) -> (Vec<(Slot, Vec<u8>, Kind)>, usize) {
    let (store, hand) = (&log.store, &mut log.allowances[quota].hand);
    let meter = store.meter.as_ref().expect("it has that quota");
    let (mut sample, mut visited, mut slots_passed) = (Vec::new(), 0, 0);
    while sample.len() < SAMPLE_KEYS && visited < SAMPLE_ENTRIES_MAX && slots_passed < SLOT_COUNT {
        let (slot, mut next) = (Slot::at(hand.0), None);
        if meter.bytes_in(slot, quota) > 0 && is_whole(store.index().state(slot)) {
            next = store
                .index()
                .scan(slot, hand.1, SAMPLE_KEYS, |hash, location| {
                    visited += 1;
                    if hash & store.index().hidden_bit() == 0
                        && let entry = store.entry(location).decode()
                        && let Some((its, 1..)) = meter.weigh(&entry.into())
                        && (its == quota || Mutant::EvictDurable.is_on())
                    {
                        sample.push(entry);
                    }
                });
        }
        slots_passed += usize::from(next.is_none());
        *hand = next.map_or(((hand.0 + 1) % SLOT_COUNT, 0), |cursor| (hand.0, cursor));
    }
    log.allowances[quota].slots_in_vain += slots_passed;
    sample.sort_unstable_by_key(|it| it.seq);
    sample.truncate(sample.len().min(SAMPLE_KEYS).div_ceil(4));
    let keys = sample.iter().map(|it| (it.slot, it.key.to_vec(), it.kind));
    (keys.collect(), 1 + visited + slots_passed / 32)
}

/// A key of so many bytes has been evicted.
pub fn note_eviction(log: &mut Log, quota: usize, bytes: u64) {
    let allowance = &mut log.allowances[quota];
    allowance.credit_bytes = CREDIT_BYTES_MAX.min(allowance.credit_bytes + bytes as i64 / 2);
    (allowance.slots_in_vain, allowance.is_stuck) = (0, false);
    log.keys_evicted += 1;
}

/// None of the last [`victims`] could be evicted, so the search leaves their slot. If no other slot does better, writes
/// go on beyond the limit, since they may belong to the very request that holds those keys.
pub fn note_held(log: &mut Log, quota: usize) {
    let allowance = &mut log.allowances[quota];
    if let (slot, 1..) = allowance.hand {
        allowance.hand = ((slot + 1) % SLOT_COUNT, 0);
        allowance.slots_in_vain += 1;
    }
    if allowance.slots_in_vain >= SLOT_COUNT {
        (allowance.credit_bytes, allowance.is_stuck) = (CREDIT_BYTES_MAX, true);
    }
}

/// Only growth is refused or held, so a prefix that is full can still be overwritten and deleted.
#[inline(never)]
pub(super) fn admit(log: &mut Log, slot: Slot, writes: &[Write]) -> Result<(), AppendError> {
    let is_counted = is_whole(log.store.index().state(slot));
    let Some(meter) = log.store.meter.as_ref().filter(|_| is_counted) else {
        return Ok(());
    };
    let mut added = [0; QUOTAS_MAX];
    (writes.iter().filter_map(|it| meter.weigh(it)))
        .for_each(|(quota, bytes)| added[quota] += bytes);
    for (quota, Quota { evicts, .. }) in
        meter.quotas.iter().enumerate().filter(|it| added[it.0] > 0)
    {
        let (used, most) = (meter.used.bytes[quota], log.allowances[quota].bytes_max);
        let is_crowded = *evicts && lacks_room(log, 2 * ROOM_PARTS);
        let is_full = match evicts {
            true => used > most || is_crowded,
            false => used + added[quota] > most,
        };
        let allowance = &mut log.allowances[quota];
        if !is_full {
            (allowance.credit_bytes, allowance.is_stuck) = (0, false);
            continue;
        }
        let olds = writes
            .iter()
            .filter_map(|it| log.store.locate(slot, it.key));
        let olds = olds.filter_map(|it| meter.weigh(&log.store.entry(it).decode().into()));
        let growth =
            added[quota].saturating_sub(olds.filter(|it| it.0 == quota).map(|it| it.1).sum());
        let credit = &mut allowance.credit_bytes;
        match evicts {
            _ if growth == 0 => {}
            false if used + growth <= most => {}
            false => return Err(AppendError::OverQuota),
            true if used == 0 || is_crowded && allowance.is_stuck => {
                return Err(AppendError::OutOfMemory);
            }
            true if *credit <= 0 => return Err(AppendError::CleanerBehind),
            true => *credit -= growth as i64,
        }
    }
    Ok(())
}

/// The room can shrink at a stroke, as when slots arrive. A write then waits for as long as a cache can give way.
#[cold]
pub(super) fn for_lack_of_room(log: &Log, purpose: Purpose) -> AppendError {
    match purpose == Purpose::Ordinary && due(log).is_some_and(|it| !log.allowances[it].is_stuck) {
        true => AppendError::CleanerBehind,
        false => AppendError::OutOfMemory,
    }
}

fn lacks_room(log: &Log, parts: usize) -> bool {
    let (data_bytes, room_bytes) = log.data_and_room_bytes();
    room_bytes < data_bytes / parts
}
