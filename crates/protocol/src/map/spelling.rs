//! When two names of machines, or of racks, are one name.

use std::borrow::Cow;

const TRIMMED: [char; 3] = ['"', '\'', '.'];

/// The name without what cannot be seen: marks that editors add, and space at its ends.
pub fn visible(name: &str) -> String {
    let is_hidden = |it: char| {
        it.is_control()
            || matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{feff}')
    };
    name.replace(is_hidden, "").trim().into()
}

/// Is equal for all spellings of one name. Taking two machines for one costs only choice, but taking
/// one for two puts two copies on it.
pub fn key(name: &str) -> Cow<'_, str> {
    // Each join asks this for all members.
    if name.bytes().all(|it| it.is_ascii_graphic()) {
        let name = name.trim_matches(TRIMMED);
        return match name.bytes().any(|it| it.is_ascii_uppercase()) {
            true => name.to_ascii_lowercase().into(),
            false => name.into(),
        };
    }
    let narrow = |it: char| match it {
        '\u{ff01}'..='\u{ff5e}' => char::from((u32::from(it) - 0xfee0) as u8),
        '\u{3002}' | '\u{ff61}' => '.',
        '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
        '\u{2018}'..='\u{201f}' => '"',
        _ => it,
    };
    let name = String::from_iter(visible(name).chars().map(narrow))
        .to_lowercase()
        .replace(char::is_whitespace, "");
    name.trim_matches(TRIMMED).to_owned().into()
}

/// Whether these are [`key`]s of one machine, which also has a short name and a full one.
pub fn is_one_machine(one: &str, other: &str) -> bool {
    let is_short_for = |short: &str, full: &str| {
        full.strip_prefix(short)
            .is_some_and(|it| it.starts_with('.'))
            && full.parse::<std::net::IpAddr>().is_err()
    };
    one == other || is_short_for(one, other) || is_short_for(other, one)
}
