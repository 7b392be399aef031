//! Requests whose keys are on several masters, through a proxy with no flags.

use super::rig::Proxy;
use crate::fixture::Fixture;
use scatterback::local::Settings;
use std::time::UNIX_EPOCH;

/// Also returns what puts two masters' hash tags in place of `@` and `%`.
pub fn start() -> (Fixture, Proxy, impl Fn(&str) -> String) {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let [one, other] = ["node-1", "node-2"].map(|it| format!("{{{}}}", fixture.key_on(it).0));
    (fixture, proxy, move |it: &str| {
        it.replace('@', &one).replace('%', &other)
    })
}

#[test]
fn commands_transactions_and_scripts_span_masters() {
    let (_fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    for (commands, end) in [
        ("MSET @a 1 %a 2;MGET %a @a @none", "+OK *3 2 1 $-1"),
        ("MSETNX @n 1 %a 3;MGET @n %a", ":0 *2 $-1 2"),
        (
            "COPY @a %b;RENAME %b @b;EXISTS @b %b;RENAMENX @b %a",
            ":1 +OK :1 :0",
        ),
        (
            "HSET @h f v;RENAME @h %h;HGET %h f;DEL @h %h @b",
            ":1 +OK v :2",
        ),
        (
            "RPUSH @l x y;LMOVE @l %l LEFT LEFT;BRPOPLPUSH @l %l 1;LRANGE %l 0 -1",
            ":2 x y *2 y x",
        ),
        (
            "SADD @s 1 2;SADD %s 2 3;SMOVE @s %s 1;SINTER @s %s",
            ":1 *1 2",
        ),
        (
            "SUNIONSTORE @u @s %s;ZUNIONSTORE %z 2 @u %s;ZSCORE %z 3",
            ":3 :3 2",
        ),
        ("MULTI;INCR @a;PING;MGET @a %a;EXEC", "*3 :2 +PONG *2 2 2"),
        (
            "MULTI;INCR @a;INCR %a;NOSUCH;EXEC;GET @a",
            "previous errors. 2",
        ),
        (
            "EVAL \"redis.call('incr', KEYS[1]) return redis.call('decr', KEYS[2])\" 2 @a %a;GET @a",
            ":1 3",
        ),
        (
            "SET %a 7;MGET @a %a;SET %a 8;MSET @a 9 %a 9;GET %a",
            "+OK *2 3 7 +OK +OK 9",
        ),
        (
            "EVAL \"redis.call('incr', KEYS[1]) return redis.call('incr', ARGV[1])\" 1 @a %a",
            ":10",
        ),
        (
            "EVAL \"redis.call('incr', KEYS[1]) return redis.call('incr', ARGV[1])\" 1 @a %a;MGET @a %a",
            ":11 *2 11 11",
        ),
        (
            "EVAL_RO \"return redis.pcall('mget', ARGV[1], ARGV[2])\" 0 @a %a",
            "*2 11 11",
        ),
        (
            "MULTI;INCR @a;EVAL \"return redis.call('incr', ARGV[1])\" 0 %a;EXEC",
            "*2 :12 :12",
        ),
        ("BZPOPMAX @none %z 1", " 3 2"),
        (
            "BLMPOP 0.01 2 @none %none LEFT;XREAD BLOCK 10 STREAMS @x %x $ $",
            "*-1 *-1",
        ),
    ] {
        let replies = line.ask(&spread(commands));
        assert!(replies.ends_with(end), "{commands} got {replies}");
    }
}

#[test]
fn a_change_of_any_watched_key_stops_a_transaction() {
    let (_fixture, proxy, spread) = start();
    let (mut line, mut other) = (proxy.connect(), proxy.connect());
    for watch in ["WATCH @a %a", "WATCH %a;WATCH @b;WATCH @a"] {
        for transaction in ["INCR @n;INCR %n", "INCR @n", "INCR elsewhere", "PING"] {
            for (changed, is_stopped) in [("@a", true), ("%a", true), ("%b", false)] {
                line.ask(&spread(watch));
                other.ask(&spread(&format!("INCR {changed}")));
                let replies = line.ask(&spread(&format!("MULTI;{transaction};EXEC")));
                let is_right = replies.ends_with("*-1") == is_stopped && !replies.contains(" -");
                assert!(is_right, "{watch}, {changed}, {transaction} got {replies}");
            }
        }
    }
}

#[test]
fn a_clients_own_once_runs_a_trade_once_although_its_home_dies() {
    let (mut fixture, proxy, spread) = start();
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    let trade = spread(&format!(
        "MULTI;DECR @a;INCR %a;ONCE me 1 0 {now_ms} EXEC;MGET @a %a"
    ));
    assert!(proxy.connect().ask(&trade).ends_with("*2 :-1 :1 *2 -1 1"));
    fixture.cluster.kill(&["node-1"]).unwrap();
    assert!(proxy.connect().ask(&trade).ends_with("*2 :-1 :1 *2 -1 1"));
}

#[test]
fn the_messages_of_a_trade_come_in_order_and_after_its_writes() {
    let (_fixture, proxy, spread) = start();
    let [mut line, mut reader, mut listener] = [(); 3].map(|()| proxy.connect());
    listener.ask(&spread("SUBSCRIBE news;SSUBSCRIBE @news;SSUBSCRIBE %news"));
    let script = "EVAL \"return redis.call('pub' .. 'lish', 'news', ARGV[1])\" 1";
    let cases = [
        format!("PUBLISH news 1;{script} %a 2"),
        format!("{script} @a 1;{script} %a 2"),
        format!("{script} %a 1;PUBLISH news 2"),
        "SPUBLISH %news 1;SPUBLISH %news 2".into(),
        "SPUBLISH %news 1;SPUBLISH %news 2;SPUBLISH @other 3".into(),
    ];
    for (count, messages) in (1..).zip(cases) {
        let commands = spread(&format!("WATCH @a;MULTI;INCR @a;{messages};INCR %a;EXEC"));
        line.send(&commands);
        assert!(listener.read(1).ends_with("news 1"), "{messages}");
        let values = reader.ask(&spread("GET @a;GET %a"));
        assert_eq!(values, format!("{count} {count}"));
        assert!(listener.read(1).ends_with("news 2"), "{messages}");
        assert!(!line.read(commands.split(';').count()).contains('-'));
    }
}

#[test]
fn a_read_across_masters_shows_one_instant_although_its_keys_keep_changing() {
    let (_fixture, proxy, spread) = start();
    let (mut writer, mut reader) = (proxy.connect(), proxy.connect());
    // The master of `@` has much to read before it comes to `@a`.
    let filler = String::from_iter((0..2000).map(|it| format!("@{it} ")));
    let read = spread(&format!("MGET {filler}@a %a"));
    writer.ask(&spread("MSET @a 0 %a 0"));
    let steps = ["INCR %a", "INCR @a", "MULTI;INCR @a;INCR %a;EXEC"].map(&spread);
    let writing = std::thread::spawn(move || {
        (steps.iter().cycle().take(900)).for_each(|it| drop(writer.ask(it)))
    });
    while !writing.is_finished() {
        let reply = reader.ask(&read);
        let mut counts = reply.rsplit(' ').map(|it| it.parse::<i64>().unwrap());
        let lead = counts.next().unwrap() - counts.next().unwrap();
        assert!(lead == 0 || lead == 1, "one key is {lead} ahead");
    }
}

#[test]
fn a_transaction_across_slots_may_have_more_words_than_one_request() {
    let (_fixture, proxy, spread) = start();
    let items = " x".repeat(10_000);
    let pushes = format!("RPUSH @l{items};RPUSH %l{items};").repeat(8);
    let replies = proxy.connect().ask(&spread(&format!("MULTI;{pushes}EXEC")));
    assert!(replies.ends_with(":80000 :80000"), "{replies}");
}

#[test]
fn waiters_across_slots_cost_nothing_while_idle_and_are_woken_although_their_master_dies() {
    let (mut fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    line.ask(&spread(
        "XGROUP CREATE @g g 0 MKSTREAM;XGROUP CREATE %g g 0 MKSTREAM",
    ));
    let waits = [
        ("XREAD BLOCK 0 STREAMS @x %x $ $", "XADD %x * f found", 1),
        (
            "XREADGROUP GROUP g c COUNT 1 BLOCK 0 STREAMS @g %g > >",
            "XADD %g * f found",
            8,
        ),
        ("BZPOPMIN @z %z 0", "ZADD %z 1 found#", 8),
        ("BLMPOP 0 2 @l %l LEFT", "RPUSH %l found", 8),
    ];
    let requests = |fixture: &Fixture| {
        let info: String = fixture
            .ask("node-1", redis::cmd("INFO").arg("commandstats"))
            .unwrap();
        let is_trade =
            |it: &&str| it.starts_with("cmdstat_across") || it.starts_with("cmdstat_once");
        Some(String::from_iter(info.lines().filter(is_trade)))
            .filter(|it| !it.is_empty())
            .expect(&info)
    };
    for is_killed in [false, true] {
        let mut waiters = Vec::from_iter(waits.iter().flat_map(|it| [it.0; 8]).map(|wait| {
            let mut waiter = proxy.connect();
            waiter.send(&spread(wait));
            waiter
        }));
        proxy.await_figure("blocked_clients", 32);
        crate::harness::eventually("no trade is run for half a second", || {
            let before = requests(&fixture);
            std::thread::sleep(std::time::Duration::from_millis(500));
            (requests(&fixture) == before)
                .then_some(())
                .ok_or("it polls")
        });
        if is_killed {
            fixture.cluster.kill(&["node-2"]).unwrap();
        }
        for (_, fill, count) in waits {
            let all =
                String::from_iter((0..count).map(|it| fill.replace('#', &it.to_string()) + ";"));
            line.ask(&spread(&format!("MULTI;{all}EXEC")));
        }
        waiters
            .iter_mut()
            .for_each(|it| assert!(it.read(1).contains("found")));
    }
}

#[test]
fn a_waiter_across_slots_waits_on_while_one_of_its_keys_has_another_type() {
    let (_fixture, proxy, spread) = start();
    let [mut waiter, mut line] = [(); 2].map(|()| proxy.connect());
    for (wait, fill) in [
        ("BZPOPMIN @a %b 0", "ZADD %b 1 found"),
        ("BLMPOP 0 2 @a %b LEFT", "RPUSH %b found"),
        ("BLPOP @a %b 0", "RPUSH %b found"),
        ("XREAD BLOCK 0 STREAMS @a %b 0 0", "XADD %b 1 f found"),
    ] {
        waiter.send(&spread(wait));
        crate::harness::eventually("it waits", || {
            let blocked = proxy.figure("blocked_clients");
            (blocked > 0).then_some(()).ok_or(blocked.to_string())
        });
        line.ask(&spread("SET @a string"));
        std::thread::sleep(std::time::Duration::from_millis(200));
        line.ask(&spread(fill));
        let reply = waiter.read(1);
        assert!(reply.contains("found"), "{wait}: {reply}");
        assert!(waiter.ask(&spread(wait)).starts_with("-WRONGTYPE"));
        line.ask(&spread("DEL @a %b"));
    }
}
