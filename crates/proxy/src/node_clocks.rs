//! Keeps reading every node's clock. A write may have to go to a node that the proxy has never used, and
//! only a reading from before its client's close can date it there (rule: no-late-writes).

use crate::cluster::Cluster;
use crate::link::Link;
use crate::machine::{BETWEEN_READINGS, Routes, read_clock};
use crate::map::Node;
use foldhash::HashMap;
use std::rc::Rc;
use tokio::time::timeout;

/// In one round. The readings of a larger cluster are older, which only makes stamps earlier.
const QUESTIONS_MAX: usize = 64;

/// It never returns.
pub async fn follow(cluster: &Rc<Cluster>) {
    let mut links = HashMap::<Node, Link>::default();
    loop {
        let (map, now) = (cluster.map(), cluster.time());
        links.retain(|&node, link| !link.is_closed() && !map.has_lost(node));
        let is_due = |node: &Node| {
            cluster.clock_of(*node).is_due(now) && links.get(node).is_none_or(Link::is_idle)
        };
        let mut due = Vec::from_iter(map.nodes().iter().copied().filter(is_due));
        due.sort_by_cached_key(|&node| cluster.clock_of(node).asked_at());
        for node in due.into_iter().take(QUESTIONS_MAX) {
            let link = links.entry(node).or_insert_with(|| cluster.open_own(node));
            let cluster = cluster.clone();
            read_clock(link, move || cluster.time(), drop);
        }
        let next_map = cluster.await_map(|it| it.digest != map.digest);
        let _ = timeout(BETWEEN_READINGS, next_map).await;
    }
}
