//! Finds the closes that have got stuck on clients' machines while the proxy was paused.
//!
//! Such a close shows only by the reset that a reply brings, and no request has had a chance of one. So if
//! any socket is backed up after a pause, its client goes first, and the others' next writes wait a moment.
//! By then the reset has come, or the client's own silence has its writes listed or held back.

use crate::closes::Closes;
use crate::pipeline::SILENCE_MIN;
use foldhash::HashSet;
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// An idle proxy notes so often that it is running.
pub const PULSE: Duration = Duration::from_millis(25);
/// A session finds its silence at its first look after [`SILENCE_MIN`]. A busy machine delays those
/// looks, so the head start is counted in steps that it delays too.
const HEAD_START_PULSES: u8 = 7;

#[derive(Default)]
pub struct Pauses {
    ran_at: Cell<Option<Instant>>,
    pulses_left: Cell<u8>,
    /// The ids of the clients that have the head start.
    backed_up: RefCell<HashSet<u64>>,
}

impl Pauses {
    /// It never returns.
    pub async fn follow(&self, closes: &Closes) {
        loop {
            self.pulses_left.update(|it| it.saturating_sub(1));
            self.look(closes);
            sleep(PULSE).await;
        }
    }

    /// It must come before a read, which could empty a socket, and after one, which a pause may have delayed.
    pub fn look(&self, closes: &Closes) {
        let now = Instant::now();
        if (self.ran_at.replace(Some(now))).is_none_or(|it| now < it + SILENCE_MIN) {
            return;
        }
        closes.look_afresh();
        let found = closes.backed_up();
        if !found.is_empty() {
            let mut backed_up = self.backed_up.borrow_mut();
            if self.pulses_left.replace(HEAD_START_PULSES) == 0 {
                backed_up.clear();
            }
            backed_up.extend(found);
        }
        // With very many sockets, the search must not pass for the next pause.
        self.ran_at.set(Some(Instant::now()));
    }

    /// For how long the writes must wait that have just been read from this client.
    pub fn pulses_to_wait(&self, id: u64) -> u8 {
        match self.pulses_left.get() {
            left @ 1.. if !self.backed_up.borrow().contains(&id) => left,
            _ => 0,
        }
    }
}
