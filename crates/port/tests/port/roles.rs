//! What a caller who may not write can change, with any command of the table. Requests are drawn from the usage lines.

use crate::dates::{DOOR, forward};
use crate::expensive::grammar::Usage;
use crate::rig::{Rig, START_MS, encode};
use fastrand::Rng;
use scatterback_commands::{Config, PasswordHash, Role, User};
use scatterback_log::dates;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::stamp::{Stamp, Undated};
use std::time::Duration;

const DRAWS: usize = 60;

fn word(placeholder: &str, rng: &mut Rng) -> String {
    let choices: &[&str] = match placeholder {
        "key" | "source" | "destination" => &["k"],
        "stamp" | "sent-ms" => &["STAMP"],
        "command" => &["SET", "INCR", "FLUSHALL", "DBSIZE"],
        "script" => &["return redis.call('SET', 'k', 0)"],
        _ => &["0", "0", "1", "1", "k", "50000000000", "STAMP"],
    };
    rng.choice(choices).unwrap().to_string()
}

/// A stamp of either kind, from 50 s ahead.
fn stamp_from_ahead(rig: &Rig, rng: &mut Rng) -> Vec<u8> {
    let stamp = Stamp {
        undated: rng.bool().then_some(Undated::Open),
        ..Stamp::fresh(rig.clock.now + Duration::from_secs(50), DOOR)
    };
    let mut word = START_MS.to_string().into_bytes();
    stamp.encode(|bytes| word.extend(bytes));
    word
}

#[test]
fn no_request_of_a_reader_or_a_stranger_moves_a_clock_or_writes_anything() {
    let user = |name: &str, role| User {
        name: name.into(),
        role,
        password: PasswordHash::of(b"secret"),
    };
    let rng = &mut Rng::with_seed(1);
    for (usage, login) in
        (Usage::all().iter()).flat_map(|it| [(it, "AUTH reader secret"), (it, "PING")])
    {
        let rig = &mut Rig::with(Config {
            users: vec![user("default", Role::Admin), user("reader", Role::ReadOnly)],
            allow_flush: true,
            ..Config::default()
        });
        rig.send(1, "AUTH secret");
        rig.discard_output(1);
        rig.wait_ms(1000);
        rig.ask("AUTH secret;SET k 1");
        rig.wait_ms(2);
        let stamp = Stamp::fresh(rig.clock.now, DOOR);
        let shown = |rig: &mut Rig| {
            let (clocks, log) = (rig.ask("CLIENT CLOCK"), &rig.host.log);
            (
                clocks,
                dates::time(log),
                *dates::watermark(log),
                log.last_seq(),
            )
        };
        let before = shown(rig);
        for _ in 0..DRAWS {
            let words = usage.spelled(rng, word);
            let spell = |it: &String| match it.as_str() {
                "STAMP" => stamp_from_ahead(rig, rng),
                _ => it.clone().into_bytes(),
            };
            let request = encode(&Vec::from_iter(words.iter().map(spell)));
            rig.send(2, login);
            rig.send_bytes(2, &request);
            assert_eq!(shown(rig), before, "{words:?}");
            rig.clients.close(ClientId(2));
            rig.clients.open(ClientId(2));
        }
        // A snapshot may hold up saves for a moment.
        rig.wait_ms(1000);
        rig.ask("PING");
        assert_eq!(forward(rig, stamp, "SET k 2"), "+OK", "{}", usage.name);
    }
}
