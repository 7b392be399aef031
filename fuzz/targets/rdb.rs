//! No payload of `RESTORE` and no RDB file makes the reader panic, and a value that it accepts
//! survives a round trip.
#![no_main]

use scatterback_rdb::file::FileReader;
use scatterback_rdb::{checksum, dump, restore};

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    // A fuzzer would never guess the footer.
    let mut payload = [body, &[9, 0]].concat();
    payload.extend(checksum(&payload).to_le_bytes());
    if let Ok(value) = restore(&payload, &mut 100_000) {
        assert_eq!(restore(&dump(&value), &mut 10_000_000), Ok(value));
    }

    let file = [b"REDIS0010", body, &[0xff], &[0; 8]].concat();
    let mut reader = FileReader::new(&file).expect("the header is sound");
    while let Ok(Some(_)) = reader.next_record() {}
});
