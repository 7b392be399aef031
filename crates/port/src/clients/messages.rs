//! Joins the connections to the bus of published messages.

use super::{Clients, SERVE_WORK};
use scatterback_commands::{Access, Host};
use scatterback_keyspace::outcome::Cause;
use scatterback_keyspace::view::LOOKUP_WORK;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{Addr, Slot, Time};
use scatterback_pubsub::{Delivered, Peers, Scope, Subscribed};

/// Of the subscriptions that one turn finds to have missed a message.
const TOLD_MAX: usize = 4096;

impl Clients {
    /// Takes in what another node says about subscribers and messages.
    pub fn hear(&mut self, from: Addr, message: PubSubMessage, peers: &mut Peers) {
        self.shared.pubsub.handle(from, message, peers);
        self.wake_subscribing();
    }

    /// Tells other nodes of this one's subscribers and messages. Returns when to be called again.
    pub fn tell(&mut self, peers: &mut Peers) -> Time {
        let wake = self.shared.pubsub.poll(peers);
        if self.release_delivered() | self.wake_subscribing() | self.shared.trades.tell(peers) {
            peers.now
        } else {
            wake
        }
    }

    /// Until then, messages need the master's lease.
    pub fn lease_wanted_until(&self) -> Time {
        self.shared.pubsub.lease_wanted_until
    }

    /// For a node that has been asked to stop. The first call tells the proxies to subscribe elsewhere. Returns whether
    /// some have yet to, or messages have yet to leave.
    pub fn wind_down(&mut self) -> bool {
        if !std::mem::replace(&mut self.shared.pubsub.is_leaving, true) {
            for client in Vec::from_iter(self.shared.pubsub.subscriptions().sharers()) {
                self.update(client, |connection| {
                    if connection.session.is_ordered {
                        connection.output.reply.begin();
                        connection.output.reply.push(1);
                        connection.output.reply.bulk("leaving");
                    }
                });
            }
        }
        self.shared.pubsub.is_relied_on()
    }

    /// Releases the replies whose messages have been delivered. Returns whether there were any.
    fn release_delivered(&mut self) -> bool {
        let mut has_released = false;
        while let Some(delivered) = self.shared.pubsub.next_delivered() {
            let Delivered { client, ticket, .. } = delivered;
            self.update(client, |connection| {
                for tally in delivered.tallies.into_iter().rev() {
                    let counts = (tally.written, tally.count.total());
                    if counts.0 != counts.1 {
                        connection.output.recount(ticket, tally.position, counts);
                    }
                }
                connection.output.release_delivered(ticket)
            });
            has_released = true;
        }
        has_released
    }

    /// Runs again the subscriptions and counts that wait, if they may be answered now. Returns whether there
    /// were any.
    fn wake_subscribing(&mut self) -> bool {
        let mut waiting = Vec::new();
        while let Some((client, request, totals)) = self.shared.pubsub.next_counted() {
            let connection = self.connections.get_mut(client);
            if let Some(connection) = connection.filter(|it| it.session.requests == request) {
                connection.session.front.totals = totals;
                waiting.push(client);
            }
        }
        if self.shared.pubsub.take_progress() {
            let is_subscribing =
                |it: &ClientId| self.scheduler.cause_of(*it) == Some(Cause::Announcing);
            waiting.extend(self.scheduler.held().filter(is_subscribing));
        }
        waiting.iter().for_each(|&client| self.schedule(client));
        !waiting.is_empty()
    }

    /// Tells proxies of the keys that their blocked clients wait for, and that may have changed.
    pub(super) fn ring_bells(&mut self) {
        let has_room = |client| {
            self.connections
                .get(client)
                .is_some_and(|it| it.has_room() && !it.session.quitting)
        };
        for (client, keys) in self.shared.waiters.bells.take_rung(has_room) {
            self.update(client, |connection| {
                for key in keys {
                    connection.output.reply.begin();
                    connection.output.reply.push(2);
                    connection.output.reply.bulk("bell");
                    connection.output.reply.bulk(key);
                }
            });
        }
    }

    pub(super) fn deliver_messages(&mut self) {
        let (mut work_left, cluster) = (SERVE_WORK, self.shared.pubsub.cluster);
        while let Some(delivery) = self.shared.pubsub.next_delivery(&mut work_left, self.now) {
            self.close_missed();
            self.update(delivery.client, |connection| {
                if delivery.is_repeat && !connection.session.is_ordered {
                    return;
                }
                let is_too_late = delivery.is_too_late(&connection.session.subscribed);
                if connection.output.is_flooded() || is_too_late && !connection.session.is_ordered {
                    connection.abort();
                } else if !connection.session.quitting {
                    let (session, reply) = (&connection.session, &mut connection.output.reply);
                    reply.begin();
                    if is_too_late {
                        return delivery.write_miss(cluster, reply);
                    }
                    let stamp_for = cluster.filter(|_| session.is_ordered);
                    delivery.write(&session.subscribed, stamp_for, reply);
                }
            });
        }
        self.close_missed();
    }

    /// A closed connection is how a subscriber learns that it has missed a message. A proxy is told which subscription
    /// has, if those are few.
    fn close_missed(&mut self) {
        if !self.shared.pubsub.has_missed() {
            return;
        }
        let missed = self.shared.pubsub.take_missed();
        if missed.has_all {
            return self.abort_each(|it| !it.session.subscribed.is_empty());
        }
        let (mut is_doomed, mut told) = (vec![false; self.connections.ids().len()], Vec::new());
        for (client, scope, name) in self.shared.pubsub.subscriptions().to(&missed) {
            let connection = self
                .connections
                .get(client)
                .filter(|_| !is_doomed[client.0]);
            // The subscription may be a closed connection's, which had the same id.
            match connection.filter(|it| it.session.subscribed.contains(scope, name)) {
                Some(it) if it.session.is_ordered && told.len() < TOLD_MAX => {
                    told.push((client, scope, name.clone()))
                }
                Some(_) => is_doomed[client.0] = true,
                None => {}
            }
        }
        for (client, scope, name) in told {
            self.update(client, |connection| {
                connection.output.reply.begin();
                scope.write_miss(&name, None, &mut connection.output.reply);
            });
        }
        for client in self.connections.ids().filter(|it| is_doomed[it.0]) {
            self.abort(client);
        }
    }

    /// Ends the sharded subscriptions whose slots have left, and says so. Their clients then
    /// subscribe at the new owner. Without a lease this node cannot know, and ends those that it
    /// redirects.
    pub(super) fn end_moved_shards(&mut self, host: &dyn Host) {
        let subscriptions = self.shared.pubsub.subscriptions();
        let version = host.map().map(|map| map.version);
        if version.is_none() || version != self.shards_checked {
            self.shards_checked = version;
            let has_left = |slot: &Slot| matches!(host.access(*slot), Access::Moved(_));
            self.moved_shards
                .extend(subscriptions.slots().filter(has_left));
        }
        let mut work = 0;
        while work < SERVE_WORK
            && let Some(&slot) = self.moved_shards.first()
        {
            let Some((client, name)) = self.shared.pubsub.subscriptions().first_in(slot) else {
                self.moved_shards.pop_first();
                continue;
            };
            work += LOOKUP_WORK + 16 * name.len();
            let connection = self.connections.get_mut(client);
            let subscribed = connection.map(|it| &mut it.session.subscribed);
            let pubsub = &mut self.shared.pubsub;
            let Some(subscribed) = subscribed.filter(|it| it.contains(Scope::Shard, &name)) else {
                // It was a closed connection's, which may have had the same id.
                pubsub.unsubscribe(&mut Subscribed::default(), client, Scope::Shard, &name);
                continue;
            };
            pubsub.unsubscribe(subscribed, client, Scope::Shard, &name);
            self.update(client, |connection| {
                let (session, reply) = (&connection.session, &mut connection.output.reply);
                reply.begin();
                (session.subscribed).confirm("unsubscribe", Scope::Shard, Some(&name), reply);
            });
        }
    }
}
