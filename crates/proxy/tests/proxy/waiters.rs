//! What the proxy tells the nodes of its blocked clients (rule: waiters-pop-after-a-look).

use crate::rig::{self, Barrier, Request, Rig, sleep, stay_silent};
use scatterback_spec::BLOCKED_NOTICE;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

#[test]
fn a_waiter_that_is_refused_as_late_waits_on_in_its_place() {
    let rig = Rig::real(|_| {}, {
        let first = std::sync::Mutex::new(Some("-LATE 1 it is not vouched for".to_owned()));
        move |it| {
            first
                .lock()
                .unwrap()
                .take_if(|_| it.command.starts_with("BLPOP"))
        }
    });
    let mut worker = rig.connect();
    worker.ask("BLPOP jobs 0", 0);
    let [first, second] = [0, 1].map(|earlier| {
        let command = rig.await_request("CLIENT WAITER", earlier).command;
        Vec::from_iter(command.split(' ').filter_map(|it| it.parse::<u64>().ok()))
    });
    assert!(first[0] != second[0] && first[2] < second[2]);
    rig.connect().ask("RPUSH jobs job", 1);
    assert_eq!(worker.read(1), "*2 $4 jobs $3 job");
}

/// The node answers the first attempt as it does at the end of a minute.
#[test]
fn a_node_is_told_that_a_waiter_has_blocked_before_it_was_sent_again() {
    for (wait, fill) in [
        ("BLPOP jobs 0", "RPUSH jobs job"),
        ("XREAD BLOCK 0 STREAMS jobs 0", "XADD jobs * f job"),
    ] {
        let (is_first, name) = (AtomicBool::new(true), &wait[..5]);
        let rig = Rig::real(
            |_| {},
            move |it| {
                (it.command.contains(name) && is_first.swap(false, SeqCst)).then(|| "*-1".into())
            },
        );
        let mut worker = rig.connect();
        worker.ask(wait, 0);
        rig.await_request(name, 1);
        assert_eq!(rig.seen("CLIENT WAITER 0 RESUMED").len(), 1);
        rig.connect().ask(fill, 1);
        assert!(worker.read(1).ends_with("job"));
    }
}

/// The time for which a master has had it shows nothing, since that master may have been paused.
#[test]
fn after_a_failover_a_waiter_gets_wrongtype_only_if_it_had_never_blocked() {
    for wait in ["BLPOP jobs 0", "XREAD BLOCK 0 STREAMS jobs 0"] {
        for (has_blocked, held_ms) in [(true, 20), (false, 2500)] {
            let (is_first, name) = (AtomicBool::new(true), &wait[..5]);
            let rig = Rig::real(
                |_| {},
                move |it| {
                    if it.command.contains(name) && is_first.swap(false, SeqCst) {
                        if has_blocked {
                            it.write(BLOCKED_NOTICE);
                        }
                        sleep(Duration::from_millis(held_ms));
                        it.restart(&[it.node]);
                    }
                    None
                },
            );
            let (mut worker, mut other) = (rig.connect(), rig.connect());
            other.ask("SET jobs text", 1);
            worker.ask(wait, 0);
            rig.await_request(name, 1);
            let expected = if has_blocked { "RESUMED" } else { "NOTICE" };
            assert!(rig.seen("CLIENT WAITER")[0].command.ends_with("NOTICE"));
            assert!(rig.seen("CLIENT WAITER")[1].command.contains(expected));
            if !has_blocked {
                assert!(worker.read(1).starts_with("-WRONGTYPE"));
            }
        }
    }
}

/// Their shared request is in doubt and then late, during the last chance of a worker that has closed at once.
#[test]
fn a_worker_that_stays_gets_no_doubt_of_one_that_has_left() {
    let barrier = Arc::new(Barrier::default());
    let passed = barrier.clone();
    let has_leader = Arc::new(AtomicBool::new(false));
    let may_join = has_leader.clone();
    let is_shared = |it: &Request| it.command.matches("BLPOP").count() > 1;
    let rig = Rig::real(
        |_| {},
        move |it| match it.repeats {
            0 if is_shared(it) => it.hang_up().or_else(|| stay_silent()),
            _ if is_shared(it) => Some("-LATE 1 another client has written".into()),
            0 if it.command.contains("BRPOP") => {
                passed.wait();
                Some("*2\r\n+low\r\n+other".into())
            }
            _ if it.command == "LLEN mid" && !may_join.load(SeqCst) => {
                Some("-TRYAGAIN later".into())
            }
            _ => None,
        },
    );
    rig.connect().ask("RPUSH low job job", 1);
    let [mut first, mut stayer] = [(); 2].map(|()| rig.connect());
    first.ask("BRPOP high mid low 60", 0);
    rig.await_request("BRPOP", 0);
    stayer.ask("BLPOP mid high low 60", 0);
    rig.await_request("LLEN mid", 0);
    crate::yielding::send_and_close(rig.connect(), "BLPOP high mid low 60");
    // These go on the same link as the looks at the lists, and so are answered after them.
    rig.connect().ask("GET high", 1);
    has_leader.store(true, SeqCst);
    sleep(std::time::Duration::from_millis(50));
    rig.connect().ask("GET high", 1);
    barrier.wait();
    assert_eq!(stayer.read(1), "*2 $3 low $3 job");
}

#[test]
fn a_waiter_across_slots_gets_an_element_before_it_is_removed() {
    for (wait, race) in [
        ("BRPOP urgent jobs 0", "LPUSH jobs job;RPOP jobs"),
        ("BRPOP jobs other 0", "LPUSH jobs job;RPOP jobs"),
        ("BLMOVE jobs other LEFT LEFT 0", "LPUSH jobs job;DEL jobs"),
        ("BZPOPMIN urgent jobs 0", "ZADD jobs 1 job;ZREM jobs job"),
    ] {
        let rig = Rig::real(|_| {}, |_| None);
        let mut worker = rig.connect();
        worker.ask(wait, 0);
        // The node has run the first by the time of its renewal.
        rig.await_request("CLIENT CLAIM ON", 1);
        let replies = rig.connect().ask(race, 2);
        assert!(
            matches!(&*replies, ":1 $-1" | ":1 :0"),
            "the waiter has missed it: {replies}"
        );
        assert!(worker.read(1).contains("$3 job"), "{wait}");
        rig.await_request("CLIENT CLAIM OFF", 0);
    }
}

/// Other workers remove their finished jobs from that.
#[test]
fn a_blocked_move_does_not_claim_its_destination() {
    for wait in [
        "BLMOVE jobs running LEFT LEFT 0",
        "BRPOPLPUSH jobs running 0",
    ] {
        let rig = Rig::real(|_| {}, |_| None);
        let mut worker = rig.connect();
        worker.ask(wait, 0);
        assert_eq!(
            rig.await_request("CLIENT CLAIM", 0).command,
            "CLIENT CLAIM ON jobs"
        );
    }
}

/// The key `own1` is locked for long, so every request that needs it is refused.
#[test]
fn a_waiter_that_is_stuck_on_another_key_passes_a_ring_on() {
    // Workers on different threads stand in different lines.
    rig::SETTING.set(rig::Setting::Usual);
    let reply = |first_waits: bool| {
        let layout = rig::Layout {
            masters: 1,
            is_real: true,
            confines_scripts: true,
            ..Default::default()
        };
        let is_locked = Arc::new(AtomicBool::new(false));
        let lock = is_locked.clone();
        let script = move |it: &rig::Request| match &it.command {
            it if it.starts_with("CLIENT BELL") => Some("+OK".into()),
            it if it.starts_with("CLIENT") || !it.contains("own1") => None,
            _ => is_locked.load(SeqCst).then(|| "-TRYAGAIN later".into()),
        };
        let rig = rig::Rig::start(layout, |_| {}, script);
        let [mut first, mut second] = [(); 2].map(|()| rig.connect());
        if first_waits {
            first.ask("BZPOPMIN shared own1 0", 0);
        }
        sleep(Duration::from_millis(300));
        second.ask("BZPOPMIN shared own2 4", 0);
        sleep(Duration::from_millis(500));
        lock.store(true, SeqCst);
        assert_eq!(rig.nodes.port.ask("ZADD shared 1 job"), ":1");
        let bells = rig.seen("CLIENT BELL ON").into_iter();
        (bells.filter(|it| it.command.contains("shared")))
            .for_each(|it| it.write(b">2\r\n$4\r\nbell\r\n$6\r\nshared\r\n"));
        let reply = second.read(1);
        assert!(reply.contains("job") || rig.nodes.port.ask("ZCARD shared") == ":1");
        reply
    };
    assert!(reply(false).contains("job"));
    assert!(
        reply(true).contains("job"),
        "the second worker has timed out beside its job"
    );
}
