//! Sends the messages that are published on this node to the other nodes that want them, in order.

use super::Peers;
use super::directory::Directory;
use super::publication::{Publication, channel_id};
use crate::view::STEP_WORK;
use bytes::Bytes;
use scatterback_probes::Mark;
use scatterback_protocol::map::Member;
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{Addr, NodeId, Time};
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

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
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
        if self.queued_bytes == 0 {
            return Time::NEVER;
        }
        self.ask(peers, directory);
        self.forward(peers, directory);
        match self.asked.front() {
            _ if !self.fresh.is_empty() => peers.now,
            Some((_, Audience::Awaited(until))) => peers.now.max(*until),
            Some(_) => peers.now,
            None => Time::NEVER,
        }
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
        let (now, mut work) = (peers.now, 0);
        let mut batches = BTreeMap::<Addr, Vec<u8>>::new();
        while work < TURN_WORK
            && let Some((publication, audience)) = self
                .asked
                .pop_front_if(|(_, it)| !matches!(it, Audience::Awaited(until) if *until > now))
        {
            self.forwarded += 1;
            self.queued_bytes -= publication.footprint();
            let by_pattern = directory.pattern_audience(publication.channel(), now, &mut work);
            let frame = publication.frame();
            for receiver in receivers(audience, by_pattern, peers) {
                let to = receiver.profile.peer_addr;
                if frame.len() <= BATCHED_BYTES_MAX {
                    batches.entry(to).or_default().extend_from_slice(frame);
                } else {
                    let earlier = batches.remove(&to).map(Bytes::from);
                    earlier
                        .into_iter()
                        .chain([frame.clone()])
                        .for_each(|it| self.send(to, it, peers));
                }
                work += STEP_WORK + frame.len();
            }
            work += STEP_WORK;
        }
        for (to, batch) in batches {
            self.send(to, batch.into(), peers);
        }
    }

    fn send(&mut self, to: Addr, messages: Bytes, peers: &mut Peers) {
        self.batches_sent += 1;
        let message = PubSubMessage::Deliver {
            node: peers.myself.id,
            publisher: peers.myself.log,
            number: self.batches_sent,
            messages,
        };
        peers.out.send(to, message);
    }
}

fn receivers<'m>(
    audience: Audience,
    by_pattern: Option<Vec<NodeId>>,
    peers: &Peers<'m>,
) -> Vec<&'m Member> {
    let mut members: Vec<&Member> = match (audience, by_pattern) {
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
