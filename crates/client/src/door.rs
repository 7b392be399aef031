//! The client as the door of its callers' writes (rule: no-late-writes).
//!
//! Connections are shared, so no close tells a node that a caller has given up. But a caller is there whenever its
//! request is sent. So each attempt says when that was, by the cluster's clock, and a master refuses it if it would
//! undo a later write. Only a caller that still waits then repeats it.

use crate::door_clock::DoorClock;
use crate::link::{Frames, Outcome};
use crate::map::{Lane, Map};
use crate::{Command, Error, Reply};
use scatterback_protocol::stamp::{Stamp, reading_in};
use scatterback_protocol::steady::QUESTION;
use scatterback_protocol::{Steady, Time};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Why a write has failed that could not be dated.
pub const NO_TIME: &str = "no node is sure of the cluster's time, which a write needs";

/// Below feature level 9 there is no such clock, so the nodes are asked only this often.
const WHILE_UNKNOWN: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Door {
    clock: Arc<DoorClock<SocketAddr>>,
    last_date: AtomicU64,
    number: u32,
    last_writer: AtomicU32,
    /// A node has said what the time is, or that it does not know.
    has_answer: watch::Sender<bool>,
}

/// What one write's attempts have said.
#[derive(Default)]
pub struct Dating {
    /// On the client's own clock.
    last: Option<Stamp>,
    /// The time of the last refusal. It holds for one attempt, since the cluster's clock may go back.
    outlived: Time,
    /// One has gone without a stamp, so nothing keeps it from running late.
    has_undated: bool,
}

impl Default for Door {
    fn default() -> Door {
        Door {
            clock: DoorClock::new(fastrand::u64(..)),
            last_date: AtomicU64::new(0),
            number: fastrand::u32(..) | 1 << 31,
            last_writer: AtomicU32::new(0),
            has_answer: watch::Sender::new(false),
        }
    }
}

impl Door {
    /// Keeps this client's clock with the cluster's. It never returns.
    pub async fn follow(&self, map: &Map) {
        let mut questions = JoinSet::new();
        let question = Command::keyless(QUESTION[0])
            .arg(QUESTION[1])
            .arg(QUESTION[2]);
        map.await_nodes().await;
        loop {
            let asked_at = own_time();
            for node in self.clock.nodes_to_ask(asked_at, &map.nodes()) {
                let answer = map.send(node, Lane::Reads, Frames::new([&question]));
                let answer = timeout(map.dialer.options.timeout, answer);
                questions.spawn(async move { (answer.await, node, asked_at) });
            }
            let pause = match !self.clock.is_known() && map.dialer.home.is_below_level_9() {
                true => WHILE_UNKNOWN,
                false => self.clock.due() - asked_at,
            };
            let mut next_round = std::pin::pin!(sleep(pause));
            loop {
                let (outcome, node, asked_at) = tokio::select! {
                    Some(Ok(answered)) = questions.join_next() => answered,
                    () = &mut next_round => break,
                };
                let Ok(Outcome::Answered(reply)) = outcome else {
                    continue;
                };
                let reading = match reply {
                    Reply::Integer(reading @ 0..) => Some(Steady(reading as u64)),
                    _ => None,
                };
                self.note_level(map);
                self.clock.hear(node, asked_at, reading, own_time);
                self.has_answer.send_replace(true);
            }
        }
    }

    /// Returns once a node has been asked for the time.
    pub async fn await_answer(&self) {
        drop(self.has_answer.subscribe().wait_for(|&it| it).await);
    }

    /// Before a write's first attempt. From feature level 9 on, none goes without a stamp.
    pub async fn await_clock(&self, map: &Map, deadline: Instant) -> Result<(), Error> {
        if self.clock.is_known() {
            return Ok(());
        }
        self.note_level(map);
        let mut answers = self.has_answer.subscribe();
        // It is rare, and would add to the size of every request's future.
        let known = Box::pin(timeout_at(
            deadline,
            answers.wait_for(|_| !self.clock.is_awaited()),
        ));
        (known.await.map(drop)).map_err(|_| Error::NoEffect(NO_TIME.into()))
    }

    fn note_level(&self, map: &Map) {
        if map.dialer.home.is_scatterback() && !map.dialer.home.is_below_level_9() {
            self.clock.expect();
        }
    }

    /// On its own clock. No two are the same, even where the cluster's clock runs at half its speed.
    fn next_date(&self) -> Time {
        let now = own_time().0;
        let after = |last: u64| now.max(last + 2);
        Time(after(self.last_date.update(Relaxed, Relaxed, after)))
    }
}

impl Dating {
    /// The stamp for an attempt that is made now.
    pub fn next(&mut self, door: &Door) -> Option<Stamp> {
        if !door.clock.is_known() {
            self.has_undated = true;
            return None;
        }
        let now = door.next_date();
        let own = self.last.get_or_insert_with(|| {
            let writer = door.last_writer.fetch_add(1, Relaxed);
            Stamp::fresh(now, u64::from(door.number) << 32 | u64::from(writer))
        });
        (own.seen, own.sent) = (now, now);
        let stamp = door.clock.translate(*own);
        let seen = stamp.seen.max(std::mem::take(&mut self.outlived));
        Some(Stamp { seen, ..stamp })
    }

    /// Returns whether this refusal says that the write is late. The next attempt then says that its caller has
    /// outlived that.
    pub fn note_refusal(&mut self, why: &str) -> bool {
        let late = reading_in(why).zip(self.last.as_mut());
        (late.map(|(at, stamp)| (self.outlived, stamp.is_repeat) = (at, true))).is_some()
    }

    /// Whether a master will leave the write out rather than let it undo a later one.
    pub fn is_complete(&self) -> bool {
        self.last.is_some() && !self.has_undated
    }
}

fn own_time() -> Time {
    scatterback_uptime::now()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_stamps_follow_the_clusters_clock_back() {
        let (door, node) = (Door::default(), ([127, 0, 0, 1], 1).into());
        door.clock.nodes_to_ask(own_time(), &[node]);
        let mut held = Dating::default();
        for lead in [60_000, 59_100].map(Duration::from_millis) {
            let now = own_time();
            (door.clock).hear(node, now, Some(Steady((now + lead).0)), || now);
            let stamps = [&mut held, &mut Dating::default()].map(|it| it.next(&door).unwrap());
            let latest = own_time() + lead + Duration::from_micros(1);
            assert!(stamps[0].seen <= latest && stamps[1].date <= latest);
        }
    }
}
