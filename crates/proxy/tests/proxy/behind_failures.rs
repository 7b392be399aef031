//! Commands that are pipelined behind one that fails.

use crate::rig::{Instant, Rig, Socket, sleep};
use std::time::Duration;

fn doubting() -> Rig {
    Rig::real(
        |_| {},
        |it| {
            it.command
                .contains("doubtful")
                .then(|| "-FORGOTTEN it may have run".into())
        },
    )
}

#[test]
fn no_message_goes_out_behind_a_write_in_doubt_however_long_the_pipeline() {
    let rig = doubting();
    let mut client = rig.connect();
    let pipeline = format!("SET doubtful 1;{}PUBLISH news early", "PING;".repeat(5000));
    rig.while_paused(|| drop(client.ask(&pipeline, 0)));
    assert!(client.read(5002).ends_with("is in doubt"));
    assert_eq!(client.ask("PUBLISH news knowingly", 1), ":0");
    assert!(rig.seen("early").is_empty());
}

#[test]
fn nor_does_that_of_a_script_or_a_transaction() {
    let hidden = "EVAL \"return redis.call('PUB' .. 'LISH', 'news', 'early')\" 1 a";
    let [named, named_exec] = [hidden, "EXEC"].map(|it| crate::late::once(1, it));
    for (request, expected) in [
        ("MULTI;SET a 1;PUBLISH news early;EXEC", "was not run"),
        (&hidden.replace("' .. '", ""), "was not run"),
        (&named, "was not run"),
        (hidden, "were not sent"),
        (&format!("WATCH a;UNWATCH;{hidden}"), "were not sent"),
        (&hidden.replace("1 a", "2 a b"), "were not sent"),
        (&hidden.replace("1 a", "0"), "were not sent"),
        (&format!("MULTI;{hidden};{named_exec}"), "were not sent"),
    ] {
        let (rig, pipeline) = (doubting(), format!("SET doubtful 1;{request}"));
        let replies = rig.connect().ask(&pipeline, pipeline.split(';').count());
        assert!(replies.contains(expected), "{request}: {replies}");
        assert!(rig.seen("PUBLISH").is_empty(), "{request}");
    }
}

/// Each attempt could take as long again. Here they would succeed, which shows that they are not made.
#[test]
fn requests_that_are_out_of_time_behind_one_that_has_timed_out_fail_with_it() {
    for later in ["GET a", "SET a 1", "MSET a 1 b 1", "EVAL return 1 a"] {
        let rig = Rig::real(
            |it| it.timeout = Duration::from_millis(500),
            |it| {
                it.command
                    .contains("stuck")
                    .then(|| "-TRYAGAIN later".into())
            },
        );
        let mut client = rig.connect();
        // It fills a batch by itself.
        let stuck = format!("SET a stuck{}", "!".repeat(32 << 10));
        rig.while_paused(|| drop(client.ask(&format!("{stuck};{later};{later}"), 0)));
        let replies = client.read(3);
        assert_eq!(
            replies.matches("has timed out").count(),
            2,
            "{later}: {replies}"
        );
    }
}

/// Each request is sent while the node has the one before, so the proxy never has to wait for input.
#[test]
fn a_doubt_ends_on_a_connection_that_is_never_idle() {
    let client = std::sync::Arc::new(std::sync::OnceLock::<Socket>::new());
    let (sender, calls) = (client.clone(), std::sync::Mutex::new(0..19));
    let hidden = "EVAL \"return redis.call('PUB' .. 'LISH', 'news', 1)\" 1 a";
    let rig = Rig::real(
        |_| {},
        move |it| {
            if it.command.contains("EVAL") && calls.lock().unwrap().next().is_some() {
                std::io::Write::write_all(
                    &mut sender.wait().clone(),
                    format!("{hidden}\r\n").as_bytes(),
                )
                .unwrap();
            }
            it.command
                .contains("doubtful")
                .then(|| "-FORGOTTEN it may have run".into())
        },
    );
    let mut connection = rig.connect();
    client.get_or_init(|| connection.0.clone());
    let replies = connection.ask(&format!("SET doubtful 1;{hidden}"), 21);
    assert!(replies.ends_with(&" :0".repeat(15)), "{replies}");
}

#[test]
fn requests_for_other_slots_of_a_silent_master_time_out_together() {
    // Of three nodes, the first has b, f and j, the second c, and the third a and d.
    for (pipeline, without_attempt) in [
        ("EVAL stuck 1 b;EVAL stuck 1 f;EVAL stuck 1 j", 2),
        ("PUBLISH b stuck;PUBLISH f stuck;SPUBLISH j stuck", 2),
        ("EVAL stuck 1 b;EVAL stuck 1 c;EVAL stuck 1 a", 0),
    ] {
        let rig = Rig::with(3, with_short_timeout, refuse_if_stuck);
        assert_eq!(
            count_unattempted(&rig, pipeline),
            without_attempt,
            "{pipeline}"
        );
    }
    for pipeline in [
        "MSET a stuck b 1;MSET a stuck c 1;MSET a stuck d 1",
        "WATCH stuck1;WATCH stuck2;WATCH stuck3",
    ] {
        let rig = Rig::real(with_short_timeout, refuse_if_stuck);
        assert_eq!(count_unattempted(&rig, pipeline), 2, "{pipeline}");
    }
}

/// They have all begun before the first times out, and wait for one of their client's 32 turns.
#[test]
fn many_requests_across_slots_for_a_silent_master_time_out_together() {
    let rig = Rig::real(with_short_timeout, refuse_if_stuck);
    let mut client = rig.connect();
    client.ask("GET a", 1);
    let requests = Vec::from_iter((0..33).map(|it| format!("MSET a{it} stuck b{it} 1")));
    rig.while_paused(|| drop(client.ask(&requests.join(";"), 0)));
    let replies = client.read(33);
    assert!(
        replies.contains("has timed out"),
        "it gets an attempt of its own"
    );
}

#[test]
fn no_window_of_a_deep_pipeline_gets_a_new_timeout() {
    let rig = Rig::real(with_short_timeout, refuse_if_stuck);
    let requests = Vec::from_iter((0..100).map(|it| format!("SET k{it} stuck")));
    let (mut client, began) = (rig.connect(), Instant::now());
    client.ask(&requests.join(";"), 100);
    assert!(
        began.elapsed() < 2 * Duration::from_millis(500),
        "its end has had a timeout of its own"
    );
}

#[test]
fn nor_does_a_later_read_of_it_but_what_is_sent_afterwards_runs() {
    let rig = Rig::real(with_short_timeout, refuse_if_stuck);
    let requests = Vec::from_iter((0..5000).map(|it| format!("SET k{it} stuck")));
    let (mut client, began) = (rig.connect(), Instant::now());
    client.ask(&requests.join(";"), 5000);
    assert!(began.elapsed() < 2 * Duration::from_millis(500));
    assert_eq!(client.ask("SET k0 1", 1), "+OK");
}

/// As with under four machines.
#[test]
fn a_master_that_refuses_writes_is_still_asked_for_reads_and_messages() {
    for pipeline in [
        "EVAL stuck 1 a;GET b",
        "EVAL stuck 1 a;MGET b c",
        "EVAL stuck 1 a;EVAL_RO return 1 b",
        "SET a stuck;WATCH b",
        "SET a stuck;PUBLISH c 1",
        "PUBLISH c stuck;GET b",
    ] {
        let rig = Rig::real(with_short_timeout, refuse_if_stuck);
        let mut client = rig.connect();
        client.ask("GET a", 1);
        let replies = client.ask(pipeline, 2);
        assert!(
            replies.starts_with('-') && !replies.contains("has timed out"),
            "{pipeline}: {replies}"
        );
    }
}

fn with_short_timeout(config: &mut scatterback_proxy::Config) {
    config.timeout = Duration::from_millis(500);
}

fn refuse_if_stuck(request: &crate::rig::Request) -> Option<String> {
    (request.command.contains("stuck")).then(|| "-TRYAGAIN later".into())
}

fn count_unattempted(rig: &Rig, pipeline: &str) -> usize {
    let mut client = rig.connect();
    client.ask("GET a", 1);
    client.ask(pipeline, 3).matches("has timed out").count()
}

#[test]
#[should_panic(expected = "it had no answer within the timeout")]
fn known_bug_a_long_request_has_no_answer_within_the_timeout() {
    let rig = Rig::with(1, with_short_timeout, |it| match it.repeats {
        _ if !it.command.contains("EVAL") => None,
        0 => Some(format!("-{}", scatterback_protocol::ALONE)),
        _ => {
            sleep(Duration::from_secs(2));
            Some("+late".into())
        }
    });
    let reply = rig.connect().ask("EVAL long 1 a", 1);
    assert_ne!(reply, "+late", "it had no answer within the timeout");
}
