//! Roles, memory, fairness, and nodes that are out of reach.

use crate::rig::{Instant, Request, Rig, sleep, spawn, stay_silent, with_users};
use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

#[test]
fn an_admin_who_has_lost_that_role_cannot_list_or_close_clients() {
    let role = Arc::new(Mutex::new("+admin"));
    let at_nodes = role.clone();
    let rig = Rig::with(1, with_users, move |it| {
        (it.command == "CLIENT ROLE").then(|| at_nodes.lock().unwrap().to_string())
    });
    let mut boss = rig.connect();
    assert!(boss.ask("AUTH boss a;CLIENT LIST", 2).contains("user=boss"));
    *role.lock().unwrap() = "+read-only";
    for command in ["CLIENT LIST", "CLIENT KILL USER game"] {
        assert!(boss.ask(command, 1).starts_with("-NOPERM"));
    }
}

#[test]
fn logins_and_questions_do_not_wait_for_a_silent_node() {
    for (command, reply) in [("AUTH game b", "+OK"), ("TIME", ":1")] {
        // Whichever node is asked first falls silent.
        let silent = Mutex::new(None);
        let rig = Rig::with(3, with_users, move |it| {
            let is_asked = it.command == command;
            if is_asked && *silent.lock().unwrap().get_or_insert(it.node) == it.node {
                stay_silent()
            }
            match &*it.command {
                "CLIENT ROLE" => Some("+admin".into()),
                _ => is_asked.then(|| reply.into()),
            }
        });
        let mut client = rig.connect();
        assert_eq!(client.ask("AUTH game a", 1), "+OK");
        assert_eq!(client.ask(command, 1), reply);
    }
}

#[test]
fn a_login_or_a_script_without_keys_finds_the_one_node_of_six_that_answers() {
    for (command, question) in [("AUTH game b", "AUTH game b"), ("EVAL script 0", "PING")] {
        let silent = Mutex::new(Vec::new());
        let patient = |config: &mut scatterback_proxy::Config| {
            with_users(config);
            config.timeout = Duration::from_secs(4);
        };
        let rig = Rig::with(6, patient, move |it| {
            let mut silent = silent.lock().unwrap();
            if it.command == question && silent.len() < 5 && !silent.contains(&it.node) {
                silent.push(it.node);
            }
            if silent.contains(&it.node) {
                drop(silent);
                stay_silent()
            }
            (it.command == "CLIENT ROLE").then(|| "+admin".into())
        });
        let mut client = rig.connect();
        assert_eq!(client.ask("AUTH game a", 1), "+OK");
        let reply = client.ask(command, 1);
        assert!(!reply.starts_with('-'), "{command}: {reply}");
    }
}

#[test]
fn a_script_without_keys_does_not_wait_for_a_silent_node() {
    for (commands, replies) in [("EVAL script 0", 1), ("MULTI;TIME;EXEC", 3)] {
        let silent = Mutex::new(None);
        let rig = Rig::new(3, move |it| {
            let is_greeting = it.command.starts_with("CLIENT");
            if !is_greeting && *silent.lock().unwrap().get_or_insert(it.node) == it.node {
                stay_silent()
            }
            None
        });
        assert!(!rig.connect().ask(commands, replies).contains('-'));
    }
}

#[test]
fn a_proxy_with_a_short_timeout_stays_ready() {
    let rig = Rig::with(1, |it| it.timeout = Duration::from_millis(500), |_| None);
    assert_eq!(rig.connect().ask("PING", 1), "+PONG");
    sleep(Duration::from_secs(6));
    assert!(rig.stats().has_map);
}

/// Such a command ends with its client, but its bytes stay in the link's buffer.
#[test]
fn what_evicted_clients_have_left_on_a_link_counts_against_the_limit_on_memory() {
    const TEXT_BYTES: usize = 1_000_000;
    let is_silent = Arc::new(AtomicBool::new(true));
    let at_node = is_silent.clone();
    let rig = Rig::with(
        1,
        |it| it.buffer_bytes_max = 4 * TEXT_BYTES,
        move |it| {
            while it.command.starts_with("SCRIPT") && at_node.load(SeqCst) {
                sleep(Duration::from_millis(10));
            }
            None
        },
    );
    let text = "v".repeat(TEXT_BYTES);
    let request = format!("*3\r\n$6\r\nSCRIPT\r\n$4\r\nLOAD\r\n${TEXT_BYTES}\r\n{text}\r\n");
    assert_eq!(rig.connect().ask("PING", 1), "+PONG");
    // After 5 s of silence the link is replaced, and the new one has room again.
    let began = Instant::now();
    for _ in (0..100).take_while(|_| began.elapsed().as_secs() < 4) {
        let mut client = rig.connect().0;
        let patience = Duration::from_millis(10);
        client.set_write_timeout(patience);
        let _ = client.write_all(request.as_bytes());
        sleep(patience);
    }
    // The kernel's buffers take some ten of them.
    let taken = rig.stats().counters.commands.get() - 1;
    assert!(taken <= 40, "it holds {taken} requests, and has room for 4");
    is_silent.store(false, SeqCst);
    while rig.stats().clients > 0 {
        sleep(Duration::from_millis(10));
    }
    let mut client = rig.connect();
    client.0.write_all(request.as_bytes()).unwrap();
    assert_eq!(client.read(1), "+OK");
}

#[test]
fn a_short_request_counts_for_more_than_its_bytes() {
    let rig = Rig::new(1, |it| {
        if it.command.contains("GET") {
            stay_silent()
        }
        None
    });
    let mut client = rig.connect();
    assert_eq!(client.ask("PING", 1), "+PONG");
    let keys = String::from_iter((0..1000).map(|it| format!(" {it}")));
    let requests = format!("{}MGET{keys}\r\n", "GET k\r\n".repeat(20));
    client.0.write_all(requests.as_bytes()).unwrap();
    while rig.stats().counters.commands.get() < 22 {
        sleep(Duration::from_millis(10));
    }
    let bytes = rig.stats().buffer_bytes;
    assert!(bytes > 1000 * 500, "they count for {bytes} bytes");
}

#[test]
pub fn the_requests_of_evicted_clients_count_against_the_limit_on_memory() {
    const VALUE_BYTES: usize = 500_000;
    let is_silent = Arc::new(AtomicBool::new(true));
    let at_node = is_silent.clone();
    let rig = Rig::with(
        1,
        |it| {
            it.buffer_bytes_max = 8 * VALUE_BYTES;
            it.timeout = Duration::from_secs(600);
        },
        move |it| {
            while it.command.starts_with("SET") && at_node.load(SeqCst) {
                sleep(Duration::from_millis(10));
            }
            None
        },
    );
    let value = "v".repeat(VALUE_BYTES);
    let request = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${VALUE_BYTES}\r\n{value}\r\n");
    assert_eq!(rig.connect().ask("PING", 1), "+PONG");
    // The clients stay, since the request of one that gives up may end, and make room for another.
    let (mut clients, began) = (Vec::new(), Instant::now());
    // This outlasts a link whose buffer is full.
    let is_stuck = || began.elapsed().as_secs() >= 7 && rig.stats().buffer_bytes > 4 * VALUE_BYTES;
    while clients.len() < 40 && !is_stuck() {
        let (client, earlier) = (rig.connect().0, rig.stats().counters.commands.get());
        let (mut writer, request) = (client.clone(), request.clone());
        spawn(move || _ = writer.write_all(request.as_bytes()));
        let is_open = || !client.await_input(Duration::from_millis(1));
        while rig.stats().counters.commands.get() == earlier && is_open() && !is_stuck() {}
        // Each has one request, and counts until that has ended, even if it was evicted.
        let held = rig.stats().clients;
        assert!(held <= 16, "it holds {held} requests, and has room for 8");
        clients.push(client);
    }
    assert_eq!(rig.connect().ask("GET k", 1), "+OK");
    is_silent.store(false, SeqCst);
    drop(clients);
    while rig.stats().clients > 0 {
        sleep(Duration::from_millis(10));
    }
    let mut client = rig.connect();
    client.0.write_all(request.as_bytes()).unwrap();
    assert_eq!(client.read(1), "+OK");
}

#[test]
fn an_evicted_clients_request_stays_charged_until_its_node_answers() {
    let is_silent = Arc::new(AtomicBool::new(true));
    let at_node = is_silent.clone();
    let rig = Rig::with(
        1,
        |it| (it.buffer_bytes_max, it.timeout) = (4_000_000, Duration::from_secs(600)),
        move |it| {
            while it.command.starts_with("SET") && at_node.load(SeqCst) {
                sleep(Duration::from_millis(10));
            }
            None
        },
    );
    let set = |bytes| {
        format!(
            "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${bytes}\r\n{}\r\n",
            "v".repeat(bytes)
        )
    };
    let mut largest = rig.connect();
    largest.0.write_all(set(1_000_000).as_bytes()).unwrap();
    rig.await_request("SET", 0);
    let hoard = || {
        let mut client = rig.connect();
        client.ask("MULTI", 1);
        client
            .0
            .write_all(set(10_000).repeat(50).as_bytes())
            .unwrap();
        sleep(Duration::from_millis(20));
        client
    };
    let hoarders = Vec::from_iter(std::iter::repeat_with(hoard).take(6));
    assert!(largest.is_closed_by_the_proxy());
    // Its request is what keeps the last from going on, and nobody else is evicted for that.
    let stats = rig.stats();
    assert_eq!((stats.evictions, stats.clients), (1, 7));
    assert!((4_000_000..4_100_000).contains(&stats.buffer_bytes));
    drop(hoarders);
    is_silent.store(false, SeqCst);
    assert!(crate::giving_up::await_clients(&rig, 0, 10));
    assert_eq!(rig.stats().buffer_bytes, 0);
}

/// A client that has made many quick requests pipelines 400 slow ones.
/// Returns how many of them the node has run by when another client is answered.
fn slow_requests_run_before(name: &str, tag: &str, depth: usize) -> usize {
    let run = Arc::new(AtomicUsize::new(0));
    let at_node = run.clone();
    let rig = Rig::new(1, move |it: &Request| {
        if it.command.contains("slow") {
            sleep(Duration::from_millis(10));
            at_node.fetch_add(1, SeqCst);
        }
        None
    });
    let (mut greedy, mut modest) = (rig.connect(), rig.connect());
    greedy.ask(&["GET quick"; 300].join(";"), 300);
    let slow = Vec::from_iter((0..400).map(|number| format!("{name} {tag}slow{number}")));
    greedy.ask(&slow.join(";"), 0);
    rig.await_request("slow", 2);
    let quick = Vec::from_iter((0..depth).map(|number| format!("{name} quick{number}")));
    assert!(!modest.ask(&quick.join(";"), depth).contains('-'));
    run.load(SeqCst)
}

#[test]
fn a_pipeline_of_slow_reads_holds_up_no_other_client() {
    assert!(slow_requests_run_before("SCARD", "", 1) < 200);
    assert!(slow_requests_run_before("SCARD", "{one-slot}", 1) < 200);
}

#[test]
fn a_pipeline_of_slow_writes_holds_up_no_other_client() {
    assert!(slow_requests_run_before("SPOP", "", 1) < 200);
}

#[test]
#[should_panic(expected = "one deep pipeline has waited for another")]
fn known_bug_a_pipeline_of_slow_writes_holds_up_other_deep_pipelines() {
    let run = slow_requests_run_before("SPOP", "", 40);
    assert!(run < 200, "one deep pipeline has waited for another");
}

/// Tied keys take more memory, and a loss would withhold them (rule: no-torn-transactions).
#[test]
fn pipelined_writes_do_not_pass_for_a_transaction_of_the_clients() {
    let rig = Rig::new(1, |_| None);
    let mut client = rig.connect();
    let replies = client.ask("INCR {t}a;INCR {t}b;INCR {t}c", 3);
    assert_eq!(replies, ":1 :1 :1");
    let batch = rig.await_request("EXEC", 0).command;
    assert!(
        batch.ends_with("INCR {t}c,PING batched-writes,EXEC"),
        "{batch}"
    );
    client.ask("MULTI;INCR {t}a;INCR {t}b;EXEC", 4);
    let transaction = rig.await_request("EXEC", 1).command;
    assert_eq!(transaction, "INCR {t}a,INCR {t}b,EXEC");
}

#[test]
fn a_proxy_runs_requests_across_slots_before_a_node_has_told_it_the_level() {
    // Its connections are to a node that has no map yet.
    let rig = Rig::real(
        |_| {},
        |it| (it.command == "CLIENT CLUSTER").then(|| "*2\r\n$3\r\nrig\r\n:0".into()),
    );
    assert_eq!(rig.connect().ask("MSET a 1 b 1", 1), "+OK");
}

#[test]
fn a_long_request_runs_although_it_has_queued_beyond_the_timeout() {
    let timeout = std::time::Duration::from_secs(2);
    let rig = Rig::with(
        1,
        |it| it.timeout = timeout,
        move |it| match (&*it.command, it.repeats) {
            ("SET a long" | "SET a next", 0) => Some(format!("-{}", scatterback_protocol::ALONE)),
            ("SET a long", _) => {
                sleep(timeout);
                None
            }
            _ => None,
        },
    );
    assert_eq!(
        rig.connect().ask_first_apart("SET a long;SET a next", 2),
        "+OK +OK"
    );
}

#[test]
fn the_proxy_rides_out_a_log_that_is_briefly_incomplete() {
    let rig = Rig::new(1, |it| {
        (it.command == "SET a 1" && it.repeats == 0)
            .then(|| "-UNAVAILABLE log 7 is incomplete".into())
    });
    assert_eq!(
        rig.connect().ask("SET a 1", 1),
        "+OK",
        "it was not ridden out"
    );
}

#[test]
pub fn connections_without_a_login_make_room_for_a_user_and_push_out_none() {
    let adjust = |it: &mut scatterback_proxy::Config| {
        with_users(it);
        it.clients_max = 20;
    };
    let rig = Rig::with(1, adjust, |it| {
        (it.command == "CLIENT ROLE").then(|| "+admin".into())
    });
    let mut connections = Vec::new();
    for number in 0..60 {
        let mut connection = rig.connect();
        let (request, expected) = match number % 25 {
            0 => ("AUTH boss a", "+OK"),
            _ => ("PING", "-NOAUTH"),
        };
        let reply = connection.ask(request, 1);
        assert!(reply.starts_with(expected), "{number}: {reply}");
        connections.push(connection);
    }
    for user in connections.iter_mut().step_by(25) {
        assert!(user.ask("PING", 1).starts_with("+PONG"));
    }
}

#[test]
fn a_read_only_users_function_goes_as_it_is_on_a_link_that_cannot_write() {
    let rig = Rig::real(crate::rig::with_users, |it| match &*it.command {
        "CLIENT ROLE" => Some("+read-only".into()),
        command => command.starts_with("AUTH").then(|| "+OK".into()),
    });
    rig.connect().ask("AUTH reader secret;FCALL peek 1 a", 2);
    let (call, limits) = (
        rig.await_request("peek", 0),
        rig.seen("CLIENT ROLE READ-ONLY"),
    );
    assert_eq!(call.command, "FCALL peek 1 a");
    assert!(limits.iter().any(|it| it.shares_connection_with(&call)));
}
