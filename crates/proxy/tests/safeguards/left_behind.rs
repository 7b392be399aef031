//! The input that a client has left by hanging up holds up nobody, until the proxy has taken it.

use crate::giving_up::{await_clients, half_close};
use crate::rig::{Connection, Request, Rig, with_users};
use scatterback_proxy::Config;
use std::cell::RefCell;
use std::io::{BufRead, BufReader, Read};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Duration;

/// A write that does not wait usually reaches the node within this time.
const MOMENT: Duration = Duration::from_millis(100);

/// The node refuses the requests with `slow` in them until the flag is set.
fn outage() -> (Arc<AtomicBool>, impl Fn(&Request) -> Option<String>) {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let script = move |it: &Request| match &*it.command {
        it if it.contains("slow") && !is_ready.load(SeqCst) => Some("-TRYAGAIN later".into()),
        it if it.starts_with("LLEN") => Some(":0".into()),
        _ => None,
    };
    (is_over, script)
}

fn with_outage(adjust: impl FnOnce(&mut Config)) -> (Rig, Arc<AtomicBool>) {
    let (is_over, script) = outage();
    (Rig::with(1, adjust, script), is_over)
}

/// Its writes are never stopped, and all of them come after one that is held up.
fn leave(rig: &Rig, commands: &str) {
    let commands = format!("CLIENT REPLY OFF;GET slow;{commands}");
    drop(half_close(rig.connect(), &commands));
    rig.await_request("slow", 0);
}

/// The client leaves a write of `old`, behind a command that runs alone or behind a full window.
fn expect_no_write_to_overtake(left: &str) {
    let (rig, is_over) = with_outage(|_| {});
    leave(&rig, left);
    let mut client = rig.connect();
    client.ask("SET k new", 0);
    // If it does not wait, it is answered before the outage ends.
    client.0.set_read_timeout(Some(MOMENT * 20)).unwrap();
    let _ = client.0.peek(&mut [0]);
    is_over.store(true, SeqCst);
    client.read(1);
    drop(client);
    assert!(await_clients(&rig, 0, 60));
    let seen = rig.seen("");
    let older = seen.iter().rposition(|it| it.command.contains("old"));
    let newer = seen.iter().position(|it| it.command.contains("new"));
    assert!(older.unwrap() < newer.unwrap(), "old has come after new");
}

#[test]
#[should_panic(expected = "old has come after new")]
fn known_bug_a_write_overtakes_one_that_a_departed_client_has_left_behind_a_watch() {
    expect_no_write_to_overtake("WATCH k;MULTI;SET k old;EXEC");
}

#[test]
#[should_panic(expected = "old has come after new")]
fn known_bug_a_write_overtakes_the_end_of_a_departed_clients_deep_pipeline() {
    expect_no_write_to_overtake(&format!("{};SET k old", ["PING"; 6000].join(";")));
}

#[test]
fn what_a_departed_client_has_left_holds_up_no_other_key() {
    let (rig, _) = with_outage(|it| it.timeout *= 10);
    let reads = ["GET b"; 3000].join(";");
    leave(&rig, &format!("WATCH a;SET k 1;{reads};EVAL old 1 a"));
    let replies = (rig.connect()).ask("SET {k}b 1;SET b 1;EVAL new 1 b;GET k", 4);
    assert_eq!(replies, "+OK +OK :1 +OK");
}

/// A node at which each `WATCH` takes a while, and a client that has left many and then a write.
fn with_slow_loader(is_over: Arc<AtomicBool>) -> (Rig, Connection) {
    let rig = Rig::new(1, move |it| {
        if it.command.starts_with("WATCH") && !is_over.load(SeqCst) {
            sleep(Duration::from_millis(5));
        }
        None
    });
    let watches = ["WATCH a"; 1000].join(";");
    let loader = half_close(rig.connect(), &format!("{watches};SET k old"));
    rig.await_request("WATCH", 0);
    (rig, loader)
}

#[test]
fn loaders_whose_input_ends_after_a_while_behind_another_get_their_replies() {
    for pause in [Duration::ZERO, MOMENT * 4] {
        let (rig, _loader) = with_slow_loader(Arc::default());
        let clients = Vec::from_iter((0..8).map(|_| {
            let mut client = rig.connect();
            client.ask(&format!("SET k new;{}", ["PING"; 600].join(";")), 0);
            client
        }));
        sleep(pause);
        for client in clients {
            let replies = half_close(client, "PING").read(602);
            assert!(!replies.contains('-'), "a slow loader was stopped");
        }
    }
}

#[test]
fn a_client_that_shuts_down_its_sending_side_behind_a_loader_gets_its_reply() {
    let is_over = Arc::new(AtomicBool::new(false));
    let (rig, _loader) = with_slow_loader(is_over.clone());
    let mut client = rig.connect();
    client.ask("SET k new", 0);
    sleep(MOMENT);
    client.0.shutdown(Shutdown::Write).unwrap();
    sleep(MOMENT);
    rig.connect().ask("PING", 1);
    is_over.store(true, SeqCst);
    assert_eq!(client.read(1), "+OK", "its write was given up");
}

/// A client that has half-closed, and whose write waits until it reads its replies.
fn with_unread_replies() -> (Rig, Connection) {
    let value = format!("${}\r\n{}", 1 << 16, "v".repeat(1 << 16));
    let rig = Rig::new(1, move |it| (it.command == "GET a").then(|| value.clone()));
    let reads = ["GET a"; 1000].join(";");
    let stuck = half_close(rig.connect(), &format!("{reads};SET k old"));
    rig.await_request("GET a", 0);
    (rig, stuck)
}

#[test]
fn a_client_that_half_closes_and_reads_nothing_does_not_hold_its_keys_for_ever() {
    let (rig, _stuck) = with_unread_replies();
    assert_eq!(rig.connect().ask("SET k new", 1), "+OK");
}

#[test]
fn a_client_that_half_closes_and_holds_up_nobody_may_read_late() {
    let (rig, stuck) = with_unread_replies();
    assert_eq!(rig.connect().ask("SET {k}b 1;SET a 1", 2), "+OK +OK");
    sleep(MOMENT * 15);
    assert_eq!(last_line(stuck), "+OK");
}

fn last_line(client: Connection) -> String {
    BufReader::new(client.0).lines().last().unwrap().unwrap()
}

#[test]
fn loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies() {
    let rig = Rig::new(2, |_| None);
    let mut loaders = Vec::from_iter((0..8).map(|loader| {
        let keys = (0..1000).map(|it| if loader % 2 == 0 { it } else { 999 - it });
        let writes = Vec::from_iter(keys.map(|it| format!("SET k{} 1", it / 4)));
        half_close(rig.connect(), &writes.join(";"))
    }));
    for loader in &mut loaders {
        assert_eq!(
            loader
                .read(1000)
                .split(' ')
                .filter(|it| matches!(*it, "+OK" | ":1"))
                .count(),
            1000
        );
    }
}

#[test]
fn nobody_is_evicted_from_a_line_behind_input_that_is_not_taken() {
    let (rig, is_over) = with_outage(|it| it.buffer_bytes_max = 2 << 20);
    leave(&rig, "WATCH a;SET k old");
    let commands = format!("CLIENT REPLY OFF;SET k {};WATCH a", "v".repeat(30_000));
    for _ in 0..60 {
        drop(half_close(rig.connect(), &commands));
        // This takes about as long as the write would, if it went on at once.
        (0..3).for_each(|_| drop(rig.connect().ask("SET other 1", 1)));
    }
    is_over.store(true, SeqCst);
    assert!(await_clients(&rig, 0, 60));
    assert_eq!((rig.stats().evictions, rig.seen("SET k v").len()), (0, 60));
}

#[test]
fn a_departed_clients_script_without_keys_holds_up_no_write() {
    let (rig, is_over) = with_outage(|_| {});
    leave(&rig, "EVAL old 0");
    let mut other = rig.connect();
    other.ask("SET k new", 0);
    sleep(MOMENT * 10);
    let has_run = !rig.seen("new").is_empty();
    is_over.store(true, SeqCst);
    assert_eq!(other.read(1), "+OK");
    assert!(has_run, "it waits for a script that may not touch its key");
}

#[test]
fn a_full_window_goes_on_after_a_long_wait_for_a_departed_client() {
    // After a second, the proxy wants a reply to show that the client is still there.
    for (write, replies) in [("SET k new", 1), ("MULTI;SET k new;EXEC", 3)] {
        let (rig, is_over) = with_outage(|_| {});
        drop(half_close(rig.connect(), "CLIENT REPLY OFF;SET k slow"));
        rig.await_request("slow", 0);
        let mut client = rig.connect();
        client.ask(&[write; 600].join(";"), 0);
        sleep(MOMENT * 13);
        is_over.store(true, SeqCst);
        assert!(!client.read(600 * replies).contains('-'));
    }
}

#[test]
fn a_departed_client_that_waits_out_an_outage_does_not_hold_up_all_writes() {
    for (left, count) in [
        ("GET slow;EVAL old 0", 2),
        ("EVAL old 0 slow", 1),
        ("GET slow;FLUSHALL", 2),
    ] {
        let (rig, is_over) = with_outage(|it| it.timeout *= 10);
        let mut departed = half_close(rig.connect(), left);
        rig.await_request("slow", 0);
        assert_eq!(rig.connect().ask("SET k new", 1), "+OK");
        is_over.store(true, SeqCst);
        assert_eq!(departed.read(count), vec!["+OK"; count].join(" "));
    }
}

#[test]
fn nor_does_one_that_waits_for_another_that_is_in_an_outage() {
    let (rig, _) = with_outage(|it| it.timeout *= 10);
    leave(&rig, "SET a old");
    let mut departed = half_close(rig.connect(), "PING;EVAL old 0");
    departed.read(1);
    assert_eq!(rig.connect().ask("SET k new", 1), "+OK");
}

#[test]
fn a_departed_client_that_holds_up_nobody_rides_out_an_outage_with_its_script() {
    let (rig, is_over) = with_outage(|_| {});
    let mut departed = half_close(rig.connect(), "GET slow;EVAL old 0");
    rig.await_request("slow", 0);
    sleep(MOMENT * 15);
    is_over.store(true, SeqCst);
    assert_eq!(departed.read(2), "+OK +OK");
}

#[test]
fn a_departed_clients_slow_script_is_not_stopped_while_others_wait_out_an_outage() {
    let (is_over, script) = outage();
    let is_ready = is_over.clone();
    let rig = Rig::new(2, move |it| {
        while it.command.starts_with("EVAL long") && !is_ready.load(SeqCst) {
            sleep(Duration::from_millis(1));
        }
        script(it)
    });
    let mut departed = half_close(rig.connect(), "EVAL long 0;SET k old");
    let healthy = rig.await_request("long", 0).node;
    let mut other = rig.connect();
    other.ask(&format!("GET {{{}}}slow", rig.name_at(1 - healthy)), 0);
    rig.await_request("slow", 1);
    other.ask("SET b new", 0);
    for _ in 0..50 {
        if rig.stats().clients == 2 {
            sleep(MOMENT);
        }
    }
    is_over.store(true, SeqCst);
    let mut replies = String::new();
    departed.0.read_to_string(&mut replies).unwrap();
    let is_stopped = replies.contains("hung up");
    assert!(!is_stopped, "it was stopped for another's outage");
}

/// Each user's password is its role. The node refuses reads of `slow` until the flag is set.
fn with_roles() -> (Rig, Arc<AtomicBool>) {
    with_roles_and_memory(16 << 20)
}

fn with_roles_and_memory(bytes: usize) -> (Rig, Arc<AtomicBool>) {
    let (is_over, script) = outage();
    thread_local!(static ROLE: RefCell<String> = RefCell::default());
    let adjust = |it: &mut Config| {
        with_users(it);
        it.buffer_bytes_max = bytes;
        it.timeout *= 10;
    };
    let rig = Rig::with(1, adjust, move |it| match it.command.rsplit_once(' ') {
        Some(("AUTH user", "wrong")) => Some("-WRONGPASS no".into()),
        Some(("AUTH nobody", _)) => Some("-WRONGPASS no".into()),
        Some(("AUTH user", role)) => {
            ROLE.set(role.into());
            None
        }
        Some(("CLIENT", "ROLE")) => Some(ROLE.with_borrow(|role| format!("+{role}"))),
        _ => script(it),
    });
    (rig, is_over)
}

#[test]
fn a_departed_client_that_may_not_write_holds_up_no_write() {
    for login in [
        "PING",
        "HELLO",
        "RESET",
        "AUTH user wrong",
        "AUTH user read-only",
    ] {
        let (rig, _) = with_roles();
        let left = format!("AUTH user read-only;CLIENT REPLY OFF;WATCH slow;{login};FLUSHALL");
        let _departed = half_close(rig.connect(), &left);
        rig.await_request("slow", 0);
        let replies = rig.connect().ask("AUTH user read-write;SET k new", 2);
        assert_eq!(replies, "+OK +OK", "{login}");
    }
}

fn many_wrong_logins() -> String {
    Vec::from_iter((0..17).map(|it| format!("AUTH nobody {it}"))).join(";")
}

#[test]
fn a_departed_reader_with_many_logins_holds_up_no_write() {
    let (rig, _) = with_roles();
    let reader = "AUTH user read-only;CLIENT REPLY OFF;WATCH slow";
    let left = format!("{reader};{};SET k old", many_wrong_logins());
    let _departed = half_close(rig.connect(), &left);
    rig.await_request("slow", 0);
    let mut client = rig.connect();
    client.ask("AUTH user read-write;SET k new", 1);
    sleep(MOMENT * 10);
    let has_run = !rig.seen("new").is_empty();
    assert!(has_run, "it waits for a client that may not write");
}
