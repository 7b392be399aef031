//! `FUNCTION`. Any node takes it for the whole cluster, and a change may be sent to several.

use super::scripts::Scripts;
use crate::any_node;
use crate::cluster::Cluster;
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_resp::words::{Args, Keyword, parse_integer};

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

/// Each attempt is for one revision of the functions, so that one which a slow node runs later undoes
/// nothing. A node that has another revision says which.
async fn change(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let mut revision = 0;
    loop {
        let command = Command::keyless("FUNCTION")
            .arg("ATREVISION")
            .number(revision);
        let command = args[1..].iter().fold(command, Command::arg);
        let reply = match any_node::question(cluster, origin, command).await {
            Err(Error::NoEffect(why)) => return Err(Error::Unknown(why)),
            reply => reply?,
        };
        match reply.strip_prefix(b"-REVISION ") {
            Some(digits) => revision = parse_integer(digits.trim_ascii()).unwrap_or_default(),
            None if reply.starts_with(b"-INDOUBT ") => {}
            None => return Ok(reply),
        }
        if origin.arrived.elapsed() >= cluster.timeout {
            return Err(Error::Unknown(
                "the cluster has not confirmed the change to its functions".into(),
            ));
        }
    }
}
