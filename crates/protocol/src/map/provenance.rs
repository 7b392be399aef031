//! Since when a member has run on its present machine and disk (rule: copies-are-not-originals).
//!
//! A name, an address and a folder's files can all be given to a second machine, beside which the first
//! still runs. And a disk that was replaced can come back, knowing nothing of what its successor saw.

use super::Member;
use crate::LogId;
use minicbor::{Decode, Encode};

/// Checksums of what a node finds at each start, and a copy of its files would not bring along.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Stamp {
    /// Its folder's place on its disk, and that disk's serial number.
    #[n(0)]
    pub folder: u32,
    #[n(1)]
    pub machine: u32,
    /// The machine shows nothing that outlasts a reboot, so `machine` stands for this start of its kernel.
    #[n(2)]
    pub is_of_one_boot: bool,
}

/// Each field names an incarnation, or is None if no such thing is known to have happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Provenance {
    /// The first that used the present disk, which is known by that.
    #[n(0)]
    pub disk: Option<LogId>,
    /// The first that had the present stamp, after another. Those before it may still be running.
    #[n(1)]
    pub moved_as: Option<LogId>,
    /// The one that brought the present disk back, after another disk had been used under this name.
    #[n(2)]
    pub returned_as: Option<LogId>,
    /// The last that came with files which had surely been copied, carried over or put back.
    #[n(3)]
    pub changed_as: Option<LogId>,
}

impl Stamp {
    fn surely_differs_from(self, other: Stamp) -> bool {
        self.folder != other.folder
            || self.machine != other.machine && !self.is_of_one_boot && !other.is_of_one_boot
    }
}

impl Provenance {
    /// That of incarnation `log`, which follows `earlier`. `disk` is None if its own is empty. A node of
    /// release 0.5.0 has no stamp, and is taken not to have moved.
    pub fn after(
        earlier: Option<&Member>,
        log: LogId,
        stamp: Option<Stamp>,
        disk: Option<LogId>,
    ) -> Provenance {
        let known = earlier.map(|it| it.provenance).unwrap_or_default();
        let stamps = earlier.and_then(|it| it.profile.stamp).zip(stamp);
        let has_moved = stamps.is_some_and(|(old, new)| old != new);
        let has_returned = known.disk.is_some_and(|it| Some(it) != disk);
        let has_changed = stamps.is_some_and(|(old, new)| old.surely_differs_from(new));
        let since = |is_new: bool, before: Option<LogId>| is_new.then_some(log).or(before);
        Provenance {
            disk: disk.or(Some(log)),
            moved_as: since(has_moved, known.moved_as),
            returned_as: disk.and(since(has_returned, known.returned_as)),
            changed_as: disk.and(since(has_returned || has_changed, known.changed_as)),
        }
    }
}
