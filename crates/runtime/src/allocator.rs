//! The system's allocator, with a count for each thread. That shows what a job takes, whichever code
//! allocates it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static BYTES: Cell<isize> = const { Cell::new(0) };
}

/// A program makes this its `#[global_allocator]`.
pub struct Counting;

/// What the calling thread has allocated, less what it has freed.
pub fn allocated_bytes() -> usize {
    BYTES.get().max(0) as usize
}

#[inline]
fn count(added: usize, freed: usize) {
    BYTES.set(BYTES.get().wrapping_add(added.wrapping_sub(freed) as isize));
}

#[expect(unsafe_code)]
// SAFETY: each call is passed on unchanged, and counting neither allocates nor panics.
unsafe impl GlobalAlloc for Counting {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        // SAFETY: the caller has promised the same.
        unsafe { System.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        // SAFETY: the caller has promised the same.
        unsafe { System.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(bytes, layout.size());
        // SAFETY: the caller has promised the same.
        unsafe { System.realloc(block, layout, bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(0, layout.size());
        // SAFETY: the caller has promised the same.
        unsafe { System.dealloc(block, layout) }
    }
}
