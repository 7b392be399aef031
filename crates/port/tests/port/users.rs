//! Permissions at one node. The simulator has their way through a cluster.

use crate::rig::{Rig, START_MS};
use scatterback_commands::{Command, Config, Keys, PasswordHash, Role, User, Writes};
use scatterback_protocol::definitions::{Definitions, UserRecord};
use scatterback_protocol::map::MapChange;

const CHESS: &str = "on nopass ~{t}chess:* &chess:* +@all -@admin";

/// The map gets this user and no other.
fn define(rig: &mut Rig, name: &str, born: u64, rules: &str) {
    let map = rig.host.map.as_mut().unwrap();
    let user = UserRecord {
        name: name.into(),
        born,
        rules: rules.replace(' ', "\n").into(),
        last_change: Default::default(),
    };
    map.apply(MapChange::Definitions(Definitions {
        revision: map.definitions.revision + 1,
        users: vec![user],
        ..Definitions::default()
    }));
    rig.serve();
}

/// Client 0 is the user "chess". The other game has a secret.
fn two_games(rules: &str) -> Rig {
    let mut rig = Rig::new();
    define(&mut rig, "chess", 1, rules);
    let replies = rig.ask("SET {t}go:1 secret;RPUSH {t}chess:ids 1;AUTH chess x");
    assert_eq!(replies, "+OK :1 +OK");
    rig
}

#[test]
fn no_command_reaches_the_key_of_another_game() {
    let mut rig = two_games(CHESS);
    let is_guarded = |it: &&Command| !matches!(it.name().as_str(), "clusterscan" | "sunsubscribe");
    for command in Command::all().filter(is_guarded) {
        let arity = usize::from(command.arity.unsigned_abs());
        let mut words = vec!["{t}go:1"; arity];
        match command.keys {
            Keys::None | Keys::Wrapped => continue,
            Keys::Second => words.push("{t}go:1"),
            Keys::Counted => words[1] = "1",
            Keys::NumKeys(at) => {
                words[usize::from(at)] = "1";
                words.push("{t}go:1");
            }
            Keys::Streams => words[1] = "STREAMS",
            _ => {}
        }
        let line = format!("{} {}", command.name().as_str(), words[1..].join(" "));
        let reply = rig.ask(&line);
        assert!(reply.starts_with("-NOPERM"), "{line} got {reply}");
    }
}

#[test]
fn no_wrapper_script_or_pattern_reaches_it() {
    let mut rig = two_games(&format!("{CHESS} +flushall +monitor"));
    let once = format!("ONCE me 1 0 {START_MS}");
    for line in [
        "MULTI;GET {t}go:1;EXEC",
        &format!("{once} GETDEL {{t}}go:1"),
        &format!("{once} ACROSS 0 CALL RENAME {{t}}go:1 {{t}}chess:1"),
        "ACROSS 0 EXEC 2 GET {t}chess:1 2 GET {t}go:1",
        "ACROSS 0 PACKED \"$4\\r\\nCALL\\r\\n$3\\r\\nGET\\r\\n$7\\r\\n{t}go:1\\r\\n\"",
        "ACROSS 0 WATCHED {t}go:1 1 EXEC",
        "ACROSS 0 WATCH {t}go:1",
        "ACROSS 0 GLANCE MGET {t}chess:1 {t}go:1",
        "CLIENT FORESEE GET {t}go:1",
        "EVAL \"return redis.call('GET', '{t}go:1')\" 1 {t}chess:1",
        "EVAL \"return redis.call('PUBLISH', 'go:news', 1)\" 0",
        "SORT {t}chess:ids GET {t}go:*",
        "SORT_RO {t}chess:ids BY {t}go:*",
        "SORT {t}chess:ids STORE {t}chess:2 STORE {t}go:1",
        "COPY {t}chess:ids {t}go:1 REPLACE",
        "CAPTURE {t}chess:1 0",
        "INSLOTS 0 16383 FLUSHALL",
        "PSUBSCRIBE *",
        "MONITOR",
        "ACL ATREVISION 1 SETUSER chess ~*",
    ] {
        let reply = rig.ask(line);
        assert!(
            reply.contains("permissions") && !reply.contains("secret"),
            "{line} got {reply}"
        );
    }
    let names = rig.ask("KEYS *;SCAN 0 COUNT 10000 MATCH {t}*;RANDOMKEY");
    assert!(
        names.contains("chess:ids") && !names.contains("go:1"),
        "{names}"
    );
    assert_eq!(rig.ask("AUTH default x;GET {t}go:1"), "+OK $6 secret");
}

#[test]
fn a_proxy_may_use_only_those_commands_that_stand_for_the_users_own() {
    let mut rig = two_games("on nopass ~{t}chess:* +blpop");
    assert!(rig.ask("LLEN {t}chess:ids").starts_with("-NOPERM"));
    let replies = rig.ask("CLIENT NO-HOLD ON;PING;LLEN {t}chess:ids;LPOP {t}chess:ids");
    assert_eq!(replies, "+OK +PONG :1 $1 1");
    for line in ["RPOP {t}chess:ids", "LLEN {t}go:1", "EXISTS {t}go:1"] {
        assert!(rig.ask(line).starts_with("-NOPERM"), "{line}");
    }
}

#[test]
fn what_is_queued_or_blocked_is_checked_again_but_not_what_has_begun() {
    let mut rig = two_games("on nopass ~* &* +@all");
    rig.send(0, "MULTI;SET {t}chess:1 1");
    rig.send(1, "AUTH chess x;BLPOP {t}chess:queue 0");
    rig.host.writes = Writes::Backlogged;
    rig.send(2, "AUTH chess x;INCR {t}chess:2;INCR {t}chess:2");
    define(&mut rig, "chess", 1, "on nopass +@all");
    rig.host.writes = Writes::Open;
    rig.send(3, "RPUSH {t}chess:queue x");
    rig.wait_ms(5);
    assert!(rig.ask("EXEC").starts_with("+OK +QUEUED -EXECABORT"));
    assert!(rig.read(1).starts_with("+OK -NOPERM"));
    assert!(rig.read(2).starts_with("+OK :1 -NOPERM"));
}

#[test]
fn a_connection_ends_with_its_user_or_its_channel() {
    let mut rig = two_games(CHESS);
    rig.send(1, "AUTH chess x;SUBSCRIBE chess:a");
    rig.send(2, "AUTH chess x;SUBSCRIBE chess:b");
    assert!([1, 2].iter().all(|&it| rig.read(it).ends_with(":1")));
    let closed = |rig: &Rig| Vec::from_iter((0..4).filter(|&it| rig.is_closed(it)));
    define(&mut rig, "chess", 1, "on nopass &chess:a");
    assert_eq!(closed(&rig), [2]);
    // This node has missed the map in which the user was deleted.
    define(&mut rig, "chess", 4, CHESS);
    assert_eq!(closed(&rig), [0, 1, 2]);
}

#[test]
fn a_client_that_came_before_the_first_map_gets_nothing_without_the_password() {
    let mut rig = Rig::new();
    let map = rig.host.map.take();
    assert!(rig.ask("AUTH chess x").starts_with("-LOADING"));
    rig.send(1, "AUTH right");
    rig.send(2, "AUTH wrong");
    assert_eq!([1, 2].map(|it| rig.read(it)), ["+OK", "+OK"]);
    rig.host.map = map;
    define(&mut rig, "default", 0, "on >right ~* &* +@all");
    assert_eq!([0, 1, 2].map(|it| rig.is_closed(it)), [true, false, true]);
}

#[test]
fn the_users_file_goes_before_the_map_and_can_rotate_a_password() {
    let game = |passwords: &[&str]| {
        let passwords = passwords.iter().map(|it| PasswordHash::of(it.as_bytes()));
        vec![User::of_file("game", Some(Role::ReadWrite), "", passwords.collect()).unwrap()]
    };
    let mut rig = Rig::with(Config {
        users: game(&["old"]),
        ..Config::default()
    });
    for name in ["default", "game"] {
        define(&mut rig, name, 0, "on nopass ~* +@all");
        assert!(rig.ask(&format!("AUTH {name} x")).starts_with("-WRONGPASS"));
    }
    assert_eq!(rig.ask("AUTH game old"), "+OK");
    rig.clients.replace_users(game(&["old", "new"]));
    rig.send(1, "AUTH game new");
    assert_eq!([rig.read(1), rig.ask("PING")], ["+OK", "+PONG"]);
    rig.clients.replace_users(game(&["new"]));
    assert_eq!([0, 1].map(|it| rig.is_closed(it)), [true, false]);
}
