//! Flushes and changes of the functions whose clients have left (rule: no-late-writes).

use crate::giving_up::await_clients;
use crate::late::{NEW, PATIENCE};
use crate::rig::{Rig, sleep};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

/// Each pass is on its way for a while, and the client has sent `FLUSHALL`.
fn with_slow_flush() -> (Rig, crate::rig::Connection) {
    let rig = Rig::real(
        |it| it.timeout *= 3,
        |it| {
            (it.command.contains("FLUSHALL"))
                .then(|| sleep(PATIENCE))
                .and(None)
        },
    );
    rig.nodes.port.ask("HSET hot old 1");
    let mut client = rig.connect();
    client.ask("FLUSHALL", 0);
    (rig, client)
}

#[test]
fn the_repeat_of_a_flush_leaves_what_is_written_after_its_client_has_closed() {
    let (rig, client) = with_slow_flush();
    sleep(PATIENCE / 2);
    rig.nodes.port.ask("HSET hot other 1");
    rig.await_request("FLUSHALL", 1);
    sleep(PATIENCE / 4);
    drop(client);
    sleep(PATIENCE / 4);
    rig.nodes.port.ask("SET k new");
    assert!(await_clients(&rig, 0, 20));
    sleep(PATIENCE);
    assert_eq!(rig.nodes.port.ask("GET k"), NEW);
    assert_eq!(rig.nodes.port.ask("EXISTS hot"), ":0");
}

#[test]
fn a_flush_over_a_slow_link_ends_although_old_and_new_keys_are_written_all_the_time() {
    let (rig, mut client) = with_slow_flush();
    for round in (0..).take_while(|_| !client.has_reply()) {
        rig.nodes.port.ask(&format!("SET k{round} 1"));
        rig.nodes.port.ask("HSET hot other 1");
        sleep(PATIENCE / 10);
    }
    assert_eq!(client.read(1), "+OK");
    assert_eq!(rig.nodes.port.ask("HEXISTS hot old"), ":0");
}

#[test]
fn a_flush_deletes_what_is_moved_out_of_a_key_that_it_has_left() {
    let (rig, mut client) = with_slow_flush();
    rig.nodes.port.ask("RENAME hot {hot}0");
    for round in (0..).take_while(|_| !client.has_reply()) {
        (rig.nodes.port).ask(&format!("RENAME {{hot}}{round} {{hot}}{}", round + 1));
        sleep(PATIENCE / 10);
    }
    assert_eq!(client.read(1), "+OK");
    assert_eq!(rig.nodes.port.ask("DBSIZE"), ":0");
}

/// Only the second node has any, and they run in so many rounds.
#[test]
fn a_flush_is_made_again_at_all_masters_until_no_carrier_has_run_beside_it() {
    for rounds in 0..3 {
        let (flushes, asked) = (AtomicI64::new(0), Arc::new(AtomicI64::new(-1)));
        let last_wait = asked.clone();
        let rig = Rig::new(2, move |it| {
            if it.command.contains("FLUSHALL") {
                flushes.fetch_add(1, SeqCst);
                return Some("+OK".into());
            }
            let (_, wait_ms) = it.command.split_once("CARRIERS")?;
            asked.store(wait_ms.trim().parse().unwrap_or(0), SeqCst);
            let has_run = it.node == 1 && flushes.load(SeqCst) <= 2 * rounds;
            Some(if has_run { ":0" } else { ":60000000" }.into())
        });
        assert_eq!(rig.connect().ask("FLUSHALL", 1), "+OK");
        assert_eq!(rig.seen("FLUSHALL").len() as i64, 2 * (rounds + 1));
        assert_eq!(last_wait.load(SeqCst), 0, "they are left waiting");
    }
}

#[test]
fn a_flush_ends_at_a_master_of_release_0_6_whose_every_dated_pass_leaves_keys() {
    let rig = Rig::real(
        |it| it.timeout *= 6,
        |it| {
            if it.command == "CLIENT CLUSTER" {
                let level = format!("\r\n:{}", scatterback_protocol::FeatureLevel::RELEASE_0_7.0);
                return Some(it.run().replacen(&level, "\r\n:11", 1));
            }
            let never = String::from_utf8_lossy(&scatterback_protocol::Time::NEVER.0.to_le_bytes())
                .into_owned();
            (it.command.contains("FLUSHALL") && !it.command.contains(&never))
                .then(|| format!("-{}", scatterback_spec::FLUSH_LEFT_KEYS))
        },
    );
    let mut client = rig.connect();
    // The flush is dated only once the proxy has the cluster's time.
    assert_eq!(client.ask("SET k 1", 1), "+OK");
    assert_eq!(client.ask("FLUSHALL", 1), "+OK");
    assert!(rig.seen("FLUSHALL").len() > 2);
}

/// The node's first answer takes a while. Its revision is so old by then, and it makes each change that names it.
fn changes_made(age: std::time::Duration, has_left: bool) -> usize {
    let revision = AtomicI64::new(5);
    let rig = Rig::new(1, move |it| {
        let words = it.command.strip_prefix("FUNCTION ATREVISION ")?;
        if !words.starts_with("-1") {
            revision.fetch_add(1, SeqCst);
            return Some("+OK".into());
        }
        sleep(PATIENCE);
        let age_us = age.as_micros() * u128::from(revision.load(SeqCst) == 5);
        Some(format!("-REVISION {} ID {age_us}", revision.load(SeqCst)))
    });
    let mut client = Some(rig.connect());
    (client.as_mut().unwrap()).ask("CLIENT REPLY OFF;FUNCTION DELETE a;FUNCTION DELETE b", 0);
    client.take_if(|_| has_left);
    sleep(PATIENCE * 5);
    rig.seen(" ID ").len()
}

#[test]
fn a_change_of_the_functions_takes_no_revision_from_after_its_clients_close_but_its_own() {
    assert_eq!(changes_made(PATIENCE / 2, false), 2);
    assert_eq!(changes_made(PATIENCE * 2, true), 2);
    assert_eq!(changes_made(PATIENCE / 2, true), 0);
}

/// The node refuses the older setting until it has had the newer one.
#[test]
fn a_setting_undoes_a_later_one_only_if_its_client_is_still_there() {
    let (slowlog, rate) = ("slowlog-log-slower-than", "disk-rate");
    for (name, other) in [(slowlog, rate), (rate, slowlog)] {
        for (stays, has_rival, expected) in [(false, true, 2), (true, true, 1), (false, false, 1)] {
            let is_over = Arc::new(AtomicBool::new(false));
            let is_ready = is_over.clone();
            let rig = Rig::real(
                |_| {},
                move |it| {
                    (it.command.contains(&format!("{name} 1")) && !is_ready.load(SeqCst))
                        .then(|| "-TRYAGAIN later".into())
                },
            );
            let mut client = rig.connect();
            client.ask(&format!("CONFIG SET {name} 100000000"), 0);
            let client = stays.then_some(client);
            rig.await_request(&format!("{name} 1"), 0);
            sleep(PATIENCE);
            if has_rival {
                assert_eq!(
                    rig.connect()
                        .ask(&format!("CONFIG SET {name} 200000000"), 1),
                    "+OK"
                );
            }
            assert_eq!(
                rig.connect()
                    .ask(&format!("CONFIG SET {other} 300000000"), 1),
                "+OK"
            );
            is_over.store(true, SeqCst);
            assert!(client.is_none_or(|mut it| it.read(1) == "+OK"));
            assert!(await_clients(&rig, 0, 60));
            let value = rig.nodes.port.ask(&format!("CONFIG GET {name}"));
            assert!(
                value.ends_with(&format!("$9 {expected}00000000")),
                "{value}"
            );
        }
    }
}
