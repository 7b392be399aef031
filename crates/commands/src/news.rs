//! Keeps the notes of requests until their writes are saved, and then passes them on to those who listen
//! (rule: only-saved-is-shown).

use crate::host::Host;
use crate::outcome::Outcome;
use crate::pubsub::{Publication, Stamp};
use crate::shared::Shared;
use scatterback_keyspace::notes::{EXPIRED, Note, Notes};
use scatterback_log::{Log, WriteList};
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::events::Classes;
use scatterback_protocol::{Clock, Seq, Slot, Time};
use std::collections::VecDeque;
use std::sync::Arc;

/// One turn publishes the events among so many notes, which takes about a millisecond.
const NOTES_PER_TURN: usize = 2048;
/// Requests with events wait while so many notes do.
const NOTES_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct News {
    /// The cluster's setting, by the last map that this node had.
    pub classes: Classes,
    /// In the order of the requests.
    unsaved: VecDeque<Unsaved>,
    unpublished: VecDeque<Arc<Notes>>,
    /// How many of the first of those are done.
    published: usize,
    /// How many notes are in both queues.
    count: usize,
}

struct Unsaved {
    after: Seq,
    /// None for a flush.
    notes: Option<Arc<Notes>>,
    writer: Option<u64>,
}

impl News {
    /// The classes of which events are published.
    #[inline]
    pub fn published_classes(&self) -> Classes {
        Some(self.classes)
            .filter(|it| it.is_on())
            .unwrap_or_default()
    }

    pub fn add(&mut self, after: Seq, notes: Arc<Notes>, writer: Option<u64>) {
        self.count += notes.count();
        self.unsaved.push_back(Unsaved {
            after,
            notes: Some(notes),
            writer,
        });
    }

    pub fn has_room(&self) -> bool {
        self.count < NOTES_MAX
    }

    /// The log is dead, so its unsaved writes may never have happened.
    pub fn abandon_log(&mut self) {
        *self = News {
            classes: self.classes,
            ..News::default()
        };
    }
}

impl crate::definitions::Change for Classes {
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool> {
        Ok(next.events.replace(*self).unwrap_or_default() != *self)
    }
}

/// A flush has deleted keys, which calls back all copies and has no events.
pub(crate) fn note_flush(log: &Log, shared: &mut Shared) {
    if shared.tracking.is_on() {
        let (after, notes, writer) = (log.last_seq(), None, None);
        shared.news.unsaved.push_back(Unsaved {
            after,
            notes,
            writer,
        });
    }
}

/// A trade has staged these writes. Nobody reads their keys again until it is decided.
pub(crate) fn note_staged(
    writes: &[u8],
    (slot, writer): (Slot, u64),
    log: &Log,
    shared: &mut Shared,
) {
    if shared.tracking.is_on() && !Mutant::CopiesOutliveTrade.is_on() {
        let writes = WriteList::checked(writes).unwrap_or_default();
        let visible = writes.iter().filter(|it| Slot::of(it.key) == slot);
        let notes = visible.map(|it| {
            (
                Note::Written {
                    is_gone: !it.kind.is_key(),
                },
                it.key,
            )
        });
        (shared.news).add(log.last_seq(), Arc::new(notes.collect()), Some(writer));
    }
}

/// Passes on what has been saved. Returns when to be called again.
pub fn spread(clock: Clock, host: &mut dyn Host, shared: &mut Shared) -> Time {
    let (log, news, tracking) = (host.log(), &mut shared.news, &mut shared.tracking);
    let expired =
        log.take_expired(tracking.is_on() || news.published_classes().has(Classes::EXPIRED));
    if !expired.is_empty() {
        let notes = expired.iter().map(|key| (EXPIRED, &key[..]));
        news.add(log.last_seq(), Arc::new(notes.collect()), None);
    }
    let is_saved = |seq| log.is_saved(seq) || Mutant::MessageBeforeSaved.is_on();
    let mut is_flushed = false;
    while let Some(Unsaved { notes, writer, .. }) =
        news.unsaved.pop_front_if(|it| is_saved(it.after))
    {
        let Some(notes) = notes else {
            is_flushed = true;
            continue;
        };
        if tracking.is_on() {
            tracking.note_saved(&notes, writer);
        }
        match news.classes.is_on() {
            true => news.unpublished.push_back(notes),
            false => news.count -= notes.count(),
        }
    }
    if is_flushed {
        tracking.note_flush();
    }
    let wake = tracking.watch(clock, host);
    if !news.unpublished.is_empty() && shared.pubsub.has_room() {
        publish(host, shared);
        shared.pubsub.release_saved(host.log());
    }
    match shared.news.unpublished.is_empty() {
        true => wake,
        false => clock.now,
    }
}

fn publish(host: &dyn Host, Shared { news, pubsub, .. }: &mut Shared) {
    let (mut left, classes) = (NOTES_PER_TURN, news.classes);
    while let Some(notes) = news.unpublished.front().filter(|_| left > 0) {
        for (note, key) in notes.iter_from(news.published).take(left) {
            (news.published, news.count, left) = (news.published + 1, news.count - 1, left - 1);
            let (Note::Event(class, name), Some(myself)) = (note, host.myself()) else {
                continue;
            };
            if !classes.has(class) {
                continue;
            }
            // The home of a trade speaks for the other slots' owners.
            let owner = (host.map()).and_then(|it| it.owner(it.assignment_of(Slot::of(key))?));
            for mut event in Publication::of_event(name, key, owner.unwrap_or(myself).id, classes) {
                event.stamp = Some(Stamp::of(myself));
                pubsub.publish(event, Seq(0));
            }
        }
        if news.published == notes.count() {
            news.published = 0;
            news.unpublished.pop_front();
        }
    }
}
