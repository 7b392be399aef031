//! What `mirror` and `archive` share: they copy each slot, and then read its changes from the feed.
//! `journal/mirrors-and-archives.md` gives the reasons for their design.
//!
//! | file | concept |
//! |---|---|
//! | `source` | the cluster that is read |
//! | `reading` | which slots are read together, and what a read brings |
//! | `change` | the changes, and their commands |
//! | `progress` | the lag |
//! | `copies` | copying the slots that have no place in the feed yet, or have lost it |

mod change;
mod copies;
mod progress;
mod reading;
mod source;

pub use change::{Change, held, key_of, name_of};
pub use copies::SlotCopy;
pub use reading::News;
pub use source::{Source, SourceFlags};

use scatterback_protocol::Slot;
use scatterback_protocol::feed::Position;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

const BETWEEN_WARNINGS: Duration = Duration::from_secs(5);
/// The feed does not have them, and they seldom change.
const BETWEEN_LOOKS_AT_FUNCTIONS: Duration = Duration::from_secs(5);

/// No two calls about one slot overlap.
pub trait Sink {
    async fn take_copies(&self, copies: Vec<SlotCopy>) -> anyhow::Result<()>;
    async fn take_news(&self, news: News) -> anyhow::Result<()>;
    /// The code of all libraries of functions, whether or not they have changed.
    async fn take_libraries(&self, codes: Vec<Vec<u8>>) -> anyhow::Result<()>;
    /// Whether it would like a newer copy of a slot whose changes it has.
    fn wants_copy(&self, slot: Slot) -> bool;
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
    read_ended: Notify,
    warned: Cell<Option<Instant>>,
}

/// One slot.
#[derive(Clone, Copy, Default)]
struct Lane {
    /// Without one, it must be copied.
    position: Option<Position>,
    complete_ms: u64,
    /// The same if the nodes' times agree, which is good enough for showing the lag.
    fresh_ms: u64,
    /// The node at which it has last been read to the end.
    caught_up_at: Option<SocketAddr>,
    is_being_read: bool,
    /// No read of it begins meanwhile.
    is_being_copied: bool,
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

            read_ended: Notify::new(),
            warned: Cell::new(None),
        }
    }

    /// Has the sink save at this interval, and shows how far that has come.
    pub async fn run(&self, between_saves: Duration) -> anyhow::Result<Infallible> {
        let (source, copied) = (self.source, || {
            self.each_lane(|it| it.position).flatten().count()
        });
        tokio::select! {
            failure = source.progress.keep_time(&source.store) => failure,
            failure = self.keep_reading() => failure,
            failure = copies::keep_copying(self) => failure,
            failure = self.keep_functions() => failure,
            failure = self.keep_saving(between_saves) => failure,
            failure = source.progress.keep_reporting(&source.meter, copied) => failure,
        }
    }

    /// Ends when the sink has saved a copy of each slot.
    pub async fn await_complete(&self) {
        self.await_saved(1).await
    }

    /// Ends when the sink has saved every write that was acknowledged before this call.
    pub async fn drain(&self) -> anyhow::Result<()> {
        let until_ms = self.source.store.time_ms().await? + reading::SKEW_MS;
        self.await_saved(until_ms).await;
        Ok(())
    }

    async fn await_saved(&self, until_ms: u64) {
        while self.saved_ms.get() < until_ms {
            tokio::time::sleep(reading::BETWEEN_READS).await;
        }
    }

    async fn keep_functions(&self) -> anyhow::Result<Infallible> {
        loop {
            self.sink
                .take_libraries(self.source.libraries().await?)
                .await?;
            tokio::time::sleep(BETWEEN_LOOKS_AT_FUNCTIONS).await;
        }
    }

    async fn keep_saving(&self, pause: Duration) -> anyhow::Result<Infallible> {
        loop {
            let complete_ms = self.each_lane(|it| it.complete_ms).min();
            let fresh_ms = self.each_lane(|it| it.fresh_ms).min();
            let next = tokio::time::sleep(pause);
            self.sink.save().await?;
            self.saved_ms.set(complete_ms.unwrap_or(0));
            self.source.progress.note_saved(fresh_ms.unwrap_or(0));
            next.await;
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
