//! Damage to a process's folder.

use fastrand::Rng;
use std::fs;
use std::io::{ErrorKind, Result};
use std::path::Path;

/// One bit is flipped in about each stretch of this many bytes.
const FLIP_EVERY: usize = 64 << 10;

pub fn wipe(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir(folder)
}

/// Makes `folder` a copy of `model`, whose files may come and go meanwhile.
pub fn replace(folder: &Path, model: &Path) -> Result<()> {
    wipe(folder)?;
    for entry in fs::read_dir(model)? {
        let entry = entry?;
        let (from, to) = (entry.path(), folder.join(entry.file_name()));
        match if from.is_dir() {
            replace(&to, &from)
        } else {
            fs::copy(from, to).map(drop)
        } {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

pub fn flip_bits(folder: &Path, rng: &mut Rng) -> Result<()> {
    // How much this draws depends on the files, and must not change what the seed does next.
    let mut rng = rng.fork();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            flip_bits(&path, &mut rng)?;
            continue;
        }
        let mut bytes = fs::read(&path)?;
        for stretch in bytes.chunks_mut(FLIP_EVERY) {
            stretch[rng.usize(..stretch.len())] ^= 1 << rng.u32(..8);
        }
        fs::write(path, bytes)?;
    }
    Ok(())
}
