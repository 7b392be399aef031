//! What the proxy tells the nodes of its blocked clients (rule: waiters-are-vouched-for).

use crate::rig::{Request, Rig, stay_silent};

#[test]
fn a_waiter_that_is_refused_as_late_waits_on_in_its_place_and_is_vouched_for() {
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
    let vouch = rig.await_request(&format!(" {}", second[0]), 1).command;
    assert!(vouch.starts_with("CLIENT VOUCH") && first[0] != second[0] && first[2] < second[2]);
    rig.connect().ask("RPUSH jobs job", 1);
    assert_eq!(worker.read(1), "*2 $4 jobs $3 job");
}

/// Their shared request is in doubt and then late, during the last chance of a worker that has closed at once.
#[test]
fn a_worker_that_stays_gets_no_doubt_of_one_that_has_left() {
    let barrier = std::sync::Arc::new(std::sync::Barrier::new(2));
    let passed = barrier.clone();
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
            _ => None,
        },
    );
    rig.connect().ask("RPUSH low job job", 1);
    let join = |send: &mut dyn FnMut()| {
        let looks = rig.seen("LLEN").len();
        send();
        rig.await_request("LLEN", looks);
        // This goes on the same link, so that look has its answer by then.
        rig.connect().ask("GET high", 1);
    };
    let [mut first, mut stayer] = [(); 2].map(|()| rig.connect());
    join(&mut || drop(first.ask("BRPOP high low 60", 0)));
    crate::yielding::send_and_close(rig.connect(), "BLPOP high low 60");
    rig.connect().ask("GET high", 1);
    join(&mut || drop(stayer.ask("BLPOP high low 60", 0)));
    barrier.wait();
    assert_eq!(stayer.read(1), "*2 $3 low $3 job");
}
