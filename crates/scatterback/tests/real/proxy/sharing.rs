//! Two games on one cluster.

use super::rig::Proxy;
use super::trades::start;

#[test]
fn a_user_with_few_commands_is_the_same_at_every_proxy_and_outlives_a_master() {
    let (mut fixture, proxy, spread) = start();
    let other = Proxy::in_front_of(&fixture.cluster, fixture.home.ports.first + 10, "");
    let (mut admin, mut game) = (proxy.connect(), other.connect());
    let rules = "on >old ~*}chess* +incr +mget +rename +rpush +blpop +eval";
    assert_eq!(admin.ask(&format!("ACL SETUSER chess {rules}")), "+OK");
    assert_eq!(game.ask("AUTH chess old"), "+OK");
    let mut expect = |commands: &str, start: &str| {
        let replies = game.ask(&spread(commands));
        assert!(replies.starts_with(start), "{commands} got {replies}");
    };
    expect(
        "INCR @chess;INCR @chess;INCR @chess;RENAME @chess %chess",
        ":1 :2 :3 +OK",
    );
    expect(
        "MGET @chess %chess;RPUSH %chess2 x;BLPOP @chess2 %chess2 0",
        "*2 $-1 3 :1 *2",
    );
    expect("RENAME %chess @go", "-NOPERM");
    expect(
        "EVAL \"return redis.call('INCR', '@go')\" 1 %chess",
        "-NOPERM",
    );
    expect("PING", "-NOPERM");
    assert_eq!(admin.ask("ACL SETUSER chess +ping >new"), "+OK");
    expect("PING", "+PONG");
    assert!(admin.ask("ACL LOG").contains("context lua"));

    // The connection that has the old password goes on, although it needs new links.
    assert_eq!(other.connect().ask("AUTH chess new"), "+OK");
    assert_eq!(admin.ask("ACL SETUSER chess <old"), "+OK");
    fixture.cluster.kill(&["node-1"]).unwrap();
    expect("INCR @chess", ":1");
    assert!(
        other
            .connect()
            .ask("AUTH chess old")
            .starts_with("-WRONGPASS")
    );
    assert_eq!(admin.ask("ACL DELUSER chess"), ":1");
    game.await_close();

    // These proxies have no login of their own.
    assert_eq!(admin.ask("ACL SETUSER default >secret"), "+OK");
    let replies = proxy
        .connect()
        .ask(&spread("PING;AUTH guess;AUTH secret;GET @chess"));
    assert!(
        replies.starts_with("-NOAUTH") && replies.contains("-WRONGPASS"),
        "{replies}"
    );
    assert!(replies.ends_with("+OK 1"), "{replies}");
}

#[test]
fn a_pipeline_into_a_full_cache_gets_no_error_and_a_trade_into_a_full_prefix_has_no_effect() {
    let (_fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    assert_eq!(
        line.ask(&spread("QUOTA SET c: 100kB EVICT;QUOTA SET %g: 10B")),
        "+OK +OK"
    );
    let writes = Vec::from_iter((0..5000).map(|it| format!("SET c:{it} {it:0200}")));
    assert!(!line.ask(&writes.join(";")).contains('-'));
    crate::harness::eventually("most keys are evicted", || {
        let count: usize = line.ask("DBSIZE")[1..].parse().unwrap();
        (300..430)
            .contains(&(count - super::KEYS))
            .then_some(())
            .ok_or(count)
    });
    let replies = line.ask(&spread("SET @a 1;RENAME @a %g:a;GET @a"));
    assert!(
        replies.starts_with("+OK -OOM") && replies.ends_with("quota 1"),
        "{replies}"
    );
    assert_eq!(line.ask(&spread("QUOTA DEL %g:;RENAME @a %g:a")), ":1 +OK");
    for mistake in [
        "QUOTA SET c:* 1GB",
        "QUOTA SET c: much",
        "QUOTA SET c:k 1GB;QUOTA DEL c:k",
    ] {
        assert!(line.ask(mistake).contains("-ERR"), "{mistake}");
    }
}
