//! The order to a client's session to take no more requests, and to close once it has answered those that it has.

use crate::clients::Latch;
use scatterback_client::Error;
use std::cell::Cell;
use std::time::Duration;
use tokio::time::Instant;

/// For so long, a session of a proxy that stops reads on while it need not wait for input.
const READING_ON: Duration = Duration::from_millis(500);
/// A blocking command of a pipeline gets this long to find what is there.
const LAST_TRY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Ending {
    latch: Latch,
    drops_input: Cell<bool>,
    reads_until: Cell<Option<Instant>>,
    /// The session waits for the rest of a transaction. A library may send that on its next connection, by itself.
    pub awaits_exec: Cell<bool>,
}

impl Ending {
    /// Not even the requests that have been read are to begin.
    pub fn set(&self) {
        self.drops_input.set(true);
        self.latch.set();
    }

    /// The requests that have come still run. A stock library would send all of a pipeline again if
    /// only a part were answered.
    pub fn set_after_input(&self) {
        self.reads_until.set(Some(Instant::now() + READING_ON));
        self.latch.set();
    }

    pub fn is_set(&self) -> bool {
        self.latch.is_set()
    }

    pub fn may_read_on(&self) -> bool {
        self.reads_until.get().is_none_or(|it| Instant::now() < it)
    }

    /// The proxy is stopping, and the client is still there.
    pub fn is_only_stopping(&self) -> bool {
        self.is_set() && !self.drops_input()
    }

    /// Puts off the end of a blocking command that `began` so lately that it may not be waiting yet.
    pub async fn allow_last_try(&self, began: Instant) {
        if self.is_only_stopping() {
            tokio::time::sleep_until(began + LAST_TRY).await;
        }
    }

    /// What a blocked command gets whose wait has been ended: nothing, so that its library sends it again. But that
    /// would send the rest of a pipeline again too, so in one it gets an error.
    pub fn end_wait(&self, is_pipelined: bool) -> Result<Option<Vec<u8>>, Error> {
        if is_pipelined && self.is_only_stopping() {
            return Err(Error::Server("UNAVAILABLE the proxy is stopping".into()));
        }
        self.set();
        Ok(None)
    }

    pub fn drops_input(&self) -> bool {
        self.drops_input.get()
    }

    pub async fn wait(&self) {
        self.latch.wait().await;
        if self.awaits_exec.get()
            && !self.drops_input()
            && let Some(until) = self.reads_until.get()
        {
            // It is rare, and would add to the size of every connection's future.
            Box::pin(tokio::time::sleep_until(until)).await
        }
    }
}
