//! Commands that have an effect, but cannot go inside `ONCE`: `PUBLISH`, `FLUSHALL`, `CONFIG SET`
//! and `SCRIPT FLUSH`.
//!
//! Closing a link does not recall what was sent on it, which may reach the node much later. So these
//! commands go on a link that has joined a series by `CLIENT FENCE`, and only once the node has
//! answered that. The node closes a series' earlier connections when a later one joins, and all of
//! them when its incarnation ends. A lost attempt can therefore have no further effect once its node
//! has answered on a new link, or has left the map. Until then the command is in doubt.

use crate::cluster::{Caller, Cluster, Lane};
use crate::link::Link;
use crate::map::Node;
use crate::request::{Attempts, Kind, unless_refused};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

/// Between attempts to reach a node whose link has failed.
const PAUSE: Duration = Duration::from_millis(25);

/// What has become of a node whose link has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It has left the map.
    Dead,
    /// It lives, and has closed its end of the earlier links.
    Fenced,
    /// It has not answered in time, does not let this user in, or is too old to fence.
    Unknown,
}

/// Makes one attempt. None means that it was lost and may have had its effect, but can have none
/// from now on.
pub async fn send(
    cluster: &Cluster,
    attempts: &Attempts<'_>,
    (node, caller): (Node, Caller),
    command: &Command,
) -> Result<Option<Vec<u8>>, Error> {
    let link = cluster.link(node, caller, Lane::Fenced);
    let can_be_fenced = match link.has_joined().get() {
        Some(has_joined) => has_joined,
        None => (attempts.in_time(join(cluster, &link, node, caller)).await)
            .map_err(|error| Kind::Question.weigh(error))?,
    };
    let reply = attempts.in_time(link.ask(std::slice::from_ref(command)));
    match reply.await.and_then(unless_refused) {
        Err(Error::Unknown(why)) if can_be_fenced && link.is_closed() => {
            match fate_of(cluster, node, caller, attempts.retries.deadline).await {
                Fate::Dead | Fate::Fenced => Ok(None),
                Fate::Unknown => Err(Error::Unknown(why)),
            }
        }
        reply => reply.map(Some),
    }
}

/// The same for a command that may run twice, so that a lost attempt is merely a failed one.
pub async fn send_repeatable(
    cluster: &Cluster,
    attempts: &mut Attempts<'_>,
    to: (Node, Caller),
    command: &Command,
) -> Result<Vec<u8>, Error> {
    let reply = send(cluster, attempts, to, command).await?;
    if reply.is_none() {
        attempts.retries.in_doubt = true;
        attempts.losses.note(to.0);
    }
    reply.ok_or_else(|| Error::NoEffect(format!("{} did not answer", to.0.addr)))
}

pub async fn fate_of(cluster: &Cluster, node: Node, caller: Caller, deadline: Instant) -> Fate {
    let ask = async {
        loop {
            let link = cluster.link(node, caller, Lane::Fenced);
            match join(cluster, &link, node, caller).await {
                Ok(true) => return Fate::Fenced,
                Ok(false) | Err(Error::Server(_)) => return Fate::Unknown,
                Err(_) => sleep(PAUSE).await,
            }
        }
    };
    tokio::select! {
        biased;
        () = cluster.await_map(|map| map.has_lost(node)) => Fate::Dead,
        fate = timeout_at(deadline, ask) => fate.unwrap_or(Fate::Unknown),
    }
}

/// False if the node's build has no such command. A node refuses it unless it is the incarnation
/// that we take it for.
async fn join(cluster: &Cluster, link: &Link, node: Node, caller: Caller) -> Result<bool, Error> {
    let (series, generation) = cluster.next_in_series(caller);
    let command = Command::keyless("CLIENT").arg("FENCE").arg(series);
    let command = command.number(generation);
    let command = command.number(node.log.unwrap_or_default() as i64);
    let reply = unless_refused(link.ask(&[command]).await?)?;
    let has_joined = frames::error(&reply).is_none();
    link.has_joined().set(Some(has_joined));
    Ok(has_joined)
}
