//! Keeps reading the cluster's clock (rule: no-late-writes).
//!
//! Below feature level 9 there is none, and it reads every node's own. A write may have to go to a node that the
//! proxy has never used, and only a reading from before its client's close can date it there.

use crate::cluster::Cluster;
use crate::link::Link;
use crate::machine::{DoorClock, Routes, ask_time, read_clock};
use crate::map::Node;
use foldhash::HashMap;
use scatterback_client::Command;
use scatterback_protocol::{FeatureLevel, Time};
use std::rc::Rc;
use std::sync::Arc;
use tokio::task::spawn_local;
use tokio::time::timeout;

/// In one round. The readings of a larger cluster are older, which only makes stamps earlier.
const QUESTIONS_MAX: usize = 64;

/// It never returns.
pub async fn follow(cluster: &Rc<Cluster>) {
    let (mut links, clock) = (HashMap::<Node, Rc<Link>>::default(), &cluster.common.clock);
    let time = || {
        let kernel = cluster.kernel.clone();
        move || kernel.now()
    };
    cluster.await_map(|map| !map.nodes().is_empty()).await;
    loop {
        let (map, now) = (cluster.map(), cluster.time());
        // A node that has just restarted greets without a level.
        if !cluster.home.is_below_level_9() || map.level >= FeatureLevel::RELEASE_0_6.0 {
            clock.expect();
        }
        let asked = clock.nodes_to_ask(now, map.nodes());
        let is_of_use = |node: &Node| asked.is_empty() || asked.contains(node) || !clock.is_known();
        links.retain(|node, link| !link.is_closed() && !map.has_lost(*node) && is_of_use(node));
        let mut due = Vec::new();
        if clock.is_known() {
            cluster.home.note_level(FeatureLevel::RELEASE_0_6.0.into());
        } else if !clock.is_awaited() {
            due.extend(
                map.nodes()
                    .iter()
                    .filter(|&&it| cluster.clock_of(it).is_due(now)),
            );
            due.retain(|it| links.get(it).is_none_or(|it| it.is_idle()));
            due.sort_by_cached_key(|&node| cluster.clock_of(node).asked_at());
        }
        for node in asked {
            let link = links
                .entry(node)
                .or_insert_with(|| cluster.open_own(node).into());
            match link.was_connected() {
                true if link.is_idle() => ask_time(clock, node, &**link, time()),
                true => {}
                false => ask_once_open(node, link.clone(), clock.clone(), time()),
            }
        }
        for node in due.into_iter().take(QUESTIONS_MAX) {
            let link = links
                .entry(node)
                .or_insert_with(|| cluster.open_own(node).into());
            read_clock(&**link, time(), drop);
        }
        let next_map = cluster.await_map(|it| it.digest != map.digest);
        let _ = timeout(clock.due() - now, next_map).await;
    }
}

/// The handshake would pass for a delay of the question, and put the clock ahead.
fn ask_once_open(
    node: Node,
    link: Rc<Link>,
    clock: Arc<DoorClock>,
    time: impl Fn() -> Time + 'static,
) {
    spawn_local(async move {
        if link.ask(&[Command::keyless("PING")]).await.is_ok() {
            ask_time(&clock, node, &*link, time);
        }
    });
}
