//! Scripts that use keys which they have not declared (rule: scripts-hold-all-keys).

use crate::giving_up::{await_clients, half_close};
use crate::late::{Fault, Node};
use crate::rig::{Rig, sleep};
use crate::yielding::send_and_close;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

const SET: &str = "EVAL \"return redis.call('SET', ARGV[1], ARGV[2])\"";

/// What `k` holds in the end, if a client leaves `older` to a node that refuses it for now, and then sends `newer`.
/// If `goes_ahead`, that must be answered while the refusals last.
fn value_after(older: &str, newer: &str, goes_ahead: bool) -> String {
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ready = is_over.clone();
    let rig = Rig::real(
        |_| {},
        move |it| {
            let is_refused = it.command.contains("old") && !is_ready.load(SeqCst);
            is_refused.then(|| "-TRYAGAIN later".into())
        },
    );
    drop(half_close(
        rig.connect(),
        &format!("CLIENT REPLY OFF;{older}"),
    ));
    rig.await_request("old", 0);
    let mut client = rig.connect();
    client.ask(newer, 0);
    match goes_ahead {
        true => client.peek(),
        false => sleep(Duration::from_millis(100)),
    }
    is_over.store(true, SeqCst);
    assert_eq!(client.read(1), "+OK");
    drop(client);
    assert!(await_clients(&rig, 0, 60));
    rig.connect().ask("GET k", 1)
}

#[test]
fn a_departed_clients_script_replaces_no_later_write_to_any_key() {
    for older in [
        format!("{SET} 1 a k old"),
        format!("{SET} 2 a b k old"),
        format!("{SET} 1 a k first;WATCH a;UNWATCH;{SET} 1 a k old"),
        format!("MULTI;MSET a 1 b 1;{SET} 1 a k old;EXEC"),
        format!("GET old;WATCH a;UNWATCH;{SET} 2 a b k older"),
    ] {
        assert_eq!(value_after(&older, "SET k new", false), "$3 new", "{older}");
    }
}

#[test]
fn a_script_across_slots_waits_for_a_departed_clients_write_to_any_key() {
    let newer = format!("{SET} 2 a b k new");
    assert_eq!(value_after("SET k old", &newer, false), "$3 new");
}

#[test]
fn a_departed_clients_script_replaces_no_write_that_has_stopped_waiting_for_it() {
    for older in [
        format!("{SET} 2 a b k old"),
        format!("GET old;WATCH a;UNWATCH;{SET} 1 a k older"),
    ] {
        assert_eq!(value_after(&older, "SET k new", true), "$3 new", "{older}");
    }
    let older = format!("{SET} 1 a k old");
    assert_eq!(value_after(&older, "SET other new", true), "$3 old");
}

fn losing_first_script() -> Rig {
    let is_lost = AtomicBool::new(false);
    Rig::real(
        |_| {},
        move |it| {
            (it.command.contains("EVAL") && !is_lost.swap(true, SeqCst)).then(|| it.hang_up())?
        },
    )
}

#[test]
fn a_script_without_keys_that_reads_the_time_runs_once_through_a_lost_reply() {
    let script = "EVAL \"redis.call('TIME') return redis.call('INCR', ARGV[1])\" 0 k;GET k";
    assert_eq!(losing_first_script().connect().ask(script, 2), ":1 $1 1");
    let rig = Rig::real(
        |_| {},
        |it| (it.command.starts_with("ACROSS") && it.repeats == 0).then(|| it.hang_up())?,
    );
    assert_eq!(rig.connect().ask(script, 2), ":1 $1 1");
    assert_eq!(rig.seen("ACROSS").len(), 2);
}

#[test]
fn a_lost_reply_does_not_use_up_a_clients_name_for_a_script_that_needs_another_slot() {
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    let once = format!("ONCE me 1 0 {now_ms} EVAL \"return redis.call('INCR', ARGV[1])\" 1 a k");
    let replies = (losing_first_script().connect()).ask(&format!("{once};{once};GET k"), 3);
    assert_eq!(replies, ":1 :1 $1 1");
}

#[test]
fn all_runs_that_a_client_has_sent_behind_scripts_before_closing_without_reading() {
    let rig = Rig::real(|_| {}, |_| None);
    let scripts = String::from_iter((0..8).map(|it| format!("{SET} 1 k{it} k{it} 1;")));
    rig.connect().ask(&format!("{scripts}SET last 1"), 0);
    rig.await_request("last", 0);
    assert_eq!(rig.connect().ask("EXISTS k0 k1 k2 k3 k4 k5 k6 k7", 1), ":8");
}

/// Each client leaves its scripts, of which those with `old` are held up until a write of another key has gone ahead.
fn count_after_release(fault: Fault, clients: &[&str]) -> String {
    let node = Node::new(fault);
    node.rig.connect().ask("SET x 0", 1);
    for scripts in clients {
        let scripts = scripts.replace("COUNT", "EVAL \"return redis.call('INCR', 'total')\"");
        node.rig.while_paused(|| {
            send_and_close(node.rig.connect(), &scripts);
            sleep(crate::late::PATIENCE)
        });
        node.rig.await_request("old", 0);
    }
    assert_eq!(node.rig.connect().ask("MSET x 1 y 1", 1), "+OK");
    node.finally("GET total")
}

#[test]
fn a_script_that_is_under_way_when_others_go_ahead_makes_none_of_its_clients_late() {
    assert_eq!(
        count_after_release(
            Fault::Delays,
            &["CLIENT REPLY OFF;COUNT 2 a old;COUNT 1 a;COUNT 1 a"]
        ),
        "$1 3"
    );
}

#[test]
fn nor_do_the_scripts_of_departed_clients_make_each_other_late() {
    assert_eq!(
        count_after_release(Fault::Refuses, &["COUNT 1 old"; 3]),
        "$1 3"
    );
}

/// A quarter of a second for each would outlast the wait for the reply.
#[test]
fn a_write_does_not_wait_for_each_of_many_departed_clients_scripts_in_turn() {
    let node = Node::with(Fault::Refuses, |it| it.timeout = Duration::from_secs(60));
    (0..200).for_each(|_| node.close_at_once("CLIENT REPLY OFF;EVAL return 1 old"));
    assert_eq!(node.rig.connect().ask("SET k new", 1), "+OK");
}

#[test]
fn a_script_that_others_have_passed_still_yields_to_an_earlier_write_at_another_proxy() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once(&format!("{SET} 1 a k old"));
    sleep(crate::late::PATIENCE);
    node.write_elsewhere("SET k new");
    assert_eq!(node.rig.connect().ask("SET x 1", 1), "+OK");
    assert_eq!(node.finally("GET k"), "$3 new");
}

#[test]
fn a_script_that_did_not_compile_does_not_exist() {
    let rig = Rig::real(|_| {}, |_| None);
    for (text, exists) in [("return", "*1 :1"), ("retrun", "*1 :0")] {
        let name = sha1_smol::Sha1::from(text).digest();
        let replies = rig
            .connect()
            .ask(&format!("EVAL {text} 1 a;SCRIPT EXISTS {name}"), 2);
        assert!(replies.ends_with(exists), "{replies}");
    }
}

#[test]
fn a_script_that_others_have_passed_runs_after_many_unrelated_writes() {
    let node = Node::new(Fault::Refuses);
    node.close_at_once(&format!("{SET} 1 a k old"));
    assert_eq!(node.rig.connect().ask("SET x 1", 1), "+OK");
    let pairs = String::from_iter((0..1000).map(|it| format!(" {{x}}{it} 1")));
    (0..140).for_each(|_| assert_eq!(node.rig.nodes.port.ask(&format!("MSET{pairs}")), "+OK"));
    assert_eq!(node.finally("GET k"), "$3 old", "the script is dropped");
}

#[test]
fn a_released_script_that_is_in_doubt_replaces_no_later_released_one() {
    // Both are held up until others have gone ahead. The first is then on its way when it ends in doubt.
    let flags = Arc::new([(); 3].map(|()| AtomicBool::new(false)));
    let shared = flags.clone();
    let rig = Rig::real(
        |it| it.timeout *= 10,
        move |it| {
            let is_old = it.command.contains("old");
            if is_old && it.command.starts_with("ACROSS") {
                if it.repeats > 0 {
                    return Some("-FORGOTTEN it may have run".into());
                }
                it.hang_up();
                while !shared[2].load(SeqCst) {
                    sleep(Duration::from_millis(1));
                }
            }
            let is_held = it.command.contains("EVAL") && !shared[usize::from(!is_old)].load(SeqCst);
            is_held.then(|| "-TRYAGAIN later".into())
        },
    );
    for (flag, value) in flags.iter().zip(["old", "new"]) {
        send_and_close(rig.connect(), &format!("{SET} 1 {value} k {value}"));
        rig.await_request(value, 0);
        assert_eq!(rig.connect().ask("SET x 1", 1), "+OK");
        flag.store(true, SeqCst);
        assert!(await_clients(&rig, 0, 60));
    }
    assert_eq!(rig.connect().ask("GET k", 1), "$3 new");
    let writes = rig.nodes.port.writes();
    flags[2].store(true, SeqCst);
    rig.await_writes(writes + 1);
    assert_eq!(rig.connect().ask("GET k", 1), "$3 new");
}
