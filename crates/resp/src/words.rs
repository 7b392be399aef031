//! A request's names, options and numbers, read as Redis reads them.

/// A command's name and its arguments.
pub type Args<'a> = &'a [&'a [u8]];

/// A name or an option in lower case, ready to be matched. Empty if it is too long to be one.
#[derive(Clone, Copy)]
pub struct Keyword([u8; 16]);

impl Keyword {
    pub fn new(word: &[u8]) -> Keyword {
        if word.is_empty() || word.len() > 16 || word.contains(&0) {
            return Keyword([0; 16]);
        }
        // Gathered in registers: reading back as one number what was stored bytewise stalls the
        // processor.
        let letters = word.iter().fold(0, |letters, byte| {
            letters << 8 | u128::from(byte.to_ascii_lowercase())
        });
        Keyword((letters << (8 * (16 - word.len()))).to_be_bytes())
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).map_or("", |word| word.trim_end_matches('\0'))
    }

    /// Sorts as the word does.
    pub fn as_number(self) -> u128 {
        u128::from_be_bytes(self.0)
    }
}

/// Accepts only the one way in which each number is printed: no `+`, spaces or leading zeros.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text.strip_prefix(b"-").unwrap_or(text) {
        // The text may be a stored value of any size, and no integer is longer than this.
        [b'1'..=b'9', ..] if text.len() <= 20 => str::from_utf8(text).ok()?.parse().ok(),
        _ => (text == b"0").then_some(0),
    }
}
