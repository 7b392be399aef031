//! The format of an entry, the same in memory, on the wire and on disk. Numbers are little-endian.
//!
//! ```text
//! 0          4       6        10     11    18       20         23
//! +----------+-------+--------+------+-----+--------+----------+-----------+-----+-------+
//! | checksum | label | assignment | kind | seq | key    | value    | expiry: 8 | key | value |
//! |          |       |        |      |     | length | length   | bytes or 0|     |       |
//! +----------+-------+--------+------+-----+--------+----------+-----------+-----+-------+
//!
//! label: bits 0-13 the slot, bit 14 "has an expiry", bit 15 "the record goes on"
//! kind:  bits 0-4 the [`Kind`], bit 5 "has dates", bits 6-7 the sort of [`Ties`]
//! ```
//!
//! A *record* is a run of entries of which only the last has bit 15 clear. It counts whole or not
//! at all.
//!
//! [`Ties::Listed`] follow the value, and are followed by their length in one byte. The value
//! length includes both, so whoever only walks entries need not know of ties.
//!
//! [`Dates`] come last, and count in the value length too. They need feature level 9. The last 8 bytes
//! have the date of the last change, and above it two bits that say when the key was last replaced: never,
//! at that date, or at the one in the 8 bytes before. From level 10 on, their fourth value says that each date has
//! its lag in the 4 bytes before it. The first three are then above the last date's lag.
//!
//! The checksum is the CRC-32C of everything from `kind` on, xored with a scramble of label and
//! assignment. So a copy can be restamped without reading its value, and still has the checksum it
//! was born with.

pub use scatterback_protocol::stamp::{Date, Dates};
use scatterback_protocol::{AssignmentId, Seq, Slot, checksum::checksum};

pub const FORMAT_VERSION: u8 = 1;
pub const KEY_BYTES_MAX: usize = u16::MAX as usize;
pub const SEQ_MAX: Seq = Seq((1 << 56) - 1);

pub const HEADER_BYTES: usize = 23;
const EXPIRY_BYTES: usize = 8;
const LABEL_AT: usize = 4;
const ASSIGNMENT_AT: usize = 6;
const KIND_AT: usize = 10;
const KEY_LENGTH_AT: usize = 18;
const VALUE_LENGTH_AT: usize = 20;

const EXPIRES: u16 = 1 << 14;
const GOES_ON: u16 = 1 << 15;

const DATED: u8 = 1 << 5;
const DATE_BYTES: usize = 8;
const LAG_BYTES: usize = 4;
const REPLACED_THEN: u8 = 1;
const REPLACED_BEFORE: u8 = 2;
const WITH_LAGS: u8 = 3;

const TIES: u8 = 3 << 6;
const LISTED: u8 = 1 << 6;
const UNLISTED: u8 = 2 << 6;
const BROKEN: u8 = 3 << 6;

/// Zero is no kind, so that blank space never passes for an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Tombstone = 1,
    String = 2,
    /// A collection of any type that is small enough to be one value.
    Collection = 3,
    /// The key of a collection that is stored in pages. Its value begins with the collection's id.
    Root = 4,
    // Clients never see the rest.
    Page = 5,
    /// Says which key a collection's pages belong to. Its own key ends with the collection's id.
    Anchor = 6,
    /// The replies that one client may ask for again.
    Receipts = 7,
    /// Says which receipts a slot has dropped.
    DedupWatermark = 8,
    /// Two versions of any other entry: see [`crate::intent`]. It needs feature level 6.
    Intent = 9,
    /// Says that a commit's intents count. Its key ends with the commit's id. It needs level 6 too.
    Decision = 10,
    /// Stands in a decision's place while another slot's owner has yet to give it. It needs level 6 too.
    Promise = 11,
    /// Says that a request across slots has taken effect. It needs level 6 too.
    Verdict = 12,
    /// How an entry differs from its key's last: see [`crate::patch`]. No index ever refers to one.
    Patch = 13,
    /// Says which keys a lost part of a log may have held: see [`crate::scar`]. It needs level 9.
    Scar = 16,
    /// Stands in the place of a value that a loss has made unknown. It needs level 9 too, and level 12 in the
    /// place of a promise.
    Lost = 17,
}

/// Which other keys were written together with a key's value, or with one that it was made from.
/// Only the keys of clients have ties (rule: no-torn-transactions).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ties<'a> {
    None,
    /// At most 255 bytes, which the log does not read.
    Listed(&'a [u8]),
    /// There are some, but there was no room to list them.
    Unlisted,
    /// One of those writes may have been lost, so the value is not served.
    Broken,
}

/// An entry as readers see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub slot: Slot,
    pub assignment: AssignmentId,
    pub seq: Seq,
    pub kind: Kind,
    pub expires_at_ms: Option<u64>,
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub ties: Ties<'a>,
    pub dates: Dates,
}

/// An entry before it is appended, which is when it gets its slot, assignment and number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    pub kind: Kind,
    pub expires_at_ms: Option<u64>,
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub ties: Ties<'a>,
    /// Only the keys of clients have any, and the tombstones that stand for writes which changed nothing.
    pub dates: Dates,
}

/// An entry whose checksum has not been looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawEntry<'a> {
    pub slot: Slot,
    pub assignment: AssignmentId,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a log entry is damaged")]
pub struct Corrupt;

/// The length and highest sequence number of the longest prefix of whole, undamaged records. Their
/// entries may be of kinds that this build does not know.
pub fn whole_records(bytes: &[u8]) -> (usize, Seq) {
    let mut whole = (0, Seq(0));
    let (mut length, mut highest) = whole;
    while let Ok(entry) = Encoded::parse(&bytes[length..])
        && entry.is_intact()
    {
        length += entry.len();
        highest = highest.max(entry.seq());
        if entry.ends_record() {
            whole = (length, highest);
        }
    }
    whole
}

/// Whether each entry has a higher sequence number than the one before, as in every head.
pub fn are_in_order(mut bytes: &[u8]) -> bool {
    let mut last = None;
    while let Ok(entry) = Encoded::parse(bytes) {
        if last.replace(entry.seq()) >= Some(entry.seq()) {
            return false;
        }
        bytes = &bytes[entry.len()..];
    }
    true
}

/// Walks entries without checking their checksums. An error is the last item.
pub fn entries(mut bytes: &[u8]) -> impl Iterator<Item = Result<RawEntry<'_>, Corrupt>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let entry = Encoded::parse(bytes);
        bytes = entry.map_or(&[], |entry| &bytes[entry.len()..]);
        Some(entry.map(|entry| RawEntry {
            slot: entry.slot(),
            assignment: entry.assignment(),
            bytes: entry.bytes,
        }))
    })
}

impl Kind {
    /// Whether an entry of this kind counts as a key that clients can see.
    pub const fn is_key(self) -> bool {
        matches!(self, Kind::String | Kind::Collection | Kind::Root)
    }

    #[inline]
    fn from_byte(byte: u8) -> Option<Kind> {
        static KINDS: [Option<Kind>; 256] = {
            let (mut kinds, mut byte) = ([None; 256], 0);
            while byte < kinds.len() {
                (kinds[byte], byte) = (Kind::decode(byte as u8), byte + 1);
            }
            kinds
        };
        KINDS[usize::from(byte)]
    }

    const fn decode(byte: u8) -> Option<Kind> {
        use Kind::*;
        let kind = match byte & !(TIES | DATED) {
            1 => Tombstone,
            2 => String,
            3 => Collection,
            4 => Root,
            5 => Page,
            6 => Anchor,
            7 => Receipts,
            8 => DedupWatermark,
            9 => Intent,
            10 => Decision,
            11 => Promise,
            12 => Verdict,
            13 => Patch,
            16 => Scar,
            17 => Lost,
            _ => return None,
        };
        match byte & TIES == 0 || kind.is_key() || matches!(kind, Patch | Lost) {
            true => Some(kind),
            false => None,
        }
    }
}

impl Ties<'_> {
    /// The room that they take in the log.
    #[inline]
    pub fn encoded_bytes(self) -> usize {
        match self {
            Ties::Listed(list) => list.len() + 1,
            _ => 0,
        }
    }

    #[inline]
    fn bits(self) -> u8 {
        match self {
            Ties::None => 0,
            Ties::Listed(_) => LISTED,
            Ties::Unlisted => UNLISTED,
            Ties::Broken => BROKEN,
        }
    }
}

/// The room that these take in the log.
#[inline]
pub fn date_bytes(dates: Dates) -> usize {
    let are_two = dates.replaced != Date::NONE && dates.replaced != dates.changed;
    let each = DATE_BYTES + LAG_BYTES * usize::from(dates.have_lag());
    each * (usize::from(dates.changed != Date::NONE) + usize::from(are_two))
}

impl<'a> Write<'a> {
    pub fn tombstone(key: &'a [u8]) -> Write<'a> {
        Write {
            kind: Kind::Tombstone,
            expires_at_ms: None,
            key,
            value: &[],
            ties: Ties::None,
            dates: Dates::NONE,
        }
    }

    /// See [`Kind::Lost`].
    pub fn lost(key: &'a [u8]) -> Write<'a> {
        Write {
            kind: Kind::Lost,
            ties: Ties::Broken,
            ..Write::tombstone(key)
        }
    }

    /// The room that it takes in the log.
    #[inline]
    pub fn encoded_bytes(&self) -> usize {
        HEADER_BYTES
            + self.expires_at_ms.map_or(0, |_| EXPIRY_BYTES)
            + self.key.len()
            + self.value.len()
            + self.ties.encoded_bytes()
            + date_bytes(self.dates)
    }

    /// Fills `out`, which is [`Self::encoded_bytes`] long.
    pub fn encode(
        &self,
        slot: Slot,
        assignment: AssignmentId,
        seq: Seq,
        ends_record: bool,
        out: &mut [u8],
    ) {
        let expires = self.expires_at_ms.map_or(0, |_| EXPIRES);
        let label = u16::from(slot) | expires | if ends_record { 0 } else { GOES_ON };
        let date_bytes = date_bytes(self.dates);
        let kind = self.kind as u8 | self.ties.bits() | if date_bytes > 0 { DATED } else { 0 };
        let value_length = self.value.len() + self.ties.encoded_bytes() + date_bytes;
        let header = &mut out[..HEADER_BYTES];
        put(
            header,
            KIND_AT,
            &(seq.0 << 8 | u64::from(kind)).to_le_bytes(),
        );
        put(header, KEY_LENGTH_AT, &self.key.len().to_le_bytes()[..2]);
        put(header, VALUE_LENGTH_AT, &value_length.to_le_bytes()[..3]);
        if let Some(at_ms) = self.expires_at_ms {
            put(out, HEADER_BYTES, &at_ms.to_le_bytes());
        }
        put(out, key_at(label), self.key);
        put(out, key_at(label) + self.key.len(), self.value);
        let (dates_at, dates) = (out.len() - date_bytes, self.dates);
        if date_bytes > 0 {
            let lag_bytes = LAG_BYTES * usize::from(dates.have_lag());
            let mut put_date = |at, date: Date, mut mode: u8| {
                if lag_bytes > 0 {
                    let above = u32::from(std::mem::replace(&mut mode, WITH_LAGS));
                    put(
                        out,
                        at,
                        &(date.lag_us | above << Date::LAG_BITS).to_le_bytes(),
                    );
                }
                let word = date.word | u64::from(mode) << Date::BITS;
                put(out, at + lag_bytes, &word.to_le_bytes())
            };
            let last_at = dates_at + date_bytes - lag_bytes - DATE_BYTES;
            let mode = match dates.replaced {
                Date::NONE => 0,
                _ if last_at == dates_at => REPLACED_THEN,
                earlier => {
                    put_date(dates_at, earlier, 0);
                    REPLACED_BEFORE
                }
            };
            put_date(last_at, dates.changed, mode);
        }
        if let Ties::Listed(list) = self.ties {
            let last = dates_at - 1;
            put(out, last - list.len(), list);
            out[last] = u8::try_from(list.len()).expect("a longer list is left unlisted");
        }
        stamp(out, checksum(&out[KIND_AT..]), label, assignment);
    }
}

impl Entry<'_> {
    /// What is read in place of an entry that a scar covers. It has no key.
    pub fn lost(slot: Slot) -> Entry<'static> {
        Entry {
            slot,
            assignment: AssignmentId::default(),
            seq: Seq(0),
            kind: Kind::Lost,
            expires_at_ms: None,
            key: &[],
            value: &[],
            ties: Ties::Broken,
            dates: Default::default(),
        }
    }
}

impl<'a> From<Entry<'a>> for Write<'a> {
    fn from(entry: Entry<'a>) -> Write<'a> {
        Write {
            kind: entry.kind,
            expires_at_ms: entry.expires_at_ms,
            key: entry.key,
            value: entry.value,
            ties: entry.ties,
            dates: entry.dates,
        }
    }
}

/// Exactly one entry's bytes.
#[derive(Clone, Copy)]
pub struct Encoded<'a> {
    header: &'a [u8; HEADER_BYTES],
    bytes: &'a [u8],
}

impl<'a> Encoded<'a> {
    /// The entry with which `bytes` begins.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Encoded<'a>, Corrupt> {
        let header = bytes.first_chunk().ok_or(Corrupt)?;
        let open_ended = Encoded { header, bytes };
        let value_bytes = u32::from_le_bytes(open_ended.field(VALUE_LENGTH_AT - 1)) >> 8;
        let length = open_ended.value_at() + value_bytes as usize;
        Ok(Encoded {
            header,
            bytes: bytes.get(..length).ok_or(Corrupt)?,
        })
    }

    /// As [`Self::parse`], for bytes from outside.
    #[inline]
    pub fn checked(bytes: &'a [u8]) -> Result<Encoded<'a>, Corrupt> {
        Encoded::parse(bytes)
            .ok()
            .filter(|entry| entry.is_sound())
            .ok_or(Corrupt)
    }

    /// Whether it is as it was written. Only this may decide that bytes are damaged.
    #[inline]
    pub fn is_intact(self) -> bool {
        self.header[KIND_AT] != 0 && self.crc() == checksum(&self.bytes[KIND_AT..])
    }

    /// Whether it is intact and can be decoded. A later build may have written one that cannot.
    #[inline]
    pub fn is_sound(self) -> bool {
        Kind::from_byte(self.header[KIND_AT]).is_some() && self.is_intact()
    }

    #[inline]
    pub fn decode(self) -> Entry<'a> {
        let (rest, dates) = self.rest_and_dates();
        let (value, ties) = self.value_and_ties(rest);
        Entry {
            slot: self.slot(),
            assignment: self.assignment(),
            seq: self.seq(),
            kind: self.kind(),
            expires_at_ms: self.expires_at_ms(),
            key: self.key(),
            value,
            ties,
            dates,
        }
    }

    /// The value of [`Self::decode`].
    #[inline]
    pub fn value(self) -> &'a [u8] {
        match self.header[KIND_AT] & (DATED | TIES) {
            0 => self.rest(),
            _ => self.value_and_ties(self.rest_and_dates().0).0,
        }
    }

    /// The value, followed by its ties and dates.
    #[inline]
    pub fn rest(self) -> &'a [u8] {
        &self.bytes[self.value_at()..]
    }

    #[inline]
    pub fn has_ties(self) -> bool {
        self.header[KIND_AT] & TIES != 0
    }

    #[inline]
    pub fn dates(self) -> Dates {
        self.rest_and_dates().1
    }

    #[inline]
    fn rest_and_dates(self) -> (&'a [u8], Dates) {
        let all = self.rest();
        let last_date = |bytes: &'a [u8]| {
            let (rest, word) = bytes.split_last_chunk()?;
            let word = u64::from_le_bytes(*word);
            let mut date = Date::of_word(word % (1 << Date::BITS));
            if (word >> Date::BITS) as u8 != WITH_LAGS {
                return Some((rest, date, (word >> Date::BITS) as u8));
            }
            let (rest, lag) = rest.split_last_chunk()?;
            date.lag_us = u32::from_le_bytes(*lag) % (1 << Date::LAG_BITS);
            Some((
                rest,
                date,
                (u32::from_le_bytes(*lag) >> Date::LAG_BITS) as u8,
            ))
        };
        let split = || {
            let (rest, changed, mode) = last_date(all)?;
            let (rest, replaced, _) = match mode {
                0 => (rest, Date::NONE, 0),
                REPLACED_THEN => (rest, changed, 0),
                _ => last_date(rest)?,
            };
            // Nothing but damage makes an overwrite later than all changes.
            let replaced = match replaced.without_lag().word > changed.without_lag().word {
                true => changed,
                false => replaced,
            };
            Some((rest, Dates { changed, replaced }))
        };
        let is_dated = self.header[KIND_AT] & DATED != 0;
        (is_dated.then(split).flatten()).unwrap_or((all, Dates::NONE))
    }

    #[inline]
    fn value_and_ties(self, all: &'a [u8]) -> (&'a [u8], Ties<'a>) {
        let split = || {
            let (&length, rest) = all.split_last()?;
            let (value, list) = rest.split_at(rest.len().checked_sub(length.into())?);
            Some((value, Ties::Listed(list)))
        };
        match self.header[KIND_AT] & TIES {
            0 => (all, Ties::None),
            LISTED => split().unwrap_or((all, Ties::Broken)),
            UNLISTED => (all, Ties::Unlisted),
            _ => (all, Ties::Broken),
        }
    }

    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Fills `out` with a copy that is a record by itself, since its companions may be left behind.
    #[inline]
    pub fn copy_to(self, assignment: AssignmentId, out: &mut [u8]) {
        out.copy_from_slice(self.bytes);
        stamp(out, self.crc(), self.label() & !GOES_ON, assignment);
    }

    #[expect(clippy::len_without_is_empty, reason = "an entry is never empty")]
    pub fn len(self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn slot(self) -> Slot {
        Slot::at(usize::from(self.label() & !(EXPIRES | GOES_ON)))
    }

    #[inline]
    pub fn assignment(self) -> AssignmentId {
        AssignmentId(u32::from_le_bytes(self.field(ASSIGNMENT_AT)))
    }

    #[inline]
    pub fn seq(self) -> Seq {
        Seq(u64::from_le_bytes(self.field(KIND_AT)) >> 8)
    }

    #[inline]
    pub fn kind(self) -> Kind {
        Kind::from_byte(self.header[KIND_AT]).expect(
            "kinds are checked on their way into the log, so this entry is damaged in memory",
        )
    }

    /// Unlike [`Self::kind`], this may be asked of an entry from a later build.
    pub fn is_patch(self) -> bool {
        Kind::from_byte(self.header[KIND_AT]) == Some(Kind::Patch)
    }

    #[inline]
    pub fn expires_at_ms(self) -> Option<u64> {
        let expiry =
            (self.label() & EXPIRES != 0).then(|| self.bytes[HEADER_BYTES..].first_chunk());
        Some(u64::from_le_bytes(*expiry??))
    }

    #[inline]
    pub fn key(self) -> &'a [u8] {
        &self.bytes[key_at(self.label())..self.value_at()]
    }

    pub fn ends_record(self) -> bool {
        self.label() & GOES_ON == 0
    }

    #[inline]
    fn label(self) -> u16 {
        u16::from_le_bytes(self.field(LABEL_AT))
    }

    #[inline]
    fn value_at(self) -> usize {
        key_at(self.label()) + usize::from(u16::from_le_bytes(self.field(KEY_LENGTH_AT)))
    }

    /// The checksum of all that stays the same in a copy.
    #[inline]
    pub(crate) fn crc(self) -> u32 {
        u32::from_le_bytes(self.field(0)) ^ scramble(self.label(), self.assignment())
    }

    #[inline]
    fn field<const N: usize>(self, at: usize) -> [u8; N] {
        *(self.header[at..].first_chunk()).expect("the header has that field")
    }
}

fn key_at(label: u16) -> usize {
    HEADER_BYTES
        + if label & EXPIRES == 0 {
            0
        } else {
            EXPIRY_BYTES
        }
}

#[inline]
fn stamp(out: &mut [u8], crc: u32, label: u16, assignment: AssignmentId) {
    let out = &mut out[..KIND_AT];
    put(out, 0, &(crc ^ scramble(label, assignment)).to_le_bytes());
    put(out, LABEL_AT, &label.to_le_bytes());
    put(out, ASSIGNMENT_AT, &assignment.0.to_le_bytes());
}

/// The factors are odd, so any change to one of the two fields changes the result.
fn scramble(label: u16, assignment: AssignmentId) -> u32 {
    u32::from(label).wrapping_mul(0x9e37_79b1) ^ assignment.0.wrapping_mul(0x85eb_ca6b)
}

#[inline]
fn put(out: &mut [u8], at: usize, bytes: &[u8]) {
    out[at..at + bytes.len()].copy_from_slice(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    const SET: Write = Write {
        kind: Kind::String,
        expires_at_ms: Some(0x0a0b),
        key: b"k",
        value: b"vv",
        ties: Ties::None,
        dates: Dates::NONE,
    };

    fn record() -> Vec<u8> {
        let delete = Write::tombstone(b"gone");
        let mut bytes = vec![0; SET.encoded_bytes() + delete.encoded_bytes()];
        let (first, second) = bytes.split_at_mut(SET.encoded_bytes());
        SET.encode(Slot::at(0x123), AssignmentId(7), Seq(0x0405), false, first);
        delete.encode(Slot::at(0x123), AssignmentId(7), Seq(0x0406), true, second);
        bytes
    }

    #[test]
    fn the_format_is_that_of_version_1() {
        let golden: [&[u8]; 2] = [
            b"\x47\x7c\x4c\x10\x23\xc1\x07\0\0\0\x02\x05\x04\0\0\0\0\0\x01\0\x02\0\0\x0b\x0a\0\0\0\0\0\0kvv",
            b"\x7d\xc0\xef\xb8\x23\x01\x07\0\0\0\x01\x06\x04\0\0\0\0\0\x04\0\0\0\0gone",
        ];
        assert_eq!((FORMAT_VERSION, record()), (1, golden.concat()));
    }

    #[test]
    fn ties_are_no_part_of_the_value_and_are_copied_with_it() {
        for (ties, kind, end) in [
            (Ties::Listed(b"list"), 0x42, &b"kvvlist\x04"[..]),
            (Ties::Unlisted, 0x82, b"kvv"),
            (Ties::Broken, 0xc2, b"kvv"),
        ] {
            let write = Write { ties, ..SET };
            let mut bytes = vec![0; write.encoded_bytes()];
            write.encode(Slot::at(1), AssignmentId(7), Seq(9), false, &mut bytes);
            assert!(bytes[KIND_AT] == kind && bytes.ends_with(end));
            let mut copy = vec![0; bytes.len()];
            (Encoded::checked(&bytes).unwrap()).copy_to(AssignmentId(8), &mut copy);
            let entry = Encoded::checked(&copy).unwrap().decode();
            assert_eq!((entry.kind, entry.seq), (SET.kind, Seq(9)));
            assert_eq!((entry.value, entry.ties), (SET.value, ties));
        }
    }

    #[test]
    fn dates_follow_the_ties_and_take_eight_bytes_unless_they_differ_or_lag() {
        for (replaced, lags, end) in [
            (0, [0, 0], &b"list\x04\x02\x01\0\0\0\0\0\0"[..]),
            (0x0102, [0, 0], b"list\x04\x02\x01\0\0\0\0\0\x40"),
            (
                9,
                [0, 0],
                b"list\x04\x09\0\0\0\0\0\0\0\x02\x01\0\0\0\0\0\x80",
            ),
            (0, [7, 0], b"list\x04\x07\0\0\0\x02\x01\0\0\0\0\0\xc0"),
            (
                0x0102,
                [7, 7],
                b"list\x04\x07\0\0\x40\x02\x01\0\0\0\0\0\xc0",
            ),
            (
                9,
                [7, 5],
                b"\x04\x05\0\0\0\x09\0\0\0\0\0\0\xc0\x07\0\0\x80\x02\x01\0\0\0\0\0\xc0",
            ),
        ] {
            let date = |word, lag_us| Date { word, lag_us };
            let (changed, replaced) = (date(0x0102, lags[0]), date(replaced, lags[1]));
            let ties = Ties::Listed(b"list");
            let dates = Dates { changed, replaced };
            let write = Write { ties, dates, ..SET };
            let mut bytes = vec![0; write.encoded_bytes()];
            write.encode(Slot::at(1), AssignmentId(7), Seq(9), true, &mut bytes);
            assert!(bytes[KIND_AT] == 0x62 && bytes.ends_with(end));
            assert_eq!(
                Write::from(Encoded::checked(&bytes).unwrap().decode()),
                write
            );
        }
    }

    #[test]
    fn a_record_counts_whole_or_not_at_all() {
        let bytes = record();
        assert_eq!(
            whole_records(&[&bytes[..], &[0; 100]].concat()),
            (bytes.len(), Seq(0x0406))
        );
        for length in 0..bytes.len() {
            assert_eq!(whole_records(&bytes[..length]), (0, Seq(0)));
        }
    }

    #[test]
    fn entries_that_repeat_are_out_of_order() {
        assert!(are_in_order(&record()));
        assert!(!are_in_order(&record().repeat(2)));
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        for bit in 0..record().len() * 8 {
            let mut bytes = record();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(whole_records(&bytes).0, 0, "bit {bit}");
            assert!(entries(&bytes).count() <= 3);
        }
    }

    #[test]
    fn a_copy_has_a_new_assignment_and_stands_alone() {
        let bytes = record();
        let original = Encoded::checked(&bytes).unwrap();
        let mut copy = vec![0; original.len()];
        original.copy_to(AssignmentId(8), &mut copy);
        assert_eq!(whole_records(&copy), (copy.len(), Seq(0x0405)));
        let expected = Entry {
            assignment: AssignmentId(8),
            ..original.decode()
        };
        assert_eq!(Encoded::checked(&copy).unwrap().decode(), expected);
    }
}
