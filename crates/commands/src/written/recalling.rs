//! What held writes have found in the log: keys' dates, and their [lists and sheets](super::listing) as far back as
//! they were needed.

use scatterback_datatypes::named::{REPLACED, hash};
use scatterback_log::field_dates::{Item, horizon, items};
use scatterback_log::{DATES_KEPT, Date, Dates, EntryDates, dates};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::{Slot, Time};

/// One look reads so many sheets, which takes about a millisecond.
const SHEETS_MAX: usize = 1 << 11;
/// So many fields take about 40 MB. A write is late if more of one key's have been written since.
const FIELDS_MAX: usize = 1 << 20;

/// So many keys and traces take about 6 MB. Further ones go by their latest dates.
const FOUND_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Recalled {
    /// By the hash of each key: when it was first looked up, its dates then, and whether the watermark spoke for it.
    found: foldhash::HashMap<u64, (Time, (Dates, bool))>,
    /// A hot key has many held writes and many sheets. Those never change, so each is read once. These go by the
    /// slot, the id and the date of their newest sheets.
    stretches: foldhash::HashMap<(Slot, u64, u64), Stretch>,
    fields: usize,
    used_at: Time,
}

/// What some sheets in a row say.
#[derive(Default)]
struct Stretch {
    fields: foldhash::HashMap<u32, Date>,
    unlisted: Date,
    rest: Option<Link>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Link {
    id: u64,
    date: Date,
}

#[derive(PartialEq, Eq)]
pub enum Finding {
    NoRival,
    Rival,
    /// The look is to be made again, once this sheet is fetched, if any.
    Unfinished(Option<Vec<u8>>),
}

/// A held write's fields of one key.
pub struct Held<'h> {
    pub fields: &'h [u32],
    pub is_overdue: bool,
    pub is_rival: &'h dyn Fn(Date) -> bool,
}

impl Held<'_> {
    fn meets(&self, stretch: &Stretch) -> bool {
        let has = |name| {
            stretch
                .fields
                .get(&name)
                .is_some_and(|&it| (self.is_rival)(it))
        };
        let replaced = REPLACED as u32;
        (self.is_rival)(stretch.unlisted) && !Mutant::ForgottenFieldsRun.is_on()
            || self.fields.iter().any(|&it| {
                has(it | replaced) || self.is_overdue && it & replaced != 0 && has(it & !replaced)
            })
    }
}

impl Stretch {
    fn add(&mut self, fields: impl IntoIterator<Item = (u32, Date)>) {
        for (name, date) in fields {
            let known = self.fields.entry(name).or_default();
            *known = known.and(date);
        }
    }

    fn add_entry(&mut self, dates: EntryDates) {
        self.rest = None;
        for (item, date) in items(dates) {
            match item {
                Item::Fields(all) => self.add(all.iter().map(|it| (u32::from_le_bytes(*it), date))),
                Item::Link(id) if self.rest.is_none() => self.rest = Some(Link { id, date }),
                _ => self.unlisted = self.unlisted.and(date),
            }
        }
    }

    fn add_older(&mut self, mut older: Stretch) {
        (self.unlisted, self.rest) = (self.unlisted.and(older.unlisted), older.rest);
        if older.fields.len() > self.fields.len() {
            std::mem::swap(&mut self.fields, &mut older.fields);
        }
        self.add(older.fields);
    }
}

impl Recalled {
    /// Frees what no write has needed for a while.
    #[inline]
    pub fn follow_clock(&mut self, now: Time) {
        if !self.found.is_empty() && self.used_at + DATES_KEPT / 6 < now {
            *self = Recalled::default();
        }
    }

    /// A key's dates, without the writes that the rings have had since an earlier look-up. A date does not name its
    /// writer, so a client's write could otherwise be late for its own last one.
    pub fn as_first_found(
        &mut self,
        key: &[u8],
        latest: (Dates, bool),
        (rings_since, now): (Time, Time),
    ) -> (Dates, bool) {
        let (name, has_room) = (hash(key), self.found.len() < FOUND_MAX);
        self.used_at = now;
        match self.found.get(&name) {
            Some(&(at, first)) if rings_since <= at => {
                return first;
            }
            None if !has_room => {}
            _ => _ = self.found.insert(name, (now, latest)),
        }
        latest
    }

    /// Whether the entry with these dates shows a rival. `read` gives a hidden key's dates, if that is settled.
    pub fn look<'l>(
        &mut self,
        held: &Held,
        (slot, dates): (Slot, EntryDates),
        read: impl Fn(&[u8]) -> Option<EntryDates<'l>>,
    ) -> Finding {
        let mut own = Stretch {
            unlisted: horizon(dates.key.changed),
            ..Stretch::default()
        };
        own.add_entry(dates);
        if held.meets(&own) {
            return Finding::Rival;
        }
        let wanted = |it: &Stretch| it.rest.filter(|it| (held.is_rival)(it.date));
        let Some(first) = wanted(&own) else {
            return Finding::NoRival;
        };
        Mark::SheetRead.hit();
        let name_of = |it: Link| (slot, it.id, it.date.word);
        let (mut all, mut finding) = (Stretch::default(), Finding::NoRival);
        all.rest = Some(first);
        for count in 0.. {
            let Some(link) = wanted(&all) else { break };
            let key = dates::sheet_key(slot, link.id);
            if count == SHEETS_MAX {
                finding = Finding::Unfinished(None);
            } else if let Some(known) = self.stretches.remove(&name_of(link)) {
                self.fields -= known.fields.len() + 1;
                all.add_older(known);
            } else {
                match read(&key) {
                    None => finding = Finding::Unfinished(Some(key.into())),
                    Some(sheet) if sheet.key.changed == link.date => all.add_entry(sheet),
                    Some(_) if Mutant::SweptSheetIsBlank.is_on() => all.rest = None,
                    Some(_) => finding = Finding::Rival,
                }
            }
            if finding != Finding::NoRival {
                break;
            }
        }
        if held.meets(&all) || all.fields.len() >= FIELDS_MAX {
            finding = Finding::Rival;
        }
        if all.rest != Some(first) {
            if self.fields + all.fields.len() >= 2 * FIELDS_MAX {
                (self.stretches, self.fields) = Default::default();
            }
            self.fields += all.fields.len() + 1;
            self.stretches.insert(name_of(first), all);
        }
        finding
    }
}
