//! A proxy's threads are one door, with one set of limits. Connections go to three threads in turn.

use crate::giving_up::await_clients;
use crate::rig::{Connection, Rig, SETTING, Setting, sleep};
use crate::yielding::send_and_close;
use crate::{late, left_behind, limits, yielding};
use scatterback_proxy::Config;
use std::time::Duration;

const STALL: Duration = Duration::from_millis(100);

macro_rules! with_threads {
    ($($module:ident::$scene:ident,)*) => {$(
        #[test]
        fn $scene() {
            SETTING.set(Setting::Threads);
            $module::$scene()
        }
    )*};
}

with_threads! {
    left_behind::no_write_overtakes_one_that_is_still_in_a_departed_clients_input,
    left_behind::commands_that_run_alone_neither_overtake_nor_are_overtaken,
    left_behind::the_input_that_tls_has_yet_to_decrypt_is_not_overtaken,
    left_behind::no_write_overtakes_that_of_a_connection_that_a_busy_proxy_has_yet_to_accept,
    left_behind::a_client_that_half_closes_overtakes_no_connection_that_is_not_yet_accepted,
    left_behind::closes_count_in_their_order_and_not_in_that_of_their_connections,
    left_behind::loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies,
    left_behind::a_line_beyond_all_seats_has_further_clients_refused_and_keeps_its_order,
    left_behind::nobody_is_evicted_from_a_line_behind_input_that_is_not_taken,
    yielding::a_half_close_on_a_unix_socket_overtakes_no_close_over_tcp,
    yielding::a_client_that_others_have_passed_replaces_no_write_from_between_its_close_and_that,
    yielding::unread_additions_at_a_paused_proxy_all_run_in_their_order,
    yielding::a_flush_through_the_same_proxy_neither_deletes_a_newer_write_nor_is_undone,
    late::a_crowd_that_has_left_keeps_its_order_loses_no_write_and_holds_up_no_other_key,
    limits::the_requests_of_evicted_clients_count_against_the_limit_on_memory,
    limits::connections_without_a_login_make_room_for_a_user_and_push_out_none,
}

/// With a client on each thread.
fn start(adjust: impl FnOnce(&mut Config)) -> (Rig, [Connection; 3]) {
    SETTING.set(Setting::Threads);
    let rig = Rig::real(adjust, |_| None);
    let clients = [(); 3].map(|()| {
        let mut client = rig.connect();
        assert_eq!(client.ask("PING", 1), "+PONG");
        client
    });
    (rig, clients)
}

#[test]
fn a_write_waits_for_the_closed_clients_of_threads_that_stand_still() {
    for [older, newer, last] in [[0, 1, 2], [2, 1, 0], [1, 0, 2]] {
        let (rig, clients) = start(|_| {});
        let mut clients = clients.map(Some);
        rig.pause_threads(&[older, newer]);
        send_and_close(clients[older].take().unwrap(), "SET k a");
        send_and_close(clients[newer].take().unwrap(), "APPEND k b");
        let mut client = clients[last].take().unwrap();
        client.ask("APPEND k c", 0);
        sleep(STALL);
        rig.pause_threads(&[older]);
        sleep(STALL);
        rig.pause_threads(&[]);
        assert_eq!(client.ask("GET k", 2), ":3 $3 abc");
    }
}

#[test]
fn and_for_a_connection_that_no_thread_has_begun_to_serve() {
    let (rig, [_, mut client, _]) = start(|_| {});
    rig.pause_threads(&[0]);
    send_and_close(rig.connect(), "SET k a");
    client.ask("APPEND k b", 0);
    sleep(STALL);
    rig.pause_threads(&[]);
    assert_eq!(client.ask("GET k", 2), ":2 $2 ab");
}

#[test]
fn but_for_no_thread_whose_clients_are_all_there() {
    let (rig, [mut first, _second, mut third]) = start(|_| {});
    rig.pause_threads(&[0, 1]);
    first.ask("SET k unread", 0);
    assert_eq!(third.ask("SET k a;GET k", 2), "+OK $1 a");
}

#[test]
fn every_thread_follows_the_map() {
    SETTING.set(Setting::Threads);
    let rig = Rig::new(2, |it| {
        (it.command == "GET b").then(|| format!(":{}", it.node))
    });
    let mut clients = [(); 3].map(|()| rig.connect());
    assert_eq!(clients.each_mut().map(|it| it.ask("GET b", 1)), [":0"; 3]);
    rig.declare_dead(0);
    sleep(STALL);
    assert_eq!(clients.each_mut().map(|it| it.ask("GET b", 1)), [":1"; 3]);
}

#[test]
fn a_client_sees_counts_and_closes_those_of_all_threads() {
    let (rig, [mut first, mut second, mut third]) = start(|it| it.clients_max = 3);
    let list = second.ask("CLIENT LIST", 1);
    let ids = Vec::from_iter(list.split_whitespace().filter(|it| it.starts_with("id=")));
    assert_eq!(ids, ["id=1", "id=2", "id=3"]);
    assert_eq!(rig.stats().counters.commands.get(), 4);
    assert_eq!(rig.connect().read(1), "-ERR max number of clients reached");
    assert_eq!(second.ask("CLIENT KILL USER default", 1), ":2");
    assert!(first.is_closed_by_the_proxy() && third.is_closed_by_the_proxy());
    assert!(await_clients(&rig, 1, 1));
}

#[test]
fn a_script_that_one_thread_has_seen_is_known_to_all_until_any_flushes_it() {
    let (rig, [mut first, mut second, mut third]) = start(|_| {});
    let name = first.ask("SCRIPT LOAD \"return 7\"", 1);
    assert_eq!(rig.nodes.port.ask("SCRIPT FLUSH"), "+OK");
    let call = format!("EVALSHA {} 1 k", &name[4..]);
    assert_eq!(second.ask(&call, 1), ":7");
    third.ask("SCRIPT FLUSH", 1);
    assert!(second.ask(&call, 1).starts_with("-NOSCRIPT"));
}

#[test]
fn the_client_that_holds_most_is_evicted_whichever_thread_runs_out_of_memory() {
    let (rig, [mut first, mut hoarder, mut third]) = start(|it| it.buffer_bytes_max = 1 << 20);
    let queue = |count| {
        format!(
            "MULTI{}",
            format!(";SET k {}", "x".repeat(50_000)).repeat(count)
        )
    };
    hoarder.ask(&queue(12), 13);
    assert_eq!(rig.stats().evictions, 0);
    third.ask(&queue(9), 10);
    assert!(hoarder.is_closed_by_the_proxy());
    assert_eq!(
        [first.ask("PING", 1), third.ask("DISCARD", 1)],
        ["+PONG", "+OK"]
    );
    sleep(STALL);
    let stats = rig.stats();
    assert_eq!((stats.evictions, stats.buffer_bytes), (1, 0));
}

#[test]
fn a_proxy_that_stops_waits_for_all_its_threads() {
    let (rig, [mut first, mut second, _]) = start(|_| {});
    rig.pause_threads(&[1]);
    second.ask("INCR k", 0);
    rig.stop();
    assert!(first.is_closed_by_the_proxy());
    sleep(STALL);
    rig.pause_threads(&[]);
    assert_eq!(second.read(1), ":1");
    assert!(second.is_closed_by_the_proxy());
}
