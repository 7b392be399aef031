//! Which fields a key's recent writes have named, and when (rule: fields-have-dates). It needs feature level 12.
//!
//! ```text
//! | item | date | item | date | item | ...                                             (numbers in LEB128)
//!
//! item: | 4 n | the names of n fields, of 4 bytes each |    or    | 1 |    or    | 4 id + 2 |    or    | 3 | padding |
//! date: | its door | 4 x microseconds from the date before, + 2 if later, + 1 if it has a lag | that lag |
//! ```
//!
//! The first item has the date of the entry's last change. So a write puts its own item before the list as it was,
//! and need not read that. A list may leave out what is [`LISTED_FOR`] older than that change, and an entry without
//! one says nothing of its fields. So whoever drops a list can only make a write late for nothing.

use crate::entry::{Date, EntryDates};
use crate::varint::Varint;
use scatterback_protocol::stamp::CLOCK_ERROR;
use scatterback_protocol::time::earlier;
use std::time::Duration;

/// It is part of the format.
pub const LISTED_FOR: Duration = Duration::from_secs(60);

/// Any start of this is a list that says nothing.
pub const PADDING: [u8; 255] = [3; 255];

/// What was written at one date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// Each is a hash, whose lowest bit says that the field was replaced or removed.
    Fields(&'a [[u8; 4]]),
    /// It is not known which fields.
    Unlisted,
    /// Leads to a list that had grown too long for its entry. None of its writes is later.
    Link(u64),
}

/// Stands for the writes that are too old for the list of an entry with this last change.
pub fn horizon(changed: Date) -> Date {
    Date::new(earlier(changed.time(), LISTED_FOR), 0)
}

/// All writes of an entry, but for those beyond its [`horizon`]. What cannot be read counts as unlisted.
pub fn items(dates: EntryDates<'_>) -> impl Iterator<Item = (Item<'_>, Date)> {
    let (changed, mut bytes) = (dates.key.changed, dates.fields);
    let mut next = (changed != Date::NONE).then_some(changed);
    std::iter::from_fn(move || {
        let date = next.take()?;
        let mut read = || {
            let item = read_item(&mut bytes)?;
            if !bytes.is_empty() {
                next = Some(read_date(&mut bytes, date)?);
            }
            Some((item, date))
        };
        read().or(Some((Item::Unlisted, changed)))
    })
}

/// Makes one list after another, the newest write first.
#[derive(Default)]
pub struct Builder {
    bytes: Vec<u8>,
    /// The next date is relative to this.
    last: Date,
    /// Those up to this are beyond the horizon.
    old_us: u64,
}

impl Builder {
    /// For an entry with this last change.
    #[inline]
    pub fn begin(&mut self, changed: Date) {
        self.bytes.clear();
        self.last = changed;
        self.old_us = (changed.us()).saturating_sub((LISTED_FOR + CLOCK_ERROR).as_micros() as u64);
    }

    #[inline]
    pub fn add_fields(&mut self, names: impl ExactSizeIterator<Item = u32>, date: Date) {
        if self.add_date(date) {
            self.add_number(4 * names.len() as u64);
            names.for_each(|it| self.bytes.extend_from_slice(&it.to_le_bytes()));
        }
    }

    pub fn add(&mut self, item: Item, date: Date) {
        match item {
            Item::Fields(all) => {
                self.add_fields(all.iter().map(|it| u32::from_le_bytes(*it)), date)
            }
            _ if !self.add_date(date) => {}
            Item::Unlisted => self.add_number(1),
            Item::Link(id) => self.add_number(4 * id + 2),
        }
    }

    /// Ends the list with all writes of an `earlier` entry. Its last is left out if that has named no fields, or
    /// this list only repeats it.
    #[inline]
    pub fn end(&mut self, earlier: EntryDates) -> &[u8] {
        let (mut date, mut rest) = (earlier.key.changed, earlier.fields);
        let is_repeat = |_: &&[u8]| self.is_one_item() && self.last.and(date) == self.last;
        let behind = || rest.strip_prefix(&self.bytes[..]).filter(is_repeat);
        if let Some(mut behind) = rest.strip_prefix(&[0]).or_else(behind) {
            if behind.is_empty() {
                date = Date::NONE;
            } else if let Some(next) = read_date(&mut behind, date)
                && date.reach_us() > self.old_us
            {
                // The items behind that may be later, so it stays however old it is.
                (date, rest, self.old_us) = (next, behind, 0);
            }
        }
        if rest.is_empty() {
            self.add(Item::Unlisted, date);
        } else if self.add_date(date) {
            self.bytes.extend_from_slice(rest);
        }
        if self.bytes.is_empty() {
            self.add_number(0);
        }
        &self.bytes
    }

    fn is_one_item(&self) -> bool {
        let mut bytes = &self.bytes[..];
        matches!(read_item(&mut bytes), Some(Item::Fields(_))) && bytes.is_empty()
    }

    /// Returns false if its item is to be left out.
    #[inline]
    fn add_date(&mut self, date: Date) -> bool {
        if date.reach_us() <= self.old_us {
            return false;
        }
        if self.bytes.is_empty() {
            if date == self.last {
                return true;
            }
            self.add_number(0);
        }
        let (last_us, has_lag) = (self.last.us(), date.lag_us != 0);
        let flags = 2 * u64::from(date.us() > last_us) + u64::from(has_lag);
        self.bytes.push(date.word as u8);
        self.add_number(4 * date.us().abs_diff(last_us) + flags);
        if has_lag {
            self.add_number(date.lag_us.into());
        }
        self.last = date;
        true
    }

    #[inline(always)]
    fn add_number(&mut self, number: u64) {
        Varint::push(number, &mut self.bytes);
    }
}

fn read_item<'a>(bytes: &mut &'a [u8]) -> Option<Item<'a>> {
    let head = Varint::read(bytes)?;
    match head % 4 {
        0 => Some(Item::Fields(
            bytes.split_off(..head as usize)?.as_chunks().0,
        )),
        1 => Some(Item::Unlisted),
        2 => Some(Item::Link(head / 4)),
        _ => bytes.split_off(..bytes.len()).map(|_| Item::Unlisted),
    }
}

fn read_date(bytes: &mut &[u8], last: Date) -> Option<Date> {
    let (door, step) = (*bytes.split_off_first()?, Varint::read(bytes)?);
    let us = match step & 2 {
        0 => last.us().checked_sub(step / 4)?,
        _ => last.us() + step / 4,
    };
    let lag_us = if step & 1 == 0 {
        0
    } else {
        Varint::read(bytes)?
    };
    (us >> (Date::BITS - 8) == 0 && lag_us >> Date::LAG_BITS == 0).then_some(Date {
        word: us << 8 | u64::from(door),
        lag_us: lag_us as u32,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Dates;
    use scatterback_protocol::Time;

    fn at(us: u64, door: u64) -> Date {
        Date::new(Time(us * 1000), 1 << 63 | door << 32)
    }

    fn dates(fields: &[u8], changed: Date) -> EntryDates<'_> {
        let key = Dates::of(changed, false);
        EntryDates { key, fields }
    }

    #[test]
    fn the_format_stays_as_it_is() {
        let (changed, mut list) = (at(1000, 0), Builder::default());
        let all = [
            (Item::Fields(&[*b"abcd"]), changed),
            (
                Item::Fields(&[*b"efgh"; 2]),
                at(700, 1).sent_by(Time(1_705_000)),
            ),
            (Item::Unlisted, at(710, 2)),
            (Item::Link(9), at(710, 0)),
        ];
        list.begin(changed);
        all.iter().for_each(|it| list.add(it.0, it.1));
        let bytes = list.end(EntryDates::NONE);
        assert_eq!(
            bytes,
            b"\x04abcd\x82\xb1\x09\x05\x08efghefgh\x83\x2a\x01\x81\0\x26"
        );
        assert_eq!(Vec::from_iter(items(dates(bytes, changed))), all);
        for damaged in [
            &b""[..],
            b"\x04a",
            b"\0\x82",
            b"\0\x82\xfc\x7f\0",
            b"\0\x82\0",
        ] {
            let last = items(dates(damaged, changed)).last();
            assert_eq!(last, Some((Item::Unlisted, changed)));
        }
    }

    /// They run in any order, some of them minutes apart.
    #[test]
    fn a_list_or_its_horizon_shows_every_write_and_the_list_no_other() {
        let writes = bolero::check!().with_type::<Vec<(u8, u8, u16, bool)>>();
        writes.for_each(|writes| {
            let (mut list, mut bytes, mut changed) = (Builder::default(), Vec::new(), Date::NONE);
            let all = Vec::from_iter(writes.iter().map(|&(name, step, lag_us, is_far)| {
                let us = 1 + u64::from(step) * if is_far { 1_000_000 } else { 300 };
                let lag_us = u32::from(lag_us % 4 * 700);
                (
                    u32::from(name % 3),
                    Date {
                        lag_us,
                        ..at(us, 1)
                    },
                )
            }));
            for &(name, date) in &all {
                let earlier = dates(&bytes, changed);
                changed = changed.and(date);
                list.begin(changed);
                list.add_fields([name].into_iter(), date);
                bytes = list.end(earlier).to_vec();
            }
            let listed = Vec::from_iter(items(dates(&bytes, changed)).flat_map(|(item, date)| {
                let Item::Fields(names) = item else {
                    panic!("{item:?}")
                };
                names.iter().map(move |it| (u32::from_le_bytes(*it), date))
            }));
            assert!(listed.iter().all(|it| all.contains(it)));
            for (name, date) in all {
                let seen = Time((date.reach_us() + 999) * 1000);
                let is_shown = |it: &(u32, Date)| it.0 == name && it.1.and(date) == it.1;
                assert!(listed.iter().any(is_shown) || horizon(changed).may_follow(seen, 0));
            }
        });
    }
}
