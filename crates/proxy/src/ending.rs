//! The order to a client's session to take no more requests, and to close once it has answered those that it has.

use crate::clients::Latch;
use std::cell::Cell;

#[derive(Default)]
pub struct Ending {
    latch: Latch,
    drops_input: Cell<bool>,
}

impl Ending {
    /// Not even the requests that have been read are to begin.
    pub fn set(&self) {
        self.drops_input.set(true);
        self.latch.set();
    }

    /// The requests that have been read still run. A stock library would send all of a pipeline again if
    /// only a part were answered.
    pub fn set_after_input(&self) {
        self.latch.set();
    }

    pub fn is_set(&self) -> bool {
        self.latch.is_set()
    }

    pub fn drops_input(&self) -> bool {
        self.drops_input.get()
    }

    pub async fn wait(&self) {
        self.latch.wait().await
    }
}
