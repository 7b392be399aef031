//! What a node's control group allows.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use std::fs::read_to_string;
use std::path::Path;

/// Refuses a `--memory` with which the kernel would kill the node once it is full, and then each of its heirs.
pub fn check_memory(memory_bytes: u64, job_bytes: u64) -> Result<()> {
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let Some(limit) = memory_limit("/sys/fs/cgroup".as_ref(), &groups).map(ByteSize) else {
        return Ok(());
    };
    ensure!(
        memory_bytes < limit.0,
        "--memory is {}, but this process's control group allows only {limit} in all: lower the one or raise the other",
        ByteSize(memory_bytes)
    );
    if memory_bytes + job_bytes > limit.0 {
        tracing::warn!(%limit, "the control group has no room for --job-memory beside --memory");
    }
    Ok(())
}

/// The least limit of the process's group and of those above it, in either version of control groups.
fn memory_limit(root: &Path, groups: &str) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let read = |group| read_to_string(root.join(controllers).join(group).join(file)).ok();
        let limits = Path::new(group).ancestors().filter_map(read);
        limits.filter_map(|text| text.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_group_counts() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("pod/memory.max", "500\n"),
            ("pod/node/memory.max", "max\n"),
            ("free/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "700\n"),
        ] {
            let path = root.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let limits = ["0::/pod/node", "0::/free", "3:cpu:/pod\n2:memory:/docker/a"]
            .map(|groups| memory_limit(root.path(), groups));
        assert_eq!(limits, [Some(500), None, Some(700)]);
    }
}
