//! Checks that the installed etcd is a release that we can rely on.

use std::io;
use std::process::Command;

/// Runs `etcd --version`, and returns the version if it is supported.
pub fn check() -> io::Result<String> {
    let output = Command::new("etcd").arg("--version").output();
    let output = output.map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("cannot run etcd, which must be on PATH: {error}"),
        )
    })?;
    judge(&String::from_utf8_lossy(&output.stdout)).map_err(io::Error::other)
}

fn judge(output: &str) -> Result<String, String> {
    let version = output
        .lines()
        .find_map(|line| line.strip_prefix("etcd Version: "))
        .ok_or("`etcd --version` names no version")?;
    let numbers: Vec<u32> = version
        .split('.')
        .map_while(|number| number.parse().ok())
        .collect();
    match numbers[..] {
        [3, 5, 0..=2] => Err(format!(
            "etcd {version} can lose commits when it crashes; install 3.5.3 or later"
        )),
        [3, 4..=6, _] => Ok(version.into()),
        _ => Err(format!(
            "etcd {version} is not supported; install a release of 3.4, 3.5 or 3.6"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_releases_are_accepted() {
        let accepts = |version| judge(&format!("etcd Version: {version}\nGit SHA: 1\n")).is_ok();
        assert!(["3.4.23", "3.5.3", "3.6.0"].into_iter().all(accepts));
        let refused = ["3.3.27", "3.5.2", "3.6.0-rc.1", "3.7.0", "4.4.0", ""];
        assert!(!refused.into_iter().any(accepts));
        assert!(judge("").is_err());
    }
}
