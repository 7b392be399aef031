//! Host names, whose addresses may be absent or change.
//!
//! A thread looks each name up again and again, from its first use until the process ends. So no request
//! waits for DNS, and a name keeps its last addresses while DNS is down.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// A name that has no address, or has just got another, is asked for five times as often.
const BETWEEN_LOOK_UPS: Duration = Duration::from_secs(5);
/// A name may stand for a thousand nodes, and each process then uses a few of its own.
const ADDRESSES_MAX: usize = 8;

/// A name has None until its first look-up has ended.
type Book = BTreeMap<&'static str, Option<Vec<SocketAddr>>>;

static BOOK: Mutex<Book> = Mutex::new(Book::new());
static CHANGED: Condvar = Condvar::new();

/// `HOST:PORT`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Address(SocketAddr),
    /// In lower case, and with its port.
    Name(&'static str),
}

impl Host {
    /// Those that are known now. It never waits.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.found_in(&mut book()).unwrap_or_default()
    }

    /// Waits so long for a name to get an address, as that of a container does soon after its start.
    pub fn await_address(&self, patience: Duration) -> Result<SocketAddr, String> {
        let first = |book: &mut Book| self.found_in(book)?.first().copied();
        let waited = CHANGED.wait_timeout_while(book(), patience, |it| first(it).is_none());
        first(&mut waited.expect("nothing panics under it").0)
            .ok_or_else(|| format!("{self} has no address"))
    }

    /// Without the port. None for an address.
    pub fn name(&self) -> Option<&str> {
        match self {
            Host::Address(_) => None,
            Host::Name(text) => Some(text.rsplit_once(':')?.0),
        }
    }

    fn found_in(&self, book: &mut Book) -> Option<Vec<SocketAddr>> {
        match *self {
            Host::Address(addr) => Some(vec![addr]),
            Host::Name(name) => {
                let begin = || {
                    std::thread::spawn(move || follow(name));
                    None
                };
                book.entry(name).or_insert_with(begin).clone()
            }
        }
    }
}

/// Those that are known now, each once. It never waits.
pub fn addresses(hosts: &[Host]) -> Vec<SocketAddr> {
    let mut all = Vec::new();
    for addr in hosts.iter().flat_map(Host::addresses) {
        if !all.contains(&addr) {
            all.push(addr);
        }
    }
    all
}

/// The same after each name's first look-up. A slow one is waited for only briefly if another has an address.
pub fn first_addresses(hosts: &[Host]) -> Vec<SocketAddr> {
    let found = |book: &mut Book| Vec::from_iter(hosts.iter().map(|it| it.found_in(book)));
    let is_pending = |book: &mut Book| found(book).contains(&None);
    drop(CHANGED.wait_timeout_while(book(), BETWEEN_LOOK_UPS / 5, is_pending));
    drop(CHANGED.wait_while(book(), |book| {
        is_pending(book) && found(book).iter().flatten().all(Vec::is_empty)
    }));
    addresses(hosts)
}

/// A process meets few names, and keeps each for good.
fn intern(name: String) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let mut names = NAMES.lock().expect("nothing panics under it");
    let kept = names.get(&*name).copied().unwrap_or_else(|| name.leak());
    names.insert(kept);
    kept
}

fn book() -> MutexGuard<'static, Book> {
    BOOK.lock().expect("nothing panics under it")
}

fn follow(name: &'static str) {
    let (dice, mut has_failed) = (RandomState::new(), false);
    loop {
        let before = book()[name].clone();
        let found = name.to_socket_addrs().map(|it| choose(it.collect(), &dice));
        let is_steady = found.as_ref().is_ok_and(|it| Some(it) == before.as_ref());
        match &found {
            Err(error) if !has_failed => tracing::warn!(%name, %error, "a name has no address"),
            Ok(found) if !is_steady && before.is_some() => {
                tracing::info!(%name, ?found, "a name has new addresses")
            }
            _ => {}
        }
        has_failed = found.is_err();
        book().insert(name, found.ok().or(before).or(Some(Vec::new())));
        CHANGED.notify_all();
        std::thread::sleep(BETWEEN_LOOK_UPS / if is_steady { 1 } else { 5 });
    }
}

/// IPv4 is preferred, so that `localhost` means the same to everyone.
fn choose(mut found: Vec<SocketAddr>, dice: &RandomState) -> Vec<SocketAddr> {
    let has_ipv4 = found.iter().any(SocketAddr::is_ipv4);
    found.retain(|addr| addr.is_ipv4() == has_ipv4);
    found.sort_by_cached_key(|addr| dice.hash_one(addr));
    found.dedup();
    found.truncate(ADDRESSES_MAX);
    found.sort();
    found
}

impl From<SocketAddr> for Host {
    fn from(addr: SocketAddr) -> Host {
        Host::Address(addr)
    }
}

impl FromStr for Host {
    type Err = String;

    /// It looks nothing up.
    fn from_str(text: &str) -> Result<Host, String> {
        let text = text.trim();
        let is_fit = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let name = || {
            let (name, port) = text.split_once(':')?;
            let port: u16 = port.parse().ok()?;
            (!name.is_empty() && name.bytes().all(is_fit))
                .then(|| Host::Name(intern(format!("{}:{port}", name.to_ascii_lowercase()))))
        };
        // A template that is to serve both families puts brackets around any address.
        let bracketed = || {
            let (ip, port) = text.strip_prefix('[')?.split_once("]:")?;
            Some(SocketAddr::new(ip.parse().ok()?, port.parse().ok()?))
        };
        (text
            .parse()
            .ok()
            .or_else(bracketed)
            .map(Host::Address)
            .or_else(name))
        .ok_or("expected HOST:PORT".into())
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Host::Address(addr) => addr.fmt(f),
            Host::Name(name) => name.fmt(f),
        }
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_has_one_spelling_and_anything_else_is_refused() {
        let parse = |text: &str| text.parse::<Host>().map(|it| it.to_string());
        assert_eq!(parse(" KV1.test:07000\r").unwrap(), "kv1.test:7000");
        assert_eq!(parse("[::1]:1").unwrap(), "[::1]:1");
        assert_eq!(parse("[10.0.0.1]:1").unwrap(), "10.0.0.1:1");
        for text in ["kv1", ":1", "kv1:70000", "a/b:1", "a b:1", "http://a:1"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn the_same_few_of_many_addresses_are_chosen_in_whatever_order_they_come() {
        let mut found = Vec::from_iter((0..200).map(|it| SocketAddr::from(([10, 0, 0, it], 1))));
        found.push("[::1]:1".parse().unwrap());
        let dice = RandomState::new();
        let chosen = choose(found.clone(), &dice);
        found.reverse();
        assert_eq!(choose(found, &dice), chosen);
        assert!(chosen.len() == ADDRESSES_MAX && chosen.iter().all(SocketAddr::is_ipv4));
    }

    #[test]
    fn a_name_and_its_address_count_once() {
        let hosts = ["localhost:9", "127.0.0.1:9"].map(|it| it.parse().unwrap());
        assert_eq!(first_addresses(&hosts[..1]), first_addresses(&hosts));
    }
}
