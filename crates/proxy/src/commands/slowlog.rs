//! `SLOWLOG`, with the entries of all nodes.

use super::whole;
use crate::any_node;
use crate::cluster::Cluster;
use crate::replies::{self, unless_error};
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::cmp::Reverse;
use std::time::Duration;

/// The log is read when some node is in trouble, so one that is silent is left out.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn slowlog(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    match Keyword::new(args[1]).as_str() {
        "reset" => whole::tell_all(cluster, origin, args).await,
        "len" => {
            let lengths = ask_all(cluster, origin, args).await?;
            Ok(replies::integer(
                lengths.iter().filter_map(|it| frames::integer(it)).sum(),
            ))
        }
        "get" => {
            let lists = ask_all(cluster, origin, args).await?;
            let mut entries =
                Vec::from_iter(lists.iter().filter_map(|it| frames::items(it)).flatten());
            let second_of = |entry| frames::integer(frames::items(entry)?.nth(1)?);
            entries.sort_by_cached_key(|&it| Reverse(second_of(it)));
            // As an unsigned number, -1 takes all.
            entries.truncate(args.get(2).and_then(|it| parse_integer(it)).unwrap_or(10) as usize);
            Ok(replies::array(&entries))
        }
        _ => any_node::question(cluster, origin, Command::from_words(args)).await,
    }
}

pub async fn ask_all(
    cluster: &Cluster,
    origin: Origin,
    args: Args<'_>,
) -> Result<Vec<Vec<u8>>, Error> {
    let replies = whole::ask_all(cluster, origin, args, NODE_TIMEOUT).await;
    if replies.is_empty() {
        return Err(Error::NoEffect("no node has answered".into()));
    }
    replies.into_iter().map(unless_error).collect()
}
