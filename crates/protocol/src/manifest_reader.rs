//! Decoding a [`Manifest`] a few segments at a time. All of a large one would take many milliseconds.

use crate::message::{Malformed, decode};
use crate::takeover::{LocatedSegment, Manifest};
use bytes::Bytes;
use minicbor::Decoder;

/// In CBOR.
const EMPTY_ARRAY: u8 = 0x80;

pub struct ManifestReader {
    encoded: Bytes,
    /// Where the list of segments begins, and where its next one does.
    start: usize,
    position: usize,
    left: u64,
    segments: Vec<LocatedSegment>,
}

impl ManifestReader {
    pub fn new(encoded: Bytes) -> Result<ManifestReader, Malformed> {
        // The segments are the second field.
        let mut decoder = Decoder::new(&encoded);
        decoder.array()?;
        decoder.skip()?;
        let start = decoder.position();
        let unsized_list = || minicbor::decode::Error::message("a list without a length");
        let left = decoder.array()?.ok_or_else(unsized_list)?;
        Ok(ManifestReader {
            start,
            position: decoder.position(),
            left,
            segments: Vec::new(),
            encoded,
        })
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Decodes up to so many segments. Returns the manifest if those were the last.
    pub fn read(&mut self, count: u64) -> Result<Option<Manifest>, Malformed> {
        let mut decoder = Decoder::new(&self.encoded);
        decoder.set_position(self.position);
        for _ in 0..self.left.min(count) {
            self.segments.push(decoder.decode()?);
        }
        (self.position, self.left) = (decoder.position(), self.left.saturating_sub(count));
        if self.left > 0 {
            return Ok(None);
        }
        let (before, after) = (&self.encoded[..self.start], &self.encoded[self.position..]);
        let mut manifest: Manifest = decode(&[before, &[EMPTY_ARRAY], after].concat())?;
        manifest.segments = std::mem::take(&mut self.segments);
        Ok(Some(manifest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SegmentId;
    use crate::message::encode;
    use crate::segment::SegmentInfo;

    fn manifest(segments: u64) -> Manifest {
        let located = |id| LocatedSegment {
            info: SegmentInfo {
                id: SegmentId(id),
                ..SegmentInfo::default()
            },
            holders: vec![0, id as u32],
            keeper: None,
        };
        Manifest {
            backups: vec![([127, 0, 0, 1], 7).into()],
            segments: (0..segments).map(located).collect(),
            scarred: vec![SegmentId(3)],
            ..Manifest::default()
        }
    }

    #[test]
    fn it_reads_the_same_in_any_number_of_steps() {
        for (segments, steps) in [(0, 1), (10, 1), (11, 2), (300, 30)] {
            let mut reader = ManifestReader::new(encode(&manifest(segments))).unwrap();
            (1..steps).for_each(|_| assert_eq!(reader.read(10).unwrap(), None));
            assert_eq!(reader.read(10).unwrap(), Some(manifest(segments)));
        }
    }

    #[test]
    fn one_that_is_cut_short_is_an_error() {
        let encoded = encode(&manifest(5));
        for length in 0..encoded.len() {
            let reader = ManifestReader::new(encoded.slice(..length));
            assert!(reader.and_then(|mut it| it.read(10)).is_err(), "{length}");
        }
    }
}
