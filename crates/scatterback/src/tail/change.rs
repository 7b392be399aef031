//! The feed's changes, and the commands in them.

use crate::copying::deadlines::Hold;
use crate::snapshots::quoted;
use anyhow::{Context, bail};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use scatterback_client::Command;
use scatterback_protocol::Seq;
use scatterback_resp::words::parse_integer;

/// A command.
pub type Words = Vec<ByteVec>;

/// What one request did to one slot. Archives store it in this form.
#[derive(Encode, Decode)]
pub struct Change {
    #[n(0)]
    pub number: Seq,
    #[n(1)]
    pub time_ms: u64,
    /// It differs when the slot's times begin to come from another clock.
    #[n(2)]
    pub clock: i64,
    #[n(3)]
    pub commands: Vec<Words>,
}

impl Change {
    pub fn bytes(&self) -> usize {
        self.commands.iter().flatten().map(|it| it.len()).sum()
    }

    pub fn may_be_expiry(&self) -> bool {
        let deletes = |words: &Words| matches!(name_of(words), b"DEL" | b"HDEL");
        self.commands.iter().all(deletes)
    }
}

pub fn name_of(words: &Words) -> &[u8] {
    words.first().map_or(&[], |it| it)
}

/// Its first key.
pub fn key_of(words: &Words) -> &[u8] {
    let place = 1 + usize::from(name_of(words) == b"XGROUP");
    words.get(place).map_or(&[], |it| it)
}

/// The command, with its deadline held.
pub fn held(words: &Words, hold: Hold) -> anyhow::Result<Command> {
    let key = key_of(words);
    let mut words = Vec::from_iter(words.iter().map(|it| &it[..]));
    let (deadline, of): (_, fn(_, _) -> _) = match &mut words[..] {
        [b"SET", _, _, b"PXAT", at] | [b"PEXPIREAT", _, at] => (at, Hold::of_key),
        [b"HPEXPIREAT", _, at, ..] => (at, Hold::of_field),
        [b"SET", _, _] | [b"RESTORE", _, b"0", ..] => return Ok(Command::from_words(&words)),
        [b"SET" | b"PEXPIREAT" | b"RESTORE", ..] | [] => {
            bail!("a change of {} has an unknown form", quoted(key))
        }
        _ => return Ok(Command::from_words(&words)),
    };
    let at_ms = parse_integer(deadline).context("a deadline is no number")?;
    let text = of(hold, at_ms as u64)
        .with_context(|| quoted(key))?
        .to_string();
    *deadline = text.as_bytes();
    Ok(Command::from_words(&words))
}
