//! The files of a repository.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Paths are relative to the root. Only Rust and Markdown files have their text here.
pub struct Tree(BTreeMap<PathBuf, String>);

impl Tree {
    /// Reads all that `.gitignore` does not exclude. It needs neither git nor a `.git` folder.
    pub fn read(root: &Path) -> Tree {
        let mut walk = ignore::WalkBuilder::new(root);
        walk.standard_filters(false).git_ignore(true);
        walk.require_git(false);
        walk.filter_entry(|entry| entry.file_name() != ".git");
        let file = |entry: Result<ignore::DirEntry, _>| {
            let path = entry.expect("the repository is readable").into_path();
            let text = match path.extension().and_then(|it| it.to_str()) {
                Some("rs" | "md") => std::fs::read_to_string(&path).expect("sources are UTF-8"),
                _ => String::new(),
            };
            let relative = path.strip_prefix(root).expect("the walk began there");
            (relative.to_owned(), text)
        };
        Tree(walk.build().map(file).collect())
    }

    #[cfg(test)]
    pub(crate) fn of(files: &[(&str, &str)]) -> Tree {
        let files = files.iter().map(|&(path, text)| (path.into(), text.into()));
        Tree(files.collect())
    }

    /// The files with this extension, and their texts.
    pub fn files(&self, extension: &str) -> impl Iterator<Item = (&Path, &str)> {
        let files = self.0.iter().map(|(path, text)| (&**path, &**text));
        files.filter(move |(path, _)| path.extension().is_some_and(|it| it == extension))
    }

    /// None if there is no such file or folder.
    pub fn text(&self, path: &Path) -> Option<&str> {
        self.0.get(path).map(String::as_str)
    }
}

/// Names the line in which this offset of a file's text lies.
pub(crate) fn place(path: &Path, text: &str, offset: usize) -> String {
    let line = text[..offset].matches('\n').count() + 1;
    format!("{}:{line}", path.display())
}
