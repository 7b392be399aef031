//! A collection's entry lists the fields of its recent writes, so their dates go wherever its key does
//! (rule: fields-have-dates).
//!
//! A list that outgrows its entry goes into a *sheet* in the same record, and the entry begins a new one:
//!
//! ```text
//! hidden 'd' 2 id -> Tombstone: the list, which leads to the sheet before it
//! ```
//!
//! Sheets are swept like other tombstones. The date in the link to one then counts against every field.

use bumpalo::Bump;
use scatterback_datatypes::named::{Class, Fields, Name, Named};
use scatterback_keyspace::collection::Type;
use scatterback_log::field_dates::{Builder, Item, PADDING, items};
use scatterback_log::{Date, Dates, EntryDates, Kind, Log, Write, dates};
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;

/// A request that writes more fields of one key counts as writing all.
const FIELDS_MAX: usize = 1024;

/// Makes one list after another, the newest write first.
#[derive(Default)]
pub struct Lister {
    list: Builder,
    key: Dates,
}

/// The sheets of one record.
pub struct Sheets<'a> {
    pub arena: &'a Bump,
    pub all: Vec<Write<'a>>,
    slot: Slot,
    /// The record will have these numbers, so no later one has the same ids.
    next_id: u64,
    /// Lists that would take more are left out.
    room: usize,
}

impl<'a> Sheets<'a> {
    /// For the next record of this log.
    #[inline]
    pub fn new(slot: Slot, log: &Log, arena: &'a Bump) -> Sheets<'a> {
        Sheets {
            arena,
            all: Vec::new(),
            slot,
            next_id: log.last_seq().next().0,
            room: log.record_bytes_max() / 4,
        }
    }
}

/// Whether a write's entry is to have a list. That of a collection's last removal does if an earlier one `had_list`.
#[inline]
pub fn has_fields(write: &Write, had_list: bool) -> bool {
    match Type::of(write.kind, write.value) {
        Some(it) => !matches!(it, Type::List | Type::Chunks),
        None => had_list && write.kind == Kind::Tombstone,
    }
}

/// A list of so many bytes stays in its entry, also when it is old. See `journal/dates-of-fields.md`.
#[inline]
pub fn inline_bytes(write: &Write) -> usize {
    match write.kind {
        Kind::Collection => (write.value.len() / 12).clamp(24, PADDING.len()),
        _ => 64,
    }
}

/// Takes the lists and the sheets out of a record. Returns whether it had any.
#[cold]
pub fn shed(writes: &mut bumpalo::collections::Vec<Write>, slot: Slot) -> bool {
    let had_any = writes.iter().any(|it| !it.dates.fields.is_empty());
    writes.retain(|it| !dates::is_sheet(slot, it.key));
    writes.iter_mut().for_each(|it| it.dates.fields = &[]);
    had_any
}

impl Lister {
    /// For an entry of these dates. Returns false if a list would tell no more than those.
    #[inline]
    pub fn begin(&mut self, key: Dates) -> bool {
        self.key = key;
        self.list.begin(key.changed);
        key.changed != key.replaced && !Mutant::FieldsHaveNoDates.is_on()
    }

    /// What a request of this date has done to one key.
    #[inline]
    pub fn add_request(&mut self, named: &Named, name: &Name, date: Date) {
        let fields = named.listed_of(name);
        if name.fields == Fields::Unknown
            || name.class == Class::Replaces
            || fields.len() > FIELDS_MAX
        {
            self.add_unlisted(date);
        } else {
            self.list.add_fields(fields, date);
        }
    }

    /// What a write has brought along, with each date as it is to count.
    pub fn add_write(&mut self, own: EntryDates, counted: impl Fn(Date) -> Date) {
        for (item, date) in items(own) {
            match item {
                Item::Unlisted => self.add_unlisted(counted(date)),
                _ => self.list.add(item, counted(date)),
            }
        }
    }

    pub fn add_unlisted(&mut self, date: Date) {
        if date != self.key.replaced {
            self.list.add(Item::Unlisted, date);
        }
    }

    /// Ends the list of a write that has yet to meet its key's entry.
    pub fn end_own<'a>(&mut self, earlier: EntryDates, arena: &'a Bump) -> EntryDates<'a> {
        let (key, bytes) = (self.key, self.end_with(earlier));
        let fields = arena.alloc_slice_copy(if bytes.len() <= 16 * FIELDS_MAX {
            bytes
        } else {
            &[]
        });
        EntryDates { key, fields }
    }

    /// Ends the list of an entry that has room for so many bytes.
    #[inline]
    pub fn end<'a>(
        &mut self,
        earlier: EntryDates,
        inline_bytes: usize,
        sheets: &mut Sheets<'a>,
    ) -> EntryDates<'a> {
        let (key, arena, bytes) = (self.key, sheets.arena, self.end_with(earlier));
        let fits = |_: &usize| u16::try_from(bytes.len()).is_ok();
        let Some(room) = sheets.room.checked_sub(bytes.len()).filter(fits) else {
            return key.into();
        };
        sheets.room = room;
        let fields = arena.alloc_slice_copy(bytes);
        if fields.len() <= inline_bytes {
            return EntryDates { key, fields };
        }
        sheets.all.push(Write {
            dates: EntryDates {
                key: Dates::of(key.changed, false),
                fields,
            },
            ..Write::tombstone(arena.alloc(dates::sheet_key(sheets.slot, sheets.next_id)))
        });
        self.list.begin(key.changed);
        self.list.add(Item::Link(sheets.next_id), key.changed);
        sheets.next_id += 1;
        let fields = arena.alloc_slice_copy(self.list.end(EntryDates::NONE));
        EntryDates { key, fields }
    }

    #[inline]
    fn end_with(&mut self, earlier: EntryDates) -> &[u8] {
        match earlier.key.changed == self.key.replaced || Mutant::ListForgetsEarlierFields.is_on() {
            true => self.list.end(EntryDates::NONE),
            false => self.list.end(earlier),
        }
    }
}
