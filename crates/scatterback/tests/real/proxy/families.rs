//! Consumer groups, HyperLogLogs, places, sorting and functions, across masters and across their deaths.

use super::trades::start;
use std::collections::BTreeSet;

#[test]
fn their_commands_span_masters() {
    let (_fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    for (commands, end) in [
        ("PFADD @u a b;PFADD %u b c;PFCOUNT @u %u", ":3"),
        ("PFMERGE %all @u %u;PFCOUNT %all", "+OK :3"),
        (
            "GEOADD @g 1 1 near 9 9 far;GEOSEARCHSTORE %g @g FROMLONLAT 1 1 BYRADIUS 9 km;ZRANGE %g 0 -1",
            ":1 *1 near",
        ),
        ("GEORADIUS @g 9 9 1 km STORE %g;ZRANGE %g 0 -1", ":1 *1 far"),
        (
            "XGROUP CREATE @s g 0 MKSTREAM;XGROUP CREATE %s g 0 MKSTREAM;XADD @s 1 f v;XADD %s 2 f w",
            "1-0 2-0",
        ),
        (
            "XREADGROUP GROUP g c STREAMS @s %s > >;XACK @s g 1;RENAME %s @t;XACK @t g 2",
            "f w :1 +OK :1",
        ),
        (
            "RPUSH ids 1 2 3;MSET w1 9 w2 7 w3 8;HSET h2 f two;SORT ids BY w* GET h*->f GET #",
            "*6 two 2 $-1 3 $-1 1",
        ),
        (
            "SET w1 0;SORT_RO ids BY w*;SORT ids BY w* DESC STORE %sorted;LINDEX %sorted 0",
            "*3 1 2 3 :3 3",
        ),
        ("MULTI;SET w3 -1;SORT ids BY w*;EXEC", "*2 +OK *3 3 1 2"),
        (
            "EVAL \"return redis.call('SORT', KEYS[1], 'BY', 'w*')\" 1 ids",
            "*3 3 1 2",
        ),
        (
            "OBJECT ENCODING ids;OBJECT ENCODING w1;OBJECT REFCOUNT none",
            "listpack int $-1",
        ),
    ] {
        let replies = line.ask(&spread(commands));
        assert!(replies.ends_with(end), "{commands} got {replies}");
    }
    line.ask(&spread("XGROUP CREATE %s g 0 MKSTREAM"));
    line.send(&spread("XREADGROUP GROUP g c BLOCK 0 STREAMS @s %s > >"));
    proxy.await_figure("blocked_clients", 1);
    proxy.connect().ask(&spread("XADD %s 3 f x"));
    assert!(line.read(1).ends_with("3-0 *2 f x"));
}

#[test]
fn each_entry_reaches_one_waiting_consumer_although_its_master_dies() {
    const EACH: usize = 300;
    let (mut fixture, proxy, spread) = start();
    let mut producer = proxy.connect();
    producer.ask(&spread("XGROUP CREATE @s g 0 MKSTREAM"));
    let mut workers = [0, 1, 2].map(|_| proxy.connect());
    for (number, worker) in workers.iter_mut().enumerate() {
        let read = spread(&format!(
            "XREADGROUP GROUP g c{number} COUNT 1 BLOCK 0 STREAMS @s >"
        ));
        worker.send(&vec![read; EACH].join(";"));
    }
    proxy.await_figure("blocked_clients", 3);
    let adds = Vec::from_iter((1..=3 * EACH).map(|it| spread(&format!("XADD @s {it} f {it}"))));
    producer.send(&adds[..2 * EACH].join(";"));
    producer.read(EACH / 10);
    fixture.cluster.kill(&["node-1"]).unwrap();
    producer.send(&adds[2 * EACH..].join(";"));
    let mut delivered = BTreeSet::new();
    for worker in &mut workers {
        let last_word = |reply: String| {
            reply
                .rsplit(' ')
                .next()
                .unwrap()
                .parse::<usize>()
                .expect(&reply)
        };
        delivered.extend((0..EACH).map(|_| last_word(worker.read(1))));
    }
    assert_eq!(delivered.len(), 3 * EACH);
    let pending = proxy.connect().ask(&spread("XPENDING @s g"));
    assert!(pending.ends_with("c0 300 *2 c1 300 *2 c2 300"), "{pending}");
}

#[test]
fn a_function_spans_masters_and_outlives_one() {
    let (mut fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    for step in [1, 10] {
        let body = format!(
            "redis.call('DECRBY', keys[1], {step}) return redis.call('INCRBY', keys[2] or args[1], {step})"
        );
        let code = format!(
            "#!lua name=bank\\nredis.register_function('pay', function(keys, args) {body} end)"
        );
        assert_eq!(
            line.ask(&format!("FUNCTION LOAD REPLACE \"{code}\"")),
            "bank"
        );
    }
    assert_eq!(
        line.ask(&spread("FCALL pay 2 @a %a;FCALL pay 1 @a %a")),
        ":10 :20"
    );
    let watched = line.ask(&spread("WATCH @a;MULTI;FCALL pay 1 @a %a;EXEC"));
    assert!(watched.ends_with("*1 :30"), "{watched}");
    fixture.cluster.kill(&["node-1"]).unwrap();
    assert_eq!(line.ask(&spread("FCALL pay 2 @a %a;GET @a")), ":40 -40");
    assert_eq!(
        line.ask("FUNCTION DELETE bank;FCALL pay 0"),
        "+OK -ERR Function not found"
    );
}
