//! CRC-32C, the one checksum for entries, segments and files.

use crc_fast::{CrcAlgorithm::Crc32Iscsi, Digest};

#[inline]
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Given the checksum of some bytes, returns that of those bytes followed by `more`.
pub fn extend(checksum: u32, more: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(Crc32Iscsi, u64::from(!checksum));
    digest.update(more);
    digest.finalize() as u32
}

/// Which one bit of so many bytes changes their checksum by this `difference`, if any does. Bits are
/// counted from the lowest of the first byte.
pub fn flipped_bit(difference: u32, bytes: usize) -> Option<usize> {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let mut effect = 1;
    (0..bytes * 8).rev().find(|_| {
        effect = (effect >> 1) ^ ((effect & 1) * POLYNOMIAL);
        effect == difference
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checksum_can_be_computed_in_parts() {
        assert_eq!(checksum(b""), 0);
        assert_eq!(checksum(b"123456789"), 0xe306_9283);
        assert_eq!(extend(extend(0, b"1234"), b"56789"), 0xe306_9283);
    }
}
