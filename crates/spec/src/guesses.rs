//! Wrong passwords, by where they came from.
//!
//! After a few, every login from there waits for its answer. If only the wrong ones waited, a guesser
//! would take the silence for an answer. The wait is fixed, so nobody can lock a neighbour out.
//!
//! A proxy's logins wait together, and any user can pose as one. So from such a place, all connections of a
//! user share a few checks. A login that has been right there before needs none, which keeps a proxy's clients
//! out of the way of one that guesses.

use crate::users::{PasswordHash, User};
use scatterback_protocol::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

/// How long a login waits, if it comes from where passwords are being guessed. It must stay well
/// below the timeout of 250 ms that the manual gives direct clients.
pub const LOGIN_DELAY: Duration = Duration::from_millis(100);
/// So many wrong passwords slow nobody.
const MISTAKES_FREE: u32 = 10;
/// One of them is forgotten in this time.
const FORGETTING: Duration = Duration::from_secs(6);
/// A user gets one check in this time, and so many at once.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const CHECKS_AT_ONCE: u32 = 8;
const LOGINS_MAX: usize = 1 << 16;
const SOURCES_MAX: usize = 4096;
/// One line may be logged in this time, and a few more at once.
const LINE_INTERVAL: Duration = Duration::from_secs(1);
const LINES_AT_ONCE: u32 = 10;

/// The wrong passwords that one port has lately been given.
#[derive(Default)]
pub struct Guesses {
    /// When all of each source's will be forgotten.
    forgotten_at: BTreeMap<Guesser, Time>,
    /// By the name of the user that asks: its checks so far have used up its allowance until then.
    checked_until: BTreeMap<Box<[u8]>, Time>,
    right_logins: BTreeSet<[u8; 32]>,
    /// The lines so far have used up the log's allowance until then.
    logged_until: Time,
    unlogged: u64,
}

/// Where a login comes from.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Guesser {
    /// None on a Unix socket.
    pub ip: Option<IpAddr>,
    /// A proxy checks its clients' passwords on a link that has logged in. Its new links must not wait for those.
    pub is_logged_in: bool,
}

/// A login on a connection that has logged in already.
#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    pub from: Guesser,
    /// The user that the connection is now.
    pub by: &'a [u8],
    pub name: &'a [u8],
    pub password: &'a [u8],
}

/// The answer to an attempt that gets no check, whether it is right or wrong.
pub const NOT_CHECKED: &str =
    "this user's connections have given too many wrong passwords, so this one was not checked";

impl Guesses {
    /// Whether a login has to wait for [`LOGIN_DELAY`].
    pub fn are_many_from(&self, guesser: Guesser, now: Time) -> bool {
        let forgotten_at = self.forgotten_at.get(&guesser.source());
        forgotten_at.is_some_and(|&it| it > now + FORGETTING * (MISTAKES_FREE - 1))
    }

    /// Whether the attempt may be told if it is right. If so, it has used one of its user's checks, if it needs any.
    pub fn allow(&mut self, attempt: Attempt, now: Time) -> bool {
        if !self.are_many_from(attempt.from, now) || self.right_logins.contains(&attempt.hash()) {
            return true;
        }
        let until = self.checked_until.entry(attempt.by.into()).or_insert(now);
        let is_allowed = *until < now + CHECK_INTERVAL * CHECKS_AT_ONCE;
        if is_allowed {
            *until = (*until).max(now) + CHECK_INTERVAL;
        }
        is_allowed
    }

    pub fn note_right(&mut self, attempt: Attempt) {
        if self.right_logins.insert(attempt.hash()) && self.right_logins.len() > LOGINS_MAX {
            self.right_logins.pop_first();
        }
    }

    /// Counts and logs a wrong password. A name that none of the `users` has may be a password in the wrong
    /// place, so it is left out.
    pub fn note(&mut self, guesser: Guesser, name: &[u8], users: &[User], now: Time) {
        let earlier = self.forgotten_at.remove(&guesser.source());
        if self.forgotten_at.len() >= SOURCES_MAX {
            let mut times = Vec::from_iter(self.forgotten_at.values().copied());
            let median = *times.select_nth_unstable(SOURCES_MAX / 2).1;
            self.forgotten_at.retain(|_, it| *it > median);
        }
        let at = earlier
            .unwrap_or(now)
            .clamp(now, now + FORGETTING * MISTAKES_FREE)
            + FORGETTING;
        self.forgotten_at.insert(guesser.source(), at);
        if self.logged_until >= now + LINE_INTERVAL * LINES_AT_ONCE {
            self.unlogged += 1;
            return;
        }
        self.logged_until = self.logged_until.max(now) + LINE_INTERVAL;
        let others = Some(std::mem::take(&mut self.unlogged)).filter(|&it| it > 0);
        let user = users.iter().find(|it| it.name.as_bytes() == name);
        tracing::warn!(
            from = guesser.ip.map(tracing::field::display),
            user = user.map(|it| &it.name),
            others,
            "a login has a wrong name or password"
        );
    }
}

impl Attempt<'_> {
    fn hash(self) -> [u8; 32] {
        let ip = self
            .from
            .source()
            .ip
            .map(|it| it.to_string())
            .unwrap_or_default();
        let parts = [ip.as_bytes(), self.by, self.name, self.password];
        PasswordHash::of(parts.map(|it| PasswordHash::of(it).0).as_flattened()).0
    }
}

impl Guesser {
    /// One machine can take any IPv6 address of its network.
    fn source(self) -> Guesser {
        let ip = self.ip.map(|ip| match ip.to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        });
        Guesser { ip, ..self }
    }
}
