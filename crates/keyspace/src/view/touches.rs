//! What the running command has really done to its keys (rule: no-late-writes).
//!
//! The view and the collections note it as they work, so no command can leave a change out.

use super::View;
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use foldhash::fast::FixedState;
use std::hash::{BuildHasher, Hash};

/// These bits of a [`hash`] are free to say what was done.
pub const MARKS: u64 = 3;

/// Stands for a key, or for a key's hash and a field. Masters tell each other these, so all hash alike.
pub fn hash(name: impl Hash) -> u64 {
    FixedState::default().hash_one(name) & !MARKS
}

/// What is noted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Noting {
    /// For a read, and for expiry, which is no command's doing.
    #[default]
    Nothing,
    /// The keys and fields that are written.
    Changes,
    /// Also the fields that are looked up, since the command might have written them had they been otherwise.
    LookUps,
}

/// What was done to a field, which may also be a member, a stream's entry or a pending one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    /// It was looked up.
    Seen,
    /// It was given a value.
    Put,
    /// It was removed, or its deadline was set.
    Ended,
    /// It stands for too many to list.
    Many,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Written {
    No,
    Yes,
    /// And the command has owned up to it.
    Named,
}

/// See [`View::touches`].
pub struct Touches<'a> {
    pub(crate) noting: Noting,
    /// The command only adds to the values of the fields that it puts.
    pub only_counts: bool,
    /// It leaves alone those that are there.
    pub only_creates: bool,
    /// For each of the request's writes.
    written: ArenaVec<'a, Written>,
    /// The places of those that this command has made.
    places: ArenaVec<'a, usize>,
    /// The hash of each one's key, and its own.
    fields: ArenaVec<'a, (u64, u64, Touch)>,
    /// The last key with its hash, since a long one may have many fields.
    last_key: Option<(&'a [u8], u64)>,
}

impl<'a> Touches<'a> {
    pub(super) fn new(arena: &'a Bump) -> Self {
        Touches {
            noting: Noting::Nothing,
            only_counts: false,
            only_creates: false,
            written: ArenaVec::new_in(arena),
            places: ArenaVec::new_in(arena),
            fields: ArenaVec::new_in(arena),
            last_key: None,
        }
    }

    /// Forgets the last command.
    #[inline]
    pub fn begin(&mut self, noting: Noting) {
        (self.places.iter()).for_each(|&it| self.written[it] = Written::No);
        self.places.clear();
        self.fields.clear();
        (self.noting, self.only_counts, self.only_creates) = (noting, false, false);
    }

    /// For a command whose arguments make it a read.
    pub fn ignore_look_ups(&mut self) {
        if self.noting == Noting::LookUps {
            self.noting = Noting::Changes;
        }
    }

    #[inline]
    pub(super) fn note_write(&mut self, place: usize) {
        if self.noting == Noting::Nothing {
            return;
        }
        while self.written.len() <= place {
            self.written.push(Written::No);
        }
        if std::mem::replace(&mut self.written[place], Written::Yes) == Written::No {
            self.places.push(place);
        }
    }

    #[inline]
    pub(crate) fn note<F: Hash>(
        &mut self,
        key: &'a [u8],
        fields: impl IntoIterator<Item = F>,
        touch: Touch,
    ) {
        if self.noting != Noting::Nothing {
            let known = self.last_key.filter(|it| std::ptr::eq(it.0, key));
            let key = self
                .last_key
                .insert(known.unwrap_or_else(|| (key, hash(key))))
                .1;
            (self.fields).extend(fields.into_iter().map(|it| (key, hash((key, it)), touch)));
        }
    }

    /// Must precede [`Self::fields_of`].
    #[inline]
    pub fn sort(&mut self) {
        if self.fields.len() > 1 {
            self.fields.sort_unstable();
            self.fields.dedup();
        }
    }

    /// The hash of each field of this key that was touched.
    #[inline]
    pub fn fields_of(&self, key: &[u8]) -> impl ExactSizeIterator<Item = (u64, Touch)> + Clone {
        let all = &self.fields[..];
        let own = match all {
            [] => all,
            _ => {
                let key = hash(key);
                &all[all.partition_point(|it| it.0 < key)..all.partition_point(|it| it.0 <= key)]
            }
        };
        own.iter().map(|it| (it.1, it.2))
    }
}

/// Whether the running command has written this key, which it names.
#[inline]
pub fn owns_write_of(keys: &mut View, key: &[u8]) -> bool {
    let place = keys.position(key);
    let written = place.and_then(|it| keys.touches.written.get_mut(it));
    let written = written.filter(|it| **it != Written::No);
    written.map(|it| *it = Written::Named).is_some()
}

/// The keys that it has written, and for which [`owns_write_of`] was not asked.
#[inline]
pub fn unnamed_writes<'a>(keys: &View<'a, '_>) -> impl Iterator<Item = &'a [u8]> {
    let places = keys.touches.places.iter();
    (places.filter(|&&it| keys.touches.written[it] == Written::Yes))
        .map(|&it| keys.effects.writes[it].key)
        .filter(|key| !key.starts_with(&keys.hidden_prefix(0)[..3]))
}

/// Whether it has written this key as a collection whose items are found by name.
pub fn has_written_fields(keys: &View, key: &[u8]) -> bool {
    let write = keys.position(key).map(|it| &keys.effects.writes[it]);
    write.is_some_and(|it| {
        crate::types::Type::of(it.kind, it.value).is_some_and(|of| of.has_fields())
    })
}

/// Runs `body`, whose writes are no doing of the command's.
pub(crate) fn unnoted<'a, 'log, T>(
    keys: &mut View<'a, 'log>,
    body: impl FnOnce(&mut View<'a, 'log>) -> T,
) -> T {
    let noting = std::mem::take(&mut keys.touches.noting);
    let result = body(keys);
    keys.touches.noting = noting;
    result
}
