//! Finds the other nodes that want the messages that are published on this one, and hands them to those
//! nodes' streams in order.

use super::directory::Directory;
use super::peers::{Members, Peers};
use super::publication::{Publication, channel_id};
use super::stream::Stream;
use bytes::Bytes;
use scatterback_keyspace::view::STEP_WORK;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::pubsub::{Party, PubSubMessage};
use scatterback_protocol::{Addr, LogId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// About a millisecond.
const TURN_WORK: usize = 2 << 20;
const QUESTIONS_PER_TURN_MAX: usize = 2048;
/// A larger message is not copied into a batch for each node, but sent alone.
const BATCHED_BYTES_MAX: usize = 2048;
/// While the streams hold more, silent receivers are given up, so that they stop no publisher.
const KEPT_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub struct Forwarder {
    /// Messages whose homes have not been asked yet.
    fresh: VecDeque<Publication>,
    /// Those that come before them. They are numbered, and the first is number `forwarded`.
    asked: VecDeque<(Publication, Audience)>,
    forwarded: u64,
    batches_sent: u64,
    /// Of `fresh` and `asked`.
    queued_bytes: usize,
    streams: BTreeMap<NodeId, Stream>,
    /// The streams that have batches, or have just been confirmed.
    busy: BTreeSet<NodeId>,
    kept_bytes: usize,
    /// As of the last poll, all messages with lower numbers outlive this node.
    pub safe_below: u64,
    /// And these have reached the nodes that want them, apart from nodes that have long been silent.
    pub delivered_below: u64,
}

#[derive(Default)]
struct Batch {
    frames: Vec<u8>,
    numbers: Vec<u64>,
    is_ordered: bool,
}

enum Audience {
    /// The home has been asked, and has until then to answer.
    Awaited(Time),
    Nodes(Vec<NodeId>),
    Unknown,
    /// Below feature level 9, a sharded channel is used only at its home.
    Nobody,
}

impl Forwarder {
    pub fn push(&mut self, publication: Publication) {
        self.queued_bytes += publication.footprint();
        self.fresh.push_back(publication);
    }

    /// The number that the next message will have.
    pub fn next_number(&self) -> u64 {
        self.forwarded + (self.asked.len() + self.fresh.len()) as u64
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes + self.kept_bytes
    }

    /// Whether the node has confirmed all the messages for it that have lower numbers.
    pub fn has_reached(&self, node: NodeId, below: u64) -> bool {
        let stream = self.streams.get(&node);
        below <= self.forwarded && stream.is_none_or(|it| below <= it.confirmed_below())
    }

    /// Acts on the stream to this incarnation, and takes the memory that this frees.
    pub fn with_stream(
        &mut self,
        node: NodeId,
        log: LogId,
        act: impl FnOnce(&mut Stream) -> usize,
    ) {
        if let Some(stream) = (self.streams.get_mut(&node)).filter(|it| it.to.log == log) {
            self.kept_bytes -= act(stream);
            self.busy.insert(node);
        }
    }

    pub fn learn(&mut self, audiences: Vec<(u64, Option<Vec<NodeId>>)>) {
        for (number, nodes) in audiences {
            let position = number.checked_sub(self.forwarded);
            if let Some((_, audience)) = position.and_then(|it| self.asked.get_mut(it as usize)) {
                *audience = nodes.map_or(Audience::Unknown, Audience::Nodes);
            }
        }
    }

    /// `is_hasty` says that a direct publisher is waiting.
    pub fn poll(
        &mut self,
        is_hasty: bool,
        (members, directory): (&Members, &mut Directory),
        peers: &mut Peers,
    ) -> Time {
        if self.queued_bytes > 0 && !peers.awaits_lease() {
            directory.is_in_use = true;
            self.ask(peers, directory);
            self.forward(members, directory, peers);
        }
        let mut wake = match self.asked.front() {
            _ if self.queued_bytes > 0 && peers.awaits_lease() => peers.standing_until,
            _ if !self.fresh.is_empty() => peers.now,
            Some((_, Audience::Awaited(until))) => peers.now.max(*until),
            Some(_) => peers.now,
            None => Time::NEVER,
        };
        let (mut safe_below, mut delivered_below) = (self.forwarded, self.forwarded);
        self.busy.retain(|node| {
            let stream = self.streams.get_mut(node).expect("it is busy");
            if members.has_lost(stream.to) {
                self.kept_bytes -= stream.drop_up_to(u64::MAX);
            }
            if stream.is_empty() {
                stream.read_clock(peers.now);
                return false;
            }
            if self.kept_bytes > KEPT_BYTES_MAX {
                self.kept_bytes -= stream.give_up();
            }
            let (progress, freed) = stream.poll(is_hasty, members, peers);
            self.kept_bytes -= freed;
            safe_below = safe_below.min(progress.safe_below);
            delivered_below = delivered_below.min(progress.delivered_below);
            wake = wake.min(progress.wake);
            true
        });
        // A dead node is told of no subscriber, and nor are those that are cut off with it and confirm its batches.
        if peers.has_lease() || !peers.is_reliable() || Mutant::ConfirmWithoutLease.is_on() {
            (self.safe_below, self.delivered_below) = (safe_below, delivered_below);
        } else if self.delivered_below < delivered_below || self.safe_below < safe_below {
            wake = wake.min(peers.now + peers.timing.resend());
        }
        assert!(
            !self.busy.is_empty() || self.kept_bytes == 0,
            "only batches take memory"
        );
        wake
    }

    fn ask(&mut self, peers: &mut Peers, own_directory: &Directory) {
        let mut questions = BTreeMap::<Addr, Vec<_>>::new();
        for publication in self
            .fresh
            .drain(..self.fresh.len().min(QUESTIONS_PER_TURN_MAX))
        {
            let channel = channel_id(publication.channel());
            let audience = match peers.home(channel.slot) {
                _ if publication.is_sharded() && !peers.is_reliable() => Audience::Nobody,
                _ if publication.is_for_everybody() => Audience::Unknown,
                _ if publication.is_event() => Audience::Nodes(Vec::new()),
                Some(home) if home.log != peers.myself.log => {
                    let number = self.forwarded + self.asked.len() as u64;
                    let for_home = questions.entry(home.profile.peer_addr).or_default();
                    for_home.push((number, channel));
                    Audience::Awaited(peers.now + peers.timing.audience())
                }
                _ => own_directory
                    .audience(channel, peers)
                    .map_or(Audience::Unknown, Audience::Nodes),
            };
            self.asked.push_back((publication, audience));
        }
        let publisher = peers.myself.log;
        for (home, channels) in questions {
            peers.out.send(
                home,
                PubSubMessage::Ask {
                    publisher,
                    channels,
                },
            );
        }
    }

    fn forward(&mut self, members: &Members, directory: &Directory, peers: &Peers) {
        let (now, mut work) = (peers.now, 0);
        let mut batches = BTreeMap::<NodeId, (Party, Batch)>::new();
        while work < TURN_WORK
            && let Some((publication, audience)) = self
                .asked
                .pop_front_if(|(_, it)| !matches!(it, Audience::Awaited(until) if *until > now))
        {
            let number = self.forwarded;
            self.forwarded += 1;
            self.queued_bytes -= publication.footprint();
            let known_here = directory.told_of(
                (publication.channel(), publication.is_sharded()),
                now,
                &mut work,
            );
            let mut receivers = receivers(audience, known_here, members);
            receivers.retain(|it| it.node != peers.myself.id);
            let (frame, is_ordered) = (publication.frame(), publication.awaited_until.is_some());
            work += STEP_WORK + receivers.len() * (STEP_WORK + frame.len());
            let is_large = frame.len() > BATCHED_BYTES_MAX && !receivers.is_empty();
            let shared = is_large.then(|| self.keep(frame.clone()));
            for receiver in receivers {
                if let Some(shared) = &shared {
                    if let Some((_, batch)) = batches.remove(&receiver.node) {
                        self.queue_batch(receiver, batch, peers);
                    }
                    self.queue(receiver, (shared.clone(), vec![number], is_ordered), peers);
                } else {
                    let entry = batches.entry(receiver.node);
                    let (_, batch) = entry.or_insert((receiver, Batch::default()));
                    batch.frames.extend_from_slice(frame);
                    batch.numbers.push(number);
                    batch.is_ordered |= is_ordered;
                }
            }
        }
        for (to, batch) in batches.into_values() {
            self.queue_batch(to, batch, peers);
        }
    }

    fn keep(&mut self, messages: Bytes) -> Arc<Bytes> {
        self.kept_bytes += messages.len();
        Arc::new(messages)
    }

    fn queue_batch(&mut self, to: Party, batch: Batch, peers: &Peers) {
        let messages = self.keep(batch.frames.into());
        self.queue(to, (messages, batch.numbers, batch.is_ordered), peers);
    }

    fn queue(&mut self, to: Party, batch: (Arc<Bytes>, Vec<u64>, bool), peers: &Peers) {
        let stream = (self.streams.entry(to.node)).or_insert_with(|| Stream::new(to));
        if stream.to != to {
            self.kept_bytes -= std::mem::replace(stream, Stream::new(to)).drop_up_to(u64::MAX);
        }
        self.batches_sent += 1;
        self.kept_bytes += stream.push(self.batches_sent, batch, peers);
        self.busy.insert(to.node);
    }
}

fn receivers(audience: Audience, known_here: Option<Vec<NodeId>>, members: &Members) -> Vec<Party> {
    match (audience, known_here) {
        (Audience::Nobody, _) => Vec::new(),
        (Audience::Nodes(mut nodes), Some(more)) => {
            nodes.extend(more);
            nodes.sort_unstable();
            nodes.dedup();
            nodes.iter().filter_map(|&it| members.get(it)).collect()
        }
        _ => {
            Mark::PublishedToAllNodes.hit();
            members.all().collect()
        }
    }
}
