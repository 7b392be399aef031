//! A dead node's last message may still be on its way, and a node drops it only if it knows of the
//! death. The client's next message may go through a proxy that knows nothing. So a request whose
//! lost attempt may have published waits until every living node knows.
//!
//! After [`Map::last_delivery`], a node also sees by its own clock that such a message was overtaken,
//! and closes its subscribers. A script that may hide a `PUBLISH` waits no longer than that.

use crate::cluster::Cluster;
use crate::map::{Map, Node};
use futures_util::future::join_all;
use scatterback_client::Error;
use scatterback_client::routing::{Follower, next_map};
use std::sync::Arc;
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
        let map = map_from(cluster, node, 0).await;
        let map = map.ok_or_else(|| Error::NoEffect(format!("{} shows no map", node.addr)))?;
        if map.version > cluster.map().version {
            cluster.adopt(Arc::new(map));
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
    while !cluster.map().has_lost(node) && map_from(cluster, node, version).await.is_none() {
        sleep(PAUSE).await;
    }
}

/// The node's map, once it has reached this version. None if the node fails first.
async fn map_from(cluster: &Cluster, node: Node, version: i64) -> Option<Map> {
    let ask = async {
        let mut stream = cluster.connect(node).await.ok()?;
        loop {
            let map = next_map(&mut stream, Map::empty().digest).await.ok()??;
            if map.version >= version {
                return Some(map);
            }
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        map = ask => map,
        () = cluster.outlive(node) => None,
    }
}
