//! The feed of changes: its switch, and the texts in which a reader keeps its place. It needs feature level 12.

use crate::definitions::Definitions;
use crate::losses::Losses;
use crate::{Seq, Slot, SlotRange};
use std::fmt;
use std::str::FromStr;

/// The cluster's setting that says `yes` while the feed is on.
///
/// It is off by default, because it about doubles what a write appends. `FEED ON` is for a cluster that is
/// to be mirrored, archived or followed. See `journal/feed.md`.
pub const SWITCH: &str = "feed";
/// The setting for [`FeedSetting::memory_percent`].
pub const MEMORY_PERCENT: &str = "feed-memory-percent";
pub const MEMORY_PERCENT_DEFAULT: &str = "2";

/// What the map says while the feed is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedSetting {
    /// It is higher each time that the feed has been turned on.
    pub run: u64,
    /// How much of each node's memory its changes may take.
    pub memory_percent: u8,
}

/// A place in the feeds of one slot or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// Some bits of the cluster's id. One that is made anew gives out the same numbers again.
    pub cluster: u32,
    /// See [`FeedSetting::run`].
    pub run: u64,
    /// How many losses had been accepted after which older values are served, and how many others.
    pub losses: u32,
    pub wounds: u32,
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

impl FeedSetting {
    /// None while it is off.
    pub fn of(all: &Definitions) -> Option<FeedSetting> {
        let switch = all.settings.get(SWITCH).filter(|it| it.text == "yes")?;
        let percent = all.settings.get(MEMORY_PERCENT);
        Some(FeedSetting {
            run: switch.since,
            memory_percent: (percent
                .map_or(MEMORY_PERCENT_DEFAULT, |it| &it.text)
                .parse())
            .ok()?,
        })
    }
}

impl Position {
    /// The slots in which a loss has been accepted since.
    pub fn lost_since(self, all: &Losses) -> impl Iterator<Item = SlotRange> {
        let wounds = all.wounds().iter().skip(self.wounds as usize);
        (all.since(self.losses)
            .iter()
            .chain(wounds.flat_map(|it| &it.slots)))
        .copied()
    }
}

impl fmt::Display for Malformed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("not a position in the feed")
    }
}

impl std::error::Error for Malformed {}

impl fmt::Display for Position {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Position {
            cluster,
            run,
            losses,
            wounds,
            number,
        } = self;
        write!(out, "{cluster}.{run}.{losses}.{wounds}.{number}")
    }
}

impl FromStr for Position {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Position, Malformed> {
        let (cluster, rest) = text.split_once('.').ok_or(Malformed)?;
        let (run, rest) = rest.split_once('.').ok_or(Malformed)?;
        let (losses, rest) = rest.split_once('.').ok_or(Malformed)?;
        let (wounds, last) = rest.split_once('.').ok_or(Malformed)?;
        Ok(Position {
            cluster: number(cluster)?,
            run: number(run)?,
            losses: number(losses)?,
            wounds: number(wounds)?,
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
        for rest in ["7-9:$", "7-16383:1.2.3.4.5"] {
            let text = format!("{tag}{rest}");
            assert_eq!(text.parse::<Cursor>().unwrap().to_string(), text);
        }
        for rest in [
            "8-9:$",
            "7-6:$",
            "7-16384:$",
            "7-9:1.2.3.4",
            "7-9:1.2.3.4.5.6",
            "",
        ] {
            assert_eq!(format!("{tag}{rest}").parse::<Cursor>(), Err(Malformed));
        }
    }
}
