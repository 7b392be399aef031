//! The keys and fields that one request's write commands have named, and what they did to them.

use scatterback_protocol::trade::Removal;
use std::ops::Range;

pub use scatterback_keyspace::view::touches::{MARKS, hash};

/// All of the key, or of the field, was replaced or removed.
pub const REPLACED: u64 = 1;
/// Some of the key's fields were written, and it is not known which.
pub const ANY_FIELD: u64 = 2;

/// On a field: it was taken or made by a command that did not name it. That makes others late, and not the command itself.
pub const TAKEN: u64 = 2;

/// A trim of more entries is late for any write of its stream.
const TRIMMED_MAX: u64 = 256;

/// From so many bytes on, repeats are weeded out as they come. A script may name one key a million times.
const TIDY_BYTES: usize = 1 << 20;

/// The more a write does to a key, the more writes it can undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A write command has named it, and has left it alone.
    Reads,
    /// It has added to it, or written fields by name.
    Adds,
    Changes,
    Replaces,
}

#[derive(Clone)]
pub struct Name {
    pub hash: u64,
    key: Range<usize>,
    pub class: Class,
    pub fields: Fields,
    /// The key gets a new entry.
    pub is_written: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fields {
    None,
    Listed,
    /// They are too many, or a trade's home has not told them.
    Unknown,
}

#[derive(Clone, Default)]
pub struct Named {
    names: Vec<Name>,
    keys: Vec<u8>,
    /// The hash of each one's key, and its own with a mark.
    fields: Vec<(u64, u64)>,
    /// The keys from which it has removed elements, other than by replacing them.
    removed: Vec<(u64, Removal)>,
    /// Nothing has been added since it was put in order.
    is_tidy: bool,
    /// What it took when it was last shrunk.
    tidy_bytes: usize,
}

/// The bits of a [mark](Named::mark_of). Release 0.5.0 sends and reads only the lowest two.
mod mark {
    pub const REPLACES: u8 = 1;
    pub const CHANGES: u8 = 2;
    pub const FIELDS: u8 = 3;
    pub const HAS_MORE: u8 = 4;
    pub const ONLY_READS: u8 = 8;
    pub const NO_ENTRY: u8 = 16;
    pub const HAS_FIELDS: u8 = 32;
}

impl Name {
    /// Whether it was to overwrite or remove something, and has found nothing to do.
    #[inline]
    pub fn needs_trace(&self) -> bool {
        !self.is_written && (self.class > Class::Adds || self.fields != Fields::None)
    }
}

impl Named {
    #[inline]
    pub fn clear(&mut self) {
        if !self.names.is_empty() || !self.fields.is_empty() {
            if self.bytes() > TIDY_BYTES {
                *self = Named::default();
            }
            self.names.clear();
            self.keys.clear();
            self.fields.clear();
            self.removed.clear();
        }
    }

    /// Whether the request is no write.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    #[inline]
    pub fn add(&mut self, key: &[u8], class: Class, is_written: bool) {
        if self.bytes() > TIDY_BYTES + 2 * self.tidy_bytes {
            self.shrink();
        }
        self.is_tidy = false;
        self.names.push(Name {
            hash: hash(key),
            key: self.keys.len()..self.keys.len() + key.len(),
            class,
            fields: Fields::None,
            is_written,
        });
        self.keys.extend_from_slice(key);
    }

    /// For the key that was added last. Each is a hash with its marks.
    #[inline]
    pub fn add_fields(&mut self, fields: impl Iterator<Item = u64>) {
        let name = self.names.last_mut().expect("fields follow their key");
        for field in fields {
            if field & TAKEN == 0 {
                name.fields = Fields::Listed;
            }
            self.fields.push((name.hash, field));
        }
    }

    /// A command has removed too many of this key's fields to list.
    pub fn note_many_taken(&mut self, key: &[u8]) {
        self.add(key, Class::Changes, true);
        self.names.last_mut().expect("it was just added").fields = Fields::Unknown;
    }

    /// A command has added a stream's entry of this number, and has `trimmed` those that follow so many. Entries count
    /// as fields, so a producer for a capped stream is late only if it would push out a newer one.
    #[inline]
    pub fn note_entry(&mut self, key: &[u8], number: u64, trimmed: Range<u64>) {
        let of_key = hash(key);
        let field = |number: u64| (of_key, hash((of_key, number)) | REPLACED);
        self.fields.push((of_key, field(number).1 | TAKEN));
        if trimmed.end - trimmed.start > TRIMMED_MAX {
            self.note_many_taken(key);
        } else if !trimmed.is_empty() {
            self.add(key, Class::Adds, true);
            self.names.last_mut().expect("it was just added").fields = Fields::Listed;
            self.fields.extend(trimmed.map(|it| field(it + 1)));
        }
    }

    pub fn note_removal(&mut self, key: &[u8], removal: Removal) {
        self.removed.push((hash(key), removal));
    }

    /// Must precede any look-up. Each key is then named once.
    #[inline]
    pub fn tidy(&mut self) {
        if std::mem::replace(&mut self.is_tidy, true) || self.names.len() <= 1 {
            return;
        }
        self.names.sort_unstable_by_key(|it| it.hash);
        self.names.dedup_by(|other, it| {
            let is_same = other.hash == it.hash;
            if is_same {
                (it.class, it.fields) = (it.class.max(other.class), it.fields.max(other.fields));
                it.is_written |= other.is_written;
            }
            is_same
        });
    }

    /// The same for one that is kept.
    #[cold]
    pub fn shrink(&mut self) {
        self.tidy();
        let mut keys = Vec::new();
        for name in &mut self.names {
            keys.extend_from_slice(&self.keys[name.key.clone()]);
            name.key = keys.len() - name.key.len()..keys.len();
        }
        self.keys = keys;
        self.fields.sort_unstable();
        self.fields.dedup();
        self.removed.sort_unstable();
        self.removed.dedup();
        self.tidy_bytes = self.bytes();
    }

    #[inline]
    fn bytes(&self) -> usize {
        self.keys.len() + size_of_val(&self.names[..]) + size_of_val(&self.fields[..])
    }

    /// Those that count as written, even if nothing has changed.
    #[inline]
    pub fn counted(&self) -> impl DoubleEndedIterator<Item = &Name> {
        self.names.iter().filter(|it| it.class != Class::Reads)
    }

    #[inline]
    pub fn hashes(&self) -> impl ExactSizeIterator<Item = u64> {
        self.names.iter().map(|it| it.hash)
    }

    #[inline]
    pub fn fields(&self) -> impl DoubleEndedIterator<Item = u64> + ExactSizeIterator {
        self.fields.iter().map(|it| it.1)
    }

    #[inline]
    pub fn key(&self, name: &Name) -> &[u8] {
        &self.keys[name.key.clone()]
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<&Name> {
        match &self.names[..] {
            [only] => (self.key(only) == key).then_some(only),
            all => Some(&all[all.binary_search_by_key(&hash(key), |it| it.hash).ok()?]),
        }
    }

    /// The keys whose elements it may remove, and how.
    pub fn removals(&self) -> impl Iterator<Item = (u64, Removal)> {
        let replaced = self.names.iter().filter(|it| it.class == Class::Replaces);
        (replaced.map(|it| (it.hash, Removal::Discard))).chain(self.removed.iter().copied())
    }

    // The rest is for a trade, once it is shrunk.

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.names.iter().map(|it| self.key(it))
    }

    pub fn only_adds(&self) -> bool {
        self.fields().all(|it| it & TAKEN != 0)
            && self.names.iter().all(|it| it.class <= Class::Adds)
    }

    /// The worst that it does to this key's elements.
    pub fn removal_from(&self, key: &[u8]) -> Option<Removal> {
        let name = self.find(key)?;
        let is_there = |it: &Removal| self.removed.binary_search(&(name.hash, *it)).is_ok();
        let replaced = (name.class == Class::Replaces).then_some(Removal::Discard);
        replaced.or([Removal::Discard, Removal::Routine]
            .into_iter()
            .find(is_there))
    }

    /// Leaves out the keys that are not wanted.
    pub fn only(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Named {
        let mut part = Named::default();
        for name in self.names.iter().filter(|it| is_wanted(self.key(it))) {
            part.add(self.key(name), name.class, name.is_written);
            part.names.last_mut().expect("it was just added").fields = name.fields;
            part.fields.extend(self.fields_of(self.key(name)));
        }
        let is_kept = |it: &&(u64, _)| part.names.binary_search_by_key(&it.0, |it| it.hash).is_ok();
        part.removed = self.removed.iter().filter(is_kept).copied().collect();
        part
    }

    pub fn fields_of(&self, key: &[u8]) -> &[(u64, u64)] {
        let (key, all) = (hash(key), &self.fields);
        &all[all.partition_point(|it| it.0 < key)..all.partition_point(|it| it.0 <= key)]
    }

    /// What a key's lender is told of it, if it is named.
    pub fn mark_of(&self, key: &[u8]) -> Option<u8> {
        let name = self.find(key)?;
        let has_fields = name.fields != Fields::None;
        let class = match name.class {
            Class::Reads => mark::ONLY_READS,
            Class::Adds => mark::FIELDS * u8::from(has_fields),
            Class::Changes => mark::CHANGES,
            Class::Replaces => mark::REPLACES,
        };
        let no_entry = mark::NO_ENTRY * u8::from(!name.is_written);
        Some(class | mark::HAS_MORE | no_entry | (mark::HAS_FIELDS * u8::from(has_fields)))
    }

    /// What a lender makes of those. Another build may hash differently, and its fields then match no key.
    pub fn of_marks<'k>(
        marked: impl Iterator<Item = (&'k [u8], u8)>,
        fields: Option<&[(u64, u64)]>,
    ) -> Named {
        let mut named = Named::default();
        named.fields.extend(fields.unwrap_or_default());
        named.fields.sort_unstable();
        for (key, bits) in marked {
            let has = |bit| bits & bit != 0;
            let class = match bits & mark::FIELDS {
                _ if has(mark::ONLY_READS) => Class::Reads,
                mark::CHANGES if has(mark::HAS_MORE) => Class::Changes,
                mark::CHANGES | mark::REPLACES => Class::Replaces,
                _ => Class::Adds,
            };
            named.add(key, class, !has(mark::NO_ENTRY));
            if has(mark::HAS_FIELDS) || bits == mark::FIELDS {
                let are_listed = named.fields_of(key).iter().any(|it| it.1 & TAKEN == 0);
                let name = named.names.last_mut().expect("it was just added");
                name.fields = if are_listed {
                    Fields::Listed
                } else {
                    Fields::Unknown
                };
            }
        }
        named.tidy();
        named
    }
}
