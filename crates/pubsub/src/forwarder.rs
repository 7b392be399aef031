//! Sends the messages that are published on this node to the other nodes that want them, in order.

use super::Peers;
use super::directory::Directory;
use super::order::Reading;
use super::publication::{Publication, channel_id};
use bytes::Bytes;
use scatterback_keyspace::view::STEP_WORK;
use scatterback_probes::Mark;
use scatterback_probes::Mutant;
use scatterback_protocol::map::Member;
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{Addr, LogId, NodeId, Time};
use std::collections::{BTreeMap, VecDeque};

/// About a millisecond.
const TURN_WORK: usize = 2 << 20;
const QUESTIONS_PER_TURN_MAX: usize = 2048;
/// A larger message is not copied into a batch for each node, but sent alone.
const BATCHED_BYTES_MAX: usize = 2048;

#[derive(Default)]
pub struct Forwarder {
    /// Messages whose homes have not been asked yet.
    fresh: VecDeque<Publication>,
    /// Those that come before them. They are numbered, and the first is number `forwarded`.
    asked: VecDeque<(Publication, Audience)>,
    forwarded: u64,
    batches_sent: u64,
    queued_bytes: usize,
    /// The batches that are waited for, in the order in which they were sent.
    unconfirmed: VecDeque<Sent>,
    receivers: BTreeMap<NodeId, Receiver>,
    /// What confirmations have told of the receivers' clocks since the last poll. Only then is the
    /// time known to be no earlier than their arrival.
    clocks: Vec<(NodeId, LogId, Time)>,
    /// The batches that wait for a reading of their receiver's clock, and those behind them.
    unsent: BTreeMap<NodeId, VecDeque<Unsent>>,
    /// Of the messages in those.
    unsent_bytes: usize,
}

struct Sent {
    to: (NodeId, LogId),
    batch: u64,
    /// No message in this batch or a later one has a lower number.
    first: u64,
    until: Time,
}

struct Unsent {
    to: (LogId, Addr),
    number: u64,
    messages: Bytes,
    numbers: Vec<u64>,
    is_ordered: bool,
    /// Then its confirmation is waited for no longer.
    until: Time,
}

#[derive(Default)]
struct Receiver {
    /// The last batch that it has confirmed.
    confirmed: u64,
    /// It has left a batch unconfirmed, and those that are sent until then are not waited for.
    excused_until: Time,
    clock: Option<Reading>,
    /// Its map is at least so new.
    map_version: u64,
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

    /// All messages with lower numbers have reached the nodes that want them, apart from nodes
    /// that are dead or silent.
    pub fn delivered_below(&self) -> u64 {
        self.unconfirmed
            .front()
            .map_or(self.forwarded, |it| it.first)
    }

    pub fn confirm(
        &mut self,
        by: NodeId,
        batch: u64,
        clock: Option<(LogId, u64)>,
        map_version: u64,
    ) {
        if let Some(receiver) = self.receivers.get_mut(&by) {
            receiver.confirmed = receiver.confirmed.max(batch);
            receiver.excused_until = Time(0);
            receiver.map_version = receiver.map_version.max(map_version);
            (self.clocks).extend(clock.map(|(log, at)| (by, log, Time(at))));
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes + self.unsent_bytes
    }

    pub fn learn(&mut self, audiences: Vec<(u64, Option<Vec<NodeId>>)>) {
        for (number, nodes) in audiences {
            let position = number.checked_sub(self.forwarded);
            if let Some((_, audience)) = position.and_then(|it| self.asked.get_mut(it as usize)) {
                *audience = nodes.map_or(Audience::Unknown, Audience::Nodes);
            }
        }
    }

    pub fn poll(&mut self, peers: &mut Peers, directory: &Directory) -> Time {
        self.read_clocks(peers.now);
        if self.queued_bytes == 0 {
            return self.send_due(peers).min(self.settle(peers));
        }
        self.ask(peers, directory);
        self.forward(peers, directory);
        let wake = match self.asked.front() {
            _ if !self.fresh.is_empty() => peers.now,
            Some((_, Audience::Awaited(until))) => peers.now.max(*until),
            Some(_) => peers.now,
            None => Time::NEVER,
        };
        wake.min(self.send_due(peers)).min(self.settle(peers))
    }

    fn read_clocks(&mut self, ours: Time) {
        for (node, of, theirs) in self.clocks.drain(..) {
            let clock = &mut self.receivers.entry(node).or_default().clock;
            // A confirmation that was delayed says less than an earlier one.
            let known = clock.filter(|it| it.of == of).map(|it| it.at(ours));
            let theirs = known.unwrap_or_default().max(theirs);
            *clock = Some(Reading { of, theirs, ours });
        }
    }

    /// Sends the batches that need not wait for a clock, and returns when the next one waits no more.
    fn send_due(&mut self, peers: &mut Peers) -> Time {
        let (now, mut wake) = (peers.now, Time::NEVER);
        self.unsent.retain(|node, batches| {
            let receiver = self.receivers.entry(*node).or_default();
            let clock = receiver.clock;
            while let Some(batch) = batches.pop_front_if(|it| !it.awaits_clock(clock, now)) {
                self.unsent_bytes -= batch.messages.len();
                batch.send(receiver, peers);
            }
            wake = wake.min(batches.front().map_or(Time::NEVER, |it| it.until));
            !batches.is_empty()
        });
        wake
    }

    /// Drops the batches that need no more waiting for, and returns when the next one is overdue.
    fn settle(&mut self, peers: &Peers) -> Time {
        while let Some(sent) = self.unconfirmed.front() {
            let (node, incarnation) = sent.to;
            let receiver = self.receivers.entry(node).or_default();
            if receiver.confirmed < sent.batch && !peers.knows_dead(node, incarnation) {
                if peers.now < sent.until {
                    return sent.until;
                }
                if receiver.excused_until <= peers.now {
                    receiver.excused_until = peers.now + peers.timing.delivery_pause();
                }
            }
            self.unconfirmed.pop_front();
        }
        Time::NEVER
    }

    fn ask(&mut self, peers: &mut Peers, own_directory: &Directory) {
        let mut questions = BTreeMap::<Addr, Vec<_>>::new();
        for publication in self
            .fresh
            .drain(..self.fresh.len().min(QUESTIONS_PER_TURN_MAX))
        {
            let channel = channel_id(publication.channel());
            let audience = match peers.home(channel.slot) {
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

    fn forward(&mut self, peers: &mut Peers, directory: &Directory) {
        let (now, first, mut work) = (peers.now, self.forwarded, 0);
        let mut batches = BTreeMap::<NodeId, (&Member, Batch)>::new();
        while work < TURN_WORK
            && let Some((publication, audience)) = self
                .asked
                .pop_front_if(|(_, it)| !matches!(it, Audience::Awaited(until) if *until > now))
        {
            let number = self.forwarded;
            self.forwarded += 1;
            self.queued_bytes -= publication.footprint();
            let mut known_here = directory.pattern_audience(publication.channel(), now, &mut work);
            if let Some(nodes) = &mut known_here {
                nodes.extend(directory.announced(channel_id(publication.channel())));
            }
            let (frame, is_ordered) = (publication.frame(), publication.awaited_until.is_some());
            for receiver in receivers(audience, known_here, peers) {
                if frame.len() <= BATCHED_BYTES_MAX {
                    let entry = batches.entry(receiver.id);
                    let (_, batch) = entry.or_insert((receiver, Batch::default()));
                    batch.frames.extend_from_slice(frame);
                    batch.numbers.push(number);
                    batch.is_ordered |= is_ordered;
                } else {
                    if let Some((_, it)) = batches.remove(&receiver.id) {
                        self.queue(receiver, it.into_parts(), first, peers);
                    }
                    self.queue(
                        receiver,
                        (frame.clone(), vec![number], is_ordered),
                        first,
                        peers,
                    );
                }
                work += STEP_WORK + frame.len();
            }
            work += STEP_WORK;
        }
        for (to, batch) in batches.into_values() {
            self.queue(to, batch.into_parts(), first, peers);
        }
    }

    /// `first` is the number of this turn's first message.
    fn queue(
        &mut self,
        to: &Member,
        (messages, numbers, is_ordered): (Bytes, Vec<u64>, bool),
        first: u64,
        peers: &mut Peers,
    ) {
        self.batches_sent += 1;
        let receiver = self.receivers.entry(to.id).or_default();
        let until = match receiver.excused_until <= peers.now {
            true => peers.now + peers.timing.delivery(),
            false => peers.now,
        };
        if until > peers.now {
            self.unconfirmed.push_back(Sent {
                to: (to.id, to.log),
                batch: self.batches_sent,
                first,
                until,
            });
        }
        let batch = Unsent {
            to: (to.log, to.profile.peer_addr),
            number: self.batches_sent,
            messages,
            numbers,
            is_ordered,
            until,
        };
        if batch.awaits_clock(receiver.clock, peers.now) {
            let question = Unsent {
                number: 0,
                messages: Bytes::new(),
                numbers: Vec::new(),
                ..batch
            };
            question.send(receiver, peers);
        } else if !self.unsent.contains_key(&to.id) {
            return batch.send(receiver, peers);
        }
        self.unsent_bytes += batch.messages.len();
        self.unsent.entry(to.id).or_default().push_back(batch);
    }
}

impl Batch {
    fn into_parts(self) -> (Bytes, Vec<u64>, bool) {
        (self.frames.into(), self.numbers, self.is_ordered)
    }
}

impl Unsent {
    fn awaits_clock(&self, clock: Option<Reading>, now: Time) -> bool {
        let is_known = clock.is_some_and(|it| it.of == self.to.0 && it.is_fresh(now));
        self.is_ordered && !is_known && now < self.until
    }

    fn send(self, receiver: &Receiver, peers: &mut Peers) {
        let clock = receiver.clock;
        // Without a lease this node may be dead, and a proxy may have answered in its place.
        let until = match Mutant::AwaitsBeyondLease.is_on() {
            true => self.until,
            false => self.until.min(peers.lease_until + peers.timing.delivery()),
        };
        let awaited_until = clock.map_or((self.to.0, 0), |it| (it.of, it.at(until).0));
        let last_dead = |it: &Member| (it.id, LogId(it.log.0.saturating_sub(it.up.into())));
        let message = PubSubMessage::Deliver {
            node: peers.myself.id,
            publisher: peers.myself.log,
            number: self.number,
            messages: self.messages,
            numbers: self.numbers,
            wants_confirmation: true,
            awaited_until: self.is_ordered.then_some(awaited_until),
            dead: match self.is_ordered && receiver.map_version < peers.map.version {
                true => peers.map.members.values().map(last_dead).collect(),
                false => Vec::new(),
            },
        };
        peers.out.send(self.to.1, message);
    }
}

fn receivers<'m>(
    audience: Audience,
    known_here: Option<Vec<NodeId>>,
    peers: &Peers<'m>,
) -> Vec<&'m Member> {
    let mut members: Vec<&Member> = match (audience, known_here) {
        (Audience::Nodes(mut nodes), Some(more)) => {
            nodes.extend(more);
            nodes.sort_unstable();
            nodes.dedup();
            nodes
                .iter()
                .filter_map(|node| peers.map.members.get(node))
                .collect()
        }
        _ => {
            Mark::PublishedToAllNodes.hit();
            peers.map.up().collect()
        }
    };
    members.retain(|member| member.up && member.id != peers.myself.id);
    members
}
