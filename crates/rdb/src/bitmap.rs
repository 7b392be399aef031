//! Redis's Roaring bitmaps, which become the strings that have the same bits.

use crate::{Blob, Error, Reader};
use roaring::RoaringTreemap;

/// The string's length comes first, and then its set bits in Roaring's portable format for 64 bits.
pub(crate) fn read<'v>(reader: &mut Reader<'v, '_>) -> Result<Blob<'v>, Error> {
    /// That of a string in Redis.
    const BYTES_MAX: u64 = 512 << 20;
    let (length, encoded) = (reader.length()?, reader.string()?);
    if length > BYTES_MAX {
        return Err(Error::Odd("bitmaps of over 2^32 bits"));
    }
    reader.spend(length as usize + 8 * encoded.len())?;
    let mut rest = &*encoded;
    let bits = RoaringTreemap::deserialize_from(&mut rest).ok();
    let bits = bits.filter(|_| rest.is_empty()).ok_or(Error::Malformed)?;
    reader.spend(bits.len() as usize)?;
    let mut bytes = vec![0; length as usize];
    for bit in bits {
        *bytes.get_mut(bit as usize / 8).ok_or(Error::Malformed)? |= 0x80 >> (bit % 8);
    }
    Ok(bytes.into())
}
