//! A backup that starts on a damaged file does not panic, and vouches for no wrong byte.
#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/backup/tests/backup/fuzz_files.rs"]
mod files;

use files::{Mutation, TRUTH, check_damaged, mutate};

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Mutation>)| {
    let (which, mutations) = input;
    let (name, sound) = &TRUTH.files[usize::from(which) % TRUTH.files.len()];
    check_damaged(name, sound, &mutate(sound, &mutations));
});
