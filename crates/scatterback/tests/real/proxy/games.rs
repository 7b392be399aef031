//! Blocking pops, scripts, messages and renames through the proxy, while masters die.

use super::rig::Proxy;
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use std::time::Duration;

#[test]
fn blocked_clients_outlast_the_timeout_and_their_master() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let mut proxy = Proxy::start(&fixture, "--timeout 4s");
    let (mut line, (tag, _)) = (proxy.connect(), fixture.key_on("node-1"));
    let (list, stream) = (format!("{{{tag}}}list"), format!("{{{tag}}}stream"));
    assert_eq!(
        line.ask(&format!("BLPOP {list} 0.01;XADD {stream} 1-1 n 1")),
        "*-1 1-1"
    );
    assert!(line.ask(&format!("BLPOP {list} -1")).contains("negative"));

    let [mut popper, mut reader, mut quitter] = [(); 3].map(|()| proxy.connect());
    quitter.send(&format!("BLPOP {list} 0"));
    popper.send(&format!("BLPOP {list} 0;PING"));
    reader.send(&format!("XREAD BLOCK 0 STREAMS {stream} $"));
    proxy.await_figure("blocked_clients", 3);
    drop(quitter);
    proxy.await_figure("blocked_clients", 2);
    std::thread::sleep(Duration::from_secs(5));

    fixture.cluster.kill(&["node-1"]).unwrap();
    assert_eq!(
        line.ask(&format!("XADD {stream} 2-1 n 2;RPUSH {list} a b")),
        "2-1 :2"
    );
    assert_eq!(popper.read(2), format!("*2 {list} a +PONG"));
    assert_eq!(reader.read(1), format!("*1 *2 {stream} *1 *2 2-1 *2 n 2"));
    assert_eq!(line.ask(&format!("LRANGE {list} 0 -1")), "*1 b");

    popper.send("BLPOP empty 0");
    proxy.await_figure("blocked_clients", 1);
    proxy.ask_to_stop();
    assert_eq!(popper.await_close(), 0);
    assert!(proxy.process.wait().unwrap().success());
}

#[test]
fn a_pop_waits_for_lists_in_several_slots_and_takes_one_element() {
    pop_from_several_slots("", "$-1");
}

#[test]
fn so_it_does_if_other_writes_across_slots_are_refused() {
    pop_from_several_slots("--split-writes=off", "--split-writes");
}

fn pop_from_several_slots(flags: &str, reply_to_move: &str) {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, flags);
    let [high, low] = ["node-1", "node-2"].map(|it| format!("{{{}}}jobs", fixture.key_on(it).0));
    let (mut line, pop) = (proxy.connect(), format!("BRPOP {high} {low}"));
    assert_eq!(line.ask(&format!("{pop} 0.01")), "*-1");
    assert!(line.ask(&format!("{pop} -1")).contains("negative"));
    assert!(
        line.ask(&format!("LMOVE {high} {low} LEFT LEFT"))
            .contains(reply_to_move)
    );
    assert_eq!(
        line.ask(&format!(
            "RPUSH {low} a b;RPUSH {high} c;{pop} 1;{pop} 1;BLPOP {high} {low} 1"
        )),
        format!(":2 :1 *2 {high} c *2 {low} b *2 {low} a")
    );
    line.ask("SET text 1");
    assert!(
        line.ask(&format!("BLPOP {high} text 1"))
            .starts_with("-WRONGTYPE")
    );

    let [mut worker, mut quitter] = [(); 2].map(|()| proxy.connect());
    quitter.send(&format!("{pop} 0"));
    worker.send(&format!("{pop} 0"));
    proxy.await_figure("blocked_clients", 4);
    drop(quitter);
    proxy.await_figure("blocked_clients", 2);
    fixture.cluster.kill(&["node-2"]).unwrap();
    line.ask(&format!("RPUSH {low} d e f"));
    assert_eq!(worker.read(1), format!("*2 {low} f"));
    assert_eq!(line.ask(&format!("LRANGE {low} 0 -1")), "*2 d e");
}

#[test]
fn each_element_is_moved_across_slots_once_while_masters_die() {
    const JOBS: usize = 600;
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "--split-writes");
    let [jobs, taken] = ["node-1", "node-2"].map(|it| format!("{{{}}}list", fixture.key_on(it).0));
    let mut line = proxy.connect();
    line.ask(&format!("RPUSH {jobs} a b c;SET text 1"));
    assert!(
        line.ask(&format!("RPOPLPUSH {jobs} text"))
            .starts_with("-WRONGTYPE")
    );
    assert_eq!(
        line.ask(&format!(
            "RPOPLPUSH {jobs} {taken};LMOVE {jobs} {taken} LEFT RIGHT;BRPOPLPUSH {jobs} {taken} 1;\
             RPOPLPUSH {jobs} {taken};LPOP {taken} 9"
        )),
        "c a b $-1 *3 b c a"
    );

    let work = || {
        let (mut line, take) = (
            proxy.connect(),
            format!("BLMOVE {jobs} {taken} LEFT RIGHT 0"),
        );
        Vec::from_iter((0..JOBS / 3).map(|_| line.ask(&take)))
    };
    let mut received: Vec<_> = std::thread::scope(|scope| {
        let workers = [(); 3].map(|()| scope.spawn(work));
        for job in 0..JOBS {
            line.ask(&format!("RPUSH {jobs} {job:03}"));
            if job == JOBS / 3 || job == 2 * JOBS / 3 {
                let victim = format!("node-{}", job / (JOBS / 3));
                fixture.cluster.kill(&[victim]).unwrap();
            }
        }
        workers
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });
    received.sort();
    assert_eq!(
        received,
        Vec::from_iter((0..JOBS).map(|job| format!("{job:03}")))
    );
    assert_eq!(
        line.ask(&format!("SORT {taken};KEYS *-moving-*")),
        format!("*{JOBS} {} *0", received.join(" "))
    );
}

#[test]
fn a_client_may_do_without_replies() {
    let fixture = Fixture::start(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let mut line = proxy.connect();
    line.send("CLIENT REPLY OFF;INCR a;NONSENSE;CLIENT REPLY SKIP;INCR b;INCR a;CLIENT REPLY ON");
    line.send("CLIENT REPLY SKIP;INCR b;MGET a b");
    assert_eq!(line.read(2), "+OK *2 2 2");
}

#[test]
fn a_recovery_causes_no_noscript() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let first = Proxy::start(&fixture, "");
    let second = Proxy::in_front_of(&fixture.cluster, fixture.home.ports.first + 10, "");
    let (mut line, (tag, _)) = (first.connect(), fixture.key_on("node-1"));
    let name = line.ask("SCRIPT LOAD \"return redis.call('INCR', KEYS[1])\"");
    let (run, mut other) = (format!("EVALSHA {name} 1 {{{tag}}}count"), second.connect());
    assert_eq!(
        other.ask(&format!("SCRIPT EXISTS {name} ffff;{run}")),
        "*2 :1 :0 :1"
    );

    fixture.cluster.kill(&["node-1"]).unwrap();
    assert_eq!(
        line.ask(&format!("MULTI;{run};EXEC;{run}")),
        "+OK +QUEUED *1 :2 :3"
    );
    assert_eq!(other.ask(&run), ":4");
    // A script need not declare its key.
    let undeclared = format!("EVAL \"return redis.call('INCR', '{{{tag}}}count')\" 0");
    assert_eq!(
        line.ask(&format!("{undeclared};MULTI;{undeclared};EXEC")),
        ":5 +OK +QUEUED *1 :6"
    );
    assert!(
        line.ask(&format!("SCRIPT FLUSH;{run}"))
            .starts_with("+OK -NOSCRIPT")
    );
}

/// Socket.IO waits for as many answers as `NUMSUB` says.
#[test]
fn every_subscriber_behind_every_proxy_is_counted_once() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let ports = [fixture.home.ports.first - 1, fixture.home.ports.first + 10];
    let proxies = ports.map(|port| Proxy::in_front_of(&fixture.cluster, port, ""));
    let subscribe = |at: usize| {
        let mut line = proxies[at % 2].connect();
        line.ask("SUBSCRIBE news;PSUBSCRIBE n*;SSUBSCRIBE news");
        line
    };
    let mut subscribers = Vec::from_iter((0..13).map(subscribe));
    let expect = |count: usize| {
        for mut line in proxies.iter().map(Proxy::connect) {
            let counts = "PUBSUB NUMSUB news;PUBSUB SHARDNUMSUB news;PUBSUB NUMPAT;PUBSUB CHANNELS";
            assert_eq!(
                line.ask(counts),
                format!("*2 news :{count} *2 news :13 :1 *1 news")
            );
            let replies =
                line.ask("PUBLISH news 1;MULTI;SET a 1;PUBLISH no 2;SPUBLISH news 3;EXEC");
            assert_eq!(
                replies,
                format!(":{} +OK +QUEUED +QUEUED +QUEUED *3 +OK :13 :13", count + 13)
            );
            let script =
                "return {redis.call('PUBLISH','news',4),redis.call('PUBSUB','NUMSUB','news')[2]}";
            for keys in ["0", "1 a", "1 b", "1 c", "3 a b c"] {
                let reply = line.ask(&format!("EVAL \"{script}\" {keys}"));
                assert_eq!(reply, format!("*2 :{} :{count}", count + 13), "{keys}");
            }
            let (name, now) = (fastrand::u64(..), std::time::UNIX_EPOCH.elapsed().unwrap());
            let once = format!("ONCE {name} 1 0 {} EXEC", now.as_millis());
            for _ in 0..2 {
                let replies = line.ask(&format!("MULTI;SET b 1;PUBLISH news 5;{once}"));
                assert!(
                    replies.ends_with(&format!("+OK :{}", count + 13)),
                    "{replies}"
                );
            }
        }
    };
    subscribers[0].ask("UNSUBSCRIBE");
    expect(12);
    proxies[1].connect().ask("SUBSCRIBE news;RESET");
    expect(12);
}

#[test]
fn subscribers_stay_when_their_node_dies_and_are_counted_once() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut line, (name, _)) = (proxy.connect(), fixture.key_on("node-1"));
    let await_subscribers = |count| {
        eventually("the nodes have so many subscriptions", || {
            let counts = proxy.connect().ask(&format!(
                "PUBSUB NUMSUB {name};PUBSUB SHARDNUMSUB {name};PUBSUB NUMPAT"
            ));
            let expected = format!("*2 {name} :{count} *2 {name} :{count} :{count}");
            if counts == expected {
                Ok(())
            } else {
                Err(counts)
            }
        })
    };
    let [mut plain, mut sharded, mut by_pattern] = [(); 3].map(|()| proxy.connect());
    let mut subscribe_and_hear = |text: &str| {
        assert_eq!(
            plain.ask(&format!("SUBSCRIBE {name};PING")),
            format!("*3 subscribe {name} :1 *2 pong ")
        );
        assert!(plain.ask("GET a").starts_with("-ERR Can't execute 'get'"));
        assert!(
            sharded
                .ask(&format!("HELLO 3;SSUBSCRIBE {name};GET a"))
                .ends_with(&format!(">3 ssubscribe {name} :1 _"))
        );
        by_pattern.ask(&format!("PSUBSCRIBE {{{name}}}*"));
        line.ask(&format!("SUBSCRIBE {name};RESET"));
        assert_eq!(
            line.ask(&format!("PUBSUB NUMSUB {name};PUBSUB CHANNELS")),
            format!("*2 {name} :1 *1 {name}")
        );
        await_subscribers(1);
        let replies = line.ask(&format!(
            "PUBLISH {name} {text};SPUBLISH {name} {text};PUBLISH {{{name}}}2 {text}"
        ));
        assert_eq!(replies, ":1 :1 :1");
        assert_eq!(plain.read(1), format!("*3 message {name} {text}"));
        assert_eq!(sharded.read(1), format!(">3 smessage {name} {text}"));
        assert_eq!(
            by_pattern.read(1),
            format!("*4 pmessage {{{name}}}* {{{name}}}2 {text}")
        );
    };
    subscribe_and_hear("before");
    fixture.cluster.kill(&["node-1"]).unwrap();
    subscribe_and_hear("after");
    assert_eq!(
        plain.ask("UNSUBSCRIBE;PING"),
        format!("*3 unsubscribe {name} :0 +PONG")
    );
    drop((sharded, by_pattern));
    await_subscribers(0);
}

#[test]
fn the_scripts_of_a_split_transaction_publish_once_and_in_order_after_all_its_writes() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "--split-writes");
    let [a, b] = ["node-1", "node-2"].map(|it| format!("{{{}}}count", fixture.key_on(it).0));
    let (mut line, mut subscriber, mut reader) =
        (proxy.connect(), proxy.connect(), proxy.connect());
    subscriber.ask("SUBSCRIBE news");
    let script = "EVAL \"redis.call('pub' .. 'lish', 'news', ARGV[1]) return redis.call('INCR', KEYS[1])\" 1";
    for round in 1..=20 {
        let watch = if round % 2 == 0 {
            format!("WATCH {a}")
        } else {
            "PING".into()
        };
        line.send(&format!(
            "{watch};MULTI;PUBLISH news 1;{script} {a} 2;{script} {b} 3;PUBLISH news 4;GET {a};\
             {script} {a} 5;PUBLISH news 6;EXEC"
        ));
        assert_eq!(subscriber.read(1), "*3 message news 1");
        let (odd, even) = (2 * round - 1, 2 * round);
        assert_eq!(
            reader.ask(&format!("MGET {a} {b}")),
            format!("*2 {even} {round}")
        );
        for number in 2..=6 {
            assert_eq!(subscriber.read(1), format!("*3 message news {number}"));
        }
        line.read(9);
        let replies = line.read(1);
        let replies = Vec::from_iter(replies.split(' '));
        let expected = format!("*7 :{odd} :{round} {odd} :{even}");
        assert_eq!([0, 2, 3, 5, 6].map(|at| replies[at]).join(" "), expected);
    }

    // So do the scripts of a pipeline.
    let pipeline = (0..100).map(|it| format!("{script} count{it} {it}"));
    let replies = line.ask(&Vec::from_iter(pipeline).join(";"));
    assert_eq!(replies, [":1"; 100].join(" "));
    for number in 0..100 {
        assert_eq!(subscriber.read(1), format!("*3 message news {number}"));
    }
}

#[test]
fn a_rename_across_slots_loses_no_write() {
    let fixture = Fixture::start(Settings {
        nodes: 4,
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "--split-writes");
    let mut line = proxy.connect();
    line.ask("ZADD a 1 ada 2 bob;PEXPIREAT a 9000000000000;SET b taken");
    assert_eq!(
        line.ask("RENAMENX a b;RENAME a b;RENAME a b;RENAMENX b c"),
        ":0 +OK -ERR no such key :1"
    );
    assert_eq!(
        line.ask("ZRANGE c 0 -1;PEXPIRETIME c;EXISTS a b"),
        "*2 ada bob :9000000000000 :0"
    );

    const PUSHES: usize = 300;
    let mut taken = 0;
    std::thread::scope(|scope| {
        let pusher = scope.spawn(|| {
            let mut line = proxy.connect();
            (0..PUSHES).for_each(|_| assert!(line.ask("RPUSH inbox x").starts_with(':')));
        });
        loop {
            let was_last = pusher.is_finished();
            let replies = line.ask("RENAME inbox work;LLEN work;DEL work");
            taken += replies
                .rsplit(" :")
                .nth(1)
                .unwrap()
                .parse::<usize>()
                .unwrap();
            if was_last {
                break;
            }
        }
    });
    assert_eq!(taken, PUSHES);
}

#[test]
fn a_waiter_that_has_closed_at_a_paused_proxy_takes_no_job() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut worker, jobs) = (
        proxy.connect(),
        format!("{{{}}}jobs", fixture.key_on("node-1").0),
    );
    worker.send(&format!("BLPOP {jobs} 0"));
    eventually("the worker waits at the node", || {
        let info: String = fixture.ask("node-1", &redis::cmd("INFO")).unwrap();
        info.contains("blocked_clients:1").then_some(()).ok_or(info)
    });
    scatterback::local::pause_child(rustix::process::Pid::from_child(&proxy.process)).unwrap();
    drop(worker);
    std::thread::sleep(std::time::Duration::from_millis(300));
    let ask = |command| fixture.ask::<i64>("node-1", &command).unwrap();
    ask(redis::Cmd::rpush(&jobs, "job"));
    let left = ask(redis::Cmd::llen(&jobs));
    drop((proxy, fixture));
    assert_eq!(left, 1, "the job is lost");
}
