//! Counts how often etcd has been started in vain.
//!
//! The wrapper can judge only the Raft log. etcd may still fail at once, on a damaged database or a
//! full disk. Such a member would claim its place in the quorum again at each restart, and keep a
//! sound one out of it.

use super::rule::Log;
use std::io;
use std::path::{Path, PathBuf};

const FILE: &str = "starts";
/// After so many starts, a member lets the others go first.
const IN_VAIN_MAX: usize = 2;

/// The file has one line for each start that should have led to a quorum. It names the machine's
/// boot and the end of the log. Any quorum makes the log longer, and a reboot is no fault of
/// etcd's. So only lines that are the same as the present one count.
pub struct Starts {
    path: PathBuf,
    line: String,
    in_vain: usize,
}

impl Starts {
    pub fn read(data_dir: &Path, log: Log) -> Starts {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let (path, line) = (data_dir.join(FILE), format!("{} {log:?}\n", boot.trim()));
        let earlier = std::fs::read_to_string(&path).unwrap_or_default();
        let in_vain = earlier.matches(&line).count();
        Starts {
            path,
            line,
            in_vain,
        }
    }

    /// Whether etcd will probably fail again. It would also fail on a disk that takes no writes.
    pub fn keep_failing(&self) -> bool {
        self.in_vain >= IN_VAIN_MAX || self.write(self.in_vain).is_err()
    }

    pub fn note_one(&self) {
        if let Err(error) = self.write(IN_VAIN_MAX.min(self.in_vain + 1)) {
            tracing::warn!(path = %self.path.display(), %error, "cannot count this start");
        }
    }

    /// The last line is empty, so that a full disk refuses even a count of zero.
    fn write(&self, count: usize) -> io::Result<()> {
        std::fs::write(&self.path, self.line.repeat(count) + "\n")
    }
}
