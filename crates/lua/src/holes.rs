//! The length that Lua 5.1 gives to an empty table once a list with nils has been assigned to it item by item.
//!
//! The language allows any key that has a value and is followed by none. Which of them Valkey finds depends on
//! when its table has run out of places, so this keeps the same accounts.

use crate::meter::{Halt, Meter, STEP};
use crate::table::bisect;
use crate::value::Value;

struct Layout<'a> {
    items: &'a [Value],
    /// The keys up to this need no place.
    array: usize,
    /// The key in each place, or 0.
    places: Vec<usize>,
    /// No place from this one on is free.
    taken_from: usize,
}

pub fn length(items: &[Value], meter: &mut Meter) -> Result<usize, Halt> {
    if !items.iter().any(|it| it.is_nil()) {
        return Ok(items.len());
    }
    let mut layout = Layout {
        items,
        array: 0,
        places: Vec::new(),
        taken_from: 0,
    };
    for key in 1..=items.len() {
        meter.charge(4 * STEP)?;
        if !layout.insert(key) {
            meter.charge((key + 4 * layout.places.len()) * STEP)?;
            layout.make_room_for(key);
        }
    }
    let has_value = |key| layout.has_value(key);
    let (mut present, mut absent) = match layout.array {
        last @ 1.. if !has_value(last) => (0, last),
        last => (last, last + 1),
    };
    while has_value(absent) {
        (present, absent) = (absent, 2 * absent);
    }
    Ok(bisect(present, absent, has_value))
}

impl Layout<'_> {
    fn has_value(&self, key: usize) -> bool {
        (self.items.get(key.wrapping_sub(1))).is_some_and(|it| !it.is_nil())
    }

    fn home(&self, key: usize) -> usize {
        let bits = (key as f64).to_bits();
        (bits as u32).wrapping_add((bits >> 32) as u32) as usize % ((self.places.len() - 1) | 1)
    }

    /// Returns whether there was room. A key needs that even if its value is nil.
    fn insert(&mut self, key: usize) -> bool {
        if key <= self.array || self.places.is_empty() {
            return key <= self.array;
        }
        let home = self.home(key);
        let other = self.places[home];
        if !self.has_value(other) {
            self.places[home] = key;
            return true;
        }
        let Some(free) = self.places[..self.taken_from]
            .iter()
            .rposition(|&it| it == 0)
        else {
            return false;
        };
        (self.places[free], self.taken_from) = (key, free);
        if self.home(other) != home {
            self.places.swap(free, home);
        }
        true
    }

    /// The array becomes the largest power of two that is more than half full.
    fn make_room_for(&mut self, new: usize) {
        let (old_array, mut count) = (std::mem::take(&mut self.array), 0);
        for key in 1..=new.next_power_of_two() {
            count += usize::from(key == new || key < new && self.has_value(key));
            if key.is_power_of_two() && count > key / 2 {
                self.array = key;
            }
        }
        let old = (self.array + 1..=old_array).chain(self.places.iter().rev().copied());
        let keys = old.filter(|&it| self.has_value(it)).chain([new]);
        let keys = Vec::from_iter(keys.filter(|&it| it > self.array));
        self.taken_from = if keys.is_empty() {
            0
        } else {
            keys.len().next_power_of_two()
        };
        self.places = vec![0; self.taken_from];
        for key in keys {
            self.insert(key);
        }
    }
}
