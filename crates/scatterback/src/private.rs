//! Files and folders that only their owner can read.

use anyhow::{Context, Result};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, Permissions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use tempfile::NamedTempFile;

pub fn make_private_dir(path: &Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.with_context(|| format!("cannot make the folder {}", path.display()))
}

/// A reader finds the old file or the new one, whole.
pub fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let (prefix, folder) = draft_place(path);
        let mut draft = NamedTempFile::with_prefix_in(prefix, folder)?;
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// It appears whole or not at all. One that is there is kept.
pub fn make_folder(path: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    let (prefix, folder) = draft_place(path);
    make_private_dir(folder)?;
    let draft = tempfile::Builder::new()
        .prefix(&prefix)
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(folder)?;
    fill(draft.path())?;
    Ok(fs::rename(draft.path(), path)?)
}

/// How the name of a draft begins, and its folder. The rest of the name is random, since any fixed
/// one could be somebody else's.
fn draft_place(path: &Path) -> (OsString, &Path) {
    let mut prefix = path.file_name().unwrap_or_default().to_owned();
    prefix.push(".new");
    (prefix, path.parent().unwrap_or(path))
}
