//! Every command on a node that is in an unusual state, and what happens to the node afterwards.

use super::grammar::{KEYS, Usage};
use super::{CROWD, Cost, LIMIT, makers, send};
use crate::rig::{Rig, addr, encode};
use scatterback_commands::{Access, Writes};
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::Duration;

/// What may happen to connections that have left something behind.
type Event = (&'static str, fn(&mut Rig));

const EVENTS: [Event; 4] = [
    ("a new map", |rig| {
        rig.host.map.as_mut().unwrap().version += 1
    }),
    ("the end of the lease", |rig| {
        (rig.host.map, rig.host.access) = (None, Access::Wait);
    }),
    ("a move of all slots", |rig| {
        rig.host.access = Access::Moved(addr(2))
    }),
    ("hanging up", |rig| {
        (0..CROWD).for_each(|it| rig.clients.close(ClientId(it)))
    }),
];

/// Other programs can make a run slower, but never faster.
fn is_too_slow(mut run: impl FnMut() -> Duration) -> bool {
    (0..3).all(|_| run() > LIMIT)
}

/// Serves until there is nothing to do, and saves nothing.
fn settle(rig: &mut Rig, cost: &mut Cost) {
    while cost.time(|| rig.clients.serve(rig.clock, &mut rig.host)) <= rig.clock.now {}
}

#[test]
fn no_command_is_slow_on_a_value_that_fills_the_node() {
    let (usages, mut too_slow) = (Usage::all(), Vec::new());
    for maker in makers(&usages) {
        let (mut rig, serial) = (Rig::with_brief_jobs(), &mut 0);
        // Either of its last two arguments may be the one that can be long.
        for from_end in [0, 1].repeat(220) {
            let add = maker.plain(KEYS[0], 0, (from_end, 1_000_000));
            send(&mut rig, 0, &add.encode(serial), &mut Cost::default());
        }
        let bytes = rig.ask(&format!("MEMORY USAGE {}", KEYS[0]));
        assert!(
            bytes[1..].parse::<u64>().unwrap() > 150 << 20,
            "{}: {bytes}",
            maker.name
        );
        rig.host.writes = Writes::Refused("only a trial");
        for usage in &usages {
            let run = || {
                let (request, mut cost) = (usage.plain(KEYS[0], 0, (0, 0)), Cost::default());
                rig.clients = Rig::with_brief_jobs().clients;
                send(&mut rig, 0, &request.encode(&mut 0), &mut cost);
                cost.longest_turn
            };
            too_slow.extend(is_too_slow(run).then_some((&usage.name, &maker.name)));
        }
    }
    assert_eq!(too_slow, []);
}

#[test]
fn no_command_is_slow_on_a_key_with_many_unsaved_versions() {
    let (usages, mut too_slow) = (Usage::all(), Vec::new());
    for lengths in [&[1_000_000, 1_000_000, 1_000_000, 1][..], &[1; 250]] {
        let mut rig = Rig::with_brief_jobs();
        for (client, &length) in (4..).zip(lengths) {
            rig.clients.open(ClientId(client));
            rig.send_bytes(client, &encode(&["SET", KEYS[0], &"1".repeat(length)]));
        }
        rig.host.writes = Writes::Refused("only a trial");
        for usage in &usages {
            let run = || {
                let (request, mut cost) = (usage.plain(KEYS[0], 6000, (0, 0)), Cost::default());
                rig.clients = Rig::with_brief_jobs().clients;
                rig.clients.receive(ClientId(0), &request.encode(&mut 0));
                settle(&mut rig, &mut cost);
                cost.longest_turn
            };
            too_slow.extend(is_too_slow(run).then_some((&usage.name, lengths.len())));
        }
    }
    assert_eq!(too_slow, []);
}

/// Watches, subscriptions and blocked keys outlast their requests. They are found by what a command
/// leaves in the connection's buffers or by its silence, so a new kind needs no work here.
#[test]
fn no_event_is_slow_whatever_many_connections_have_left_behind() {
    let (mut too_slow, mut found) = (Vec::new(), Vec::new());
    for usage in Usage::all() {
        let leaves_something = |request: &[u8]| {
            let mut rig = Rig::with_brief_jobs();
            rig.host.writes = Writes::Refused("only a trial");
            rig.send_bytes(0, request);
            let is_blocked = rig.read(0).is_empty() && rig.clients.stats().connections_held == 0;
            let before = rig.clients.stats().buffer_bytes;
            rig.ask("RESET");
            is_blocked || rig.clients.stats().buffer_bytes < before
        };
        let mut forms = usage.many_names(100, 0).into_iter();
        let Some(form) = forms.position(|it| leaves_something(&it.encode(&mut 0))) else {
            continue;
        };
        found.push(usage.name.clone());
        for (names, requests, prefix) in [(10_000, 5, 0), (500, 4, 4000)] {
            let request = usage.many_names(names, prefix).swap_remove(form);
            let crowd = || {
                let (mut rig, serial) = (Rig::with_brief_jobs(), &mut 0);
                for client in 0..CROWD {
                    rig.clients.open(ClientId(client));
                    for _ in 0..requests {
                        rig.send_bytes(client, &request.encode(serial));
                        rig.discard_output(client);
                    }
                }
                rig
            };
            // The first two change nothing, so one crowd serves for three events.
            for events in [[0, 1, 2], [0, 1, 3]] {
                let mut slowest = "";
                let run = || {
                    let (mut rig, mut longest) = (crowd(), Duration::ZERO);
                    for (name, event) in events.map(|it| EVENTS[it]) {
                        let mut cost = Cost::default();
                        cost.time(|| event(&mut rig));
                        settle(&mut rig, &mut cost);
                        if cost.longest_turn > longest {
                            (longest, slowest) = (cost.longest_turn, name);
                        }
                    }
                    println!("{longest:.1?} {} of {prefix} bytes, {slowest}", usage.name);
                    longest
                };
                if is_too_slow(run) {
                    too_slow.push((usage.name.clone(), prefix, slowest));
                }
            }
        }
    }
    for name in ["WATCH", "SSUBSCRIBE", "BLPOP", "XREAD"] {
        assert!(
            found.iter().any(|it| it == name),
            "{name} is not in {found:?}"
        );
    }
    assert_eq!(too_slow, []);
}
