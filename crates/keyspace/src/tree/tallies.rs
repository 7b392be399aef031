//! The tallies of a collection's roots. Every insertion or removal changes one, so they lie in the header, which
//! is written anyway. A tree of two levels then has no other tally.
//!
//! ```text
//! | for each of the two trees: the length of its tally, or 255 if that is an entry of its own | the tally |
//! ```
//!
//! It needs feature level 11. See `journal/cheaper-writes.md`.

use crate::pages::TREES_MAX;

/// Only a very wide root goes longer without being folded.
const CODES_MAX: usize = 31;
const ELSEWHERE: u8 = u8::MAX;

/// Each is a length, and room for the codes. While the header has a root's tally, that root's entry for one means nothing.
#[derive(Clone, Copy)]
pub struct RootTallies([[u8; 1 + CODES_MAX]; TREES_MAX as usize]);

impl RootTallies {
    pub const NONE: RootTallies = RootTallies([[ELSEWHERE; _]; _]);

    pub fn decode(mut bytes: &[u8]) -> Option<RootTallies> {
        let mut all = RootTallies::NONE;
        for root in 0..TREES_MAX {
            match *bytes.split_off_first()? {
                ELSEWHERE => {}
                length => all
                    .put(root, &[bytes.split_off(..length.into())?])
                    .then_some(())?,
            }
        }
        Some(all)
    }

    /// The parts of their encoding, which is empty if there are none.
    #[inline]
    pub fn encode(&self) -> [&[u8]; 2] {
        let has_any = self.0.iter().any(|it| it[0] != ELSEWHERE);
        let part = |at: usize| match self.0[at][0] {
            _ if !has_any => &[][..],
            ELSEWHERE => &[ELSEWHERE],
            length => &self.0[at][..=length.into()],
        };
        [part(0), part(1)]
    }

    /// The tally of the branch with this number, if it is here.
    #[inline]
    pub fn get(&self, page: u64) -> Option<&[u8]> {
        let (&length, codes) = self.0.get(page as usize)?.split_first()?;
        codes.get(..length.into())
    }

    /// Returns whether the branch is a root, and its tally has room.
    pub fn put(&mut self, page: u64, parts: &[&[u8]]) -> bool {
        let length: usize = parts.iter().map(|it| it.len()).sum();
        let Some(tally) = self
            .0
            .get_mut(page as usize)
            .filter(|_| length <= CODES_MAX)
        else {
            return false;
        };
        let mut end = 1;
        for part in parts {
            tally[end..][..part.len()].copy_from_slice(part);
            end += part.len();
        }
        tally[0] = length as u8;
        true
    }

    pub fn forget(&mut self, page: u64) {
        if let Some(tally) = self.0.get_mut(page as usize) {
            tally[0] = ELSEWHERE;
        }
    }
}
