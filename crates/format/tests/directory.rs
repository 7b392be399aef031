//! A directory never leaves a key out, and is believed only for the bytes that it was built from.
//!
//! The fuzz target `key_directories` uses the public items too.

use bytes::Bytes;
use scatterback_format::directory::{Builder, Directory, KeyHash, PAGE_BYTES, Runs};
use scatterback_format::entry::{Encoded, Kind, Ties, Write};
use scatterback_protocol::checksum::{self, checksum};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{AssignmentId, LogId, SegmentId, Seq, Slot, SlotRange};
use std::collections::BTreeSet;

pub const LOG: LogId = LogId(7);

/// An entry's slot, its key, and the length of its value. One without a value is a tombstone.
pub type Plan = (u8, u16, u16);

/// Files outlive builds, so these bytes must never change. They fix the hash function too.
#[test]
fn the_stored_form_is_as_it_was() {
    let plans = (0..17).map(|key| (1, key, 300)).chain([(2, 0, 0)]);
    let directory = directory_of(&records(&Vec::from_iter(plans)));
    let golden = [
        // The checksum, the length, and two blocks.
        "103795fa 74000000 00000000 00000000 81100000 c9473557",
        // Two slots, whose runs end at words 18 and 19.
        "02000000 0100 12000000 0200 13000000",
        // The first run has ten of its seventeen cells in its first bucket.
        "0a000000 0050575d 0040c169 0030364e 01102d32 00909fb0 0070b80f 0020a7d4 00706155",
        "00d01abb 00d0d1fd 00d0dbaf 01d00cd4 00600889 0140105d 01108602 00209523 00001aa0",
        // The second has the tombstone's cell.
        "0140c169",
    ];
    let hex = directory.bytes().iter().map(|byte| format!("{byte:02x}"));
    assert_eq!(hex.collect::<String>(), golden.concat().replace(' ', ""));
}

#[test]
fn runs_of_every_length_around_a_bucket_find_all_their_keys() {
    for count in (0..70).chain([128, 129, 1000, 1025, 8200, 20_000]) {
        let records = records(&Vec::from_iter((0..count).map(|key| (3, key, key % 50))));
        check_every_entry_is_found(&records, &directory_of(&records));
    }
}

#[test]
fn few_absent_keys_have_a_candidate() {
    let records = records(&Vec::from_iter((0..10_000).map(|key| (0, key, 100))));
    let directory = directory_of(&records);
    let runs = directory.runs();
    let has_candidate = |key: &u32| {
        let hash = KeyHash::new(LOG, Slot::at(0), &key.to_le_bytes());
        runs.last_candidate(hash, u16::MAX).is_some()
    };
    // Sixteen cells of twenty bits make fifteen in a million likely.
    assert!((0..1_000_000).filter(has_candidate).count() < 40);
    assert!(directory.bytes().len() < 10_000 * 5);
}

#[test]
fn a_directory_is_believed_only_for_its_own_segment_and_undamaged() {
    let records = records(&[(1, 1, 5000), (2, 2, 10)]);
    let (segment, bytes) = (info(&records), directory_of(&records).bytes().clone());
    let parse = |log, segment, bytes: &[u8]| Directory::parse(log, segment, &bytes.to_vec().into());
    assert!(
        parse(
            LOG,
            segment,
            &[&bytes[..], b"an older, longer one"].concat()
        )
        .is_some()
    );
    assert!(parse(LogId(8), segment, &bytes).is_none());
    for other in [
        SegmentInfo {
            id: SegmentId(4),
            ..segment
        },
        SegmentInfo {
            length: segment.length - 1,
            ..segment
        },
        SegmentInfo {
            checksum: !segment.checksum,
            ..segment
        },
    ] {
        assert!(parse(LOG, other, &bytes).is_none());
    }
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(parse(LOG, segment, &flipped).is_none());
        assert!(parse(LOG, segment, &bytes[..bit / 8]).is_none());
    }
}

#[test]
fn there_is_no_directory_of_a_damaged_or_unfinished_entry() {
    let mut records = records(&[(1, 1, 10), (1, 2, 10)]);
    let (first, all) = (records.len() / 2, records.len());
    let finish = |records: &[u8], added: usize, length: usize| {
        let mut builder = Builder::new(LOG);
        builder.add(&records[..added]);
        builder.finish(info(&records[..length])).is_some()
    };
    assert!(!finish(&records, all, all - 1) && !finish(&records, all, first - 1));
    assert!(!finish(&records, all - 1, all) && finish(&records, all - 1, first));
    records[all - 1] ^= 1;
    assert!(!finish(&records, all, all) && finish(&records, all, first));
}

#[test]
fn a_block_does_not_match_in_the_place_of_another() {
    let value_bytes = (PAGE_BYTES - records(&[(0, 0, 0)]).len()) as u16;
    let records = records(&[(0, 0, value_bytes), (0, 1, value_bytes)]);
    let table = directory_of(&records).block_table();
    let (first, second) = records.split_at(PAGE_BYTES);
    let matches = |block, bytes| table.span(block).unwrap().matches(bytes);
    assert!(matches(0, first) && matches(1, second));
    assert!(!matches(0, second) && !matches(1, first) && !matches(0, &first[1..]));
    assert!(table.span(2).is_none());
}

/// The bytes arrive in any pieces, the segment is cut after any entry, and any slots are selected.
#[test]
fn fuzz_building() {
    bolero::check!()
        .with_type::<(Vec<Plan>, u16, u8, [u8; 4])>()
        .for_each(|(plans, piece, kept, bounds)| {
            let shorten =
                |&(slot, key, bytes): &Plan| (slot % 8, key % 64, bytes >> (key % 12 + 2));
            let plans: Vec<Plan> = plans.iter().map(shorten).collect();
            let mut builder = Builder::new(LOG);
            let all = records(&plans);
            all.chunks(usize::from(*piece) + 1)
                .for_each(|piece| builder.add(piece));
            let prefix = records(&plans[..plans.len().min(usize::from(*kept))]);
            let directory = builder.finish(info(&prefix)).unwrap();
            assert_eq!(directory, directory_of(&prefix));
            assert_eq!(
                Directory::parse(LOG, info(&prefix), directory.bytes()).as_ref(),
                Some(&directory)
            );
            check_every_entry_is_found(&prefix, &directory);

            let [a, b, c, d] = bounds.map(|bound| usize::from(bound % 2));
            let ranges = [(a, a + b + 1), (4 + c, 4 + c + d)].map(|(first, last)| SlotRange {
                first: Slot::at(first),
                last: Slot::at(last),
            });
            let selected = Runs::parse(directory.runs().select(&ranges).bytes().clone()).unwrap();
            for (_, entry) in entries(&prefix) {
                let hash = KeyHash::new(LOG, entry.slot(), entry.key());
                let is_selected = ranges.iter().any(|range| range.contains(entry.slot()));
                let expected = directory.runs().last_candidate(hash, u16::MAX);
                assert_eq!(
                    selected.last_candidate(hash, u16::MAX),
                    expected.filter(|_| is_selected)
                );
            }
        });
}

/// Any bytes with a good checksum may be believed, so only harm is looked for.
#[test]
fn fuzz_forged_directories() {
    let records = records(&Vec::from_iter(
        (0..100).map(|key| (key as u8 % 3, key, 200)),
    ));
    let (segment, sound) = (info(&records), directory_of(&records).bytes().to_vec());
    bolero::check!()
        .with_type::<Vec<(u16, u8)>>()
        .for_each(|edits| {
            let mut bytes = sound.clone();
            for &(place, byte) in edits.iter().take(4) {
                // The tables come first, and most of what follows them is only cells.
                bytes[8 + usize::from(place) % (sound.len() / 4)] = byte;
            }
            let content = u64::from(segment.length) << 32 | u64::from(segment.checksum);
            let identity = [LOG.0, segment.id.0, content].map(u64::to_le_bytes);
            let sum = checksum::extend(checksum(identity.as_flattened()), &bytes[4..]);
            bytes[..4].copy_from_slice(&sum.to_le_bytes());
            let directory = Directory::parse(LOG, segment, &bytes.into());
            assert!(directory.is_some() || !edits.is_empty());
            if let Some(directory) = directory {
                let table = directory.block_table();
                let mut spans = (0..20).filter_map(|block| table.span(block));
                assert!(spans.all(|span| span.range().end <= records.len()));
                use_runs(&directory.runs());
            }
        });
}

#[test]
fn fuzz_arbitrary_runs() {
    bolero::check!().for_each(|bytes: &[u8]| {
        let bytes = Bytes::copy_from_slice(bytes);
        Runs::parse(bytes.clone()).inspect(use_runs);
        Directory::parse(LOG, info(&[]), &bytes);
    });
}

pub fn use_runs(runs: &Runs) {
    let cells = runs.buckets().map(|it| (it.bits(), it.cells().len()).1);
    assert!(cells.sum::<usize>() <= runs.words());
    for key in 0..100u16 {
        let hash = KeyHash::new(LOG, Slot::at(usize::from(key) % 4), &key.to_le_bytes());
        let has_none = runs.last_candidate(hash, u16::MAX).is_none();
        let passed = Runs::count_without(hash, [runs].into_iter());
        assert_eq!(passed, usize::from(has_none));
    }
    assert!(Runs::parse(runs.select(&[SlotRange::ALL]).bytes().clone()).is_some());
}

pub fn check_every_entry_is_found(records: &[u8], directory: &Directory) {
    let (runs, table) = (directory.runs(), directory.block_table());
    let (none, mut cells) = (runs.select(&[]), BTreeSet::new());
    for bucket in runs.buckets() {
        let (first, last) = bucket.bits().into_inner();
        cells.extend(bucket.cells().map(|it| (bucket.slot, it.0, first, last)));
    }
    for (offset, entry) in entries(records) {
        let hash = KeyHash::new(LOG, entry.slot(), entry.key());
        assert_eq!(
            Runs::count_without(hash, [&none, &runs, &none].into_iter()),
            1
        );
        let (slot, print, bits) = (hash.slot(), hash.fingerprint(), hash.bucket_bits());
        let mut alike = cells.range((slot, print, 0, 0)..=(slot, print, bits, u32::MAX));
        assert!(alike.any(|it| it.3 >= bits));
        let next = |&before: &u16| runs.last_candidate(hash, before);
        let candidates = std::iter::successors(next(&u16::MAX), next);
        let mut spans = candidates.map(|block| table.span(block).unwrap());
        let span = spans.find(|span| span.range().contains(&offset)).unwrap();
        assert!(offset + entry.len() <= span.range().end && span.matches(&records[span.range()]));
    }
}

pub fn records(plans: &[Plan]) -> Vec<u8> {
    let mut records = Vec::new();
    for (&(slot, key, value_bytes), seq) in plans.iter().zip(1..) {
        let write = Write {
            kind: if value_bytes == 0 {
                Kind::Tombstone
            } else {
                Kind::String
            },
            expires_at_ms: None,
            key: &key.to_le_bytes(),
            value: &vec![b'v'; value_bytes.into()],
            ties: Ties::None,
            dates: Default::default(),
        };
        let (slot, start) = (Slot::at(slot.into()), records.len());
        records.resize(start + write.encoded_bytes(), 0);
        write.encode(slot, AssignmentId(1), Seq(seq), true, &mut records[start..]);
    }
    records
}

/// Each with its offset.
fn entries(records: &[u8]) -> impl Iterator<Item = (usize, Encoded<'_>)> {
    let at = |offset: usize| Some((offset, Encoded::parse(&records[offset..]).ok()?));
    std::iter::successors(at(0), move |(offset, entry)| at(offset + entry.len()))
}

pub fn info(records: &[u8]) -> SegmentInfo {
    SegmentInfo {
        id: SegmentId(3),
        length: records.len() as u32,
        checksum: checksum(records),
        highest_seq: Seq(0),
    }
}

pub fn directory_of(records: &[u8]) -> Directory {
    let mut builder = Builder::new(LOG);
    builder.add(records);
    builder.finish(info(records)).unwrap()
}
