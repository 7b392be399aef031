//! Expected failures. Each sets the scene of a known issue, and ends by asserting the right behaviour.

use crate::holding::{refuse_a_loader, restore};
use crate::rig::{Rig, START_MS, assignment, encode, member};
use scatterback_protocol::Slot;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::MapChange;

#[test]
#[should_panic(expected = "the healthy key has waited for over a second")]
fn known_bug_a_healthy_key_waits_behind_one_that_is_being_recovered() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    assert_eq!(rig.ask("SET healthy v;GET healthy"), "+OK $1 v");
    rig.send(0, "GET old;GET healthy");
    rig.wait_ms(1000);
    let in_time = rig.read(0);
    rig.wait_ms(1000);
    assert!((in_time.clone() + &rig.read(0)).ends_with("$1 v"));
    assert!(
        in_time.ends_with("$1 v"),
        "the healthy key has waited for over a second"
    );
}

#[test]
#[should_panic(expected = "the write stays")]
fn known_bug_a_write_during_a_replay_cannot_be_dropped() {
    let (mut rig, slots) = (Rig::new(), scatterback_protocol::SlotRange::ALL);
    (rig.host.log).set_state(slots, scatterback_log::SlotState::Replaying);
    rig.send(0, "SET k v");
    assert!(
        scatterback_log::drop_unsaved(&mut rig.host.log),
        "the write stays"
    );
}

/// The loader keeps its socket full, and reads every reply.
#[test]
#[should_panic(expected = "the loader is still refused")]
fn known_bug_a_loader_that_never_pauses_is_refused_long_after_one_tryagain() {
    let (mut rig, batch) = refuse_a_loader();
    let is_served = (0..100).any(|_| {
        rig.wait_ms(100);
        rig.send_bytes(0, &batch);
        rig.save();
        let replies = rig.read(0);
        assert!(!replies.is_empty());
        replies.contains(':')
    });
    assert!(is_served, "the loader is still refused");
}

/// The proxy wraps every write in `ONCE`.
#[test]
#[should_panic(expected = "the write is refused for its reply")]
fn known_bug_a_write_whose_reply_has_over_16_mib_is_refused_within_once() {
    let mut rig = Rig::new();
    for (wrapper, failure) in [
        (String::new(), "the plain write is refused"),
        (
            format!("ONCE me 1 0 {START_MS} "),
            "the write is refused for its reply",
        ),
    ] {
        assert_eq!(rig.ask_patiently("SETRANGE k 16999999 v"), ":17000000");
        let reply = rig.ask_patiently(&format!("{wrapper}GETDEL k"));
        assert!(reply.starts_with("$17000000"), "{failure}: {reply:.100}");
    }
}

#[test]
#[should_panic(expected = "the error names no limit")]
fn known_bug_the_refusal_of_a_request_with_too_many_arguments_names_no_limit() {
    let mut rig = Rig::new();
    rig.send_bytes(0, &encode(&vec!["EXISTS"; 140_000]));
    let reply = rig.read(0);
    assert!(reply.starts_with("-ERR") && reply.contains("too large"));
    assert!(reply.contains("131"), "the error names no limit");
}

/// The branch that tells them apart would exceed a value of the log.
#[test]
#[should_panic(expected = "a member within the limit is refused")]
fn known_bug_two_of_the_largest_members_cannot_share_a_score_and_all_but_one_byte() {
    let mut rig = Rig::new();
    let mut add = |key: &str, score: &str, last: char| {
        let member = format!("{}{last}", "m".repeat(1_048_562));
        rig.send_bytes(0, &encode(&["ZADD", key, score, &member]));
        rig.wait_ms(100);
        rig.save();
        rig.read(0)
    };
    assert_eq!([add("a", "0", 'x'), add("b", "0", 'y')], [":1"; 2]);
    let reply = add("a", "0", 'y');
    assert!(reply == ":1" || reply.contains("too large"), "{reply}");
    assert_eq!(reply, ":1", "a member within the limit is refused");
}

fn fill_memory(rig: &mut Rig) {
    let grown = rig.host.log.grown_bytes();
    rig.host.log.set_grown_bytes_max(grown);
    assert!(rig.ask("SET new 1").starts_with("-OOM"));
}

#[test]
#[should_panic(expected = "-OOM")]
fn known_bug_full_memory_refuses_a_payment_across_slots() {
    let mut rig = Rig::new();
    rig.ask("SET a 50;SET b 50");
    fill_memory(&mut rig);
    let reply = rig.ask_patiently("ACROSS 15495 CALL MSET a 20 b 80");
    assert!(reply == "+OK", "{reply}");
}

#[test]
#[should_panic(expected = "-OOM")]
fn known_bug_full_memory_refuses_to_move_a_job_between_large_lists() {
    let mut rig = Rig::new();
    (0..2000).for_each(|it| drop(rig.ask(&format!("RPUSH q {it:040}"))));
    (0..2000).for_each(|it| drop(rig.ask(&format!("RPUSH {{q}}2 {it:040}"))));
    fill_memory(&mut rig);
    let replies = rig.ask(&["LMOVE q {q}2 LEFT RIGHT"; 20].join(";"));
    assert!(replies.matches("$40").count() >= 18, "{replies}");
}

/// The write of field `a` was held up at a proxy, and its client has gone.
#[test]
#[should_panic(expected = "-LATE")]
fn known_bug_after_a_failover_an_unread_write_gives_way_to_one_of_another_field() {
    let rig = &mut crate::late::rig();
    rig.ask("HSET h c 0");
    let stamp = crate::late::expiring_stamp(rig);
    rig.ask("HSET h b 2");
    rig.recover();
    let reply = crate::late::forward(rig, 1, stamp, "CLIENT NO-HOLD ON;HSET h a 1");
    assert!(reply.ends_with(":1"), "{reply}");
}

/// Those in line are about to give up, and would then ask again. So if the oldest go first, nobody is ever answered.
#[test]
#[should_panic(expected = "the newest request waits behind all others")]
fn known_bug_long_requests_are_served_oldest_first_in_an_overload() {
    let mut rig = crate::jobs::rig();
    let request = encode(&["EVAL_RO", "for i = 1, 2e6 do end", "0"]);
    for client in 4..204 {
        rig.clients.open(ClientId(client));
        rig.send_bytes(client, &request);
    }
    (0..120).for_each(|_| rig.wait_ms(1));
    assert!(rig.read(4) == "$-1" && rig.read(100).is_empty());
    rig.send_bytes(0, &request);
    (0..50).for_each(|_| rig.wait_ms(1));
    assert!(
        !rig.read(0).is_empty(),
        "the newest request waits behind all others"
    );
}

/// They arrive side by side, and one at a time would fit.
#[test]
#[should_panic(expected = "an upload was closed")]
fn known_bug_large_writes_that_arrive_together_evict_each_other() {
    let mut rig = Rig::with(scatterback_commands::Config {
        buffer_bytes_max: 8 << 20,
        ..Default::default()
    });
    let request = encode(&["SET", "k", &"v".repeat(3 << 20)]);
    let mut rests = [&request[..]; 4];
    for _ in 0..1000 {
        for (client, rest) in rests.iter_mut().enumerate() {
            assert!(!rig.is_closed(client), "an upload was closed");
            if !rest.is_empty() && rig.clients.wants_input(ClientId(client)) {
                rig.send_bytes(client, rest.split_off(..rest.len().min(64 << 10)).unwrap());
            }
        }
        rig.wait_ms(1);
        rig.save();
    }
    (0..4).for_each(|client| assert_eq!(rig.read(client), "+OK"));
}

#[test]
#[should_panic(expected = "the write is still waiting")]
fn known_bug_a_readers_endless_script_keeps_writers_from_its_keys() {
    let mut rig = crate::jobs::rig();
    rig.ask("SET k 1");
    let script = "redis.call('GET', KEYS[1]) while true do end";
    rig.send_bytes(1, &encode(&["EVAL_RO", script, "1", "k"]));
    rig.wait_ms(10);
    rig.send(2, "SET k 2");
    rig.wait_ms(2500);
    rig.save();
    assert!(rig.read(2) == "+OK", "the write is still waiting");
}

/// Node 2 is dead, and no coordinator says so. So many clients each pay from a key of its own there into the hot key
/// `a`, and client 0 pays from a healthy one. All ask again at once. Returns how often that has paid in six seconds.
fn payments_beside(stuck: usize) -> usize {
    let mut rig = Rig::new();
    let map = rig.host.map.as_mut().unwrap();
    map.apply(MapChange::Member(member(2)));
    map.apply(assignment(2, 0, 3000));
    let home = Slot::of(b"a");
    let pay = |from: &str| format!("ACROSS {home} JOINING EXEC 2 DECR {from} 2 INCR a");
    let theirs = (0..stuck).map(|it| (4 + it, pay(&Slot::at(it).some_key().to_string())));
    let requests = Vec::from_iter([(0, pay("b"))].into_iter().chain(theirs));
    (4..4 + stuck).for_each(|it| rig.clients.open(ClientId(it)));
    let mut payments = 0;
    for tick in 0..3000 {
        for (number, (client, request)) in requests.iter().enumerate().take(tick + 1) {
            let reply = rig.read(*client);
            let has_paid = *client == 0 && reply.starts_with("*2 :");
            assert!(
                has_paid || reply.is_empty() || reply.starts_with("-TRYAGAIN"),
                "{reply}"
            );
            payments += usize::from(has_paid);
            if number == tick || !reply.is_empty() {
                rig.send(*client, request);
            }
        }
        rig.wait_ms(2);
        rig.save();
    }
    payments
}

#[test]
#[should_panic(expected = "the healthy payments have nearly stopped")]
fn known_bug_riders_that_wait_for_a_dead_master_stop_a_hot_key() {
    let [beside_few, beside_many] = [4, 400].map(payments_beside);
    assert!(beside_few > 1000, "{beside_few}");
    assert!(
        beside_many > beside_few / 20,
        "the healthy payments have nearly stopped: {beside_many}, and not {beside_few}"
    );
}

#[test]
#[should_panic(expected = "its own message is missing")]
fn known_bug_a_subscriber_that_leaves_behind_its_own_transaction_misses_its_message() {
    let gets_it = |behind: &str| {
        let mut rig = Rig::new();
        rig.ask("HELLO 3;SUBSCRIBE {c}a");
        rig.send(
            0,
            &format!("MULTI;SET {{c}}k 1;PUBLISH {{c}}a news;EXEC;{behind}"),
        );
        rig.save();
        rig.wait_ms(100);
        rig.read(0).contains("news")
    };
    assert!(gets_it("PING"));
    assert!(gets_it("UNSUBSCRIBE"), "its own message is missing");
}
