//! Runs the checks on this repository.

use scatterback_tidy::{Tree, impls, lengths, links, rules};
use std::path::Path;

fn assert_tidy(check: fn(&Tree) -> Vec<String>) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2);
    let tree = Tree::read(root.unwrap());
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
