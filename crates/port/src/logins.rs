//! What becomes of a connection when the users change (rule: revocations-hold).

use crate::connection::Connection;
use scatterback_commands::session::Stage;
use scatterback_commands::shared::Shared;
use scatterback_commands::users::Fate;
use scatterback_probes::Mutant;
use scatterback_pubsub::Scope;
use std::sync::Arc;

pub enum Next {
    GoOn,
    /// Its front request may be blocked, and is checked again.
    RunAgain,
    Close,
}

pub fn renew(connection: &mut Connection, shared: &mut Shared) -> Next {
    let (session, reply) = (&mut connection.session, &mut connection.output.reply);
    let fate = shared.users.renew(&shared.config.users, session);
    let Some(login) = session.login.clone().filter(|_| fate != Fate::Unchanged) else {
        return Next::GoOn;
    };
    // A user that has deleted itself gets its answer first.
    let is_changing = matches!(session.front.stage, Stage::ChangingDefinitions(_));
    let client = session.origin.client;
    // A proxy then has its blocked clients try again.
    if fate == Fate::Revoked && !is_changing
        || session.front.is_under_way()
        || shared.waiters.bells.has(client)
    {
        return Next::Close;
    }
    if let Some(transaction) = &mut session.transaction {
        Arc::make_mut(transaction).is_outdated = true;
    }
    for scope in Scope::ALL
        .into_iter()
        .filter(|_| !Mutant::SubscriptionsOutliveRights.is_on())
    {
        let mut lost = session.subscribed.names(scope);
        lost.retain(|name| !login.rights.may_hear(scope, name));
        // A proxy is told which, so that it need not close the user's other subscribers.
        if !lost.is_empty() && !session.is_ordered {
            return Next::Close;
        }
        for name in lost {
            (shared.pubsub).unsubscribe(&mut session.subscribed, client, scope, &name);
            reply.begin();
            scope.write_miss(&name, None, reply);
        }
    }
    Next::RunAgain
}
