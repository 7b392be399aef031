//! Finding the key, the command and the client that are to blame.

use crate::browser::Browser;
use crate::fixture::Fixture;
use crate::harness::{await_log, eventually};
use crate::monitoring::expect;
use crate::proxy::rig::{Line, Proxy};
use scatterback::local::{Credentials, Role, Settings};
use scatterback_protocol::Addr;

#[test]
fn hot_and_large_keys_are_named_as_text_in_the_status_and_on_the_page() {
    // The browser's start takes both cores of a small machine, so it comes before the cluster's.
    let mut browser = Browser::start(&[]);
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut line, hot) = (proxy.connect(), r#""<img src=x>\x1b[2J\n""#);
    let members = String::from_iter((0..3000).map(|it| format!(" member:{it}")));
    assert_eq!(
        line.ask(&format!("SET {hot} 1;SADD large{members}")),
        "+OK :3000"
    );
    let reads = vec![format!("GET {hot}"); 100].join(";");
    let await_both = |fixture: &Fixture, line: &mut Line| {
        eventually("both are named", || {
            line.ask(&reads);
            let text = fixture.home.run("status", "").1;
            (text.contains(hot) && text.contains("\"large\""))
                .then_some(())
                .ok_or(text)
        })
    };
    await_both(&fixture, &mut line);
    assert!(
        line.ask(&format!("OBJECT FREQ {hot}"))[1..]
            .parse::<u64>()
            .unwrap()
            > 20
    );

    browser.open(&fixture.cluster.page_urls()[0]);
    browser.await_text("#large-keys", "large on node-");
    eventually("the page names it", || {
        line.ask(&reads);
        let texts = browser.texts("#hot-keys span");
        texts
            .iter()
            .any(|it| it.starts_with(hot.trim_matches('"')))
            .then_some(())
            .ok_or(texts)
    });
    assert!(browser.texts("#hot-keys img").is_empty());

    let owner = |fixture: &mut Fixture| {
        let large = fixture.cluster.status().unwrap().culprits.large_keys;
        large
            .into_iter()
            .find(|it| it.key.to_string() == "large")
            .map(|it| it.node)
    };
    let first = eventually("it has an owner", || owner(&mut fixture).ok_or(()));
    fixture.cluster.kill(&[&first]).unwrap();
    eventually("its heir has found it", || {
        owner(&mut fixture).filter(|it| *it != first).ok_or(())
    });
    await_both(&fixture, &mut line);
}

#[test]
fn the_slow_log_the_metrics_and_the_log_show_what_a_proxys_client_has_done() {
    let secured = crate::secure::Secured::new(Settings {
        tls: false,
        ..crate::secure::Secured::settings()
    });
    let (cluster, credentials) = (&secured.cluster, Credentials(secured.cluster.dir()));
    let port = cluster.settings().base_port;
    let metrics = Addr::from(([127, 0, 0, 1], port + 17));
    let password_file = credentials.password_file("read-only");
    let flags = format!(
        "--user read-only --password-file {} --metrics-addr {metrics}",
        password_file.display()
    );
    let proxy = Proxy::in_front_of(cluster, port - 1, &flags);
    let [mut shop, mut operator] = ["read-write", "admin"].map(|user| {
        let password = std::fs::read_to_string(credentials.password_file(user)).unwrap();
        let mut line = proxy.connect();
        assert_eq!(line.ask(&format!("AUTH {user} {}", password.trim())), "+OK");
        line
    });
    for first in (0..40_000).step_by(1000) {
        let pairs = String::from_iter((first..first + 1000).map(|it| format!(" {{a}}{it} 1")));
        assert_eq!(shop.ask(&format!("MSET{pairs}")), "+OK");
    }
    operator.ask("CONFIG SET slowlog-log-slower-than 500");
    let script = "redis.log(redis.LOG_WARNING, 'one\\\\nERROR two', 3) for i = 1, 2e6 do end";
    let digest = shop.ask(&format!("SCRIPT LOAD \"{script}\""));
    shop.ask("CLIENT SETNAME shop");
    let client = format!(
        "(user read-write) {} shop",
        shop.stream.local_addr().unwrap()
    );
    for request in [
        "KEYS *a*",
        &format!("EVALSHA {digest} 1 a"),
        &format!("EVALSHA {digest} 2 a b"),
    ] {
        assert!(!shop.ask(request).starts_with('-'));
        eventually("the client is named", || {
            let entries = operator.ask("SLOWLOG GET 1000");
            entries
                .contains(&format!("{request} {client}"))
                .then_some(())
                .ok_or(entries)
        });
    }

    let count = r#"scatterback_proxy_request_seconds_count{command="evalsha"} 2"#;
    eventually("the scripts are timed", || {
        expect(metrics, "/metrics", count)
    });
    let home = secured.set("a", "1");
    let home = cluster
        .nodes()
        .iter()
        .find(|it| it.client_addr == Some(home));
    let log = await_log(&home.unwrap().log_path(), r#"text="one\nERROR two 3""#);
    assert!(!log.lines().any(|it| it.starts_with("ERROR two")), "{log}");

    // The page at the port for metrics needs no login.
    eventually("a key is hot", || {
        shop.ask(&["GET secret"; 100].join(";"));
        let dir = cluster.dir().to_str().unwrap();
        let text = crate::secure::scatterback(&["status", "--dir", dir])?;
        text.contains("secret").then_some(()).ok_or(text)
    });
    let page = cluster.metrics_addrs(Role::Coordinator)[0];
    eventually("the page hides it", || {
        expect(page, "/data.json", r#""culprits":null"#)
    });
}
