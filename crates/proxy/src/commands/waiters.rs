//! Keeps telling the nodes which blocked clients are still there. A proxy that is paused or cut off cannot say
//! that one has closed, so the nodes go by its silence (rule: waiters-are-vouched-for).

use crate::cluster::Cluster;
use crate::link::Link;
use crate::machine::{Link as _, Routes};
use crate::map::Node;
use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_client::Command;
use scatterback_commands::families::client::VOUCHED_MAX;
use scatterback_protocol::Time;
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

/// For the next request on this link, whose client has waited `since` then. None if the node knows no waiters.
pub fn announce<'c>(
    cluster: &'c Cluster,
    pipeline: &Rc<Pipeline>,
    (node, link): (Node, &Link),
    since: Instant,
) -> Option<Waiter<'c>> {
    if !cluster.home.has_yielding_writes() || !link.clock().takes_stamps() {
        return None;
    }
    let (name, now) = (fastrand::i64(0..), cluster.time());
    let until = match has_left(pipeline) {
        true => 0,
        false => vouched_until(link, now),
    };
    let command = Command::keyless("CLIENT").arg("WAITER").number(name);
    drop(
        link.ask(&[command
            .number(until)
            .number(since.elapsed().as_nanos() as i64)]),
    );
    (cluster.waiters.0.borrow_mut()).insert(name, (node, pipeline.clone()));
    Some(Waiter(&cluster.waiters, name))
}

/// Looks whether the client has hung up.
pub fn has_left(pipeline: &Pipeline) -> bool {
    pipeline.host.cluster.hang_ups.look(false);
    pipeline.host.has_hung_up.is_set()
}

fn vouched_until(link: &Link, seen_at: Time) -> i64 {
    link.clock().translate(seen_at, VOUCHED_FOR).0 as i64
}

/// It never returns.
pub async fn keep_vouching(cluster: &Cluster) {
    let mut links = HashMap::<Node, Link>::default();
    loop {
        sleep(BETWEEN_ROUNDS).await;
        let (map, now) = (cluster.map(), cluster.time());
        cluster.hang_ups.look(false);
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
}
