//! A client's own command, without the `ONCE`, `INSLOTS` or `ACROSS` that a proxy has put around it.
//!
//! This is for statistics and the slow log. What is malformed is left as it is.

use scatterback_resp::frames;
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::borrow::Cow;

/// No more words are unpacked, or needed to tell what a request is.
pub const FIRST_WORDS: usize = 256;
/// The slow log keeps no more of a word.
pub const WORD_BYTES_MAX: usize = 128;

/// The words are owned if they were packed, and are then only the first. A transaction across slots is `EXEC`,
/// followed by its [commands].
pub fn unwrapped<'a>(mut args: Args<'a>) -> Cow<'a, [&'a [u8]]> {
    let is = |word: &[u8], name| Keyword::new(word).as_str() == name;
    if args.len() > ONCE_PREFIX_ARGS && is(args[0], "once") {
        args = &args[ONCE_PREFIX_ARGS..];
    }
    match args {
        [name, _, _, log, _, rest @ ..] if is(name, "inslots") && is(log, "log") => rest.into(),
        [name, _, _, rest @ ..] if is(name, "inslots") => rest.into(),
        [name, _, word, packed] if is(name, "across") && is(word, "packed") => {
            let words = frames::replies(packed).filter_map(frames::string);
            let words = Vec::from_iter(words.take(FIRST_WORDS));
            order(&words).to_vec().into()
        }
        [name, _, rest @ ..] if is(name, "across") => order(rest).into(),
        _ => args.into(),
    }
}

fn order<'w, 'a>(mut words: &'w [&'a [u8]]) -> &'w [&'a [u8]] {
    loop {
        words = match (
            Keyword::new(words.first().copied().unwrap_or_default()).as_str(),
            words,
        ) {
            ("watched", [_, _, _, rest @ ..])
            | ("resumed" | "roaming" | "joining", [_, rest @ ..]) => rest,
            ("call" | "glance", [_, rest @ ..]) => return rest,
            _ => return words,
        }
    }
}

/// The command that is [`unwrapped`], or those of such a transaction.
pub fn commands<'w, 'a>(words: &'w [&'a [u8]]) -> impl Iterator<Item = &'w [&'a [u8]]> {
    let (single, mut counted) = match words {
        [name, rest @ ..] if name.eq_ignore_ascii_case(b"exec") => (None, rest),
        _ => (Some(words), &[][..]),
    };
    let next = move || {
        let count = usize::try_from(parse_integer(counted.split_off_first()?)?).ok()?;
        counted.split_off(..count)
    };
    (single.into_iter().chain(std::iter::from_fn(next))).filter(|it| !it.is_empty())
}

/// By this a proxy names a request that it has sent, from the words that are [`unwrapped`]. It is their FNV-1a hash.
pub fn fingerprint(words: &[&[u8]]) -> i64 {
    let bytes = (words.iter().take(4)).flat_map(|it| it.iter().take(WORD_BYTES_MAX));
    bytes.fold(0xcbf2_9ce4_8422_2325, |hash: u64, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    }) as i64
}
