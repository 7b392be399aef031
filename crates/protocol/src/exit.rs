//! How a node's process is proven to have exited (rule: wait-out-the-lease).
//!
//! Each node starts a *watcher*, a small process on the same machine. The watcher draws a secret,
//! gives the node only its hash, and reveals the secret once the kernel says that the node's
//! process is gone. Whoever holds the secret therefore knows that this very process will never
//! answer a client again, however late and by whichever route the secret has come.

use minicbor::{Decode, Encode};
use sha2::{Digest, Sha256};

/// It is drawn at random for each process, so it says nothing about a successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ExitSecret(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ExitHash(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// What a node has from its watcher, and from its predecessor's. It sends both when it joins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Watch {
    /// None if this process has no watcher.
    #[n(0)]
    pub hash: Option<ExitHash>,
    /// What an earlier watcher left in the data folder, in case no coordinator was there to hear.
    #[n(1)]
    pub predecessor: Option<ExitSecret>,
}

impl ExitSecret {
    pub fn hash(self) -> ExitHash {
        let digest = Sha256::digest(self.0);
        ExitHash(std::array::from_fn(|index| digest[index]))
    }
}
