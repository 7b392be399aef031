//! Functions, settings and users. Any node takes their commands for the whole cluster, and a change may be sent to several.

use super::scripts::Scripts;
use super::{slowlog, whole};
use crate::cluster::Cluster;
use crate::request::Origin;
use crate::{any_node, replies};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use scatterback_spec::settings::Setting;
use scatterback_spec::{Command as Entry, Does};
use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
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

pub async fn config_set(
    cluster: &Cluster,
    origin: Origin,
    args: Args<'_>,
) -> Result<Vec<u8>, Error> {
    match args.get(2).and_then(|name| Setting::named(name)) {
        Some(_) => change(cluster, origin, args).await,
        None => whole::tell_all(cluster, origin, args).await,
    }
}

/// Each node has its own log.
pub async fn acl(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    match (Keyword::new(args[1]).as_str(), &args[2..]) {
        ("setuser" | "deluser", _) => {
            let reply = change(cluster, origin, args).await;
            cluster.common.changes_of_users.fetch_add(1, Relaxed);
            reply
        }
        ("log", [word]) if word.eq_ignore_ascii_case(b"reset") => {
            whole::tell_all(cluster, origin, args).await
        }
        ("log", count) => {
            let logs = slowlog::ask_all(cluster, origin, args).await?;
            let mut entries =
                Vec::from_iter(logs.iter().filter_map(|it| frames::items(it)).flatten());
            // An entry ends with the time at which it was last updated.
            let time_of =
                |entry: &[u8]| parse_integer(entry.rsplit(|&it| it == b':').next()?.trim_ascii());
            entries.sort_by_cached_key(|it| Reverse(time_of(it)));
            let count = count.first().and_then(|it| parse_integer(it));
            entries.truncate(count.unwrap_or(10).max(0) as usize);
            Ok(replies::array(&entries))
        }
        _ => any_node::question(cluster, origin, Command::from_words(args)).await,
    }
}

/// Each attempt is for one revision of the definitions, so that one which a slow node runs later undoes
/// nothing. A node that has another revision says which, unless it finds the receipt of an attempt
/// (rule: functions-change-once). The first attempt is for none, and so only asks.
pub async fn change(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let (mut revision, mut id) = (-1, None);
    loop {
        let mut command = Command::from_words(&args[..1])
            .arg("ATREVISION")
            .number(revision);
        if let Some(id) = id {
            command = command.arg("ID").number(id);
        }
        let command = args[1..].iter().fold(command, Command::arg);
        let reply = match any_node::question(cluster, origin, command).await {
            Err(Error::NoEffect(why)) => return Err(Error::Unknown(why)),
            // An earlier attempt may have taken the user's own login or right.
            Err(Error::Server(why)) if id.is_some() && why.starts_with("NOAUTH") => {
                return Err(Error::Unknown(why));
            }
            reply => reply?,
        };
        if id.is_some() && reply.starts_with(b"-NOPERM ") {
            return Err(Error::Unknown(
                "its user has lost the right while it was being made".into(),
            ));
        }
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
                "the cluster has not confirmed the change".into(),
            ));
        }
    }
}
