//! The one gate before every append: whether the node takes such writes now. This crate's `clippy.toml` forbids any
//! other way to the log.
#![expect(clippy::disallowed_methods)]

use crate::host::{Host, Writes};
use crate::outcome::{OUT_OF_MEMORY, Outcome, Stop, refused, too_large};
use scatterback_log::{AppendError, Log, Write};
use scatterback_protocol::{Seq, Slot};

pub const OVER_QUOTA: Stop = refused(
    "OOM command not allowed: the prefix of a key has used up this node's share of its quota",
);

/// Leave to append in this run of a request.
#[derive(Clone, Copy)]
pub struct Pass(());

/// None if the writes have to wait for the backups.
#[inline]
pub fn enter(only_removes: bool, host: &dyn Host) -> Outcome<Option<Pass>> {
    match host.writes() {
        Writes::Open => Ok(Some(Pass(()))),
        Writes::OnlyRemovals(_) if only_removes => Ok(Some(Pass(()))),
        Writes::OnlyRemovals(why) | Writes::Refused(why) => {
            Err(Stop::Refused(format!("TRYAGAIN {why}").into()))
        }
        Writes::Backlogged => Ok(None),
    }
}

/// For the node's own small records, which need no free memory. None if it is not appended now, for any reason.
pub fn append_note(
    slot: Slot,
    writes: &[Write],
    frees_disk: bool,
    host: &mut dyn Host,
) -> Option<Seq> {
    enter(frees_disk, host).ok()??;
    host.log().append_removal(slot, writes).ok()
}

impl Pass {
    /// A request's last record, with the time at which its `ONCE` was first sent.
    #[inline]
    pub fn append(
        self,
        log: &mut Log,
        (slot, only_removes, sent_ms): (Slot, bool, Option<u64>),
        writes: &[Write],
    ) -> Result<Seq, AppendError> {
        match sent_ms {
            Some(sent_ms) if only_removes => log.append_removal_sent_at(slot, writes, sent_ms),
            Some(sent_ms) => log.append_sent_at(slot, writes, sent_ms),
            None if only_removes => log.append_removal(slot, writes),
            None => log.append(slot, writes),
        }
    }

    /// An earlier record of a commit. False if it has to wait for the cleaner.
    pub fn append_part(
        self,
        log: &mut Log,
        slot: Slot,
        writes: &[Write],
        only_removes: bool,
    ) -> Outcome<bool> {
        match log.append_part(slot, writes, only_removes) {
            Ok(_) => Ok(true),
            Err(AppendError::CleanerBehind) => Ok(false),
            Err(AppendError::OutOfMemory) => Err(OUT_OF_MEMORY),
            Err(AppendError::OverQuota) => Err(OVER_QUOTA),
            Err(AppendError::TooLarge) => Err(too_large(log.value_bytes_max())),
        }
    }
}
