//! No commands make a node panic, and a recovery brings back the very values that they left.
//!
//! The input has a command on each line, as it would be typed. A line that starts with `%` stands
//! for commands that a fuzzer would need too many bytes to spell out. They come from the generator
//! of the comparison with Valkey, with the line as its seed.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/scatterback/tests/real/differential/lua.rs"]
mod lua;
#[allow(dead_code)]
#[path = "../../crates/port/tests/port/rig.rs"]
mod rig;
#[allow(dead_code)]
#[path = "../../crates/scatterback/tests/real/differential/script.rs"]
mod script;

use rig::{Rig, encode};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::machine::{ClientId, ClientPort};

/// The input cannot change the state of this client's connection, short of closing it.
const WITNESS: usize = 3;
/// More would only make the fuzzer slow.
const GENERATED_MAX: usize = 600;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut rig = Rig::new();
    // The second client runs the commands again, on the keys that the recovery has brought back.
    for client in 0..2 {
        run(&mut rig, client, bytes);
        rig.wait_ms(10);
        rig.clients.close(ClientId(client));
        let before = values(&mut rig);
        rig.recover();
        assert_eq!(before, values(&mut rig));
    }
});

fn run(rig: &mut Rig, client: usize, bytes: &[u8]) {
    let mut generated = 0;
    for line in bytes.split_inclusive(|&byte| byte == b'\n') {
        let mut send = |request: &[u8]| {
            rig.send_bytes(client, request);
            // This ends the short timeouts of blocking commands, and lets keys expire.
            rig.wait_ms(1);
            rig.save();
            rig.discard_output(client);
        };
        if !line.starts_with(b"%") {
            send(line);
        } else if generated < GENERATED_MAX {
            let commands = generate(line);
            generated += commands.len();
            commands.iter().for_each(|command| send(&encode(command)));
        }
    }
}

fn generate(line: &[u8]) -> Vec<script::Command> {
    let random = &mut fastrand::Rng::with_seed(checksum(line).into());
    match line.get(1) {
        Some(b'L') => script::large_collections(random),
        Some(b'H') => script::large_hash(random),
        Some(b'C') => script::on_collections(random),
        _ => script::episode(random),
    }
}

/// The values and expiry times of the keys that the seeds and the generator use.
fn values(rig: &mut Rig) -> Vec<String> {
    rig.clients.open(ClientId(WITNESS));
    let value = |key: String| {
        rig.send(WITNESS, &format!("DUMP {key};PEXPIRETIME {key}"));
        rig.save();
        rig.read(WITNESS)
    };
    script::keys().map(value).collect()
}
