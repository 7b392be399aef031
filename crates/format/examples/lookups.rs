//! Times the search of a large log's directories for an absent key, which has to look at every run.
#![allow(clippy::disallowed_methods)]

use bytes::Bytes;
use scatterback_format::directory::{Builder, KeyHash, Runs};
use scatterback_format::entry::{Kind, Ties, Write};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{AssignmentId, LogId, Seq, Slot};
use std::time::Instant;

const LOG: LogId = LogId(1);
const SEGMENTS: u64 = 7500;
const KEYS: u32 = 500;

fn main() {
    // One slot's share of a segment among 400 and 1,000 masters, with entries of 590 and 150 B.
    for cells in [347, 888, 1364, 3495] {
        let all: Vec<Runs> = (0..SEGMENTS)
            .map(|it| runs(it * cells..(it + 1) * cells))
            .collect();
        let one_by_one = |key| {
            let has_candidate = |runs: &&Runs| runs.last_candidate(key, u16::MAX).is_some();
            all.iter().filter(has_candidate).count()
        };
        let in_batches = |key| {
            let (mut next, mut candidates) = (0, 0);
            while next < all.len() {
                let passed = Runs::count_without(key, all[next..].iter());
                (next, candidates) = (next + passed.max(1), candidates + usize::from(passed == 0));
            }
            candidates
        };
        println!("{cells} cells in a run:");
        for round in 0..3 {
            println!(
                "  {}; in batches {}",
                time(round, one_by_one),
                time(round + 3, in_batches)
            );
        }
    }
}

fn time(round: u32, search: impl Fn(KeyHash) -> usize) -> String {
    let began = Instant::now();
    let keys = (round * KEYS..(round + 1) * KEYS).map(u32::to_le_bytes);
    let hashes = keys.map(|key| KeyHash::new(LOG, Slot::at(0), &key));
    let candidates = hashes.map(search).sum::<usize>() as f64 / f64::from(KEYS);
    format!(
        "{:.0?} and {candidates:.2} candidates",
        began.elapsed() / KEYS
    )
}

fn runs(keys: std::ops::Range<u64>) -> Runs {
    let mut records = Vec::new();
    for key in keys {
        let write = Write {
            kind: Kind::String,
            expires_at_ms: None,
            key: &key.to_le_bytes(),
            value: &[],
            ties: Ties::None,
            dates: Default::default(),
        };
        let start = records.len();
        records.resize(start + write.encoded_bytes(), 0);
        write.encode(
            Slot::at(0),
            AssignmentId(1),
            Seq(key),
            true,
            &mut records[start..],
        );
    }
    let mut builder = Builder::new(LOG);
    builder.add(&records);
    let directory = builder.finish(SegmentInfo {
        length: records.len() as u32,
        checksum: checksum(&records),
        ..SegmentInfo::default()
    });
    let runs = directory.expect("the entries are sound").runs();
    Runs::parse(Bytes::copy_from_slice(runs.bytes())).expect("they were just built")
}
