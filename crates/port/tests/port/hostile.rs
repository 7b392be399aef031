//! Clients that are broken, greedy or many.

use crate::rig::{Rig, encode};
use allocation_counter::measure;
use scatterback_commands::Config;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::machine::{ClientId, ClientPort};

/// Fragments of RESP, and numbers at the parser's limits.
#[rustfmt::skip]
const SYNTAX: &[&str] = &[
    "*", "$", "\r\n", "\n", "\r", " ", "\"", "'", "\\", "\\x4", "-", "0", "1", "2", "3", "*1\r\n", "*2\r\n",
    "$4\r\nPING\r\n", "$1\r\n", "ECHO ", "8388000", "131072", "536870912", "2147483647",
    "9223372036854775807",
];
/// Arguments that commands take, and numbers at the limits of their types.
#[rustfmt::skip]
const WORDS: &[&str] = &[
    "{t}a", "{t}b", "{t}a", "f", "", "0", "1", "2", "-1", "1.5", "1e4932", "1e-4950", "inf", "1048575",
    "1000000000", "9223372036854775807", "-9223372036854775807", "-9223372036854775808",
    "4611686018427387903", "NX", "XX", "GET", "EX", "PXAT", "IFEQ", "KEEPTTL", "COUNT", "MATCH", "[^*\\",
    "FIELDS", "IDX", "WITHVALUES", "INFO", "GETKEYS", "SET", "MSETEX", "EXEC", "ONCE", "SLOTS",
];

#[test]
fn any_bytes_are_understood_the_same_however_they_are_split_and_take_little_memory() {
    // A process builds its table of commands once, for its first request.
    Rig::new().ask("PING");
    bolero::check!()
        .with_iterations(3000)
        .with_type::<Vec<(u8, u8)>>()
        .for_each(|choices| {
            let chunk = |&(kind, which): &(u8, u8)| match kind {
                0..16 => vec![which],
                _ => SYNTAX[usize::from(which) % SYNTAX.len()]
                    .as_bytes()
                    .to_vec(),
            };
            let bytes: Vec<u8> = choices.iter().flat_map(chunk).collect();
            let mut rig = Rig::new();
            let used = measure(|| rig.send_bytes(0, &bytes));
            assert!(used.bytes_max < 32_768 + 64 * bytes.len() as u64);
            bytes.iter().for_each(|&byte| rig.send_bytes(1, &[byte]));
            assert_eq!(rig.read(0), rig.read(1));
        });
}

#[test]
fn no_arguments_make_a_command_panic() {
    let list = Rig::new().ask("COMMAND LIST");
    let names: Vec<_> = list
        .split(' ')
        .skip(2)
        .step_by(2)
        .filter(|&name| name != "quit")
        .collect();
    bolero::check!()
        .with_iterations(3000)
        .with_type::<Vec<(u16, u8, [u8; 8])>>()
        .for_each(|requests| {
            let mut rig = Rig::new();
            for (name, count, words) in requests {
                let words = words[..usize::from(count % 5 + count / 52)].iter();
                let mut args = vec![names[usize::from(*name) % names.len()]];
                args.extend((name & 0x8000 == 0).then_some("{t}a"));
                args.extend(words.map(|&word| WORDS[usize::from(word) % WORDS.len()]));
                rig.send_bytes(0, &encode(&args));
                rig.save();
                if rig.clients.output(ClientId(0)).is_empty() {
                    rig.send(1, "INFO clients");
                    assert!(rig.read(1).contains("blocked_clients:1"), "{args:?}");
                    rig.clients.open(ClientId(0));
                }
                rig.discard_output(0);
            }
        });
}

#[test]
fn typed_lines_may_have_quotes() {
    assert_eq!(
        Rig::new().ask(r#"; ECHO "a \x41\"" ;  echo 'it\'s'"#),
        r#"$4 a A" $4 it's"#
    );
}

#[test]
fn garbage_ends_only_its_own_connection_and_after_the_earlier_replies() {
    let mut rig = Rig::new();
    rig.send(1, "SET a 1;*1;:5;SET a 2");
    rig.send(2, "POST / HTTP/1.1;SET a 3");
    assert!(!rig.is_closed(1));
    rig.save();
    assert_eq!(rig.ask("GET a"), "$1 1");
    assert_eq!(
        rig.read(1),
        "+OK -ERR Protocol error: expected '$', got ':'"
    );
    assert!(rig.is_closed(1));
}

#[test]
fn an_oversized_request_is_skipped_without_being_stored() {
    let mut rig = Rig::without_jobs();
    // At this level a string is one entry.
    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::RELEASE_0_2;
    for (length, answer) in [
        (1 << 20, "+OK"),
        ((1 << 20) + 1, "-ERR key, value"),
        (80 << 20, "-ERR the request is"),
    ] {
        let request = encode(&["SET", "k", &"v".repeat(length)]);
        let used = measure(|| {
            request
                .chunks(65_536)
                .for_each(|chunk| rig.send_bytes(0, chunk))
        });
        let reply = rig.ask("STRLEN k");
        assert!(
            used.bytes_max < 4 << 20 && reply.starts_with(answer) && reply.ends_with(":1048576"),
            "{reply}"
        );
    }
    let copies = "{k}2 ".repeat(1000);
    assert!(
        rig.ask(&format!("RENAME k {{k}}2; MGET {copies}"))
            .contains("too much at once")
    );
}

#[test]
fn a_request_that_would_run_for_seconds_is_refused_without_effect() {
    let mut rig = Rig::without_jobs();
    let long = "a".repeat(30_000);
    rig.ask(&format!("SET {{t}}long {long}; HSET {{t}}h {long} v"));
    for request in [
        format!("MULTI; {} EXEC", "INCRBYFLOAT {t}f 1e4900;".repeat(10_000)),
        format!("MULTI; {} EXEC", "APPEND {t}long x;".repeat(10_000)),
        format!("HSCAN {{t}}h 0 MATCH *{long}b"),
        format!("CONFIG GET *[{long}]"),
        "LCS {t}long {t}long".into(),
        "HRANDFIELD {t}h -1000000000000".into(),
    ] {
        rig.send(0, &request);
        assert!(rig.save() == 0 && rig.read(0).ends_with("too much at once"));
    }
    let fields: String = (0..10_000)
        .map(|field| format!(" item:{field} {field:0100}"))
        .collect();
    rig.send_bytes(
        0,
        &encode(&format!("HSET h{fields}").split(' ').collect::<Vec<_>>()),
    );
    assert_eq!(rig.ask(""), ":10000");
}

#[test]
fn a_client_that_never_reads_is_slowed_and_many_are_dropped() {
    let mut rig = Rig::with(Config {
        buffer_bytes_max: 40 << 20,
        ..Config::default()
    });
    rig.ask(&format!("SET k {}", "v".repeat(50_000)));
    let used = measure(|| {
        for client in 1..20 {
            rig.clients.open(ClientId(client));
            while rig.clients.wants_input(ClientId(client)) {
                rig.send(client, &"GET k;".repeat(1000));
            }
            assert!(client > 1 || !rig.is_closed(client));
        }
    });
    assert!(used.bytes_max < 64 << 20, "{used:?}");
    assert_eq!(rig.ask("STRLEN k"), ":50000");
}

#[test]
fn a_client_that_is_dropped_for_its_memory_is_sent_nothing_more() {
    let mut rig = Rig::with(Config {
        buffer_bytes_max: 1 << 20,
        ..Config::default()
    });
    rig.ask(&format!("SET k {}", "v".repeat(50_000)));
    // Both in one turn, in which the first reply crosses the limit.
    while !rig.is_closed(1) {
        rig.send(1, "GET k; CLIENT INFO");
    }
    assert_eq!(rig.read(1), "");
}

#[test]
fn a_flood_does_not_keep_others_from_their_turn() {
    let mut rig = Rig::new();
    rig.clients
        .receive(ClientId(0), &b"PING\r\n".repeat(100_000));
    rig.clients.receive(ClientId(1), b"PING\r\n");
    assert_eq!(rig.clients.serve(rig.clock, &mut rig.host), rig.clock.now);
    assert!(rig.read(1) == "+PONG" && rig.read(0).len() < 6 * 2000);
}

#[test]
fn idle_connections_are_small() {
    let mut rig = Rig::new();
    rig.ask(&format!("SET k {}", "v".repeat(20_000)));
    let used = measure(|| {
        for client in 0..10_000 {
            rig.clients.open(ClientId(client));
            rig.send(client, "GET k");
            rig.discard_output(client);
        }
    });
    assert!(used.bytes_current < 10_000 * 2500, "{used:?}");
}

#[test]
fn gets_and_sets_do_not_allocate() {
    let mut rig = Rig::new();
    rig.saved.reserve(1 << 20);
    let requests = [encode(&["SET", "key", "value"]), encode(&["GET", "key"])].concat();
    let mut round = || {
        rig.send_bytes(0, &requests);
        rig.save();
        rig.discard_output(0);
    };
    (0..10).for_each(|_| round());
    // The log's list of dead values grows by a quarter at a time, which makes 28 times.
    assert!(measure(|| (0..10_000).for_each(|_| round())).count_total <= 28);
    let get = encode(&["GET", "key"]);
    let read = |_| {
        rig.send_bytes(0, &get);
        rig.discard_output(0);
    };
    assert_eq!(measure(|| (0..10_000).for_each(read)).count_total, 0);
}
