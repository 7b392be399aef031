//! An entry that says how a key's value differs from its last one (rule: patches-keep-their-base).
//!
//! A patch has the new value's key, number, expiry, ties and dates. Its own value is:
//!
//! ```text
//! | the low 4 bytes of its base's number | the checksum of the result: 4 | edits |
//!
//! edit: | bytes to keep | bytes to drop | bytes to add | those bytes |        (counts in LEB128)
//! ```
//!
//! Whatever follows the last edit is kept. It needs feature level 7. The last byte of a patch's
//! [list of fields](crate::field_dates) stands for so many from the end of its base's. The result's checksum is then
//! xored with that of the result from those bytes on, which takes them out of it. So a value can be salvaged without them.

use crate::entry::{Encoded, EntryDates, FIELDS_END_BYTES, Kind, Write};
use crate::varint::Varint;
use scatterback_protocol::{Seq, checksum::checksum};

/// So many patches may follow a whole entry. It bounds the reads for a key that is served on demand.
pub const CHAIN_MAX: usize = 15;

const PREAMBLE_BYTES: usize = 8;
/// Two values are taken to be in step again where they share so many bytes.
const ANCHOR_BYTES: usize = 16;
const NEAR_OFFSETS: [usize; 4] = [16, 32, 48, 64];
/// These two bound the time that is spent on values that have little in common.
const REACH_BYTES: usize = 4096;
const EDITS_MAX: usize = 16;

/// Makes `out` the value of a patch, which [`seal`] has to complete. Returns false if it would have
/// more than `bytes_max`.
pub fn diff(mut old: &[u8], mut new: &[u8], bytes_max: usize, out: &mut Vec<u8>) -> bool {
    out.clear();
    out.resize(PREAMBLE_BYTES, 0);
    let mut kept = same_at_start(old, new);
    let at_end = same_at_end(&old[kept..], &new[kept..]);
    (old, new) = (
        &old[kept..old.len() - at_end],
        &new[kept..new.len() - at_end],
    );
    for _ in 0..=EDITS_MAX {
        if old.is_empty() && new.is_empty() {
            return out.len() <= bytes_max;
        }
        let room = bytes_max.saturating_sub(out.len());
        let (dropped, added) = in_step_again(old, new, room).unwrap_or((old.len(), new.len()));
        if added > room {
            break;
        }
        for count in [kept, dropped, added] {
            out.extend_from_slice(&Varint::new(count as u64));
        }
        out.extend_from_slice(&new[..added]);
        kept = same_at_start(&old[dropped..], &new[added..]);
        (old, new) = (&old[dropped + kept..], &new[added + kept..]);
    }
    false
}

/// Makes `out` the list of fields of a patch.
#[inline]
pub fn diff_fields(old: &[u8], new: &[u8], out: &mut Vec<u8>) {
    out.clear();
    if !new.is_empty() {
        let kept = match new.ends_with(old) {
            true => old.len(),
            false => same_at_end(old, new),
        };
        let kept = u8::try_from(kept).unwrap_or(u8::MAX);
        out.extend_from_slice(&new[..new.len() - usize::from(kept)]);
        out.push(kept);
    }
}

/// Says in the value of a patch what it applies to, and what it must give.
pub fn seal((value, fields): (&mut [u8], &[u8]), base: Seq, result: Encoded) {
    value[..4].copy_from_slice(&base.0.to_le_bytes()[..4]);
    value[4..PREAMBLE_BYTES].copy_from_slice(&sum_of(result, fields));
}

/// For a patch with this list of fields.
#[inline]
fn sum_of(result: Encoded, fields: &[u8]) -> [u8; 4] {
    let of_kept = match fields.last() {
        None | Some(0) => 0,
        Some(&kept) => {
            checksum(&result.bytes()[result.len() - usize::from(kept) - FIELDS_END_BYTES..])
        }
    };
    (result.crc() ^ of_kept).to_le_bytes()
}

/// Whether the patch was made for the entry of its key with this number.
pub fn follows(patch: Encoded, base: Seq) -> bool {
    base < patch.seq() && patch.decode().value.starts_with(&base.0.to_le_bytes()[..4])
}

/// The entry that a patch stands for, unless it was made for another base.
pub fn apply(base: Encoded, patch: Encoded) -> Option<Vec<u8>> {
    follows(patch, base.seq()).then(|| try_on(base, patch))?
}

/// The same for any earlier entry of its key, if the edits make of that the very entry whose checksum the patch has.
pub fn try_on(base: Encoded, patch: Encoded) -> Option<Vec<u8>> {
    let (old, new) = (base.decode(), patch.decode());
    if new.kind != Kind::Patch {
        return None;
    }
    let (preamble, mut edits) = new.value.split_at_checked(PREAMBLE_BYTES)?;
    let (mut rest, mut value) = (old.value, Vec::with_capacity(old.value.len() + edits.len()));
    while !edits.is_empty() {
        let [kept, dropped, added] = [(); 3].map(|()| Varint::read(&mut edits));
        value.extend_from_slice(rest.split_off(..kept? as usize)?);
        rest.split_off(..dropped? as usize)?;
        value.extend_from_slice(edits.split_off(..added? as usize)?);
    }
    value.extend_from_slice(rest);
    let (&kept, added) = new.dates.fields.split_last().unwrap_or((&0, &[]));
    let kept_at = old.dates.fields.len().checked_sub(kept.into());
    let own = kept_at.filter(|_| kept == 0 || follows(patch, base.seq()));
    let blank = &[0; u8::MAX as usize][..kept.into()];
    let fields = [added, own.map_or(blank, |at| &old.dates.fields[at..])].concat();
    u16::try_from(fields.len()).ok()?;
    let with = |fields| {
        let write = Write {
            kind: old.kind,
            value: &value,
            dates: EntryDates {
                fields,
                ..new.dates
            },
            ..new.into()
        };
        let mut bytes = vec![0; write.encoded_bytes()];
        write.encode(new.slot, new.assignment, new.seq, true, &mut bytes);
        bytes
    };
    let bytes = with(&fields);
    let is_right =
        Encoded::parse(&bytes).is_ok_and(|it| sum_of(it, new.dates.fields) == preamble[4..]);
    is_right.then(|| if own.is_some() { bytes } else { with(&[]) })
}

/// Where in each the two go on alike, if that is within about `room` bytes of the start of `new`.
fn in_step_again(old: &[u8], new: &[u8], room: usize) -> Option<(usize, usize)> {
    let rewound = |found: usize, at: usize| {
        let before = same_at_end(&old[..found], &new[..at]);
        (found - before, at - before)
    };
    // A few counters have often changed in place, and a search costs far more than this look.
    let is_opposite = |&at: &usize| {
        let (old, new) = (old.get(at..), new.get(at..));
        let old = old.and_then(<[u8]>::first_chunk::<{ 2 * ANCHOR_BYTES }>);
        old.is_some() && old == new.and_then(<[u8]>::first_chunk)
    };
    if let Some(at) = NEAR_OFFSETS.into_iter().find(is_opposite) {
        return Some(rewound(at, at));
    }
    let offsets = std::iter::successors(Some(0), |at| Some(2 * at + ANCHOR_BYTES));
    let mut offsets = offsets.take_while(|&at| at <= REACH_BYTES.min(2 * room));
    offsets.find_map(|at| {
        // Another edit would save too little.
        let anchor = new
            .get(at..at + 2 * ANCHOR_BYTES)?
            .first_chunk::<ANCHOR_BYTES>()?;
        let found = match old.get(at..at + ANCHOR_BYTES) {
            Some(opposite) if opposite == anchor => at,
            _ => memchr::memmem::find(&old[..old.len().min(2 * REACH_BYTES)], anchor)?,
        };
        Some(rewound(found, at))
    })
}

fn same_at_start(one: &[u8], other: &[u8]) -> usize {
    let (ones, others) = (one.as_chunks().0.iter(), other.as_chunks().0);
    let mut at = 64 * ones.zip(others).take_while(|(a, b)| are_same(a, b)).count();
    while let Some((a, b)) = one[at..].first_chunk().zip(other[at..].first_chunk()) {
        match u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b) {
            0 => at += 8,
            difference => return at + difference.trailing_zeros() as usize / 8,
        }
    }
    let rest = one[at..].iter().zip(&other[at..]);
    at + rest.take_while(|(a, b)| a == b).count()
}

fn same_at_end(one: &[u8], other: &[u8]) -> usize {
    let (ones, others) = (one.as_rchunks::<64>().1, other.as_rchunks::<64>().1);
    let blocks = ones.iter().rev().zip(others.iter().rev());
    let mut at = 64 * blocks.take_while(|(a, b)| are_same(a, b)).count();
    let word = |it: &[u8], at| {
        it[..it.len() - at]
            .last_chunk()
            .map(|it| u64::from_le_bytes(*it))
    };
    while let Some((a, b)) = word(one, at).zip(word(other, at)) {
        match a ^ b {
            0 => at += 8,
            difference => return at + difference.leading_zeros() as usize / 8,
        }
    }
    let (one, other) = (&one[..one.len() - at], &other[..other.len() - at]);
    let rest = one.iter().rev().zip(other.iter().rev());
    at + rest.take_while(|(a, b)| a == b).count()
}

/// In a few instructions on vectors, and without a call.
#[inline]
fn are_same(one: &[u8; 64], other: &[u8; 64]) -> bool {
    let words = one.as_chunks().0.iter().zip(other.as_chunks().0);
    words.fold(0, |all, (a, b)| {
        all | (u64::from_ne_bytes(*a) ^ u64::from_ne_bytes(*b))
    }) == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::{AssignmentId, Slot};

    fn entry(kind: Kind, seq: u64, value: &[u8]) -> Vec<u8> {
        let write = Write {
            kind,
            value,
            expires_at_ms: Some(seq),
            ..Write::tombstone(b"k")
        };
        let mut bytes = vec![0; write.encoded_bytes()];
        write.encode(Slot::at(1), AssignmentId(1), Seq(seq), true, &mut bytes);
        bytes
    }

    /// Returns the edits, once it has seen that they give `new`.
    fn edits(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
        let mut value = Vec::new();
        diff(old, new, 9999, &mut value).then_some(())?;
        let (base, result) = (entry(Kind::String, 5, old), entry(Kind::String, 9, new));
        seal((&mut value, &[]), Seq(5), Encoded::parse(&result).unwrap());
        let patch = entry(Kind::Patch, 9, &value);
        let on = |base: &[u8]| {
            apply(
                Encoded::parse(base).unwrap(),
                Encoded::parse(&patch).unwrap(),
            )
        };
        assert_eq!(on(&base), Some(result));
        assert_eq!(on(&entry(Kind::String, 4, old)), None);
        assert_eq!(on(&entry(Kind::String, 5, &[old, b"!"].concat())), None);
        Some(value.split_off(PREAMBLE_BYTES))
    }

    fn numbers() -> String {
        (1000..1400).map(|it| format!("{it},")).collect()
    }

    #[test]
    fn the_format_stays_as_it_is_and_changes_far_apart_cost_only_themselves() {
        let old = numbers();
        let new = old.replace("1010,", "").replace("1300,", "1300,new");
        assert_eq!(
            edits(old.as_bytes(), new.as_bytes()).unwrap(),
            b"\x35\x05\0\xa7\x0b\0\x03new"
        );
        assert_eq!(edits(old.as_bytes(), old.as_bytes()).unwrap(), b"");
    }

    #[test]
    fn a_list_of_fields_goes_on_from_its_bases_and_is_dropped_on_any_other() {
        let key = crate::entry::Dates::of(crate::entry::Date::of_word(999), false);
        let encode = |kind, seq, value, fields| {
            let dates = EntryDates { key, fields };
            let write = Write {
                kind,
                value,
                dates,
                ..Write::tombstone(b"k")
            };
            let mut bytes = vec![0; write.encoded_bytes()];
            write.encode(Slot::at(1), AssignmentId(1), Seq(seq), true, &mut bytes);
            bytes
        };
        let version = |seq, fields| encode(Kind::Collection, seq, b"value", fields);
        let (mut value, mut fields) = (Vec::new(), Vec::new());
        assert!(diff(b"value", b"value", 99, &mut value));
        diff_fields(b"old", b"new old", &mut fields);
        assert_eq!(fields, b"new \x03");
        let result = version(9, b"new old");
        seal(
            (&mut value, &fields),
            Seq(5),
            Encoded::parse(&result).unwrap(),
        );
        let patch = encode(Kind::Patch, 9, &value, &fields);
        let on = |base: Vec<u8>| {
            try_on(
                Encoded::parse(&base).unwrap(),
                Encoded::parse(&patch).unwrap(),
            )
        };
        assert_eq!(on(version(5, b"old")), Some(result));
        assert_eq!(on(version(4, b"older")), Some(version(9, b"")));
        assert_eq!(on(version(5, b"")), Some(version(9, b"")));
        assert_eq!(on(encode(Kind::Collection, 4, b"other", b"old")), None);
    }

    #[test]
    fn any_changes_are_reproduced() {
        let changes = bolero::check!().with_type::<(bool, Vec<(u16, u8, Vec<u8>)>)>();
        changes.for_each(|(is_blank, changes)| {
            let old = if *is_blank {
                vec![0; 2000]
            } else {
                numbers().into_bytes()
            };
            let mut new = old.clone();
            for (at, dropped, added) in changes.iter().take(20) {
                let at = usize::from(*at) % (new.len() + 1);
                new.splice(
                    at..new.len().min(at + usize::from(*dropped)),
                    added.iter().copied(),
                );
            }
            assert!(edits(&old, &new).is_some() || changes.len() > 2);
        });
    }
}
