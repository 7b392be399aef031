//! The `$` of an `XREAD` that blocks. Sent again as it is, it would skip the entries that were added in between. So
//! each is first replaced by the id that it stands for, all at one instant.

use crate::{Client, Command, Error, Reply};
use scatterback_resp::shape::Keys;

/// What `$` stands for in an empty stream.
pub const BEFORE_ALL_IDS: &[u8] = b"0-0";

/// If these words are an `XREAD`: the position of each `$`, and the reads of those streams' last entries.
pub fn open_stream_ends(words: &[&[u8]]) -> (Vec<usize>, Vec<Command>) {
    if !(words.first()).is_some_and(|it| it.eq_ignore_ascii_case(b"xread")) {
        return Default::default();
    }
    let keys = Vec::from_iter(Keys::Streams.positions_in(words));
    let last_of = |key| {
        let all = Command::read("XREVRANGE", key).arg("+").arg("-");
        all.arg("COUNT").number(1)
    };
    (keys.iter().filter(|&it| words[it + keys.len()] == b"$"))
        .map(|&it| (it + keys.len(), last_of(words[it])))
        .unzip()
}

/// The same command without `$`.
pub async fn pin(client: &Client, command: Command) -> Result<Command, Error> {
    let mut words = Vec::from_iter(command.each_word());
    let (positions, reads) = open_stream_ends(&words);
    if reads.is_empty() {
        return Ok(command);
    }
    let replies = client.transaction(&reads).await?;
    for (position, last) in positions.into_iter().zip(&replies) {
        words[position] = match (last, first_item(last).and_then(first_item)) {
            (Reply::Error(why), _) => return Err(Error::Server(why.clone())),
            (_, Some(Reply::Bytes(id))) => id,
            _ => BEFORE_ALL_IDS,
        };
    }
    Ok(command.with_words(&words))
}

fn first_item(reply: &Reply) -> Option<&Reply> {
    match reply {
        Reply::Array(items) => items.first(),
        _ => None,
    }
}
