//! The notes that the parts of a snapshot leave for each other. They mean nothing to the node, and are not saved.

use std::collections::BTreeMap;

/// This memory is not part of the log's.
const BYTES_MAX: usize = 64 << 20;
const NOTES_MAX: usize = 4096;

/// By their topics and authors, each with the time at which it was left.
#[derive(Default)]
pub(crate) struct Notes(BTreeMap<(Vec<u8>, u64), (Vec<u8>, u64)>);

impl Notes {
    /// Replaces the author's note, and returns all on that topic, or `None` if there is no room.
    pub fn post(
        &mut self,
        (topic, author): (&[u8], u64),
        note: &[u8],
        wall_ms: u64,
    ) -> Option<Vec<&[u8]>> {
        let name = |author| (topic.to_vec(), author);
        self.0.remove(&name(author));
        let bytes: usize = self
            .0
            .iter()
            .map(|(name, it)| name.0.len() + it.0.len())
            .sum();
        if bytes + topic.len() + note.len() > BYTES_MAX || self.0.len() == NOTES_MAX {
            return None;
        }
        self.0.insert(name(author), (note.into(), wall_ms));
        let all = self.0.range(name(0)..=name(u64::MAX));
        Some(all.map(|(_, it)| &it.0[..]).collect())
    }

    pub fn forget(&mut self, is_too_old: impl Fn(u64) -> bool) {
        self.0.retain(|_, it| !is_too_old(it.1));
    }
}
