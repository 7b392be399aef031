//! Checks only the part of a long string that is read.
//!
//! An entry has one checksum, so to trust one bit of it takes reading all. The first such read therefore
//! also notes a checksum for each block. Those are only a cache, and may be forgotten at any time.
//! They can show a part to be sound, but only the entry's own checksum can show it to be damaged.

use super::damage::Verify;
use scatterback_format::entry::{Encoded, Kind, date_bytes};
use scatterback_protocol::Seq;
use scatterback_protocol::checksum::checksum;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

const BLOCK_BYTES: usize = 1024;
/// A shorter entry is checked whole.
const ENTRY_BYTES_MIN: usize = 8 * BLOCK_BYTES;
/// The cache takes about this much at most, which covers up to 1 GB of strings.
const MEMORY_BYTES_MAX: usize = 4 << 20;
const OVERHEAD_BYTES: usize = 128;

/// An entry's number and its stored checksum. The cleaner's copy has another checksum, and so has an
/// entry whose number a woken master meets a second time.
type Identity = (Seq, Option<[u8; 4]>);

#[derive(Default)]
pub struct BlockSums(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    sums: BTreeMap<Identity, Box<[u32]>>,
    bytes: usize,
}

impl BlockSums {
    /// Stops the process if the entry is damaged, other than in its value outside `part`. Returns about how
    /// many bytes it has read.
    pub fn verify(&self, entry: Encoded, part: Range<usize>) -> usize {
        let bytes = entry.bytes();
        if bytes.len() < ENTRY_BYTES_MIN || entry.kind() != Kind::String {
            return entry.verified().len();
        }
        let cache = &mut *self.0.lock().expect("no thread panics");
        let identity = (entry.seq(), bytes.first_chunk().copied());
        let Some(sums) = cache.sums.get(&identity) else {
            let sums = Box::from_iter(bytes.chunks(BLOCK_BYTES).map(checksum));
            entry.verified();
            cache.bytes += OVERHEAD_BYTES + size_of_val::<[u32]>(&sums);
            while cache.bytes > MEMORY_BYTES_MAX
                && let Some((_, oldest)) = cache.sums.pop_first()
            {
                cache.bytes -= OVERHEAD_BYTES + size_of_val::<[u32]>(&oldest);
            }
            cache.sums.insert(identity, sums);
            return 2 * bytes.len();
        };
        let decoded = entry.decode();
        let end = bytes.len() - decoded.ties.encoded_bytes() - date_bytes(decoded.dates);
        let at = |offset: usize| end - decoded.value.len().saturating_sub(offset);
        let wanted = [0..at(0), at(part.start)..at(part.end), end..bytes.len()];
        let blocks_of = |it: Range<usize>| it.start / BLOCK_BYTES..it.end.div_ceil(BLOCK_BYTES);
        let blocks = wanted
            .into_iter()
            .filter(|it| !it.is_empty())
            .flat_map(blocks_of);
        let check = |&block: &usize| {
            if bytes.chunks(BLOCK_BYTES).nth(block).map(checksum) != sums.get(block).copied() {
                entry.verified();
            }
        };
        blocks.inspect(check).count() * BLOCK_BYTES
    }
}
