//! The memory behind one buffer.

use memmap2::MmapMut;
use std::ops::{Deref, DerefMut};

/// Below this, system calls and rounding to pages cost more than the heap does.
const MAPPED_BYTES_MIN: usize = 256 << 10;

/// A large region is mapped by itself: its pages are taken when first touched, and really given back.
pub enum Region {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Region {
    pub fn new(bytes: usize) -> Region {
        if bytes < MAPPED_BYTES_MIN {
            return Region::Heap(vec![0; bytes]);
        }
        Region::Mapped(MmapMut::map_anon(bytes).expect("the system has no memory left for the log"))
    }
}

impl Deref for Region {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Region::Heap(bytes) => bytes,
            Region::Mapped(map) => map,
        }
    }
}

impl DerefMut for Region {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Region::Heap(bytes) => bytes,
            Region::Mapped(map) => map,
        }
    }
}

/// Starts loading `item` into the cache.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch<T>(item: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing that a program can see, and every x86-64 has SSE.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(item).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = item;
}
