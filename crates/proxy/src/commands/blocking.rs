//! Commands that block, such as `BLPOP`. Each has a link to itself, so that it holds up nobody.
//!
//! A pop goes inside `ONCE` like any write. A long wait is cut into slices with a ticket each,
//! since a node keeps receipts only for some minutes after a request was first sent. The node is told
//! how long the client has waited, so that it keeps its place in line.

use super::plan::attempts_across;
use super::waiters;
use crate::cluster::{Cluster, PrivateLink};
use crate::machine::Routes;
use crate::replies::{unexpected, unless_error};
use crate::request::{Body, Kind, Origin, Request};
use scatterback_client::routing::{BEFORE_ALL_IDS, Losses, SLICE, open_stream_ends};
use scatterback_client::{Command, Error};
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::stamp::reading_in;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use scatterback_spec::Command as Entry;
use std::pin::{Pin, pin};
use std::time::Duration;
use tokio::time::Instant;

/// A timeout of 0 would mean for ever.
const SLICE_MIN: Duration = Duration::from_millis(1);
/// A command that a node has had for this long is taken to have been waiting, and not to have
/// killed that node.
const INNOCENT_AFTER: Duration = Duration::from_secs(2);

pub struct Blocking {
    entry: &'static Entry,
    slot: Slot,
    kind: Kind,
    words: Vec<Vec<u8>>,
    /// The position of the timeout among the words.
    position: usize,
    /// A node has found nothing for it, so it waits on if a key gets another type.
    has_blocked: bool,
}

impl Blocking {
    /// None if these arguments do not ask to block.
    pub fn new(entry: &'static Entry, slot: Slot, args: Args) -> Option<Blocking> {
        Some(Blocking {
            entry,
            slot,
            kind: Kind::of(entry.writes),
            position: entry.timeout?.position_in(args)?,
            has_blocked: false,
            words: args.iter().map(|word| word.to_vec()).collect(),
        })
    }

    /// For a write that changes nothing, and so needs no `ONCE`.
    pub fn harmless(self) -> Blocking {
        Blocking {
            kind: Kind::Read,
            ..self
        }
    }

    /// None if `cancelled` came first, and nothing was popped or ever will be.
    pub async fn run(
        mut self,
        cluster: &Cluster,
        origin: Origin,
        cancelled: impl Future<Output = ()>,
    ) -> Result<Option<Vec<u8>>, Error> {
        let _blocked = cluster.counters().blocked.raise();
        let mut cancelled = pin!(cancelled);
        let since = Instant::now();
        let end = since + self.wait().unwrap_or_default();
        self.pin_stream_ends(cluster, origin).await?;
        loop {
            let arrived = Instant::now();
            let (origin, slice_end) = (Origin { arrived, ..origin }, end.min(arrived + SLICE));
            match self
                .run_slice(cluster, origin, (since, slice_end), cancelled.as_mut())
                .await?
            {
                Some(reply) if frames::is_nil(&reply) && slice_end < end => self.has_blocked = true,
                reply => return Ok(reply),
            }
        }
    }

    async fn run_slice(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        (since, end): (Instant, Instant),
        mut cancelled: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<Option<Vec<u8>>, Error> {
        let kind = self.kind;
        let mut attempts = kind.attempts(cluster, self.slot, origin);
        attempts.stamping.has_no_grace = true;
        let (mut failure, mut last_link) = (None, None::<PrivateLink>);
        let writer = origin.client.filter(|_| kind.writes());
        let pipeline = writer.and_then(|ask| cluster.hang_ups.pipeline_of(ask));
        loop {
            let is_repeat = failure.is_some();
            let next_node = async {
                if let Some((error, node)) = failure.take() {
                    attempts.pause_after(error, node).await?;
                }
                attempts.next_node().await
            };
            let node = tokio::select! {
                biased;
                node = next_node => node?,
                () = cancelled.as_mut() => break,
            };
            if let Some(pipeline) = pipeline
                .as_ref()
                .filter(|it| is_repeat && waiters::has_left(it))
            {
                pipeline.host.output.client().ending.set();
                break;
            }
            // After `-LATE`, the link has a claim on the keys until it asks again or closes
            // (rule: waiters-come-before-removals).
            let private = (last_link.take())
                .filter(|it| it.node == node && it.link.is_idle())
                .unwrap_or_else(|| cluster.take_private(node, origin.caller));
            let began = Instant::now();
            let wait = end.saturating_duration_since(began).max(SLICE_MIN);
            private.link.allow_silence(wait);
            let command = self.waiting_for(wait);
            let request = Request::new(self.slot, kind, &command);
            let attempt = async {
                Ok::<_, Error>(match attempts.clear(&private.link).await? {
                    Ok(()) => {
                        let to = (node, &private.link);
                        let mut _waiter = None;
                        if self.has_blocked && !cluster.home.is_below_level_9() {
                            waiters::announce_resumed(&private.link, since);
                        } else if pipeline.is_some() || !self.entry.writes {
                            _waiter = waiters::announce(cluster, pipeline.as_ref(), to, since);
                        }
                        attempts.send(&request, &private.link).await
                    }
                    Err(failure) => Err(failure),
                })
            };
            let outcome = tokio::select! {
                biased;
                outcome = attempt => Some(outcome?),
                () = cancelled.as_mut() => None,
            };
            let Some(outcome) = outcome else { break };
            // The time that it was blocked does not count toward the proxy's timeout.
            if private.link.was_connected() {
                attempts.retries.deadline += wait.min(began.elapsed());
            }
            match outcome {
                Ok(reply) => {
                    private.link.take_notice();
                    cluster.give_back(private);
                    return attempts.confirm(&request, reply).await.map(Some);
                }
                Err(error) => {
                    // Below level 12 no node gives notice, and only the time shows it.
                    self.has_blocked |= private.link.take_notice()
                        || !cluster.home.has_reached(FeatureLevel::RELEASE_0_7)
                            && private.link.was_connected()
                            && wait.min(began.elapsed()) >= INNOCENT_AFTER;
                    last_link = Some(private);
                    attempts.note_loss(&error, node);
                    // The node has turned it away since the proxy stood still, which may have used up its time.
                    if !is_repeat
                        && matches!(&error, Error::NoEffect(why) if reading_in(why).is_some())
                    {
                        attempts.retries.deadline = Instant::now() + cluster.timeout;
                    }
                    if wait.min(began.elapsed()) >= INNOCENT_AFTER {
                        attempts.losses = Losses::default();
                    }
                    failure = Some((kind.weigh(error), node));
                }
            }
        }
        drop(last_link);
        match kind {
            Kind::Write => Ok(attempts.settle().await?.filter(|it| !frames::is_nil(it))),
            _ => Ok(None),
        }
    }

    /// None if the timeout is malformed. It is then sent as it is, and the node gives the error.
    pub fn wait(&self) -> Option<Duration> {
        self.entry.timeout?.parse(&self.words[self.position])
    }

    pub fn waiting_for(&self, wait: Duration) -> Command {
        let timeout = self.wait().and(self.entry.timeout).map(|it| it.text(wait));
        let mut words: Vec<_> = self.words.iter().map(Vec::as_slice).collect();
        if let Some(timeout) = &timeout {
            words[self.position] = timeout.as_bytes();
        }
        Command::from_words(&words)
    }

    /// Replaces each `$` by the id that it stands for now, all at one instant. Sent again as it is, it would skip
    /// the entries that were added in between.
    pub async fn pin_stream_ends(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
    ) -> Result<(), Error> {
        let words: Vec<_> = self.words.iter().map(Vec::as_slice).collect();
        let (open, reads) = open_stream_ends(&words);
        let slots = Vec::from_iter(
            reads
                .iter()
                .filter_map(|it| it.each_word().nth(1).map(Slot::of)),
        );
        let Some(&slot) = slots.first() else {
            return Ok(());
        };
        let reply = if slots.into_iter().all(|it| it == slot) {
            let (kind, body) = (Kind::Read, Body::Transaction(&reads));
            Request { slot, kind, body }.run(cluster, origin).await?
        } else {
            let across = Command::across(slot, &[], &reads, true);
            let request = Request::new(slot, Kind::Read, &across);
            attempts_across(&request, cluster, origin)
                .run(&request)
                .await?
        };
        let reply = unless_error(reply)?;
        for (position, last) in open
            .into_iter()
            .zip(frames::items(&reply).ok_or_else(unexpected)?)
        {
            let first_item = |reply| frames::items(reply)?.next();
            let id = first_item(last)
                .and_then(first_item)
                .and_then(frames::string);
            self.words[position] = id.unwrap_or(BEFORE_ALL_IDS).to_vec();
        }
        Ok(())
    }
}
