//! A family of numbered keys, with a ledger against which every read is checked.
//!
//! The ledger takes 8 bytes a key, however long the run. It catches a value that is damaged,
//! missing, never written, or overwritten by a write that began after it had been saved. Writes
//! that overlap may land in either order; telling whether all readers agreed on one takes a whole
//! history, as `scatterback-bench chaos` keeps.

use super::{Sizes, check_value, make_value};
use scatterback_client::{Client, Error, Slot};
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::BTreeSet;
use std::sync::{LazyLock, Mutex, MutexGuard};

const SHARDS: u32 = 256;

pub struct Keys {
    prefix: &'static str,
    count: u32,
    sizes: Sizes,
    /// Key `id` is in slot `id` modulo these. If there are none, it is wherever its name falls.
    slots: Vec<Slot>,
    ledgers: Vec<Mutex<Ledger>>,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("wrong answer: {0}")]
    Wrong(String),
    #[error(transparent)]
    Unanswered(#[from] Error),
}

/// A way to send `GET` and `SET`: the cluster's own client, or connections to a proxy.
pub trait Strings {
    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Error>;
    async fn set(&self, key: &str, value: Vec<u8>) -> Result<(), Error>;
}

impl Strings for Client {
    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        Client::get(self, key).await
    }

    async fn set(&self, key: &str, value: Vec<u8>) -> Result<(), Error> {
        Client::set(self, key, value).await
    }
}

#[derive(Default)]
struct Ledger {
    versions: Vec<Versions>,
    /// The key and version of each write that has not ended, or whose outcome is unknown.
    open: BTreeSet<(u32, u32)>,
}

/// What a key may hold. Version 0 is no value.
#[derive(Clone, Copy, Default)]
struct Versions {
    oldest: u32,
    newest: u32,
}

impl Keys {
    pub fn new(prefix: &'static str, count: u32, sizes: Sizes, slots: Vec<Slot>) -> Keys {
        let versions = vec![Versions::default(); count.div_ceil(SHARDS) as usize];
        let ledger = |_| {
            Mutex::new(Ledger {
                versions: versions.clone(),
                ..Ledger::default()
            })
        };
        Keys {
            prefix,
            count,
            sizes,
            slots,
            ledgers: (0..SHARDS).map(ledger).collect(),
        }
    }

    /// As many keys as make about `bytes`, names and values together.
    pub fn weighing(prefix: &'static str, bytes: u64, sizes: Sizes, slots: Vec<Slot>) -> Keys {
        let one = Keys::new(prefix, 1, sizes, slots);
        Keys::new(
            prefix,
            (bytes / one.bytes()).clamp(3, u32::MAX.into()) as u32,
            sizes,
            one.slots,
        )
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    /// About how much the names and values weigh.
    pub fn bytes(&self) -> u64 {
        (f64::from(self.count) * (self.name(0).len() as f64 + self.sizes.mean())) as u64
    }

    pub fn name(&self, id: u32) -> String {
        match (id as usize).checked_rem(self.slots.len()) {
            Some(index) => format!(
                "{}:{{{:06}}}:{id:09}",
                self.prefix,
                TAGS[self.slots[index].index()]
            ),
            None => format!("{}:{id:09}", self.prefix),
        }
    }

    /// A hash tag that puts a key in this slot.
    pub fn tag(slot: Slot) -> String {
        format!("{:06}", TAGS[slot.index()])
    }

    /// A key that is never written.
    pub fn absent_name(&self, id: u32) -> String {
        self.name(id) + ":absent"
    }

    /// Gives the key a value that it has never had.
    pub async fn write(&self, client: &impl Strings, id: u32) -> Result<(), Error> {
        let (name, (version, oldest_rival)) = (self.name(id), self.ledger(id).begin_write(id));
        let result = client
            .set(&name, make_value(&name, version, self.sizes))
            .await;
        self.ledger(id)
            .end_write(id, version, oldest_rival, &result);
        result
    }

    pub async fn read(&self, client: &impl Strings, id: u32) -> Result<(), Failure> {
        let (name, oldest) = (self.name(id), self.ledger(id).versions(id).oldest);
        let version = match client.get(&name).await? {
            None => 0,
            Some(value) => check_value(&name, &value, self.sizes).ok_or_else(|| {
                Failure::Wrong(format!("{name} has a value that was never written to it"))
            })?,
        };
        let newest = self.ledger(id).versions(id).newest;
        if (oldest..=newest).contains(&version) {
            return Ok(());
        }
        Err(Failure::Wrong(format!(
            "{name} has version {version} (0 is none), not one of {oldest} to {newest}"
        )))
    }

    /// Reads or writes, and says whether an answer came. Only a wrong answer is an error.
    pub async fn request(&self, client: &Client, id: u32, writes: bool) -> Result<bool, Failure> {
        if writes {
            return Ok(self.write(client, id).await.is_ok());
        }
        match self.read(client, id).await {
            Err(Failure::Unanswered(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Reads a key that was never written. If keys are placed in given slots, it shares that of key
    /// `id`.
    pub async fn read_absent(&self, client: &impl Strings, id: u32) -> Result<(), Failure> {
        let name = self.absent_name(id);
        match client.get(&name).await? {
            None => Ok(()),
            Some(_) => Err(Failure::Wrong(format!(
                "{name} has a value, and was never written"
            ))),
        }
    }

    fn ledger(&self, id: u32) -> MutexGuard<'_, Ledger> {
        self.ledgers[(id % SHARDS) as usize]
            .lock()
            .expect("nothing panics under this lock")
    }
}

impl Ledger {
    fn versions(&mut self, id: u32) -> &mut Versions {
        &mut self.versions[(id / SHARDS) as usize]
    }

    /// The write's version, and the oldest one that may still take effect after it.
    fn begin_write(&mut self, id: u32) -> (u32, u32) {
        self.versions(id).newest += 1;
        let version = self.versions(id).newest;
        let rival = self
            .open
            .range((id, 0)..(id, version))
            .next()
            .map_or(version, |&(_, rival)| rival);
        self.open.insert((id, version));
        (version, rival)
    }

    fn end_write(&mut self, id: u32, version: u32, oldest_rival: u32, result: &Result<(), Error>) {
        if let Ok(()) | Err(Error::NoEffect(_)) = result {
            self.open.remove(&(id, version));
        }
        if result.is_ok() {
            let oldest = &mut self.versions(id).oldest;
            *oldest = oldest_rival.max(*oldest);
        }
    }
}

/// For each slot, a number that puts a key there when it is the key's hash tag.
static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
    let mut tags = vec![0; SLOT_COUNT];
    for tag in 0..1_000_000 {
        tags[Slot::of(format!("{tag:06}").as_bytes()).index()] = tag;
    }
    tags
});

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_can_be_put_in_any_slot() {
        let keys = Keys::new("k", 1, Sizes(8, 8), (0..SLOT_COUNT).map(Slot::at).collect());
        assert!(
            (0..SLOT_COUNT).all(|slot| Slot::of(keys.name(slot as u32).as_bytes()).index() == slot)
        );
    }

    #[test]
    fn a_value_is_stale_once_a_write_that_began_after_it_is_saved() {
        let mut ledger = Ledger {
            versions: vec![Versions::default()],
            ..Ledger::default()
        };
        let (first, second) = (ledger.begin_write(0), ledger.begin_write(0));
        ledger.end_write(0, second.0, second.1, &Ok(()));
        ledger.end_write(0, first.0, first.1, &Ok(()));
        assert_eq!(
            ledger.versions(0).oldest,
            1,
            "writes that overlap may land in either order"
        );
        let third = ledger.begin_write(0);
        ledger.end_write(0, third.0, third.1, &Ok(()));
        assert_eq!(ledger.versions(0).oldest, 3);
    }
}
