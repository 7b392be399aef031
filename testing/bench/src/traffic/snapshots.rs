//! Snapshots that are taken one after another while traffic is measured.

use anyhow::{Result, ensure};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

#[derive(Clone, Copy, serde::Serialize)]
pub struct Taken {
    pub count: u32,
    pub bytes_per_second: u64,
}

/// Runs `scatterback snapshot` with its defaults until `is_over`, and at least once.
pub fn take_until(seed: SocketAddr, folder: &Path, is_over: impl Fn() -> bool) -> Result<Taken> {
    let (began, mut count, mut bytes) = (Instant::now(), 0, 0);
    while count == 0 || !is_over() {
        let target = tempfile::tempdir_in(folder)?;
        let status = Command::new(std::env::current_exe()?)
            .args(["snapshot", "--cluster", &seed.to_string(), "--to"])
            .arg(target.path())
            .stdout(Stdio::null())
            .status()?;
        ensure!(status.success(), "a snapshot failed");
        for file in std::fs::read_dir(&target)? {
            bytes += file?.metadata()?.len();
        }
        count += 1;
    }
    Ok(Taken {
        count,
        bytes_per_second: (bytes as f64 / began.elapsed().as_secs_f64()) as u64,
    })
}
