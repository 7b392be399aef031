//! How long writes wait for the scripts of a client that has hung up, outside the slots that those have declared
//! (rule: scripts-hold-all-keys).

use crate::cluster::Cluster;
use crate::map::Node;
use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_protocol::late::GRACE;
use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::time::sleep;

/// They wait for half of this if no such client advances at all.
const PATIENCE: Duration = Duration::from_secs(1);

/// For each owner, the last such client that has stood still there all that time, and at which request. While it
/// does, nobody waits for further ones at that owner, or a stream of them would stop all writes.
#[derive(Default)]
pub struct Stuck(RefCell<HashMap<Option<Node>, Standstill>>);

struct Standstill(Weak<Pipeline>, u64);

impl Standstill {
    fn lasts(&self) -> bool {
        self.0.upgrade().is_some_and(|it| it.progress().0 == self.1)
    }
}

/// For a client whose input has just been looked through.
pub async fn limit_wait(cluster: Rc<Cluster>, pipeline: Weak<Pipeline>) -> Option<()> {
    // The stamps of its first attempts reach that far.
    sleep(GRACE).await;
    let claim = pipeline.upgrade()?.undeclared()?;
    let (request, slots) = pipeline.upgrade()?.progress();
    let (stuck, owners) = (&cluster.stuck.0, || {
        slots.iter().map(|&it| cluster.owner(it))
    });
    let standstill = || Standstill(pipeline.clone(), request);
    let watch = async {
        sleep(PATIENCE / 2).await;
        if (cluster.order.advanced_at.get()).is_some_and(|it| it.elapsed() < PATIENCE / 2) {
            sleep(PATIENCE / 2).await;
        }
        if standstill().lasts() {
            stuck.borrow_mut().retain(|_, it| it.lasts());
            stuck
                .borrow_mut()
                .extend(owners().map(|it| (it, standstill())));
        }
    };
    let release = async {
        claim.wanted.notified().await;
        pipeline.upgrade().map(|it| it.release_undeclared())
    };
    if owners().any(|it| stuck.borrow().get(&it).is_some_and(Standstill::lasts)) {
        return tokio::join!(watch, release).1;
    }
    watch.await;
    release.await
}
