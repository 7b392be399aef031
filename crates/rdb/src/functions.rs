//! The payloads of `FUNCTION DUMP`. Each has the records of a file's libraries, and ends as that of a value does.

use crate::file::opcode;
use crate::{Blob, Error, Reader, Writer, open_payload, seal_payload};

/// The first version that has functions.
const VERSION: u16 = 10;

/// These libraries, as a file has them.
pub fn records<'c>(codes: impl IntoIterator<Item = &'c [u8]>) -> Vec<u8> {
    let mut out = Vec::new();
    for code in codes {
        out.push(opcode::FUNCTION);
        Writer(&mut out).string(code);
    }
    out
}

pub fn dump<'c>(codes: impl IntoIterator<Item = &'c [u8]>) -> Vec<u8> {
    seal_payload(records(codes), VERSION)
}

/// The code of each library. What that costs is taken from the [budget](Reader::new).
pub fn restore<'v>(payload: &'v [u8], budget: &mut usize) -> Result<Vec<Blob<'v>>, Error> {
    let (mut reader, mut codes) = (Reader::new(open_payload(payload)?.0, budget), Vec::new());
    while !reader.rest().is_empty() {
        match reader.byte()? {
            opcode::FUNCTION => codes.push(reader.string()?),
            _ => return Err(Error::Malformed),
        }
    }
    Ok(codes)
}
