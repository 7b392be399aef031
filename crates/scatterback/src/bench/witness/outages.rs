//! Finds outages from the waits of requests alone, and tells the keys of replaced masters from the others.

use scatterback_client::{Client, Slot};
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

/// A request that waits this long begins an outage, or is part of the present one.
const SLOW: Duration = Duration::from_millis(50);

/// An outage has ended when no request has been slow for this long.
const QUIET: Duration = Duration::from_millis(500);

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Outages(Mutex<State>);

#[derive(Clone, serde::Serialize)]
pub struct Outage {
    began: String,
    length_ms: u64,
    /// The masters that lost most of their slots. For each, from its first slow request to its last one's answer.
    frozen_ms: BTreeMap<SocketAddr, u64>,
    /// The longest waits for other masters' keys, or 0 if none was slow.
    other_reads_ms: u64,
    other_writes_ms: u64,
}

#[derive(Default)]
struct State {
    /// Each slot's owner at the last two looks between outages. The later one may show the coming outage already.
    owners: [Vec<SocketAddr>; 2],
    waiting: usize,
    /// The present outage, by the slots' owners before it.
    delays: BTreeMap<SocketAddr, Delay>,
    ended: Vec<Outage>,
}

struct Delay {
    from: Instant,
    until: Instant,
    /// Of reads, and of writes.
    longest: [Duration; 2],
}

impl Outages {
    /// Awaits a request that was due at `due`, and notes it if it is slow.
    pub async fn time<T>(
        &self,
        slot: Slot,
        writes: bool,
        due: Instant,
        request: impl Future<Output = T>,
    ) -> T {
        tokio::pin!(request);
        let early = tokio::time::timeout_at((due + SLOW).into(), &mut request).await;
        let result = match early {
            Ok(result) => result,
            Err(_) => {
                self.state().waiting += 1;
                let result = request.await;
                self.state().waiting -= 1;
                result
            }
        };
        if due.elapsed() >= SLOW {
            self.state().note(slot, writes, due, Instant::now());
        }
        result
    }

    /// Watches the map of a client that is in use, and prints each outage when it has ended.
    pub async fn follow(&self, client: &Client) -> Infallible {
        self.state().owners = [owners(client), owners(client)];
        eprintln!("Faults may begin.");
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let (now, mut state) = (owners(client), self.state());
            if state.waiting == 0 && state.delays.values().all(|delay| delay.until.elapsed() >= QUIET) {
                state.close(now);
            }
        }
    }

    pub fn close(&self, client: &Client) {
        self.state().close(owners(client));
    }

    pub fn all(&self) -> Vec<Outage> {
        self.state().ended.clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Outage {
    pub fn freeze_ms(&self) -> Option<u64> {
        self.frozen_ms.values().copied().max()
    }
}

impl State {
    fn note(&mut self, slot: Slot, writes: bool, from: Instant, until: Instant) {
        let Some(&owner) = self.owners[0].get(slot.index()) else { return };
        let delay = self.delays.entry(owner).or_insert(Delay { from, until, longest: Default::default() });
        (delay.from, delay.until) = (delay.from.min(from), delay.until.max(until));
        let longest = &mut delay.longest[usize::from(writes)];
        *longest = (until - from).max(*longest);
    }

    /// Ends the present outage, if there is one. `now` is each slot's owner.
    fn close(&mut self, now: Vec<SocketAddr>) {
        let delays = std::mem::take(&mut self.delays);
        let from = delays.values().map(|delay| delay.from).min();
        let Some((from, until)) = from.zip(delays.values().map(|delay| delay.until).max()) else {
            self.owners = [std::mem::take(&mut self.owners[1]), now];
            return;
        };
        let mut kept_less_lost = BTreeMap::<SocketAddr, i32>::new();
        for (before, after) in self.owners[0].iter().zip(&now) {
            *kept_less_lost.entry(*before).or_default() += if before == after { 1 } else { -1 };
        }
        let (frozen, others): (Vec<_>, Vec<_>) =
            delays.iter().partition(|(owner, _)| kept_less_lost[owner] < 0);
        let ms = |duration: Duration| duration.as_millis() as u64;
        let longest =
            |kind: usize| others.iter().map(|(_, delay)| ms(delay.longest[kind])).max().unwrap_or(0);
        let outage = Outage {
            began: humantime::format_rfc3339_millis(SystemTime::now() - from.elapsed()).to_string(),
            length_ms: ms(until - from),
            frozen_ms: frozen.iter().map(|(owner, delay)| (**owner, ms(delay.until - delay.from))).collect(),
            other_reads_ms: longest(0),
            other_writes_ms: longest(1),
        };
        eprintln!("{outage}");
        self.ended.push(outage);
        self.owners = [now.clone(), now];
    }
}

fn owners(client: &Client) -> Vec<SocketAddr> {
    (0..SLOT_COUNT).map(|index| client.owner(Slot::at(index))).collect()
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NAMED_MAX: usize = 4;
        write!(f, "{} for {} ms: ", self.began, self.length_ms)?;
        match self.frozen_ms.len() {
            0 => write!(f, "no master replaced; ")?,
            1..=NAMED_MAX => {
                self.frozen_ms.iter().try_for_each(|(node, ms)| write!(f, "{node} froze {ms} ms; "))?
            }
            count => write!(f, "{count} masters froze, up to {} ms; ", self.freeze_ms().unwrap_or(0))?,
        }
        let wait = |ms| if ms == 0 { format!("under {}", SLOW.as_millis()) } else { format!("up to {ms}") };
        write!(
            f,
            "other reads waited {} ms, writes {} ms",
            wait(self.other_reads_ms),
            wait(self.other_writes_ms)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_masters_waits_are_told_from_the_others() {
        let [dead, living] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let before = vec![dead, dead, living];
        let mut state = State { owners: [before.clone(), before], ..State::default() };
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        state.note(Slot::at(0), false, at(0), at(500));
        state.note(Slot::at(1), true, at(300), at(900));
        state.note(Slot::at(2), true, at(10), at(130));
        state.close(vec![living; 3]);
        let outage = &state.ended[0];
        assert_eq!(outage.frozen_ms, BTreeMap::from([(dead, 900)]));
        assert_eq!((outage.other_reads_ms, outage.other_writes_ms), (0, 120));
    }
}
