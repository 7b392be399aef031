//! No commands make a node panic, and what they leave in its log can be replayed. The input has a
//! command on each line, as it would be typed.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/commands/tests/port/rig.rs"]
mod rig;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut rig = rig::Rig::new();
    // The second client runs them again, on the keys that the recovery has brought back.
    for client in 0..2 {
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            rig.send_bytes(client, line);
            rig.save();
            rig.discard_output(client);
        }
        rig.wait_ms(10);
        rig.recover();
    }
});
