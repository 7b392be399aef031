//! Lets the simulator spare its nodes the scars of slots that no client uses.
//!
//! A lost head leaves a scar in each slot of its log. That is little beside the 32 MiB of the smallest real node,
//! but more than all the memory of a simulated one.

#[cfg(feature = "enabled")]
thread_local! {
    static USED: std::cell::RefCell<Option<std::collections::BTreeSet<usize>>> =
        const { std::cell::RefCell::new(None) };
}

#[inline(always)]
pub fn is_slot_unused(_slot: usize) -> bool {
    #[cfg(feature = "enabled")]
    return USED.with_borrow(|used| used.as_ref().is_some_and(|it| !it.contains(&_slot)));
    #[cfg(not(feature = "enabled"))]
    false
}

/// Names the slots that are used on this thread. None means all.
#[cfg(feature = "enabled")]
pub fn set_used_slots(slots: Option<std::collections::BTreeSet<usize>>) {
    USED.set(slots);
}
