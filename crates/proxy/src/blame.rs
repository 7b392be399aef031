//! Tells a node which client has sent a slow request, for its slow log ([why](../../../journal/culprits.md)).
//!
//! Naming the client beforehand would lengthen every request. A request that was slow at its node was slow here too,
//! so only those need a word afterwards.

use crate::cluster::{Caller, Cluster, Lane};
use crate::link::Link;
use crate::machine::{Body, Link as _, Origin, Outcome, Request};
use scatterback_client::Command;
use scatterback_protocol::FeatureLevel;
use scatterback_resp::frames;
use scatterback_spec::wrappers::{FIRST_WORDS, fingerprint, unwrapped};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// The threshold may have been lowered elsewhere, so after so long it is taken to be at most [`DOUBTED_US_MAX`].
const BELIEVED_MS: u64 = 1000;
const DOUBTED_US_MAX: u64 = 1000;
/// In an overload all requests are slow. After a burst, a thread then tells of one in so long.
const PER_REPORT: Duration = Duration::from_millis(5);
const BURST: u32 = 200;

/// The nodes' threshold, as the answer to the last report has given it.
#[derive(Default)]
pub struct Slowness {
    threshold_us: AtomicU64,
    /// Since the proxy's start.
    believed_until_ms: AtomicU64,
}

impl Slowness {
    /// A request that is answered now may be in its node's log, unless it has arrived after this.
    pub fn arrived_by(&self, started_at: Instant) -> Option<Instant> {
        let (now, mut threshold_us) = (Instant::now(), self.threshold_us.load(Relaxed));
        if (now - started_at).as_millis() as u64 >= self.believed_until_ms.load(Relaxed) {
            threshold_us = threshold_us.min(DOUBTED_US_MAX);
        }
        now.checked_sub(Duration::from_micros(threshold_us))
    }

    /// A client is about to change some setting.
    pub fn forget(&self) {
        self.threshold_us.store(0, Relaxed);
    }
}

/// For a request whose reply has just come on this link.
#[inline]
pub fn if_slow(cluster: &Cluster, link: &Link, origin: Origin, request: &Request) {
    if link.may_have_logged(origin.arrived) {
        match request.body {
            Body::Command(command) => report(cluster, link, origin, command),
            Body::Transaction(_) => report(cluster, link, origin, &Command::keyless("EXEC")),
        }
    }
}

#[cold]
fn report(cluster: &Cluster, link: &Link, origin: Origin, command: &Command) {
    let (Some(ask), Some((node, lane))) = (origin.client, link.end()) else {
        return;
    };
    let (now, busy_until) = (Instant::now(), &cluster.blaming_until);
    let is_long = lane == Some(Lane::Alone) && command.each_word().next() != Some(b"ACROSS");
    if cluster.map().level < FeatureLevel::BACKENDS.0
        || !is_long && busy_until.get() > now + BURST * PER_REPORT
    {
        return;
    }
    busy_until.update(|it| it.max(now) + PER_REPORT * u32::from(!is_long));
    let Some(pipeline) = cluster.hang_ups.pipeline_of(ask) else {
        return;
    };
    let (output, words) = (&pipeline.host.output, command.each_word().take(FIRST_WORDS));
    let (client, called) = (output.client(), output.command_at(ask.place));
    let report = (Command::keyless("CLIENT").arg("BLAME"))
        .number(fingerprint(&unwrapped(&Vec::from_iter(words))))
        .arg(&client.addr)
        .arg(&*client.name.borrow())
        .arg(called.map_or(String::new(), |it| it.name().as_str().to_owned()));
    let common = cluster.common.clone();
    let learn = move |_, answer: Outcome| {
        if let Some(threshold_us) = answer.ok().and_then(frames::integer) {
            let until_ms = common.started_at.elapsed().as_millis() as u64 + BELIEVED_MS;
            // As an unsigned number, -1 is never reached.
            (common.slowness.threshold_us).store(threshold_us as u64, Relaxed);
            common.slowness.believed_until_ms.store(until_ms, Relaxed);
        }
    };
    let caller = Caller {
        user: origin.caller.user,
        is_read_only: origin.caller.is_read_only,
        ..Caller::default()
    };
    let encode =
        |it: &Command, wire: &mut Vec<u8>| crate::link::encode_all(std::slice::from_ref(it), wire);
    (cluster.link(node, caller, Lane::Other)).send(report, encode, learn);
}
