//! A client that waits for room. A master can be full while others are not, until the balancer has moved some slots.

use scatterback_client::{Client, Command, Error, Reply};
use scatterback_protocol::DISKS_FULL;
use std::cell::Cell;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// The cluster is taken to be full once no request has succeeded for so long.
const STANDSTILL_MAX: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);

pub struct Patient {
    pub inner: Client,
    /// When the last progress was seen.
    progress: Cell<Instant>,
    patience: Duration,
}

impl Patient {
    /// It waits only if all keys `may_fit` the cluster.
    pub fn new(inner: Client, may_fit: bool) -> Patient {
        let progress = Instant::now().into();
        Patient {
            inner,
            progress,
            patience: STANDSTILL_MAX * u32::from(may_fit),
        }
    }

    pub async fn call(&self, command: Command) -> Result<Reply, Error> {
        self.persist(async || self.inner.call(command.clone()).await)
            .await
    }

    pub async fn transaction(&self, commands: &[Command]) -> Result<Vec<Reply>, Error> {
        self.persist(async || self.inner.transaction(commands).await)
            .await
    }

    /// Such a refusal means that the request had no effect.
    async fn persist<T>(&self, attempt: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match attempt().await {
                Err(error) if is_full(&error) && self.progress.get().elapsed() < self.patience => {
                    sleep(PAUSE).await
                }
                result => return result.inspect(|_| self.progress.set(Instant::now())),
            }
        }
    }
}

/// Whether the memory or the disks have no room. Keys can then still be deleted.
pub fn is_full(error: &Error) -> bool {
    matches!(error, Error::Server(why) | Error::NoEffect(why) if why.starts_with("OOM") || why.ends_with(DISKS_FULL))
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_client::routing::error_of;

    /// `restore` names the lack of room, and removes its half-built keys, only after such an error.
    #[test]
    fn restore_takes_full_disks_for_a_lack_of_room() {
        assert!(is_full(&error_of("OOM the memory is full".into())));
        let why = "TRYAGAIN a write needs three other machines whose disks are not nearly full";
        let refusal = error_of(why.into());
        assert!(is_full(&refusal), "full disks pass for a silent node");
    }
}
