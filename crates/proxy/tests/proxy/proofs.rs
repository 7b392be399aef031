//! A pending read, a poll or a look proves nothing about a socket that it has not examined (rule: no-late-writes).

use crate::giving_up::await_clients;
use crate::late::{Fault, NEW, Node, PATIENCE, fill};
use crate::rig::{Connection, EVENTS_MAX, Rig, SETTING, Setting, for_each, sleep};
use crate::yielding::send_and_close;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// The scene gets whether its clients use TCP.
fn in_all_settings(scene: impl Fn(bool) + Sync) {
    let settings = [Setting::Usual, Setting::BlindKernel, Setting::Threads];
    let cases = settings
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)]);
    for_each(cases, |(setting, is_tcp)| {
        println!("{setting:?}, TCP: {is_tcp}");
        SETTING.set(setting);
        scene(is_tcp)
    })
}

fn roomy_proxy() -> Rig {
    Rig::real(|it| it.clients_max = 10_000, |_| None)
}

/// It has no map until the flag is set.
fn starting_proxy() -> (Rig, Arc<AtomicBool>) {
    let has_map = Arc::new(AtomicBool::new(false));
    let flag = has_map.clone();
    let rig = Rig::real(
        |_| {},
        move |it| {
            while it.command == "CLIENT CLUSTER" && !flag.load(SeqCst) {
                sleep(MS);
            }
            None
        },
    );
    (rig, has_map)
}

/// Each sets a key of its own and closes, and then has a newer value confirmed at the master.
fn abandon_and_go_on(clients: Vec<Connection>, rig: &Rig) {
    let count = clients.len();
    for (key, client) in clients.into_iter().enumerate() {
        send_and_close(client, &format!("SET k{key} old"));
    }
    sleep(2 * MS);
    for key in 0..count {
        assert_eq!(rig.nodes.port.ask(&format!("SET k{key} new")), "+OK");
    }
    sleep(PATIENCE);
}

#[track_caller]
fn assert_none_is_undone(rig: &Rig, count: usize) {
    rig.connect().ask("PING", 1);
    assert!(await_clients(rig, 0, 60));
    let mut reader = rig.connect();
    let undone = (0..count).filter(|key| reader.ask(&format!("GET k{key}"), 1) != NEW);
    assert_eq!(undone.count(), 0);
}

fn crowd(rig: &Rig, is_tcp: bool, count: usize) -> Vec<Connection> {
    Vec::from_iter((0..count).map(|_| rig.connect_by(is_tcp)))
}

#[test]
fn no_write_of_a_crowd_that_has_waited_in_the_hall_undoes_a_newer_one() {
    in_all_settings(|is_tcp| {
        let rig = roomy_proxy();
        rig.starve_after(20, || abandon_and_go_on(crowd(&rig, is_tcp, 400), &rig));
        assert_none_is_undone(&rig, 400);
    })
}

#[test]
fn nor_does_one_that_a_poll_has_left_out() {
    in_all_settings(|is_tcp| {
        let rig = roomy_proxy();
        let mut clients = crowd(&rig, is_tcp, EVENTS_MAX + 100);
        clients.iter_mut().for_each(|it| _ = it.ask("PING", 1));
        let writers = clients.split_off(clients.len() - 20);
        rig.while_paused(|| {
            clients.iter_mut().for_each(|it| _ = it.ask("PING", 0));
            abandon_and_go_on(writers, &rig)
        });
        sleep(PATIENCE);
        drop(clients);
        assert_none_is_undone(&rig, 20);
    })
}

#[test]
fn nor_does_one_that_the_proxy_could_not_accept() {
    in_all_settings(|is_tcp| {
        let rig = roomy_proxy();
        rig.while_out_of_files(|| abandon_and_go_on(crowd(&rig, is_tcp, 20), &rig));
        assert_none_is_undone(&rig, 20);
    })
}

#[test]
fn nor_does_one_from_before_the_proxy_was_ready() {
    in_all_settings(|is_tcp| {
        let (rig, has_map) = starting_proxy();
        abandon_and_go_on(crowd(&rig, is_tcp, 20), &rig);
        assert!(!rig.stats().has_map);
        has_map.store(true, SeqCst);
        assert_none_is_undone(&rig, 20);
    })
}

/// The rival is from while the proxy was starting, but from before those clients.
#[test]
fn clients_that_have_closed_at_once_lose_nothing_by_waiting_to_be_accepted() {
    in_all_settings(|is_tcp| {
        let (rig, has_map) = starting_proxy();
        let leave_and_wait = || {
            for client in crowd(&rig, is_tcp, 300) {
                send_and_close(client, "INCR n");
            }
            sleep(PATIENCE);
        };
        rig.nodes.port.ask("SET n 0");
        sleep(PATIENCE / 4);
        leave_and_wait();
        has_map.store(true, SeqCst);
        rig.connect().ask("PING", 1);
        rig.while_out_of_files(leave_and_wait);
        rig.connect().ask("PING", 1);
        assert!(await_clients(&rig, 0, 60));
        assert_eq!(rig.connect().ask("GET n", 1), "$3 600");
    })
}

/// Only a survey shows that its client has not been waiting all along, and so gives the write its grace.
#[test]
fn a_prompt_write_after_a_long_silence_is_not_left_out_for_an_addition() {
    let rig = Rig::real(
        |_| {},
        |it| it.command.contains("old").then(|| sleep(8 * MS)).and(None),
    );
    let (other, mut client) = (rig.other_proxy(), rig.connect());
    client.ask("SET k first", 1);
    sleep(PATIENCE);
    send_and_close(client, "SET k old");
    sleep(2 * MS);
    other.connect().ask("APPEND k more", 1);
    assert!(await_clients(&rig, 0, 60));
    assert_eq!(rig.connect().ask("GET k", 1), "$3 old");
}

#[test]
fn while_no_node_tells_the_time_a_write_waits_and_then_keeps_its_date() {
    in_all_settings(|is_tcp| {
        let first = roomy_proxy();
        first.nodes.are_in_doubt.store(true, SeqCst);
        let rig = Rig::before(first.nodes.clone(), |it| it.timeout = PATIENCE * 10);
        for command in ["SET k 1", "FLUSHALL", "MSET a 1 b 1"] {
            let reply = rig.connect_by(is_tcp).ask(command, 1);
            assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");
        }
        assert_eq!(rig.connect_by(is_tcp).ask("GET k", 1), "$-1");
        send_and_close(rig.connect_by(is_tcp), "SET k unread");
        abandon_and_go_on(crowd(&rig, is_tcp, 20), &rig);
        assert!(rig.seen("SET").is_empty());
        first.nodes.are_in_doubt.store(false, SeqCst);
        assert_none_is_undone(&rig, 20);
        assert_eq!(rig.connect().ask("GET k", 1), "$6 unread");
    })
}

/// All that comes in a hidden pause has one date, and so has the client's last sign of life.
#[test]
fn a_write_with_a_stuck_close_undoes_no_confirmed_one_of_the_same_date() {
    for_each([false, true], |is_newer_first| {
        let node = Node::new(Fault::Refuses);
        let mut clients = [(); 2].map(|()| node.rig.connect());
        clients.iter_mut().for_each(|it| _ = it.ask("PING", 1));
        clients.rotate_left(is_newer_first.into());
        let [mut older, mut newer] = clients;
        node.rig.hide_pause(|| {
            older.ask("SET k old", 0);
            fill(&mut older);
            drop(older);
            newer.ask("SET k new", 0);
        });
        node.assert_newer_value_stays(newer);
    })
}
