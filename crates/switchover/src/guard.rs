//! Whether a master's snapshot may replace what the copy has (rule: no-guess-deletes-the-copy).

/// Where a master keeps some of its slots and gains others, an application may have deleted so many keys of those
/// while they were not being followed.
const FEW_KEYS: u64 = 100;

/// About the slots that are not known to have come from the master's present history.
#[derive(Clone, Copy, Debug)]
pub struct Replacement {
    /// How many keys the copy has in them, and the snapshot.
    pub kept: u64,
    pub offered: u64,
    /// They are all of the master's slots, and no other master has the rest of what they came from.
    pub is_all: bool,
    /// They are known to have come from another address, and from no history that this one goes on from.
    pub is_stranger: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Risk {
    #[error("the cluster has a copy of another source. With --replace, that is deleted")]
    Stranger,
    #[error(
        "it has begun anew with {offered} keys, and the cluster may have the only copy of its {kept} earlier ones. \
        Run again with --promote to keep those, or with --replace to delete them"
    )]
    OnlyCopy { kept: u64, offered: u64 },
}

impl Replacement {
    pub fn judge(self) -> Result<(), Risk> {
        let Replacement { kept, offered, .. } = self;
        if kept > 0 && self.is_stranger {
            Err(Risk::Stranger)
        } else if 2 * offered < kept && (self.is_all || kept - offered > FEW_KEYS) {
            Err(Risk::OnlyCopy { kept, offered })
        } else {
            Ok(())
        }
    }
}
