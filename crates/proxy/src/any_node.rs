//! Questions that any node can answer, such as whether a password is right. They must not wait for
//! one node that is out of reach.

use crate::cluster::{Caller, Cluster, Lane};
use crate::map::Node;
use crate::request::{Kind, Origin, unless_refused};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use scatterback_client::routing::{Losses, is_lasting};
use scatterback_client::{Command, Error};
use scatterback_resp::slot::Slot;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long the nodes that have been asked have to themselves, before one more is.
const PATIENCE: Duration = Duration::from_millis(100);
/// Enough for any two to be silent. A question that is slow for every node must not occupy them all.
const NODES_AT_ONCE: usize = 3;

/// What a question may cost the node that it is put to.
#[derive(Clone, Copy)]
pub enum Cost {
    /// The proxy has chosen the commands, so a node that does not answer them is at fault itself.
    Small,
    Unknown,
}

impl Cost {
    /// For a small question, it is one more each time that the wait doubles.
    fn nodes_at_once(self, waited: Duration) -> usize {
        let doublings = (waited.as_millis() / PATIENCE.as_millis()).checked_ilog2();
        match self {
            Cost::Small => NODES_AT_ONCE + doublings.unwrap_or(0) as usize,
            Cost::Unknown => NODES_AT_ONCE,
        }
    }
}

/// Asks the node that answered last time, and then others, until one answers. Returns all replies.
pub async fn ask(
    cluster: &Cluster,
    origin: Origin,
    (caller, lane): (Caller, Lane),
    commands: &[Command],
    cost: Cost,
) -> Result<Vec<u8>, Error> {
    let deadline = (origin.arrived + cluster.timeout).max(Instant::now() + 5 * PATIENCE);
    let (mut asked, mut answers) = (Vec::<Node>::new(), FuturesUnordered::new());
    let (mut why, mut preferred) = ("no node answered".to_owned(), cluster.answerer.get());
    let (mut losses, began) = (Losses::default(), Instant::now());
    while Instant::now() < deadline {
        let map = cluster.map();
        let others = map.nodes().iter().filter(|node| !asked.contains(node));
        let node = preferred.take().filter(|&node| !map.has_lost(node));
        let node = node.or_else(|| fastrand::choice(others.copied().collect::<Vec<_>>()));
        if let Some(node) = node.filter(|_| asked.len() < cost.nodes_at_once(began.elapsed())) {
            losses.backdate(&cluster.departures.borrow());
            (losses.permit(&node, &cluster.departures.borrow()))
                .map_err(|error| Kind::Question.weigh(error))?;
            let answer = cluster.link(node, caller, lane).ask(commands);
            answers.push(async move { (node, answer.await.and_then(unless_refused)) });
            asked.push(node);
        }
        let (node, answer) = tokio::select! {
            Some(answered) = answers.next() => answered,
            () = sleep(PATIENCE) => continue,
        };
        if matches!(answer, Err(Error::Unknown(_))) && lane != Lane::Logins {
            losses.note(node);
        }
        match answer.map_err(|error| Kind::Question.weigh(error)) {
            Ok(replies) => {
                cluster.answerer.set(Some(node));
                return Ok(replies);
            }
            Err(Error::NoEffect(failure)) if !is_lasting(&failure, false) => why = failure,
            Err(error) => return Err(error),
        }
        asked.retain(|&other| other != node);
        sleep(PATIENCE / 10).await;
    }
    Err(Error::NoEffect(why))
}

/// Asks in the client's own name.
pub async fn question(
    cluster: &Cluster,
    origin: Origin,
    command: Command,
) -> Result<Vec<u8>, Error> {
    let route = (origin.caller, Lane::Other);
    ask(cluster, origin, route, &[command], Cost::Unknown).await
}

/// A slot for a script or a transaction that names no key. Its owner has just answered, unless the
/// node that did has no slots.
pub async fn slot(cluster: &Cluster, origin: Origin) -> Result<Slot, Error> {
    let (route, ping) = ((origin.caller, Lane::Other), Command::keyless("PING"));
    ask(cluster, origin, route, &[ping], Cost::Small).await?;
    let (map, answerer) = (cluster.map(), cluster.answerer.get());
    let mut slots = map.ranges().into_iter().map(|range| range.first);
    let own = slots.find(|&slot| map.owner(slot) == answerer);
    Ok(own.unwrap_or_else(|| Slot::of(&fastrand::u64(..).to_le_bytes())))
}
