//! Takes ended watches, waits and subscriptions out of the node's tables, a bounded share in each
//! turn. Connections that close together can have millions of them.

use crate::connections::Connections;
use scatterback_commands::shared::Shared;
use scatterback_keyspace::view::LOOKUP_WORK;
use scatterback_pubsub::Scope;

pub fn are_left(shared: &Shared) -> bool {
    !shared.ended_subscriptions.is_empty()
        || shared.waiters.has_ended()
        || shared.watches.has_ended()
}

pub fn forget(shared: &mut Shared, connections: &Connections, mut work_left: usize) {
    while let Some((client, ended)) = shared.ended_subscriptions.last_mut()
        && work_left > 0
    {
        let first = |scope| Some((scope, ended.first(scope)?));
        let Some((scope, name)) = Scope::ALL.into_iter().find_map(first) else {
            shared.ended_subscriptions.pop();
            continue;
        };
        work_left = work_left.saturating_sub(LOOKUP_WORK + name.len());
        // A later connection may have the same id, and have subscribed to the same name.
        let successor = connections.get(*client);
        if successor.is_some_and(|it| it.session.subscribed.contains(scope, &name)) {
            ended.disown(scope, &name);
        } else {
            shared.pubsub.unsubscribe(ended, *client, scope, &name);
        }
    }
    shared.waiters.forget_ended(&mut work_left);
    shared.watches.forget_ended(&mut work_left);
}
