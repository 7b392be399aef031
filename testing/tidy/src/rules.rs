//! Every citation, such as `(rule: proof-of-end)`, must name a heading of `docs/rules.md`.

use crate::Tree;
use crate::links::anchors;
use crate::tree::place;
use regex::Regex;
use std::path::Path;

const RULES: &str = "docs/rules.md";

/// A citation may list several names, and may be broken over lines. Each name has a hyphen, which
/// tells it from prose, unless it follows a parenthesis.
const CITATION: &str = r"(?x)
    \( [Rr]ules?: [\s/!]+ ( [a-z-]+ (?: (?: ,|\ and) [\s/!]+ [a-z]+-[a-z-]+ )* )
  | \b [Rr]ules?: [\s/!]+ ( [a-z]+-[a-z-]+ (?: (?: ,|\ and) [\s/!]+ [a-z]+-[a-z-]+ )* )";

pub fn check(tree: &Tree) -> Vec<String> {
    let rules = anchors(tree.text(Path::new(RULES)).expect("the rules are there"));
    let citation = Regex::new(CITATION).expect("it is well formed");
    let mut complaints = Vec::new();
    for (path, text) in tree.files("rs").chain(tree.files("md")) {
        for found in citation.captures_iter(text) {
            let list = found
                .get(1)
                .or(found.get(2))
                .expect("one of the two matched");
            let words = list
                .as_str()
                .split(|it: char| it != '-' && !it.is_alphabetic());
            for name in words.filter(|&it| !matches!(it, "" | "and") && !rules.contains(it)) {
                let place = place(path, text, list.start());
                complaints.push(format!("{place}: {RULES} has no rule named {name}"));
            }
        }
    }
    complaints
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_citation_must_name_a_rule() {
        // The word is put in here, or the check of the whole repository would find these citations.
        let complaints = |comment: &str| {
            let (rules, code) = ("### `one-owner`", comment.replace('@', "rule"));
            check(&Tree::of(&[(RULES, rules), ("a.rs", &code)])).len()
        };
        assert_eq!(complaints("// So (@: one-owner), and by @: one-owner."), 0);
        assert_eq!(complaints("// As a @: never do it."), 0);
        assert_eq!(complaints("// So (@: two-owners)."), 1);
        assert_eq!(complaints("// So (@: owner)."), 1);
        assert_eq!(complaints("/// By @:\n/// two-owners."), 1);
        assert_eq!(complaints("// (@s: one-owner, no-owner and two-owners)"), 2);
    }
}
