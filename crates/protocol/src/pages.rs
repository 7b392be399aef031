//! Memory that a driver takes from the system on a machine's behalf.
//!
//! The first touch of each page costs about as much as all the rest of a replay. It needs nothing
//! of the machine's state, so another thread can do it.

use memmap2::{Advice, MmapMut};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGE_BYTES_MIN: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageOrder {
    pub bytes: usize,
    /// Huge pages are quicker to read from, but a virtual machine can be far slower to supply them.
    pub is_huge: bool,
}

/// Zeros that can be written over without a fault.
#[derive(Debug)]
pub struct Pages(pub MmapMut);

impl PageOrder {
    /// Takes milliseconds.
    pub fn fill(self) -> Pages {
        let mut map =
            MmapMut::map_anon(self.bytes).expect("the system has no memory left for the log");
        if self.is_huge {
            // Where the system has none, the pages are small.
            drop(map.advise(Advice::HugePage));
        }
        // One call could take them all, but the other threads could map and unmap nothing
        // meanwhile.
        map.iter_mut()
            .step_by(PAGE_BYTES_MIN)
            .for_each(|byte| *byte = 0);
        // Or the kernel would make huge pages whole again after part of them had been given back.
        drop(map.advise(Advice::NoHugePage));
        Pages(map)
    }
}
