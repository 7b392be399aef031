//! The keys whose elements are owed to a proxy's blocked clients (rule: waiters-come-before-removals).
//!
//! A waiter is served straight after the write that fills its key. Two kinds cannot be: one that has got an
//! [offer](crate::offers), and one that waits for several slots. Those pop by a later request. Until then their proxy's
//! connection has a *claim* on the key, and whatever would remove elements from it waits. Additions and other
//! blocking commands never do.
//!
//! A dead proxy is as silent as a paused one, so no claim holds for ever.

use crate::written::{Written, hash};
use scatterback_datatypes::blocking::Owed;
use scatterback_keyspace::collection::Type;
use scatterback_keyspace::stream::{self};
use scatterback_log::{Log, Write};
use scatterback_probes::Mutant;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::trade::Removal;
use scatterback_protocol::{Slot, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A claim lasts so long unless it is renewed. After a longer wait, libraries give up and send their writes again.
pub const TERM: Duration = Duration::from_secs(2);
/// After so long, a [`Removal::Routine`] waits no more.
const ROUTINE_WAIT: Duration = Duration::from_secs(1);
/// For all claims. So many can be dropped within one turn.
const BYTES_MAX: usize = 32 << 20;
/// What a claim takes beyond its key.
const OVERHEAD_BYTES: usize = 512;

/// What is known of a request that would remove elements.
pub struct Remover<'a> {
    pub writes: &'a [Write<'a>],
    /// It has been waiting since then.
    pub since: Time,
    /// Its client has hung up, so a pop that is no repeat would wait for it.
    pub has_departed: bool,
}

#[derive(Default)]
pub struct Claims {
    /// By the hash under which [`Written`] knows the key.
    by_key: BTreeMap<u64, Claimed>,
    /// When each ends.
    by_client: BTreeMap<(ClientId, u64), Time>,
    bytes: usize,
}

#[derive(Default)]
struct Claimed {
    key: Vec<u8>,
    ends: BTreeMap<(Time, ClientId), (Owed, Option<Type>)>,
    /// When a removal first had to wait, since the key was last empty or had a new claim.
    in_the_way_since: Option<Time>,
}

impl Claims {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    pub fn has(&self, key: &[u8], now: Time) -> bool {
        (self.by_key.get(&hash(key))).is_some_and(|it| it.stands(now))
    }

    /// Makes a claim, or renews it, as of that time. With a type, it is void while the key has another. Beyond the limit on
    /// memory it does nothing.
    pub fn add(&mut self, client: ClientId, key: &[u8], since: Time, owed: (Owed, Option<Type>)) {
        let (hash, end) = (hash(key), since + TERM);
        if self.bytes > BYTES_MAX && !self.by_client.contains_key(&(client, hash)) {
            return;
        }
        let claimed = self.by_key.entry(hash).or_insert_with(|| Claimed {
            key: key.to_vec(),
            ..Claimed::default()
        });
        match self.by_client.insert((client, hash), end) {
            Some(earlier) => drop(claimed.ends.remove(&(earlier, client))),
            None => {
                claimed.in_the_way_since = None;
                self.bytes += OVERHEAD_BYTES + claimed.key.len();
            }
        }
        claimed.ends.insert((end, client), owed);
    }

    pub fn end(&mut self, client: ClientId, key: &[u8]) {
        self.end_between(client, hash(key), hash(key));
    }

    pub fn end_all(&mut self, client: ClientId) {
        self.end_between(client, 0, u64::MAX);
    }

    fn end_between(&mut self, client: ClientId, first: u64, last: u64) {
        let range = (client, first)..=(client, last);
        for ((_, hash), end) in self.by_client.extract_if(range, |_, _| true) {
            let claimed = self.by_key.get_mut(&hash).expect("both have each claim");
            self.bytes -= OVERHEAD_BYTES + claimed.key.len();
            claimed.ends.remove(&(end, client));
            if claimed.ends.is_empty() {
                self.by_key.remove(&hash);
            }
        }
    }

    pub fn note_emptied(&mut self, key: &[u8]) {
        if let Some(claimed) = self.by_key.get_mut(&hash(key)) {
            claimed.in_the_way_since = None;
        }
    }

    /// Whether the running request has to wait.
    #[inline]
    pub fn hold_up(&mut self, written: &Written, remover: &Remover, log: &Log, now: Time) -> bool {
        !self.is_empty()
            && (written.removals()).any(|(key, how)| {
                (self.by_key.get(&key)).is_some_and(|it| it.is_harmed_by(remover, how, now))
                    && self.bar(key, how, log, now)
            })
    }

    /// Whether such a removal from the key with this hash has to wait.
    pub fn bar(&mut self, hash: u64, removal: Removal, log: &Log, now: Time) -> bool {
        let Some(claimed) = self.by_key.get_mut(&hash).filter(|it| it.stands(now)) else {
            return false;
        };
        (log.get(Slot::of(&claimed.key), &claimed.key)).is_some_and(|it| {
            let (found, claims) = (Type::of(it.kind, it.value), claimed.ends.iter().rev());
            let mut wanted = claims.take_while(|(it, _)| now < it.0).map(|(_, it)| it.1);
            matches!(Type::name_of(it.kind, it.value), "list" | "zset" | "stream")
                && wanted.any(|it| it.is_none() || it == found)
        }) && now < *claimed.in_the_way_since.get_or_insert(now) + patience(removal)
            && !Mutant::RemovalPassesWaiter.is_on()
    }
}

impl Claimed {
    fn stands(&self, now: Time) -> bool {
        self.ends.last_key_value().is_some_and(|(it, _)| now < it.0)
    }

    /// A busy queue always has some offer open, so a removal waits only for those that it would spoil.
    fn is_harmed_by(&self, remover: &Remover, removal: Removal, now: Time) -> bool {
        let written = remover.writes.iter().rfind(|it| it.key == self.key);
        let stream = written.and_then(|it| stream::extent_of(it.kind, it.value));
        let mut standing = self.ends.iter().rev().take_while(|(it, _)| now < it.0);
        standing.any(|(&(end, _), &(owed, _))| match (owed, removal, stream) {
            (Owed::Any, ..) => !remover.has_departed,
            _ if remover.since + patience(removal) <= now => false,
            (Owed::Element, Removal::Routine, None) => end <= remover.since + TERM,
            (Owed::Entries(after, before), Removal::Routine, Some((history, len))) => {
                after < history.max_deleted_id || before + len < history.entries_added
            }
            _ => true,
        })
    }
}

fn patience(removal: Removal) -> Duration {
    match removal {
        Removal::Routine => ROUTINE_WAIT,
        Removal::Discard => TERM,
    }
}
