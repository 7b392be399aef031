//! Files that Valkey has compressed as a whole.
//!
//! ```text
//! "VCS" | version | codec | reserved | kind of stream | one frame of LZ4 or Zstandard
//! ```

use lz4_flex::frame::FrameDecoder;
use ruzstd::decoding::StreamingDecoder;
use std::io::{self, Write};

const HEADER_BYTES: usize = 7;

pub fn is_compressed(file: &[u8]) -> bool {
    file.starts_with(b"VCS")
}

/// Writes the RDB file that it holds. That has no checksum of its own, so this checks the frame's.
pub fn decompress(file: &[u8], out: &mut impl Write) -> io::Result<()> {
    match file.get(HEADER_BYTES..).unwrap_or_default() {
        frame @ [0x04, 0x22, 0x4d, 0x18, ..] => {
            io::copy(&mut FrameDecoder::new(frame), out).map(drop)
        }
        frame @ [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            let mut stream = StreamingDecoder::new(frame).map_err(io::Error::other)?;
            io::copy(&mut stream, out)?;
            match stream.decoder.get_checksum_from_data() {
                sum @ Some(_) if sum != stream.decoder.get_calculated_checksum() => {
                    Err(io::Error::other("its checksum is wrong"))
                }
                _ => Ok(()),
            }
        }
        _ => Err(io::Error::other(
            "its compression is unknown: save it again with `rdbcompression yes`",
        )),
    }
}
