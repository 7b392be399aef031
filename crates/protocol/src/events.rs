//! The setting `notify-keyspace-events`, which says which keyspace notifications the masters publish.

use minicbor::{Decode, Encode};
use std::fmt;

/// A class's bit is its position here. `A` stands for the first ten.
const LETTERS: &str = "g$lshzxetdnKEm";

/// A set of classes of events, and of the two kinds of channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Classes(u16);

impl Classes {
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
    pub const MISS: Classes = Classes(1 << 13);
    const USUAL: Classes = Classes((1 << 10) - 1);

    /// None if a letter is unknown.
    pub fn parse(letters: &[u8]) -> Option<Classes> {
        let bits = |&letter: &u8| match letter {
            b'A' => Some(Classes::USUAL.0),
            _ => LETTERS.find(char::from(letter)).map(|at| 1 << at),
        };
        (letters.iter().map(bits)).try_fold(Classes(0), |all, it| Some(Classes(all.0 | it?)))
    }

    #[inline]
    pub fn has(self, others: Classes) -> bool {
        self.0 & others.0 == others.0
    }

    /// Whether any event is published.
    #[inline]
    pub fn is_on(self) -> bool {
        let channels = Classes::BY_KEY.0 | Classes::BY_EVENT.0;
        self.0 & channels != 0 && self.0 & !channels != 0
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
