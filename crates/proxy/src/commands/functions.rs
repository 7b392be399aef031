//! `FUNCTION`. Any node takes it for the whole cluster, and a change may be sent to several.

use super::definitions::change;
use super::scripts::Scripts;
use crate::any_node;
use crate::cluster::Cluster;
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_resp::words::{Args, Keyword};

pub async fn function(
    cluster: &Cluster,
    scripts: &Scripts,
    origin: Origin,
    args: Args<'_>,
) -> Result<Vec<u8>, Error> {
    match Keyword::new(args[1]).as_str() {
        "kill" => scripts.script(cluster, origin, args).await,
        "delete" | "flush" | "load" | "restore" => change(cluster, origin, args).await,
        _ => any_node::question(cluster, origin, Command::from_words(args)).await,
    }
}
