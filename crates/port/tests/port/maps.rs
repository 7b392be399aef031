//! What the node says about itself and the cluster.

use crate::rig::{Rig, assignment, member};
use scatterback_protocol::LogId;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::{MapChange, Member, Source};
use scatterback_protocol::message::Heirs;

/// Each range, and its owner's port.
fn ranges(rig: &mut Rig) -> Vec<String> {
    let reply = rig.ask("CLUSTER SLOTS");
    let numbers: Vec<_> = reply
        .split(' ')
        .filter_map(|word| word.strip_prefix(':'))
        .collect();
    numbers.chunks(3).map(|range| range.join(" ")).collect()
}

/// Changes the map while no node is being walked.
fn change(rig: &mut Rig, changes: impl IntoIterator<Item = MapChange>) {
    change_unreported(rig, changes);
    let version = rig.host.map.as_ref().unwrap().version;
    ping(rig, version, version, false);
}

fn ping(rig: &mut Rig, informed_until: u64, unwalked_until: u64, is_walked: bool) {
    let heirs = Heirs {
        informed_until,
        were_walked_early: is_walked,
        unwalked_until: Some(unwalked_until),
        ..Heirs::default()
    };
    let until = rig.clock.now + std::time::Duration::from_secs(30);
    rig.clients.hear_of_walks(heirs, is_walked.then_some(until));
    rig.serve();
}

fn change_unreported(rig: &mut Rig, changes: impl IntoIterator<Item = MapChange>) {
    let map = rig.host.map.as_mut().unwrap();
    changes.into_iter().for_each(|change| map.apply(change));
    map.version += 1;
}

#[test]
fn the_map_is_whole_and_short_and_names_no_dead_node() {
    let mut rig = Rig::new();
    change(&mut rig, [2, 3].map(|node| MapChange::Member(member(node))));
    change(
        &mut rig,
        [
            assignment(2, 100, 199),
            assignment(2, 200, 299),
            assignment(3, 300, 300),
        ],
    );
    assert_eq!(
        ranges(&mut rig),
        [
            "0 99 7001",
            "100 299 7002",
            "300 300 7003",
            "301 16383 7001"
        ]
    );
    assert!(
        rig.ask("CLUSTER NODES")
            .contains("127.0.0.1:7002@9002 master - 0 0 2 connected 100-299\n")
    );
    change(
        &mut rig,
        [MapChange::Member(Member {
            up: false,
            ..member(2)
        })],
    );
    assert_eq!(
        ranges(&mut rig),
        ["0 299 7001", "300 300 7003", "301 16383 7001"]
    );
    assert!(
        !rig.ask("CLUSTER NODES; CLUSTER SHARDS; HELLO 3; CLUSTER SHARDS")
            .contains("7002")
    );
}

#[test]
fn a_node_without_a_lease_serves_no_map_and_no_counts() {
    let mut rig = Rig::new();
    rig.ask("CLUSTER SLOTS");
    rig.host.map = None;
    for request in [
        "CLUSTER SLOTS",
        "CLUSTER SHARDS",
        "CLUSTER NODES",
        "CLUSTER INFO",
        "DBSIZE",
        "SCAN 0",
    ] {
        assert!(rig.ask(request).starts_with("-TRYAGAIN"), "{request}");
    }
    assert!(rig.ask("INFO").contains("coordinator:c0"));
}

#[test]
fn the_disk_rate_takes_sizes() {
    let mut rig = Rig::new();
    for (size, bytes) in [
        ("5MB", 5_000_000),
        ("30kB", 30_000),
        ("2MiB", 2 << 20),
        ("1GiB", 1 << 30),
        ("0", 0),
    ] {
        let reply = rig.ask(&format!("CONFIG SET disk-rate {size}; CONFIG GET disk*"));
        assert!(
            reply.starts_with("+OK *2 $9 disk-rate") && reply.ends_with(&format!(" {bytes}")),
            "{reply}"
        );
    }
    rig.ask("CONFIG SET disk-rate 5MB");
    let with_a_tail = format!("{:0126}MBx", 7);
    let refused = [
        ("fast", "a size"),
        ("100", "a unit"),
        ("5mb", "ambiguous"),
        (&with_a_tail, "disk-rate:"),
    ];
    for (size, cause) in refused {
        let reply = rig.ask(&format!("CONFIG SET disk-rate {size}; CONFIG GET disk*"));
        assert!(
            reply.starts_with("-ERR") && reply.contains(cause) && reply.ends_with(" 5000000"),
            "{reply}"
        );
    }
}

#[test]
fn the_next_map_is_sent_when_an_owner_changes_and_nil_while_none_does() {
    let mut rig = Rig::new();
    let first = rig.ask("CLUSTER NEXTMAP -1");
    assert!(first.contains("*2 :16383 :0 :864 *1 "), "{first}");
    let wait = format!("CLUSTER NEXTMAP {}", &first.split(' ').nth(2).unwrap()[1..]);
    assert_eq!(rig.ask(&wait), "");
    change(&mut rig, [MapChange::ExpiryWatermark { wall_ms: 1 }]);
    rig.wait_ms(900);
    assert_eq!(rig.read(0), "");
    rig.wait_ms(1100);
    assert_eq!(rig.read(0), "$-1");

    assert_eq!(rig.ask(&wait), "");
    let changes = [
        MapChange::Member(member(2)),
        assignment(2, 0, 9),
        assignment(3, 10, 19),
    ];
    change(&mut rig, changes);
    rig.serve();
    let next = rig.read(0);
    assert!(
        next.contains("*6 :9 :1 :19 :-1 :16383 :0 :864 *2 "),
        "{next}"
    );
}

#[test]
fn a_client_that_asks_is_told_once_of_a_failover_and_never_of_a_move() {
    let mut rig = Rig::new();
    change(&mut rig, [2, 3].map(|node| MapChange::Member(member(node))));
    rig.ask("HELLO 3");
    assert_eq!(
        rig.ask("CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type none"),
        "+OK"
    );
    rig.send(
        2,
        "HELLO 3;CLIENT SETINFO LIB-NAME go-redis(,go1);CLIENT MAINT_NOTIFICATIONS ON",
    );
    change(&mut rig, [assignment(2, 0, 9)]);
    assert_eq!(rig.ask("PING"), "+PONG");

    change(
        &mut rig,
        [MapChange::Member(Member {
            up: false,
            ..member(2)
        })],
    );
    assert_eq!(rig.ask("PING"), "+PONG");
    change(&mut rig, [assignment(3, 0, 9)]);
    rig.send(1, "PING");
    let [own, new] = [1, 3].map(|it| member(it).profile.client_addr);
    let reply = rig.ask("PING;PING");
    let words = Vec::from_iter(reply.split(' ').filter(|it| !it.starts_with(['$', ':'])));
    assert_eq!(
        words.join(" "),
        format!(">3 SMIGRATED *1 *3 0.0.0.0:0 {new} 0-9 +PONG +PONG")
    );
    assert_eq!(rig.read(1), "+PONG");
    rig.send(2, "PING");
    assert!(rig.read(2).contains(&format!(" {own} ")));
}

#[test]
fn a_count_of_some_slots_is_refused_unless_they_are_here() {
    let mut rig = Rig::new();
    // The keys are in the slots 15495 and 3300.
    rig.ask("SET a 1;SET b 1");
    assert_eq!(
        rig.ask("INSLOTS 0 3300 DBSIZE;INSLOTS 3301 9999 KEYS *"),
        ":1 *0"
    );
    assert_eq!(rig.ask("INSLOTS 0 9 GET a"), "-ERR syntax error");
    rig.host.access = scatterback_commands::Access::Moved(member(2).profile.client_addr);
    assert!(rig.ask("INSLOTS 0 3300 DBSIZE").starts_with("-MOVED"));
}

/// Fills many slots, begins a scan, and returns the command for its second step.
fn begin_scan(rig: &mut Rig) -> String {
    (0..200).for_each(|key| drop(rig.ask(&format!("SET {key} 1"))));
    let cursor = rig.ask("SCAN 0").split(' ').nth(2).unwrap().to_owned();
    assert!((1..1 << 53).contains(&cursor.parse::<u64>().unwrap()));
    format!("SCAN {cursor}")
}

#[test]
fn a_scan_ends_with_an_error_if_slots_leave_arrive_or_leave_and_return() {
    let MapChange::Assignment(mut returned) = assignment(1, 9000, 9999) else {
        unreachable!()
    };
    returned.epoch = returned.epoch.next();
    let returned = MapChange::Assignment(returned);
    for moved in [assignment(2, 9000, 9999), assignment(1, 0, 9), returned] {
        let mut rig = Rig::new();
        change(
            &mut rig,
            [MapChange::Member(member(2)), assignment(2, 0, 9)],
        );
        let step = begin_scan(&mut rig);
        change(
            &mut rig,
            [MapChange::Member(member(3)), assignment(3, 0, 9)],
        );
        assert!(rig.ask(&step).starts_with("*2"));
        change(&mut rig, [moved]);
        assert!(
            rig.ask(&step)
                .starts_with("-ERR this node's slots have changed")
        );
        let step = begin_scan(&mut rig);
        assert!(rig.ask(&step).starts_with("*2"));
    }
}

/// Whether the node takes a cursor from before this many changes, each of which it has noticed.
fn takes_cursor_after_changes(changes: u64) -> bool {
    let mut rig = Rig::new();
    change(&mut rig, [MapChange::Member(member(2))]);
    let step = begin_scan(&mut rig);
    for done in 0..changes {
        change(&mut rig, [assignment(2 - done as u32 % 2, 9000, 9999)]);
        rig.ask("SCAN 0 COUNT 1");
    }
    rig.ask(&step).starts_with("*2")
}

#[test]
fn a_scan_ends_with_an_error_after_many_changes_of_slots() {
    for changes in [127, 128, 256] {
        assert!(!takes_cursor_after_changes(changes), "{changes}");
    }
}

#[test]
fn a_cursor_does_not_pass_again_after_16384_changes_of_the_map() {
    let is_taken = takes_cursor_after_changes(16_384);
    assert!(!is_taken, "a cursor of other slots was taken");
}

/// The node gets all slots again with another log. The keys stay, in the same order.
pub fn restart(rig: &mut Rig, log: u64) {
    let restarted = Member {
        log: LogId(log),
        ..member(1)
    };
    let MapChange::Assignment(mut slots) = assignment(1, 0, 16_383) else {
        unreachable!()
    };
    slots.log = restarted.log;
    rig.host.myself = restarted.clone();
    let slots = MapChange::Assignment(slots);
    change(rig, [MapChange::Member(restarted), slots]);
}

/// The cursor and the keys of a reply.
pub fn step_of(reply: &str) -> (String, Vec<String>) {
    let words = Vec::from_iter(reply.split(' ').map(str::to_owned));
    assert_eq!(words[0], "*2", "{reply}");
    let keys = words.iter().skip(5).step_by(2).cloned().collect();
    (words[2].clone(), keys)
}

#[test]
fn a_slot_is_scanned_from_its_start_at_another_log() {
    for (command, first) in [("INSLOTS 0 16383 SCAN", "0"), ("CLUSTERSCAN", "0-{t}-0")] {
        let mut rig = Rig::new();
        (0..200).for_each(|key| drop(rig.ask(&format!("SET {{t}}{key} 1"))));
        let (cursor, early) = step_of(&rig.ask(&format!("{command} {first} COUNT 50")));
        let rest = format!("{command} {cursor} COUNT 1000");
        assert_eq!(step_of(&rig.ask(&rest)).1.len(), 200 - early.len());
        restart(&mut rig, 77);
        assert_eq!(step_of(&rig.ask(&rest)).1.len(), 200, "{command}");
        assert_eq!(rig.ask("INSLOTS 0 16383 LOG 77 DBSIZE"), ":200");
        assert!(rig.ask("INSLOTS 0 9 LOG 1 SCAN 0").starts_with("-TRYAGAIN"));
    }
}

#[test]
fn a_cluster_scan_goes_on_at_the_next_owner_and_takes_valkeys_options() {
    let mut rig = Rig::new();
    // The keys are in the slots 15495, 3300 and 7365.
    rig.ask("SET a 1;SET b 1;SADD c 1");
    let mut scan = |options: &str| {
        let (mut cursor, mut keys, mut steps) = ("0".to_owned(), Vec::new(), 0);
        while steps == 0 || cursor != "0" {
            let (next, found) = step_of(&rig.ask(&format!("CLUSTERSCAN {cursor} {options}")));
            (cursor, steps) = (next, steps + 1);
            keys.extend(found);
        }
        format!("{steps}: {}", keys.join(" "))
    };
    for (options, expected) in [
        ("", "2: b c a"),
        ("COUNT 1", "4: b c a"),
        ("TYPE set", "2: c"),
        ("MATCH [ab]", "2: b a"),
        ("MATCH c", "2: c"),
        ("SLOT 3300", "2: b"),
        ("SLOT 3300 MATCH {a}*", "1: "),
    ] {
        assert_eq!(scan(options), expected, "{options}");
    }
    for (request, error) in [
        ("CLUSTERSCAN 7", "-ERR Invalid cursor"),
        ("CLUSTERSCAN 0-{a}", "-ERR Invalid cursor"),
        ("CLUSTERSCAN 0-{a}-0 SLOT 1", "-ERR Cursor slot mismatch"),
        ("CLUSTERSCAN 0 SLOT 20000", "-ERR Invalid or out of range"),
        ("CLUSTERSCAN 0 SLOT 1 SLOT 1", "-ERR SLOT option"),
        ("SCAN 0 SLOT 1", "-ERR syntax error"),
        ("INSLOTS 0 9 LOG 1", "-ERR syntax error"),
    ] {
        assert!(rig.ask(request).starts_with(error), "{request}");
    }
    let moved = [MapChange::Member(member(2)), assignment(2, 5000, 9999)];
    change(&mut rig, moved);
    let (cursor, keys) = step_of(&rig.ask("CLUSTERSCAN 0-{b}-0"));
    assert_eq!(keys, ["b"]);
    rig.host.access = scatterback_commands::Access::Moved(member(2).profile.client_addr);
    let reply = rig.ask(&format!("CLUSTERSCAN {cursor}"));
    assert_eq!(reply, "-MOVED 5000 127.0.0.1:7002");
}

#[test]
fn a_cursor_of_an_earlier_process_or_release_is_refused() {
    let mut rig = Rig::new();
    let step = begin_scan(&mut rig);
    for log in 2..1000 {
        restart(&mut rig, log);
        assert!(rig.ask(&step).starts_with("-ERR this node's"), "{log}");
    }
    let unstamped = format!("SCAN {}", 9000u64 << 32);
    assert!(rig.ask(&unstamped).starts_with("-ERR this node's"));
}

fn is_outrun(rig: &mut Rig, client: usize, command: &str) -> bool {
    rig.send(client, command);
    rig.save();
    (rig.read(client)).starts_with("-ERR this node's slots have changed")
}

#[test]
fn after_a_loss_of_slots_during_walks_each_address_and_each_older_connection_is_told_once() {
    for command in ["SCAN 0", "KEYS *", "FLUSHALL"] {
        let mut rig = Rig::new();
        rig.serve();
        ping(&mut rig, 0, 0, true);
        assert!(!is_outrun(&mut rig, 0, command));
        let moved = [MapChange::Member(member(2)), assignment(2, 0, 9)];
        change_unreported(&mut rig, moved);
        assert!(!is_outrun(&mut rig, 0, &format!("INSLOTS 10 19 {command}")));
        for (client, host, is_told) in [(0, 1, true), (1, 1, true), (4, 1, false), (5, 2, true)] {
            if client > 3 {
                rig.clients.open(ClientId(client));
            }
            (rig.clients).set_address(ClientId(client), ([10, 0, 0, host], 9).into());
            assert_eq!(is_outrun(&mut rig, client, command), is_told);
            assert!(!is_outrun(&mut rig, client, command));
        }
        // The walk's node may have died, and its client may still come.
        ping(&mut rig, 1, 1, false);
        assert!(is_outrun(&mut rig, 3, command));
        rig.wait_ms(30_000);
        assert!(!is_outrun(&mut rig, 2, command));
    }
}

/// A job that deletes what it scans may be what makes room for that recovery.
#[test]
fn a_recovery_of_other_slots_does_not_keep_a_master_from_being_scanned() {
    let mut rig = Rig::new();
    let others = [2, 3].map(|it| MapChange::Member(member(it)));
    change(&mut rig, others);
    change(&mut rig, [assignment(3, 10, 19)]);
    let dead = Member {
        up: false,
        ..member(3)
    };
    change_unreported(&mut rig, [MapChange::Member(dead), assignment(2, 0, 9)]);
    ping(&mut rig, 3, 2, true);
    assert!(is_outrun(&mut rig, 0, "SCAN 0"));
    assert!(!is_outrun(&mut rig, 0, "SCAN 0"));
}

/// A coordinator of release 0.1.0 does not say whether every new owner knows of its slots.
#[test]
fn a_node_that_joins_during_a_recovery_under_an_old_coordinator_waits_for_its_end() {
    let mut rig = Rig::new();
    let MapChange::Assignment(mut inherited) = assignment(2, 0, 9) else {
        unreachable!()
    };
    inherited.sources.push(Source {
        log: LogId(99),
        epoch: inherited.epoch,
        is_complete: true,
    });
    let inherited = MapChange::Assignment(inherited);
    change_unreported(&mut rig, [MapChange::Member(member(2)), inherited]);
    let heirs = Heirs {
        informed_until: 9,
        ..Heirs::default()
    };
    rig.clients.hear_of_walks(heirs, None);
    // The first step waits for a ping that could spare it the error.
    assert_eq!(rig.ask("SCAN 0"), "");
    rig.wait_ms(1000);
    assert!(rig.read(0).starts_with("-ERR this node's slots"));
    assert!((0..3).all(|_| is_outrun(&mut rig, 0, "SCAN 0")));
    change_unreported(&mut rig, [assignment(2, 0, 9)]);
    assert!(is_outrun(&mut rig, 0, "SCAN 0"));
    assert!(!is_outrun(&mut rig, 0, "SCAN 0"));
}

#[test]
fn nobody_is_told_of_a_gain_or_of_a_loss_before_the_walks() {
    let mut rig = Rig::new();
    let moved = [MapChange::Member(member(2)), assignment(2, 0, 9)];
    change(&mut rig, moved);
    ping(&mut rig, 1, 1, true);
    assert!(!is_outrun(&mut rig, 0, "SCAN 0"));
    change_unreported(&mut rig, [assignment(1, 0, 9)]);
    assert!(!is_outrun(&mut rig, 1, "SCAN 0"));
}

#[test]
fn a_scan_of_a_large_slot_gives_each_key_once() {
    let mut rig = Rig::new();
    for batch in 0..100 {
        let pairs = (0..500).map(|key| format!(" {{t}}{batch}-{key} 1"));
        rig.ask(&format!("MSET{}", String::from_iter(pairs)));
    }
    let (mut cursor, mut count) = ("0".to_owned(), 0);
    while count == 0 || cursor != "0" {
        let reply = rig.ask(&format!("SCAN {cursor} COUNT 5"));
        cursor = reply.split(' ').nth(2).unwrap().to_owned();
        count += reply.matches("{t}").count();
        assert!(count <= 50_000);
    }
    assert_eq!(count, 50_000);
}

#[test]
fn a_flush_whose_slots_change_does_not_say_ok() {
    let mut rig = Rig::new();
    (0..200).for_each(|key| drop(rig.ask(&format!("SET {key} 1"))));
    rig.clients.receive(ClientId(0), b"FLUSHALL\r\n");
    // One turn has time for only some of the keys, since each of the empty slots costs work too.
    rig.clients.serve(rig.clock, &mut rig.host);
    assert!((1..200).contains(&rig.host.log.usage().keys));
    change(
        &mut rig,
        [MapChange::Member(member(2)), assignment(2, 16_000, 16_383)],
    );
    rig.serve();
    rig.save();
    assert!(
        rig.read(0)
            .starts_with("-ERR this node's slots have changed")
    );
    assert_eq!(rig.ask("FLUSHALL;DBSIZE"), "+OK :0");
}
