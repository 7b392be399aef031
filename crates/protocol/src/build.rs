//! Which program a process runs. Operators are shown it, and nothing is decided by it: that is what
//! [feature levels](crate::level) are for.

use minicbor::{Decode, Encode};
use serde::{Serialize, Serializer};
use std::fmt;
use std::sync::OnceLock;

/// Only the program's own crate knows the commit. Otherwise each commit would recompile every crate.
static COMMIT: OnceLock<u32> = OnceLock::new();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Build {
    /// The major, minor and patch number.
    #[n(0)]
    pub version: [u16; 3],
    /// The first eight digits of the commit's hash, if the source has said.
    #[n(1)]
    pub commit: Option<u32>,
}

impl Build {
    pub fn own() -> Build {
        let version = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Build {
            version: version.map(|it| it.parse().expect("a version has small numbers")),
            commit: COMMIT.get().copied(),
        }
    }

    /// Anything but a hash leaves the commit unknown.
    pub fn set_own_commit(hash: &str) {
        if let Some(Ok(commit)) = hash.get(..8).map(|it| u32::from_str_radix(it, 16)) {
            COMMIT.get_or_init(|| commit);
        }
    }

    pub fn version(self) -> String {
        self.version.map(|it| it.to_string()).join(".")
    }

    pub fn commit(self) -> String {
        (self.commit).map_or("unknown".into(), |it| format!("{it:08x}"))
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.commit {
            Some(_) => write!(f, "{} ({})", self.version(), self.commit()),
            None => f.write_str(&self.version()),
        }
    }
}

impl Serialize for Build {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
