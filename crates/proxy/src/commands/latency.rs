//! `LATENCY`, with the times of all nodes.

use super::whole;
use crate::cluster::Cluster;
use crate::replies;
use crate::request::Origin;
use scatterback_client::Error;
use scatterback_commands::latency::report::{EVENTS, Record};
use scatterback_resp::words::{Args, Keyword};

pub async fn latency(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let subcommand = Keyword::new(args[1]);
    let record = match subcommand.as_str() {
        "histogram" => histograms(cluster, origin).await?,
        _ => spikes(cluster, origin).await?,
    };
    if subcommand.as_str() == "reset" {
        whole::tell_all(cluster, origin, args).await?;
    }
    replies::try_build(origin.caller.resp3, |reply| record.answer(args, reply))
}

pub async fn histograms(cluster: &Cluster, mut origin: Origin) -> Result<Record, Error> {
    let mut record = cluster.books.borrow().times.clone();
    origin.caller.resp3 = false;
    for reply in whole::gather(cluster, origin, &[b"LATENCY", b"HISTOGRAM"]).await? {
        (record.add_histograms(&reply)).ok_or_else(replies::unexpected)?;
    }
    Ok(record)
}

async fn spikes(cluster: &Cluster, origin: Origin) -> Result<Record, Error> {
    let mut record = Record::default();
    for (event, name) in EVENTS.iter().enumerate() {
        let args: Args = &[b"LATENCY", b"HISTORY", name.as_bytes()];
        for reply in whole::gather(cluster, origin, args).await? {
            record.add_history(event, &reply);
        }
    }
    Ok(record)
}
