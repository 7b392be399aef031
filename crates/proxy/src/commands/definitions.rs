//! Changes to what the whole cluster shares. Any node takes one, and it may be sent to several.

use crate::any_node;
use crate::cluster::Cluster;
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_resp::words::{Args, parse_integer};

/// Each attempt is for one revision of the definitions, so that one which a slow node runs later undoes
/// nothing. A node that has another revision says which.
pub async fn change(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let (mut revision, mut has_tried) = (cluster.map().definitions, false);
    loop {
        let command = Command::from_words(&args[..1])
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
            // An earlier attempt was permitted, and may have taken that permission away.
            None if has_tried && reply.starts_with(b"-NOPERM ") => {
                return Err(Error::Unknown(
                    "the user has lost its permission meanwhile".into(),
                ));
            }
            None => return Ok(reply),
        }
        has_tried = true;
        if origin.arrived.elapsed() >= cluster.timeout {
            return Err(Error::Unknown(
                "the cluster has not confirmed the change to its definitions".into(),
            ));
        }
    }
}
