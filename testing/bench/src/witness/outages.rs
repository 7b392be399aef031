//! Finds outages from the waits of requests alone, and tells the keys of replaced masters from the
//! others.

use scatterback_client::{Client, Slot};
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::{BTreeMap, HashMap, HashSet};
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
    /// The masters that lost most of their slots at once. For each, the longest time for which some
    /// request was slow.
    frozen_ms: BTreeMap<SocketAddr, u64>,
    /// The longest waits for other masters' keys, or 0 if none was slow.
    other_reads_ms: u64,
    other_writes_ms: u64,
}

#[derive(Default)]
struct State {
    /// Each slot's owner at the last look.
    owners: Vec<SocketAddr>,
    waiting: usize,
    /// The present outage: its slow requests, and the master that each slot was taken from.
    delays: Vec<Delay>,
    taken_from: HashMap<usize, SocketAddr>,
    ended: Vec<Outage>,
}

struct Delay {
    slot: Slot,
    writes: bool,
    sent_to: SocketAddr,
    from: Instant,
    until: Instant,
}

impl Outages {
    /// Awaits a request that was due at `due`, and notes it if it is slow.
    pub async fn time<T>(
        &self,
        client: &Client,
        slot: Slot,
        writes: bool,
        due: Instant,
        request: impl Future<Output = T>,
    ) -> T {
        let sent_to = client.owner(slot);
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
            self.state().delays.push(Delay {
                slot,
                writes,
                sent_to,
                from: due,
                until: Instant::now(),
            });
        }
        result
    }

    /// Watches the map of a client that is in use, and prints each outage when it has ended.
    pub async fn follow(&self, client: &Client) -> Infallible {
        self.state().look(owners(client));
        eprintln!("Faults may begin.");
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let (now, mut state) = (owners(client), self.state());
            state.look(now);
            if state.waiting == 0
                && state
                    .delays
                    .last()
                    .is_none_or(|delay| delay.until.elapsed() >= QUIET)
            {
                state.close();
            }
        }
    }

    pub fn close(&self, client: &Client) {
        self.state().look(owners(client));
        self.state().close();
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
    /// Notes the masters that have lost most of their slots since the last look. `now` is each
    /// slot's owner.
    fn look(&mut self, now: Vec<SocketAddr>) {
        let mut kept_less_lost = HashMap::<SocketAddr, i32>::new();
        for (before, after) in self.owners.iter().zip(&now) {
            *kept_less_lost.entry(*before).or_default() += if before == after { 1 } else { -1 };
        }
        for (slot, before) in self
            .owners
            .iter()
            .enumerate()
            .filter(|(_, before)| kept_less_lost[before] < 0)
        {
            self.taken_from.entry(slot).or_insert(*before);
        }
        self.owners = now;
    }

    /// Ends the present outage, if there is one.
    fn close(&mut self) {
        let (mut delays, taken_from) = (
            std::mem::take(&mut self.delays),
            std::mem::take(&mut self.taken_from),
        );
        delays.sort_by_key(|delay| delay.from);
        let Some(until) = delays.iter().map(|delay| delay.until).max() else {
            return;
        };
        let replaced: HashSet<&SocketAddr> = taken_from.values().collect();
        let (mut stretches, mut frozen_ms, mut others_ms) =
            (HashMap::new(), BTreeMap::new(), [0, 0]);
        for delay in &delays {
            // A slot may have moved to the master since the last look before its death.
            let master = taken_from
                .get(&delay.slot.index())
                .or(replaced.get(&delay.sent_to).copied());
            let (longest, wait) = match master {
                Some(&master) => {
                    let (from, until) =
                        stretches.entry(master).or_insert((delay.from, delay.until));
                    (*from, *until) = (
                        if delay.from > *until {
                            delay.from
                        } else {
                            *from
                        },
                        delay.until.max(*until),
                    );
                    (frozen_ms.entry(master).or_default(), *until - *from)
                }
                None => (
                    &mut others_ms[usize::from(delay.writes)],
                    delay.until - delay.from,
                ),
            };
            *longest = (wait.as_millis() as u64).max(*longest);
        }
        let outage = Outage {
            began: humantime::format_rfc3339_millis(SystemTime::now() - delays[0].from.elapsed())
                .to_string(),
            length_ms: (until - delays[0].from).as_millis() as u64,
            frozen_ms,
            other_reads_ms: others_ms[0],
            other_writes_ms: others_ms[1],
        };
        eprintln!("{outage}");
        self.ended.push(outage);
    }
}

fn owners(client: &Client) -> Vec<SocketAddr> {
    (0..SLOT_COUNT)
        .map(|index| client.owner(Slot::at(index)))
        .collect()
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NAMED_MAX: usize = 4;
        write!(f, "{} for {} ms: ", self.began, self.length_ms)?;
        match self.frozen_ms.len() {
            0 => write!(f, "no master replaced; ")?,
            1..=NAMED_MAX => self
                .frozen_ms
                .iter()
                .try_for_each(|(node, ms)| write!(f, "{node} froze {ms} ms; "))?,
            count => write!(
                f,
                "{count} masters froze, up to {} ms; ",
                self.freeze_ms().unwrap_or(0)
            )?,
        }
        let wait = |ms| {
            if ms == 0 {
                format!("under {}", SLOW.as_millis())
            } else {
                format!("up to {ms}")
            }
        };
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
        let (mut state, start) = (State::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        state.look(vec![dead, dead, living]);
        state.look(vec![living; 3]);
        let delays = [
            (0, dead, 0, 60),
            (0, dead, 200, 700),
            (1, living, 500, 1100),
            (2, living, 210, 330),
        ];
        for (slot, sent_to, from, until) in delays {
            state.delays.push(Delay {
                slot: Slot::at(slot),
                writes: true,
                sent_to,
                from: at(from),
                until: at(until),
            });
        }
        state.close();
        let outage = &state.ended[0];
        assert_eq!(outage.frozen_ms, BTreeMap::from([(dead, 900)]));
        assert_eq!((outage.other_reads_ms, outage.other_writes_ms), (0, 120));
    }
}
