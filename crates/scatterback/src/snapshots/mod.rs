//! The way out of a cluster and the way in: `scatterback snapshot` and `scatterback restore`. Both
//! are ordinary clients. `journal/snapshots.md` gives the reasons for their design.
//!
//! | file | concept |
//! |---|---|
//! | `take` | `snapshot`: its flags and its file |
//! | `gather` | copying all slots, and following their changes until they agree |
//! | `shutter` | finding one instant of all masters |
//! | `meeting` | how several parts agree on that instant |
//! | `slot_reader` | reading one slot as it was at one instant |
//! | `pile` | where those copies and changes wait |
//! | `converter` | turning them into RDB |
//! | `manifest` | what marks a snapshot as whole |
//! | `restore` | `restore`: checking the files, and then going through them again |
//! | `leftovers` | what else lies in the folders that `restore` is given |
//! | `stretches` | the order in which the keys are loaded |
//! | `patient` | waiting while one master is full |
//! | `lanes` | how many keys of a slot are sent at once |
//! | `loader` | writing one key, in several steps if it is large |
//! | `torn` | `torn`: the keys that are refused since an accepted loss |

pub(crate) mod converter;
pub(crate) mod functions;
mod gather;
mod lanes;
mod leftovers;
pub(crate) mod limits;
pub(crate) mod loader;
mod manifest;
mod meeting;
mod patient;
pub(crate) mod pile;
pub mod restore;
mod shutter;
pub(crate) mod slot_reader;
mod stretches;
pub mod take;
pub mod torn;
mod unfinished;

use crate::flags::{self, ClientAccess};
use anyhow::{Context, anyhow};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use scatterback_client::{Client, Options};
use scatterback_names::Host;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

/// How long a request is tried. It outlasts a recovery, including the replay of a whole slot.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Args)]
pub(crate) struct ClusterFlags {
    /// The client addresses of some of the cluster's nodes
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    pub cluster: Vec<Host>,
    #[command(flatten)]
    pub access: ClientAccess,
}

impl ClusterFlags {
    /// The client works only while its runtime is being run.
    fn connect(&self) -> anyhow::Result<(Runtime, Client)> {
        const FIRST_CONTACT: Duration = Duration::from_secs(10);
        anyhow::ensure!(!self.cluster.is_empty(), "give --cluster HOST:PORT");
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let options = Options {
            timeout: PATIENCE,
            ..self.access.options()?
        };
        let hint = match options.tls {
            Some(_) => "",
            None => ", or it has TLS and needs --ca-file",
        };
        flags::some_addresses(&self.cluster)?;
        let connect = Client::connect_to(&self.cluster, options);
        let client = runtime.block_on(async { tokio::time::timeout(FIRST_CONTACT, connect).await });
        let client = client
            .ok()
            .with_context(|| format!("no cluster is serving at {}{hint}", self.cluster[0]))??;
        Ok((runtime, client))
    }
}

/// It is drawn only on a terminal.
pub(crate) fn progress_bar(length: u64, template: &str) -> anyhow::Result<ProgressBar> {
    Ok(ProgressBar::new(length).with_style(ProgressStyle::with_template(template)?))
}

/// Runs `job` on so many new threads, and `own` on this one.
fn on_threads(
    count: u8,
    job: impl Fn() -> anyhow::Result<()> + Sync,
    own: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let jobs = Vec::from_iter((0..count).map(|_| scope.spawn(&job)));
        let own = own();
        let results = jobs
            .into_iter()
            .map(|it| it.join().map_err(|_| anyhow!("a job panicked"))?);
        results.fold(own, Result::and)
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no job has panicked")
}

/// A key for a message: printable, and not too long.
pub(crate) fn quoted(key: &[u8]) -> String {
    const SHOWN_BYTES_MAX: usize = 80;
    match key.split_at_checked(SHOWN_BYTES_MAX) {
        Some((start, [_, ..])) => format!("\"{}...\"", start.escape_ascii()),
        _ => format!("\"{}\"", key.escape_ascii()),
    }
}
