//! What a node does so that the parts of a snapshot can end at one instant (rule: snapshots-share-an-instant).
//!
//! None of it is needed for safety. A snapshot sees for itself whether a hold has lasted, and its files name their cut.

use scatterback_log::Log;
use scatterback_protocol::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// No write waits longer than this for a snapshot.
pub const HOLD_MAX: Duration = Duration::from_millis(800);
/// After a hold, there is none for so many times as long. So no reader can stop the writers.
pub const REST_FACTOR: u32 = 4;
/// A note that is not renewed for so long is dropped.
pub const NOTE_LIFE: Duration = Duration::from_secs(30);
/// A snapshot that has not asked for changes for so long has ended.
const ROUND_MAX: Duration = Duration::from_secs(3);
const NOTES_MAX: usize = 1024;
const NOTE_BYTES_MAX: usize = 2 << 20;

/// A node's part in snapshots, apart from the copies that its log keeps.
#[derive(Default)]
pub struct Snapshots {
    pub hold: Hold,
    pub(crate) board: Board,
    /// When a snapshot last asked for changes.
    pub(crate) followed_at: Option<Time>,
}

/// A short while in which no further write counts as saved.
#[derive(Default)]
pub struct Hold {
    /// From when, and until when at the latest.
    span: Option<(Time, Time)>,
    rests_until: Time,
}

/// Where the parts of a snapshot leave notes for each other.
#[derive(Default)]
pub(crate) struct Board(BTreeMap<u64, (Time, Box<[u8]>)>);

impl Snapshots {
    /// Whether one is reading this node, and would have to copy again any slot that moved.
    pub fn are_running(&self, now: Time) -> bool {
        self.followed_at.is_some_and(|it| now < it + ROUND_MAX)
    }
}

impl Hold {
    /// Begins one, unless the last is too recent. One that has begun can only be shortened.
    pub(crate) fn set(&mut self, now: Time, length: Duration, log: &mut Log) {
        let end = now + length.min(HOLD_MAX);
        if let Some((_, until)) = &mut self.span {
            *until = end.min(*until);
        } else if now < end && self.rests_until <= now {
            self.span = Some((now, end));
            log.hold_saves();
        }
    }

    /// Ends it if it is due.
    pub fn poll(&mut self, now: Time, log: &mut Log) {
        if let Some((from, until)) = self.span.take_if(|it| it.1 <= now) {
            self.rests_until = now + (until - from) * REST_FACTOR;
            log.release_saves();
        }
    }

    /// When to call [`Self::poll`].
    pub fn due(&self) -> Time {
        self.span.map_or(Time::NEVER, |it| it.1)
    }
}

impl Board {
    /// Replaces the author's note, and returns whether there was room.
    pub fn post(&mut self, now: Time, author: u64, note: &[u8]) -> bool {
        self.0.retain(|&by, it| by != author && now < it.0);
        let bytes = note.len() + self.notes().map(<[u8]>::len).sum::<usize>();
        let has_room = self.0.len() < NOTES_MAX && bytes <= NOTE_BYTES_MAX;
        if has_room {
            self.0.insert(author, (now + NOTE_LIFE, note.into()));
        }
        has_room
    }

    pub fn notes(&self) -> impl Iterator<Item = &[u8]> {
        self.0.values().map(|it| &*it.1)
    }
}
