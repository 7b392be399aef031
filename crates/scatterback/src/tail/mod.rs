//! What `mirror` and `archive` share: they copy each slot, and then read its changes from the feed.
//! `journal/mirrors-and-archives.md` gives the reasons for their design.
//!
//! | file | concept |
//! |---|---|
//! | `source` | the cluster that is read |
//! | `reading` | which slots are read together, and what a read brings |
//! | `copies` | copying the slots that have no place in the feed yet, or have lost it |

mod copies;
mod reading;
mod source;

pub use copies::{Converter, SlotCopy};
pub use reading::{Change, News, Words, held, key_of, keys_of_mut};
pub use source::{Source, SourceFlags};

use crate::copying::Meter;
use scatterback_protocol::Slot;
use scatterback_protocol::feed::Position;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const BETWEEN_WARNINGS: Duration = Duration::from_secs(5);
/// The feed does not have them, and they seldom change.
const BETWEEN_LOOKS_AT_FUNCTIONS: Duration = Duration::from_secs(5);
const BETWEEN_REPORTS: Duration = Duration::from_millis(250);

/// No two calls about one slot overlap.
pub trait Sink {
    async fn take_copies(&self, copies: Vec<SlotCopy>) -> anyhow::Result<()>;
    async fn take_news(&self, news: News) -> anyhow::Result<()>;
    /// This is the reply to `FUNCTION DUMP`.
    async fn take_functions(&self, payload: &[u8]) -> anyhow::Result<()>;
    /// Whether it would like a newer copy of a slot whose changes it has.
    fn wants_copy(&self, _slot: Slot) -> bool {
        false
    }
    /// Ends when all that it had taken before is saved.
    async fn save(&self) -> anyhow::Result<()>;
}

pub struct Tail<'a, S> {
    source: &'a Source,
    sink: &'a S,
    /// By the slots' numbers.
    lanes: RefCell<Vec<Lane>>,
    /// The sink has saved every change up to this time.
    saved_ms: Cell<u64>,
    changes: Cell<u64>,
    warned: Cell<Option<Instant>>,
}

/// One slot.
#[derive(Clone, Copy, Default)]
struct Lane {
    /// Without one, it must be copied.
    position: Option<Position>,
    complete_ms: u64,
    /// The node at which it has last been read to the end.
    caught_up_at: Option<SocketAddr>,
    /// It is being read or copied.
    is_busy: bool,
    /// The operator has allowed its first position to be given up.
    may_start_over: bool,
}

impl<'a, S: Sink> Tail<'a, S> {
    pub fn new(source: &'a Source, sink: &'a S, positions: &BTreeMap<Slot, Position>) -> Self {
        let mut lanes = vec![Lane::default(); source.slots.last.index() + 1];
        let may_start_over = source.copies_again.take();
        for (slot, &position) in positions {
            let position = Some(position);
            lanes[slot.index()] = Lane {
                position,
                may_start_over,
                ..Lane::default()
            };
        }
        Tail {
            source,
            sink,
            lanes: lanes.into(),
            saved_ms: Cell::new(0),
            changes: Cell::new(0),
            warned: Cell::new(None),
        }
    }

    /// Has the sink save at this interval, and shows how far that has come.
    pub async fn run(&self, between_saves: Duration) -> anyhow::Result<Infallible> {
        tokio::select! {
            failure = self.keep_reading() => failure,
            failure = copies::keep_copying(self) => failure,
            failure = self.keep_functions() => failure,
            failure = self.keep_saving(between_saves) => failure,
            failure = self.keep_reporting() => failure,
        }
    }

    /// Ends when the sink has saved every write that was acknowledged before this call.
    pub async fn drain(&self) -> anyhow::Result<()> {
        let until_ms = self.source.store.time_ms().await? + reading::SKEW_MS;
        while self.saved_ms.get() < until_ms {
            tokio::time::sleep(reading::BETWEEN_READS).await;
        }
        Ok(())
    }

    async fn keep_functions(&self) -> anyhow::Result<Infallible> {
        let mut known = Vec::new();
        loop {
            let payload = self.source.functions().await?;
            if payload != known {
                self.sink.take_functions(&payload).await?;
                known = payload;
            }
            tokio::time::sleep(BETWEEN_LOOKS_AT_FUNCTIONS).await;
        }
    }

    async fn keep_saving(&self, pause: Duration) -> anyhow::Result<Infallible> {
        loop {
            let complete_ms = self.each_lane(|it| it.complete_ms).min();
            let next = tokio::time::sleep(pause);
            self.sink.save().await?;
            self.saved_ms.set(complete_ms.unwrap_or(0));
            next.await;
        }
    }

    async fn keep_reporting(&self) -> anyhow::Result<Infallible> {
        let (meter, slots) = (Meter::new(), self.source.slots.count());
        let (began_ms, began) = (self.source.store.time_ms().await?, Instant::now());
        let mut is_complete = false;
        loop {
            tokio::time::sleep(BETWEEN_REPORTS).await;
            let copied = self.each_lane(|it| it.position).flatten().count();
            let now_ms = began_ms + began.elapsed().as_millis() as u64;
            let lag_ms = now_ms.saturating_sub(self.saved_ms.get() + reading::SKEW_MS);
            let lag = match self.saved_ms.get() {
                0 => "not complete yet".into(),
                _ => format!("at most {:.1} s behind", lag_ms as f64 / 1000.0),
            };
            let changes = self.changes.get();
            let text = format!("{copied}/{slots} slots copied, {changes} changes, {lag}");
            match std::mem::replace(&mut is_complete, self.saved_ms.get() > 0) == is_complete {
                true => meter.show(text),
                false => meter.say(text),
            }
        }
    }

    fn each_lane<T>(&self, of: impl Fn(Lane) -> T) -> impl Iterator<Item = T> {
        self.source
            .slots
            .iter()
            .map(move |it| of(self.lanes.borrow()[it.index()]))
    }

    fn with_lane<T>(&self, slot: Slot, change: impl FnOnce(&mut Lane) -> T) -> T {
        change(&mut self.lanes.borrow_mut()[slot.index()])
    }

    fn warn(&self, text: std::fmt::Arguments) {
        if self
            .warned
            .get()
            .is_none_or(|it| it.elapsed() > BETWEEN_WARNINGS)
        {
            self.warned.set(Some(Instant::now()));
            tracing::warn!("{text}");
        }
    }
}
