//! Reads in one round trip: their sender asks the master's backups beside them (rule: witnesses-vouch).
//!
//! | file | concept |
//! |---|---|
//! | `asker` | one connection's rounds, and which replies may be believed |
//! | `pace` | whether the witnesses answer well enough to be asked |
//! | `asking`, `timer` | an asker on tokio |
//! | `post`, `departures` | sending the questions of all connections together |
//!
//! This file has what all connections of a process share.

mod asker;
mod asking;
mod departures;
mod pace;
mod post;
#[cfg(test)]
mod tests;
mod timer;

pub use asker::{Asker, Fate, UNCONFIRMED};
pub use asking::Asking;

use crate::connect::{Stream, ask};
use crate::{Command, Reply};
use scatterback_protocol::message::decode;
use scatterback_protocol::witness::{Pass, Witness};
use scatterback_protocol::{Addr, FeatureLevel, LogId, Time};
use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::timeout;

/// How long a node has to give a pass, and how soon it is asked again.
const PASS_TIMEOUT: Duration = Duration::from_secs(1);
/// Addresses come and go, so all passes are forgotten when there are more than this.
const PASSES_MAX: usize = 16_384;

/// The passes and the socket of a client, or of one thread of a proxy.
#[derive(Debug, Default)]
pub struct Witnesses {
    passes: Mutex<HashMap<Addr, Entry>>,
    post: post::Post,
    connections: AtomicU64,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    incarnation: LogId,
    /// Or when it was last asked for.
    pass: Result<Pass, Time>,
}

impl Witnesses {
    /// A node has shown that the cluster has reached this level.
    pub fn note_level(&self, level: u64) {
        (self.post.board.may_pack).fetch_or(level >= FeatureLevel::RELEASE_0_7.0.into(), Relaxed);
    }

    /// If it has none, it may call `fetch`, which is to have [`Self::fetch`] run.
    fn pass_for(&self, witness: Witness, now: Time, fetch: impl FnOnce()) -> Option<Pass> {
        let mut passes = self.passes();
        match passes.get(&witness.client_addr) {
            Some(it) if it.incarnation == witness.incarnation => match it.pass {
                Err(at) if at + PASS_TIMEOUT <= now => {}
                pass => return pass.ok(),
            },
            _ if passes.len() >= PASSES_MAX => passes.clear(),
            _ => {}
        }
        let (incarnation, pass) = (witness.incarnation, Err(now));
        passes.insert(witness.client_addr, Entry { incarnation, pass });
        drop(passes);
        fetch();
        None
    }

    /// Asks a node for a pass, on a connection that has been logged in and checked like any other.
    pub async fn fetch(
        self: Arc<Self>,
        node: Addr,
        connect: impl Future<Output = io::Result<Box<dyn Stream>>>,
    ) {
        let mut wire = Vec::new();
        Command::keyless("CLIENT").arg("WITNESS").encode(&mut wire);
        let ask = async { ask(&mut connect.await.ok()?, &wire, 1).await.ok()?.pop() };
        if let Ok(Some(Reply::Bytes(bytes))) = timeout(PASS_TIMEOUT, ask).await
            && let Ok(pass) = decode::<Pass>(&bytes)
            && let Some(entry) = self.passes().get_mut(&node)
            && entry.incarnation == pass.incarnation
        {
            entry.pass = Ok(pass);
        }
    }

    fn new_connection(&self) -> u64 {
        self.connections.fetch_add(1, Relaxed)
    }

    fn passes(&self) -> MutexGuard<'_, HashMap<Addr, Entry>> {
        self.passes.lock().expect("nothing panics under this lock")
    }
}
