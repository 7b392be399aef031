//! `FLUSHALL` and `FLUSHDB`. A flush is not atomic, on a node or here, so a failure may have deleted some keys.
//!
//! It goes key by key, and leaves those that were written after its client was last seen (rule: no-late-writes).
//! If it has left any and the client is still there, it goes again with that sign of life, and the master keeps those
//! keys for it. A repeat is stopped if the client closes. Below feature level 9 it leaves no key.
//!
//! A write such as `RENAME` can carry old data from a key that the flush has yet to reach into one that it has passed.
//! So the masters are asked whether any such *carrier* has run. If so, all is flushed again while they wait.

use super::whole::{RANGES_AT_ONCE, in_all_ranges, in_slots, sum_up};
use crate::cluster::{Cluster, Lane};
use crate::fence;
use crate::machine::{Ask, GIVEN_UP, Routes};
use crate::map::{Node, after};
use crate::pipeline::Pipeline;
use crate::replies::{unexpected, unless_error};
use crate::request::{Attempts, Kind, Origin};
use futures_util::{StreamExt, stream};
use scatterback_client::routing::{NO_TIME, pause};
use scatterback_client::{Command, Error};
use scatterback_protocol::stamp::{GRACE, Stamp, Undated};
use scatterback_protocol::{FeatureLevel, Time};
use scatterback_resp::frames;
use scatterback_resp::slot::SlotRange;
use scatterback_resp::words::Args;
use scatterback_spec::FLUSH_LEFT_KEYS;
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// A master of release 0.6.0 keeps no keys for a repeat, so under load no dated pass would end the flush. While the
/// cluster may have one, the pass after so many repeats leaves no key. Other masters need two.
const DATED_REPEATS_MAX: usize = 4;
/// Carriers wait for so long at most. A flush that takes longer is not made again for them.
const CARRIERS_WAIT: Duration = Duration::from_millis(500);

struct Flush<'a> {
    pipeline: &'a Rc<Pipeline>,
    origin: Origin,
    ask: Ask,
    args: Args<'a>,
    /// So many attempts are under way that are repeats, or leave no key.
    to_stop: Cell<usize>,
    has_left_keys: Cell<bool>,
}

pub async fn flush(
    pipeline: &Rc<Pipeline>,
    origin: Origin,
    args: Args<'_>,
) -> Result<Vec<u8>, Error> {
    let (seat, ask) = (&pipeline.host, origin.client.ok_or_else(unexpected)?);
    while seat.cluster.clock().is_awaited() {
        if origin.arrived.elapsed() >= seat.cluster.timeout {
            return Err(Error::NoEffect(NO_TIME.into()));
        }
        sleep(pause(origin.arrived.elapsed(), 0)).await;
    }
    if !seat.cluster.clock().covers(ask.dates.date) {
        // Below feature level 9 it leaves keys only once its client has closed, so a prompt close is waited for.
        _ = timeout_at(origin.arrived + GRACE, seat.has_hung_up.wait()).await;
    }
    let flush = Flush {
        pipeline,
        origin,
        ask,
        args,
        to_stop: Cell::new(0),
        has_left_keys: Cell::new(false),
    };
    let watch = async {
        seat.has_hung_up.wait().await;
        if flush.to_stop.get() > 0 {
            stop(&seat.cluster, origin);
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        never = watch => never,
        reply = flush.run() => reply,
    }
}

/// A node stops a flush when its link is reset.
pub fn stop(cluster: &Cluster, origin: Origin) {
    for &node in cluster.map().nodes() {
        cluster.link(node, origin.caller, Lane::Fenced).close();
    }
}

impl Flush<'_> {
    async fn run(&self) -> Result<Vec<u8>, Error> {
        let (cluster, began) = (&*self.pipeline.host.cluster, Instant::now());
        let reply = self.cover_all(None).await?;
        if cluster.home.has_reached(FeatureLevel::RELEASE_0_7)
            && began.elapsed() < CARRIERS_WAIT
            && self.has_carrier_run(began, None).await == Some(true)
            && self.sign_of_life(None).await.is_some()
        {
            let result = self.outrun_carriers().await;
            self.has_carrier_run(began, Some(Duration::ZERO)).await;
            result?;
        }
        Ok(reply)
    }

    async fn outrun_carriers(&self) -> Result<(), Error> {
        let end = Instant::now() + CARRIERS_WAIT;
        let is_needed = async |since| {
            let wait = end - Instant::now();
            !wait.is_zero() && self.has_carrier_run(since, Some(wait)).await == Some(true)
        };
        let mut began = self.origin.arrived;
        while is_needed(began).await {
            // Those that are under way are to end first.
            sleep(GRACE / 4).await;
            began = Instant::now();
            let Some(seen) = self.sign_of_life(None).await else {
                break;
            };
            // The first round has had its effect.
            (self.cover_all(Some(seen)).await).map_err(
                |(Error::NoEffect(why) | Error::Unknown(why) | Error::Server(why))| {
                    Error::Unknown(why)
                },
            )?;
        }
        Ok(())
    }

    /// Further ones are to `wait` for so long. None if a master does not say in time.
    async fn has_carrier_run(&self, since: Instant, wait: Option<Duration>) -> Option<bool> {
        let (wait_ms, mut has_run) = (wait.map(|it| it.as_millis().to_string()), false);
        let words = ["CARRIERS"].into_iter().chain(wait_ms.as_deref());
        let args = &Vec::from_iter(words.map(str::as_bytes));
        let asked = in_all_ranges(&self.pipeline.host.cluster, self.origin, args, |reply| {
            let age = Duration::from_micros(frames::integer(reply)?.try_into().ok()?);
            has_run |= age <= since.elapsed();
            Some(())
        });
        timeout(CARRIERS_WAIT, asked).await.ok()?.ok()?;
        Some(has_run)
    }

    /// For a repeat, `seen` is when the client was.
    async fn cover_all(&self, seen: Option<Time>) -> Result<Vec<u8>, Error> {
        let ranges = self.pipeline.host.cluster.map().ranges();
        let runs = stream::iter(ranges).map(|slots| self.cover(slots, seen));
        match sum_up(runs.buffer_unordered(RANGES_AT_ONCE).collect().await) {
            Ok(_) if self.has_left_keys.get() => Err(Error::Unknown(GIVEN_UP.into())),
            result => result,
        }
    }

    /// The range may have several owners by now.
    async fn cover(&self, mut slots: SlotRange, first_seen: Option<Time>) -> Result<(), Error> {
        let (cluster, origin) = (&*self.pipeline.host.cluster, self.origin);
        let (mut attempts, mut seen) = (Attempts::new(cluster, slots.first, origin), first_seen);
        let mut repeats = 0;
        loop {
            let node = attempts.next_node().await?;
            let last = cluster.map().range_from(slots.first).last.min(slots.last);
            let reply = match self
                .attempt(
                    &mut attempts,
                    node,
                    in_slots(slots.first, last),
                    seen,
                    repeats,
                )
                .await
            {
                Ok(reply) => reply,
                Err(error) => {
                    (seen, repeats) = (None, 0);
                    attempts.pause_after(error, node).await?;
                    continue;
                }
            };
            if frames::error(&reply).is_none_or(|it| it != FLUSH_LEFT_KEYS) {
                unless_error(reply)?;
            } else if let Some(at) = self.sign_of_life(seen).await {
                (seen, attempts.retries.in_doubt) = (Some(at), true);
                repeats += 1;
                continue;
            } else {
                self.has_left_keys.set(true);
            }
            let Some(next) = after(last).filter(|&next| next <= slots.last) else {
                return Ok(());
            };
            (slots.first, seen, repeats) = (next, first_seen, 0);
            attempts = Attempts::new(cluster, next, origin);
        }
    }

    /// After a pass that has left keys. None if there is to be no other.
    async fn sign_of_life(&self, last: Option<Time>) -> Option<Time> {
        let (cluster, arrived) = (&self.pipeline.host.cluster, self.origin.arrived);
        let now = cluster.time();
        if last.is_some() {
            let is_dated = cluster.clock().covers(self.ask.dates.date);
            (is_dated && arrived.elapsed() < cluster.timeout).then_some(())?;
            // The master keeps the keys for longer, and this door's clock may lag.
            sleep(GRACE / 10).await;
        }
        (self.pipeline.confirm_since(self.ask, now, arrived).await).ok()
    }

    async fn attempt(
        &self,
        attempts: &mut Attempts<'_>,
        node: Node,
        mut command: Command,
        seen: Option<Time>,
        repeats: usize,
    ) -> Result<Vec<u8>, Error> {
        let stamp = attempts.in_time(self.stamp(node, seen)).await;
        let mut stamp = stamp.map_err(|error| Kind::Question.weigh(error))?;
        if repeats > DATED_REPEATS_MAX
            && !attempts.cluster.home.has_reached(FeatureLevel::RELEASE_0_7)
        {
            stamp.seen = Time::NEVER;
        }
        let is_unsparing = (stamp.undated).is_some_and(|it| seen.is_some() || it == Undated::Open);
        if !is_unsparing {
            let mut word = Vec::new();
            Stamp {
                deadline: Time(0),
                ..stamp
            }
            .encode(|bytes| word.extend(bytes));
            command = command.arg("YIELD").arg(word);
        }
        let command = self.args.iter().fold(command, Command::arg);
        let to = (node, self.origin.caller);
        self.to_stop
            .update(|it| it + usize::from(is_unsparing || seen.is_some()));
        let reply = fence::send_repeatable(attempts.cluster, attempts, to, &command).await;
        self.to_stop
            .update(|it| it - usize::from(is_unsparing || seen.is_some()));
        reply
    }

    async fn stamp(&self, node: Node, seen: Option<Time>) -> Result<Stamp, Error> {
        let cluster = &self.pipeline.host.cluster;
        loop {
            if let Some(stamp) = self
                .pipeline
                .stamp_alone(self.ask, seen, &cluster.clock_of(node))
            {
                return Ok(stamp);
            }
            let (sender, receiver) = oneshot::channel();
            let link = cluster.link(node, self.origin.caller, Lane::Other);
            self.pipeline.ask_clock(&link, |it| _ = sender.send(it));
            receiver.await.map_err(|_| unexpected())??;
        }
    }
}
