//! Values that can be recognised anywhere: in a reply, and on a disk.

use crate::failure::Promise;
use scatterback_protocol::COPIES;
use std::ops::Range;

#[derive(Default)]
pub struct Values {
    issued: Vec<Issued>,
    /// Values are made alike only in their lengths.
    pub edits_change_all: bool,
}

struct Issued {
    length: usize,
    filler: u8,
    /// A bit for each machine that has held it as firmly as the cluster's durability demands.
    holders: u32,
}

/// A value starts with its number, as in `<00002a>`.
const LABEL_BYTES: usize = 8;
/// A value of this length has its label three times. A patch may cut the first and the last.
pub const PATCHED_BYTES_MIN: usize = 3 * LABEL_BYTES;

impl Values {
    pub fn issue(&mut self, length: usize) -> i64 {
        self.issued.push(Issued {
            length: length.max(LABEL_BYTES),
            filler: b'a' + (self.issued.len() % 26) as u8,
            holders: 0,
        });
        self.issued.len() as i64 - 1
    }

    /// Makes a value that nobody has sent differ from all such others only in its labels and its length.
    pub fn make_alike(&mut self, number: i64, length: usize) {
        let issued = &mut self.issued[number as usize];
        issued.length = length.max(PATCHED_BYTES_MIN);
        if !self.edits_change_all {
            issued.filler = b'=';
        }
    }

    pub fn bytes(&self, number: i64) -> Vec<u8> {
        let mut bytes = format!("<{number:06x}>").repeat(3).into_bytes();
        bytes.resize(
            self.issued[number as usize].length,
            self.issued[number as usize].filler,
        );
        bytes
    }

    pub fn number(&self, bytes: &[u8]) -> i64 {
        let number = self
            .label(bytes)
            .map(|number| number as i64)
            .filter(|&number| self.bytes(number) == bytes);
        number.unwrap_or_else(|| {
            Promise::RightAnswers.fail(format!("nobody wrote {}", bytes.escape_ascii()))
        })
    }

    pub fn note_held(&mut self, machine: usize, file: &[u8], new: Range<usize>) {
        let bytes = &file[new.start.saturating_sub(LABEL_BYTES)..new.end];
        for start in memchr::memchr_iter(b'<', bytes) {
            if let Some(number) = self.label(&bytes[start..]) {
                self.issued[number].holders |= 1 << machine;
            }
        }
    }

    pub fn check_saved(&self, number: i64, master_machine: usize) {
        let holders = self.issued[number as usize].holders & !(1 << master_machine);
        if (holders.count_ones() as usize) < COPIES {
            Promise::ThreeCopies.fail(format!(
                "value {number} got its OK with copies on machines {holders:#b}"
            ));
        }
    }

    fn label(&self, bytes: &[u8]) -> Option<usize> {
        let digits = bytes
            .get(..LABEL_BYTES)?
            .strip_prefix(b"<")?
            .strip_suffix(b">")?;
        usize::from_str_radix(str::from_utf8(digits).ok()?, 16)
            .ok()
            .filter(|&number| number < self.issued.len())
    }
}
