//! When two names of machines, or of racks, are one name.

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
pub fn key(name: &str) -> String {
    let name = visible(name)
        .to_lowercase()
        .replace(char::is_whitespace, "");
    name.trim_matches(['"', '\'', '.']).into()
}
