//! Every test that is expected to fail must belong to a known issue, and every issue must name its
//! tests. It does so in a comment at the end of its line, which readers do not see.

use crate::Tree;
use regex::Regex;
use std::collections::BTreeSet;
use std::path::Path;

const ISSUES: &str = "testing/expected-failures.md";

/// Stands in an issue's comment if the issue needs a program that the tests do not have.
const NO_TEST: &str = "no test";

pub fn check(tree: &Tree) -> Vec<String> {
    let (tests, issues) = (tests(tree), issues(tree));
    let mut complaints = Vec::new();
    for Issue { title, comment } in &issues {
        if comment.is_empty() {
            complaints.push(format!("{ISSUES}: \"{title}\" names no test"));
        }
        let names = comment.split_whitespace().filter(|_| *comment != NO_TEST);
        for name in names.filter(|name| !tests.contains(name)) {
            complaints.push(format!("{ISSUES}: there is no test {name}"));
        }
    }
    for name in tests.iter().filter(|it| !is_named(it, &issues)) {
        complaints.push(format!("{ISSUES}: no issue names {name}"));
    }
    complaints
}

struct Issue<'a> {
    title: &'a str,
    comment: &'a str,
}

fn issues(tree: &Tree) -> Vec<Issue<'_>> {
    let text = tree.text(Path::new(ISSUES)).expect("the issues are there");
    let lines = text.lines().filter_map(|line| line.strip_prefix("- "));
    let issues = lines.map(|line| {
        let (text, comment) = line.split_once("<!--").unwrap_or((line, ""));
        Issue {
            title: text.split("**").nth(1).unwrap_or(text),
            comment: comment.trim_end().trim_end_matches("-->").trim(),
        }
    });
    issues.collect()
}

fn is_named(test: &str, issues: &[Issue]) -> bool {
    let mut names = issues.iter().flat_map(|it| it.comment.split_whitespace());
    names.any(|name| name == test)
}

fn tests(tree: &Tree) -> BTreeSet<&str> {
    let definition = Regex::new(r"\bfn (known_bug_\w+)").expect("it is well formed");
    let texts = tree.files("rs").map(|(_, text)| text);
    let found = texts.flat_map(|text| definition.captures_iter(text));
    found.map(|it| it.extract::<1>().1[0]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The prefix is put in here, or the check of the whole repository would find these tests.
    fn tree(code: &str, issues: &str) -> Tree {
        let [code, issues] = [code, issues].map(|it| it.replace('@', "known_bug_"));
        Tree::of(&[("crates/a/src/lib.rs", &code), (ISSUES, &issues)])
    }

    #[test]
    fn tests_and_issues_must_match() {
        for (code, issues, complaints) in [
            ("fn @x() {} fn @y() {}", "- **A.** B. <!-- @x @y -->", 0),
            ("", "- **A.** <!-- no test -->", 0),
            ("fn @x() {} fn @xy() {}", "- **A.** <!-- @xy -->", 1),
            ("fn @x() {}", "- **A.** <!-- @x @y -->", 1),
            ("", "- **A.** B.", 1),
        ] {
            assert_eq!(check(&tree(code, issues)).len(), complaints, "{issues}");
        }
    }
}
