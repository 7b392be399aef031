//! `SLOWLOG`, with the entries of all nodes and the proxy's own.

use super::whole;
use crate::cluster::Cluster;
use crate::replies;
use crate::request::Origin;
use scatterback_client::Error;
use scatterback_commands::User;
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::cmp::Reverse;

pub async fn slowlog(
    cluster: &Cluster,
    user: &User,
    origin: Origin,
    args: Args<'_>,
) -> Result<Vec<u8>, Error> {
    let answer = |reply: &mut _| cluster.books.borrow_mut().slowlog.answer(args, user, reply);
    let own = replies::try_build(origin.caller.resp3, answer)?;
    let length_max = cluster.books.borrow().tuning.slowlog_length;
    match Keyword::new(args[1]).as_str() {
        "reset" => whole::tell_all(cluster, origin, args).await,
        "len" => {
            let lengths = whole::gather(cluster, origin, args).await?;
            let lengths = lengths
                .iter()
                .chain([&own])
                .filter_map(|it| frames::integer(it));
            Ok(replies::integer(length_max.min(lengths.sum())))
        }
        "get" => {
            let lists = whole::gather(cluster, origin, args).await?;
            let lists = lists
                .iter()
                .chain([&own])
                .filter_map(|it| frames::items(it));
            let mut entries = Vec::from_iter(lists.flatten());
            // An id gives the millisecond, except in release 0.3.0.
            let field = |entry, position| frames::integer(frames::items(entry)?.nth(position)?);
            entries.sort_by_cached_key(|&it| {
                Reverse((field(it, 1), field(it, 0).map(|id| id / 1000)))
            });
            // As an unsigned number, -1 takes all.
            let wanted = args.get(2).and_then(|it| parse_integer(it)).unwrap_or(10) as usize;
            entries.truncate(wanted.min(length_max as usize));
            Ok(replies::array(&entries))
        }
        _ => Ok(own),
    }
}
