//! Wrong passwords, by where they came from.
//!
//! After a few, every login from there waits for its answer. If only the wrong ones waited, a guesser
//! would take the silence for an answer. The wait is fixed, so nobody can lock a neighbour out.

use crate::users::User;
use scatterback_protocol::Time;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

/// How long a login waits, if it comes from where passwords are being guessed. It must stay well
/// below the timeout of 250 ms that the manual gives direct clients.
pub const LOGIN_DELAY: Duration = Duration::from_millis(100);
/// So many wrong passwords slow nobody.
const MISTAKES_FREE: u32 = 10;
/// One of them is forgotten in this time.
const FORGETTING: Duration = Duration::from_secs(6);
const SOURCES_MAX: usize = 4096;
/// One line may be logged in this time, and a few more at once.
const LINE_INTERVAL: Duration = Duration::from_secs(1);
const LINES_AT_ONCE: u32 = 10;

/// The wrong passwords that one port has lately been given.
#[derive(Default)]
pub struct Guesses {
    /// When all of each source's will be forgotten.
    forgotten_at: BTreeMap<Guesser, Time>,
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

/// How far a connection's front request is in waiting for [`LOGIN_DELAY`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum LoginWait {
    /// It does not wait.
    #[default]
    None,
    /// It waits, and will be refused.
    Wrong,
    /// It waits, and its connection need not make room for others.
    Right,
    /// It is to be answered now.
    Over,
}

impl Guesses {
    /// Whether a login has to wait for [`LOGIN_DELAY`].
    pub fn are_many_from(&self, guesser: Guesser, now: Time) -> bool {
        let forgotten_at = self.forgotten_at.get(&guesser.source());
        forgotten_at.is_some_and(|&it| it > now + FORGETTING * (MISTAKES_FREE - 1))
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
