//! A request's names, options and numbers, read as Redis reads them.

/// A command's name and its arguments.
pub type Args<'a> = &'a [&'a [u8]];

/// A name or an option in lower case, ready to be matched. Empty if it is too long to be one.
#[derive(Clone, Copy)]
pub struct Keyword([u8; 16]);

/// The only longer names. Each is held as a byte that no text has, and its position here.
const LONG_NAMES: [&str; 2] = ["georadiusbymember", "georadiusbymember_ro"];

impl Keyword {
    pub fn new(word: &[u8]) -> Keyword {
        if word.is_empty() || word.len() > 16 || word.contains(&0) {
            return Keyword::long(word);
        }
        // Gathered in registers: reading back as one number what was stored bytewise stalls the
        // processor.
        let letters = word.iter().fold(0, |letters, byte| {
            letters << 8 | u128::from(byte.to_ascii_lowercase())
        });
        Keyword((letters << (8 * (16 - word.len()))).to_be_bytes())
    }

    pub fn as_str(&self) -> &str {
        match (str::from_utf8(&self.0), self.0) {
            (Ok(word), _) => word.trim_end_matches('\0'),
            (_, [0, u8::MAX, position, ..]) => LONG_NAMES[usize::from(position)],
            _ => "",
        }
    }

    #[cold]
    fn long(word: &[u8]) -> Keyword {
        let mut bytes = [0; 16];
        let is_same = |name: &&str| word.eq_ignore_ascii_case(name.as_bytes());
        if let Some(position) = LONG_NAMES.iter().position(is_same) {
            (bytes[1], bytes[2]) = (u8::MAX, position as u8);
        }
        Keyword(bytes)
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
