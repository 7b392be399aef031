//! The input that a client has left by hanging up, and that the proxy has not yet taken.

use crate::giving_up::{await_clients, half_close, with_tls};
use crate::late::NEW;
use crate::rig::{Connection, Instant, Request, Rig, sleep, with_users};
use scatterback_proxy::Config;
use std::cell::RefCell;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// A write that does not wait usually reaches the node within this time.
const MOMENT: Duration = Duration::from_millis(100);

/// The node refuses the requests with `slow` in them until the flag is set.
fn outage() -> (Arc<AtomicBool>, impl Fn(&Request) -> Option<String>) {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let script = move |it: &Request| match &*it.command {
        it if it.contains("slow") && !is_ready.load(SeqCst) => Some("-TRYAGAIN later".into()),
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

/// Each of the two texts must be in a request, and no `older` may come after the first `newer`.
fn assert_order(rig: &Rig, older: &str, newer: &str) {
    assert!(await_clients(rig, 0, 60));
    let seen = rig.seen("");
    let last = seen.iter().rposition(|it| it.command.contains(older));
    let first = seen.iter().position(|it| it.command.contains(newer));
    let is_in_order = last.expect(older) < first.expect(newer);
    assert!(is_in_order, "{older} has come after {newer}");
}

/// The same by what `k` holds, where a real port runs the requests.
fn assert_newer_value_stays(rig: &Rig) {
    assert!(await_clients(rig, 0, 60));
    assert_eq!(rig.nodes.port.ask("GET k"), NEW, "an older value is back");
}

fn with_real_outage(adjust: impl FnOnce(&mut Config)) -> (Rig, Arc<AtomicBool>) {
    let (is_over, script) = outage();
    (Rig::real(adjust, script), is_over)
}

#[test]
fn no_script_that_is_still_in_a_departed_clients_input_replaces_a_later_write() {
    let script = "EVAL \"return redis.call('SET', 'k', 'old')\"";
    for left in [
        format!("WATCH a;{script} 1 {{k}}other"),
        format!("{script} 0"),
        format!("MULTI;{script} 0;EXEC"),
    ] {
        let (rig, is_over) = with_real_outage(|_| {});
        leave(&rig, &left);
        assert_eq!(rig.connect().ask("SET k new", 1), "+OK");
        is_over.store(true, SeqCst);
        assert_newer_value_stays(&rig);
        assert!(!rig.seen("old").is_empty());
    }
}

/// Each case has what the client leaves, a text of its write, what it sends next, and a text of that.
fn assert_none_overtakes(cases: &[(&str, &str, &str, &str)]) {
    for &(left, older, next, newer) in cases {
        let (rig, is_over) = with_outage(|_| {});
        leave(&rig, left);
        let mut client = rig.connect();
        client.ask(next, 0);
        sleep(MOMENT);
        is_over.store(true, SeqCst);
        client.read(next.split(';').count());
        drop(client);
        assert_order(&rig, older, newer);
    }
}

#[test]
fn a_write_that_the_proxy_has_not_taken_replaces_none_through_the_same_proxy() {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let rig = Rig::new(1, move |it| {
        while it.command == "GET k" && !is_ready.load(SeqCst) {
            sleep(Duration::from_millis(1));
        }
        None
    });
    let mut client = rig.connect();
    client.ask("GET k;WATCH k;MULTI;SET k old;EXEC", 0);
    drop(client);
    rig.await_request("GET k", 0);
    let mut newer = rig.connect();
    newer.ask("SET k new", 0);
    sleep(MOMENT);
    is_over.store(true, SeqCst);
    assert_eq!(newer.read(1), "+OK");
    drop(newer);
    assert!(await_clients(&rig, 0, 60));
    // The reply to the read brings a reset, which may stop the older write.
    let last = rig.seen("SET k").pop().unwrap().command;
    assert!(last.contains("new"), "an older value has come back");
}

#[test]
pub fn no_write_overtakes_one_that_is_still_in_a_departed_clients_input() {
    // The first is longer than one read. The second ends the window within a transaction.
    let deep = format!("{};SET k old", ["PING"; 6000].join(";"));
    let open = format!("MULTI;SET k old;{};EXEC", ["PING"; 600].join(";"));
    let cases = [
        &deep,
        &open,
        "WATCH k;MULTI;SET k old;EXEC",
        "PUBLISH channel 1;SET \"\\x6b\" old",
        "WATCH a;UNWATCH;MSET a 1 k old",
        "MULTI;SET k old;PUBLISH channel 1;EXEC",
        "WATCH a;EVAL old 1 k",
    ];
    assert_none_overtakes(&cases.map(|left| (left, "old", "SET k new", "new")));
}

#[test]
pub fn commands_that_run_alone_neither_overtake_nor_are_overtaken() {
    let left = "WATCH a;SET k old";
    assert_none_overtakes(&[
        ("RPOPLPUSH a k", "RPOPLPUSH a", "SET k new", "new"),
        (left, "old", "FLUSHALL", "FLUSHALL"),
        (left, "old", "EVAL new 0", "new"),
        (left, "old", "MULTI;EVAL new 0;EXEC", "new"),
        (left, "old", "EVAL new 1 {k}other", "new"),
        (left, "old", "RPOPLPUSH new k", "new"),
        (left, "old", "BRPOPLPUSH new k 1", "new"),
        (left, "old", "BRPOPLPUSH {k}new k 1", "new"),
    ]);
}

#[test]
fn what_a_departed_client_has_left_holds_up_no_other_key() {
    let (rig, _) = with_outage(|it| it.timeout *= 10);
    let reads = ["GET b"; 3000].join(";");
    leave(&rig, &format!("WATCH a;SET k 1;{reads};EVAL old 1 a"));
    let replies = (rig.connect()).ask("SET {k}b 1;SET b 1;EVAL new 1 b;GET k", 4);
    assert_eq!(replies, "+OK +OK :1 +OK");
}

#[test]
pub fn the_input_that_tls_has_yet_to_decrypt_is_not_overtaken() {
    let (is_over, script) = outage();
    let (rig, connect) = with_tls("left-behind", script);
    let (mut client, mut newer) = (connect(&rig), connect(&rig));
    let pings = "PING\r\n".repeat(6000);
    // Whatever is left unread would turn the close into a reset.
    client.write_all(b"PING\r\n").unwrap();
    client.read_exact(&mut [0; 7]).unwrap();
    write!(
        client,
        "CLIENT REPLY OFF\r\nGET slow\r\n{pings}SET k old\r\n"
    )
    .unwrap();
    client.conn.send_close_notify();
    client.flush().unwrap();
    drop(client);
    rig.await_request("slow", 0);
    newer.write_all(b"SET other 1\r\nSET k new\r\n").unwrap();
    newer.read_exact(&mut [0; 5]).unwrap();
    sleep(MOMENT);
    is_over.store(true, SeqCst);
    newer.read_exact(&mut [0; 5]).unwrap();
    drop(newer);
    assert_order(&rig, "old", "new");
}

#[test]
fn input_that_there_is_no_room_to_read_ahead_replaces_no_later_write_and_is_not_lost() {
    // The lists of these keys alone would take more than the clients may have.
    let (rig, is_over) = with_real_outage(|it| it.buffer_bytes_max = 512 << 10);
    let writes = [&*format!("DEL{}", " a {a}".repeat(100)); 80].join(";");
    leave(&rig, &format!("WATCH a;{writes};SET k old;SET last 1"));
    let mut client = rig.connect();
    client.ask("SET k new;SET b unrelated", 0);
    sleep(MOMENT);
    assert!(!rig.seen("unrelated").is_empty());
    is_over.store(true, SeqCst);
    assert_eq!(client.read(2), "+OK +OK");
    drop(client);
    assert_newer_value_stays(&rig);
    assert_eq!(rig.connect().ask("GET last", 1), "$1 1");
    assert_eq!(rig.stats().evictions, 0);
}

/// A node at which each `WATCH` takes a while, and a client that has left many and then a write.
fn with_slow_loader(is_over: Arc<AtomicBool>) -> (Rig, Connection) {
    let rig = Rig::real(
        |_| {},
        move |it| {
            if it.command.contains("WATCH") && !is_over.load(SeqCst) {
                sleep(Duration::from_millis(5));
            }
            None
        },
    );
    let watches = ["WATCH a"; 1000].join(";");
    let loader = half_close(rig.connect(), &format!("{watches};SET k old"));
    rig.await_request("WATCH", 0);
    (rig, loader)
}

/// Lets that client run to its end.
fn finish_loader(rig: &Rig, is_over: &AtomicBool) {
    is_over.store(true, SeqCst);
    rig.await_request("WATCH a", 999);
}

#[test]
fn a_client_does_not_give_up_by_waiting_for_a_loaders_input() {
    let commands = format!("PING;SET k new;{}", ["PING"; 600].join(";"));
    let is_over = Arc::new(AtomicBool::new(false));
    let (rig, _loader) = with_slow_loader(is_over.clone());
    // They are more than a crowd, and wait for longer than one may.
    let clients = [(); 8].map(|()| {
        let mut client = rig.connect();
        client.ask(&commands, 1);
        half_close(client, "PING")
    });
    assert!(!await_clients(&rig, 1, 1), "they have not waited");
    finish_loader(&rig, &is_over);
    for mut client in clients {
        let reply = client.read(1);
        assert!(reply.starts_with("+OK"), "{reply:.200}");
    }
    assert_order(&rig, "old", "new");
}

#[test]
fn nor_does_one_that_has_hung_up_run_out_of_time_while_that_input_advances() {
    let rig = Rig::with(
        1,
        |it| it.timeout = MOMENT * 20,
        |it| {
            it.command
                .contains("WATCH")
                .then(|| sleep(MOMENT))
                .and(None)
        },
    );
    let _loader = half_close(
        rig.connect(),
        &format!("{};SET k old", ["WATCH a"; 30].join(";")),
    );
    rig.await_request("WATCH", 0);
    assert_eq!(half_close(rig.connect(), "SET k new").read(1), "+OK");
    assert_order(&rig, "old", "new");
}

/// A client that has sent these commands, and that the proxy has since kept waiting for a moment.
fn await_wait(rig: &Rig, commands: &str) -> Connection {
    let mut client = rig.connect();
    client.ask(&format!("PING;{commands}"), 1);
    sleep(MOMENT);
    client
}

#[test]
fn a_client_can_give_up_while_it_waits_for_input_that_an_outage_holds_up() {
    for (has_rival, expected) in [(false, "$9 abandoned"), (true, NEW)] {
        let (rig, is_over) = with_real_outage(|it| it.timeout *= 10);
        leave(&rig, "WATCH a;SET k old");
        let mut client = rig.connect();
        client.ask("SET k abandoned", 0);
        sleep(MOMENT * 5);
        drop(client);
        has_rival.then(|| rig.other_proxy().connect().ask("SET k new", 1));
        is_over.store(true, SeqCst);
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.connect().ask("GET k", 1), expected);
    }
}

#[test]
fn input_that_one_master_holds_up_keeps_its_keys_at_others_only_for_a_second() {
    let (_is_over, script) = outage();
    let rig = Rig::with(2, |it| it.timeout *= 10, script);
    let [stuck, healthy] = [0, 1].map(|node| rig.name_at(node));
    let left = format!("GET {{{stuck}}}slow;WATCH a;SET {stuck} old;SET {healthy} old");
    drop(half_close(rig.connect(), &left));
    rig.await_request("slow", 0);
    let [at_stuck, at_healthy] =
        [stuck, healthy].map(|key| half_close(rig.connect(), &format!("SET {key} new")));
    sleep(MOMENT * 9);
    assert!(!at_healthy.has_reply());
    sleep(MOMENT * 4);
    assert!(at_healthy.has_reply() && !at_stuck.has_reply());
}

#[test]
fn a_write_behind_input_that_stands_still_is_refused_at_the_timeout() {
    // The first window of writes is a long request, which outlasts the timeout.
    let rig = Rig::with(
        1,
        |it| it.timeout = MOMENT * 20,
        |it| match (it.command.contains("SET slow"), it.repeats) {
            (true, 0) => Some(format!("-{}", scatterback_protocol::ALONE)),
            (true, _) => crate::rig::stay_silent(),
            (false, _) => None,
        },
    );
    leave(
        &rig,
        &format!("{};SET k old", ["SET slow 1"; 3000].join(";")),
    );
    let clients = ["SET k new", "EVAL new 1 k", "EVAL new 0"].map(|command| {
        let mut client = rig.connect();
        client.ask(command, 0);
        client
    });
    for reply in clients.map(|mut it| it.read(1)) {
        assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");
    }
    assert!(rig.seen("new").is_empty());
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
pub fn loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies() {
    let rig = Rig::new(2, |_| None);
    let mut loaders = Vec::from_iter((0..8).map(|loader| {
        let keys = (0..1000).map(|it| if loader % 2 == 0 { it } else { 999 - it });
        let writes = Vec::from_iter(keys.map(|it| format!("SET k{} 1", it / 4)));
        half_close(rig.connect(), &writes.join(";"))
    }));
    for loader in &mut loaders {
        let replies = loader.read(1000);
        let served = replies.split(' ').filter(|it| matches!(*it, "+OK" | ":1"));
        assert_eq!(served.count(), 1000, "{replies:.500}");
    }
}

#[test]
fn a_loader_does_not_give_way_while_a_starved_proxy_looks_through_its_input() {
    let (rig, is_over) = with_outage(|it| it.timeout *= 10);
    let (loader, mut other) = (rig.connect(), rig.connect());
    other.ask("SET other 1", 1);
    let writes = Vec::from_iter((0..1000).map(|it| format!("SET slow{it} 1"))).join(";");
    let mut loaders = Vec::new();
    rig.starve_after(30, || {
        loaders.push(half_close(loader, &format!("{writes};SET k old")));
        other.ask("SET k new", 0);
    });
    is_over.store(true, SeqCst);
    let replies = loaders[0].read(1001);
    assert!(!replies.contains('-'), "{replies:.500}");
    assert_eq!(other.read(1), "+OK");
    drop(other);
    assert_order(&rig, "old", "new");
}

#[test]
pub fn no_write_overtakes_that_of_a_connection_that_a_busy_proxy_has_yet_to_accept() {
    let (rig, is_over) = with_real_outage(|_| {});
    let mut pooled = rig.connect();
    pooled.ask("PING", 1);
    rig.while_paused(|| {
        // The runtime lets it accept only so many in one turn.
        (0..128).for_each(|_| drop(rig.connect()));
        drop(half_close(rig.connect(), "CLIENT REPLY OFF;SET k slow"));
        pooled.ask("APPEND k new", 0);
    });
    sleep(MOMENT);
    is_over.store(true, SeqCst);
    assert_eq!(pooled.read(1), ":7");
    drop(pooled);
    assert!(await_clients(&rig, 0, 60));
    assert_eq!(rig.connect().ask("GET k", 1), "$7 slownew");
}

#[test]
pub fn a_client_that_half_closes_overtakes_no_connection_that_is_not_yet_accepted() {
    let (rig, is_over) = with_real_outage(|_| {});
    let mut pooled = rig.connect();
    pooled.ask("PING", 1);
    rig.while_paused(|| {
        drop(half_close(rig.connect(), "CLIENT REPLY OFF;SET k slow"));
        half_close(Connection(pooled.0.clone()), "APPEND k new");
    });
    sleep(MOMENT);
    is_over.store(true, SeqCst);
    assert_eq!(pooled.read(1), ":7");
    assert!(await_clients(&rig, 0, 60));
    assert_eq!(rig.connect().ask("GET k", 1), "$7 slownew");
}

#[test]
pub fn closes_count_in_their_order_and_not_in_that_of_their_connections() {
    for is_older_accepted in [true, false] {
        let (rig, is_over) = with_real_outage(|_| {});
        let mut accepted = rig.connect();
        accepted.ask("PING", 1);
        let mut newer = None;
        rig.while_paused(|| {
            let waiting = rig.connect();
            let older = if is_older_accepted {
                accepted
            } else {
                rig.connect()
            };
            drop(half_close(older, "CLIENT REPLY OFF;SET k slow"));
            newer = Some(half_close(waiting, "APPEND k new"));
        });
        sleep(MOMENT);
        is_over.store(true, SeqCst);
        assert_eq!(newer.unwrap().read(1), ":7");
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.connect().ask("GET k", 1), "$7 slownew");
    }
}

/// The script's client has closed, but a busy machine has yet to deliver that.
#[test]
fn no_write_overtakes_a_script_that_has_arrived_just_before_it() {
    let rig = Rig::new(1, |_| None);
    let [mut older, mut newer] = [(); 2].map(|()| rig.connect());
    older.ask("SET k 1", 1);
    newer.ask("SET k 2", 1);
    rig.while_paused(|| {
        older.ask("EVAL old 1 k", 0);
        sleep(MOMENT);
        newer.ask("SET k new", 0);
    });
    for mut client in [older, newer] {
        client.read(1);
    }
    assert_order(&rig, "old", "new");
}

#[test]
fn a_loader_whose_close_lagged_is_not_stopped_at_the_end_of_its_input() {
    let is_over = Arc::new(AtomicBool::new(false));
    let (rig, _loader) = with_slow_loader(is_over.clone());
    let mut client = rig.connect();
    client.ask("PING", 1);
    rig.while_paused(|| {
        client.ask(&format!("{};SET k new", ["GET b"; 600].join(";")), 0);
        sleep(MOMENT / 4);
        client.0.shutdown(Shutdown::Write);
    });
    assert!(!await_clients(&rig, 1, 1));
    finish_loader(&rig, &is_over);
    assert_eq!(client.read(601), "$-1 ".repeat(600) + "+OK");
}

/// Four clients that have left wait for an outage to end, and `newer` behind them.
fn assert_line_takes_no_seat(newer: &str) {
    let (rig, is_over) = with_outage(|it| it.clients_max = 8);
    (0..4).for_each(|_| leave(&rig, "WATCH a;SET k old"));
    let last = half_close(rig.connect(), newer);
    let others = [(); 8].map(|()| {
        let mut other = rig.connect();
        assert_eq!(other.ask("SET other 1", 1), "+OK");
        other
    });
    sleep(MOMENT * 20);
    is_over.store(true, SeqCst);
    rig.await_request("new", 0);
    drop((last, others));
    assert_order(&rig, "old", "new");
}

#[test]
fn a_line_behind_input_that_is_not_taken_does_not_use_up_the_proxys_connections() {
    assert_line_takes_no_seat("SET k new");
    assert_line_takes_no_seat("EVAL new 1 k");
}

#[test]
fn a_line_of_clients_that_want_no_replies_does_not_use_up_the_proxys_connections() {
    assert_line_takes_no_seat("CLIENT REPLY OFF;SET k new");
    assert_line_takes_no_seat("CLIENT REPLY OFF;EVAL new 1 k");
}

#[test]
pub fn a_line_beyond_all_seats_has_further_clients_refused_and_keeps_its_order() {
    let (rig, is_over) = with_outage(|it| it.clients_max = 4);
    (0..7).for_each(|_| leave(&rig, "WATCH a;SET k old"));
    leave(&rig, "SET k new");
    assert_eq!(rig.connect().read(1), "-ERR max number of clients reached");
    sleep(MOMENT * 20);
    is_over.store(true, SeqCst);
    assert_order(&rig, "old", "new");
    assert_eq!(rig.seen("old").len(), 7);
}

#[test]
pub fn nobody_is_evicted_from_a_line_behind_input_that_is_not_taken() {
    let commands = format!("CLIENT REPLY OFF;SET k {};WATCH a", "v".repeat(30_000));
    let (rig, is_over) = with_outage(|it| it.buffer_bytes_max = 2 << 20);
    leave(&rig, "WATCH a;SET k old");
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
fn a_client_that_times_out_behind_a_loader_can_go_on_at_another_proxy() {
    let is_over = Arc::new(AtomicBool::new(false));
    let (rig, _loader) = with_slow_loader(is_over.clone());
    let other = rig.other_proxy();
    let deep = ["SET k abandoned"; 600].join(";");
    for commands in [
        "SET k abandoned",
        "MULTI;SET k abandoned;EXEC",
        "EVAL \"return redis.call('SET', 'k', 'abandoned')\" 0",
        "SET k abandoned;WATCH k",
        &deep,
    ] {
        let client = await_wait(&rig, commands);
        // An unread reply would turn the close into a reset.
        client.0.discard_input();
    }
    assert_eq!(other.connect().ask("SET k new", 1), "+OK");
    finish_loader(&rig, &is_over);
    assert!(await_clients(&rig, 0, 60));
    let value = rig.nodes.port.ask("GET k");
    assert!(!value.contains("abandoned"), "an older value is back");
}

#[test]
fn a_deep_pipeline_that_times_out_behind_a_loader_can_go_on_at_another_proxy() {
    assert_deep_pipeline_is_stopped(|_, time_out| time_out());
}

#[test]
fn so_can_one_that_times_out_while_the_proxy_is_paused() {
    assert_deep_pipeline_is_stopped(|rig, time_out| {
        // Even a busy proxy has then seen it wait.
        for _ in 0..3 {
            rig.stats();
        }
        rig.while_paused(time_out)
    });
}

/// `run` must call its second argument, by which the client waits a while longer and closes.
fn assert_deep_pipeline_is_stopped(run: fn(&Rig, Box<dyn FnOnce()>)) {
    let is_over = Arc::new(AtomicBool::new(false));
    let (rig, _loader) = with_slow_loader(is_over.clone());
    let other = rig.other_proxy();
    let client = await_wait(&rig, &["SET k abandoned"; 600].join(";"));
    let time_out = || {
        sleep(MOMENT * 2);
        drop(half_close(client, "SET k abandoned"));
    };
    run(&rig, Box::new(time_out));
    assert_eq!(other.connect().ask("SET k new", 1), "+OK");
    finish_loader(&rig, &is_over);
    assert!(await_clients(&rig, 0, 60));
    let value = rig.nodes.port.ask("GET k");
    assert!(!value.contains("abandoned"), "an older value is back");
}

#[test]
fn a_departed_client_that_waits_out_an_outage_does_not_hold_up_all_writes() {
    let script = "EVAL \"return redis.call('SET', 'k', 'old')\" 0";
    for left in [
        &format!("GET slow;{script}"),
        &format!("{script} slow"),
        "GET slow;FLUSHALL",
    ] {
        let (rig, is_over) = with_real_outage(|it| it.timeout *= 10);
        drop(half_close(rig.connect(), left));
        rig.await_request("slow", 0);
        assert_eq!(rig.connect().ask("SET k new", 1), "+OK");
        is_over.store(true, SeqCst);
        assert_newer_value_stays(&rig);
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
fn a_departed_client_that_has_turned_its_replies_on_again_is_not_stopped_without_a_word() {
    let script = "EVAL \"return redis.call('SET', 'a', 'old')\" 0";
    for left in [
        "CLIENT REPLY OFF;SET a slow;SET a old;CLIENT REPLY ON;EVAL return 0",
        &format!("CLIENT REPLY OFF;SET a slow;{script};CLIENT REPLY ON"),
        "CLIENT REPLY SKIP;SET a slow;PING;SET a old;EVAL return 0",
    ] {
        let (rig, is_over) = with_real_outage(|it| it.timeout *= 10);
        let _departed = half_close(rig.connect(), left);
        rig.await_request("slow", 0);
        assert_eq!(rig.connect().ask("SET k new", 1), "+OK");
        sleep(MOMENT * 6);
        is_over.store(true, SeqCst);
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.connect().ask("MGET a k", 1), "*2 $3 old $3 new");
    }
}

#[test]
fn a_departed_clients_slow_script_is_not_stopped_while_others_wait_out_an_outage() {
    let (is_over, script) = outage();
    let is_ready = is_over.clone();
    let rig = Rig::new(2, move |it| {
        if !it.command.starts_with("EVAL long") {
            return script(it);
        }
        // Its reply comes bit by bit, since a link that is silent for 5 s is in an outage of its own.
        while !is_ready.load(SeqCst) {
            it.write(b"+");
            sleep(MOMENT);
        }
        Some("+OK".into())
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
    let rig = Rig::real(adjust, move |it| match it.command.rsplit_once(' ') {
        Some(("AUTH user", "wrong")) => Some("-WRONGPASS no".into()),
        Some(("AUTH nobody", _)) => Some("-WRONGPASS no".into()),
        Some(("AUTH user", role)) => {
            ROLE.set(role.into());
            Some("+OK".into())
        }
        Some(("AUTH proxy", _)) => Some("+OK".into()),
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

#[test]
fn no_write_that_a_departed_client_has_left_behind_a_login_replaces_a_later_one() {
    for left in [
        "AUTH user read-write;CLIENT REPLY OFF;WATCH slow",
        "AUTH user read-only;CLIENT REPLY OFF;WATCH slow;AUTH user wrong;AUTH user admin",
        "AUTH user read-only;CLIENT REPLY OFF;WATCH slow;HELLO 2 AUTH user read-write",
    ] {
        let (rig, is_over) = with_roles();
        let departed = half_close(rig.connect(), &format!("{left};SET k old"));
        rig.await_request("slow", 0);
        let mut client = rig.connect();
        client.ask("AUTH user read-write;SET k new", 1);
        sleep(MOMENT * 3);
        is_over.store(true, SeqCst);
        client.read(1);
        drop((client, departed));
        assert_newer_value_stays(&rig);
        assert!(!rig.seen("old").is_empty());
    }
}

/// The reader has left more input than can be looked through. Returns the time from its close to the reply.
fn write_behind_unseen_reader() -> Duration {
    let (rig, _) = with_roles_and_memory(512 << 10);
    let reader = "AUTH user read-only;CLIENT REPLY OFF;WATCH slow;AUTH user wrong";
    let writes = Vec::from_iter((0..3000).map(|it| format!("SET {it} v"))).join(";");
    let began = Instant::now();
    let _departed = half_close(rig.connect(), &format!("{reader};{writes}"));
    rig.await_request("slow", 0);
    let replies = rig.connect().ask("AUTH user read-write;SET k new", 2);
    assert_eq!(replies, "+OK +OK");
    began.elapsed()
}

#[test]
fn a_departed_readers_unseen_input_holds_up_writes_only_for_the_grace() {
    let waited = write_behind_unseen_reader();
    assert!(waited.as_millis() < 30, "the write has waited for a reader");
}

#[test]
fn a_stranger_whose_login_is_slow_holds_up_no_write() {
    for (wrong_before, left) in [(0, "AUTH slow x"), (17, "AUTH slow x;FLUSHALL")] {
        let (rig, _) = with_roles();
        let mut client = rig.connect();
        client.ask("AUTH user read-write;SET k first", 2);
        (0..wrong_before).for_each(|_| drop(rig.connect().ask("AUTH nobody x", 1)));
        let _stranger = half_close(rig.connect(), left);
        rig.await_request("slow", 0);
        let began = Instant::now();
        assert_eq!(client.ask("SET k new", 1), "+OK");
        assert!(began.elapsed().as_millis() < 5, "{left}");
    }
}

fn many_wrong_logins() -> String {
    Vec::from_iter((0..17).map(|it| format!("AUTH nobody {it}"))).join(";")
}

fn assert_newer_value_stays_behind(commands: &str) {
    let (rig, is_over) = with_roles_and_memory(512 << 10);
    let reader = "AUTH user read-only;CLIENT REPLY OFF;WATCH slow";
    let left = format!("{reader};{commands};AUTH user admin;SET k old");
    let departed = half_close(rig.connect(), &left);
    rig.await_request("slow", 0);
    let mut client = rig.connect();
    client.ask("AUTH user read-write;SET k new", 1);
    sleep(MOMENT * 3);
    is_over.store(true, SeqCst);
    client.read(1);
    drop((client, departed));
    assert_newer_value_stays(&rig);
    assert!(!rig.seen("old").is_empty());
}

#[test]
fn nor_does_one_behind_many_logins() {
    assert_newer_value_stays_behind(&many_wrong_logins());
}

#[test]
fn nor_does_one_behind_a_login_that_there_is_no_room_to_read_ahead() {
    let writes = [&*format!("DEL{}", " a {a}".repeat(100)); 80].join(";");
    assert_newer_value_stays_behind(&format!("AUTH user wrong;{writes}"));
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
