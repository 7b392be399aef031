//! A list of changes to the map, as it is sent.
//!
//! When a zone fails, one thread has to send thousands of changes to every survivor before their keys answer. So a long
//! list is compressed, once for all of them.

use super::MapChange;
use crate::FeatureLevel;
use crate::message::{MESSAGE_BYTES_MAX, decode, encode};
use bytes::Bytes;
use miniz_oxide::{deflate, inflate};

/// A shorter list costs less than the call that sends it.
const PLAIN_BYTES_MAX: usize = 8 << 10;
/// The first byte of a compressed list. It cannot begin anything in CBOR.
const DEFLATED: u8 = 0xff;
const EFFORT: u8 = 2;

pub fn pack<'a>(changes: impl IntoIterator<Item = &'a MapChange>, level: FeatureLevel) -> Bytes {
    let plain = encode(&Vec::from_iter(changes));
    if plain.len() <= PLAIN_BYTES_MAX || level < FeatureLevel::HEAVY_LOADS {
        return plain;
    }
    [&[DEFLATED][..], &deflate::compress_to_vec(&plain, EFFORT)]
        .concat()
        .into()
}

/// None if the bytes are malformed.
pub fn unpack(bytes: &[u8]) -> Option<Vec<MapChange>> {
    match bytes {
        [DEFLATED, rest @ ..] => {
            decode(&inflate::decompress_to_vec_with_limit(rest, MESSAGE_BYTES_MAX).ok()?).ok()
        }
        plain => decode(plain).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_is_compressed_only_for_builds_that_can_read_that() {
        let changes = Vec::from_iter((0..5000).map(|it| MapChange::ClockStep(Some(it))));
        let [old, new] = [FeatureLevel::SHORT_PATHS, FeatureLevel::HEAVY_LOADS];
        let (plain, packed) = (pack(&changes, old), pack(&changes, new));
        assert_eq!(plain, encode(&changes));
        assert!(packed.len() < plain.len() / 2);
        assert_eq!(unpack(&plain).as_ref(), Some(&changes));
        assert_eq!(unpack(&packed).as_ref(), Some(&changes));
        assert_eq!(unpack(&packed[..packed.len() / 2]), None);
    }
}
