//! What an overloaded proxy leaves out (rule: overload-drops-the-given-up).

use crate::giving_up::await_clients;
use crate::rig::{Connection, Rig, SETTING, Setting, sleep};
use crate::yielding::send_and_close;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

fn sending(rig: &Rig, command: &str) -> Connection {
    let mut client = rig.connect();
    client.ask(command, 0);
    client
}

#[test]
fn a_proxy_that_falls_behind_serves_the_newest_connections_first_and_reads_none_that_has_given_up()
{
    let rig = Rig::real(|it| it.clients_max = 10_000, |_| None);
    let (mut crowd, mut patient) = (Vec::new(), Vec::new());
    rig.in_slow_turns(|turn| {
        match turn {
            0 => crowd.extend((0..2000).map(|it| sending(&rig, &format!("SET k{it} 1")))),
            40 => patient.extend(crowd.drain(800..810)),
            41 => crowd.clear(),
            _ => {}
        }
        turn < 45
    });
    patient
        .iter_mut()
        .for_each(|it| assert_eq!(it.read(1), "+OK"));
    drop(patient);
    assert!(await_clients(&rig, 0, 60));
    let has_run = |key| !rig.seen(&format!("SET k{key} ")).is_empty();
    assert_eq!([0, 799, 810, 1999].map(has_run), [true, false, false, true]);
    let shed = rig.stats().counters.shed.get() as usize;
    assert_eq!(rig.seen("SET k").len() + shed, 2000);
}

#[test]
fn it_loses_no_write_of_a_crowd_that_closes_at_once() {
    let rig = Rig::real(|it| it.clients_max = 10_000, |_| None);
    let mut crowd = Vec::new();
    rig.in_slow_turns(|turn| {
        match turn {
            0 => crowd.extend((0..2000).map(|_| rig.connect())),
            40 => crowd.drain(..).for_each(|it| send_and_close(it, "INCR n")),
            _ => {}
        }
        turn < 45
    });
    assert!(await_clients(&rig, 0, 60));
    assert_eq!(rig.connect().ask("GET n", 1), "$4 2000");
}

/// Each write takes 2 ms, and one follows another on a different thread only once that is answered. Clients come
/// twice as fast, and give up after 200 ms. Returns how many have had their replies by then, and how many writes run.
fn crowd_on_one_key(is_outage: bool) -> (usize, usize) {
    SETTING.set(Setting::Threads);
    let is_down = Arc::new(AtomicBool::new(true));
    let seen = is_down.clone();
    let rig = Rig::real(
        |it| (it.clients_max, it.timeout) = (10_000, MS * 60_000),
        move |it| {
            it.command.starts_with("INCR").then(|| sleep(2 * MS))?;
            seen.load(SeqCst).then(|| "-TRYAGAIN later".into())
        },
    );
    let (mut crowd, mut answered) = (std::collections::VecDeque::new(), 0);
    for tick in 0..1700 {
        is_down.store(is_outage || tick < 400, SeqCst);
        crowd.extend((tick < 1500).then(|| sending(&rig, "INCR n")));
        sleep(MS);
        let count = crowd.len();
        crowd.retain(|it| tick < 1000 || !it.has_reply());
        answered += count - crowd.len();
        crowd.pop_front_if(|_| count > 200 || tick >= 1500);
    }
    is_down.store(false, SeqCst);
    drop(crowd);
    assert!(await_clients(&rig, 0, 60));
    let count = rig.connect().ask("GET n", 1);
    (answered, count.split(' ').nth(1).unwrap().parse().unwrap())
}

#[test]
fn a_line_of_closed_clients_writes_does_not_grow_by_those_who_give_up_in_it() {
    let (answered, run) = crowd_on_one_key(false);
    assert!(answered > 0 && run < 1500, "{answered} {run}");
}

#[test]
fn but_in_an_outage_all_wait_for_its_end() {
    assert_eq!(crowd_on_one_key(true), (0, 1500));
}

/// The master takes 2 ms for each write, and clients come twice as fast. Each gives up after 300 ms. Returns how many of the
/// 1,000 that came in the third second were answered, and how many of all 3,000 writes have run.
fn crowd_at_a_slow_master(gives_up: bool) -> (usize, usize) {
    let rig = Rig::with(
        1,
        |it| it.clients_max = 10_000,
        |it| {
            it.command
                .starts_with("SET")
                .then(|| sleep(2 * MS))
                .and(None)
        },
    );
    let (mut crowd, mut answered) = (std::collections::VecDeque::new(), 0);
    for tick in 0..3300 {
        crowd.extend((tick < 3000).then(|| sending(&rig, &format!("SET k{tick} 1"))));
        sleep(MS);
        if let Some(client) = crowd.pop_front_if(|_| gives_up && tick >= 300) {
            answered += usize::from(tick >= 2300 && client.has_reply());
        }
    }
    crowd
        .iter_mut()
        .for_each(|it| assert_eq!(it.read(1), "+OK"));
    drop(crowd);
    assert!(await_clients(&rig, 0, 60));
    (answered, rig.seen("SET k").len())
}

#[test]
fn an_overloaded_master_works_for_clients_that_still_wait() {
    let (answered, run) = crowd_at_a_slow_master(true);
    assert!(answered >= 400 && run < 2000, "{answered} {run}");
    assert_eq!(crowd_at_a_slow_master(false).1, 3000);
}

/// Their line forms before any overload shows, and would take seconds.
#[test]
fn after_a_pause_a_slow_line_keeps_only_those_who_have_closed_at_once() {
    SETTING.set(Setting::Threads);
    let rig = Rig::real(
        |it| it.timeout = MS * 60_000,
        |it| (it.command.starts_with("INCR").then(|| sleep(25 * MS))).and(None),
    );
    let mut crowd = Vec::from_iter((0..200).map(|_| rig.connect()));
    crowd.iter_mut().for_each(|it| _ = it.ask("SET n 0", 1));
    rig.while_paused(|| {
        let hasty = crowd.split_off(190);
        (crowd.iter_mut()).for_each(|it| _ = it.ask("INCRBY n 1", 0));
        sleep(200 * MS);
        crowd.clear();
        (hasty.into_iter()).for_each(|it| send_and_close(it, "INCRBY n 1000"));
    });
    // Only clients that go on giving up show it.
    for _ in 0..10 {
        let _returned = Vec::from_iter((0..40).map(|_| sending(&rig, "INCRBY n 0")));
        sleep(200 * MS);
    }
    assert!(await_clients(&rig, 0, 60));
    let sum = rig.connect().ask("GET n", 1);
    let sum: usize = sum.split(' ').nth(1).unwrap().parse().unwrap();
    assert!((10_000..10_100).contains(&sum), "{sum}");
}
