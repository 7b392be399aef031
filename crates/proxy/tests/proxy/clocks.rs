//! The order of one proxy's writes rests on no clock (rule: no-late-writes).

use crate::late::{Fault, NEW, Node, PATIENCE};
use crate::rig::{Rig, for_each, sleep};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

const SCRIPT: &str = "EVAL \"return redis.call('SET', 'k', 'old')\" 0";

/// Nothing waits long for a script that declares no key.
#[test]
pub fn a_write_that_passes_an_abandoned_script_stays_whatever_its_date() {
    let transaction = format!("MULTI;{SCRIPT};EXEC");
    let of_its_slot = SCRIPT.replace(" 0", " 1 {k}other");
    let cases =
        [SCRIPT, &transaction, &of_its_slot].map(|it| [(it, Fault::Refuses), (it, Fault::Delays)]);
    let cases = cases
        .concat()
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)]);
    for_each(cases, |((commands, fault), closes_at_once)| {
        let node = Node::new(fault);
        match closes_at_once {
            true => node.close_at_once(commands),
            false => drop(node.waiting(commands)),
        }
        node.rig.misdate(PATIENCE * 2);
        node.assert_newer_value_stays(node.write_newer_value());
    });
}

#[test]
fn so_does_one_from_the_same_hidden_pause() {
    for_each([Fault::Refuses, Fault::Delays], |fault| {
        let (node, mut newer) = (Node::new(fault), None);
        let mut client = node.rig.connect();
        client.ask("PING", 1);
        node.rig.hide_pause(|| {
            client.ask(SCRIPT, 0);
            sleep(PATIENCE);
            drop(client);
            newer = Some(node.write_newer_value());
        });
        node.assert_newer_value_stays(newer.unwrap());
    });
}

/// Its deadline lies after the correction of the proxy's clock, by that clock.
#[test]
fn a_hidden_pause_does_not_lengthen_the_grace() {
    let node = Node::new(Fault::Refuses);
    let mut client = node.rig.connect();
    // The proxy asks for the time every 250 ms.
    sleep(Duration::from_millis(240));
    client.ask("SET k old", 0);
    node.rig.await_request("old", 0);
    drop(client);
    node.rig.hide_pause(|| {
        sleep(PATIENCE);
        node.write_elsewhere("APPEND k new")
    });
    sleep(Duration::from_millis(12));
    assert_eq!(node.finally("GET k"), NEW);
}

/// The client has ended its input and taken a reply, just before the pause.
#[test]
fn nor_the_time_for_which_a_reply_counts_as_a_sign_of_life() {
    for_each([0, 4, 8, 12], |later_ms| {
        let node = Node::new(Fault::Refuses);
        sleep(Duration::from_millis(238));
        let mut client = crate::giving_up::half_close(node.rig.connect(), "GET other;SET k old");
        client.read(1);
        node.rig.await_request("old", 0);
        drop(client);
        node.rig.hide_pause(|| {
            sleep(PATIENCE);
            node.write_elsewhere("SET k new")
        });
        sleep(Duration::from_millis(later_ms));
        assert_eq!(node.finally("GET k"), NEW);
    });
}

/// The cluster's time has gone back, so a refusal names one that lies far ahead.
#[test]
fn a_refusals_time_counts_as_a_sign_of_life_only_for_the_next_attempt() {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let rig = Rig::real(
        |_| {},
        move |it| match it.repeats {
            _ if !it.command.contains("old") || is_ready.load(SeqCst) => None,
            0 => Some(format!("-LATE {} another client has written", 1u64 << 61)),
            _ => Some("-TRYAGAIN later".into()),
        },
    );
    let node = Node { rig, is_over };
    drop(node.waiting("SET k old"));
    sleep(PATIENCE);
    node.write_elsewhere("SET k new");
    assert_eq!(node.finally("GET k"), NEW);
}

/// The repeat names the master's time, which the proxy's clock has yet to reach.
#[test]
fn and_one_that_passes_a_repeat_just_after_a_hidden_pause() {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let rig = Rig::real(
        |_| {},
        move |it| {
            while it.command.contains("old") && it.repeats > 0 && !is_ready.load(SeqCst) {
                sleep(PATIENCE / 200);
            }
            None
        },
    );
    let (node, script) = (Node { rig, is_over }, SCRIPT.replace(" 0", " 1 {k}other"));
    let mut client = node.rig.connect();
    client.ask("PING", 1);
    node.rig.hide_pause(|| node.write_elsewhere("SET k first"));
    client.ask(&script, 0);
    node.rig.await_request("old", 1);
    drop(client);
    assert_eq!(node.write_newer_value().read(1), "+OK");
    assert_eq!(node.finally("GET k"), NEW);
}
