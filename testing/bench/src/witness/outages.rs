//! Finds outages from the waits of requests alone, and tells the keys of replaced masters from the
//! others.

use scatterback_client::{Client, Slot};
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::{BTreeMap, HashSet};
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
    /// One for each time that a master lost most of its slots at once, in order.
    freezes: Vec<Freeze>,
    /// The longest waits for other masters' keys, or 0 if none was slow.
    other_reads_ms: u64,
    other_writes_ms: u64,
}

#[derive(Clone, serde::Serialize)]
struct Freeze {
    master: SocketAddr,
    /// The longest time for which some request for its slots was slow.
    length_ms: u64,
    longest_wait_ms: u64,
}

#[derive(Default)]
struct State {
    /// Each slot's owner at the last look.
    owners: Vec<SocketAddr>,
    looked: Option<Instant>,
    waiting: usize,
    /// The present outage: its slow requests, and the masters that were replaced in it.
    delays: Vec<Delay>,
    replacements: Vec<Replacement>,
    ended: Vec<Outage>,
}

struct Replacement {
    master: SocketAddr,
    slots: HashSet<usize>,
    /// The last look at which it had them.
    after: Instant,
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
        self.state().look(owners(client), Instant::now());
        eprintln!("Faults may begin.");
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let (now, mut state) = (owners(client), self.state());
            state.look(now, Instant::now());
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
        self.state().look(owners(client), Instant::now());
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
    pub fn freezes_ms(&self) -> impl Iterator<Item = u64> {
        self.freezes.iter().map(|freeze| freeze.length_ms)
    }
}

impl State {
    /// Notes the masters that have lost most of their slots since the last look. `owners` is each
    /// slot's owner.
    fn look(&mut self, owners: Vec<SocketAddr>, now: Instant) {
        let mut slots = BTreeMap::<SocketAddr, (HashSet<usize>, i32)>::new();
        for (slot, (before, after)) in self.owners.iter().zip(&owners).enumerate() {
            let (had, kept_less_lost) = slots.entry(*before).or_default();
            had.insert(slot);
            *kept_less_lost += if before == after { 1 } else { -1 };
        }
        for (master, (slots, kept_less_lost)) in slots {
            self.replacements
                .extend((kept_less_lost < 0).then_some(Replacement {
                    master,
                    slots,
                    after: self.looked.unwrap_or(now),
                }));
        }
        (self.owners, self.looked) = (owners, Some(now));
    }

    /// Ends the present outage, if there is one. On a noisy cluster it may span many faults.
    fn close(&mut self) {
        let (mut delays, replacements) = (
            std::mem::take(&mut self.delays),
            std::mem::take(&mut self.replacements),
        );
        delays.sort_by_key(|delay| delay.from);
        let Some(until) = delays.iter().map(|delay| delay.until).max() else {
            return;
        };
        let (mut freezes, mut others_ms) = (BTreeMap::new(), [0, 0]);
        for delay in &delays {
            let wait_ms = (delay.until - delay.from).as_millis() as u64;
            let Some(index) = replacements.iter().rposition(|it| it.explains(delay)) else {
                let longest = &mut others_ms[usize::from(delay.writes)];
                *longest = wait_ms.max(*longest);
                continue;
            };
            let freeze = Freeze {
                master: replacements[index].master,
                length_ms: 0,
                longest_wait_ms: 0,
            };
            let (freeze, stretch) = freezes
                .entry(index)
                .or_insert((freeze, delay.from..delay.until));
            if delay.from > stretch.end {
                stretch.start = delay.from;
            }
            stretch.end = stretch.end.max(delay.until);
            let length_ms = (stretch.end - stretch.start).as_millis() as u64;
            freeze.length_ms = freeze.length_ms.max(length_ms);
            freeze.longest_wait_ms = freeze.longest_wait_ms.max(wait_ms);
        }
        let outage = Outage {
            began: scatterback::times::rfc3339(SystemTime::now() - delays[0].from.elapsed(), 3),
            length_ms: (until - delays[0].from).as_millis() as u64,
            freezes: freezes.into_values().map(|(freeze, _)| freeze).collect(),
            other_reads_ms: others_ms[0],
            other_writes_ms: others_ms[1],
        };
        eprintln!("{outage}");
        self.ended.push(outage);
    }
}

impl Replacement {
    fn explains(&self, delay: &Delay) -> bool {
        // A slot may have moved to the master since the last look before its death.
        let was_its = self.slots.contains(&delay.slot.index()) || delay.sent_to == self.master;
        was_its && delay.until >= self.after
    }
}

fn owners(client: &Client) -> Vec<SocketAddr> {
    (0..SLOT_COUNT)
        .map(|index| client.owner(Slot::at(index)))
        .collect()
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NAMED_MAX: usize = 24;
        write!(f, "{} for {} ms: ", self.began, self.length_ms)?;
        match self.freezes.len() {
            0 => write!(f, "no master replaced; ")?,
            1..=NAMED_MAX => self.freezes.iter().try_for_each(|it| {
                let (master, length, wait) = (it.master, it.length_ms, it.longest_wait_ms);
                write!(f, "{master} froze {length} ms (longest wait {wait}); ")
            })?,
            count => write!(
                f,
                "{count} masters froze, up to {} ms; ",
                self.freezes_ms().max().unwrap_or(0)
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
        state.look(vec![dead, dead, living], at(0));
        state.look(vec![living; 3], at(700));
        state.look(vec![dead, living, living], at(5000));
        state.look(vec![living; 3], at(5300));
        let delays = [
            (0, dead, 0, 60),
            (0, dead, 200, 700),
            (1, living, 500, 1100),
            (2, living, 210, 330),
            (0, dead, 4900, 5200),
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
        assert!(outage.freezes.iter().all(|it| it.master == dead));
        assert_eq!(outage.freezes_ms().collect::<Vec<_>>(), [900, 300]);
        assert_eq!(outage.freezes[0].longest_wait_ms, 600);
        assert_eq!((outage.other_reads_ms, outage.other_writes_ms), (0, 120));
    }
}
