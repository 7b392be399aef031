//! Publish and subscribe. A subscriber gets every confirmed message, once and in order, or is closed.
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
//! So a `PUBLISH` costs two small messages, and two for each node that wants it. A node delivers
//! its messages in the order of their publication, whatever their channels. If a home is silent, or
//! too new to have heard from all subscribers, the message goes to every node.
//!
//! A publisher is answered when those nodes have confirmed its messages. A silent one keeps being sent them, and two
//! *witnesses* stand in for it, which have it close its subscribers if the publisher's node dies first. What a
//! node sends after it was declared dead is dropped, since its clients may have published later messages elsewhere.
//!
//! A proxy publishes on one channel through several nodes, and holds each subscription at two. So after
//! `CLIENT ORDERED ON`, a publisher waits longer before witnesses stand in, and each message comes with its [`Stamp`].
//! Such a connection is also not closed for a missed message, but told which subscription has missed it.
//!
//! | file | concept |
//! |---|---|
//! | `subscriptions`, `inbox` | this node's subscribers, and the messages for them |
//! | `lobby`, `order` | finding the messages that may have been overtaken, if their sender lives and if it is dead |
//! | `arrears` | the confirmed messages that a subscriber has to get before it leaves |
//! | `announcer` | telling other nodes of the subscribers |
//! | `directory` | what other nodes have told this one |
//! | `outbox` | what is published here, and the replies that wait for it |
//! | `forwarder`, `stream` | sending that to other nodes, until they have it |
//! | `counts` | telling a sender who gets its messages here |
//! | `census`, `totals` | counting the subscribers on all nodes, for a script or a receipt |
//! | `witness` | standing in for a silent receiver |
//! | `peers`, `roll_call` | the other nodes, and asking all of them |
//! | `hearing` | what to do with each message from another node |

mod announcer;
mod arrears;
mod census;
mod counts;
mod directory;
mod forwarder;
mod hearing;
mod inbox;
mod lobby;
mod order;
mod outbox;
mod peers;
mod publication;
mod roll_call;
mod stream;
mod subscriptions;
mod totals;
mod witness;

pub use announcer::Known;
pub use arrears::Wait;
pub use outbox::{Delivered, Publisher};
pub use peers::Peers;
pub use publication::{Publication, Stamp, Tally};
pub use subscriptions::{Delivery, Scope, Share, Subscribed, Subscriptions};
pub use totals::{Lacking, TooMany, Total, Totals};

use announcer::Announcer;
use census::{Census, Sources};
use directory::Directory;
use forwarder::Forwarder;
use inbox::Inbox;
use outbox::Outbox;
use peers::{Members, Route};
use scatterback_log::Log;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::{Party, PubSubMessage};
use scatterback_protocol::{ClusterId, LogId, Seq, Slot, Time};
use std::collections::BTreeMap;
use subscriptions::Missed;
use witness::Witness;

/// For all messages that wait on this node. Beyond it, publishing is refused.
const QUEUED_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct PubSub {
    /// As of the last poll.
    pub cluster: Option<ClusterId>,
    /// The node has been asked to stop, and takes no further subscriptions of proxies.
    pub is_leaving: bool,
    /// It has had no lease for a while, and so could confirm no message.
    pub is_cut_off: bool,
    closes_at: Option<Time>,
    /// Publishers and homes need a lease, which a master does not keep up unasked.
    pub lease_wanted_until: Time,
    early_questions: Vec<(Route, PubSubMessage)>,
    subscriptions: Subscriptions,
    inbox: Inbox,
    announcer: Announcer,
    census: Census,
    directory: Directory,
    outbox: Outbox,
    forwarder: Forwarder,
    witness: Witness,
    members: Members,
    /// For each caller of the roll for messages, and kind of call: its round, and the number of the first message after it.
    callers: BTreeMap<(LogId, bool), (u64, u64)>,
    /// The calls among those that could not be answered at once, with their rounds.
    unanswered: BTreeMap<(LogId, bool), (Route, Party, u64)>,
}

impl PubSub {
    pub fn subscriptions(&self) -> &Subscriptions {
        &self.subscriptions
    }

    /// Has the cluster told of a subscription that is about to be made. None if this node has too many.
    pub fn prepare(&mut self, scope: Scope, name: &[u8]) -> Option<Known> {
        self.announcer.announce(subscriptions::topic(scope, name))
    }

    /// Returns whether the cluster knows of it. If not, the name's subscribers are closed when it does.
    pub fn subscribe(
        &mut self,
        subscribed: &mut Subscribed,
        subscriber: (ClientId, Option<Share>),
        scope: Scope,
        name: &[u8],
    ) -> bool {
        let topic = subscriptions::topic(scope, name);
        let is_known = self.announcer.announce(topic.clone()) > Some(Known::NotYet);
        if !is_known {
            self.announcer.doubt(topic.clone());
        }
        let first = self.subscriptions.add(subscribed, subscriber, scope, name);
        self.announcer.retain(&topic, first.map(|it| (scope, it)));
        is_known
    }

    pub fn unsubscribe(
        &mut self,
        subscribed: &mut Subscribed,
        client: ClientId,
        scope: Scope,
        name: &[u8],
    ) {
        if self.subscriptions.remove(subscribed, client, scope, name) {
            self.announcer
                .release(&subscriptions::topic(scope, name), scope, name);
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

    /// Takes the totals of the client's request with this number, until [`Self::next_counted`] hands them back with
    /// what they lack. False if too much is being counted already.
    pub fn begin_count(&mut self, client: ClientId, request: u64, totals: &mut Totals) -> bool {
        self.census.begin(client, request, totals)
    }

    pub fn next_counted(&mut self) -> Option<(ClientId, u64, Totals)> {
        self.census.next_ended()
    }

    pub fn give_up_count(&mut self, client: ClientId) {
        self.census.end(client);
    }

    pub fn has_room(&self) -> bool {
        self.outbox.bytes + self.inbox.bytes() + self.forwarder.queued_bytes() < QUEUED_BYTES_MAX
    }

    /// The [origin](Publication::origin) that the next message gets whose request has written.
    pub fn next_origin(&self) -> Option<Stamp> {
        self.outbox.next_origin
    }

    /// Queues a message, which goes out once `after` is saved. `written` is the slot in which its request has
    /// written, if any. The request must then call [`Self::await_delivery`].
    pub fn publish(&mut self, message: Publication, after: Seq, written: Option<Slot>, now: Time) {
        self.outbox.publish(message, (after, written), now);
    }

    pub fn release_saved(&mut self, log: &Log) {
        (self.outbox).release_saved(log, &mut self.forwarder, &mut self.inbox);
    }

    /// Returns a ticket, which [`Self::next_delivered`] hands back once `after` is saved and the
    /// messages that have gone out by then are delivered. None if that is so already.
    pub fn await_delivery(&mut self, publisher: Publisher, after: Seq, log: &Log) -> Option<u64> {
        let is_idle = self.forwarder.delivered_below == self.forwarder.next_number();
        if is_idle && self.outbox.is_empty() && log.is_saved(after) {
            return None;
        }
        let ticket = self.outbox.await_delivery(publisher, after);
        self.release_saved(log);
        Some(ticket)
    }

    /// What the log must have saved before all messages so far have gone out.
    pub fn last_awaited(&self) -> Seq {
        self.outbox.last_awaited()
    }

    pub fn next_delivered(&mut self) -> Option<Delivered> {
        self.outbox.next_delivered(&self.forwarder)
    }

    pub fn has_missed(&self) -> bool {
        !self.inbox.missed.is_empty()
    }

    /// What has missed a message since the last call.
    pub fn take_missed(&mut self) -> Missed {
        std::mem::take(&mut self.inbox.missed)
    }

    /// Whether this node's subscribers have been given, or told that they have missed, all that any node had
    /// published when this `ticket` was first passed. It begins as 0.
    pub fn has_caught_up(&mut self, ticket: &mut u64) -> bool {
        self.inbox.has_caught_up(ticket) && !self.has_missed()
    }

    /// Takes a wait for confirmed messages as far as it can go now. [`Self::take_progress`] says when to ask again.
    pub fn advance(&mut self, wait: Wait) -> Wait {
        self.inbox.advance(wait)
    }

    /// This node has been declared dead, so nobody sends it messages, and its subscribers must be closed. The writes
    /// that unsaved messages tell of may never have happened, and the others could arrive after those that their
    /// publishers sent elsewhere since.
    pub fn abandon_log(&mut self) {
        self.forwarder = Forwarder::default();
        self.callers.clear();
        self.unanswered.clear();
        self.outbox.begin_again();
        self.inbox.begin_again();
        self.announcer.begin_again();
    }

    /// Drops the messages and replies that wait for this record or a later one.
    pub fn drop_unsaved_from(&mut self, first: Seq) {
        self.outbox.drop_unsaved_from(first);
    }

    /// The next message for one of this node's subscribers, if it can be found within `work_left`.
    pub fn next_delivery(&mut self, work_left: &mut usize, now: Time) -> Option<Delivery> {
        let known = (&self.subscriptions, &self.members);
        self.inbox.next_delivery(known, work_left, now)
    }

    pub fn has_deliveries(&self) -> bool {
        self.inbox.has_deliveries() || self.has_missed()
    }

    /// Whether a proxy would lose a feed, or a receiver a message, if this node stopped now.
    pub fn is_relied_on(&self) -> bool {
        self.subscriptions.sharers().len() > 0
            || self.forwarder.queued_bytes() > 0
            || !self.outbox.is_empty()
            || !self.witness.is_empty()
    }

    /// Whether a subscription that waits may have become ready since the last call.
    pub fn take_progress(&mut self) -> bool {
        self.announcer.take_progress() | self.inbox.take_progress()
    }

    /// Sends what is due, and returns when to be called again.
    pub fn poll(&mut self, peers: &mut Peers) -> Time {
        self.cluster = Some(peers.cluster);
        self.check_lease(peers);
        self.follow(peers);
        if !peers.awaits_lease() {
            for (route, question) in std::mem::take(&mut self.early_questions) {
                self.reply(route, question, peers);
            }
        }
        let (members, directory) = (&self.members, &mut self.directory);
        let is_hasty = self.outbox.has_direct_publisher();
        let was_used = directory.is_in_use || !self.early_questions.is_empty();
        let subscriptions = &self.subscriptions;
        let wakes = [
            self.census.poll(
                Sources {
                    subscriptions,
                    directory,
                    members,
                },
                peers,
            ),
            self.outbox.poll(members, peers),
            (self.announcer).poll((members, directory), peers, &mut self.inbox.missed),
            self.forwarder.poll(is_hasty, (members, directory), peers),
            directory.settle(members, peers),
            self.witness.poll(members, peers),
            self.inbox.poll(members, peers),
            self.closes_at.unwrap_or(Time::NEVER),
        ];
        self.answer_late(peers);
        let lacks_lease = self.lease_wanted_until <= peers.now;
        let needs_lease = was_used || self.forwarder.delivered_below < self.forwarder.next_number();
        if needs_lease {
            self.lease_wanted_until = peers.now + peers.timing.heartbeat() * 2;
        }
        match self.has_missed() || needs_lease && lacks_lease {
            true => peers.now,
            false => wakes.into_iter().fold(Time::NEVER, Time::min),
        }
    }

    /// A node that stays cut off is never told of its death, so it closes its subscribers unasked.
    fn check_lease(&mut self, peers: &Peers) {
        let (now, timing) = (peers.now, peers.timing);
        self.is_cut_off = peers.is_reliable()
            && peers.standing_until + timing.direct_delivery() < now
            && !Mutant::ConfirmWithoutLease.is_on();
        if !self.is_cut_off {
            self.closes_at = None;
        } else if *self
            .closes_at
            .get_or_insert(now + timing.cut_off_subscribers())
            <= now
        {
            self.closes_at = None;
            self.inbox.missed.has_all = true;
        }
    }

    /// Catches up with the map, and with the deaths that others have told of.
    fn follow(&mut self, peers: &Peers) {
        self.members.follow(peers);
        self.directory.follow(peers);
        if !self.members.deaths.is_empty() && self.members.may_have_lost_witnesses(peers) {
            self.inbox.missed.has_all |= peers.is_reliable() && !Mutant::WitnessesNeverDie.is_on();
        }
        if !self.members.deaths.is_empty() {
            self.census.hurry(peers.now);
        }
        for incarnation in std::mem::take(&mut self.members.deaths) {
            self.inbox.note_death(incarnation, peers.now);
            self.callers.retain(|it, _| it.0 != incarnation);
            self.unanswered.retain(|it, _| it.0 != incarnation);
            self.witness.hurry(peers.now);
            let calls = self.inbox.roll_calls().chain(self.directory.roll_call());
            calls.for_each(|it| it.hurry(peers.now));
        }
    }
}
