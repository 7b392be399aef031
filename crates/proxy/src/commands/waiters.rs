//! Tells a node that a blocking write is a proxy's, so that it gets an offer in place of an element
//! (rule: waiters-pop-after-a-look).
//!
//! A node of release 0.5.0 instead pops for as long as it keeps hearing that the client is there. So below feature
//! level 9, the proxy says that in rounds.

use crate::cluster::Cluster;
use crate::link::Link;
use crate::machine::{Link as _, Routes};
use crate::map::Node;
use crate::pipeline::Pipeline;
use crate::request::Origin;
use foldhash::HashMap;
use scatterback_client::Command;
use scatterback_protocol::{FeatureLevel, Time};
use scatterback_spec::VOUCHED_MAX;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// For so long after a close that a fault hides, a node may still pop for that client. A shorter time would cost
/// waiters their turns whenever their proxy is slow.
const VOUCHED_FOR: Duration = Duration::from_millis(150);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(40);

/// The blocking writes that are at nodes, by their names.
#[derive(Default)]
pub struct Waiters(RefCell<HashMap<i64, (Node, Rc<Pipeline>)>>);

/// One attempt, which is vouched for until this is dropped or its client hangs up.
pub struct Waiter<'c>(&'c Waiters, i64);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.0.borrow_mut().remove(&self.1);
    }
}

/// For the next request on this link, whose client has waited `since` then. A read has no `pipeline`.
pub fn announce<'c>(
    cluster: &'c Cluster,
    pipeline: Option<&Rc<Pipeline>>,
    (node, link): (Node, &Link),
    since: Instant,
) -> Option<Waiter<'c>> {
    let (name, now) = (fastrand::i64(0..), cluster.time());
    let vouched_for = pipeline.filter(|it| cluster.home.is_below_level_9() && !has_left(it));
    let until = vouched_for.map_or(0, |_| vouched_until(link, now));
    let command = Command::keyless("CLIENT").arg("WAITER").number(name);
    let command = (command.number(until)).number(since.elapsed().as_nanos() as i64);
    if cluster.home.has_reached(FeatureLevel::RELEASE_0_7) {
        link.expect_notice();
        drop(link.ask(&[command.arg("NOTICE")]));
    } else if pipeline.is_some() {
        drop(link.ask(&[command]));
    }
    vouched_for.map(|pipeline| {
        (cluster.waiters.0.borrow_mut()).insert(name, (node, pipeline.clone()));
        Waiter(&cluster.waiters, name)
    })
}

/// The same from feature level 9 on, for a client that has been blocked before. It then waits on if a key has got
/// another type, as it would have at one node.
pub fn announce_resumed(link: &Link, since: Instant) {
    let command = Command::keyless("CLIENT").arg("WAITER").number(0);
    drop(
        link.ask(&[command
            .arg("RESUMED")
            .number(since.elapsed().as_nanos() as i64)]),
    );
}

/// Looks whether the client has hung up.
pub fn has_left(pipeline: &Pipeline) -> bool {
    pipeline.host.cluster.hang_ups.look();
    pipeline.host.has_hung_up.is_set()
}

/// The same for the client of a request.
pub fn is_gone(cluster: &Cluster, origin: Origin) -> bool {
    let pipeline = (origin.client).and_then(|ask| cluster.hang_ups.pipeline_of(ask));
    pipeline.is_some_and(|it| has_left(&it))
}

fn vouched_until(link: &Link, seen_at: Time) -> i64 {
    link.clock().translate(seen_at, VOUCHED_FOR).0 as i64
}

/// It never returns.
pub async fn keep_vouching(cluster: &Cluster) {
    let mut links = HashMap::<Node, Link>::default();
    while cluster.home.is_below_level_9() {
        sleep(BETWEEN_ROUNDS).await;
        let (map, now) = (cluster.map(), cluster.time());
        cluster.hang_ups.look();
        let mut present = HashMap::<Node, Vec<i64>>::default();
        for (&name, (node, pipeline)) in cluster.waiters.0.borrow().iter() {
            if !pipeline.host.has_hung_up.is_set() {
                present.entry(*node).or_default().push(name);
            }
        }
        links.retain(|&node, link| !link.is_closed() && !map.has_lost(node));
        for (node, names) in present {
            let link = links.entry(node).or_insert_with(|| cluster.open_own(node));
            if link.is_idle() {
                let vouch = Command::keyless("CLIENT")
                    .arg("VOUCH")
                    .number(vouched_until(link, now));
                let with =
                    |names: &[i64]| names.iter().copied().fold(vouch.clone(), Command::number);
                drop(link.ask(&Vec::from_iter(names.chunks(VOUCHED_MAX).map(with))));
            }
        }
    }
    drop(links);
    std::future::pending().await
}
