//! Requests whose outcome is in doubt, and commands of several steps that are cut short, against a
//! scripted cluster in which one node at a time owns every slot.

use crate::rig::{Connection, Layout, Request, sleep};
use scatterback_proxy::Config;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// In a script: close the connection without an answer.
pub const HANG_UP: &str = "";
/// In a script: the node is declared dead, and returns as a new incarnation.
pub const DIE: &str = "die";
/// In a script: the same, and so does a node that has no slots, as in a partition.
pub const DIE_WITH_ANOTHER: &str = "die with another";
/// In a script: a real node's client port runs the request, and answers it.
pub const RUN: &str = "run";
/// In a script: the same, but the connection is closed without the answer.
pub const RUN_AND_HANG_UP: &str = "run and hang up";
/// In a script: the same, but the node is declared dead.
pub const RUN_AND_DIE: &str = "run and die";
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// For the tests in which it should never pass.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn after_a_lost_answer_only_a_receipt_settles_a_write() {
    for command in ["INCR a", "BLPOP a 1", "EVAL script 1 a"] {
        for (receipt, expected) in [
            ("-ERR not now", "-INDOUBT"),
            ("*1\r\n:1", ":1"),
            ("*1\r\n-WRONGTYPE saved", "-WRONGTYPE saved"),
            ("*0", "-ERR not now"),
        ] {
            let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| match earlier {
                _ if request.starts_with("SETTLE") => receipt.into(),
                [] => HANG_UP.into(),
                _ => "-ERR not now".into(),
            });
            let reply = rig.connect().ask(command, 1);
            assert!(reply.starts_with(expected), "{command} got {reply}");
        }
    }
}

#[test]
fn a_write_across_slots_that_is_in_doubt_on_full_memory_is_settled() {
    for (receipt, expected) in [("*0", "-OOM full"), ("*1\r\n+OK", "+OK")] {
        let rig = Rig::new(LONG_TIMEOUT / 6, move |request, earlier| {
            match earlier.iter().any(|it| it.contains("MSET")) {
                _ if request.starts_with("SETTLE") => receipt,
                false => HANG_UP,
                true => "-OOM full",
            }
            .into()
        });
        assert_eq!(rig.connect().ask("MSET a 1 b 2", 1), expected);
    }
}

/// A slot's dedup watermark lay in the future, and has then gone with an accepted loss.
#[test]
fn a_later_time_is_given_up_when_it_is_refused() {
    const FORGOTTEN: &str = "-FORGOTTEN a new one needs a sent-ms of at least 99000000000000";
    const TOO_LATE: &str = "-ERR sent-ms is too far ahead of this node's clock";
    for (commands, count, expected) in [
        ("INCR a", 1, ":1"),
        ("EVAL script 1 a", 1, ":1"),
        ("BLPOP a 1", 1, ":1"),
        ("MULTI;INCR a;EXEC", 3, "+OK +QUEUED *1 :1"),
        ("WATCH a;MULTI;INCR a;EXEC", 4, "+OK +OK +QUEUED *-1"),
    ] {
        let rig = Rig::new(LONG_TIMEOUT, |request, earlier| {
            match earlier.iter().filter(|it| it.starts_with("ONCE")).count() {
                _ if request.contains("WATCH") => "+OK",
                0 => FORGOTTEN,
                2 => TOO_LATE,
                _ if request.ends_with("EXEC") => "*1\r\n:1",
                _ => ":1",
            }
            .into()
        });
        let mut client = rig.connect();
        assert_eq!(client.ask("INCR a", 1), ":1");
        assert_eq!(client.ask(commands, count), expected, "{commands}");
        assert_eq!(client.ask("INCR a", 1), ":1");
        let times = rig.times();
        assert_eq!(times[2], "99000000000000");
        assert!(!times[3..].contains(&times[2]), "{commands}");
    }
}

#[test]
fn a_proxy_whose_clock_is_fast_dates_its_writes_by_the_clusters_time() {
    let rig = Rig::new(LONG_TIMEOUT, |_, earlier| {
        match earlier.iter().any(|it| it.starts_with("ONCE")) {
            false => "-ERR sent-ms is too far ahead of this node's clock, which shows 1000000000",
            true => ":1",
        }
        .into()
    });
    assert_eq!(rig.connect().ask("INCR a", 1), ":1");
    assert_eq!(rig.connect().ask("INCR b", 1), ":1");
    let times = rig.times();
    assert_eq!(Vec::from_iter(times.iter().map(String::len)), [13, 10, 10]);
}

#[test]
fn a_refused_login_says_nothing_about_a_write_that_was_sent_before() {
    let rig = Rig::with_users(|request, earlier| match request {
        "CLIENT ROLE" => "+read-write".into(),
        "AUTH game old" if !earlier.iter().any(|it| it == "ONCE INCR a") => "+OK".into(),
        "AUTH game old" => "-WRONGPASS".into(),
        _ => HANG_UP.into(),
    });
    let mut client = rig.connect();
    let reply = client.ask("AUTH game old;INCR a", 2);
    assert!(reply.starts_with("+OK -INDOUBT"), "{reply}");
    let reply = client.ask("INCR a", 1);
    assert!(reply.starts_with("-NOAUTH"), "{reply}");
}

#[test]
fn a_script_that_goes_without_once_cannot_write() {
    let rig = Rig::with_users(|request, _| match request {
        "CLIENT ROLE" => "+read-only".into(),
        _ => "+OK".into(),
    });
    rig.connect().ask("AUTH game old;EVAL script 1 a", 2);
    assert_eq!(rig.seen().last().unwrap(), "EVAL_RO script 1 a");
}

#[test]
fn all_attempts_at_a_change_of_functions_have_one_id_and_none_goes_back() {
    let rig = Rig::new(LONG_TIMEOUT, |_, earlier| {
        let answers = [
            "-REVISION 5 ID",
            HANG_UP,
            "-INDOUBT x",
            "-REVISION 4",
            "-REVISION 6",
        ];
        answers.get(earlier.len()).unwrap_or(&"+OK").to_string()
    });
    assert_eq!(rig.connect().ask("FUNCTION FLUSH", 1), "+OK");
    let seen = rig.seen();
    assert_eq!(seen[0], "FUNCTION ATREVISION -1 FLUSH");
    let id = seen[1].split(' ').nth(4).unwrap();
    let attempt = |revision| format!("FUNCTION ATREVISION {revision} ID {id} FLUSH");
    assert_eq!(seen[1..6], [5, 5, 5, 5, 6].map(attempt));
}

#[test]
fn a_script_whose_own_error_reads_like_a_refusal_of_once_runs_once() {
    let script = "redis.call('INCR', 'a') return redis.error_reply(ARGV[1])";
    for text in [
        "ERR seq, acked and sent-ms must be whole numbers",
        scatterback_protocol::trade::UNREPEATABLE,
        "ERR within ONCE, a script must declare a key",
    ] {
        let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
        let reply = (rig.connect()).ask(&format!("EVAL \"{script}\" 0 \"{text}\""), 1);
        assert!(reply.ends_with(text), "{reply}");
        assert_eq!(rig.ask("GET a"), "$1 1", "{text}");
    }
}

#[test]
fn a_watch_is_lost_when_its_client_changes_its_user_or_its_protocol() {
    for (change, expected) in [
        ("AUTH other secret", "*-1"),
        ("HELLO 3", "_"),
        ("AUTH game secret", "*1 :1"),
        ("HELLO 2", "*1 :1"),
    ] {
        let rig = Rig::with_users(|request, _| match request {
            "CLIENT ROLE" => "+read-write".into(),
            _ if request.ends_with("EXEC") => "*1\r\n:1".into(),
            _ => "+OK".into(),
        });
        let mut client = rig.connect();
        client.ask(&format!("AUTH game secret;WATCH a;{change}"), 3);
        let reply = client.ask("MULTI;INCR a;EXEC", 3);
        assert_eq!(reply, format!("+OK +QUEUED {expected}"), "{change}");
        assert_eq!(rig.count("ONCE"), usize::from(expected == "*1 :1"));
    }
}

#[test]
fn a_watch_across_slots_still_guards_its_keys_after_hello_3() {
    for (change, expected) in [("PING", "*1 +OK"), ("SET b 1", "+QUEUED _")] {
        let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
        let mut client = rig.connect();
        assert_eq!(client.ask("WATCH a b", 1), "+OK");
        assert!(client.ask("HELLO 3", 1).starts_with('%'));
        rig.ask(change);
        let replies = client.ask("MULTI;SET a 1;EXEC", 3);
        assert!(replies.ends_with(expected), "{replies}");
    }
}

#[test]
fn a_command_that_needs_several_nodes_fails_its_transaction() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
    let mut client = rig.connect();
    for command in [
        "SCRIPT EXISTS name",
        "SCRIPT SHOW name",
        "script flush",
        "PUBSUB NUMSUB news",
    ] {
        let reply = client.ask(&format!("MULTI;{command};INCR a;EXEC"), 4);
        assert!(reply.contains("not allowed inside"), "{reply}");
        assert!(reply.contains("-EXECABORT"), "{reply}");
    }
    let reply = client.ask("MULTI;SCRIPT LOAD return;INCR a;EXEC", 4);
    assert!(reply.ends_with(" :1"), "{reply}");
}

#[test]
fn a_request_rides_out_two_deaths_and_is_not_sent_again_after_a_third() {
    for command in [
        "GET a",
        "INCR a",
        "EVAL_RO script 1 a",
        "BLPOP a 0",
        "DBSIZE",
    ] {
        for (failure, times, expected) in [(DIE, 2, ":1"), (DIE, 9, "-INDOUBT"), (HANG_UP, 9, ":1")]
        {
            let rig = Rig::new(LONG_TIMEOUT, move |_, earlier| {
                if earlier.len() < times { failure } else { ":1" }.into()
            });
            let reply = rig.connect().ask(command, 1);
            assert!(reply.starts_with(expected), "{command} got {reply}");
            assert!(expected == ":1" || rig.seen().len() == 3, "{command}");
        }
    }
}

#[test]
fn a_request_rides_out_five_deaths_if_masters_that_never_had_it_die_too() {
    for command in ["GET a", "SET a 1", "EVAL script 1 a", "BLPOP a 0", "DBSIZE"] {
        // How many masters die under it, how many of the first die with another, and how often it
        // is sent.
        for (deaths, shared, sent) in [(3, 1, 4), (5, 3, 6), (9, 1, 4), (9, 9, 6)] {
            let rig = Rig::with_bystander(move |_, earlier| match earlier.len() {
                count if count < shared => DIE_WITH_ANOTHER.into(),
                count if count < deaths => DIE.into(),
                _ => ":1".into(),
            });
            let reply = rig.connect().ask(command, 1);
            let expected = if deaths < sent { ":1" } else { "-INDOUBT" };
            assert!(reply.starts_with(expected), "{command} got {reply}");
            assert_eq!(rig.seen().len(), sent, "{command}");
        }
    }
}

#[test]
#[should_panic(expected = "an innocent request is given up")]
fn known_bug_an_innocent_request_is_given_up_when_only_its_own_masters_die() {
    let rig = Rig::new(LONG_TIMEOUT, |_, earlier| {
        if earlier.len() < 3 { DIE } else { "+OK" }.into()
    });
    let reply = rig.connect().ask("SET a 1", 1);
    assert!(reply == "+OK", "an innocent request is given up");
}

#[test]
fn a_fatal_read_in_a_pipeline_is_given_up_alone() {
    // The replies to the reads before it are lost with the node.
    let rig = Rig::new(LONG_TIMEOUT, |request, _| {
        if request == "GET {a}fatal" { DIE } else { ":1" }.into()
    });
    let pipeline = format!("{}GET {{a}}fatal", "GET a;".repeat(20));
    let replies = rig.connect().ask(&pipeline, 21);
    assert!(replies.starts_with(&format!("{}-INDOUBT", ":1 ".repeat(20))));
    assert_eq!(rig.count("GET {a}fatal"), 3);
}

#[test]
fn a_command_behind_a_long_pop_has_its_whole_timeout() {
    let rig = Rig::new(TIMEOUT, |request, earlier| match earlier.len() {
        _ if request.contains("BLPOP") => {
            sleep(TIMEOUT + Duration::from_millis(100));
            "*-1".into()
        }
        1 => HANG_UP.into(),
        _ => ":1".into(),
    });
    assert_eq!(rig.connect().ask("BLPOP a 60;INCR a", 2), "*-1 :1");
}

/// The node restarts after the first step, and the proxy's map shows that only later. In the new log's
/// order, the key comes before the place where the scan stands.
#[test]
fn a_scan_misses_no_key_at_a_restarted_node_that_the_map_does_not_show_yet() {
    let rig = Rig::new(LONG_TIMEOUT, |request, earlier| {
        let is_for_old_log = request.contains("LOG 1 ");
        match earlier.iter().filter(|it| it.contains("SCAN")).count() {
            0 => "*2\r\n+65536\r\n*0",
            1 if is_for_old_log => "-TRYAGAIN this node has another log",
            _ if is_for_old_log => DIE,
            _ if request.ends_with("SCAN 0") => "*2\r\n+0\r\n*1\r\n+key",
            _ => "*2\r\n+0\r\n*0",
        }
        .into()
    });
    let mut client = rig.connect();
    let first = client.ask("SCAN 0", 1);
    let next = format!("SCAN {}", first.split(' ').nth(2).unwrap());
    assert_eq!(client.ask(&next, 1), "*2 $1 0 *1 +key");
}

pub struct Rig {
    pub rig: crate::rig::Rig,
    /// The requests that the script has answered.
    seen: Arc<Mutex<Vec<String>>>,
}

/// It is given a request and all earlier ones. A request is led by `ONCE` or `SETTLE` if it was
/// wrapped so, and a transaction's commands are joined by commas.
pub trait Script: Fn(&str, &[String]) -> String + Send + Sync + 'static {}

impl<T: Fn(&str, &[String]) -> String + Send + Sync + 'static> Script for T {}

impl Rig {
    pub fn new(timeout: Duration, script: impl Script) -> Rig {
        Rig::start(0, |it| it.timeout = timeout, script)
    }

    fn with_bystander(script: impl Script) -> Rig {
        Rig::start(1, |_| {}, script)
    }

    fn with_users(script: impl Script) -> Rig {
        Rig::start(0, crate::rig::with_users, script)
    }

    fn start(bystanders: usize, adjust: impl FnOnce(&mut Config), script: impl Script) -> Rig {
        let layout = Layout {
            masters: 1,
            bystanders,
            is_real: false,
            gathers_replies: true,
            confines_scripts: false,
        };
        let adjust = |it: &mut Config| {
            (it.timeout, it.clients_max) = (LONG_TIMEOUT, 10);
            adjust(it)
        };
        let seen = Arc::<Mutex<Vec<_>>>::default();
        let noted = seen.clone();
        let rig = crate::rig::Rig::start(layout, adjust, move |it| answer(it, &noted, &script));
        Rig { rig, seen }
    }

    pub fn connect(&self) -> Connection {
        self.rig.connect()
    }

    /// Asks the real port. As in a cluster, a write takes longer than an answer is on its way to the proxy.
    pub fn ask(&self, commands: &str) -> String {
        let reply = self.rig.nodes.port.ask(commands);
        sleep(Duration::from_micros(100));
        reply
    }

    pub fn seen(&self) -> Vec<String> {
        self.seen.lock().unwrap().clone()
    }

    pub fn count(&self, start: &str) -> usize {
        self.seen()
            .iter()
            .filter(|it| it.starts_with(start))
            .count()
    }

    /// The `sent-ms` of each `ONCE`.
    fn times(&self) -> Vec<String> {
        let names = self.rig.seen("").into_iter().filter_map(|it| it.once);
        Vec::from_iter(names.map(|[.., sent_ms]| sent_ms))
    }
}

fn answer(request: &Request, seen: &Mutex<Vec<String>>, script: &impl Script) -> Option<String> {
    let wrapper = match (&*request.command, &request.once) {
        ("PING", None) => return Some("+PONG".into()),
        ("UNWATCH", _) => return Some(request.run()),
        ("AUTH proxy secret", _) => return None,
        (it, _) if it.starts_with("CLIENT") && it != "CLIENT ROLE" => return None,
        (_, Some([_, _, acked, _])) if acked == "SETTLE" => "SETTLE ",
        (_, Some(_)) => "ONCE ",
        (_, None) => "",
    };
    let (text, earlier) = (
        wrapper.to_owned() + &request.command,
        seen.lock().unwrap().clone(),
    );
    seen.lock().unwrap().push(text.clone());
    let answer = script(&text, &earlier);
    let reply = matches!(&*answer, RUN | RUN_AND_HANG_UP | RUN_AND_DIE).then(|| request.run());
    match &*answer {
        HANG_UP | RUN_AND_HANG_UP => request.hang_up(),
        DIE | RUN_AND_DIE => request.restart(&[0]),
        DIE_WITH_ANOTHER => request.restart(&[0, 1]),
        _ => reply.or(Some(answer)),
    }
}
