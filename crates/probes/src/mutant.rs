listed_enum! {
    /// A deliberate bug. The rules are numbered as in `ARCHITECTURE.md`.
    Mutant {
        /// A reply is sent before the entries that it wrote or shows are saved.
        ReplyBeforeSaved,
        /// A reply waits for its own writes, but not for the entries that it read.
        ReadShowsUnsaved,
        /// Rule 8: a request that was appended to a log that died is told that it had no effect.
        RefuseAfterAppend,
        /// Rule 13: a key is served during replay before it is final.
        ServeBeforeFinal,
        /// A key is shown as expired without a tombstone, so a slower clock can revive it.
        ExpiryWithoutWrite,
        /// A `WATCH` passes although its slot has been with another owner.
        WatchOutlivesTenure,
        /// `ONCE` runs a request again although it has a receipt.
        DuplicateRunsAgain,
        /// Receipts are dropped without raising the slot's horizon.
        ForgetWithoutHorizon,
        /// A tombstone is dropped while the log on disk still holds a value that it hides.
        TombstoneDroppedEarly,
        /// A tombstone is dropped while a recovery would still read its slot's sources.
        TombstoneDroppedWhileBorrowed,
        /// A write is confirmed once two backups hold it.
        OkAfterTwoBackups,
        /// A master answers reads although its lease has run out.
        ReadWithoutLease,
    }
}

#[cfg(feature = "enabled")]
thread_local! {
    static ACTIVE: std::cell::Cell<Option<Mutant>> = const { std::cell::Cell::new(None) };
}

impl Mutant {
    #[cfg(not(feature = "enabled"))]
    #[inline(always)]
    pub const fn is_on(self) -> bool {
        false
    }

    #[cfg(feature = "enabled")]
    pub fn is_on(self) -> bool {
        ACTIVE.get() == Some(self)
    }

    /// Chooses the bug for this thread.
    #[cfg(feature = "enabled")]
    pub fn activate(mutant: Option<Mutant>) {
        ACTIVE.set(mutant);
    }
}
