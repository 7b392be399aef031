//! The memory behind one buffer.

use memmap2::{Advice, MmapMut, UncheckedAdvice};
use scatterback_protocol::pages::Pages;
use std::ops::{Deref, DerefMut, Range};

/// Below this, system calls and rounding to pages cost more than the heap does.
pub const MAPPED_BYTES_MIN: usize = 256 << 10;
pub const CACHE_LINE_BYTES: usize = 64;
const POPULATE_BYTES: usize = 32 << 10;

/// A large region is mapped by itself: its pages are taken when first touched, and really given
/// back.
pub enum Region {
    Heap(Vec<u8>),
    Mapped {
        map: MmapMut,
        /// All its pages were taken beforehand.
        is_populated: bool,
        /// It still has the pages that its buffer has given up. See [`super::page_pool`].
        lingers: bool,
    },
}

impl Region {
    pub fn new(bytes: usize) -> Region {
        if bytes < MAPPED_BYTES_MIN {
            return Region::Heap(vec![0; bytes]);
        }
        let map = MmapMut::map_anon(bytes).expect("the system has no memory left for the log");
        Region::Mapped {
            map,
            is_populated: false,
            lingers: false,
        }
    }

    /// Leaves it empty.
    pub fn take_pages(&mut self) -> Option<Pages> {
        match std::mem::replace(self, Region::Heap(Vec::new())) {
            Region::Heap(_) => None,
            Region::Mapped { map, .. } => Some(Pages(map)),
        }
    }

    /// The bytes to write next. Their pages are taken several at a time, which costs less than a
    /// fault for each.
    #[inline]
    pub fn fresh(&mut self, range: Range<usize>) -> &mut [u8] {
        let ahead = range.start.next_multiple_of(POPULATE_BYTES);
        if let Region::Mapped {
            map,
            is_populated: false,
            ..
        } = self
            && range.end > ahead
        {
            let end = range.end.next_multiple_of(POPULATE_BYTES).min(map.len());
            // Where the system cannot do this, the pages come by faults.
            drop(map.advise_range(Advice::PopulateWrite, ahead, end - ahead));
        }
        &mut self[range]
    }

    /// Pages that [`Self::fresh`] takes come zeroed, and so in the cache. Those of another thread
    /// do not.
    #[inline]
    pub fn prefetch_fresh(&self, range: Range<usize>) {
        if let Region::Mapped {
            map,
            is_populated: true,
            ..
        } = self
        {
            map.get(range)
                .unwrap_or_default()
                .chunks(64)
                .for_each(|line| prefetch(&line[0]));
        }
    }

    /// Gives back the pages that were taken beforehand, and lie beyond the first `used` bytes.
    pub fn trim(&mut self, used: usize) {
        if let Region::Mapped {
            is_populated: is_populated @ true,
            ..
        } = self
        {
            *is_populated = false;
            self.shrink(0..self.len(), 0..used);
        }
    }

    /// Gives back what lies in `held` but not in `keep`, as far as pages and the heap allow.
    #[allow(unsafe_code)]
    pub fn shrink(&mut self, held: Range<usize>, keep: Range<usize>) {
        match self {
            _ if keep.is_empty() => *self = Region::Heap(Vec::new()),
            Region::Heap(bytes) => {
                bytes.truncate(keep.end);
                bytes.shrink_to_fit();
            }
            Region::Mapped { map, .. } => {
                let page = rustix::param::page_size();
                let front = held.start / page * page..keep.start / page * page;
                let back = keep.end.next_multiple_of(page)..held.end;
                for pages in [front, back].into_iter().filter(|pages| !pages.is_empty()) {
                    // SAFETY: the pages turn to zeros, which is like writing to them, and we hold
                    // `&mut`.
                    let advice = unsafe {
                        map.unchecked_advise_range(
                            UncheckedAdvice::DontNeed,
                            pages.start,
                            pages.len(),
                        )
                    };
                    // It fails on locked memory, which then goes back when the whole region does.
                    drop(advice);
                }
            }
        }
    }
}

impl From<Pages> for Region {
    fn from(Pages(map): Pages) -> Region {
        Region::Mapped {
            map,
            is_populated: true,
            lingers: false,
        }
    }
}

impl Deref for Region {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Region::Heap(bytes) => bytes,
            Region::Mapped { map, .. } => map,
        }
    }
}

impl DerefMut for Region {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Region::Heap(bytes) => bytes,
            Region::Mapped { map, .. } => map,
        }
    }
}

/// Starts loading these cache lines of `bytes`, as far as there are any.
#[inline]
pub fn prefetch_lines(bytes: &[u8], lines: Range<usize>) {
    for line in lines {
        let Some(byte) = bytes.get(line * CACHE_LINE_BYTES) else {
            return;
        };
        prefetch(byte);
    }
}

/// Starts loading `item` into the cache.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch<T>(item: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing that a program can see, and every x86-64 has SSE.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(item.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = item;
}
