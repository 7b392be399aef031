//! The client as the door of its callers' writes (rule: no-late-writes).
//!
//! Connections are shared, so no close tells a node that a caller has given up. But a caller is there whenever its
//! request is sent. So each attempt says when that was, by the cluster's clock, and a master refuses it if it would
//! undo a later write. Only a caller that still waits then repeats it.

use crate::link::{Frames, Outcome};
use crate::map::{Lane, Map};
use crate::{Command, Reply};
use scatterback_protocol::stamp::{Stamp, reading_in};
use scatterback_protocol::steady::{Follower, QUESTION};
use scatterback_protocol::{Steady, Time};
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Below feature level 9 there is no such clock, so the nodes are asked only this often.
const WHILE_UNKNOWN: Duration = Duration::from_secs(1);
/// A correction of the clock by less than this makes no date fall or stand still.
const FALL_MAX_NS: u64 = 1_000_000_000;
const UNKNOWN: i64 = i64::MIN;

#[derive(Debug)]
pub struct Door {
    /// By how much the cluster's clock is ahead of this machine's.
    offset: AtomicI64,
    last_date: AtomicU64,
    number: u32,
    last_writer: AtomicU32,
    /// A node has said what the time is, or that it does not know.
    has_answer: watch::Sender<bool>,
}

/// What one write's attempts have said.
#[derive(Default)]
pub struct Dating {
    last: Option<Stamp>,
    /// One has gone without a stamp, so nothing keeps it from running late.
    has_undated: bool,
}

impl Default for Door {
    fn default() -> Door {
        Door {
            offset: AtomicI64::new(UNKNOWN),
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
        let (mut follower, mut questions) = (Follower::new(fastrand::u64(..)), JoinSet::new());
        let question = Command::keyless(QUESTION[0])
            .arg(QUESTION[1])
            .arg(QUESTION[2]);
        map.await_nodes().await;
        loop {
            let asked_at = own_time();
            for node in follower.poll(asked_at, &map.nodes()) {
                let answer = map.send(node, Lane::Reads, Frames::new([&question]));
                let answer = timeout(map.dialer.options.timeout, answer);
                questions.spawn(async move { (answer.await, own_time(), node, asked_at) });
            }
            let pause = match follower.clock().is_none() && map.dialer.home.is_below_level_9() {
                true => WHILE_UNKNOWN,
                false => follower.due() - asked_at,
            };
            let mut next_round = std::pin::pin!(sleep(pause));
            loop {
                let (outcome, now, node, asked_at) = tokio::select! {
                    Some(Ok(answered)) = questions.join_next() => answered,
                    () = &mut next_round => break,
                };
                let Ok(Outcome::Answered(reply)) = outcome else {
                    continue;
                };
                if let Reply::Integer(reading @ 0..) = reply {
                    follower.heard(&node, asked_at, Steady(reading as u64), now);
                }
                (self.offset).store(follower.clock().map_or(UNKNOWN, |it| it.offset()), Relaxed);
                self.has_answer.send_replace(true);
            }
        }
    }

    /// Returns once writes can be stamped, if the cluster allows for that.
    pub async fn await_clock(&self) {
        drop(self.has_answer.subscribe().wait_for(|&it| it).await);
    }

    fn now(&self) -> Option<Time> {
        let offset = Some(self.offset.load(Relaxed)).filter(|&it| it != UNKNOWN)?;
        let now = own_time().0.saturating_add_signed(offset);
        let after = |last: u64| match last > now.saturating_add(FALL_MAX_NS) {
            true => now,
            false => now.max(last + 1),
        };
        Some(Time(after(self.last_date.update(Relaxed, Relaxed, after))))
    }
}

impl Dating {
    /// The stamp for an attempt that is made now.
    pub fn next(&mut self, door: &Door) -> Option<Stamp> {
        let Some(now) = door.now() else {
            self.has_undated = true;
            return None;
        };
        let stamp = self.last.get_or_insert_with(|| {
            let writer = door.last_writer.fetch_add(1, Relaxed);
            Stamp::fresh(now, u64::from(door.number) << 32 | u64::from(writer))
        });
        (stamp.seen, stamp.sent) = (stamp.seen.max(now), now);
        Some(*stamp)
    }

    /// Returns whether this refusal says that the write is late. The next attempt then says that its caller has
    /// outlived that.
    pub fn note_refusal(&mut self, why: &str) -> bool {
        let late = reading_in(why).zip(self.last.as_mut());
        (late.map(|(at, stamp)| (stamp.seen, stamp.is_repeat) = (stamp.seen.max(at), true)))
            .is_some()
    }

    /// Whether a master will leave the write out rather than let it undo a later one.
    pub fn is_complete(&self) -> bool {
        self.last.is_some() && !self.has_undated
    }
}

fn own_time() -> Time {
    scatterback_uptime::now()
}
