//! The columns that say what a command does.

/// What a write command means to do to its keys. Most count even if they have changed nothing, since an older write
/// could still bring about what they were to end. What it really changes counts as well, whatever this says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    /// It writes none, or it is a script, whose commands speak for themselves.
    Nothing,
    /// It only adds to what is there.
    Adds,
    /// It sets or removes the fields or members that it looks up.
    Sets,
    /// It adds to their values.
    Counts,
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

/// How a write can take elements out of a list, a sorted set or a stream, other than by replacing its key or by
/// waiting for them (rule: waiters-come-before-removals).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Removes {
    /// Its client gets them, or they are a stream's.
    Consumes,
    /// The same if it says `MAXLEN` or `MINID`.
    IfTrimming,
    Discards,
    /// The same unless its lifetime is positive.
    UnlessPositive,
}

/// Where a blocking command takes, or where the push that would serve it adds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Left,
    Right,
    /// The argument after its keys says which of the two.
    AfterKeys,
    Stream,
    Scores,
}

/// The argument, counted from the key, that names the item of a collection which is worth prefetching.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Item {
    Second,
    Last,
    RankOfSecond,
    RankOfLast,
    /// As `RankOfLast`, and the second is its new score.
    Scored,
}

/// What the first argument of a command that runs a script is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Script {
    Text,
    Digest,
    Function,
}

/// What it means to run a command twice, or late, if no key tells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Does {
    /// No harm.
    Asks,
    Acts,
    /// It could undo a later change of a setting or of code.
    Configures,
}

/// Each with the subcommands that do it, or with none if all do.
pub type Doings = &'static [(Does, &'static [&'static str])];

#[derive(Clone, Copy)]
pub enum Trait {
    /// It writes one key quickly, and sets no lifetime.
    Plain,
    /// Its result does not depend on the strings that its keys hold.
    Blind,
    /// It copies or moves what its other keys have into its first key.
    IntoFirst,
    IntoLast,
    /// Its patterns can form keys that it does not name.
    Sorts,
    /// A script that has no slot yet gets the same reply in each attempt.
    Constant,
    /// It is about all keys, which a node takes to mean all of its own.
    OnAllKeys,
    LogsIn,
    /// A proxy does not pass it on.
    Internal,
}

impl Effect {
    /// Whether all that its keys had may go.
    pub fn discards(self) -> bool {
        matches!(self, Effect::Replaces | Effect::Deletes | Effect::Stores)
    }
}
