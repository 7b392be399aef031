//! Counts how often etcd has been started in vain.
//!
//! The wrapper can judge only the Raft log. etcd may still fail at once, on a damaged database or a
//! full disk. Such a member would claim its place in the quorum again at each restart, and keep a
//! sound one out of it.

use super::rule::Log;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

const FILE: &str = "starts";
/// After so many starts, a member lets the others go first.
const IN_VAIN_MAX: usize = 2;

/// The file has one line for each start that should have led to a quorum. It names the machine's
/// boot and the end of the log. A reboot is no fault of etcd's, so only this boot's lines count.
pub struct Starts {
    path: PathBuf,
    line: String,
    /// The lines of the starts that count.
    in_vain: Vec<String>,
}

impl Starts {
    /// Any quorum makes the log longer, but etcd may fail just after that. So a start that has
    /// lengthened the log counts too, if it was within `start_timeout`, and if `others_run` etcd and
    /// so have not stopped with this member.
    pub fn read(
        data_dir: &Path,
        log: Log,
        start_timeout: Duration,
        others_run: impl FnOnce() -> bool,
    ) -> Starts {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let boot = format!("{} ", boot.trim());
        let (path, line) = (data_dir.join(FILE), format!("{boot}{log:?}\n"));
        let earlier = std::fs::read_to_string(&path).unwrap_or_default();
        let earlier = earlier
            .split_inclusive('\n')
            .filter(|it| it.starts_with(&boot));
        let mut in_vain = Vec::from_iter(earlier.take(IN_VAIN_MAX).map(String::from));
        let written = path.metadata().and_then(|it| it.modified());
        let is_long_ago = written.is_ok_and(|at| at.elapsed().is_ok_and(|it| it > start_timeout));
        if in_vain.iter().any(|it| *it != line) && (is_long_ago || !others_run()) {
            in_vain.retain(|it| *it == line);
        }
        Starts {
            path,
            line,
            in_vain,
        }
    }

    /// Whether etcd will probably fail again. It would also fail on a disk that takes no writes.
    pub fn keep_failing(&self) -> bool {
        self.in_vain.len() >= IN_VAIN_MAX || self.write(&self.in_vain).is_err()
    }

    pub fn note_one(mut self) {
        self.in_vain.insert(0, self.line.clone());
        if let Err(error) = self.write(&self.in_vain) {
            tracing::warn!(path = %self.path.display(), %error, "cannot count this start");
        }
    }

    /// etcd starts empty, so what it has failed on is gone.
    pub fn forget(self) {
        drop(self.write(&[]));
    }

    /// The last line is empty, so that a full disk refuses even a count of zero.
    fn write(&self, lines: &[String]) -> io::Result<()> {
        std::fs::write(&self.path, lines.concat() + "\n")
    }
}
