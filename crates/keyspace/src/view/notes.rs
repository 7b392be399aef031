//! What a request does to which keys, for keyspace notifications. A view takes notes only while those are on.

use super::View;
use crate::outcome::Outcome;
use crate::string::using_only;
use scatterback_log::{Kind, Write};
use scatterback_protocol::events::{Classes, Events};
use scatterback_spec::events::{Event, Left};

/// Something that has happened to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note {
    /// The key or some of its fields were found expired. That comes before whatever the command does.
    Found(Event<'static>),
    /// The command's row says what event this is.
    Written(Left),
    /// The command has named the event itself.
    Named(Event<'static>),
}

/// Those of a running request.
pub struct Notebook<'a> {
    /// Of the commands that have ended.
    pub events: Events,
    /// Since then, each with its key.
    pub notes: Vec<(Note, &'a [u8])>,
}

impl Notebook<'_> {
    /// Makes events of the notes that were taken outside any write command. A write there, such as a flush's, has none.
    pub fn settle(&mut self) -> &mut Events {
        for (note, key) in self.notes.drain(..) {
            if let Note::Found(event) | Note::Named(event) = note {
                self.events.push(event, key);
            }
        }
        &mut self.events
    }
}

/// Has the view take notes for these classes, if there are any.
#[inline]
pub fn open(keys: &mut View, classes: Classes) {
    if !classes.is_empty() {
        let (events, notes) = (Events::of(classes), Vec::new());
        keys.effects.notebook = Some(Box::new(Notebook { events, notes }));
    }
}

/// The classes for which it takes notes.
pub fn classes(keys: &View) -> Classes {
    (keys.effects.notebook.as_ref()).map_or(Classes::NONE, |it| it.events.classes())
}

/// None unless it takes notes.
#[inline]
pub fn of<'v, 'a>(keys: &'v mut View<'a, '_>) -> Option<&'v mut Notebook<'a>> {
    keys.effects.notebook.as_deref_mut()
}

/// For an event that does not follow from the command's row.
#[inline]
pub fn name<'a>(keys: &mut View<'a, '_>, event: Event<'static>, key: &'a [u8]) {
    if let Some(notebook) = of(keys) {
        notebook.notes.push((Note::Named(event), key));
    }
}

/// Whether a key exists, for a command that may replace it unread. This counts as neither a hit nor a miss.
pub fn exists<'a>(keys: &mut View<'a, '_>, key: &'a [u8]) -> Outcome<bool> {
    let counts = (keys.effects.hits, keys.effects.misses);
    let kind = using_only(keys, 0..0, |keys| keys.kind_to_replace(key));
    (keys.effects.hits, keys.effects.misses) = counts;
    Ok(kind?.is_some())
}

#[cold]
pub(super) fn note_write<'a>(keys: &mut View<'a, '_>, write: &Write<'a>) {
    let left = match (write.kind, write.expires_at_ms) {
        (Kind::Tombstone, _) => Left::Nothing,
        (_, None) => Left::Lasting,
        (_, Some(_)) => Left::Expiring,
    };
    if !write.key.starts_with(&keys.hidden_prefix(0)[..3])
        && let Some(notebook) = of(keys)
    {
        notebook.notes.push((Note::Written(left), write.key));
    }
}

/// Runs `write`, whose writes are not the command's but stand for these events.
pub(crate) fn finding<'a, 'log, T>(
    keys: &mut View<'a, 'log>,
    (events, key): (&[Event<'static>], &'a [u8]),
    write: impl FnOnce(&mut View<'a, 'log>) -> T,
) -> T {
    let mut notebook = keys.effects.notebook.take();
    if let Some(notebook) = &mut notebook {
        (notebook.notes).extend(events.iter().map(|&it| (Note::Found(it), key)));
    }
    let result = write(keys);
    keys.effects.notebook = notebook;
    result
}
