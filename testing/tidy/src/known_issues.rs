//! Every test that is expected to fail must belong to a known issue, and every issue must name its
//! tests. It does so in a comment at the end of its line, which readers do not see.

use crate::Tree;
use regex::Regex;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};

pub const PAGE: &str = "testing/expected-failures.md";

pub const README: &str = "README.md";

/// What stands between these in the README is written here.
const MARKS: [&str; 2] = [
    "<!-- scripts/regenerate writes these lists. -->\n",
    "</details>\n",
];

/// The issues from this heading on are folded away in the README.
const FIRST_FOLDED: &str = "## Keys can stay unavailable";

const ISSUES: &str = "docs/known-issues.md";

/// Stands in an issue's comment if the issue needs a program that the tests do not have.
const NO_TEST: &str = "no test";

const INTRODUCTION: &str = "\
# Expected failures

Each of these tests shows a [known issue](../docs/known-issues.md), and is expected to fail until that is fixed.

<!-- scripts/regenerate writes this page. -->

| test | crate | issue |
|---|---|---|
";

pub fn check(tree: &Tree) -> Vec<String> {
    let (tests, issues) = (tests(tree), issues(tree));
    let mut complaints = Vec::new();
    for Issue { title, comment } in &issues {
        if comment.is_empty() {
            complaints.push(format!("{ISSUES}: \"{title}\" names no test"));
        }
        let names = comment.split_whitespace().filter(|_| *comment != NO_TEST);
        for name in names.filter(|name| !tests.contains_key(name)) {
            complaints.push(format!("{ISSUES}: there is no test {name}"));
        }
    }
    for name in tests.keys().filter(|it| title_of(it, &issues).is_none()) {
        complaints.push(format!("{ISSUES}: no issue names {name}"));
    }
    complaints
}

/// It has a line for each test and no counts or line numbers, so that changes seldom collide.
pub fn page(tree: &Tree) -> String {
    let (mut page, issues) = (INTRODUCTION.to_owned(), issues(tree));
    for (name, folder) in tests(tree) {
        let (folder, title) = (folder.display(), title_of(name, &issues).unwrap_or(""));
        let _ = writeln!(page, "| `{name}` | {folder} | {title} |");
    }
    page
}

/// It names every issue, and shows those that lose data, answer wrongly or hang.
pub fn readme(tree: &Tree) -> String {
    let text = |path| tree.text(Path::new(path)).expect("it is there");
    let (before, rest) = text(README).split_once(MARKS[0]).expect("it is marked");
    let (_, after) = rest.split_once(MARKS[1]).expect("it is marked");
    let parts = (text(ISSUES).split_once(FIRST_FOLDED)).expect("it has that heading");
    let [shown, folded] = [parts.0, parts.1].map(|part| {
        let line = |it: Issue| format!("- {}.\n", it.title.trim_end_matches(['.', ',']));
        String::from_iter(issues_in(part).into_iter().map(line))
    });
    let [begin, end] = MARKS;
    format!(
        "{before}{begin}\n{shown}\n<details><summary>The lesser ones</summary>\n\n{folded}\n{end}{after}"
    )
}

struct Issue<'a> {
    title: &'a str,
    comment: &'a str,
}

fn issues(tree: &Tree) -> Vec<Issue<'_>> {
    issues_in(tree.text(Path::new(ISSUES)).expect("the issues are there"))
}

fn issues_in(text: &str) -> Vec<Issue<'_>> {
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

fn title_of<'a>(test: &str, issues: &[Issue<'a>]) -> Option<&'a str> {
    let names_it = |issue: &&Issue| issue.comment.split_whitespace().any(|it| it == test);
    issues.iter().find(names_it).map(|issue| issue.title)
}

/// By each test's name, the folder of its crate.
fn tests(tree: &Tree) -> BTreeMap<&str, PathBuf> {
    let definition = Regex::new(r"\bfn (known_bug_\w+)").expect("it is well formed");
    let mut tests = BTreeMap::new();
    for (path, text) in tree.files("rs") {
        for (_, [name]) in definition.captures_iter(text).map(|it| it.extract()) {
            tests.insert(name, path.components().take(2).collect());
        }
    }
    tests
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

    #[test]
    fn the_page_gives_each_tests_crate_and_issue() {
        let page = page(&tree("fn @x() {}", "- **A.** B. <!-- @x -->"));
        assert!(page.ends_with("_x` | crates/a | A. |\n"), "{page}");
    }
}
