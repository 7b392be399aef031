//! Keyspace notifications: the classes that `notify-keyspace-events` names, and the events of one request.

use crate::Slot;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::fmt;

/// A class's bit is its position here. `A` stands for the first ten.
const LETTERS: &str = "g$lshzxetdnKE";
/// A request's events beyond this are given up, and their subscribers closed. It is about a million.
const BYTES_MAX: usize = 32 << 20;

/// A set of classes of events, and of the two kinds of channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Classes(u16);

/// What some requests have done, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Events {
    /// It has every event of these classes, and no other.
    #[n(0)]
    classes: Classes,
    /// For each, the length of its name in one byte and that of its key in two, and then both.
    #[cbor(n(1), with = "minicbor::bytes")]
    bytes: Vec<u8>,
}

impl Classes {
    pub const NONE: Classes = Classes(0);
    pub const GENERIC: Classes = Classes(1);
    pub const STRING: Classes = Classes(1 << 1);
    pub const LIST: Classes = Classes(1 << 2);
    pub const SET: Classes = Classes(1 << 3);
    pub const HASH: Classes = Classes(1 << 4);
    pub const SORTED_SET: Classes = Classes(1 << 5);
    pub const EXPIRED: Classes = Classes(1 << 6);
    pub const EVICTED: Classes = Classes(1 << 7);
    pub const STREAM: Classes = Classes(1 << 8);
    pub const NEW: Classes = Classes(1 << 10);
    /// Publishes on the channel of the key.
    pub const BY_KEY: Classes = Classes(1 << 11);
    /// Publishes on the channel of the event.
    pub const BY_EVENT: Classes = Classes(1 << 12);
    pub const ALL: Classes = Classes(u16::MAX);
    const USUAL: Classes = Classes((1 << 10) - 1);
    const CHANNELS: Classes = Classes(Classes::BY_KEY.0 | Classes::BY_EVENT.0);

    /// Reads the value of the setting.
    pub fn parse(letters: &str) -> Result<Classes, &'static str> {
        letters.chars().try_fold(Classes::NONE, |all, letter| {
            let bits = match (letter, LETTERS.find(letter)) {
                ('A', _) => Classes::USUAL.0,
                ('m', _) => {
                    return Err("the class 'm' is not supported, since only writes have events");
                }
                (_, Some(at)) => 1 << at,
                (_, None) => return Err("Invalid event class character. Use 'Ag$lshzxeKEtdn'."),
            };
            Ok(Classes(all.0 | bits))
        })
    }

    #[inline]
    pub fn has(self, others: Classes) -> bool {
        self.0 & others.0 == others.0
    }

    /// None unless it names both a class and a kind of channel.
    pub fn in_effect(self) -> Classes {
        let is_on = self.0 & Classes::CHANNELS.0 != 0 && self.0 & !Classes::CHANNELS.0 != 0;
        if is_on { self } else { Classes::NONE }
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self == Classes::NONE
    }
}

impl fmt::Display for Classes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let letters = |of: Classes| {
            let chosen = LETTERS.char_indices().filter(|it| of.0 >> it.0 & 1 == 1);
            String::from_iter(chosen.map(|it| it.1))
        };
        f.write_str(&letters(*self).replace(&letters(Classes::USUAL), "A"))
    }
}

impl Events {
    /// None yet. Those of other classes will be left out.
    pub fn of(classes: Classes) -> Events {
        let bytes = Vec::new();
        Events { classes, bytes }
    }

    pub fn classes(&self) -> Classes {
        self.classes
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn push(&mut self, (class, name): (Classes, &str), key: &[u8]) {
        if self.classes.has(class) {
            self.push_any(name.as_bytes(), key);
            self.give_up_beyond(BYTES_MAX);
        }
    }

    /// No longer key can be written.
    fn push_any(&mut self, name: &[u8], key: &[u8]) {
        if let Ok(length) = u16::try_from(key.len()) {
            self.bytes.push(name.len() as u8);
            [&length.to_le_bytes()[..], name, key]
                .iter()
                .for_each(|it| self.bytes.extend_from_slice(it));
        }
    }

    pub fn append(&mut self, later: &Events) {
        self.classes.0 &= later.classes.0;
        self.bytes.extend_from_slice(&later.bytes);
        self.give_up_beyond(BYTES_MAX);
    }

    /// It is then complete for no class.
    pub fn give_up_beyond(&mut self, bytes: usize) {
        if self.bytes.len() > bytes {
            *self = Events::default();
        }
    }

    /// The name and the key of the event at this offset, which is moved past it.
    pub fn read(&self, offset: &mut usize) -> Option<(&[u8], &[u8])> {
        let (&[name, low, high], rest) = self.bytes.get(*offset..)?.split_first_chunk()?;
        let (name, rest) = rest.split_at_checked(name.into())?;
        let key = rest.get(..u16::from_le_bytes([low, high]).into())?;
        *offset += 3 + name.len() + key.len();
        Some((name, key))
    }

    /// The events of each of these slots, even if it has none.
    pub fn by_slot(&self, slots: impl Iterator<Item = Slot>) -> BTreeMap<Slot, Events> {
        let mut shares = BTreeMap::from_iter(slots.map(|it| (it, Events::of(self.classes))));
        let mut offset = 0;
        while let Some((name, key)) = self.read(&mut offset) {
            (shares.entry(Slot::of(key))).and_modify(|it| it.push_any(name, key));
        }
        shares
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_setting_is_shown_as_valkey_shows_it() {
        for (given, shown) in [("KA", "AK"), ("gKE", "gKE"), ("Exg$", "g$xE"), ("", "")] {
            assert_eq!(Classes::parse(given).unwrap().to_string(), shown);
        }
        assert!(Classes::parse("Em").is_err() && Classes::parse("E x").is_err());
        let is_on = |letters| !Classes::parse(letters).unwrap().in_effect().is_empty();
        assert!(is_on("Ex") && !is_on("KE") && !is_on("A"));
    }

    #[test]
    fn events_that_are_given_up_are_complete_for_no_class() {
        let mut events = Events::of(Classes::GENERIC);
        events.push((Classes::STRING, "set"), b"key");
        events.push((Classes::GENERIC, "del"), b"key");
        let mut offset = 0;
        assert_eq!(events.read(&mut offset), Some((&b"del"[..], &b"key"[..])));
        assert_eq!(events.read(&mut offset), None);
        (0..1024).for_each(|_| events.push((Classes::GENERIC, "del"), &[0; 60_000]));
        assert_eq!(events, Events::default());
    }
}
