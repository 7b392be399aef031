//! Finds a node's hottest keys, largest keys and busiest clients. See `journal/culprits.md`.
//!
//! Most requests only count down. The first few of each second are all looked at, and the gaps then grow,
//! so the samples grow with the root of the traffic. Each stands for the requests since the last.

mod counts;
mod largest;

use crate::arguments::Args;
use crate::host::Host;
use crate::session::Session;
use crate::table::Command;
use counts::Counts;
use largest::Largest;
use scatterback_protocol::culprits::Culprits;
use scatterback_protocol::{Addr, Clock, Time};
use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(1);
/// After so many samples, the mean gap grows by a half with each. A million requests give 2,000 samples.
const EXACT_SAMPLES: u32 = 32;
/// Of a command with more keys, a few stand for the others.
const KEYS_SAMPLED_MAX: usize = 8;

pub struct Sampler {
    /// How many more requests are passed over.
    left: u32,
    /// How many requests the next sample stands for.
    gap: u32,
    samples: u32,
    random: fastrand::Rng,
    since: Time,
    requests_before: u64,
    requests_per_second: u64,
    keys: Counts,
    clients: Counts,
    largest: Largest,
    found: Culprits,
}

impl Default for Sampler {
    fn default() -> Sampler {
        Sampler {
            left: 0,
            gap: 1,
            samples: 0,
            random: fastrand::Rng::with_seed(0),
            since: Time(0),
            requests_before: 0,
            requests_per_second: 0,
            keys: Counts::default(),
            clients: Counts::default(),
            largest: Largest::default(),
            found: Culprits::default(),
        }
    }
}

impl Sampler {
    /// How many requests the one that has just run stands for. For most, that is none.
    #[inline]
    pub fn next_weight(&mut self) -> u32 {
        if self.left > 0 {
            self.left -= 1;
            return 0;
        }
        self.draw_gap()
    }

    /// Even gaps could keep in step with a client's loop.
    #[cold]
    fn draw_gap(&mut self) -> u32 {
        self.samples += 1;
        self.left = self
            .random
            .u32(..=self.samples.saturating_sub(EXACT_SAMPLES));
        std::mem::replace(&mut self.gap, self.left + 1)
    }

    /// For each command of a sample, and with no weight for those of any long request.
    pub fn note_command(&mut self, command: &Command, args: Args, weight: u32) {
        // Otherwise a search for hot or large keys would crowd them out.
        let is_search = matches!(
            command.usage.split_once(' '),
            Some(("OBJECT" | "MEMORY", _))
        );
        // These are routed by a channel or a cursor.
        let names_no_key = !command.fits_transaction() || command.flags.contains(&"pubsub");
        if is_search || names_no_key {
            return;
        }
        let step = (command.keys_in(args).count().div_ceil(KEYS_SAMPLED_MAX)).max(1);
        let keys = command.keys_in(args).skip(self.random.usize(..step));
        for key in keys.step_by(step) {
            if weight > 0 {
                (self.keys).add(key, u64::from(weight) * step as u64, || key);
            }
            if command.writes {
                self.largest.suspect(key, weight == 0);
            }
        }
    }

    /// A proxy's link is left out, since the proxy reports the clients behind it.
    pub fn note_sender(&mut self, session: &Session, weight: u32) {
        if weight > 0 && !session.is_ordered {
            let sender = Sender::new(
                session.origin.addr,
                &session.name,
                session.login.user().name.as_bytes(),
            );
            (self.clients).add(&sender, weight.into(), || sender.to_string());
        }
    }

    /// A proxy says that one of its clients has sent so many more requests.
    pub fn note_report(&mut self, proxy: Option<Addr>, client: &[u8], requests: u32) {
        let host = proxy.map_or("?".into(), |it| it.ip().to_string());
        let name = [client, b" via ", host.as_bytes()].concat();
        self.clients.add(&name, requests.into(), || &name);
    }

    /// About how many requests a key has had. Each counts for half as much with every minute of its age.
    pub fn frequency(&self, key: &[u8]) -> u64 {
        self.keys.total(key)
    }

    /// In the last whole window.
    pub fn requests_per_second(&self) -> u64 {
        self.requests_per_second
    }

    /// As they were at the end of that.
    pub fn culprits(&self) -> &Culprits {
        &self.found
    }

    /// For each turn, with the number of all requests so far. It asks for no turns of its own.
    #[inline]
    pub fn poll(&mut self, clock: Clock, requests: u64, host: &mut dyn Host) {
        self.largest.poll(clock, self.requests_per_second, host);
        if clock.now >= self.since + WINDOW {
            self.end_window(clock, requests, host);
        }
    }

    #[cold]
    fn end_window(&mut self, clock: Clock, requests: u64, host: &mut dyn Host) {
        let seconds = (clock.now - std::mem::replace(&mut self.since, clock.now)).as_secs_f64();
        let before = std::mem::replace(&mut self.requests_before, requests);
        self.requests_per_second = ((requests - before) as f64 / seconds).round() as u64;
        (self.left, self.gap, self.samples) = (0, 1, 0);
        self.found.hot_keys = self.keys.end_window(seconds);
        self.found.busy_clients = self.clients.end_window(seconds);
        self.found.large_keys = self.largest.measure_again(clock, host);
    }
}

/// Who is counted as one client. The connections of a pool are, if they have a name.
#[derive(PartialEq, Eq, Hash)]
pub struct Sender<'a> {
    addr: Option<Addr>,
    name: &'a [u8],
    user: &'a [u8],
}

impl<'a> Sender<'a> {
    pub fn new(addr: Option<Addr>, name: &'a [u8], user: &'a [u8]) -> Sender<'a> {
        let addr = addr.map(|it| Addr::new(it.ip(), if name.is_empty() { it.port() } else { 0 }));
        Sender { addr, name, user }
    }
}

impl std::fmt::Display for Sender<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let text = String::from_utf8_lossy;
        match (self.name, self.addr) {
            ([], Some(addr)) => write!(f, "{addr}"),
            ([], None) => write!(f, "a Unix socket"),
            (name, Some(addr)) => write!(f, "{} at {}", text(name), addr.ip()),
            (name, None) => write!(f, "{}", text(name)),
        }?;
        match self.user {
            b"" | b"default" => Ok(()),
            user => write!(f, " as {}", text(user)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_with_one_request_in_twenty_stands_out_among_a_million_others() {
        let (mut sampler, get) = (Sampler::default(), Command::named(b"GET").unwrap());
        for request in 0..1_000_000_u32 {
            let (weight, cold) = (sampler.next_weight(), request.to_le_bytes());
            let key: &[u8] = if request % 20 == 0 { b"hot" } else { &cold };
            sampler.note_command(get, &[b"GET", key], weight);
        }
        assert!(sampler.samples < 2100, "{}", sampler.samples);
        let estimate = sampler.frequency(b"hot");
        assert!((35_000..65_000).contains(&estimate), "{estimate}");
        let ranks = sampler.keys.end_window(1.0);
        assert_eq!(ranks[0].name.to_string(), "hot");
        assert_eq!(ranks.len(), 1, "a key that was met by chance is not hot");
    }
}
