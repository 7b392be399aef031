//! The feed of changes: its switch, and the texts in which a reader keeps its place. It needs feature level 7.

use crate::{Seq, Slot, SlotRange};
use minicbor::{Decode, Encode};
use std::fmt;
use std::str::FromStr;

/// What the map holds while the feed is on.
///
/// It is off by default, because it about doubles what a write appends. `FEED ON` is for a cluster that is
/// to be mirrored, archived or followed. See `journal/feed.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FeedSetting {
    /// It is higher each time that the feed has been turned on.
    #[n(0)]
    pub run: u64,
    /// How much of each node's memory its changes may take.
    #[n(1)]
    pub memory_percent: u8,
}

/// A place in the feeds of one slot or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// See [`FeedSetting::run`].
    pub run: u64,
    /// How many losses had been accepted.
    pub losses: u32,
    /// Every later change of those slots has a higher number, under any owner.
    pub number: Seq,
}

/// The argument of `FEEDREAD`. Its text is a key of its first slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub slots: SlotRange,
    /// None stands for the present.
    pub after: Option<Position>,
}

/// The text is no position or cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

impl fmt::Display for Malformed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("not a position in the feed")
    }
}

impl std::error::Error for Malformed {}

impl fmt::Display for Position {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}.{}", self.run, self.losses, self.number)
    }
}

impl FromStr for Position {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Position, Malformed> {
        let (run, rest) = text.split_once('.').ok_or(Malformed)?;
        let (losses, last) = rest.split_once('.').ok_or(Malformed)?;
        Ok(Position {
            run: number(run)?,
            losses: number(losses)?,
            number: Seq(number(last)?),
        })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let SlotRange { first, last } = self.slots;
        write!(out, "{}{first}-{last}:", first.some_tag())?;
        match self.after {
            Some(position) => position.fmt(out),
            None => out.write_str("$"),
        }
    }
}

impl FromStr for Cursor {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Cursor, Malformed> {
        let (_, rest) = text.split_once('}').ok_or(Malformed)?;
        let (first, rest) = rest.split_once('-').ok_or(Malformed)?;
        let (last, after) = rest.split_once(':').ok_or(Malformed)?;
        let slot = |digits| Slot::try_from(number::<u16>(digits)?).map_err(|_| Malformed);
        let (first, last) = (slot(first)?, slot(last)?);
        if first > last || Slot::of(text.as_bytes()) != first {
            return Err(Malformed);
        }
        Ok(Cursor {
            slots: SlotRange { first, last },
            after: (after != "$").then(|| after.parse()).transpose()?,
        })
    }
}

fn number<T: FromStr>(digits: &str) -> Result<T, Malformed> {
    digits.parse().map_err(|_| Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_reads_back_only_with_the_tag_of_its_first_slot() {
        let tag = Slot::at(7).some_tag();
        for rest in ["7-9:$", "7-16383:1.2.3"] {
            let text = format!("{tag}{rest}");
            assert_eq!(text.parse::<Cursor>().unwrap().to_string(), text);
        }
        for rest in ["8-9:$", "7-6:$", "7-16384:$", "7-9:1.2", "7-9:1.2.3.4", ""] {
            assert_eq!(format!("{tag}{rest}").parse::<Cursor>(), Err(Malformed));
        }
    }
}
