//! How connections end.

use crate::rig::{Rig, stay_silent};
use std::io::{ErrorKind, Read, Write};
use std::thread::sleep;
use std::time::Duration;

/// A node whose every `GETDEL` gets a value of this size.
fn with_values_of(bytes: usize) -> Rig {
    Rig::new(1, move |it| {
        (it.command.starts_with("GETDEL")).then(|| format!("${bytes}\r\n{}", "x".repeat(bytes)))
    })
}

#[test]
fn a_proxy_that_stops_delivers_its_replies_although_the_client_goes_on_sending() {
    // More than the client's socket takes, but not more than the proxy's.
    let mut rig = with_values_of(500_000);
    let (mut client, mut idle) = (rig.connect(), rig.connect());
    idle.ask("PING", 1);
    client.ask("GETDEL a", 0);
    client.0.peek(&mut [0]).unwrap();
    rig.stop();
    assert!(idle.is_closed_by_the_proxy());
    for _ in 0..5 {
        sleep(Duration::from_millis(20));
        let _ = client.0.write_all(b"PING\r\n");
    }
    assert!(client.read(1).len() > 500_000);
}

#[test]
fn a_proxy_that_stops_answers_a_client_that_writes_all_before_it_reads() {
    let mut rig = with_values_of(8 << 20);
    let (mut client, mut idle) = (rig.connect(), rig.connect());
    idle.ask("PING", 1);
    client.ask("GETDEL a", 0);
    client.0.peek(&mut [0]).unwrap();
    rig.stop();
    assert!(idle.is_closed_by_the_proxy());
    client.0.write_all(&b"PING\r\n".repeat(8 << 20)).unwrap();
    assert!(client.read(1).len() > 8 << 20);
}

/// After a plain close, a node would still run what it had received.
#[test]
fn a_link_that_is_given_up_is_reset() {
    let rig = Rig::new(2, |it| {
        (it.node == 0 && it.command.starts_with("SET")).then(|| stay_silent())
    });
    let mut client = rig.connect();
    client.ask(&format!("SET {} 1", rig.name_at(0)), 0);
    let lost = rig.await_request("SET", 0);
    rig.declare_dead(0);
    assert_eq!(client.read(1), "+OK");
    let end = (&*lost.socket).read(&mut [0]).map_err(|error| error.kind());
    assert_eq!(end, Err(ErrorKind::ConnectionReset));
}
