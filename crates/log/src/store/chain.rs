//! What the disk holds of a value that has been patched (rule: patches-keep-their-base).
//!
//! Memory always has a key's whole value. If the disk has it only as a *chain*, which is a whole entry
//! and the patches since, the entry in memory is a *composite*. Composites lie in buffers of their own, which
//! have no replicas. Each is followed by the list of the buffers whose replicas hold its chain:
//!
//! ```text
//! | entry | buffers: 1 | patches: 1 | their bytes: 2 | parity: 1 | each buffer's handle: 4, the whole entry's first |
//! ```
//!
//! The composite *pins* those buffers. One of them may leave the disk only after a merge has *folded* its
//! composites, by moving them to a buffer that gets replicas.

use super::{Handle, KeyHash, damage};
use scatterback_format::patch::CHAIN_MAX;
use scatterback_protocol::Slot;

const COUNTS_BYTES: usize = 5;
const HANDLE_BYTES: usize = 4;

#[derive(Clone, Copy)]
pub struct Chain {
    handles: [u32; CHAIN_MAX + 1],
    buffers: u8,
    patches: u8,
    patch_bytes: u16,
}

/// What one buffer knows of the composites that pin it.
#[derive(Default)]
pub struct Pins {
    /// What folding them would write.
    pub bytes: usize,
    /// The same for those whose whole entries it has, less the patches that would become garbage.
    pub net_bytes: usize,
    /// Their keys, and those of others that have gone since. The hash is in bytes to spare padding.
    keys: Vec<(Slot, [u8; 4])>,
}

impl Chain {
    /// That of a whole entry in this buffer.
    pub fn new(base: Handle) -> Chain {
        Chain {
            handles: [base.0 as u32; CHAIN_MAX + 1],
            buffers: 1,
            patches: 0,
            patch_bytes: 0,
        }
    }

    /// The length of the list with which `bytes` begins.
    #[inline]
    pub fn length_at(bytes: &[u8]) -> usize {
        COUNTS_BYTES + usize::from(bytes[0]) * HANDLE_BYTES
    }

    /// Stops the process if a bit has flipped, here or in the length of the entry. Either could unpin a
    /// buffer that is needed.
    pub fn decode(bytes: &[u8], entry_bytes: usize) -> Chain {
        if (bytes.get(..Chain::length_at(bytes))).is_none_or(|it| parity(it, entry_bytes) != 0) {
            damage::stop();
        }
        let mut handles = [0; CHAIN_MAX + 1];
        let stored = bytes[COUNTS_BYTES..Chain::length_at(bytes)].as_chunks().0;
        (handles.iter_mut().zip(stored)).for_each(|(it, &stored)| *it = u32::from_le_bytes(stored));
        Chain {
            handles,
            buffers: bytes[0],
            patches: bytes[1],
            patch_bytes: u16::from_le_bytes([bytes[2], bytes[3]]),
        }
    }

    pub fn encoded_bytes(&self) -> usize {
        Chain::length_at(&[self.buffers])
    }

    pub fn encode(&self, out: &mut [u8], entry_bytes: usize) {
        let [low, high] = self.patch_bytes.to_le_bytes();
        out[..COUNTS_BYTES].copy_from_slice(&[self.buffers, self.patches, low, high, 0]);
        let stored = out[COUNTS_BYTES..].as_chunks_mut().0.iter_mut();
        (stored.zip(self.handles)).for_each(|(stored, it)| *stored = it.to_le_bytes());
        out[COUNTS_BYTES - 1] = parity(out, entry_bytes);
    }

    /// The first has the whole entry.
    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        let handles = self.handles[..self.buffers.into()].iter();
        handles.map(|&it| Handle(it as usize))
    }

    pub fn patch_bytes(&self) -> usize {
        self.patch_bytes.into()
    }

    /// The most that another patch may take, in place of an entry of this size. A patch that saves less
    /// is not worth a further read in a recovery. See `journal/patches.md`. Each has dates too, which do not count.
    pub fn room(&self, entry_bytes: usize, date_bytes: usize) -> usize {
        let entry_bytes = entry_bytes - date_bytes;
        let left = (entry_bytes / 2 + (usize::from(self.patches) + 1) * date_bytes)
            .min(u16::MAX.into())
            .saturating_sub(self.patch_bytes());
        usize::from(usize::from(self.patches) < CHAIN_MAX) * left.min(entry_bytes / 4 + date_bytes)
    }

    /// Adds a patch for which there is room. Returns whether it is the first in that buffer.
    pub fn extend(&mut self, buffer: Handle, bytes: usize) -> bool {
        (self.patches, self.patch_bytes) = (self.patches + 1, self.patch_bytes + bytes as u16);
        let is_first = self.handles().all(|it| it != buffer);
        if is_first {
            self.handles[usize::from(self.buffers)] = buffer.0 as u32;
            self.buffers += 1;
        }
        is_first
    }
}

impl Pins {
    /// The keys that may have a composite which pins the buffer.
    pub fn key(&self, at: usize) -> Option<KeyHash> {
        let &(slot, hash) = self.keys.get(at)?;
        let hash = u32::from_le_bytes(hash);
        Some(KeyHash { slot, hash })
    }

    pub fn memory_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<(Slot, [u8; 4])>()
    }

    /// Returns how much memory that took.
    pub(super) fn add_key(&mut self, key: KeyHash) -> usize {
        let before = self.memory_bytes();
        if self.keys.len() == self.keys.capacity() {
            self.keys.reserve_exact(self.keys.len() / 4 + 4);
        }
        self.keys.push((key.slot, key.hash.to_le_bytes()));
        self.memory_bytes() - before
    }

    /// Forgets the keys if nothing pins the buffer any more. Returns how much memory that freed.
    pub(super) fn tidy(&mut self) -> usize {
        match self.bytes {
            0 => std::mem::take(self).memory_bytes(),
            _ => 0,
        }
    }
}

fn parity(bytes: &[u8], entry_bytes: usize) -> u8 {
    let (words, rest) = bytes.as_chunks();
    let first = (rest.iter()).fold(entry_bytes as u64, |all, &it| all ^ u64::from(it));
    let all = (words.iter()).fold(first, |all, &it| all ^ u64::from(u32::from_le_bytes(it)));
    [32, 16, 8].into_iter().fold(all, |all, it| all ^ all >> it) as u8
}
