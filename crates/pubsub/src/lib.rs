//! Publish and subscribe. Messages are not saved, and each is delivered at most once.
//!
//! A client may subscribe or publish on any node. The owner of a channel's slot is that channel's
//! *home*, and knows which nodes have subscribers to it. Patterns are known to every node.
//!
//! ```text
//! subscriber's node ---- Announce ----> home <---- Ask, Answer ----> publisher's node
//!         ^                                                                 |
//!         +------------------------- Deliver, Delivered --------------------+
//! ```
//!
//! So a `PUBLISH` costs two small messages, and one for each node that wants it. A node delivers
//! its messages in the order of their publication, whatever their channels. If a home is silent, or
//! too new to have heard from all subscribers, the message goes to every node. A crash therefore
//! costs the surviving nodes' clients no messages. What a node sends after it was declared dead is
//! dropped, since its clients may have published later messages elsewhere.
//!
//! A proxy publishes on one channel through several nodes, and moves a subscription from one node
//! to another. So after `CLIENT ORDERED ON`, a request that publishes is answered only when the
//! receiving nodes have confirmed its messages, and each message comes with its [`Stamp`].
//!
//! A node never skips a subscriber. One that cannot be given a message, or not in order, has its connection closed.
//! Only an ordered connection, which carries many clients' channels, is told instead which of them has missed an overtaken message.
//!
//! A sharded channel is used only at its home, and needs none of this.
//!
//! | file | concept |
//! |---|---|
//! | `subscriptions` | this node's subscribers |
//! | `announcer` | telling other nodes of them |
//! | `directory` | what other nodes have told this one |
//! | `forwarder` | sending what is published here to other nodes |
//! | `order` | finding the messages that may have been overtaken |

mod announcer;
mod directory;
mod forwarder;
mod order;
mod publication;
mod subscriptions;

pub use publication::{Publication, Stamp};
pub use subscriptions::{Delivery, Scope, Subscribed, Subscriptions};

use announcer::Announcer;
use bytes::Bytes;
use directory::Directory;
use forwarder::Forwarder;
use order::Deliveries;
use scatterback_log::Log;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::machine::{ClientId, Outbox};
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{Addr, ClusterId, LogId, NodeId, Seq, Slot, Time, Timing};
use std::collections::{BTreeMap, VecDeque};
use subscriptions::{Addressing, Missed};

/// For all messages that wait on this node. Beyond it, publishing is refused.
const QUEUED_BYTES_MAX: usize = 64 << 20;
/// Beyond this, a message from another node is dropped, and its subscribers are closed. It is
/// higher, so that this node's own publishers cannot cause that.
const RECEIVED_BYTES_MAX: usize = QUEUED_BYTES_MAX + (16 << 20);

/// A new map makes a node look at all of its plain or sharded channels in one turn.
const NAMES_MAX: usize = 200_000;

#[derive(Default)]
pub struct PubSub {
    /// As of the last poll.
    pub cluster: Option<ClusterId>,
    subscriptions: Subscriptions,
    announcer: Announcer,
    directory: Directory,
    forwarder: Forwarder,
    /// Messages that may go out once the log has saved so much, in the order of their publication.
    unsaved: BTreeMap<(Seq, u64), Publication>,
    published: u64,
    /// Messages for this node's subscribers.
    inbox: VecDeque<Publication>,
    /// For the first of those, whether each may have been overtaken. That is judged when it arrives,
    /// since a wait in the inbox changes no order.
    are_overtaken: VecDeque<bool>,
    /// The message that was last taken from the inbox, while it has patterns left to match.
    addressing: Option<Addressing>,
    /// Who has yet to get the message that was last taken from the inbox.
    deliveries: VecDeque<Delivery>,
    delivered: Deliveries,
    /// Of `unsaved` and `inbox`.
    queued_bytes: usize,
    /// The last batch from each node.
    received: BTreeMap<NodeId, (LogId, u64)>,
    /// For each node, the last incarnation that another has said is dead.
    said_dead: BTreeMap<NodeId, LogId>,
    /// Their connections must be closed before they are given another message.
    missed: Missed,
    /// Replies that wait for the messages before them, while those wait for the log. The key is as
    /// in `unsaved`, and its second half is the reply's ticket.
    unsaved_replies: BTreeMap<(Seq, u64), ClientId>,
    /// Then they wait until all messages below a number are delivered.
    undelivered_replies: VecDeque<(u64, ClientId, u64)>,
}

/// This node's place in the cluster, at one instant.
pub struct Peers<'a> {
    /// The time of this poll.
    pub now: Time,
    /// The cluster's timeouts, which say when a message is sent again.
    pub timing: Timing,
    /// The cluster that this node belongs to.
    pub cluster: ClusterId,
    /// It gives the other nodes' addresses, and the owner of each channel's slot.
    pub map: &'a ClusterMap,
    /// This node's entry in the map.
    pub myself: &'a Member,
    /// Until then, no other node answers for this one's slots.
    pub lease_until: Time,
    /// Takes the messages for other nodes.
    pub out: &'a mut Outbox,
}

impl<'a> Peers<'a> {
    fn home(&self, slot: Slot) -> Option<&'a Member> {
        self.map.owner(self.map.assignment_of(slot)?)
    }

    /// An incarnation that is newer than the map is alive.
    fn knows_dead(&self, node: NodeId, incarnation: LogId) -> bool {
        let member = self.map.members.get(&node);
        member.is_some_and(|it| incarnation < it.log || incarnation == it.log && !it.up)
    }
}

impl PubSub {
    pub fn subscriptions(&self) -> &Subscriptions {
        &self.subscriptions
    }

    /// Has the cluster told of a subscription that is about to be made. Returns whether it knows
    /// already, or None if this node has too many.
    pub fn prepare(&mut self, scope: Scope, name: &[u8]) -> Option<bool> {
        match scope.topic(name) {
            Some(topic) => self.announcer.announce(topic),
            None => (self.subscriptions.names(scope).len() < NAMES_MAX).then_some(true),
        }
    }

    pub fn subscribe(
        &mut self,
        subscribed: &mut Subscribed,
        client: ClientId,
        scope: Scope,
        name: &[u8],
    ) {
        let is_first = self.subscriptions.add(subscribed, client, scope, name);
        if let Some(topic) = scope.topic(name).filter(|_| is_first) {
            self.announcer.retain(&topic);
        }
    }

    pub fn unsubscribe(
        &mut self,
        subscribed: &mut Subscribed,
        client: ClientId,
        scope: Scope,
        name: &[u8],
    ) {
        let was_last = self.subscriptions.remove(subscribed, client, scope, name);
        if let Some(topic) = scope.topic(name).filter(|_| was_last) {
            self.announcer.release(&topic);
        }
    }

    pub fn unsubscribe_all(&mut self, subscribed: &mut Subscribed, client: ClientId) {
        for scope in Scope::ALL {
            while let Some(name) = subscribed.first(scope) {
                self.unsubscribe(subscribed, client, scope, &name);
            }
        }
        *subscribed = Subscribed::default();
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes + self.forwarder.queued_bytes() < QUEUED_BYTES_MAX
    }

    /// Queues a message, which goes out once `after` is saved.
    pub fn publish(&mut self, publication: Publication, after: Seq) {
        let after = if Mutant::MessageBeforeSaved.is_on() {
            Seq(0)
        } else {
            after
        };
        self.published += 1;
        self.queued_bytes += publication.footprint();
        self.unsaved.insert((after, self.published), publication);
    }

    pub fn release_saved(&mut self, log: &Log) {
        while let Some(first) = self.unsaved.first_entry()
            && log.is_saved(first.key().0)
        {
            let mut publication = first.remove();
            if let Some(stamp) = &mut publication.stamp {
                stamp.number = self.forwarder.next_number();
            }
            if !publication.is_sharded() {
                self.forwarder.push(publication.clone());
            }
            self.inbox.push_back(publication);
        }
        while let Some(first) = self.unsaved_replies.first_entry()
            && log.is_saved(first.key().0)
        {
            let ((_, ticket), client) = first.remove_entry();
            let below = self.forwarder.next_number();
            self.undelivered_replies.push_back((below, client, ticket));
        }
    }

    /// Returns a ticket, which [`Self::next_delivered`] hands back once `after` is saved and the
    /// messages that have gone out by then are delivered. None if that is so already.
    pub fn await_delivery(&mut self, client: ClientId, after: Seq, log: &Log) -> Option<u64> {
        self.release_saved(log);
        if log.is_saved(after) && self.forwarder.delivered_below() == self.forwarder.next_number() {
            return None;
        }
        self.published += 1;
        self.unsaved_replies.insert((after, self.published), client);
        self.release_saved(log);
        Some(self.published)
    }

    /// What the log must have saved before all messages so far have gone out.
    pub fn last_awaited(&self) -> Seq {
        (self.unsaved.last_key_value()).map_or(Seq(0), |((after, _), _)| *after)
    }

    /// A client whose reply may be sent now, with the reply's ticket.
    pub fn next_delivered(&mut self) -> Option<(ClientId, u64)> {
        let delivered_below = self.forwarder.delivered_below();
        let is_due = |(below, ..): &mut (u64, ClientId, u64)| *below <= delivered_below;
        let (_, client, ticket) = self.undelivered_replies.pop_front_if(is_due)?;
        Some((client, ticket))
    }

    pub fn has_missed(&self) -> bool {
        self.missed.has_all_patterns || !self.missed.names.is_empty()
    }

    /// What has missed a message since the last call.
    pub fn take_missed(&mut self) -> Missed {
        std::mem::take(&mut self.missed)
    }

    /// This node has been declared dead. The writes that unsaved messages tell of may never have
    /// happened, and the others could arrive after those that their publishers sent elsewhere
    /// since.
    pub fn abandon_log(&mut self) {
        self.forwarder = Forwarder::default();
        self.undelivered_replies.clear();
        self.drop_unsaved_from(Seq(0));
    }

    /// Drops the messages and replies that wait for this record or a later one.
    pub fn drop_unsaved_from(&mut self, first: Seq) {
        self.unsaved_replies.split_off(&(first, 0));
        let abandoned = self.unsaved.split_off(&(first, 0)).into_values();
        self.queued_bytes -= abandoned.map(|it| it.footprint()).sum::<usize>();
    }

    /// The next message for one of this node's subscribers, if it can be found within `work_left`.
    pub fn next_delivery(&mut self, work_left: &mut usize, now: Time) -> Option<Delivery> {
        for arrived in self.inbox.range(self.are_overtaken.len()..) {
            (self.are_overtaken).push_back(!self.delivered.admit(arrived, now));
        }
        while self.deliveries.is_empty() && *work_left > 0 {
            let addressing = self.addressing.take().or_else(|| {
                let publication = self.inbox.pop_front()?;
                self.queued_bytes -= publication.footprint();
                let is_overtaken = self.are_overtaken.pop_front()?;
                Some(Addressing::new(publication, is_overtaken))
            })?;
            let (deliveries, missed) = (&mut self.deliveries, &mut self.missed);
            self.addressing =
                (self.subscriptions).address(addressing, work_left, deliveries, missed);
        }
        let delivery = self.deliveries.pop_front_if(|_| *work_left > 0)?;
        *work_left = work_left.saturating_sub(delivery.work());
        Some(delivery)
    }

    pub fn has_deliveries(&self) -> bool {
        !self.inbox.is_empty() || self.addressing.is_some() || !self.deliveries.is_empty()
    }

    /// Whether more subscriptions have become known to the cluster since the last call.
    pub fn take_progress(&mut self) -> bool {
        self.announcer.take_progress()
    }

    /// Sends what is due, and returns when to be called again.
    pub fn poll(&mut self, peers: &mut Peers) -> Time {
        self.cluster = Some(peers.cluster);
        self.directory.follow(peers);
        let announcing = self.announcer.poll(peers, &mut self.directory);
        announcing.min(self.forwarder.poll(peers, &self.directory))
    }

    pub fn handle(&mut self, from: Addr, message: PubSubMessage, peers: &mut Peers) {
        self.directory.follow(peers);
        match message {
            PubSubMessage::Announce {
                subscriber,
                round,
                topics,
            } => {
                self.directory.note(subscriber, topics, peers);
                let by = peers.myself.log;
                peers.out.send(from, PubSubMessage::Announced { by, round });
            }
            PubSubMessage::Announced { by, round } => self.announcer.confirm(by, round),
            PubSubMessage::Ask {
                publisher,
                channels,
            } => {
                let audiences = channels
                    .into_iter()
                    .map(|(number, channel)| (number, self.directory.audience(channel, peers)))
                    .collect();
                peers.out.send(
                    from,
                    PubSubMessage::Answer {
                        publisher,
                        audiences,
                    },
                );
            }
            PubSubMessage::Answer {
                publisher,
                audiences,
            } if publisher == peers.myself.log => self.forwarder.learn(audiences),
            PubSubMessage::Answer { .. } => {}
            PubSubMessage::Deliver {
                node,
                publisher,
                number,
                messages,
                numbers,
                awaited_until,
                dead,
                ..
            } => {
                for (node, incarnation) in dead {
                    let last = self.said_dead.entry(node).or_default();
                    *last = incarnation.max(*last);
                }
                if peers.knows_dead(node, publisher)
                    || self.said_dead.get(&node) >= Some(&publisher)
                {
                    return;
                }
                let confirmation = PubSubMessage::Delivered {
                    by: peers.myself.id,
                    publisher,
                    number,
                    clock: Some((peers.myself.log, peers.now.0)),
                    map_version: peers.map.version,
                };
                peers.out.send(from, confirmation);
                if messages.is_empty() {
                    return;
                }
                let last = self.received.entry(node).or_insert((LogId(0), 0));
                if (publisher, number) <= *last && !Mutant::DeliverRepeats.is_on() {
                    return Mark::RepeatedMessageDropped.hit();
                }
                *last = (publisher, number);
                let stamps = numbers.into_iter().map(|number| Stamp {
                    node,
                    incarnation: publisher,
                    number,
                });
                let by_this_clock = |(log, at)| Time(if log == peers.myself.log { at } else { 0 });
                self.receive(messages, stamps, awaited_until.map(by_this_clock));
            }
            PubSubMessage::Delivered {
                by,
                publisher,
                number,
                clock,
                map_version,
            } if publisher == peers.myself.log => {
                self.forwarder.confirm(by, number, clock, map_version)
            }
            PubSubMessage::Delivered { .. } => {}
        }
    }

    /// With no room for a message there is no time to match it either, so every subscriber to a
    /// pattern may have missed it.
    fn receive(
        &mut self,
        mut messages: Bytes,
        mut stamps: impl Iterator<Item = Stamp>,
        awaited_until: Option<Time>,
    ) {
        while let Some(mut publication) = Publication::split_off(&mut messages) {
            (publication.stamp, publication.awaited_until) = (stamps.next(), awaited_until);
            if self.queued_bytes < RECEIVED_BYTES_MAX {
                self.queued_bytes += publication.footprint();
                self.inbox.push_back(publication);
            } else {
                let channel = Bytes::copy_from_slice(publication.channel());
                self.missed.names.insert((Scope::Channel, channel));
                self.missed.has_all_patterns = true;
            }
        }
    }
}
