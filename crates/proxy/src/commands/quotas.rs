//! `QUOTA LIST`, with what the keys take at all masters together.

use super::whole;
use crate::cluster::Cluster;
use crate::replies::{self, unexpected, unless_error};
use crate::{any_node, request::Origin};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::words::Args;
use std::time::Duration;

const NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// A row has the prefix, the policy and the quota, and then the figures that are added up.
const FIRST_SUM: usize = 3;

/// A node that does not answer is left out, which the sum of the shares shows.
pub async fn list(cluster: &Cluster, origin: Origin, args: Args<'_>) -> Result<Vec<u8>, Error> {
    let first =
        unless_error(any_node::question(cluster, origin, Command::from_words(args)).await?)?;
    let answers = whole::ask_all(cluster, origin, args, NODE_TIMEOUT).await;
    let parts = Vec::from_iter(answers.iter().filter_map(|it| rows(it)).flatten());
    let total = |row: &Vec<&[u8]>| {
        let own = parts.iter().filter(|it| it.first() == row.first());
        let sum = |at| {
            own.clone()
                .filter_map(|it| frames::integer(it.get(at).copied()?))
                .sum()
        };
        let cell = |(at, &text): (usize, &&[u8])| match at {
            ..FIRST_SUM => text.to_vec(),
            _ => replies::integer(sum(at)),
        };
        replies::array(&Vec::from_iter(row.iter().enumerate().map(cell)))
    };
    let all = rows(&first).ok_or_else(unexpected)?;
    Ok(replies::array(&Vec::from_iter(all.iter().map(total))))
}

fn rows(reply: &[u8]) -> Option<Vec<Vec<&[u8]>>> {
    (frames::items(reply)?.map(|row| Some(frames::items(row)?.collect()))).collect()
}
