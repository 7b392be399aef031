//! What clients get unasked: published messages, and the notices that call back their copies of keys.

use super::{Clients, SERVE_WORK};
use crate::connection::Connection;
use crate::output::Output;
use scatterback_commands::tracking::node::{BEAT, Notice};
use scatterback_commands::{Host, news};
use scatterback_protocol::{Clock, NodeId, Time};

impl Clients {
    /// Publishes the events of what has been saved, and calls copies back. Returns when to be called again.
    pub(super) fn spread_news(&mut self, clock: Clock, host: &mut dyn Host) -> Time {
        let wake = news::spread(clock, host, &mut self.shared);
        for notice in std::mem::take(&mut self.shared.tracking.notices) {
            self.notify(&notice, Output::add_notice);
        }
        if std::mem::take(&mut self.shared.tracking.is_check_due) {
            let trackers = self.shared.tracking.registry.trackers.keys();
            for notice in Vec::from_iter(trackers.copied().map(Notice::of_all)) {
                self.notify(&notice, |output, message| {
                    if output
                        .first_gate()
                        .is_some_and(|it| it.since + BEAT <= clock.now)
                    {
                        output.stand_in_for_notices(message);
                    }
                });
            }
        }
        wake
    }

    pub(super) fn notify(&mut self, notice: &Notice, write: impl FnOnce(&mut Output, &[u8])) {
        let tracking = &mut self.shared.tracking;
        if let Some((own, other)) = tracking.connections_of(notice.tracker)
            && let Some(own) = self.connections.get(own)
        {
            let (user, other) = (
                own.session.login.user(),
                other.and_then(|it| self.connections.get(it)),
            );
            let to = other
                .filter(|it| it.session.login.user().name == user.name)
                .unwrap_or(own);
            let message = tracking.encode(notice, user, &to.session, to.output.reply.resp3);
            let client = to.session.origin.client;
            self.update(client, |it| match it.output.is_flooded() {
                true => it.abort(),
                false => write(&mut it.output, &message),
            });
        }
    }

    pub(super) fn deliver_messages(&mut self, node: Option<NodeId>) {
        let (mut work_left, cluster) = (SERVE_WORK, self.shared.pubsub.cluster);
        while let Some(delivery) = self.shared.pubsub.next_delivery(&mut work_left, self.now) {
            self.close_missed();
            self.update(delivery.client, |connection| {
                if delivery.is_foreign_to(node) && !connection.session.is_ordered {
                    return;
                }
                let is_too_late = delivery.is_too_late(&connection.session.subscribed);
                if connection.output.is_flooded() || is_too_late && !connection.session.is_ordered {
                    connection.abort();
                } else if !connection.session.quitting {
                    let (session, reply) = (&connection.session, &mut connection.output.reply);
                    reply.begin();
                    if is_too_late {
                        return delivery.write_miss(reply);
                    }
                    let stamp_for = cluster.filter(|_| session.is_ordered);
                    delivery.write(&session.subscribed, stamp_for, reply);
                }
            });
        }
        self.close_missed();
    }

    /// A closed connection is how a subscriber learns that it has missed a message.
    pub(super) fn close_missed(&mut self) {
        if !self.shared.pubsub.has_missed() {
            return;
        }
        let missed = self.shared.pubsub.take_missed();
        let mut is_doomed = vec![false; self.connections.ids().len()];
        for (client, scope, name) in self.shared.pubsub.subscriptions().to(&missed) {
            // The subscription may be a closed connection's, which had the same id.
            let has_it = |it: &Connection| it.session.subscribed.contains(scope, name);
            is_doomed[client.0] =
                is_doomed[client.0] || self.connections.get(client).is_some_and(has_it);
        }
        for client in self.connections.ids().filter(|it| is_doomed[it.0]) {
            self.abort(client);
        }
    }
}
