//! TLS clients that close by `close_notify` and keep their sockets open, as Python's asyncio does
//! (rule: no-late-writes).

use crate::giving_up::{TlsClient, with_tls};
use crate::late::{NEW, PATIENCE};
use crate::rig::{Rig, sleep};
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

fn greeted(mut client: TlsClient) -> TlsClient {
    client.write_all(b"PING\r\n").unwrap();
    client.read_exact(&mut [0; 7]).unwrap();
    client
}

fn give_up(client: &mut TlsClient, request: &str) {
    client.write_all(request.as_bytes()).unwrap();
    sleep(PATIENCE);
    client.conn.send_close_notify();
    client.flush().unwrap();
    sleep(PATIENCE);
}

fn ask_elsewhere(rig: &Rig, command: &str) -> String {
    sleep(PATIENCE * 5);
    rig.nodes.port.ask(command)
}

#[test]
fn a_goodbye_that_comes_in_a_stall_is_a_close_and_a_later_end_of_the_socket_does_not_date_it() {
    for closes_later in [false, true] {
        let (rig, connect) = with_tls("stall", |_| None);
        let mut client = Some(greeted(connect(&rig)));
        rig.while_paused(|| {
            give_up(client.as_mut().unwrap(), "SET k old\r\n");
            rig.nodes.port.ask("SET k new");
            sleep(PATIENCE);
            client.take_if(|_| closes_later);
        });
        assert_eq!(ask_elsewhere(&rig, "GET k"), NEW);
    }
}

#[test]
fn so_is_one_that_comes_while_the_write_is_held_up() {
    for request in ["SET k old\r\n", "EVAL old 0\r\nSET k 1\r\n"] {
        let is_over = Arc::new(AtomicBool::new(false));
        let is_ready = is_over.clone();
        let (rig, connect) = with_tls("held", move |it| {
            (it.command.contains("old") && !is_ready.load(SeqCst)).then(|| "-TRYAGAIN later".into())
        });
        let mut client = greeted(connect(&rig));
        give_up(&mut client, request);
        rig.nodes.port.ask("SET k new");
        is_over.store(true, SeqCst);
        assert_eq!(ask_elsewhere(&rig, "GET k"), NEW);
    }
}

#[test]
fn a_worker_that_has_said_goodbye_takes_no_later_job() {
    let (rig, connect) = with_tls("worker", |_| None);
    let mut client = greeted(connect(&rig));
    rig.while_paused(|| {
        give_up(&mut client, "BLPOP jobs elsewhere 0\r\n");
        rig.nodes.port.ask("RPUSH jobs 1");
    });
    assert_eq!(ask_elsewhere(&rig, "LLEN jobs"), ":1");
}

#[test]
fn a_write_before_a_goodbye_runs_and_is_answered_if_no_other_meets_it() {
    let (rig, connect) = with_tls("alone", |_| None);
    let mut client = greeted(connect(&rig));
    rig.while_paused(|| give_up(&mut client, "SET k 1\r\nGET k\r\n"));
    assert_eq!(
        std::io::read_to_string(client).unwrap(),
        "+OK\r\n$1\r\n1\r\n"
    );
}

#[test]
fn a_client_that_stays_has_its_late_write_repeated() {
    let (rig, connect) = with_tls("stays", |_| None);
    let mut client = greeted(connect(&rig));
    rig.while_paused(|| {
        client.write_all(b"SET k mine\r\n").unwrap();
        sleep(PATIENCE);
        rig.nodes.port.ask("SET k other");
    });
    assert_eq!(ask_elsewhere(&rig, "GET k"), "$4 mine");
}

#[test]
fn a_write_runs_although_a_reset_has_cut_off_the_tickets() {
    let (rig, connect) = with_tls("tickets", |_| None);
    let mut client = connect(&rig);
    client.conn.write_tls(&mut client.sock).unwrap();
    while client.conn.is_handshaking() {
        client.conn.read_tls(&mut client.sock).unwrap();
        client.conn.process_new_packets().unwrap();
    }
    rig.while_paused(|| {
        client.conn.writer().write_all(b"SET k 1\r\n").unwrap();
        while client.conn.wants_write() {
            client.conn.write_tls(&mut client.sock).unwrap();
        }
        client.sock.reset_on_close();
        drop(client);
    });
    assert_eq!(ask_elsewhere(&rig, "GET k"), "$1 1");
}

/// Its goodbye could be behind the reads, which take over half of the proxy's memory.
#[test]
fn so_has_a_loader_whose_input_takes_most_of_the_memory_that_is_left() {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let (rig, connect) = with_tls("loader", move |it| {
        (it.command.contains("mine") && !is_ready.load(SeqCst)).then(|| "-TRYAGAIN later".into())
    });
    let hogs = [(); 9].map(|()| {
        let mut hog = greeted(connect(&rig));
        hog.write_all(b"*3\r\n$3\r\nSET\r\n$1\r\nh\r\n$1000001\r\n")
            .unwrap();
        hog.write_all(&[b'.'; 1_000_000]).unwrap();
        hog
    });
    let mut client = greeted(connect(&rig));
    let requests = ["SET k mine\r\nDBSIZE\r\n", &"PING\r\n".repeat(8000)].concat();
    client.write_all(requests.as_bytes()).unwrap();
    sleep(PATIENCE);
    rig.nodes.port.ask("SET k other");
    assert!(rig.stats().buffer_bytes > 8 << 20);
    is_over.store(true, SeqCst);
    let mut reply = [0; 5];
    client.read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"+OK\r\n");
    drop(hogs);
}
