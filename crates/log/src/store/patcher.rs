//! Appends the difference to a key's last entry, in place of a write that changes little.

use super::damage::Verify;
use super::{Buffers, Handle, KeyHash, Location, Stage};
use scatterback_format::entry::{EntryDates, Kind, Write, date_bytes};
use scatterback_format::patch;
use scatterback_probes::Mark;
use scatterback_protocol::{AssignmentId, Seq};

/// Hardly any patch would be small enough for a shorter value.
pub const VALUE_BYTES_MIN: usize = 224;

#[derive(Default)]
pub struct Patcher {
    /// The value of the last patch, and its list of fields.
    value: Vec<u8>,
    fields: Vec<u8>,
}

/// What a write becomes part of.
#[derive(Clone, Copy)]
pub struct Place {
    pub head: Handle,
    pub hash: KeyHash,
    pub assignment: AssignmentId,
    pub seq: Seq,
    pub ends_record: bool,
}

impl Place {
    #[inline]
    pub fn push(self, buffers: &mut Buffers, write: &Write) -> Location {
        buffers.push(self.head, write.encoded_bytes(), |out| {
            write.encode(
                self.hash.slot,
                self.assignment,
                self.seq,
                self.ends_record,
                out,
            )
        })
    }
}

impl Patcher {
    /// If that pays, adds a patch to the head, and returns where the write's composite is.
    pub fn push(
        &mut self,
        buffers: &mut Buffers,
        place: Place,
        old: Location,
        write: &Write,
    ) -> Option<Location> {
        let (base, (holder, _)) = (buffers.entry(old), buffers.unpack(old));
        let mut chain = buffers.holders(old);
        let bytes = write.encoded_bytes();
        patch::diff_fields(base.listed_fields(), write.dates.fields, &mut self.fields);
        let (key, fields) = (write.dates.key, &self.fields[..]);
        let dates = EntryDates { key, fields };
        let frame_bytes = bytes - write.value.len() - date_bytes(write.dates) + date_bytes(dates);
        let room = chain
            .room(frame_bytes + write.value.len(), date_bytes(dates))
            .checked_sub(frame_bytes)?;
        // A merge folds only saved composites, and must not wait for one after another.
        let is_being_merged = chain
            .handles()
            .any(|it| buffers[it].stage() == Stage::Victim);
        if base.kind() != write.kind
            || is_being_merged
            || !patch::diff(base.value(), write.value, room, &mut self.value)
        {
            return None;
        }
        Mark::PatchAppended.hit();
        let (base_seq, Place { head, hash, .. }) = (base.verified().seq(), place);
        if !buffers[holder].holds_composites() {
            buffers.note_pinning_key(holder, hash);
        }
        if chain.extend(head, frame_bytes + self.value.len()) {
            buffers.note_pinning_key(head, hash);
        }
        let composite = buffers.push_composite(&chain, bytes, |out| {
            write.encode(hash.slot, place.assignment, place.seq, true, out)
        });
        patch::seal(
            (&mut self.value, fields),
            base_seq,
            buffers.entry(composite),
        );
        let (kind, value) = (Kind::Patch, &self.value[..]);
        let stored = place.push(
            buffers,
            &Write {
                kind,
                value,
                dates,
                ..*write
            },
        );
        debug_assert!(patch::apply(buffers.entry(old), buffers.entry(stored)).is_some());
        buffers.note_patch(stored);
        Some(composite)
    }
}
