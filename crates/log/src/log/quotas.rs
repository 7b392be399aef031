//! Keeps each prefix within this master's share of its quota, and chooses the keys to evict. The log deletes none of
//! them itself. A quota goes by its position among those that were [`set`].

use super::Log;
use crate::memory::{AppendError, Purpose};
use crate::store::meter::{Account, Meter};
use scatterback_format::entry::{Entry, Kind, Write};
use scatterback_probes::Mutant;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{Seq, Slot};

pub use crate::store::meter::{Quota, Scales};

/// Each write is compared with all of them, and each takes 128 KiB at every node.
pub const QUOTAS_MAX: usize = 64;

/// Caches are evicted while the master's room is less than one part in so many of its data. Their writes wait at half
/// of that, so the rest is there for other keys.
const ROOM_PARTS: usize = 16;
/// Eviction begins one part in so many below a share, so that writes seldom wait for it.
const SHARE_PARTS: u64 = 32;
const SAMPLE_KEYS: usize = 16;
const SAMPLE_ENTRIES_MAX: usize = 512;
const CREDIT_BYTES_MAX: i64 = 1 << 20;

/// A key that may be evicted.
pub struct Victim {
    /// The key's slot.
    pub slot: Slot,
    /// Its name.
    pub key: Vec<u8>,
    /// The number of its last write.
    pub seq: Seq,
    /// Its memory is free only once its pages have been swept.
    pub has_pages: bool,
}

/// The revision of the definitions from which the quotas were last [`set`], or 0.
#[inline]
pub fn revision(log: &Log) -> u64 {
    log.store.meter_revision
}

/// The quotas must be in the order of their prefixes.
pub fn set(log: &mut Log, revision: u64, quotas: Vec<Quota>, scales: Scales) {
    let prefixes = accounts(log).iter().map(|it| &it.quota.prefix);
    if prefixes.eq(quotas.iter().map(|it| &it.prefix)) {
        (accounts_mut(log).iter_mut().zip(quotas)).for_each(|(it, quota)| it.quota = quota);
    } else {
        let meter = (!quotas.is_empty()).then(|| Meter::new(quotas, scales, log.store.index()));
        log.store.meter = meter.map(|it| it.succeeding(accounts(log)).into());
    }
    log.store.meter_revision = revision;
}

/// Whether there are any.
#[inline]
pub fn exist(log: &Log) -> bool {
    log.store.meter.is_some()
}

/// Takes a short turn at counting the keys that are older than their quotas, if any are left.
pub fn count_some(log: &mut Log) {
    let mut meter = log.store.meter.take();
    (meter.iter_mut()).for_each(|it| it.count_some(log.store.index(), log.store.buffers()));
    log.store.meter = meter;
}

/// Whether [`count_some`] has work left.
pub fn is_counting(log: &Log) -> bool {
    log.store.meter.as_ref().is_some_and(|it| !it.has_counted())
}

/// Each quota, with what its keys take here and what they may take.
pub fn usage(log: &Log) -> impl ExactSizeIterator<Item = (&Quota, u64, u64)> {
    (accounts(log).iter()).map(|it| (&it.quota, it.used, it.share()))
}

/// What one quota's keys take here.
pub fn used(log: &Log, quota: usize) -> u64 {
    accounts(log)[quota].used
}

/// Whether some keys of this quota should be evicted now. For lack of room, the largest cache that can gives way.
pub fn is_due(log: &Log, quota: usize) -> bool {
    let (account, all) = (&accounts(log)[quota], accounts(log).iter());
    let is_larger = |it: &Account| can_give_way(it) && it.used > account.used;
    let share = account.share();
    account.quota.evicts
        && account.used > 0
        && (account.used > share - share / SHARE_PARTS
            || lacks_room(log, ROOM_PARTS) && !all.clone().any(is_larger))
}

/// Those for which that holds.
pub fn due(log: &Log) -> impl Iterator<Item = usize> {
    (0..accounts(log).len()).filter(|&it| is_due(log, it))
}

/// The next few keys of a cache that no request holds, with the oldest first, and about how many entries it has looked at.
pub fn victims(log: &mut Log, quota: usize) -> (Vec<Victim>, usize) {
    let meter = log.store.meter.as_ref().expect("it has that quota");
    let account = &meter.accounts[quota];
    assert!(account.quota.evicts, "only caches are evicted");
    let (mut hand, mut sample, mut visited, mut slots) = (account.hand, Vec::new(), 0, 0);
    while sample.len() < SAMPLE_KEYS && visited < SAMPLE_ENTRIES_MAX && slots < SLOT_COUNT {
        let (slot, mut next) = (Slot::at(hand.0), None);
        if account.by_slot[hand.0] > 0 {
            next = log.store.skim(slot, hand.1, SAMPLE_KEYS, |entry| {
                visited += 1;
                if let Some(entry) = entry.map(|it| it.decode())
                    && let Some((its, 1..)) = meter.weigh(&entry)
                    && (its == quota || Mutant::EvictAnyKey.is_on())
                    && entry.kind != Kind::Intent
                    && log.reservations.holder(slot, entry.key).is_none()
                    && !log.locks.is_lent(entry.key)
                {
                    sample.push(entry);
                }
            });
        }
        slots += usize::from(next.is_none());
        hand = next.map_or(((hand.0 + 1) % SLOT_COUNT, 0), |cursor| (hand.0, cursor));
    }
    sample.sort_unstable_by_key(|it| it.seq);
    let victim = |it: Entry| Victim {
        slot: it.slot,
        key: it.key.to_vec(),
        seq: it.seq,
        has_pages: it.kind == Kind::Root,
    };
    let victims = sample.into_iter().map(victim).collect();
    accounts_mut(log)[quota].hand = hand;
    (victims, 1 + visited + slots / 32)
}

/// A key of so many bytes has been evicted. That earns credit only if writes were waiting for it.
pub fn note_eviction(log: &mut Log, quota: usize, bytes: u64) {
    let is_crowded = lacks_room(log, 2 * ROOM_PARTS);
    let account = &mut accounts_mut(log)[quota];
    if is_crowded || account.used + bytes > account.share() {
        account.credit = CREDIT_BYTES_MAX.min(account.credit + bytes as i64 / 2);
    }
}

/// Nothing more needs evicting. Credit that was kept would let the next burst of writes go beyond the share.
pub fn end_credit(log: &mut Log, quota: usize) {
    accounts_mut(log)[quota].credit = 0;
}

/// While nothing of a cache can be evicted, writes are refused and not held. They may belong to the very request that
/// holds its keys.
pub fn set_stuck(log: &mut Log, quota: usize, is_stuck: bool) {
    accounts_mut(log)[quota].is_stuck = is_stuck;
}

/// Only growth is refused or held, so the keys of a prefix that is full can still be overwritten and deleted.
#[inline]
pub(super) fn admit(
    log: &mut Log,
    slot: Slot,
    writes: &[Write],
    purpose: Purpose,
) -> Result<(), AppendError> {
    match exist(log) && purpose == Purpose::Ordinary {
        true => admit_growth(log, slot, writes),
        false => Ok(()),
    }
}

#[inline(never)]
fn admit_growth(log: &mut Log, slot: Slot, writes: &[Write]) -> Result<(), AppendError> {
    let meter = log.store.meter.as_ref().expect("there are quotas");
    let weigh = |&write: &Write| meter.weigh(&super::overhead::entry_of(slot, write));
    let (mut added, mut drawn) = ([0; QUOTAS_MAX], Vec::new());
    (writes.iter().filter_map(weigh)).for_each(|(quota, bytes)| added[quota] += bytes);
    for (quota, account) in (meter.accounts.iter().enumerate()).filter(|it| added[it.0] > 0) {
        let (share, evicts) = (account.share(), account.quota.evicts);
        let used = if evicts {
            account.used
        } else {
            account.charged()
        };
        let is_crowded = evicts && lacks_room(log, 2 * ROOM_PARTS);
        if used + added[quota] <= share && !is_crowded {
            continue;
        }
        let olds = (writes.iter()).filter_map(|it| log.store.locate(slot, it.key));
        let olds = olds.filter_map(|it| meter.weigh(&log.store.entry(it).decode()));
        let replaced = olds.filter(|it| it.0 == quota).map(|it| it.1).sum();
        let growth = added[quota].saturating_sub(replaced);
        // Room is made after a cache's write, so one write may take it beyond its share.
        let is_full = used + if evicts { 0 } else { growth } > share;
        if growth == 0 || !is_full && !is_crowded {
            continue;
        } else if !can_give_way(account) && is_full {
            return Err(AppendError::OverQuota);
        } else if !can_give_way(account) {
            return Err(for_lack_of_room(log, Purpose::Ordinary));
        } else if account.credit <= 0 && is_due(log, quota) {
            return Err(AppendError::CleanerBehind);
        }
        drawn.push((quota, growth.min(CREDIT_BYTES_MAX as u64) as i64));
    }
    for (quota, bytes) in drawn {
        let credit = &mut accounts_mut(log)[quota].credit;
        *credit = (*credit - bytes).max(-CREDIT_BYTES_MAX);
    }
    Ok(())
}

/// The room can shrink at a stroke, as when slots arrive. A write then waits for as long as a cache gives way.
#[cold]
pub(super) fn for_lack_of_room(log: &Log, purpose: Purpose) -> AppendError {
    match purpose == Purpose::Ordinary && due(log).any(|it| can_give_way(&accounts(log)[it])) {
        true => AppendError::CleanerBehind,
        false => AppendError::OutOfMemory,
    }
}

fn can_give_way(account: &Account) -> bool {
    account.quota.evicts && account.used > 0 && !account.is_stuck
}

fn lacks_room(log: &Log, parts: usize) -> bool {
    let (data_bytes, room_bytes) = log.data_and_room_bytes();
    room_bytes < data_bytes / parts
}

fn accounts(log: &Log) -> &[Account] {
    log.store.meter.as_ref().map_or(&[], |it| &it.accounts)
}

fn accounts_mut(log: &mut Log) -> &mut [Account] {
    (log.store.meter.as_mut()).map_or(&mut [], |it| &mut it.accounts)
}
