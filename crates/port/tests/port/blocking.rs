//! Commands that wait for a key to be written.

use crate::rig::{Rig, START_MS, addr, encode};
use scatterback_commands::{Access, Writes};
use scatterback_protocol::Time;
use scatterback_protocol::door::Socket;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::stamp::Stamp;
use std::ops::RangeInclusive;

#[test]
fn waiting_clients_are_served_in_order_and_before_later_requests() {
    let mut rig = Rig::new();
    for client in [2, 1, 3] {
        rig.send(client, "BLPOP {t}other {t}q 0; PING");
    }
    rig.wait_ms(60_000);
    assert_eq!(rig.ask("RPUSH {t}q a b; LPOP {t}q"), ":2 $-1");
    assert_eq!(rig.read(2), "*2 $4 {t}q $1 a +PONG");
    assert_eq!(rig.read(1), "*2 $4 {t}q $1 b +PONG");
    assert_eq!(rig.read(3), "");
}

#[test]
fn waiting_clients_keep_their_order_when_they_are_woken_during_a_backlog() {
    for leaves in [false, true] {
        let mut rig = Rig::new();
        rig.clients.open(ClientId(4));
        for client in [4, 3, 2] {
            rig.send(client, "BLPOP q 0");
        }
        // The push is the last write that the log takes.
        rig.host.backlogged_after = Some(rig.host.log.last_seq());
        rig.send(0, "RPUSH q a b c");
        rig.send(1, "BLPOP q 0");
        rig.send(2, "PING");
        if leaves {
            rig.clients.close(ClientId(4));
        }
        rig.wait_ms(100);
        rig.host.backlogged_after = None;
        rig.serve();
        rig.save();
        let got = [4, 3, 2, 1].map(|client| rig.read(client).replace("*2 $1 q $1 ", ""));
        let expected = if leaves {
            ["", "a", "b +PONG", "c"]
        } else {
            ["a", "b", "c +PONG", ""]
        };
        assert_eq!(got, expected);
    }
}

#[test]
fn a_pop_is_shown_only_once_it_is_saved() {
    let mut rig = Rig::new();
    rig.send(1, "BZPOPMIN z 0");
    rig.send(0, "ZADD z 1 a");
    assert!(rig.save_one_record());
    assert_eq!([rig.read(0), rig.read(1)], [":1", ""]);
    rig.recover();
    assert!(rig.is_closed(1));
    assert_eq!(rig.ask("ZCARD z"), ":1");
}

#[test]
fn a_timeout_counts_from_the_first_attempt() {
    let mut rig = Rig::new();
    rig.send(1, "BRPOP q 1");
    rig.wait_ms(600);
    rig.ask("SET q string; DEL q");
    rig.wait_ms(399);
    assert_eq!(rig.read(1), "");
    rig.wait_ms(1);
    assert_eq!(rig.read(1), "*-1");
}

#[test]
fn nothing_blocks_in_a_transaction_and_nobody_sees_its_middle() {
    let mut rig = Rig::new();
    rig.send(1, "BLPOP {t}q 0");
    let replies =
        rig.ask("MULTI; BLPOP {t}q 0; BRPOPLPUSH {t}q {t}r 0; RPUSH {t}q a; DEL {t}q; EXEC");
    assert!(replies.ends_with("*4 *-1 $-1 :1 :1"), "{replies}");
    assert_eq!(rig.read(1), "");
}

#[test]
fn a_blocked_client_is_redirected_when_its_slot_moves_but_not_for_a_late_lease() {
    let mut rig = Rig::new();
    rig.send(1, "CLIENT NO-HOLD ON; BLPOP q 0");
    rig.host.access = Access::Wait;
    rig.wait_ms(100);
    assert_eq!(rig.read(1), "+OK");
    rig.host.access = Access::Moved(addr(2));
    rig.wait_ms(20);
    assert_eq!(rig.read(1), "-MOVED 11958 127.0.0.1:7002");
}

#[test]
fn a_client_that_has_gone_takes_nothing() {
    let mut rig = Rig::new();
    rig.send(1, "BLPOP q 0");
    rig.clients.close(ClientId(1));
    rig.clients.open(ClientId(1));
    assert_eq!(rig.ask("RPUSH q a; LLEN q"), ":1 :1");
}

#[test]
fn a_blocked_client_is_seen_to_hang_up_however_much_it_has_sent() {
    let mut rig = Rig::new();
    rig.send(1, "PING; BLPOP q 0");
    for _ in 0..100 {
        assert!(rig.clients.wants_input(ClientId(1)));
        rig.send(1, &format!("SET behind {}", "v".repeat(10_000)));
    }
    rig.clients.end_input(ClientId(1));
    assert_eq!(rig.ask("RPUSH q a; LLEN q; EXISTS behind"), ":1 :1 :0");
    assert!(rig.read(1) == "+PONG" && rig.is_closed(1));
}

#[test]
fn a_client_that_has_hung_up_is_answered_up_to_the_first_request_that_would_block() {
    let mut rig = Rig::new();
    rig.clients
        .receive(ClientId(1), &b"INCR n\r\n".repeat(1000));
    rig.clients.receive(
        ClientId(2),
        b"RPUSH q a\r\nBLPOP q 0\r\nBLPOP q 0\r\nDEL n\r\n",
    );
    rig.clients.end_input(ClientId(1));
    rig.clients.end_input(ClientId(2));
    rig.serve();
    assert!(!rig.is_closed(1) && !rig.is_closed(2));
    assert_eq!(rig.ask("RPUSH q b; LLEN q; GET n"), ":1 :1 $4 1000");
    assert!(rig.read(1).ends_with(":999 :1000") && rig.is_closed(1));
    assert!(rig.read(2) == ":1 *2 $1 q $1 a" && rig.is_closed(2));
}

#[test]
fn a_client_that_no_reply_can_reach_is_served_up_to_its_first_blocking_pop() {
    let once = format!("ONCE client 1 0 {START_MS} BLPOP q 0");
    for pop in ["BLPOP q 0", "BLMPOP 0 1 q LEFT", &once] {
        let mut rig = Rig::new();
        rig.ask("RPUSH q a");
        let requests = format!("INCR n\r\n{pop}\r\nINCR n\r\n");
        rig.clients.receive(ClientId(1), requests.as_bytes());
        rig.show(1, Socket::Reset);
        rig.clients.end_input(ClientId(1));
        assert_eq!(rig.ask("INCRBY n 0; LPOP q"), ":1 $1 a", "{pop}");
    }
}

#[test]
fn nothing_is_popped_later_for_a_blocking_request_that_was_held_when_its_client_hung_up() {
    let mut rig = Rig::new();
    rig.ask("RPUSH q a");
    rig.host.writes = Writes::Backlogged;
    rig.send(1, "BLPOP q 0");
    rig.clients.end_input(ClientId(1));
    rig.serve();
    rig.host.writes = Writes::Open;
    assert_eq!(rig.ask("LLEN q"), ":1");
    assert!(rig.is_closed(1));
}

#[test]
fn a_flush_whose_client_has_left_deletes_no_later_write() {
    let mut rig = Rig::new();
    let sets: Vec<_> = (0..20_000).map(|it| format!("SET k{it} 1")).collect();
    rig.ask(&sets.join(";"));
    rig.clients
        .receive(ClientId(1), b"FLUSHALL\r\nRESET\r\nFLUSHALL\r\n");
    rig.clients.serve(rig.clock, &mut rig.host);
    rig.clients.end_input(ClientId(1));
    // Its slot is 16,287. The write comes a little later, and passes the flush.
    rig.clock.now = rig.clock.now + std::time::Duration::from_millis(21);
    assert_eq!(rig.ask("SET x new"), "+OK");
    assert_eq!(rig.ask("GET x;DBSIZE"), "$3 new :1");
    assert!(rig.read(1).contains("some keys are left") && rig.is_closed(1));
}

/// The request is too large, so its error shows when all of it has been parsed.
#[test]
fn what_has_piled_up_behind_a_blocked_request_is_parsed_over_many_turns() {
    let (mut rig, count) = (Rig::new(), 4_000_000);
    rig.send(1, "BLPOP q 0");
    rig.send(1, &format!("*{count}"));
    rig.send_bytes(1, &b"$0\r\n\r\n".repeat(count));
    rig.send(1, "PING");
    rig.clients.receive(ClientId(0), b"RPUSH q a\r\n");
    let mut turns = 0;
    while rig.clients.stats().requests < 3 {
        rig.clients.serve(rig.clock, &mut rig.host);
        turns += 1;
    }
    assert!(turns >= 10, "24 MB were parsed in {turns} turns");
    rig.serve();
    rig.save();
    let replies = "*2 $1 q $1 a -ERR the request is too large +PONG";
    assert_eq!(rig.read(1), replies);
}

#[test]
fn twins_in_once_pop_one_element_or_none() {
    let mut rig = Rig::new();
    let pop =
        |seq: u64, seconds: u64| format!("ONCE c {seq} {} {START_MS} BLPOP q {seconds}", seq - 1);
    [1, 2]
        .into_iter()
        .for_each(|client| rig.send(client, &pop(1, 0)));
    assert_eq!(rig.ask("RPUSH q a b; LPOP q"), ":2 $1 b");
    assert_eq!([rig.read(1), rig.read(2)], ["*2 $1 q $1 a"; 2]);

    // The first has been told that its time was up, so the second may not pop later.
    rig.send(1, &pop(2, 1));
    rig.wait_ms(500);
    rig.send(2, &pop(2, 1));
    rig.wait_ms(600);
    assert_eq!(rig.ask("RPUSH q c; LLEN q"), ":1 :1");
    assert_eq!([rig.read(1), rig.read(2)], ["*-1"; 2]);
}

/// The first connection is one whose close the node has missed.
#[test]
fn twins_in_once_both_get_the_only_element() {
    let mut rig = Rig::new();
    for (client, seq) in [(1, 1), (2, 1), (3, 2)] {
        rig.send(client, &format!("ONCE c {seq} 0 {START_MS} BLPOP q 0"));
    }
    rig.ask("RPUSH q a");
    rig.wait_ms(1);
    let got = [1, 2, 3].map(|client| rig.read(client));
    assert_eq!(got, ["*2 $1 q $1 a", "*2 $1 q $1 a", ""]);
}

#[test]
fn every_reader_of_a_stream_gets_what_came_after_it_began_to_wait() {
    let mut rig = Rig::new();
    rig.ask("XADD s 1 f old");
    rig.send(1, "XREAD BLOCK 0 STREAMS s 9");
    [2, 3]
        .into_iter()
        .for_each(|client| rig.send(client, "XREAD BLOCK 0 STREAMS s $"));
    rig.ask("XADD s 2 f new");
    let entry = "*1 *2 $1 s *1 *2 $3 2-0 *2 $1 f $3 new";
    assert_eq!([1, 2, 3].map(|client| rig.read(client)), ["", entry, entry]);
}

#[test]
fn another_client_can_end_the_wait() {
    let mut rig = Rig::new();
    [1, 2]
        .into_iter()
        .for_each(|client| rig.send(client, "BLPOP q 0"));
    // Ids count from 1.
    let unblocked = rig.ask("CLIENT UNBLOCK 2; CLIENT UNBLOCK 3 ERROR; CLIENT UNBLOCK 4");
    assert_eq!([unblocked, rig.read(1)], [":1 :1 :0", "*-1"]);
    assert!(rig.read(2).starts_with("-UNBLOCKED"));
}

/// Each is longer than what is parsed at a time, so a parser that made no progress would spin.
#[test]
fn odd_input_that_has_piled_up_is_parsed_to_its_end() {
    let long = 400_000;
    for (case, input) in [
        b"\r\n".repeat(long),
        b"*0\r\n".repeat(long),
        b"*-1\r\n".repeat(long),
        b" ".repeat(long),
        b"x".repeat(long),
        [&b"*"[..], &b"0".repeat(long)].concat(),
        [&b"*1\r\n$"[..], &b"0".repeat(long)].concat(),
        encode(&["SET", "k", &"v".repeat(long)]),
        encode(&["SET", "k", &"v".repeat(long * 50)]),
    ]
    .into_iter()
    .enumerate()
    {
        let mut rig = Rig::new();
        rig.send(1, "BLPOP q 0");
        rig.send_bytes(1, &input);
        rig.send(1, "PING");
        rig.clients.receive(ClientId(0), b"RPUSH q a\r\n");
        let is_idle = |_| rig.clients.serve(rig.clock, &mut rig.host) > rig.clock.now;
        assert!((0..100_000).any(is_idle), "case {case} never ends");
        rig.save();
        let replies = rig.read(1);
        let has_ended = replies.ends_with("+PONG") || replies.contains("-ERR Protocol error");
        assert!(has_ended, "case {case} got {replies}");
    }
}

#[test]
fn a_proxys_wait_for_an_element_breaks_no_watch() {
    let mut rig = Rig::new();
    rig.ask("RPUSH q a; WATCH q");
    rig.send(1, "CLIENT NO-HOLD ON; BLMOVE q q LEFT LEFT 0");
    rig.save();
    assert!(rig.read(1).ends_with('a'));
    assert!(rig.ask("MULTI; LLEN q; EXEC").ends_with(":1"));
}

/// A proxy's client sends this on a link of its own.
pub fn wait_at(rig: &mut Rig, proxy: u64, link: usize, take: &str) {
    let stamp = Stamp {
        seen: Time::NEVER,
        writer: proxy << 48 | link as u64,
        ..crate::late::UNDATED
    };
    let mut sent_ms = START_MS.to_string().into_bytes();
    stamp.encode(|bytes| sent_ms.extend(bytes));
    let name = format!("link-{link}");
    let once = [&b"ONCE"[..], name.as_bytes(), b"1", b"0", &sent_ms];
    let words = Vec::from_iter(once.into_iter().chain(take.split(' ').map(str::as_bytes)));
    rig.send(link, "CLIENT NO-HOLD ON;CLIENT WAITER 0 0 0");
    rig.discard_output(link);
    rig.send_bytes(link, &encode(&words));
    rig.save();
}

/// Which of these links have got an offer since they were last read.
pub fn offered(rig: &mut Rig, links: RangeInclusive<usize>) -> Vec<usize> {
    Vec::from_iter(links.filter(|&it| rig.read(it).starts_with("-LATE")))
}

/// A rig with 10 more clients, and a stream `s` whose group `g` has been given all.
pub fn with_queues() -> Rig {
    let mut rig = Rig::new();
    (4..14).for_each(|it| rig.clients.open(ClientId(it)));
    rig.ask("XADD s * f old;XADD s * f old;XGROUP CREATE s g $");
    rig
}

const TAKES_AND_GIVES: [(&str, &str); 5] = [
    ("BLPOP q 0", "RPUSH q job"),
    ("BLMPOP 0 2 {q}2 q LEFT", "RPUSH q job"),
    ("BLMOVE q {q}2 LEFT LEFT 0", "RPUSH q job"),
    ("BZPOPMIN q 0", "ZADD q 1 job"),
    (
        "XREADGROUP GROUP g c COUNT 1 BLOCK 0 NOACK STREAMS s >",
        "XADD s * f job",
    ),
];

#[test]
fn an_element_is_offered_to_one_waiter_of_a_proxy_after_another_until_one_comes_for_it() {
    for (take, give) in TAKES_AND_GIVES {
        let mut rig = with_queues();
        (1..=3).for_each(|link| wait_at(&mut rig, 1, link, take));
        rig.ask(give);
        assert_eq!(offered(&mut rig, 1..=3), [1], "{take}");
        rig.clients.close(ClientId(1));
        rig.serve();
        assert_eq!(offered(&mut rig, 2..=3), [2], "{take}");
        wait_at(&mut rig, 1, 2, take);
        assert!(rig.read(2).contains("job"), "{take}");
        rig.wait_ms(5000);
        assert_eq!(rig.read(3), "", "{take}");
    }
}

#[test]
fn a_worker_that_comes_during_an_offer_waits_for_its_turn() {
    for (take, give) in TAKES_AND_GIVES {
        let mut rig = with_queues();
        wait_at(&mut rig, 1, 1, take);
        rig.ask(give);
        assert_eq!(offered(&mut rig, 1..=1), [1]);
        rig.send(2, take);
        wait_at(&mut rig, 2, 3, take);
        wait_at(&mut rig, 1, 1, take);
        assert!(rig.read(1).contains("job"), "{take}");
        rig.ask(give);
        assert!(rig.read(2).contains("job"), "{take}");
        assert_eq!(rig.read(3), "", "{take}");
    }
}

#[test]
fn a_later_pop_of_two_keys_passes_over_the_one_that_is_offered_to_an_earlier_waiter() {
    let read = "XREADGROUP GROUP g c BLOCK 0 NOACK STREAMS";
    for (first, later, give) in [
        ("BLPOP q 0", "BLPOP q {q}2 0", "RPUSH @ #"),
        ("BZPOPMIN q 0", "BZMPOP 0 2 q {q}2 MIN", "ZADD @ 1 #"),
        (
            &format!("{read} q >"),
            &format!("{read} q {{q}}2 > >"),
            "XADD @ * f #",
        ),
    ] {
        for is_proxied in [false, true] {
            let mut rig = with_queues();
            if give.starts_with("XADD") {
                rig.ask("XGROUP CREATE q g $ MKSTREAM;XGROUP CREATE {q}2 g $ MKSTREAM");
            }
            wait_at(&mut rig, 1, 1, first);
            if is_proxied {
                wait_at(&mut rig, 2, 2, later);
            }
            let [urgent, bulk] = [("q", "urgent"), ("{q}2", "bulk")]
                .map(|(key, job)| give.replace('@', key).replace('#', job));
            rig.ask(&format!("MULTI;{urgent};{bulk};EXEC"));
            assert_eq!(offered(&mut rig, 1..=2).len(), 1 + usize::from(is_proxied));
            match is_proxied {
                true => wait_at(&mut rig, 2, 2, later),
                false => rig.send(2, later),
            }
            rig.save();
            let reply = rig.read(2);
            assert!(
                reply.ends_with("bulk") || reply.contains("bulk "),
                "{reply}"
            );
            assert!(!reply.contains("urgent"), "{reply}");
            wait_at(&mut rig, 1, 1, first);
            assert!(rig.read(1).contains("urgent"), "{first}");
        }
    }
}

#[test]
fn a_pop_of_several_elements_leaves_those_that_are_offered_to_an_earlier_waiter() {
    let (mut rig, many) = (with_queues(), "BLMPOP 0 1 q LEFT COUNT 3");
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    wait_at(&mut rig, 2, 2, many);
    rig.ask("RPUSH q a b");
    assert_eq!(offered(&mut rig, 1..=2), [1]);
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    assert!(rig.read(1).ends_with("$1 a"));
    assert_eq!(offered(&mut rig, 2..=2), [2]);
    // That offer is for three. A deep queue still serves others meanwhile.
    rig.ask("RPUSH q c d");
    rig.send(3, many);
    rig.save();
    assert_eq!(rig.read(3), "");
    rig.ask("RPUSH q e f g");
    assert!(rig.read(3).contains("*3"));
    wait_at(&mut rig, 2, 2, many);
    assert!(rig.read(2).contains("*3"));
}

#[test]
fn a_burst_is_offered_to_as_many_waiters_as_it_has_elements() {
    for (take, give) in [
        (TAKES_AND_GIVES[0].0, "RPUSH q a b c"),
        (
            TAKES_AND_GIVES[4].0,
            "MULTI;XADD s * f a;XADD s * f b;XADD s * f c;EXEC",
        ),
    ] {
        let mut rig = with_queues();
        (1..=9).for_each(|link| wait_at(&mut rig, 1, link, take));
        rig.ask(give);
        assert_eq!(offered(&mut rig, 1..=9), [1, 2, 3]);
    }
}

#[test]
fn a_silent_proxy_costs_the_others_20_ms_however_many_waiters_it_has() {
    for (take, give) in TAKES_AND_GIVES {
        let mut rig = with_queues();
        (1..=9).for_each(|link| wait_at(&mut rig, 1, link, take));
        (10..=12).for_each(|link| wait_at(&mut rig, 2, link, take));
        rig.ask(give);
        rig.wait_ms(19);
        assert_eq!(offered(&mut rig, 1..=12), [1], "{take}");
        rig.wait_ms(1);
        assert_eq!(offered(&mut rig, 1..=12), [10], "{take}");
        wait_at(&mut rig, 2, 10, take);
        assert!(rig.read(10).contains("job"), "{take}");
        rig.ask(give);
        assert_eq!(offered(&mut rig, 1..=12), [11], "{take}");
    }
}

#[test]
fn a_slow_proxys_waiters_are_not_all_woken_and_keep_their_order() {
    let mut rig = with_queues();
    (1..=9).for_each(|link| wait_at(&mut rig, 1, link, "BLPOP q 0"));
    for link in 1..=8 {
        rig.ask("RPUSH q job");
        rig.wait_ms(100);
        assert_eq!(offered(&mut rig, 1..=9), [link]);
        wait_at(&mut rig, 1, link, "BLPOP q 0");
        assert!(rig.read(link).contains("job"));
    }
}

#[test]
fn a_wait_that_ends_with_nothing_to_take_gets_no_offer() {
    let mut rig = with_queues();
    wait_at(&mut rig, 1, 1, "BLPOP q 1");
    wait_at(
        &mut rig,
        1,
        2,
        "XREADGROUP GROUP g c BLOCK 1000 STREAMS s >",
    );
    rig.ask("SET q text;XGROUP CREATE s other 0");
    rig.wait_ms(1000);
    rig.save();
    assert_eq!([rig.read(1), rig.read(2)], ["*-1"; 2]);
}

#[test]
fn a_short_wait_does_not_end_with_nil_beside_an_element_that_nobody_comes_for() {
    let mut rig = Rig::new();
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    assert_eq!(rig.ask("RPUSH q job;BLPOP q 0.005"), ":1");
    rig.wait_ms(5);
    rig.save();
    assert!(rig.read(0).ends_with("job"));
}

#[test]
fn a_trim_waits_only_if_it_would_reach_an_entry_that_has_been_offered() {
    for (write, waits) in [
        ("XADD s MAXLEN 2 * f next", false),
        ("XTRIM s MAXLEN 1", false),
        ("XDEL s 1-1", false),
        ("XADD s MAXLEN 1 * f next", true),
        ("XDEL s 1-3", true),
        ("DEL s", true),
    ] {
        let mut rig = Rig::new();
        rig.ask("XADD s 1-1 f old;XADD s 1-2 f old;XGROUP CREATE s g $");
        wait_at(&mut rig, 1, 1, TAKES_AND_GIVES[4].0);
        rig.ask("XADD s 1-3 f job");
        assert_eq!(rig.ask(write).is_empty(), waits, "{write}");
    }
}

#[test]
fn a_plain_pop_waits_only_for_the_offers_that_were_made_before_it_came() {
    let mut rig = Rig::new();
    (1..=2).for_each(|link| wait_at(&mut rig, 1, link, "BLPOP q 0"));
    assert_eq!(rig.ask("RPUSH q a;LPOP q"), ":1");
    rig.wait_ms(2);
    rig.send(3, "RPUSH q b");
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    rig.wait_ms(1);
    rig.save();
    assert_eq!(rig.read(0), "$1 b");
}

#[test]
fn a_waiter_gets_its_element_before_the_removal_by_a_client_that_has_hung_up() {
    let mut rig = Rig::new();
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    rig.clients
        .receive(ClientId(2), b"RPUSH q job\r\nDEL q\r\n");
    rig.clients.end_input(ClientId(2));
    rig.wait_ms(1);
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    assert!(rig.read(1).ends_with("job"));
}

#[test]
fn a_proxys_waiter_stands_in_line_by_all_the_time_that_it_has_waited() {
    let mut rig = Rig::new();
    rig.wait_ms(10_000);
    rig.send(1, "BLPOP q 0");
    rig.wait_ms(50_000);
    rig.send(2, "CLIENT WAITER 0 0 40000000000;BLPOP q 0");
    rig.send(3, "CLIENT WAITER 0 0 60000000000;BLPOP q 0");
    rig.ask("RPUSH q a");
    assert!(rig.read(3).contains("-LATE") && rig.read(1).is_empty());
    rig.ask("RPUSH q b");
    assert!(rig.read(1).contains('*') && rig.read(2) == "+OK");
    rig.ask("RPUSH q c");
    assert!(rig.read(2).starts_with("-LATE"));
}

#[test]
fn a_proxys_batch_is_refused_if_a_waiter_would_miss_what_happens_within_it() {
    let (pop, read) = ("BRPOP q {q}2 0", "XREAD BLOCK 0 STREAMS q $");
    for (wait, writes, is_refused) in [
        (pop, "LPUSH q a;LTRIM q 1 0", true),
        (pop, "LPUSH q a;RPOP q", true),
        (pop, "RPUSH q a;RPUSH q b", true),
        (pop, "LPUSH {q}2 a;LPUSH q b", true),
        (pop, "DEL {q}n;LPUSH q a;INCR {q}n;LPUSH q b", false),
        ("BLMPOP 0 1 q LEFT", "RPUSH q a;RPUSH q b", false),
        ("BLMOVE q {q}2 LEFT LEFT 0", "RPUSH q a;RPUSH q b", false),
        ("BLMOVE q {q}2 LEFT LEFT 0", "RPUSH q a;LPOP {q}2", true),
        ("BZPOPMIN q 0", "ZADD q 2 a;ZADD q 1 b", true),
        (read, "XADD q * f a;XADD q MAXLEN 1 * f b", true),
        (read, "XADD q * f a;XADD q * f b", false),
    ] {
        let mut rig = Rig::new();
        rig.send(1, wait);
        let replies = rig.ask(&format!("MULTI;{writes};PING batched-writes;EXEC;DBSIZE"));
        assert_eq!(
            replies.ends_with("between these writes :0"),
            is_refused,
            "{writes}: {replies}"
        );
    }
}

/// A proxy's client blocks, and the proxy falls silent at once.
fn wait_in_silence(rig: &mut Rig, link: usize, key: &str) {
    wait_at(rig, 1, link, &format!("BLPOP {key} 0"));
}

#[test]
fn a_waiter_keeps_its_element_however_long_its_proxy_has_said_nothing() {
    let mut rig = Rig::new();
    wait_in_silence(&mut rig, 1, "q");
    rig.wait_ms(2500);
    assert_eq!(rig.ask("RPUSH q job;DEL q"), ":1");
    rig.send(1, "BLPOP q 0");
    rig.save();
    assert!(rig.read(1).ends_with("job"));
}

#[test]
fn the_waits_for_a_silent_proxys_waiters_do_not_add_up() {
    let mut rig = Rig::new();
    wait_in_silence(&mut rig, 1, "q");
    wait_in_silence(&mut rig, 2, "{q}2");
    rig.wait_ms(1);
    assert_eq!(rig.ask("RPUSH q a;DEL q;RPUSH {q}2 a;DEL {q}2"), ":1");
    rig.wait_ms(2100);
    rig.save();
    assert_eq!(rig.read(0), ":1 :1 :1");
}

/// The second proxy is found silent during the first wait. Its waiter has another slot.
#[test]
fn the_waits_for_a_silent_proxy_do_not_add_up_if_another_stalls_meanwhile() {
    let mut rig = Rig::new();
    wait_at(&mut rig, 2, 3, "BLPOP other 0");
    wait_in_silence(&mut rig, 1, "q");
    wait_in_silence(&mut rig, 2, "{q}2");
    rig.wait_ms(1);
    assert_eq!(rig.ask("RPUSH q a;DEL q;RPUSH {q}2 a;DEL {q}2"), ":1");
    rig.wait_ms(1500);
    rig.clients.open(ClientId(4));
    rig.send(4, "RPUSH other a");
    rig.wait_ms(600);
    rig.save();
    assert!(rig.read(3).contains("-LATE"));
    assert_eq!(rig.read(0), ":1 :1 :1", "the waits have added up");
}

#[test]
fn removals_wait_for_a_waiter_that_has_had_an_offer_until_it_returns_or_closes() {
    for returns in [true, false] {
        let mut rig = Rig::new();
        wait_in_silence(&mut rig, 1, "q");
        assert_eq!(rig.ask("RPUSH q job;DEL q"), ":1");
        rig.wait_ms(1990);
        rig.save();
        assert_eq!(rig.read(0), "");
        match returns {
            true => rig.send(1, "BLPOP q 0"),
            false => rig.clients.close(ClientId(1)),
        }
        rig.wait_ms(1);
        rig.save();
        assert_eq!(rig.read(0), if returns { ":0" } else { ":1" });
    }
}

#[test]
fn a_claim_holds_up_only_removals_and_none_for_ever() {
    for (write, seconds) in [
        ("RPUSH q c", 0),
        ("LTRIM q 0 99", 0),
        ("LREM q 0 c", 0),
        ("EXPIRE q 100", 0),
        ("BLPOP q 0", 0),
        ("LMOVE {q}2 q LEFT LEFT", 0),
        ("DEL {q}2 {q}absent", 0),
        ("DEL {q}text", 0),
        ("COPY q {q}2 REPLACE", 0),
        ("SORT q ALPHA STORE {q}2", 0),
        ("SET q 1 NX", 0),
        ("LPOP q", 1),
        ("LMOVE q {q}2 LEFT LEFT", 1),
        ("LTRIM q 0 0", 2),
        ("SET q 1", 2),
        ("RENAME {q}2 q", 2),
        ("EXPIRE q 0", 2),
        ("EXPIREAT q 1", 2),
        ("SET q 1 XX", 2),
        ("COPY {q}2 q REPLACE", 2),
        ("SORT {q}2 ALPHA STORE q", 2),
        ("ZUNIONSTORE q 1 {q}absent", 2),
        ("EVAL redis.call(ARGV[1],KEYS[1]) 1 q DEL", 2),
    ] {
        let mut rig = Rig::new();
        rig.send(1, "CLIENT CLAIM ON q {q}absent {q}text");
        rig.ask("RPUSH q a b;RPUSH {q}2 a;SET {q}text 1");
        let mut reply = rig.ask(write);
        for _ in 0..seconds {
            assert_eq!(reply, "", "{write}");
            rig.send(1, "CLIENT CLAIM ON q");
            rig.wait_ms(1000);
            rig.save();
            reply = rig.read(0);
        }
        assert!(
            !reply.is_empty() && !reply.starts_with('-'),
            "{write}: {reply}"
        );
    }
}

#[test]
fn a_claim_holds_up_a_removal_across_slots_whichever_is_its_home() {
    for home in ["q", "other"] {
        let mut rig = Rig::new();
        rig.send(1, "CLIENT CLAIM ON q");
        rig.ask("RPUSH q job");
        let slot = scatterback_protocol::Slot::of(home.as_bytes());
        rig.send(2, &format!("ACROSS {slot} CALL DEL other q"));
        for _ in 0..20 {
            rig.wait_ms(1);
            rig.save();
        }
        assert!(!rig.read(2).starts_with(':'), "{home}");
        assert!(rig.ask("BLPOP q 0").ends_with("job"), "{home}");
    }
}

/// Libraries would give up, and send the write again.
#[test]
fn a_silent_proxys_waiter_holds_up_a_trim_for_only_2_s() {
    let mut rig = Rig::new();
    wait_in_silence(&mut rig, 1, "q");
    assert_eq!(rig.ask("RPUSH q a b;LTRIM q 1 1"), ":2");
    rig.wait_ms(2100);
    rig.save();
    assert_eq!(rig.read(0), "+OK", "the producer still waits");
}

#[test]
fn a_waiter_of_another_type_holds_up_no_removal() {
    for (claim, reply) in [("LIST", ":1"), ("ZSET", ""), ("ON", "")] {
        let mut rig = Rig::new();
        rig.send(1, &format!("CLIENT CLAIM {claim} q"));
        assert_eq!(rig.ask("ZADD q 1 a"), ":1");
        assert_eq!(rig.ask("ZREM q a"), reply, "{claim}");
    }
}

#[test]
fn a_bell_rings_whenever_its_key_may_have_something_new_until_it_is_ended() {
    let rig = &mut Rig::new();
    rig.ask("XGROUP CREATE s g 0 MKSTREAM;XADD s 1 f v;XADD s 2 f v");
    rig.send(1, "CLIENT BELL ON s other");
    assert_eq!(rig.read(1), "+OK");
    for (write, rings) in [
        ("XADD s 3 f v", true),
        ("XREADGROUP GROUP g c STREAMS s >;XACK s g 1", false),
        ("SET unrelated 1", false),
        ("ACROSS 0 EXEC 2 DEL s 2 DEL a", true),
    ] {
        rig.ask(write);
        assert_eq!(
            rig.read(1),
            ["", "*2 $4 bell $1 s"][usize::from(rings)],
            "{write}"
        );
    }
    rig.send(1, "CLIENT BELL OFF other");
    rig.ask("SET other 1");
    let map = rig.host.map.as_mut().unwrap();
    map.apply(crate::rig::assignment(2, 0, 16_383));
    map.version += 1;
    rig.serve();
    assert_eq!(rig.read(1), "+OK *2 $4 bell $1 s");
}

/// Its proxy may as well be dead, and the key must not wait for ever.
#[test]
fn a_waiter_whose_proxy_is_silent_for_over_2_s_comes_after_a_removal() {
    let mut rig = Rig::new();
    wait_in_silence(&mut rig, 1, "q");
    rig.ask("RPUSH q job;DEL q");
    rig.wait_ms(3000);
    rig.send(1, "BLPOP q 0");
    rig.save();
    assert!(!rig.read(1).contains("job") && rig.read(0) == ":1");
    rig.ask("RPUSH q next");
    assert!(rig.read(1).contains("next"));
}

/// To the node, a proxy that has paused just before its client closed says nothing more.
#[test]
fn a_waiter_that_has_closed_pops_nothing_at_the_very_start_of_its_proxys_silence() {
    let mut rig = Rig::new();
    rig.send(1, "CLIENT WAITER 1 150000000 0;BLPOP q 0");
    rig.wait_ms(100);
    assert_eq!(
        rig.ask("RPUSH q job;LLEN q"),
        ":1 :1",
        "it was popped for nobody"
    );
}

#[test]
fn a_proxys_waiter_that_has_blocked_before_waits_on_for_a_key_of_another_type() {
    for (wait, fill, reply) in [
        ("BLPOP q 0", "RPUSH q job", "-LATE"),
        ("XREAD BLOCK 0 STREAMS q 0", "XADD q 1-1 f job", "job"),
    ] {
        let mut rig = Rig::new();
        rig.ask("SET q text");
        rig.send(1, &format!("CLIENT WAITER 0 0 5000000000;{wait}"));
        assert!(rig.read(1).contains("WRONGTYPE"));
        rig.send(2, &format!("CLIENT WAITER 0 RESUMED 5000000000;{wait}"));
        assert_eq!(rig.read(2), "+OK");
        rig.ask(&format!("DEL q;{fill}"));
        assert!(rig.read(2).contains(reply), "{wait}");
    }
}

#[test]
fn a_proxy_that_asks_is_told_of_a_block_once_what_that_shows_is_saved_and_confirmed() {
    for wait in ["BLPOP q 0", "XREAD BLOCK 0 STREAMS q 0"] {
        let mut rig = Rig::new();
        rig.ask("SET q text");
        rig.send(0, "DEL q");
        rig.send(1, &format!("CLIENT WAITER 0 0 0 NOTICE;{wait}"));
        rig.send(2, &format!("CLIENT WAITER 0 0 0;{wait}"));
        rig.wait_ms(100);
        assert_eq!(rig.read(1), "+OK", "the deletion may yet be lost");
        rig.save();
        assert_eq!([rig.read(1), rig.read(2)], [">1 +blocked", "+OK"]);
        rig.wait_ms(100);
        assert_eq!(rig.read(1), "");
    }
    let mut rig = Rig::new();
    rig.wait_ms(1);
    rig.host.confirmed_at = Some(Time(0));
    rig.send(1, "CLIENT WAITER 0 0 0 NOTICE;BLPOP q 0");
    rig.wait_ms(100);
    assert_eq!(rig.read(1), "+OK", "another master may have the key");
    rig.host.confirmed_at = None;
    rig.serve();
    assert_eq!(rig.read(1), ">1 +blocked");
}

#[test]
fn a_push_waits_for_a_crowds_hang_ups_however_long_they_take_to_tell() {
    let mut rig = Rig::new();
    rig.send(1, "BLPOP q 0");
    let tell = |rig: &mut Rig, until| {
        rig.clients.set_hang_ups_noticed_after(until);
        rig.clients.set_hang_ups_told_until(until);
    };
    let closed_at = rig.clock.now;
    tell(&mut rig, closed_at);
    rig.wait_ms(1);
    rig.send(2, "RPUSH q job");
    rig.wait_ms(300);
    rig.hang_up(1, false);
    tell(&mut rig, Time::NEVER);
    rig.wait_ms(1);
    rig.save();
    assert_eq!([rig.read(2), rig.ask("LLEN q")], [":1", ":1"]);
}

#[test]
fn a_brief_wait_costs_no_notice() {
    let mut rig = Rig::new();
    rig.send(1, "CLIENT WAITER 0 0 0 NOTICE;BLPOP q 0.005");
    rig.wait_ms(100);
    assert_eq!(rig.read(1), "+OK *-1");
}
