//! What the proxy makes of each kind of answer, against one scripted node that owns every slot.

use crate::rig::{Connection, Instant, Request, sleep, stay_silent};
use scatterback_resp::parser::REQUEST_TOO_LARGE;
use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// In a script: close the connection without an answer.
const HANG_UP: &str = "";
const TIMEOUT: Duration = Duration::from_secs(2);

#[test]
fn a_lost_write_is_sent_again_under_the_same_name() {
    let rig = Rig::in_turn(&[HANG_UP, "-TRYAGAIN", "-MOVED 1 127.0.0.1:1", ":1"]);
    assert_eq!(rig.connect().ask("INCR a", 1), ":1");
    let seen = rig.seen();
    assert!(
        seen.len() == 4
            && seen
                .iter()
                .all(|it| it.once == seen[0].once && it.once.is_some())
    );
}

#[test]
fn a_pipeline_of_long_reads_is_not_repeated_for_each_of_them() {
    // Only a read that goes alone comes twice in a row.
    let last = Mutex::new(String::new());
    let rig = Rig::new(move |command, _| {
        match std::mem::replace(&mut *last.lock().unwrap(), command.into()) == command {
            true => ":1".into(),
            false => format!("-{}", scatterback_protocol::ALONE),
        }
    });
    let reads = Vec::from_iter((0..20).map(|it| format!("SCARD {{a}}{it}")));
    assert_eq!(
        rig.connect().ask(&reads.join(";"), 20),
        [":1"; 20].join(" ")
    );
    assert!(rig.seen().len() <= 60, "{}", rig.seen().len());
}

#[test]
fn a_slot_that_was_not_ready_shares_no_link_with_other_slots() {
    // The node has a thread for each link.
    let rig = Rig::new(|command, tries| match (command, tries) {
        ("GET {a}1", 0) => "-TRYAGAIN slot 15495 is not ready yet".into(),
        _ => format!("+{:?}", std::thread::current().id()),
    });
    let link_of = |command| rig.connect().ask(command, 1);
    let (reads, writes) = (link_of("GET {a}0"), link_of("INCR {a}0"));
    assert_ne!(link_of("GET {a}1"), reads);
    assert_ne!(link_of("GET {a}2"), reads);
    assert_ne!(link_of("INCR {a}2"), writes);
    assert_eq!((link_of("GET b"), link_of("INCR b")), (reads, writes));
}

#[test]
fn requests_that_queue_for_a_slot_that_is_not_ready_are_announced_once() {
    let is_announced = Mutex::new(false);
    let rig = Rig::new(move |command, _| {
        let mut is_announced = is_announced.lock().unwrap();
        *is_announced |= command == "CLIENT FORESEE GET {a}3";
        match command {
            "GET {a}1" if !*is_announced => "-TRYAGAIN slot 15495 is not ready yet".into(),
            _ => ":1".into(),
        }
    });
    assert_eq!(
        rig.connect().ask("GET {a}1;INCR {a}2;GET {a}3", 3),
        ":1 :1 :1"
    );
    assert_eq!(rig.connect().ask("GET b;INCR b;GET b", 3), ":1 :1 :1");
    let seen = rig.seen().into_iter().map(|it| it.command);
    let announced = Vec::from_iter(seen.filter(|it| it.starts_with("CLIENT FORESEE")));
    assert_eq!(
        announced,
        ["CLIENT FORESEE INCR {a}2", "CLIENT FORESEE GET {a}3"]
    );
}

#[test]
fn a_refusal_is_passed_on_only_while_nothing_can_have_been_applied() {
    for refusal in ["-OOM full", "-UNAVAILABLE a segment is missing"] {
        let answer = |script: &[&'static str]| Rig::in_turn(script).connect().ask("INCR a", 1);
        assert_eq!(answer(&["-TRYAGAIN", refusal]), refusal);
        let after_a_brief_one = if refusal == "-OOM full" {
            refusal
        } else {
            ":1"
        };
        assert_eq!(answer(&["-TRYAGAIN", refusal, ":1"]), after_a_brief_one);
        assert_eq!(answer(&[HANG_UP, refusal, refusal, ":1"]), ":1");
        assert!(answer(&[HANG_UP, refusal]).contains("may have been applied"));
    }
    let given_up = Rig::in_turn(&["-TRYAGAIN"]).connect().ask("INCR a", 1);
    assert!(given_up.starts_with("-UNAVAILABLE") && given_up.contains("no effect"));
}

#[test]
fn commands_on_one_slot_keep_their_order_through_refusals() {
    // Each reply says how many commands the node had answered before.
    let clock = Mutex::new(0);
    let rig = Rig::new(move |command, tries| {
        let mut clock = clock.lock().unwrap();
        *clock += 1;
        if command.ends_with("cold") && tries < 3 {
            "-TRYAGAIN".into()
        } else {
            format!(":{clock}")
        }
    });
    let pipeline = "GET {a}cold;GET {a}hot;INCR {a}cold;GET {a}hot;DEL b {a}cold;STRLEN {a}hot";
    let replies = rig.connect().ask(pipeline, 6);
    let mut times: Vec<u32> = replies
        .split(' ')
        .map(|it| it[1..].parse().unwrap())
        .collect();
    // That reply is a sum.
    times.remove(4);
    assert!(times.is_sorted(), "{replies}");
    assert_eq!(rig.seen().last().unwrap().command, "STRLEN {a}hot");
}

#[test]
fn a_request_that_waits_holds_up_no_other_client_and_no_other_slot() {
    let rig = Rig::new(|command, _| {
        if command.ends_with("cold") {
            "-TRYAGAIN"
        } else {
            ":1"
        }
        .into()
    });
    let mut waiting = rig.connect();
    waiting.ask("INCR {a}cold;GET {a}cold;INCR b", 0);
    assert_eq!(rig.connect().ask("INCR {a}hot;GET {a}hot", 2), ":1 :1");
    rig.rig.await_request("INCR b", 0);
    assert!(!waiting.has_reply(), "the cold key was given up first");
}

#[test]
fn a_flood_of_large_reads_holds_up_no_other_client() {
    let rig = Rig::new(|command, tries| match (command, tries) {
        ("GET {a}large", 0) => format!("$1000000\r\n{}", "x".repeat(1_000_000)),
        ("GET {a}large", _) => stay_silent(),
        _ => ":1".into(),
    });
    let mut greedy = rig.connect();
    greedy.ask(&["GET {a}large"; 50].join(";"), 1);
    let began = Instant::now();
    assert_eq!(rig.connect().ask("GET {a}small", 1), ":1");
    assert!(
        began.elapsed() < TIMEOUT,
        "it waited for the link to fall silent"
    );
}

#[test]
fn writes_that_are_refused_together_are_tried_one_by_one() {
    let rig = Rig::new(|command, _| {
        if command.contains("SET") {
            "-OOM full"
        } else {
            ":1"
        }
        .into()
    });
    let replies = rig.connect().ask_first_apart("DEL a;SET a 1;DEL a", 3);
    assert_eq!(replies, ":1 -OOM full :1");
    assert_eq!(
        rig.seen()[1].command,
        "SET a 1,DEL a,PING batched-writes,EXEC"
    );
}

#[test]
fn writes_that_are_in_doubt_together_are_not_tried_one_by_one_until_that_is_settled() {
    let rig = Rig::in_turn(&[":1", HANG_UP, "-ERR too much", "*2\r\n:2\r\n:3"]);
    assert_eq!(
        rig.connect().ask_first_apart("INCR a;INCR a;INCR a", 3),
        ":1 :2 :3"
    );
    let seen = rig.seen();
    assert!(seen[3].command.starts_with("EXISTS") && seen[3].once == seen[1].once);
}

/// All of a job sees one time, from which the lifetime would count.
#[test]
fn writes_that_would_make_a_job_together_go_one_by_one() {
    for is_in_doubt in [false, true] {
        let rig = Rig::new(move |command, tries| match command.ends_with("EXEC") {
            true if is_in_doubt && tries == 0 => HANG_UP.into(),
            true if tries == usize::from(is_in_doubt) => {
                format!("-{}", scatterback_protocol::ALONE)
            }
            true => "*3\r\n+job\r\n+job\r\n+job".into(),
            false => ":1".into(),
        });
        let pipeline = "DEL a;SUNIONSTORE a {a}b;EXPIRE a 1";
        assert_eq!(rig.connect().ask(pipeline, 3), ":1 :1 :1");
        let is_probed = rig.seen().iter().any(|it| it.command.starts_with("EXISTS"));
        assert_eq!(is_probed, is_in_doubt);
    }
}

#[test]
fn a_watched_transaction_is_sent_only_once() {
    for (script, expected) in [
        (&["+OK", HANG_UP, "*1\r\n:7"][..], "*1 :7"),
        (&["+OK", HANG_UP, ":0"], "*-1"),
        (&["-TRYAGAIN", "+OK", "-MOVED 1 127.0.0.1:1"], "*-1"),
        (&["+OK", "-OOM full"], "-OOM full"),
    ] {
        let rig = Rig::in_turn(script);
        let replies = rig.connect().ask("WATCH a;MULTI;INCR a;EXEC", 4);
        assert_eq!(replies, format!("+OK +OK +QUEUED {expected}"));
        let seen = rig.seen();
        assert_eq!(
            seen.iter()
                .filter(|it| it.command.ends_with("EXEC"))
                .count(),
            1
        );
        assert_eq!(seen.len(), script.len());
    }
}

#[test]
fn a_watch_that_is_lost_is_not_renewed() {
    let rig = Rig::in_turn(&["+OK", HANG_UP, "+OK"]);
    let replies = rig
        .connect()
        .ask("WATCH a;WATCH {a}2;WATCH {a}3;MULTI;INCR a;EXEC", 6);
    assert_eq!(replies, "+OK +OK +OK +OK +QUEUED *-1");
    let is_needless = |it: &Request| it.command.ends_with("EXEC") || it.command.contains("{a}3");
    assert!(!rig.seen().iter().any(is_needless));
}

#[test]
fn a_pop_is_given_up_when_its_client_leaves_however_much_is_behind_it() {
    let rig = Rig::new(|command, _| {
        if command.starts_with("BLPOP") {
            stay_silent();
        }
        "$-1".into()
    });
    let await_requests = |count| {
        let has_them = |_| {
            sleep(Duration::from_millis(10));
            rig.seen().len() >= count
        };
        assert!((0..2000).any(has_them), "the node has no request {count}");
    };
    let mut line = rig.connect();
    line.ask("BLPOP list 0", 0);
    await_requests(1);
    line.ask(&"PING;".repeat(40_000), 0);
    drop(line);
    // The second asks what became of the first.
    await_requests(2);
}

#[test]
fn a_watch_that_is_too_large_fails_the_transaction() {
    let rig = Rig::in_turn(&["+OK"]);
    let mut line = rig.connect();
    let watch = format!(
        "*2200001\r\n$5\r\nWATCH\r\n{}",
        "$1\r\na\r\n".repeat(2_200_000)
    );
    line.0.write_all(watch.as_bytes()).unwrap();
    assert_eq!(
        line.ask("MULTI;INCR a;EXEC", 4),
        format!("-{REQUEST_TOO_LARGE} +OK +QUEUED *-1")
    );
}

#[test]
fn a_message_that_may_have_gone_out_is_never_published_again() {
    let rig = Rig::in_turn(&["-TRYAGAIN", HANG_UP, ":5"]);
    assert!(
        rig.connect()
            .ask("PUBLISH news hello", 1)
            .starts_with("-INDOUBT")
    );
    assert_eq!(rig.seen().len(), 2);
}

#[test]
fn a_lost_pop_is_sent_again_under_the_same_name_with_the_time_that_is_left() {
    // It is blocked for longer than the proxy's timeout.
    let rig =
        Rig::new(
            |command, _| match command.split(' ').nth(2).unwrap().parse::<f64>().unwrap() {
                8.0.. => {
                    sleep(Duration::from_secs(3));
                    HANG_UP.into()
                }
                _ => "*2\r\n+list\r\n+item".into(),
            },
        );
    assert_eq!(rig.connect().ask("BLPOP list 10", 1), "*2 +list +item");
    let seen = rig.seen();
    assert!(seen.len() == 2 && seen[0].once == seen[1].once && seen[0].once.is_some());
}

struct Rig {
    rig: crate::rig::Rig,
    /// The requests that the script has answered.
    seen: Arc<Mutex<Vec<Request>>>,
}

impl Rig {
    /// The node gives these answers in turn, and the last for ever.
    fn in_turn(script: &[&'static str]) -> Rig {
        let (script, turn) = (script.to_vec(), Mutex::new(0));
        Rig::new(move |_, _| {
            let mut turn = turn.lock().unwrap();
            *turn += 1;
            script[script.len().min(*turn) - 1].into()
        })
    }

    /// `script` is given a command, and how often it has seen that one before.
    fn new(script: impl Fn(&str, usize) -> String + Send + Sync + 'static) -> Rig {
        let seen = Arc::<Mutex<Vec<_>>>::default();
        let noted = seen.clone();
        let adjust =
            |it: &mut scatterback_proxy::Config| (it.timeout, it.clients_max) = (TIMEOUT, 10);
        let rig = crate::rig::Rig::with(1, adjust, move |it| {
            let is_greeting = it.command.starts_with("CLIENT") && !it.command.contains("FORESEE");
            if is_greeting || matches!(&*it.command, "HELLO 3" | "UNWATCH" | "PING") {
                return None;
            }
            noted.lock().unwrap().push(it.clone());
            Some(script(&it.command, it.repeats))
                .filter(|answer| answer != HANG_UP)
                .or_else(|| it.hang_up())
        });
        Rig { rig, seen }
    }

    fn connect(&self) -> Connection {
        self.rig.connect()
    }

    fn seen(&self) -> Vec<Request> {
        self.seen.lock().unwrap().clone()
    }
}
