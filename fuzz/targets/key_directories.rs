//! A directory finds every key that it was built from, and no bytes make its reader panic.
#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/format/tests/directory.rs"]
mod directories;

use directories::{LOG, Plan, check_every_entry_is_found, directory_of, info, records, use_runs};
use scatterback_format::directory::{Builder, Directory, Runs};
use scatterback_protocol::segment::SEGMENT_BYTES_MAX;

libfuzzer_sys::fuzz_target!(|input: (Vec<Plan>, &[u8])| {
    let (plans, bytes) = input;
    let records = records(&plans);
    if records.len() > SEGMENT_BYTES_MAX {
        // No segment is this long, and a cell could not name all of its blocks.
        let mut builder = Builder::new(LOG);
        builder.add(&records);
        return assert_eq!(builder.finish(info(&records)), None);
    }
    let built = directory_of(&records);
    let parsed = Directory::parse(LOG, info(&records), built.bytes());
    check_every_entry_is_found(&records, &parsed.expect("it was just built"));
    if let Some(runs) = Runs::parse(bytes.to_vec().into()) {
        use_runs(&runs);
    }
});
