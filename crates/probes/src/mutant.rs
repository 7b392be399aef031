listed_enum! {
    /// A deliberate bug. The rules are numbered as in `ARCHITECTURE.md`.
    Mutant {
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
