//! `CLIENT TRACKING` at a node. The simulator has the moves and the failovers.

use crate::jobs::finish_jobs;
use crate::rig::{Rig, catching};
use scatterback_commands::{Access, Writes};
use scatterback_probes::Mutant;
use scatterback_protocol::Seq;
use scatterback_protocol::machine::{ClientId, ClientPort};

const ALL: &str = ">2 $10 invalidate _";

fn of(key: &str) -> String {
    format!(">2 $10 invalidate *1 ${} {key}", key.len())
}

/// Client 1 turns tracking on, with these options and further commands.
fn track(rig: &mut Rig, rest: &str) {
    rig.send(1, &format!("HELLO 3;CLIENT TRACKING ON {rest}"));
    rig.save();
    let replies = rig.read(1);
    assert!(
        !replies.contains("-ERR") && !replies.contains("invalidate"),
        "{replies}"
    );
}

fn heard_after(rig: &mut Rig, commands: &str) -> String {
    rig.ask(commands);
    finish_jobs(rig);
    rig.read(1)
}

#[test]
fn a_copy_is_called_back_once_and_only_when_no_read_can_get_the_old_value() {
    catching(&[Mutant::MessageBeforeSaved], |mut rig| {
        track(&mut rig, ";GET a");
        rig.send(0, "SET a 1");
        rig.send(1, "GET a");
        assert_eq!(rig.read(1), "_");
        assert_eq!(heard_after(&mut rig, "SET a 2;SET b 1"), of("a"));
    });
}

#[test]
fn the_first_tracker_reads_no_value_that_an_unsaved_write_replaces() {
    let mut rig = Rig::new();
    rig.send(0, "SET a 1");
    rig.send(1, "CLIENT TRACKING ON;GET a");
    rig.save();
    assert_eq!(rig.read(1), "+OK $1 1");
}

#[test]
fn the_options_say_which_reads_and_writes_count() {
    let writes = "SET a 1;SET b 1;SET c 1";
    for (rest, expected) in [
        (
            "OPTIN;GET a;CLIENT CACHING YES;MULTI;PTTL b;GET b;EXEC;GET c",
            of("b"),
        ),
        ("OPTOUT;CLIENT CACHING NO;GET a;GET b", of("b")),
        ("NOLOOP;GET a;SET a 0", of("a")),
        ("BCAST PREFIX c PREFIX bb NOLOOP;SET c 0", of("c")),
        (";EVAL \"return redis.call('get', 'b')\" 0", of("b")),
        (
            ";GET a;CLIENT TRACKING OFF;CLIENT TRACKING ON",
            String::new(),
        ),
        (";GET a;RESET;HELLO 3", String::new()),
    ] {
        let mut rig = Rig::new();
        track(&mut rig, rest);
        assert_eq!(heard_after(&mut rig, writes), expected, "{rest}");
    }
}

#[test]
fn messages_go_to_another_connection_until_that_closes() {
    let mut rig = Rig::new();
    rig.send(2, "SUBSCRIBE __redis__:invalidate");
    rig.discard_output(2);
    track(&mut rig, "REDIRECT 3;GET a;GET b");
    assert_eq!(heard_after(&mut rig, "SET a 1"), "");
    assert_eq!(
        rig.read(2),
        "*3 $7 message $20 __redis__:invalidate *1 $1 a"
    );
    rig.clients.close(ClientId(2));
    assert_eq!(
        heard_after(&mut rig, "SET b 1"),
        ">2 $21 tracking-redir-broken :3"
    );
}

#[test]
fn no_message_goes_to_the_link_of_a_proxy() {
    let mut rig = Rig::new();
    rig.send(2, "CLIENT ID");
    track(&mut rig, "REDIRECT 3;GET a");
    rig.send(2, "CLIENT ORDERED ON;HELLO 3");
    rig.discard_output(2);
    assert!(heard_after(&mut rig, "SET a 1").contains("redir-broken"));
    assert_eq!(rig.read(2), "");
    assert!(rig.ask("CLIENT TRACKING ON REDIRECT 3").starts_with("-ERR"));
}

#[test]
fn a_long_request_calls_back_its_keys_or_else_all() {
    let script = |count| {
        format!("EVAL \"for i = 1, {count} do redis.call('set', '{{a}}' .. i, 1) end\" 1 a")
    };
    let mut rig = Rig::new();
    // It has begun before anybody tracked anything.
    (rig.clients).receive(ClientId(0), (script(5000) + "\r\n").as_bytes());
    rig.send(1, "HELLO 3;CLIENT TRACKING ON;GET {a}77");
    finish_jobs(&mut rig);
    assert!(rig.read(1).ends_with(&format!("+OK _ {}", of("{a}77"))));
    assert_eq!(heard_after(&mut rig, &script(70_000)), ALL);
    assert!(heard_after(&mut rig, "FLUSHALL").starts_with(ALL));
}

#[test]
fn an_expiry_calls_a_copy_back_even_if_nobody_can_delete_the_key() {
    let faults: [fn(&mut Rig); 3] = [
        |_| {},
        |rig| rig.host.writes = Writes::Refused("too few"),
        |rig| {
            let (final_above, progress, blocked) = (Seq(0), 0, None);
            rig.host.access = Access::Restoring {
                final_above,
                progress,
                blocked,
            }
        },
    ];
    for (case, fault) in faults.into_iter().enumerate() {
        let mut rig = Rig::new();
        rig.ask("SET a 1 PX 600");
        fault(&mut rig);
        track(&mut rig, ";GET a");
        for is_due in [false, true] {
            rig.wait_ms(500);
            while rig.host.log.maintain(rig.clock.wall_ms, case == 0) {}
            rig.save();
            assert_eq!(rig.read(1).contains("invalidate"), is_due, "{case}");
        }
    }
}

#[test]
fn a_message_does_not_wait_long_behind_a_write_that_is_not_saved() {
    let mut rig = Rig::new();
    track(&mut rig, ";GET a");
    rig.send(0, "SET a 1");
    rig.send(1, "SET b 1");
    rig.save_one_record();
    assert_eq!(rig.read(1), "");
    rig.wait_ms(300);
    assert_eq!(rig.read(1), ALL);
    rig.save();
    assert_eq!(rig.read(1), format!("+OK {}", of("a")));
}

#[test]
fn keys_for_which_there_is_no_room_are_called_back() {
    let mut rig = Rig::new();
    track(&mut rig, ";GET a;GET b;GET c");
    let heard = heard_after(&mut rig, "CONFIG SET tracking-table-max-keys 1");
    assert_eq!(heard.matches("invalidate").count(), 2);
    let heard = heard + &heard_after(&mut rig, "SET a 1;SET b 1;SET c 1");
    assert!(
        ["a", "b", "c"]
            .iter()
            .all(|it| heard.matches(&of(it)).count() == 1)
    );
}
