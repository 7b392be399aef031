//! No Rust file may grow too long to be read in one sitting.

use crate::Tree;

const LINES_MAX: usize = 900;

pub fn check(tree: &Tree) -> Vec<String> {
    let lengths = tree
        .files("rs")
        .map(|(path, text)| (path, text.lines().count()));
    let too_long = lengths.filter(|&(_, lines)| lines > LINES_MAX);
    let complaint = |(path, lines)| {
        format!(
            "{path:?} has {lines} lines, over {LINES_MAX}: give some concern a module of its own"
        )
    };
    too_long.map(complaint).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rust_file_beyond_the_limit_is_too_long() {
        let (full, over) = ("\n".repeat(LINES_MAX), "\n".repeat(LINES_MAX + 1));
        let complaints = check(&Tree::of(&[
            ("a.rs", &full),
            ("b.rs", &over),
            ("c.md", &over),
        ]));
        assert!(matches!(&complaints[..], [it] if it.contains("b.rs")));
    }
}
