//! Users of `ACL SETUSER`, through two proxies and the Rust client, in a cluster that has a users file.

use crate::harness::eventually;
use crate::proxy::rig::{Line, Proxy};
use crate::secure::Secured;
use scatterback::local::{Credentials, Settings};
use scatterback_client::{Client, Command, Error, Login, Options};
use std::time::Duration;

const NO_KEY: &str = "-NOPERM No permissions to access a key";

struct Studio {
    proxies: [Proxy; 2],
    secured: Secured,
}

impl Studio {
    fn new() -> Studio {
        Studio::around(Secured::new(Settings {
            tls: false,
            ..Secured::settings()
        }))
    }

    fn around(secured: Secured) -> Studio {
        let (cluster, first) = (&secured.cluster, secured.cluster.client_addrs()[0].port());
        let password = Credentials(cluster.dir()).password_file("read-only");
        let flags = format!("--user read-only --password-file {}", password.display());
        let proxies = [first - 1, first + 17].map(|it| Proxy::in_front_of(cluster, it, &flags));
        Studio { proxies, secured }
    }

    fn of_file(&self, proxy: usize, user: &str) -> Line {
        let file = Credentials(self.secured.cluster.dir()).password_file(user);
        self.log_in(
            proxy,
            &format!("{user} {}", std::fs::read_to_string(file).unwrap().trim()),
        )
    }

    fn log_in(&self, proxy: usize, login: &str) -> Line {
        let mut line = self.proxies[proxy].connect();
        assert_eq!(line.ask(&format!("AUTH {login}")), "+OK");
        line
    }
}

#[test]
fn a_team_uses_every_kind_of_request_on_its_own_keys_and_none_on_others() {
    let studio = Studio::new();
    let mut admin = studio.of_file(0, "admin");
    let rules = "on >pw ~t:* &t:* +get +mget +set +mset +blpop +rpush +xread +eval +evalsha +script|load +scan +publish +@transaction";
    assert_eq!(
        admin.ask(&format!("ACL SETUSER team {rules};SET shop 1")),
        "+OK +OK"
    );
    let (mut team, mut waiter) = (studio.log_in(1, "team pw"), studio.log_in(1, "team pw"));
    let copy = "EVAL \"return redis.call('SET', KEYS[1], redis.call('GET', ARGV[1]))\" 1 t:c";
    for (commands, replies) in [
        (
            "SET t:a 1;SET t:a 2;SET t:a 3;MSET t:a 1 t:b 2;MGET t:a t:b",
            "+OK +OK +OK +OK *2 1 2",
        ),
        (
            "WATCH t:a t:b;MULTI;SET t:a 4;GET t:b;EXEC",
            "+OK +OK +QUEUED +QUEUED *2 +OK 2",
        ),
        (&format!("{copy} t:b;GET t:c"), "+OK 2"),
        (
            "XREAD BLOCK 1 STREAMS t:x t:y $ $;PUBLISH t:news 1",
            "*-1 :0",
        ),
        (
            "SET shop 2;SET t:a 5;MGET t:a shop",
            &format!("{NO_KEY} +OK {NO_KEY}"),
        ),
        ("MULTI;SET shop 2;DISCARD", &format!("+OK {NO_KEY} +OK")),
    ] {
        assert_eq!(team.ask(commands), replies, "{commands}");
    }
    assert!(
        team.ask(&format!("{copy} shop"))
            .starts_with("-ERR ACL failure in script")
    );
    for command in [
        "PING",
        "LLEN t:a",
        "PUBLISH shop 1",
        "INFO",
        "CLIENT KILL ID 1",
        "ACL SETUSER team ~*",
    ] {
        assert!(team.ask(command).starts_with("-NOPERM"), "{command}");
    }
    waiter.send("BLPOP t:p t:q 0");
    assert_eq!(team.ask("RPUSH t:q job"), ":1");
    assert_eq!(waiter.read(1), "*2 t:q job");
    let (mut cursor, mut keys) = (String::from("0"), Vec::new());
    while cursor != "0" || keys.is_empty() {
        let reply = team.ask(&format!("SCAN {cursor} COUNT 1000"));
        let mut words = reply.split(' ').skip(1).map(String::from);
        cursor = words.next().unwrap();
        keys.extend(words.skip(1));
    }
    keys.sort();
    assert_eq!(keys, ["t:a", "t:b", "t:c"]);
    assert_eq!(admin.ask("GET shop"), "1");
    assert!(
        admin
            .ask("ACL LOG 100")
            .contains("object shop username team")
    );

    let login = Some(Login {
        user: "team".into(),
        password: "pw".into(),
    });
    let options = Options {
        login,
        timeout: Duration::from_secs(60),
        ..Options::default()
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&studio.secured.cluster.client_addrs(), options)
            .await
            .unwrap();
        client
            .transaction(&[
                Command::write("SET", "t:a").arg("6"),
                Command::read("GET", "t:b"),
            ])
            .await
            .unwrap();
        assert_eq!(client.get("t:a").await.unwrap().unwrap(), &b"6"[..]);
        assert!(
            matches!(client.get("shop").await, Err(Error::Server(it)) if it.starts_with("NOPERM"))
        );
    });
}

#[test]
fn a_change_through_one_proxy_holds_at_once_at_the_other() {
    let studio = Studio::new();
    let mut admin = studio.of_file(0, "admin");
    assert_eq!(
        admin.ask("ACL SETUSER team on >pw ~* &* +@all;SET k 1"),
        "+OK +OK"
    );
    let [mut team, mut lost, mut kept, mut waiter, mut mover] =
        [(); 5].map(|()| studio.log_in(1, "team pw"));
    for _ in 0..20 {
        assert_eq!(team.ask("GET k"), "1");
        assert_eq!(admin.ask("ACL SETUSER team resetkeys -client|list"), "+OK");
        assert_eq!(team.ask("GET k"), NO_KEY);
        assert!(team.ask("CLIENT LIST").starts_with("-NOPERM"));
        assert_eq!(admin.ask("ACL SETUSER team ~* +@all"), "+OK");
    }
    assert_eq!(lost.ask("SUBSCRIBE lost"), "*3 subscribe lost :1");
    assert_eq!(kept.ask("SUBSCRIBE kept"), "*3 subscribe kept :1");
    waiter.send("BLPOP list 0");
    mover.send("BZPOPMIN one other 0");
    eventually("both wait", || {
        Some(())
            .filter(|()| team.ask("INFO clients").contains("blocked_clients:2"))
            .ok_or("not yet")
    });
    assert_eq!(
        admin.ask("ACL SETUSER team resetkeys resetchannels &kept"),
        "+OK"
    );
    admin.ask("PUBLISH lost 1;PUBLISH kept 2;RPUSH list 1;ZADD other 1 m");
    assert_eq!(lost.await_close(), 0);
    assert_eq!(kept.read(1), "*3 message kept 2");
    for blocked in [&mut waiter, &mut mover] {
        assert!(blocked.read(1).contains("NOPERM"));
    }
    assert_eq!(
        admin.ask("LLEN list;ZCARD other;ACL DELUSER team nobody"),
        ":1 :1 :1"
    );
    assert_eq!(kept.await_close(), 0);
    assert!(team.ask("DBSIZE").starts_with("-NOAUTH"));
    assert!(
        studio.proxies[1]
            .connect()
            .ask("AUTH team pw")
            .starts_with("-WRONGPASS")
    );
}

#[test]
fn no_command_locks_out_the_users_of_the_file() {
    let studio = Studio::new();
    let mut admin = studio.of_file(0, "admin");
    for command in [
        "SETUSER admin -@all",
        "DELUSER admin",
        "DELUSER read-only",
        "SETUSER read-only off",
        "SETUSER read-only >new",
        "SETUSER read-write reset",
    ] {
        let reply = admin.ask(&format!("ACL {command}"));
        assert!(
            reply.starts_with("-ERR") && reply.contains("users file"),
            "{command}: {reply}"
        );
    }
    let (mut reader, mut writer) = (
        studio.of_file(1, "read-only"),
        studio.of_file(1, "read-write"),
    );
    assert_eq!(
        admin.ask("ACL SETUSER read-only +@all;ACL SETUSER read-write resetkeys ~own:*"),
        "+OK +OK"
    );
    assert!(reader.ask("SET k 1").starts_with("-NOPERM"));
    assert_eq!(
        writer.ask("SET own:k 1;SET k 1;ACL WHOAMI"),
        format!("+OK {NO_KEY} read-write")
    );
    // That is the proxies' own user.
    assert_eq!(
        admin.ask("ACL SETUSER read-only -@all resetkeys resetchannels"),
        "+OK"
    );
    let Studio { proxies, secured } = studio;
    drop(proxies);
    let studio = Studio::around(secured);
    assert_eq!(studio.of_file(0, "read-write").ask("INCR own:k"), ":2");
}

#[test]
fn a_team_is_notified_only_of_its_own_keys() {
    let studio = Studio::new();
    let mut admin = studio.of_file(0, "admin");
    let commands =
        "CONFIG SET notify-keyspace-events KEA;ACL SETUSER team on >pw ~*own &* +psubscribe";
    assert_eq!(admin.ask(commands), "+OK +OK");
    let mut team = studio.log_in(1, "team pw");
    assert_eq!(team.ask("PSUBSCRIBE __key*"), "*3 psubscribe __key* :1");
    // One slot's events keep their order.
    assert_eq!(admin.ask("SET {k}other 1;SET {k}own 1"), "+OK +OK");
    let heard = team.read(2);
    assert!(
        heard.matches("{k}own").count() == 2 && !heard.contains("other"),
        "{heard}"
    );
}
