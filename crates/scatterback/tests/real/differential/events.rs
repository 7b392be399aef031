//! Keyspace notifications: each random command must have the same events as in Valkey.

use super::compare::Pair;
use super::wire::Wire;
use super::{families, script};

pub fn compare(pair: &mut Pair, rounds: usize) {
    let mut subscribers = [&mut pair.ours, &mut pair.valkey].map(|wire| {
        let mut subscriber = Wire::connect(wire.addr()).unwrap();
        for command in ["CONFIG SET notify-keyspace-events KAn", "PSUBSCRIBE *"] {
            assert_ne!(subscriber.call(command).unwrap().kind, '-');
        }
        subscriber
    });
    let (mut differences, mut count) = (Vec::new(), 0);
    for _ in 0..rounds {
        let mut command = script::on_keys(&mut pair.random);
        // Valkey stores the keys of such an `MSETEX`, and finds them expired at some later time.
        let is_dated = command.iter().any(|it| it.to_uppercase().ends_with("XAT"));
        if pair.random.u8(..100) == 0 || is_dated && command[0].eq_ignore_ascii_case("msetex") {
            command = vec!["FLUSHALL".into()];
        }
        pair.compare(std::slice::from_ref(&command));
        let [ours, valkey] = subscribers.each_mut().map(events_so_far);
        count += ours.len();
        if ours != valkey && !differs_by_design(&command, &ours) {
            let command = command.join(" ");
            differences.push(format!("{command:.100}: {ours:?}, and not {valkey:?}"));
        }
    }
    families::compare(pair, rounds / 4);
    let [ours, valkey] = subscribers.each_mut().map(events_so_far);
    if let Some(at) = (0..=ours.len()).find(|&it| ours.get(it) != valkey.get(it)) {
        let [ours, valkey] = [ours, valkey].map(|it| it[at.saturating_sub(3)..].join(" "));
        differences.push(format!("{ours:.200}\nand not {valkey:.200}"));
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(count > rounds / 10);
    pair.compare(&[["CONFIG", "SET", "notify-keyspace-events", ""]
        .map(String::from)
        .into()]);
}

/// Only a write has events here, and one command has a key's only once.
fn differs_by_design(command: &[String], ours: &[String]) -> bool {
    match &*command[0].to_lowercase() {
        "ltrim" | "hsetex" => ours.is_empty(),
        "msetex" => (command.iter()).any(|key| {
            key.starts_with("{t}") && command.iter().filter(|it| *it == key).count() > 1
        }),
        _ => false,
    }
}

fn events_so_far(subscriber: &mut Wire) -> Vec<String> {
    let (mut frame, mut events) = (subscriber.call("PING").unwrap(), Vec::new());
    while let [_, _, channel, event] = &frame.items[..] {
        events.push(channel.text.replace("'__keyspace@0__:", "") + &event.text);
        frame = subscriber.read().unwrap();
    }
    // Valkey has two events for a key that one `MSET` names twice, and calls some keys new that are only replaced.
    events.dedup();
    let is_replaced = |next: &String| {
        let names = ["rename_from", "rename_to", "copy_to", "restore"];
        names.iter().any(|it| next.ends_with(it))
    };
    let is_compared = |at: &usize| match &events[*at..] {
        [new, _, _, gone, ..] if new.ends_with("'new") && gone.ends_with("'hexpired") => false,
        [new, next, ..] => !(new.ends_with("'new") && is_replaced(next)),
        _ => true,
    };
    Vec::from_iter(
        (0..events.len())
            .filter(is_compared)
            .map(|it| events[it].clone()),
    )
}
