//! Writing the generated files, which only their owner may read.

use crate::private::make_private_dir;
use anyhow::{Context, Result};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// A folder. Nothing in it is synced, since it can all be made again.
pub struct Tree(pub PathBuf);

impl Tree {
    pub fn folder(&self, name: impl AsRef<Path>) -> Result<Tree> {
        let path = self.0.join(name);
        make_private_dir(&path)?;
        Ok(Tree(path))
    }

    pub fn write(&self, name: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> Result<()> {
        self.create(name.as_ref(), contents.as_ref(), 0o600)
    }

    pub fn write_script(&self, name: &str, text: &str) -> Result<()> {
        self.create(name.as_ref(), text.as_bytes(), 0o700)
    }

    pub fn write_lines<'a>(&self, name: &str, lines: impl Iterator<Item = &'a str>) -> Result<()> {
        self.write(name, String::from_iter(lines.flat_map(|line| [line, "\n"])))
    }

    fn create(&self, name: &Path, contents: &[u8], mode: u32) -> Result<()> {
        let path = self.0.join(name);
        let file = File::options()
            .write(true)
            .create_new(true)
            .mode(mode)
            .open(&path);
        let written = file.and_then(|mut file| file.write_all(contents));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}
