//! Runs the checks on this repository.

use scatterback_tidy::{Tree, impls, known_issues, lengths, links, metrics, rules};
use std::path::Path;

fn root() -> &'static Path {
    let mut folders = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    folders.nth(2).unwrap()
}

/// With `REWRITE=1`, which `scripts/regenerate` sets, the file is brought up to date.
fn assert_current(path: &str, write: fn(&Tree) -> String) {
    let (file, expected) = (root().join(path), write(&Tree::read(root())));
    if std::env::var_os("REWRITE").is_some() {
        std::fs::write(&file, &expected).unwrap();
    }
    let is_current = std::fs::read_to_string(file).unwrap() == expected;
    assert!(is_current, "{path} is stale: run scripts/regenerate");
}

fn assert_tidy(check: fn(&Tree) -> Vec<String>) {
    let tree = Tree::read(root());
    assert!(tree.files("rs").count() > 100 && tree.files("md").count() > 10);
    let complaints = check(&tree);
    assert!(complaints.is_empty(), "\n{}\n", complaints.join("\n"));
}

#[test]
fn every_citation_names_a_rule() {
    assert_tidy(rules::check);
}

#[test]
fn every_link_leads_somewhere() {
    assert_tidy(links::check);
}

#[test]
fn no_rust_file_is_too_long() {
    assert_tidy(lengths::check);
}

#[test]
fn no_type_has_its_methods_in_many_files() {
    assert_tidy(impls::check);
}

#[test]
fn the_documentation_lists_the_metrics() {
    assert_current(metrics::PAGE, metrics::page);
}

#[test]
fn the_documentation_lists_the_expected_failures() {
    assert_current(known_issues::PAGE, known_issues::page);
}

#[test]
fn the_documentation_lists_every_known_issue_in_the_readme() {
    assert_current(known_issues::README, known_issues::readme);
}

#[test]
fn expected_failures_and_known_issues_match() {
    assert_tidy(known_issues::check);
}
