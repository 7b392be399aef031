//! An entry of [`Kind::Scar`], which says what a slot may have had in a lost part of a log
//! (rule: scars-refuse-what-is-lost).
//!
//! Its sequence number is the highest that a lost entry can have had. Its value is empty if any key
//! may have been there, and otherwise:
//!
//! ```text
//! | the log whose id seeds the hashes: 8 bytes | the slot's run of the key directory |
//! ```

use crate::directory::{KeyHash, Runs};
use crate::entry::{Entry, Kind, Write};
use bytes::Bytes;
use scatterback_protocol::{AssignmentId, LogId, Seq, Slot};

#[derive(Clone, Debug)]
pub struct Scar {
    /// An entry with a lower number may have been replaced by a lost one.
    pub below: Seq,
    /// None if the key directory is lost too.
    pub cells: Option<(LogId, Runs)>,
}

impl Scar {
    /// A value that cannot be read covers every key.
    pub fn of(entry: &Entry) -> Scar {
        let cells = entry.value.split_first_chunk().and_then(|(author, runs)| {
            let runs = Runs::parse(Bytes::copy_from_slice(runs))?;
            Some((LogId(u64::from_le_bytes(*author)), runs))
        });
        let below = entry.seq;
        Scar { below, cells }
    }

    /// Whether the lost part may have had an entry of this key.
    pub fn may_hold(&self, slot: Slot, key: &[u8]) -> bool {
        self.cells.as_ref().is_none_or(|(author, runs)| {
            (runs.last_candidate(KeyHash::new(*author, slot, key), u16::MAX)).is_some()
        })
    }

    /// Appends its entry to `out`.
    pub fn encode(&self, (slot, epoch): (Slot, AssignmentId), key: &[u8], out: &mut Vec<u8>) {
        let value = (self.cells.as_ref())
            .map(|(author, runs)| [&author.0.to_le_bytes()[..], runs.bytes()].concat());
        let write = Write {
            kind: Kind::Scar,
            value: value.as_deref().unwrap_or_default(),
            ..Write::tombstone(key)
        };
        let start = out.len();
        out.resize(start + write.encoded_bytes(), 0);
        write.encode(slot, epoch, self.below, true, &mut out[start..]);
    }
}
