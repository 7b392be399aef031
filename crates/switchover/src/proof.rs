//! Whether a server of the source has stopped where the copy ends (rule: a-switch-is-proven).

use scatterback_resp::slot::Slot;

/// What a server says of itself over one connection, once all fences have been raised.
#[derive(Clone, Debug, Default)]
pub struct Look {
    pub is_fenced: bool,
    pub is_master: bool,
    pub is_failing_over: bool,
    pub is_migrating: bool,
    /// Those of the followed slots that it serves. A lone master has all.
    pub slots: Vec<Slot>,
    /// Its replication id, and how far that stream has come.
    pub history: String,
    pub offset: u64,
}

/// What the copy has of one master.
#[derive(Clone, Copy, Debug)]
pub struct Copied<'c> {
    pub slots: &'c [Slot],
    pub history: &'c str,
    pub offset: u64,
}

/// Each goes after the server's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("does not refuse writes")]
    Open,
    #[error("is failing over")]
    FailingOver,
    #[error("is migrating a slot. Run the same command when that has ended")]
    Migrating,
    #[error(
        "is a replica, so its writes cannot be stopped. Run `scatterback follow` with its master as --from"
    )]
    Replica,
    #[error(
        "has become a master, and is not being followed. If it is no longer part of the source, restart `scatterback follow`"
    )]
    Unfollowed,
    #[error("has other slots or another history than the copy")]
    Changed,
    #[error("has writes that the copy lacks")]
    Ahead,
}

impl Look {
    /// What can be said before the fences go up. `is_followed` is false for a server that could only replace a master.
    pub fn is_fit(&self, is_followed: bool) -> Result<(), Objection> {
        match () {
            _ if self.is_failing_over => Err(Objection::FailingOver),
            _ if self.is_migrating => Err(Objection::Migrating),
            _ if is_followed && !self.is_master => Err(Objection::Replica),
            _ if !is_followed && !self.slots.is_empty() => Err(Objection::Unfollowed),
            _ => Ok(()),
        }
    }

    pub fn proves(&self, copied: Option<Copied>) -> Result<(), Objection> {
        self.is_fit(copied.is_some())?;
        match copied {
            _ if !self.is_fenced => Err(Objection::Open),
            Some(it) if it.slots != self.slots || it.history != self.history => {
                Err(Objection::Changed)
            }
            Some(it) if it.offset < self.offset => Err(Objection::Ahead),
            _ => Ok(()),
        }
    }
}
