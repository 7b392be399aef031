//! What a request has done to which keys, for keyspace notifications and for clients' caches.
//!
//! A view takes notes only while somebody listens. They count once the request's writes are saved.

use crate::collection::Hash;
use crate::outcome::Outcome;
use crate::string::using_only;
use crate::view::{Value, View};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_protocol::events::Classes;
use std::sync::Arc;

/// The end of a key's lifetime.
pub const EXPIRED: Note = Note::Event(Classes::EXPIRED, "expired");
/// The end of the lifetimes of some of a hash's fields.
pub const FIELDS_EXPIRED: Note = Note::Event(Classes::EXPIRED, "hexpired");
/// The event of a key that is deleted, or has lost its last item.
pub const DELETED: Note = Note::Event(Classes::GENERIC, "del");

/// Beyond so many notes, only those that events need are taken. Clients' caches are then emptied.
pub const NOTES_MAX: usize = 1 << 16;

/// Something that has happened to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note {
    /// A command that only reads has named it.
    Read,
    /// A command has written it.
    Written {
        /// It has been deleted.
        is_gone: bool,
    },
    /// A keyspace notification, with its class and its name.
    Event(Classes, &'static str),
}

/// The notes of a running request, in order.
pub struct Notebook<'a> {
    /// Whether changes are noted.
    pub is_open: bool,
    /// Whether reads are noted outside scripts too.
    pub has_reads: bool,
    /// The events that are published.
    pub classes: Classes,
    /// Each with its key.
    pub notes: ArenaVec<'a, (Note, &'a [u8])>,
    /// Those of the job or the trade whose result the request has taken on.
    pub(crate) adopted: Option<Arc<Notes>>,
}

/// The same away from their request.
#[derive(Default)]
pub struct Notes {
    keys: Vec<u8>,
    /// Each with the end of its key.
    notes: Vec<(Note, usize)>,
}

impl<'a> Notebook<'a> {
    #[inline]
    pub(crate) fn new(arena: &'a Bump) -> Self {
        Notebook {
            is_open: false,
            has_reads: false,
            classes: Classes::default(),
            notes: ArenaVec::new_in(arena),
            adopted: None,
        }
    }

    /// A run whose result counts only later always takes notes, since somebody may begin to listen meanwhile.
    pub fn open(&mut self, classes: Classes, has_reads: bool) {
        (self.is_open, self.classes, self.has_reads) = (true, classes, has_reads);
    }

    /// Does nothing unless it is open.
    #[inline]
    pub fn add(&mut self, note: Note, key: &'a [u8]) {
        if self.is_open {
            self.add_now(note, key);
        }
    }

    #[inline(never)]
    fn add_now(&mut self, note: Note, key: &'a [u8]) {
        if self.classes.is_on() {
            return self.notes.push((note, key));
        }
        self.add_for_caches(note, key);
    }

    /// This adds it even if the notebook is closed.
    pub fn add_for_caches(&mut self, note: Note, key: &'a [u8]) {
        if self.notes.len() <= NOTES_MAX && self.notes.last() != Some(&(note, key)) {
            self.notes.push((note, key));
        }
    }

    /// The writes since there were `count` notes are not the command's. They stand for these events.
    pub(crate) fn replace_since(&mut self, count: usize, events: &[Note], key: &'a [u8]) {
        self.notes.truncate(count);
        events.iter().for_each(|&it| self.add(it, key));
    }

    /// None if there is nothing to tell anybody.
    #[inline]
    pub fn finish(&self) -> Option<Arc<Notes>> {
        match (self.is_open, self.notes.is_empty()) {
            (false, _) => None,
            (true, true) => self.adopted.clone(),
            (true, false) => {
                let adopted = self.adopted.iter().flat_map(|it| it.iter_from(0));
                Some(Arc::new(
                    self.notes.iter().copied().chain(adopted).collect(),
                ))
            }
        }
    }
}

impl Notes {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.notes.len()
    }

    /// All but the first so many, each with its key.
    pub fn iter_from(&self, first: usize) -> impl Iterator<Item = (Note, &[u8])> + Clone {
        let mut start = first.checked_sub(1).map_or(0, |it| self.notes[it].1);
        (self.notes[first..].iter())
            .map(move |&(note, end)| (note, &self.keys[std::mem::replace(&mut start, end)..end]))
    }
}

impl<'k> FromIterator<(Note, &'k [u8])> for Notes {
    fn from_iter<I: IntoIterator<Item = (Note, &'k [u8])>>(notes: I) -> Notes {
        let mut all = Notes::default();
        for (note, key) in notes {
            all.keys.extend_from_slice(key);
            all.notes.push((note, all.keys.len()));
        }
        all
    }
}

/// Whether a key exists. This counts as neither a hit nor a miss.
pub fn exists<'a>(keys: &mut View<'a, '_>, key: &'a [u8]) -> Outcome<bool> {
    let counts = (keys.effects.hits, keys.effects.misses);
    let exists = using_only(keys, 0..0, |keys| keys.is_there_to_replace(key));
    (keys.effects.hits, keys.effects.misses) = counts;
    exists
}

/// Deletes a key that has expired, or whose fields all have.
pub(crate) fn expire<'a>(keys: &mut View<'a, '_>, key: &'a [u8], value: Value) {
    let events: &[Note] = if keys.is_past(value.expires_at_ms) {
        keys.effects.expired += 1;
        &[EXPIRED]
    } else {
        keys.count_expired_fields(Hash::unexpired_deadlines(value));
        &[FIELDS_EXPIRED, DELETED]
    };
    let noted = of(keys).notes.len();
    keys.delete(key);
    if value.kind.is_key() {
        of(keys).replace_since(noted, events, key);
    }
}

/// Deletes a key to make room, and returns whether it was there.
pub fn evict<'a>(keys: &mut View<'a, '_>, key: &'a [u8]) -> Outcome<bool> {
    let is_there = exists(keys, key)?;
    if is_there {
        let noted = of(keys).notes.len();
        keys.delete(key);
        of(keys).replace_since(noted, &[Note::Event(Classes::EVICTED, "evicted")], key);
    }
    Ok(is_there)
}

/// The notebook of a view.
#[inline]
pub fn of<'v, 'a>(keys: &'v mut View<'a, '_>) -> &'v mut Notebook<'a> {
    &mut keys.effects.notebook
}
