//! Checks that the installed etcd is a release that we can rely on.

use serde_json::Value;
use std::io;
use std::process::Command;

/// Runs `etcd --version`, and returns the version if it is supported. etcd reads all its flags
/// first, so one that it does not know is refused before the member has given anything up.
pub fn check(flags: &[String]) -> io::Result<String> {
    let output = Command::new("etcd").arg("--version").args(flags).output();
    let output = output.map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("cannot run etcd, which must be on PATH: {error}"),
        )
    })?;
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        let why = said.lines().next().unwrap_or_default();
        return Err(io::Error::other(format!("etcd does not start: {why}")));
    }
    judge(&String::from_utf8_lossy(&output.stdout)).map_err(io::Error::other)
}

/// etcd exits if the store has moved on to a later minor version. One that has not yet decided on
/// its version takes any.
pub fn may_join(ours: &str, of_store: &Value) -> Result<(), String> {
    let (mine, needed) = (
        numbers(ours),
        numbers(of_store.as_str().unwrap_or_default()),
    );
    match needed[..] {
        [major, minor, ..] if mine[..] < [major, minor][..] => Err(format!(
            "the store runs at version {major}.{minor} of etcd, which etcd {ours} cannot join; \
             install {major}.{minor} or later. This member's data is unchanged"
        )),
        _ => Ok(()),
    }
}

fn numbers(version: &str) -> Vec<u32> {
    let parts = version.split('.');
    parts.map_while(|number| number.parse().ok()).collect()
}

fn judge(output: &str) -> Result<String, String> {
    let version = output
        .lines()
        .find_map(|line| line.strip_prefix("etcd Version: "))
        .ok_or("`etcd --version` names no version")?;
    match numbers(version)[..] {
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

    #[test]
    fn an_older_etcd_does_not_try_to_join_a_newer_store() {
        let joins = |ours, store: &str| may_join(ours, &store.into()).is_ok();
        assert!(joins("3.5.3", "3.5.0") && joins("3.6.1", "3.4.0"));
        assert!(joins("3.4.23", "not_decided") && !joins("3.4.23", "3.5.0"));
    }
}
