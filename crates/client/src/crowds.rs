//! Which keys have lately drawn a crowd of requests across slots, and at which home that meets
//! (rule: convoys-are-serial).

use crate::{Command, Error, Slot};
use foldhash::HashMap;
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::trade::Crowd;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;

/// After that, a request goes to its own home again, and is sent on if the crowd is still there.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A request stays at the home to which it has been sent after so many others.
const HOPS_MAX: u8 = 4;
/// A longer word is taken for a value or a script.
const KEY_BYTES_MAX: usize = 256;
/// A request with more words is too large for a convoy.
const WORDS_MAX: usize = 4096;

/// By the checksums of the keys, with until when each is known.
#[derive(Debug, Default)]
pub struct Crowds(Mutex<HashMap<u32, (Slot, Instant)>>);

/// Where one request across slots goes next.
#[derive(Clone, Copy)]
pub struct Route {
    /// The slot whose owner runs it, and keeps its receipt.
    pub home: Slot,
    /// A node may name another.
    pub(crate) is_roaming: bool,
    /// It waits there for a convoy.
    pub(crate) is_joining: bool,
    /// That of its first key.
    own: Slot,
    hops: u8,
}

impl Route {
    /// For a request whose receipt must be found by others, and for a cluster that has no convoys.
    pub fn fixed(home: Slot) -> Route {
        Route {
            home,
            is_roaming: false,
            is_joining: false,
            own: home,
            hops: 0,
        }
    }
}

/// Any word may be a key.
fn checksums(commands: &[Command]) -> impl Iterator<Item = u32> {
    let words = commands.iter().flat_map(|it| it.each_word().skip(1));
    (words.take(WORDS_MAX).filter(|it| it.len() <= KEY_BYTES_MAX)).map(checksum)
}

impl Crowds {
    /// For the first attempt at these commands.
    pub(crate) fn route(&self, own: Slot, commands: &[Command]) -> Route {
        let (mut all, mut joined) = (self.lock(), None);
        if !all.is_empty() {
            let now = Instant::now();
            for key in checksums(commands) {
                match all.get(&key) {
                    Some(&(home, until)) if now < until => {
                        joined = Some(home.min(joined.unwrap_or(home)))
                    }
                    Some(_) => drop(all.remove(&key)),
                    None => {}
                }
            }
        }
        Route {
            home: joined.unwrap_or(own),
            is_roaming: true,
            is_joining: joined.is_some(),
            own,
            hops: 0,
        }
    }

    /// Where the commands are to be sent, under a new name, after this has been their result.
    pub fn reroute(&self, last: Route, commands: &[Command], error: &Error) -> Option<Route> {
        let Crowd { home, key } = match error {
            Error::Server(why) if last.is_roaming => Crowd::named_in(why)?,
            // It has no need of that slot.
            Error::NoEffect(_) if last.home != last.own => return Some(Route::fixed(last.own)),
            _ => return None,
        };
        let (mut all, now) = (self.lock(), Instant::now());
        if all.len() == all.capacity() {
            all.retain(|_, it| now < it.1);
        }
        all.insert(key, (home, now + REMEMBERED_FOR));
        // Two crowds have met.
        checksums(commands).for_each(|key| _ = all.entry(key).and_modify(|it| it.0 = home));
        Some(Route {
            home,
            is_roaming: last.hops < HOPS_MAX,
            is_joining: true,
            hops: last.hops + 1,
            ..last
        })
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<u32, (Slot, Instant)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "it goes to the crowd's home")]
    fn known_bug_a_value_that_is_the_name_of_a_hot_key_sends_its_request_to_that_keys_home() {
        let (crowds, own, home) = (Crowds::default(), Slot::of(b"ada"), Slot::of(b"guild"));
        let payment = [Command::from_words(&[
            &b"MSET"[..],
            b"ada",
            b"1",
            b"guild",
            b"2",
        ])];
        let key = checksum(b"guild");
        let refusal = Error::Server(Crowd { home, key }.refusal());
        crowds.reroute(crowds.route(own, &payment), &payment, &refusal);
        assert_eq!(crowds.route(own, &payment).home, home);
        let other = [Command::from_words(&[
            &b"MSET"[..],
            b"ada",
            b"guild",
            b"bob",
            b"guild",
        ])];
        assert!(
            crowds.route(own, &other).home == own,
            "it goes to the crowd's home"
        );
    }
}
