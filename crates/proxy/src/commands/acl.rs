//! `ACL`. Any node takes it for the whole cluster, but each has its own log.

use super::{definitions, whole};
use crate::request::Origin;
use crate::{Proxy, accounts, any_node, replies};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::cmp::Reverse;

pub async fn acl(proxy: &Proxy, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let cluster = &*proxy.cluster;
    match (Keyword::new(args[1]).as_str(), &args[2..]) {
        ("setuser" | "deluser", _) => {
            let reply = definitions::change(cluster, origin, args).await?;
            accounts::renew_each(proxy, |_| true).await;
            Ok(reply)
        }
        ("log", [word]) if word.eq_ignore_ascii_case(b"reset") => {
            whole::tell_all(cluster, origin, args).await
        }
        ("log", count) => {
            let logs = whole::gather(cluster, origin, args).await?;
            let mut entries =
                Vec::from_iter(logs.iter().filter_map(|it| frames::items(it)).flatten());
            // An entry ends with the time at which it was last updated.
            let time_of =
                |entry: &[u8]| parse_integer(entry.rsplit(|&it| it == b':').next()?.trim_ascii());
            entries.sort_by_cached_key(|it| Reverse(time_of(it)));
            let count = count.first().and_then(|it| parse_integer(it));
            entries.truncate(count.unwrap_or(10) as usize);
            Ok(replies::array(&entries))
        }
        _ => any_node::question(cluster, origin, Command::from_words(args)).await,
    }
}
