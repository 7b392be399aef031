//! Flushes and changes of the functions whose clients have left (rule: no-late-writes).

use crate::giving_up::await_clients;
use crate::late::{NEW, PATIENCE};
use crate::rig::{Rig, sleep};
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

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
