//! Trades that want the same keys go as one (rule: convoys-are-serial).

use crate::late;
use crate::rig::{Rig, START_MS, catching, encode};
use crate::trades::{ask, expect_no_leftovers, lend, random_command};
use fastrand::Rng;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::trade::Crowd;
use scatterback_protocol::{FeatureLevel, Slot};

/// The clients from this one on send the requests.
const FIRST: usize = 10;

/// They all arrive before the next turn. A `_` stands for a space within a word.
fn arrive(rig: &mut Rig, requests: &[impl AsRef<str>]) {
    rig.clients.note_poll(rig.clock.now);
    for (client, request) in (FIRST..).map(ClientId).zip(requests) {
        let words = request.as_ref().split(' ').map(|it| it.replace('_', " "));
        rig.clients.open(client);
        rig.clients.receive(client, &encode(&Vec::from_iter(words)));
    }
    rig.serve();
}

fn replies(rig: &mut Rig, count: usize) -> Vec<String> {
    rig.save();
    Vec::from_iter((FIRST..FIRST + count).map(|it| rig.read(it)))
}

/// Each is what follows `JOINING`.
pub fn ride(rig: &mut Rig, orders: &[impl AsRef<str>]) -> Vec<String> {
    let requests = orders
        .iter()
        .map(|it| format!("ACROSS 0 JOINING {}", it.as_ref()));
    arrive(rig, &Vec::from_iter(requests));
    replies(rig, orders.len())
}

fn once(client: &str, order: &str) -> String {
    format!("ONCE {client} 1 0 {START_MS} ACROSS 0 JOINING {order}")
}

fn convoys(rig: &Rig) -> u64 {
    rig.clients.stats().trade_counts.convoys
}

const PAY: &str = "EXEC 2 DECR a 2 INCR b";

#[test]
fn riders_answer_as_they_would_one_after_another_and_leave_nothing_behind() {
    for kind in 0..4 {
        let (across, within, rng) = (&mut Rig::new(), &mut Rig::new(), &mut Rng::with_seed(kind));
        for _ in 0..60 {
            let commands = Vec::from_iter((0..8).map(|_| random_command(rng, kind as usize, 150)));
            let numbered = |it: &String| {
                format!(
                    "EXEC 2 INCR turn {} {}",
                    it.split(' ').count(),
                    it.replace('@', "")
                )
            };
            let found = ride(across, &Vec::from_iter(commands.iter().map(numbered)));
            let mut found = Vec::from_iter(found.iter().zip(&commands).map(|(reply, command)| {
                let (turn, reply) = reply[4..].split_once(' ').expect(reply);
                (turn.parse::<u32>().unwrap(), reply, command)
            }));
            found.sort();
            for (_, reply, command) in found {
                let expected = ask(within, 0, &command.replace('@', "{t}"));
                assert!(reply == expected, "{command:.60}: {reply:.99}");
            }
        }
        let counts = across.clients.stats().trade_counts;
        assert!(
            counts.finished == 480 && (30..240).contains(&counts.convoys),
            "{counts:?}"
        );
        expect_no_leftovers(across);
    }
}

#[test]
fn each_rider_sees_the_earlier_ones_and_is_answered_only_when_all_are_saved() {
    catching(&[Mutant::RiderSeesNoEarlierWrite], |mut rig| {
        let rig = &mut rig;
        arrive(rig, &["x", "y"].map(|it| once(it, PAY)));
        while rig.clients.output(ClientId(FIRST)).is_empty() {
            assert_eq!(rig.read(FIRST + 1), "");
            assert!(rig.save_one_record());
        }
        let heir = &mut Rig::new();
        heir.saved.clone_from(&rig.saved);
        heir.recover();
        arrive(heir, &["x", "y"].map(|it| once(it, PAY)));
        for rig in [&mut *rig, heir] {
            assert_eq!(replies(rig, 2), ["*2 :-1 :1", "*2 :-2 :2"]);
            rig.wait_ms(50);
            assert_eq!(rig.ask("GET a;GET b"), "$2 -2 $1 2");
        }
        assert_eq!(convoys(rig), 1);
    });
}

#[test]
fn a_crowd_is_told_where_to_meet_or_else_gathers_at_its_own_home() {
    let rig = &mut Rig::new();
    let requests =
        |word| (0..40).map(move |it| format!("ACROSS 7 {word}EXEC 2 INCR a 2 INCR {it}"));
    arrive(rig, &Vec::from_iter(requests("ROAMING ")));
    let found = replies(rig, 40);
    let crowds = Vec::from_iter(found.iter().filter_map(|it| Crowd::named_in(&it[1..])));
    assert!(crowds.len() > 30 && crowds.iter().all(|it| it.home == Slot::of(b"a")));
    assert_eq!(rig.ask("INCRBY a 0"), format!(":{}", 40 - crowds.len()));

    arrive(rig, &Vec::from_iter(requests("")));
    assert!(replies(rig, 40).iter().all(|it| it.starts_with("*2 :")));
    assert!((1..4).contains(&convoys(rig)));

    let rig = &mut Rig::at_level(FeatureLevel::SHORT_PATHS);
    arrive(rig, &Vec::from_iter(requests("")));
    assert!(replies(rig, 40).iter().all(|it| it.starts_with("*2 :")));
    assert_eq!(convoys(rig), 0);
}

#[test]
fn a_duplicate_in_the_same_convoy_gets_its_originals_reply() {
    let rig = &mut Rig::new();
    arrive(rig, &["x", "x", "y"].map(|it| once(it, PAY)));
    assert_eq!(replies(rig, 3), ["*2 :-1 :1", "*2 :-1 :1", "*2 :-2 :2"]);
    assert_eq!(rig.ask("GET b"), "$1 2");
}

#[test]
fn a_rider_that_is_settled_or_reset_after_its_run_has_no_effect() {
    catching(&[Mutant::ConvoyIgnoresReceipt], |_| {
        for is_settled in [true, false] {
            let (rig, key) = (&mut Rig::new(), Slot::at(0).some_key());
            arrive(rig, &["x", "y"].map(|it| once(it, PAY)));
            match is_settled {
                true => rig.send(1, &format!("ONCE x 1 SETTLE {START_MS} EXISTS {key}")),
                false => rig.clients.close(ClientId(FIRST)),
            }
            assert_eq!(replies(rig, 2)[1], "*2 :-1 :1");
            assert_eq!(rig.ask("GET b"), "$1 1");
        }
    });
}

#[test]
fn a_riders_write_breaks_the_watch_of_a_later_one() {
    catching(&[Mutant::RiderBreaksNoWatch], |mut rig| {
        rig.ask("SET a 0");
        let token = ask(&mut rig, 1, "ACROSS 15495 WATCH a");
        let order = format!("WATCHED a {} {PAY}", token.split_once(' ').unwrap().1);
        assert_eq!(ride(&mut rig, &[&order, &order]), ["*2 :-1 :1", "*-1"]);
    });
}

#[test]
fn a_late_rider_drops_out_and_the_others_run() {
    catching(&[Mutant::RidersAreNeverLate], |_| {
        let rig = &mut late::rig();
        let mut old = START_MS.to_string().into_bytes();
        let stamp = scatterback_protocol::stamp::Stamp::fresh(rig.clock.now, 7 << 40);
        stamp.encode(|bytes| old.extend(bytes));
        rig.wait_ms(50);
        rig.ask("SET b new");
        rig.wait_ms(5);
        let words = "ONCE x 1 0 @ ACROSS 0 JOINING CALL MSET a old b old".split(' ');
        let words = words.map(|it| if it == "@" { &old } else { it.as_bytes() });
        (rig.clients).receive(ClientId(1), &encode(&Vec::from_iter(words)));
        assert_eq!(ride(rig, &["EXEC 2 INCR a 2 GET b"]), ["*2 :1 $3 new"]);
        assert!(rig.read(1).starts_with("-LATE"));
        assert_eq!(convoys(rig), 1);
    });
}

#[test]
fn those_that_are_unfit_go_alone_and_hold_up_no_other() {
    let rig = &mut Rig::new();
    rig.send(1, "SUBSCRIBE news");
    rig.discard_output(1);
    let orders = [
        "CALL EVAL for_i=1,3e6_do_end_return_redis.call('INCR','c') 2 a c",
        "EXEC 2 INCR d 3 PUBLISH news paid",
        "CALL SETRANGE e 999999999999 x",
        PAY,
    ];
    let mut found = ride(rig, &orders);
    assert_eq!((&*found[3], convoys(rig)), ("*2 :-1 :1", 1));
    rig.wait_ms(20);
    (found.iter_mut().zip(replies(rig, 4))).for_each(|(it, more)| *it += &more);
    assert_eq!(found[..2], [":1", "*2 :1 :1"]);
    assert!(found[2].starts_with("-ERR string exceeds"));
    assert_eq!(rig.read(1).matches("paid").count(), 1);
}

#[test]
fn a_rider_whose_key_stays_locked_holds_up_the_others_only_briefly() {
    let rig = &mut Rig::new();
    lend(rig, b"stuck", 60_000);
    assert_eq!(ride(rig, &["EXEC 2 INCR a 2 INCR stuck", PAY]), ["", ""]);
    rig.wait_ms(30);
    assert_eq!(replies(rig, 2), ["", "*2 :-1 :1"]);
    assert_eq!(rig.ask("GET a"), "$2 -1");
    rig.wait_ms(3000);
    assert!(rig.read(FIRST).starts_with("-TRYAGAIN"));
}

#[test]
fn a_blocked_client_gets_its_element_before_a_later_rider_removes_it() {
    let rig = &mut Rig::new();
    rig.send(1, "BLPOP q 0");
    assert_eq!(
        ride(rig, &["CALL RPUSH q job", "CALL DEL q a"]),
        [":1", ":0"]
    );
    assert_eq!(rig.read(1), "*2 $1 q $3 job");
}

#[test]
fn a_connection_ends_in_silence_if_the_log_dies_with_its_riders_verdict() {
    let rig = &mut Rig::new();
    let riders = Vec::from_iter((0..200).map(|it| once(&it.to_string(), PAY)));
    arrive(rig, &riders);
    while convoys(rig) == 0 {
        let appended = rig.host.log.take_appended(usize::MAX).map(|it| it.last_seq);
        appended.inspect(|&it| rig.host.log.mark_saved(it));
        rig.turn();
    }
    rig.clients.abandon_log();
    assert!((FIRST..FIRST + 200).all(|it| rig.clients.is_finished(ClientId(it))));
}

#[test]
fn scripts_that_find_their_pages_one_by_one_stay_together() {
    let rig = &mut Rig::new();
    let pairs = String::from_iter((0..3000).map(|it| format!(" {it} member:{it}")));
    (0..6).for_each(|key| _ = ask(rig, 0, &format!("ZADD {key}{pairs}")));
    let script = "for_i=1,6_do_redis.call('ZADD',KEYS[i],ARGV[1],ARGV[1])_end_return_1";
    let orders = (0..20).map(|it| format!("CALL EVAL {script} 6 0 1 2 3 4 5 {}", it * 150));
    assert_eq!(ride(rig, &Vec::from_iter(orders)), [":1"; 20]);
    let counts = rig.clients.stats().trade_counts;
    assert_eq!((counts.convoys, counts.repeated), (1, 0));
}

/// Each record is saved 40 ms after it was appended, and the clients come back one after another.
#[test]
fn convoys_stay_large_on_slow_disks() {
    let (rig, mut unsaved) = (&mut Rig::new(), std::collections::VecDeque::new());
    let mut idle = std::collections::VecDeque::from_iter(FIRST..FIRST + 100);
    idle.iter().for_each(|&it| rig.clients.open(ClientId(it)));
    ask(rig, 0, "SET b 0");
    rig.send(0, &format!("ACROSS 9 {PAY}"));
    for _ in 0..5000 {
        let request = format!("ACROSS 0 JOINING {PAY}");
        idle.pop_front().inspect(|&it| rig.send(it, &request));
        rig.wait_ms(1);
        unsaved.push_back(rig.host.log.take_appended(usize::MAX).map(|it| it.last_seq));
        if unsaved.len() > 40 {
            unsaved
                .pop_front()
                .flatten()
                .inspect(|&it| rig.host.log.mark_saved(it));
        }
        idle.extend((FIRST..FIRST + 100).filter(|&it| !rig.read(it).is_empty()));
    }
    let counts = rig.clients.stats().trade_counts;
    assert!(counts.finished > 1500 && counts.repeated < 20, "{counts:?}");
}

/// The work for each does not grow with the crowd.
#[test]
fn a_crowd_of_thousands_pays_into_one_key_in_a_few_convoys() {
    let rig = &mut Rig::new();
    let script = "redis.call('DECR',KEYS[1])_return_redis.call('INCR',KEYS[2])";
    let pay = |it: usize| {
        once(
            &it.to_string(),
            &format!("CALL EVAL {script} 2 own:{it} hot"),
        )
    };
    arrive(rig, &Vec::from_iter((0..3000).map(pay)));
    let found = replies(rig, 3000)
        .into_iter()
        .map(|it| it[1..].parse().unwrap());
    assert!(
        std::collections::BTreeSet::<u32>::from_iter(found)
            .into_iter()
            .eq(1..=3000)
    );
    assert!(convoys(rig) < 16 && rig.clients.stats().trade_counts.repeated == 0);
}
