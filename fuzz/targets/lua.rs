//! No script makes the interpreter panic, or leaves anything behind for the next one: a second run
//! gives the same reply for the same work.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/lua/tests/sandbox/rig.rs"]
mod rig;

const WORK_MAX: usize = 1 << 20;

libfuzzer_sys::fuzz_target!(|source: &[u8]| {
    let mut sandbox = scatterback_lua::Sandbox::default();
    let first = rig::run(&mut sandbox, source, WORK_MAX);
    assert_eq!(first, rig::run(&mut sandbox, source, WORK_MAX));
});
