//! A dead node's last message may still be on its way, and a node drops it only if it knows of the
//! death. The client's next message may go through a proxy that knows nothing. So a request whose
//! lost attempt may have published waits until every living node knows.
//!
//! After [`Map::last_delivery`], a node also sees by its own clock that such a message was overtaken,
//! and closes its subscribers. A script that may hide a `PUBLISH` waits no longer than that.

use crate::cluster::Cluster;
use crate::informants::next_map;
use crate::map::{Map, Node};
use futures_util::future::join_all;
use scatterback_client::Error;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_millis(20);

/// Returns once all nodes know of the deaths since a request `arrived`. Its `answerer` may know of
/// one that the proxy does not.
pub async fn await_all_told(
    cluster: &Cluster,
    arrived: Instant,
    answerer: Option<Node>,
) -> Result<(), Error> {
    let has_seen_death = || cluster.last_loss_at.get() >= Some(arrived);
    if let Some(node) = answerer.filter(|_| !has_seen_death()) {
        let link = cluster.open_own(node);
        let map = next_map(&link, Map::empty().digest).await;
        let map = map.map_err(|_| Error::NoEffect(format!("{} shows no map", node.addr)))?;
        if let Some(map) = map.filter(|it| it.version > cluster.map().version) {
            cluster.adopt(Rc::new(map));
        }
    }
    if !has_seen_death() {
        return Ok(());
    }
    // One request asks for all.
    let mut told = cluster.loss_told_to_all.lock().await;
    if *told < cluster.last_loss_at.get() {
        let (at, map) = (cluster.last_loss_at.get(), cluster.map());
        let ask = |&node: &Node| await_told(cluster, node, map.version);
        join_all(map.nodes().iter().map(ask)).await;
        *told = at;
    }
    Ok(())
}

async fn await_told(cluster: &Cluster, node: Node, version: i64) {
    let ask = async {
        loop {
            let link = cluster.open_own(node);
            while let Ok(map) = next_map(&link, Map::empty().digest).await {
                if map.is_some_and(|it| it.version >= version) {
                    return;
                }
                sleep(PAUSE).await;
            }
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        () = ask => {}
        () = cluster.await_map(|map| map.has_lost(node)) => {}
    }
}
