//! What a trade leaves behind, and what it shows, while its node is short of something.

use crate::rig::Rig;
use crate::trades::{ask, lend};
use fastrand::Rng;
use scatterback_commands::{Access, Writes};
use scatterback_log::{Kind, SlotState};
use scatterback_protocol::{Seq, Slot, SlotRange};

/// Its home is the slot of `t`.
const ACROSS: &str = "ACROSS 15891";

fn only(key: &[u8]) -> SlotRange {
    let (first, last) = (Slot::of(key), Slot::of(key));
    SlotRange { first, last }
}

pub fn maintain(rig: &mut Rig) {
    for _ in 0..1000 {
        rig.host.log.maintain(rig.clock.wall_ms, true);
        rig.wait_ms(1);
        rig.save();
    }
}

#[test]
fn a_promise_whose_verdict_is_lost_is_given_up_only_once_all_its_intents_are_back() {
    let rig = &mut Rig::new();
    let pairs = |value: &str| String::from_iter((0..100).map(|it| format!(" {{a}}{it} {value}")));
    ask(rig, 0, &format!("MSET{}", pairs("old")));
    let start = rig.saved.len();
    let request = format!("{ACROSS} CALL MSET t 1{}", pairs(&"n".repeat(600)));
    rig.send_bytes(0, &crate::rig::encode(&Vec::from_iter(request.split(' '))));
    assert!(rig.save_one_record());
    let middle = rig.saved.len();
    assert!(rig.save_one_record());

    let heir = &mut Rig::new();
    heir.recover();
    (heir.host.map.as_mut().unwrap().losses).add(0, &[only(b"t")]);
    heir.host.log.set_state(only(b"a"), SlotState::Replaying);
    heir.host.access = Access::Restoring {
        final_above: Seq(0),
        progress: 0,
        blocked: None,
    };
    let replay = |heir: &mut Rig, part: &[u8]| heir.host.log.replay(part, usize::MAX).unwrap();
    replay(heir, &rig.saved[middle..]);
    assert_eq!(heir.count(Kind::Promise), 1);
    heir.wait_ms(10);
    heir.host.log.set_state(only(b"t"), SlotState::Replaying);
    let verdict = heir.host.fetches.pop_first().unwrap();
    heir.host.log.settle(Slot::of(b"t"), &verdict, None);
    heir.wait_ms(100);
    replay(heir, &rig.saved[start..middle]);
    heir.host.log.set_state(SlotRange::ALL, SlotState::Owned);
    heir.host.access = Access::Open;
    maintain(heir);
    for key in ["{a}99", "{a}0"] {
        let reply = heir.ask(&format!("GET {key}"));
        assert!(reply.starts_with("-TORN"), "{key}: {reply}");
    }
}

#[test]
fn a_reader_goes_on_as_soon_as_a_loan_has_run_out() {
    let rig = &mut Rig::new();
    lend(rig, b"a", 40);
    rig.send(0, "GET a");
    rig.wait_ms(39);
    assert_eq!(rig.read(0), "");
    rig.wait_ms(2);
    assert_eq!(rig.read(0), "$-1");
}

#[test]
fn a_glance_shows_that_a_hash_has_ended_with_its_last_field_although_nothing_is_written() {
    let rig = &mut Rig::new();
    rig.ask("HSETEX a PX 10 FIELDS 1 f v");
    rig.host.writes = Writes::Refused("too few machines");
    rig.host.map.as_mut().unwrap().expiry_watermark_ms = u64::MAX;
    for (exists, has_changed) in [(1, false), (0, true)] {
        let reply = rig.ask("ACROSS 0 GLANCE EXISTS a");
        let numbers = Vec::from_iter(reply.split(" :").flat_map(str::parse::<u64>));
        assert_eq!((numbers[0], numbers[3] > numbers[4]), (exists, has_changed));
        rig.wait_ms(20);
    }
}

/// The `SORT` also runs while the command before it lacks pages, and has left the hash half changed.
#[test]
fn a_sort_across_slots_sees_all_of_an_earlier_change_to_a_hash_that_it_does_not_name() {
    let (across, within, mut rng) = (&mut Rig::new(), &mut Rig::new(), Rng::with_seed(1));
    for rig in [&mut *across, &mut *within] {
        rig.ask("RPUSH {a}list hash");
    }
    for round in 0..150 {
        let (first, count) = (rng.usize(..1500), rng.usize(1..600));
        let (name, value) = match round % 3 {
            2 => ("HDEL", String::new()),
            _ => ("HSET", format!(" {round:0100}")),
        };
        let fields = String::from_iter((first..first + count).map(|it| format!(" {it}{value}")));
        let gets = (0..40).map(|_| format!(" GET {{a}}*->{}", rng.usize(..2000)));
        let [change, sort] = [
            format!("{name} {{a}}hash{fields}"),
            format!("SORT {{a}}list BY none{}", String::from_iter(gets)),
        ];
        let [one, two] = [&change, &sort].map(|it| format!("{} {it}", it.split(' ').count()));
        let expected = [change, sort].map(|it| ask(within, 0, &it)).join(" ");
        let found = ask(across, 0, &format!("{ACROSS} EXEC {one} {two}"));
        assert_eq!(found, format!("*2 {expected}"));
    }
}

fn fill_disks(rig: &mut Rig) {
    rig.host.writes = Writes::OnlyRemovals("the disks are full");
    rig.host.log.set_disks_full(true);
}

#[test]
fn on_full_disks_a_staged_removal_frees_what_it_has_removed() {
    let value = "v".repeat(1000);
    let each = |text: &str| {
        String::from_iter((0..4000).map(|it| text.replace('@', &format!("{it:0100}"))))
    };
    for (key, removal) in [("@", "ACROSS 0 CALL DEL"), ("{a}@", "DEL")] {
        let rig = &mut Rig::new();
        ask(rig, 0, "PING");
        rig.ask(&each(&format!("SET {key} {value};")));
        let before = rig.host.log.usage().live_bytes;
        fill_disks(rig);
        let removal = format!("{removal}{}", each(&format!(" {key}")));
        assert_eq!(ask(rig, 1, &removal), ":4000");
        maintain(rig);
        assert_eq!(rig.count(Kind::Intent), 0);
        assert!(rig.host.log.usage().live_bytes < before / 2);
    }
}

#[test]
fn on_full_disks_no_value_is_written_again_if_that_frees_next_to_nothing() {
    let rig = &mut Rig::new();
    let value = "v".repeat(10_000);
    rig.send(0, &format!("{ACROSS} CALL MSET t 1 a {value}"));
    assert!(rig.save_one_record());
    fill_disks(rig);
    let before = rig.saved.len();
    maintain(rig);
    assert!(rig.saved.len() < before + 1000);
    assert_eq!(rig.ask("STRLEN a"), "+OK :10000");
}

#[test]
fn a_read_across_slots_shows_an_expiry_by_the_watermark_while_writes_are_refused() {
    let rig = &mut Rig::new();
    rig.ask("SET a 1 PX 10;SET b 2");
    rig.send(1, "SET never-saved 1");
    rig.host.writes = Writes::Refused("too few machines");
    rig.wait_ms(20);
    for (client, reply) in [(2, "-TRYAGAIN"), (3, "*3 $-1 $1 2 $-1")] {
        rig.send(client, &format!("{ACROSS} CALL MGET a b t"));
        let found = rig.read(client);
        assert!(found.starts_with(reply), "{found}");
        rig.host.map.as_mut().unwrap().expiry_watermark_ms = rig.clock.wall_ms;
    }
}

#[test]
fn a_removal_that_has_used_up_the_last_room_on_the_disks_waits_for_the_cleaner() {
    let keys = Vec::from_iter((0..4000).map(|it| format!("{{b}}{it:0100}")));
    for command in [&format!("{ACROSS} CALL DEL"), "DEL"] {
        let rig = &mut Rig::new();
        ask(rig, 0, &format!("MSET b 1 {} 1", keys.join(" 1 ")));
        fill_disks(rig);
        let words = command.split(' ').chain(keys.iter().map(String::as_str));
        rig.send_bytes(0, &crate::rig::encode(&Vec::from_iter(words)));
        rig.host.writes = Writes::Refused("the disks are full");
        while rig.save_one_record() {
            rig.wait_ms(1000);
            fill_disks(rig);
            rig.serve();
            rig.host.writes = Writes::Refused("the disks are full");
        }
        assert_eq!(rig.read(0), ":4000");
        // One that comes only then is refused at once.
        assert!(rig.ask(&format!("{command} b")).starts_with("-TRYAGAIN"));
    }
}

/// Client 1 makes both keys new, and client 2 watches one of them.
fn begin_a_watched_trade() -> Rig {
    let mut rig = Rig::new();
    rig.ask("SET a old;SET b old");
    rig.send(2, "WATCH b");
    rig.send(1, "ACROSS 15495 CALL MSET a new b new");
    rig
}

/// A reader, the writer and the watcher must agree on the outcome.
fn expect_all_to_see(rig: &mut Rig, value: &str) {
    rig.send(0, "GET a;GET b;DBSIZE");
    rig.wait_ms(100);
    assert_eq!(rig.read(0), format!("$3 {value} $3 {value} :2"));
    assert_eq!(rig.read(1) == "+OK", value == "new");
    rig.send(2, "MULTI;GET b;EXEC");
    assert_eq!(rig.read(2).ends_with("*-1"), value == "new");
}

/// The trade's records are its promise, its verdict, and the promise's replacement.
#[test]
fn a_promised_key_can_be_read_while_writes_are_refused() {
    for (saved_records, value) in [(0, "old"), (1, "old"), (2, "new")] {
        let mut rig = begin_a_watched_trade();
        (0..saved_records).for_each(|_| assert!(rig.save_one_record()));
        rig.host.writes = scatterback_commands::Writes::Refused("too few machines");
        crate::dropped_writes::drop_unsaved(&mut rig);
        expect_all_to_see(&mut rig, value);
    }
}

#[test]
fn a_script_with_many_undeclared_keys_is_not_run_again_for_each() {
    let mut rig = Rig::new();
    for number in 1..=600 {
        rig.ask(&format!("SET job:{number} {}", number + 1));
    }
    // Each key names the next, so none can be guessed.
    let script =
        "local at = 1 while at <= 600 do at = 0 + redis.call('GETDEL', 'job:' .. at) end return at";
    let reply = rig.ask_patiently(&format!("ACROSS 0 CALL EVAL \"{script}\" 0"));
    assert_eq!((&*reply, &*rig.ask("DBSIZE")), (":601", ":0"));
    assert!(rig.clients.stats().job_counts.begun <= 3);
}

/// Its repeats keep their age, so they would go ahead of every read of its keys.
#[test]
fn a_trade_that_cannot_save_its_receipt_locks_nothing() {
    let mut rig = Rig::new();
    rig.host.writes = scatterback_commands::Writes::Refused("too few machines");
    let (sent_ms, before) = (rig.clock.wall_ms, rig.host.log.last_seq());
    let reply = rig.ask(&format!(
        "ONCE me 1 0 {sent_ms} ACROSS 15495 CALL MSET a 1 b 1"
    ));
    assert_eq!(reply, "-TRYAGAIN too few machines");
    // The attempt takes one number, and each loan would take more.
    assert_eq!(rig.host.log.last_seq(), before.next());
}

/// Returns the serving thread's work for a script that declares none of them, and how many jobs it took.
fn look_into_large_lists(count: usize) -> (u64, u64) {
    let (mut rig, items) = (Rig::new(), format!(" {}", "x".repeat(500)).repeat(10));
    (1..=count).for_each(|it| assert_eq!(rig.ask(&format!("RPUSH list:{it}{items}")), ":10"));
    let before = rig.clients.stats().work;
    let script =
        format!("for i = 1, {count} do redis.call('LINDEX', 'list:' .. i, 0) end return 1");
    assert_eq!(
        rig.ask_patiently(&format!("ACROSS 0 CALL EVAL \"{script}\" 0")),
        ":1"
    );
    let after = rig.clients.stats();
    (after.work - before, after.job_counts.begun)
}

#[test]
fn a_script_that_keeps_lacking_pages_does_not_take_a_job_for_each() {
    assert_eq!(look_into_large_lists(40).1, 1);
}

#[test]
fn a_script_does_not_run_again_for_each_large_collection_in_another_slot() {
    let [few, many] = [20, 80].map(|it| look_into_large_lists(it).0);
    assert!(many < 6 * few, "it ran again for each");
}

/// The trade's records are its promise, its verdict, and the promise's replacement. Writes are refused from the
/// second or the third on.
#[test]
fn a_promised_key_whose_outcome_is_final_can_be_read_while_writes_are_refused() {
    for value in ["old", "new"] {
        let mut rig = begin_a_watched_trade();
        assert!(value == "old" || rig.save_one_record());
        rig.host.writes = scatterback_commands::Writes::Refused("too few machines");
        assert!(rig.save_one_record());
        expect_all_to_see(&mut rig, value);
    }
}
