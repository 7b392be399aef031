//! `FUNCTION`. Any node takes it for the whole cluster, and a change may be sent to several.

use super::scripts::Scripts;
use crate::any_node;
use crate::cluster::Cluster;
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_resp::words::{Args, Keyword, parse_integer};
use scatterback_spec::{Command as Entry, Does};
use std::time::Duration;
use tokio::time::sleep;

/// Before the same attempt is made again.
const PAUSE: Duration = Duration::from_millis(5);

pub async fn function(
    cluster: &Cluster,
    scripts: &Scripts,
    origin: Origin,
    (entry, args): (&Entry, Args<'_>),
) -> Result<Vec<u8>, Error> {
    match Keyword::new(args[1]).as_str() {
        "kill" => scripts.script(cluster, origin, args).await,
        _ if entry.does(Some(args[1])) == Some(Does::Configures) => {
            change(cluster, origin, args).await
        }
        _ => any_node::question(cluster, origin, Command::from_words(args)).await,
    }
}

/// Each attempt is for one revision of the functions, so that one which a slow node runs later undoes
/// nothing. A node that has another revision says which, unless it finds the receipt of an attempt
/// (rule: functions-change-once). The first attempt is for none, and so only asks.
async fn change(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let (mut revision, mut id) = (-1, None);
    loop {
        let mut command = Command::keyless("FUNCTION")
            .arg("ATREVISION")
            .number(revision);
        if let Some(id) = id {
            command = command.arg("ID").number(id);
        }
        let command = args[1..].iter().fold(command, Command::arg);
        let reply = match any_node::question(cluster, origin, command).await {
            Err(Error::NoEffect(why)) => return Err(Error::Unknown(why)),
            reply => reply?,
        };
        let tried = revision;
        match reply.strip_prefix(b"-REVISION ") {
            Some(text) => {
                let mut words = text.split(u8::is_ascii_whitespace);
                revision = revision.max(words.next().and_then(parse_integer).unwrap_or_default());
                if words.next() == Some(b"ID") {
                    id = Some(fastrand::i64(0..));
                }
            }
            // These concern one attempt, and another may have been made.
            None if reply.starts_with(b"-INDOUBT ") || reply.starts_with(b"-LATE ") => {}
            None => return Ok(reply),
        }
        if revision == tried {
            sleep(PAUSE).await;
        }
        if origin.arrived.elapsed() >= cluster.timeout {
            return Err(Error::Unknown(
                "the cluster has not confirmed the change to its functions".into(),
            ));
        }
    }
}
