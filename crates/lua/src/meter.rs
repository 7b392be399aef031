//! Counts a script's work and memory.
//!
//! The unit of work is the one that the client port uses: copying one byte, or about half a
//! nanosecond. `examples/costs.rs` shows how closely the prices follow real time.

use scatterback_cost::Deadline;

/// What a compilation may allocate, and a run that is not given another limit.
pub const MEMORY_BYTES_MAX: usize = 32 << 20;
/// Positions in the heap have 32 bits.
const HEAP_BYTES_MAX: usize = 3 << 30;

/// The price of one instruction, or of one round of a simple loop in a library function.
pub const STEP: usize = 8;
/// The price of a call to the allocator, with the later call that frees the memory.
pub const ALLOCATION: usize = 128;
/// The price of filling a byte of new memory, which the kernel may first have to provide.
const NEW_BYTE: usize = 2;
/// The deadline is looked at after this much work, which should take some microseconds.
const UNCHECKED_WORK: usize = 8192;

/// Why a script was ended from outside. No script can catch this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// It has been charged too much, or its deadline has passed.
    TooMuchWork,
    TooMuchMemory,
    /// The server wants the script to end, and knows why.
    ByServer,
}

#[derive(Default)]
pub struct Meter {
    work: usize,
    work_max: usize,
    deadline: Deadline,
    /// Up to this much work, neither limit needs a look.
    checked_work: usize,
    bytes_max: usize,
    bytes_left: usize,
    /// When fewer are left, it is time to collect the garbage.
    collect_below: usize,
}

impl Meter {
    pub fn new(work_max: usize, deadline: Deadline) -> Meter {
        Meter {
            work_max,
            deadline,
            checked_work: work_max.min(UNCHECKED_WORK),
            bytes_max: MEMORY_BYTES_MAX,
            bytes_left: MEMORY_BYTES_MAX,
            collect_below: 0,
            work: 0,
        }
    }

    pub fn with_memory(self, bytes: usize) -> Meter {
        let bytes = bytes.min(HEAP_BYTES_MAX);
        Meter {
            bytes_max: bytes,
            bytes_left: bytes,
            collect_below: bytes.saturating_sub(MEMORY_BYTES_MAX),
            ..self
        }
    }

    #[inline]
    pub fn is_collection_due(&self) -> bool {
        self.bytes_left < self.collect_below
    }

    /// The next comes when the heap has grown by half, and by as much as a short script may have.
    pub fn note_collection(&mut self, freed_bytes: usize) {
        self.bytes_left = self.bytes_max.min(self.bytes_left + freed_bytes);
        let growth = MEMORY_BYTES_MAX.max((self.bytes_max - self.bytes_left) / 2);
        self.collect_below = self.bytes_left.saturating_sub(growth);
    }

    pub fn work(&self) -> usize {
        self.work
    }

    /// Pays for work before it is done.
    #[inline]
    pub fn charge(&mut self, work: usize) -> Result<(), Halt> {
        self.note(work);
        if self.work > self.checked_work {
            return self.check();
        }
        Ok(())
    }

    #[cold]
    fn check(&mut self) -> Result<(), Halt> {
        if self.work > self.work_max || self.deadline.has_passed() {
            return Err(Halt::TooMuchWork);
        }
        self.checked_work = self.work_max.min(self.work.saturating_add(UNCHECKED_WORK));
        Ok(())
    }

    /// Counts a little work that is already done. The next charge checks the limit.
    #[inline]
    pub fn note(&mut self, work: usize) {
        self.work = self.work.saturating_add(work);
    }

    /// Pays for memory before it is allocated.
    #[inline]
    pub fn allocate(&mut self, bytes: usize) -> Result<(), Halt> {
        self.check_room(bytes)?;
        self.bytes_left -= bytes;
        self.charge(bytes * NEW_BYTE)
    }

    /// Checks the size of a temporary buffer.
    #[inline]
    pub fn check_room(&self, bytes: usize) -> Result<(), Halt> {
        if bytes > self.bytes_left {
            return Err(Halt::TooMuchMemory);
        }
        Ok(())
    }

    /// Adds to a temporary buffer.
    pub fn append(&mut self, buffer: &mut Vec<u8>, bytes: &[u8]) -> Result<(), Halt> {
        self.check_room(buffer.len() + bytes.len())?;
        self.charge(2 * STEP + bytes.len() * NEW_BYTE)?;
        buffer.extend_from_slice(bytes);
        Ok(())
    }
}
