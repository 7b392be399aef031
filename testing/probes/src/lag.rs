//! Makes every look-up of a key slow on purpose, as if it had been priced far too low.

#[cfg(feature = "enabled")]
thread_local! {
    static LAG: std::cell::Cell<Option<fn()>> = const { std::cell::Cell::new(None) };
}

/// Runs what a test has set, if any has.
#[inline(always)]
pub fn lag() {
    #[cfg(feature = "enabled")]
    LAG.get().inspect(|lag| lag());
}

/// Chooses what [`lag`] runs on this thread.
#[cfg(feature = "enabled")]
pub fn set_lag(lag: Option<fn()>) {
    LAG.set(lag);
}
