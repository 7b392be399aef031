//! Every relative link in a Markdown file must lead to a file that exists, and to one of its
//! headings if it names one.

use crate::Tree;
use crate::tree::place;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use std::collections::BTreeSet;
use std::path::{Component, Path, PathBuf};

pub fn check(tree: &Tree) -> Vec<String> {
    let mut complaints = Vec::new();
    for (path, text) in tree.files("md") {
        for (event, range) in parse(text).into_offset_iter() {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && let Err(why) = follow(tree, path, &dest_url)
            {
                let place = place(path, text, range.start);
                complaints.push(format!("{place}: the link to {dest_url} {why}"));
            }
        }
    }
    complaints
}

/// The names that GitHub gives to a document's headings.
pub(crate) fn anchors(markdown: &str) -> BTreeSet<String> {
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in parse(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                let mut name = heading.to_lowercase().replace(' ', "-");
                name.retain(|it| it.is_alphanumeric() || matches!(it, '-' | '_'));
                let (mut unique, mut repeats) = (name.clone(), 0);
                while !anchors.insert(unique) {
                    repeats += 1;
                    unique = format!("{name}-{repeats}");
                }
            }
            _ => {}
        }
    }
    anchors
}

fn parse(markdown: &str) -> Parser<'_> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES)
}

fn follow(tree: &Tree, from: &Path, link: &str) -> Result<(), &'static str> {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let has_scheme = file.contains(':');
    if has_scheme {
        return Ok(());
    }
    let target = resolve(from, file).ok_or("leaves the repository")?;
    let text = tree.text(&target).ok_or("leads to no file")?;
    let is_markdown = target.extension().is_some_and(|it| it == "md");
    if is_markdown && !anchor.is_empty() && !anchors(text).contains(anchor) {
        return Err("leads to no heading");
    }
    Ok(())
}

fn resolve(from: &Path, file: &str) -> Option<PathBuf> {
    let mut target = from.to_owned();
    if !file.is_empty() {
        target.pop();
    }
    for component in Path::new(file).components() {
        match component {
            Component::Normal(name) => target.push(name),
            Component::CurDir => {}
            Component::ParentDir if target.pop() => {}
            _ => return None,
        }
    }
    Some(target)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_must_lead_somewhere() {
        let target = "# A node's `INFO`\n# Twice\n# Twice\n```\n# comment\n```";
        for (link, is_sound) in [
            ("../b.md", true),
            ("../b.md#a-nodes-info", true),
            ("../b.md#twice-1", true),
            ("#here", true),
            ("https://example.com/#there", true),
            ("b.md", false),
            ("../../b.md", false),
            ("../b.md#comment", false),
            ("../b.md#twice-2", false),
            ("#twice", false),
        ] {
            let source = format!("# Here\n\n| a |\n|---|\n| [text]({link}) |");
            let tree = Tree::of(&[("docs/a.md", &source), ("b.md", target)]);
            assert_eq!(check(&tree).is_empty(), is_sound, "{link}");
        }
    }
}
