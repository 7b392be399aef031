//! The columns that say what a write command does to its keys.

use scatterback_resp::words::{Args, Keyword};

/// What a write command does to its keys. Most count even if they have changed nothing, since an older write could
/// still bring about what they were to end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// It writes none, or it is a script, whose commands speak for themselves.
    Nothing,
    /// It only adds to what is there.
    Adds,
    /// It sets or removes the fields or members that it names.
    Sets(Fields),
    /// It adds to their values, or leaves alone those that are there.
    Counts(Fields),
    /// It replaces each key that it writes. A condition may keep it from writing.
    Replaces,
    Deletes,
    /// It replaces its destination, even by nothing, and only reads the other keys.
    Stores,
    /// It sets a lifetime, which deletes the key if it is over.
    Expires,
    /// As `Changes`, but only where it writes, as a pop that finds something. It only adds to a destination.
    Takes,
    /// As `Changes` if an argument says `SET` or `INCRBY`. Otherwise it only reads.
    MaySet,
    /// Anything else.
    Changes,
}

/// Where a command's fields or members are named.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fields {
    /// By this argument alone.
    At(usize),
    /// By this argument, and then by one in each so many.
    From(usize, usize),
    /// By the last in each group of so many arguments. The groups follow the key and any options.
    AfterOptions(usize),
    /// By the first in each group of so many. They follow `FIELDS` and a number.
    AfterCount(usize),
}

impl Fields {
    /// Also says whether an option makes it add to them, or leave those alone that are there.
    pub fn of<'a>(self, args: Args<'a>) -> (impl Iterator<Item = &'a [u8]>, bool) {
        let is_among = |word: &[u8], all: &[&str]| all.contains(&Keyword::new(word).as_str());
        let mut is_gentle = false;
        let (first, stride) = match self {
            Fields::At(at) => (at, usize::MAX),
            Fields::From(first, stride) => (first, stride),
            Fields::AfterOptions(stride) => {
                let all = ["nx", "xx", "gt", "lt", "ch", "incr"];
                let options = args[2..].iter().take_while(|it| is_among(it, &all));
                is_gentle = options.clone().any(|it| is_among(it, &["nx", "incr"]));
                (1 + options.count() + stride, stride)
            }
            Fields::AfterCount(stride) => {
                let options = args[2..].iter().take_while(|it| !is_among(it, &["fields"]));
                (4 + options.count(), stride)
            }
        };
        (args.iter().copied().skip(first).step_by(stride), is_gentle)
    }
}

impl Effect {
    /// Whether all that its keys had may go.
    pub fn discards(self) -> bool {
        matches!(self, Effect::Replaces | Effect::Deletes | Effect::Stores)
    }
}
