//! A request's names, options and numbers, read as Redis reads them.

/// A command's name and its arguments.
pub type Args<'a> = &'a [&'a [u8]];

/// A name or an option in lower case, ready to be matched. Empty if it is too long to be one.
#[derive(Clone, Copy)]
pub struct Keyword([u8; 16]);

/// The only longer names. Each is held as a byte that no text has, and its position here.
const LONG_NAMES: [&str; 2] = ["georadiusbymember", "georadiusbymember_ro"];

impl Keyword {
    pub const EMPTY: Keyword = Keyword([0; 16]);

    #[inline]
    pub fn new(word: &[u8]) -> Keyword {
        // Gathered in registers, by two loads that may overlap: reading back as one number what was stored bytewise
        // stalls the processor.
        let length = word.len();
        let [low, high] = match length {
            1..4 => {
                let byte = |at: usize| u64::from(word[at]) << (8 * at);
                [byte(0) | byte(length / 2) | byte(length - 1), 0]
            }
            4..=8 => {
                let four = |at| u64::from(u32::from_le_bytes(chunk_at(word, at))) << (8 * at);
                [four(0) | four(length - 4), 0]
            }
            9..=16 => {
                let eight = |at| u64::from_le_bytes(chunk_at(word, at));
                [eight(0), eight(length - 8) >> (8 * (16 - length))]
            }
            _ => return Keyword::long(word),
        };
        let first_zero = match zero_at(low) {
            8 => 8 + zero_at(high),
            at => at,
        };
        match first_zero == length {
            true => Keyword((u128::from(lower(high)) << 64 | u128::from(lower(low))).to_le_bytes()),
            false => Keyword::EMPTY,
        }
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        let length = 16 - u128::from_le_bytes(self.0).leading_zeros() as usize / 8;
        match (str::from_utf8(&self.0[..length]), self.0) {
            (Ok(word), _) => word,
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

const EACH_BYTE: u64 = u64::MAX / 0xff;

#[inline]
fn chunk_at<const N: usize>(word: &[u8], at: usize) -> [u8; N] {
    *word[at..].first_chunk().expect("the word is long enough")
}

/// The position of the lowest of eight bytes that is zero, or 8.
#[inline]
fn zero_at(bytes: u64) -> usize {
    (bytes.wrapping_sub(EACH_BYTE) & !bytes & (0x80 * EACH_BYTE)).trailing_zeros() as usize / 8
}

/// Eight bytes in lower case.
#[inline]
fn lower(bytes: u64) -> u64 {
    let from = |least: u8| (bytes & (0x7f * EACH_BYTE)) + u64::from(0x80 - least) * EACH_BYTE;
    bytes | (from(b'A') & !from(b'Z' + 1) & !bytes & (0x80 * EACH_BYTE)) >> 2
}

/// Accepts only the one way in which each number is printed: no `+`, spaces or leading zeros.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    // The text may be a stored value of any size. No integer has more digits, and so many fit.
    if !matches!(digits, [b'1'..=b'9', ..]) || digits.len() > 19 {
        return (text == b"0").then_some(0);
    }
    let add = |sum: u64, digit: &u8| {
        digit
            .is_ascii_digit()
            .then(|| sum * 10 + u64::from(digit - b'0'))
    };
    let magnitude = digits.iter().try_fold(0, add)?;
    match digits.len() < text.len() {
        true => 0i64.checked_sub_unsigned(magnitude),
        false => magnitude.try_into().ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keyword_is_its_word_in_lower_case_with_any_byte_in_any_place() {
        for (length, byte) in (1..=17).flat_map(|it| (0..=255).map(move |byte| (it, byte))) {
            for at in 0..length {
                let mut word = b"AbCdEfGhIjKlMnOpZ"[..length].to_vec();
                word[at] = byte;
                let text = str::from_utf8(&word)
                    .ok()
                    .filter(|_| byte > 0 && length <= 16);
                let expected = text.unwrap_or_default().to_ascii_lowercase();
                assert_eq!(Keyword::new(&word).as_str(), expected);
            }
        }
    }

    #[test]
    fn an_integer_is_taken_only_as_it_is_printed() {
        let edges = [i64::MIN, -10, 0, 10, i64::MAX].map(i128::from);
        for number in edges
            .into_iter()
            .flat_map(|it| [it - 1, it, it + 1, it * 10])
        {
            assert_eq!(
                parse_integer(number.to_string().as_bytes()),
                number.try_into().ok()
            );
        }
        for text in [
            "",
            "-",
            "-0",
            "01",
            "+1",
            "1 ",
            "1a",
            "--1",
            "9999999999999999999",
        ] {
            assert_eq!(parse_integer(text.as_bytes()), None, "{text}");
        }
    }
}
