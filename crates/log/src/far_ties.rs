//! A key's ties to other slots: which ones the trades that made its value have written (rule: no-torn-transactions).
//!
//! No check could compare such partners, since they have other masters. So the key is withheld as soon as the map
//! shows a later loss in any of those slots, which needs no write and no search.
//!
//! They stand at the start of [`Ties::Listed`], before the ties within the slot, whose first byte has bit 6 set:
//!
//! ```text
//! | flag and number of slots | losses so far: 4 bytes | slots: 2 bytes each |
//!
//! flag: bit 7 "the ties within the slot are unlisted"
//! ```

use scatterback_format::entry::Ties;
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_protocol::losses::Losses;

/// This bounds what they cost in memory.
const SLOTS_MAX: usize = 16;
const ANY_SLOT: u8 = SLOTS_MAX as u8 + 1;
const IS_NEAR: u8 = 1 << 6;
const NEAR_ARE_UNLISTED: u8 = 1 << 7;

/// The other slots that a key's value must agree with.
#[derive(Clone, Copy, Default)]
pub struct FarTies {
    /// So many losses had been accepted, and none of those has harmed the value.
    losses: u32,
    /// [`ANY_SLOT`] once they are too many.
    count: u8,
    slots: [Slot; SLOTS_MAX],
}

impl FarTies {
    /// For a trade that knows of so many losses.
    pub fn new(losses: u32, slots: impl Iterator<Item = Slot>) -> FarTies {
        let mut it = FarTies {
            losses,
            ..FarTies::default()
        };
        slots.take(ANY_SLOT.into()).for_each(|slot| it.add(slot));
        it
    }

    /// Also returns the ties within the slot.
    #[inline]
    pub fn split(ties: Ties) -> (Option<FarTies>, Ties) {
        match ties {
            Ties::Listed([first, rest @ ..]) if first & IS_NEAR == 0 => {
                FarTies::decode(*first, rest)
                    .map_or((None, Ties::Broken), |(far, near)| (Some(far), near))
            }
            near => (None, near),
        }
    }

    /// Whether a key with these ties is withheld.
    #[inline]
    pub fn are_broken(ties: Ties, losses: &Losses) -> bool {
        let is_struck = |it: FarTies| match it.count {
            _ if Mutant::ServeTornTrades.is_on() => false,
            ANY_SLOT => losses.count() > it.losses,
            _ => it
                .slots()
                .iter()
                .any(|&slot| losses.has_struck(slot, it.losses)),
        };
        ties == Ties::Broken || losses.count() > 0 && FarTies::split(ties).0.is_some_and(is_struck)
    }

    /// For a value that is made from both. Neither may be broken.
    #[must_use]
    pub fn union(mut self, other: FarTies) -> FarTies {
        other.slots().iter().for_each(|&it| self.add(it));
        (self.losses, self.count) = (self.losses.max(other.losses), self.count.max(other.count));
        self
    }

    /// The bytes of [`Ties::Listed`] for these, and the ties within the slot.
    pub fn encode(&self, near: Ties) -> impl Iterator<Item = u8> {
        let (flag, list) = match near {
            Ties::None => (0, &[][..]),
            Ties::Listed(list) => (0, list),
            Ties::Unlisted | Ties::Broken => (NEAR_ARE_UNLISTED, &[][..]),
        };
        let slots = self
            .slots()
            .iter()
            .flat_map(|&it| u16::from(it).to_le_bytes());
        let head = [flag | self.count]
            .into_iter()
            .chain(self.losses.to_le_bytes());
        head.chain(slots).chain(list.iter().copied())
    }

    fn decode(first: u8, mut rest: &[u8]) -> Option<(FarTies, Ties<'_>)> {
        let mut it = FarTies {
            losses: u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?),
            count: ANY_SLOT.min(first & !NEAR_ARE_UNLISTED),
            ..FarTies::default()
        };
        for at in 0..it.slots().len() {
            it.slots[at] = u16::from_le_bytes(*rest.split_off(..2)?.first_chunk()?)
                .try_into()
                .ok()?;
        }
        let near = match rest {
            _ if first & NEAR_ARE_UNLISTED != 0 => Ties::Unlisted,
            [] => Ties::None,
            list => Ties::Listed(list),
        };
        Some((it, near))
    }

    fn slots(&self) -> &[Slot] {
        self.slots.get(..self.count.into()).unwrap_or_default()
    }

    fn add(&mut self, slot: Slot) {
        if self.count != ANY_SLOT && !self.slots().contains(&slot) {
            if let Some(free) = self.slots.get_mut(usize::from(self.count)) {
                *free = slot;
            }
            self.count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::SlotRange;

    #[test]
    fn only_a_later_loss_in_one_of_their_slots_breaks_them_unless_they_are_too_many() {
        let mut losses = Losses::default();
        losses.add(
            0,
            &[1, 100]
                .map(Slot::at)
                .map(|first| SlotRange { first, last: first }),
        );
        let far = |losses, slots: std::ops::Range<usize>| FarTies::new(losses, slots.map(Slot::at));
        for (ties, is_broken) in [
            (far(0, 1..2), true),
            (far(1, 1..2), false),
            (far(0, 2..18), false),
            (far(0, 2..19), true),
            (far(2, 0..999), false),
            (far(0, 2..18).union(far(1, 2..18)), false),
            (far(0, 2..3).union(far(1, 1..2)), false),
            (far(0, 2..3).union(far(1, 100..101)), true),
            (far(0, 2..12).union(far(0, 12..22)), true),
            (far(1, 2..3).union(far(1, 2..99)), true),
        ] {
            for near in [Ties::None, Ties::Unlisted, Ties::Listed(b"near")] {
                let bytes = Vec::from_iter(ties.encode(near));
                assert_eq!(FarTies::split(Ties::Listed(&bytes)).1, near);
                assert_eq!(
                    FarTies::are_broken(Ties::Listed(&bytes), &losses),
                    is_broken
                );
            }
        }
    }
}
