//! `CONFIG SET`. Each node judges it by its stamp, as it would a write (rule: no-late-writes).

use super::whole::{sum_up, tell, tell_all};
use crate::machine::Routes;
use crate::map::Node;
use crate::pipeline::Pipeline;
use crate::replies::unexpected;
use crate::request::{Attempts, Origin};
use futures_util::future::join_all;
use scatterback_client::{Command, Error};
use scatterback_protocol::stamp::{GRACE, LATE};
use scatterback_protocol::{FeatureLevel, Slot};
use scatterback_resp::words::Args;
use tokio::time::sleep;

pub async fn set(pipeline: &Pipeline, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let (cluster, ask) = (
        &*pipeline.host.cluster,
        origin.client.ok_or_else(unexpected)?,
    );
    // An operator must be able to change a setting while no node knows the time.
    if args.len() != 4
        || !cluster.home.has_reached(FeatureLevel::RELEASE_0_7)
        || !cluster.clock().covers(ask.dates.date)
    {
        return tell_all(cluster, origin, args).await;
    }
    let set_at = async |node: Node| {
        let (mut attempts, mut seen) = (Attempts::new(cluster, Slot::default(), origin), None);
        loop {
            let command = || {
                let mut word = Vec::new();
                let stamp = pipeline.stamp_alone(ask, seen, &cluster.clock_of(node));
                stamp.inspect(|it| it.encode(|bytes| word.extend(bytes)));
                match word.is_empty() {
                    true => Command::from_words(args),
                    false => Command::from_words(args).arg("YIELD").arg(word),
                }
            };
            match tell(&mut attempts, (node, origin), command).await {
                Err(Error::Server(why))
                    if why.starts_with(LATE) && origin.arrived.elapsed() < cluster.timeout => {}
                result => return result,
            }
            // This door's clock may lag.
            sleep(GRACE / 10).await;
            seen = Some((pipeline.confirm_since(ask, cluster.time(), origin.arrived)).await?);
        }
    };
    sum_up(join_all(cluster.map().nodes().iter().copied().map(set_at)).await)
}
