//! `CLIENT TRACKING`. Client 1 has the cache, and client 0 writes.

use crate::rig::{Rig, assignment, catching, member};
use scatterback_probes::Mutant;
use scatterback_protocol::map::MapChange;

fn track(rig: &mut Rig, options: &str) {
    rig.send(1, "HELLO 3");
    rig.discard_output(1);
    assert_eq!(say(rig, &format!("CLIENT TRACKING ON {options}")), "+OK");
}

fn say(rig: &mut Rig, commands: &str) -> String {
    rig.send(1, commands.trim());
    told(rig)
}

/// With `!` for the start of an invalidation, and without lengths.
fn told(rig: &mut Rig) -> String {
    rig.save();
    let text = rig.read(1).replace(">2 $10 invalidate", "!");
    Vec::from_iter(text.split(' ').filter(|it| !it.starts_with(['$', '*']))).join(" ")
}

fn after(rig: &mut Rig, writes: &str) -> String {
    rig.ask(writes);
    told(rig)
}

#[test]
fn a_key_is_called_back_once_for_each_read_when_its_write_is_saved() {
    catching(&[Mutant::MessageBeforeSaved], |mut rig| {
        let rig = &mut rig;
        track(rig, "");
        say(rig, "GET a;HGET h f;SET unread 1");
        rig.send(0, "SET a 1");
        assert_eq!(rig.read(1), "");
        assert_eq!(told(rig), "! a");
        assert_eq!(after(rig, "SET a 2;SET unread 2;HSET h f 1"), "! h");
        assert_eq!(
            say(rig, "MULTI;GET a;SET a 3;EXEC"),
            "+OK +QUEUED +QUEUED 2 +OK ! a"
        );
        say(rig, "GET a;CLIENT TRACKING OFF");
        assert_eq!(after(rig, "SET a 4"), "");
    });
}

#[test]
fn a_cache_never_gets_a_value_that_an_unsaved_write_has_replaced() {
    for (read, reply) in [("GET a", "$3 new"), ("CLIENT TRACK a", "+OK")] {
        for mutant in [None, Some(Mutant::TrackBeforeSaved)] {
            let rig = &mut Rig::new();
            track(rig, "");
            rig.ask("SET a old");
            rig.send(0, "SET a new");
            Mutant::activate(mutant);
            rig.send(1, read);
            Mutant::activate(None);
            assert_eq!(rig.read(1).is_empty(), mutant.is_none());
            rig.save();
            assert_eq!(rig.read(1) == reply, mutant.is_none());
        }
    }
}

#[test]
fn jobs_trades_flushes_and_expiries_call_keys_back() {
    let rig = &mut Rig::with(scatterback_commands::Config {
        allow_flush: true,
        ..Default::default()
    });
    track(rig, "");
    rig.ask("SET brief 1 PX 50;HSET h a 1 b 2;HPEXPIRE h 100 FIELDS 1 a;SET last 1");
    say(rig, "GET {t}7;GET far;GET brief;HGETALL h;GET last");
    crate::jobs::eval(
        rig,
        0,
        "for i = 1, 9000 do redis.call('SET', '{t}' .. i, i) end",
    );
    crate::trades::ask(rig, 2, "ACROSS 0 CALL MSET near 1 far 2");
    crate::jobs::finish_jobs(rig);
    (0..20).for_each(|_| crate::trade_outcomes::maintain(rig));
    let text = told(rig);
    assert_eq!(
        Vec::from_iter(std::collections::BTreeSet::from_iter(text.split(' '))),
        ["!", "brief", "far", "h", "{t}7"]
    );
    rig.ask_patiently("FLUSHALL");
    assert_eq!(told(rig), "! last");
}

#[test]
fn the_options_choose_what_is_tracked() {
    let transaction = "MULTI;PTTL b;GET {b}c;EXEC;GET d";
    for (options, reads, expected) in [
        (
            "OPTIN",
            format!("GET a;CLIENT CACHING YES;{transaction}"),
            "! b ! {b}c",
        ),
        (
            "OPTOUT",
            format!("GET a;CLIENT CACHING NO;{transaction}"),
            "! a ! d",
        ),
        ("NOLOOP", "GET a;GET b;SET a 1".into(), "! b"),
        ("", "EVAL_RO \"return 1\" 1 b".into(), "! b"),
        ("BCAST PREFIX a PREFIX d", "PING".into(), "! a ! d"),
    ] {
        let rig = &mut Rig::new();
        track(rig, options);
        assert!(!say(rig, &reads).contains('!'));
        ["a", "b", "{b}c", "d"]
            .iter()
            .for_each(|it| rig.send(0, &format!("SET {it} 2")));
        assert_eq!(told(rig), expected, "{options}");
    }
}

#[test]
fn noloop_keeps_tracking_what_a_request_reads_after_writing_it() {
    for request in [
        "MULTI;SET a 1;GET a;EXEC",
        "EVAL \"redis.call('SET', KEYS[1], 1) return redis.call('GET', KEYS[1])\" 1 a",
    ] {
        let rig = &mut Rig::new();
        track(rig, "NOLOOP");
        assert!(say(rig, request).ends_with('1'), "{request}");
        assert_eq!(after(rig, "SET a 2"), "! a", "{request}");
    }
}

#[test]
fn noloop_hides_no_expiry_that_the_clients_own_request_has_found() {
    for options in ["NOLOOP", "BCAST NOLOOP"] {
        for (setup, read, later) in [
            ("SET a 1 PX 100", "GET a", "EXISTS a"),
            (
                "HSET a f 1 g 1;HPEXPIRE a 100 FIELDS 1 f",
                "HGET a f",
                "HGET a g",
            ),
        ] {
            let rig = &mut Rig::new();
            rig.ask(setup);
            track(rig, options);
            assert_eq!(say(rig, read), "1");
            rig.clock.wall_ms += 100;
            assert!(say(rig, later).contains("! a"), "{options}: {later}");
        }
    }
}

#[test]
fn wrong_options_are_refused_and_change_nothing() {
    let rig = &mut Rig::new();
    track(rig, "BCAST PREFIX ab");
    for command in [
        "TRACKING ON",
        "TRACKING ON BCAST OPTIN",
        "TRACKING ON BCAST PREFIX a",
        "TRACKING ON BCAST PREFIX",
        "TRACKING ON BCAST REDIRECT 999",
        "TRACKING MAYBE",
        "CACHING YES",
    ] {
        assert!(
            say(rig, &format!("CLIENT {command}")).starts_with("-ERR"),
            "{command}"
        );
    }
    let info = "%3 flags ~2 on bcast redirect :0 prefixes ab :0";
    assert_eq!(say(rig, "CLIENT TRACKINGINFO;CLIENT GETREDIR"), info);
}

#[test]
fn invalidations_go_to_the_connection_that_is_named_until_that_has_gone() {
    let rig = &mut Rig::new();
    rig.send(2, "CLIENT ID;SUBSCRIBE __redis__:invalidate");
    let id = rig.read(2).split([':', ' ']).nth(1).unwrap().to_owned();
    track(rig, &format!("REDIRECT {id}"));
    say(rig, "GET a;GET b");
    assert_eq!(after(rig, "SET a 1"), "");
    assert_eq!(
        rig.read(2),
        "*3 $7 message $20 __redis__:invalidate *1 $1 a"
    );
    rig.ask(&format!("CLIENT KILL ID {id}"));
    scatterback_protocol::machine::ClientPort::close(
        &mut rig.clients,
        scatterback_protocol::machine::ClientId(2),
    );
    assert_eq!(
        after(rig, "SET b 1"),
        format!(">2 tracking-redir-broken :{id}")
    );
}

#[test]
fn the_keys_of_a_slot_that_leaves_are_called_back_and_all_when_the_lease_ends() {
    catching(&[Mutant::CopiesOutliveMove], |mut rig| {
        let rig = &mut rig;
        track(rig, "");
        // Their slots are 15495 and 3300.
        say(rig, "GET a;GET b");
        rig.send(2, "HELLO 3;CLIENT TRACKING ON BCAST");
        rig.discard_output(2);
        let map = rig.host.map.as_mut().unwrap();
        map.apply(MapChange::Member(member(2)));
        map.apply(assignment(2, 15_000, 16_383));
        map.version += 1;
        rig.serve();
        assert_eq!(told(rig), "! a");
        assert_eq!(rig.read(2), ">2 $10 invalidate _");
        rig.host.map = None;
        rig.serve();
        assert_eq!(told(rig), "! b");
    });
}

#[test]
fn one_request_has_one_message_for_each_prefix() {
    let rig = &mut Rig::new();
    track(rig, "BCAST PREFIX a PREFIX b");
    let text = after(rig, "MSET a1{t} 1 b{t} 1 c{t} 1 a2{t} 1");
    assert_eq!(text, "! a1{t} a2{t} ! b{t}");
}
