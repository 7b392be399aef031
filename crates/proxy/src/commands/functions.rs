//! `FUNCTION`. Any node takes it for the whole cluster, and a change may be sent to several.

use super::scripts::Scripts;
use crate::any_node;
use crate::machine::Routes;
use crate::pipeline::Pipeline;
use crate::replies::unexpected;
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_protocol::time::earlier;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use scatterback_spec::{Command as Entry, Does};
use std::time::Duration;
use tokio::time::sleep;

/// Before the same attempt is made again.
const PAUSE: Duration = Duration::from_millis(5);

pub async fn function(
    pipeline: &Pipeline,
    scripts: &Scripts,
    origin: Origin,
    (entry, args): (&Entry, Args<'_>),
) -> Result<Vec<u8>, Error> {
    let cluster = &*pipeline.host.cluster;
    match Keyword::new(args[1]).as_str() {
        "kill" => scripts.script(cluster, origin, args).await,
        _ if entry.does(Some(args[1])) == Some(Does::Configures) => {
            change(pipeline, origin, args).await
        }
        _ => any_node::question(cluster, origin, Command::from_words(args)).await,
    }
}

/// Each attempt is for one revision of the functions, so that one which a slow node runs later undoes
/// nothing. A node that has another revision says which, unless it finds the receipt of an attempt
/// (rule: functions-change-once). The first attempt is for none, and so only asks.
///
/// It takes no other client's revision unless its own client has been there since that was made.
async fn change(pipeline: &Pipeline, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let (seat, ask) = (&pipeline.host, origin.client.ok_or_else(unexpected)?);
    let (cluster, mut revision, mut id) = (&*seat.cluster, -1, None);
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
                let age_us = words.next().and_then(parse_integer).unwrap_or_default();
                let made_by = earlier(cluster.time(), Duration::from_micros(age_us.max(0) as u64));
                if revision > tried && revision != seat.own_revision.get() {
                    // If this fails, no attempt has been made or can be, since the node has found no receipt.
                    pipeline.confirm_since(ask, made_by, origin.arrived).await?;
                }
            }
            // These concern one attempt, and another may have been made.
            None if reply.starts_with(b"-INDOUBT ") || reply.starts_with(b"-LATE ") => {}
            None => {
                if id.is_some() && (!reply.starts_with(b"-") || reply.starts_with(b"-ERR ")) {
                    seat.own_revision.set(revision + 1);
                }
                return Ok(reply);
            }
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
