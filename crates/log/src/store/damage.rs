//! What the log does when it finds an entry damaged in memory: it stops the process.
//!
//! The entry's three replicas on disk are still good, so an ordinary recovery brings the right
//! value back. Going on would not be safe. A damaged length or key also spoils the log's accounts
//! and every walk through that buffer, and memory that has failed once is likely to fail again. See
//! `journal/damaged-memory.md`.
//!
//! An entry's checksum is therefore checked before anything is done that depends on its bytes:
//! before it is read, exported to another master, sent to the head's backups, or judged by the
//! cleaner. A request cannot cause such a stop, and a recovery master does not inherit it, because
//! replay checks each entry before it enters the log.

use scatterback_format::entry::Encoded;

const MESSAGE: &str = "a log entry is damaged in this process's memory. The node stops, so that \
    its keys are recovered from their replicas. Test this machine's memory before using it again";

/// Panics, which ends a real node at once, before any reply or message of this turn can leave.
#[cold]
pub(crate) fn stop() -> ! {
    panic!("{MESSAGE}")
}

pub(crate) trait Verify {
    /// For an entry in the log's own memory. Stops the process if it is damaged.
    fn verified(self) -> Self;
}

impl Verify for Encoded<'_> {
    #[inline]
    fn verified(self) -> Self {
        if self.is_sound() { self } else { stop() }
    }
}

/// Stops the process if any of these entries is damaged.
pub(crate) fn verify_all(mut entries: &[u8]) {
    while !entries.is_empty() {
        let entry = Encoded::checked(entries).unwrap_or_else(|_| stop());
        entries = &entries[entry.len()..];
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    /// Demands that `action` stops the process for the damage to this bit.
    pub fn assert_stops(bit: usize, action: impl FnOnce()) {
        let panic =
            catch_unwind(AssertUnwindSafe(action)).expect_err(&format!("bit {bit} went unnoticed"));
        let message = panic.downcast_ref::<String>().expect("a message");
        assert!(message.contains("is damaged in"), "bit {bit}: {message}");
    }
}
