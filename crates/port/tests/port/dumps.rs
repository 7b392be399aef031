//! `RESTORE` with payloads that are damaged, or too large.

use crate::rig::{Rig, encode};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_rdb::{Value, checksum, dump};

/// One value of each type, a command that adds to it, and one that reads all of it.
const VALUES: [[&str; 3]; 6] = [
    ["SET k text", "APPEND k x", "GET k"],
    ["RPUSH k a b 1", "LPUSH k x", "LRANGE k 0 -1"],
    ["SADD k a b 1", "SADD k x", "SMEMBERS k"],
    ["HSET k a 1 b 2", "HSET k x 1", "HGETALL k"],
    [
        "ZADD k 1 a -0 b inf c",
        "ZINCRBY k 1 b",
        "ZRANGE k 0 -1 WITHSCORES",
    ],
    [
        "XADD k 1-1 a 1;XADD k 2-0 a 2;XADD k 3-5 b 3 c 4;XDEL k 2-0",
        "XADD k * x 1",
        "XRANGE k - +",
    ],
];

fn restore(rig: &mut Rig, payload: &[u8]) -> String {
    rig.send_bytes(
        0,
        &encode(&[b"RESTORE", &b"k"[..], b"0", payload, b"REPLACE"]),
    );
    rig.save();
    rig.read(0)
}

fn dumped(rig: &mut Rig) -> Vec<u8> {
    rig.send(0, "DUMP k");
    let reply = rig.clients.output(ClientId(0)).to_vec();
    rig.discard_output(0);
    let start = reply.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    reply[start..reply.len() - 2].to_vec()
}

#[test]
fn a_damaged_payload_has_no_effect_or_makes_a_value_that_works() {
    let payloads = VALUES.map(|[make, ..]| {
        let mut rig = Rig::new();
        rig.ask(make);
        dumped(&mut rig)
    });
    let damage = bolero::check!()
        .with_iterations(3000)
        .with_type::<(u8, [(u8, u8); 2])>();
    damage.for_each(|(which, edits)| {
        let mut payload = payloads[usize::from(*which) % VALUES.len()].clone();
        payload.truncate(payload.len() - 8);
        for &(at, byte) in edits {
            let at = usize::from(at) % payload.len();
            payload[at] = if byte < 128 {
                payload[at] ^ (byte % 4)
            } else {
                byte
            };
        }
        payload.extend(checksum(&payload).to_le_bytes());
        let mut rig = Rig::new();
        rig.ask("SET k before");
        if restore(&mut rig, &payload) != "+OK" {
            return assert_eq!(rig.ask("GET k"), "$6 before");
        }
        let restored = dumped(&mut rig);
        rig.recover();
        assert_eq!(dumped(&mut rig), restored);
        for [_, add, read] in VALUES {
            let replies = rig.ask(&format!("{add};{read}"));
            assert!(!replies.contains("cannot be decoded"), "{replies}");
        }
    });
}

#[test]
fn a_value_is_restored_whole_or_not_at_all() {
    let mut rig = Rig::with_brief_jobs();
    let set = |count: u32| {
        dump(&Value::Set(
            (0..count)
                .map(|it| it.to_string().into_bytes().into())
                .collect(),
        ))
    };
    assert_eq!(restore(&mut rig, &set(20_000)), "+OK");
    assert!(restore(&mut rig, &set(900_000)).starts_with("-ERR"));
    let oversized = dump(&Value::List(vec![b"a".into(), vec![0; 2 << 20].into()]));
    assert!(restore(&mut rig, &oversized).starts_with("-ERR"));
    rig.recover();
    assert_eq!(rig.ask("SCARD k"), ":20000");
}

#[test]
fn a_dump_is_in_valkeys_dialect() {
    let mut rig = Rig::new();
    rig.ask(&format!("XADD k 1-1 f {}", "v".repeat(16_378)));
    assert!(dumped(&mut rig).windows(3).any(|it| it == b"v\x7f\xff"));
}

#[test]
fn the_largest_entry_of_a_stream_may_be_its_first() {
    let mut rig = Rig::new();
    let value = "v".repeat((1 << 20) - 27);
    rig.send_bytes(0, &encode(&["XADD", "k", "1-1", "f", &value]));
    assert_eq!(rig.ask("XADD k 2-1 f v; XDEL k 2-1"), "$3 1-1 $3 2-1 :1");
    assert!(rig.ask("XRANGE k - +").ends_with(&value));
}
