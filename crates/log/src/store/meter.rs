//! What the keys of each quota take in this log.
//!
//! Nothing of this is stored. It follows from the live entries, whether they were written here, replayed or read from
//! an image. When the prefixes change, the slots are counted again over many turns, each in the order of its hashes.
//! A change to an entry counts only if that count has passed it.

use super::{Buffers, Index, KeyHash, hidden_tag};
use scatterback_format::entry::{Encoded, Entry, Kind};
use scatterback_format::intent::Intent;
use scatterback_protocol::Slot;
use scatterback_protocol::slot::SLOT_COUNT;

/// So many entries take a few tenths of a millisecond.
const COUNTED_PER_TURN: usize = 2048;

/// Gives the memory that a key takes with a value of this kind, and with any pages that it leads to.
pub type Scales = fn(key: &[u8], Kind, value: &[u8]) -> u64;

/// A limit on the memory that the keys with a prefix take in the whole cluster. A key counts only towards the quota
/// with the longest of its prefixes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quota {
    /// It may be empty.
    pub prefix: String,
    /// For all masters together.
    pub bytes: u64,
    /// It is a *cache*, whose keys are deleted to make room (rule: only-caches-are-evicted).
    pub evicts: bool,
}

/// One quota at this master.
pub(crate) struct Account {
    pub quota: Quota,
    pub used: u64,
    /// While the slots are counted again: what it used before, with all changes since. Otherwise 0.
    carried: u64,
    /// A cache that is beyond its share may add half of what is evicted. Otherwise a quota that is lowered would stop
    /// its writes for long, and all that share a connection with them.
    pub credit: i64,
    /// The slot and the hash at which the search for old keys goes on.
    pub hand: (usize, u32),
    /// Nothing of it can be evicted, so no write waits for that.
    pub is_stuck: bool,
    /// The slot of all its keys, if the prefix has a hash tag.
    only_slot: Option<Slot>,
    /// How many of the slots that its keys may have are in this log.
    slots: u64,
    pub by_slot: Vec<u64>,
}

pub(crate) struct Meter {
    /// In the order of their prefixes.
    pub accounts: Vec<Account>,
    scales: Scales,
    /// The entries before this slot and hash have been counted.
    counted_to: (usize, u32),
}

impl Account {
    fn new(quota: Quota) -> Account {
        let tag = (quota.prefix.split_once('{')).and_then(|it| it.1.split_once('}'));
        Account {
            only_slot: (tag.filter(|it| !it.0.is_empty())).map(|it| Slot::of(it.0.as_bytes())),
            quota,
            used: 0,
            carried: 0,
            credit: 0,
            hand: (0, 0),
            is_stuck: false,
            slots: 0,
            by_slot: vec![0; SLOT_COUNT],
        }
    }

    /// What growth is refused by, so that a full prefix stays full during a count. It may be too high, so nothing is
    /// evicted by it.
    pub fn charged(&self) -> u64 {
        self.used.max(self.carried)
    }

    /// What its keys may take here. No other node has a say, so no fault lifts it (rule: quotas-follow-slots).
    pub fn share(&self) -> u64 {
        self.quota.bytes * self.slots / self.only_slot.map_or(SLOT_COUNT as u64, |_| 1)
    }
}

impl Meter {
    pub fn new(quotas: Vec<Quota>, scales: Scales, index: &Index) -> Meter {
        assert!(quotas.is_sorted_by(|one, next| one.prefix < next.prefix));
        let mut meter = Meter {
            accounts: quotas.into_iter().map(Account::new).collect(),
            scales,
            counted_to: (0, 0),
        };
        let adopted = (0..SLOT_COUNT).map(Slot::at);
        (adopted.filter(|&it| index.state(it).is_some())).for_each(|it| meter.note_slot(it, 1));
        meter
    }

    /// Takes over the figures of the prefixes that it shares with the meter that it replaces.
    pub fn succeeding(mut self, former: &[Account]) -> Meter {
        for account in &mut self.accounts {
            let same = (former.iter()).find(|it| it.quota.prefix == account.quota.prefix);
            account.carried = same.map_or(0, Account::charged);
        }
        self
    }

    /// The account that an entry counts towards, and for how much. The node's and the tools' own keys have none.
    pub fn weigh(&self, entry: &Entry) -> Option<(usize, u64)> {
        let (key, mut accounts) = (entry.key, self.accounts.iter());
        let account = accounts.rposition(|it| key.starts_with(it.quota.prefix.as_bytes()))?;
        if key.starts_with(&hidden_tag(entry.slot)) || is_of_a_tool(key) {
            return None;
        }
        let weigh = |it: &Entry| match it.kind {
            Kind::String | Kind::Collection | Kind::Root => (self.scales)(key, it.kind, it.value),
            _ => 0,
        };
        // Either version may come to count.
        let of_intent = Intent::of(entry).and_then(|it| it.versions.iter().map(weigh).max());
        Some((account, of_intent.unwrap_or_else(|| weigh(entry))))
    }

    /// One entry takes the place of another in the index.
    #[inline(never)]
    pub(super) fn note(&mut self, key: KeyHash, old: Option<Encoded>, new: Option<Encoded>) {
        if (key.slot.index(), key.hash) < self.counted_to {
            new.inspect(|&it| self.add(it, 1));
            old.inspect(|&it| self.add(it, -1));
        }
        if !self.has_counted() {
            new.inspect(|&it| self.carry(it, 1));
            old.inspect(|&it| self.carry(it, -1));
        }
    }

    /// A slot is adopted, or with -1 dropped. Either way it has no entries now.
    pub(super) fn note_slot(&mut self, slot: Slot, sign: i64) {
        for account in &mut self.accounts {
            account.used -= std::mem::take(&mut account.by_slot[slot.index()]);
            if account.only_slot.is_none_or(|it| it == slot) {
                account.slots = account.slots.saturating_add_signed(sign);
            }
        }
    }

    pub fn has_counted(&self) -> bool {
        self.counted_to.0 == SLOT_COUNT
    }

    /// Takes one short turn.
    pub fn count_some(&mut self, index: &Index, buffers: &Buffers) {
        let mut visited = 0;
        while let (slot @ ..SLOT_COUNT, cursor) = self.counted_to
            && visited < COUNTED_PER_TURN
        {
            let count = COUNTED_PER_TURN - visited;
            let next = index.scan(Slot::at(slot), cursor, count, |hash, location| {
                visited += 1;
                if hash & index.hidden_bit() == 0 {
                    self.add(buffers.entry(location), 1);
                }
            });
            visited += 1;
            self.counted_to = next.map_or((slot + 1, 0), |cursor| (slot, cursor));
        }
        if self.has_counted() {
            self.accounts.iter_mut().for_each(|it| it.carried = 0);
        }
    }

    fn carry(&mut self, entry: Encoded, sign: i64) {
        if let Some((account, bytes)) = self.weigh(&entry.decode()) {
            let carried = &mut self.accounts[account].carried;
            *carried = carried.saturating_add_signed(sign * bytes as i64);
        }
    }

    fn add(&mut self, entry: Encoded, sign: i64) {
        if let Some((account, bytes)) = self.weigh(&entry.decode()) {
            let account = &mut self.accounts[account];
            let own = &mut account.by_slot[entry.slot().index()];
            let before = std::mem::replace(own, own.saturating_add_signed(sign * bytes as i64));
            account.used = account.used + *own - before;
        }
    }
}

/// Such as `{tag}scatterback:position`, in which `follow` keeps how far it has come.
fn is_of_a_tool(key: &[u8]) -> bool {
    let after_tag = || key.splitn(2, |&it| it == b'}').nth(1);
    key.starts_with(b"{") && after_tag().is_some_and(|it| it.starts_with(b"scatterback:"))
}
