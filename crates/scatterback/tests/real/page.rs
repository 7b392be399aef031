//! The coordinators' web page, in a real browser.

use crate::browser::Browser;
use crate::fixture::Fixture;
use crate::harness::eventually;
use crate::secure::Secured;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use scatterback::local::{Cluster, Credentials, Role, Settings};
use scatterback_coordinator::Record;
use scatterback_metastore::Sqlite;
use scatterback_protocol::Addr;
use scatterback_protocol::history::History;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::process::Command;

const ALL_SERVED: &str = "Every key is served";
const RECOVERY: &str = "[data-node=node-2][data-ended=true]";

#[test]
fn the_page_follows_a_crash_and_remembers_it_after_every_coordinator_has_died() {
    // The browser's start takes both cores of a small machine, so it comes before the cluster's.
    let mut browser = Browser::start(&[]);
    let mut fixture = Fixture::start_with_fixed_slots(Settings {
        racks: std::num::NonZero::new(3),
        ..Settings::default()
    });
    let traffic = fixture.traffic();
    let (coordinators, urls) = (
        fixture.names(Role::Coordinator),
        fixture.cluster.page_urls(),
    );
    let active = fixture.cluster.status().unwrap().coordinator;
    let standby = coordinators.iter().position(|it| *it != active).unwrap();

    browser.open(&urls[standby]);
    browser.await_text("#verdict", ALL_SERVED);
    browser.await_text("#figures", "6 of 6");
    browser.await_text("#hot-slots", " on node-");
    browser.await_text("#charts section:last-child .legend", "s");
    browser.await_text("#charts section:last-child polyline", "");
    assert_eq!(browser.texts(".node").len(), 6);
    assert_eq!(
        browser.texts(".rack:last-child .node b"),
        ["node-2", "node-5"]
    );

    let (markup, mut set) = ("<img src=x><b>large</b>", redis::cmd("SET"));
    set.arg(markup).arg(vec![b'x'; 200_000]);
    set.exec(&mut fixture.stock_client()).unwrap();
    browser.await_text("#large-keys", markup);
    browser.await_text("#busy-clients", "127.");

    fixture.cluster.kill(&["node-2"]).unwrap();
    browser.await_text(".node.bad[data-name=node-2]", "down");
    browser.await_text("#remarks", "Down: node-2");
    browser.await_text(".rack:last-child h3.bad small", "1/2");
    browser.await_text("#events li", "Declared dead node-2");
    let answering = format!("{RECOVERY} .answering");
    let freeze = browser.await_text(&answering, "s");
    assert_eq!(browser.texts(&format!("{RECOVERY} .track i")).len(), 3);
    browser.await_text("#verdict", ALL_SERVED);
    traffic.await_writes();
    traffic.check();

    browser.click("#search");
    browser.type_text("node-3");
    browser.await_text(".node.dim", "node-0");
    assert_eq!(browser.texts(".node:not(.dim) b"), ["node-3"]);
    browser.click("#modes button:nth-child(2)");
    browser.await_text("#node-legend", "100%");
    browser.click("[data-name=node-3]");
    browser.await_text("#tip", &fixture.cluster.client_addrs()[3].to_string());

    // The history reaches the store within a heartbeat of the recovery's end.
    eventually("the history is in the store", || {
        stored_history(&fixture.cluster)
            .recoveries
            .iter()
            .find_map(|it| it.copied)
            .ok_or("not yet")
    });
    fixture.cluster.kill(&coordinators).unwrap();
    browser.await_text(
        "#verdict",
        &format!("No contact with {}", coordinators[standby]),
    );
    fixture.restart(&[&coordinators[standby]]);
    browser.await_text("#verdict", ALL_SERVED);
    browser.open(&urls[standby]);
    browser.await_text("#source", &format!("{} is active", coordinators[standby]));
    assert_eq!(browser.await_text(&answering, "s"), freeze);
    browser.await_text("#events li", "Declared dead node-2");

    // A write has three backups, so after this some log has lost its end.
    let doomed = [fixture.head_backups("node-0"), vec!["node-0".into()]].concat();
    fixture.cluster.kill(&doomed).unwrap();
    browser.await_text("#overview.bad #verdict", "of keys are unavailable");
    browser.await_text("#remarks", "is incomplete");
    browser.await_text("[data-ended=false] .track .running.bad", "");
    fixture.restart(&doomed);
    browser.await_text("#overview.ok #verdict", ALL_SERVED);

    assert_eq!(browser.errors, [""; 0]);
    let is_own = |url: &String| url.starts_with(&urls[standby]);
    assert!(
        browser.requests.iter().all(is_own),
        "{:?}",
        browser.requests
    );
    fixture.check_data();
}

#[test]
fn the_page_has_tls_and_a_login_wherever_other_machines_can_reach_it() {
    // The tests' ports include one that browsers refuse.
    let flags = [
        "--ignore-certificate-errors",
        "--explicitly-allowed-ports=10080",
    ];
    let mut browser = Browser::start(&flags);
    let mut secured = Secured::new(Secured::settings());
    secured.set("private-key", "value");
    let cluster = &mut secured.cluster;
    eventually("the operator sees the key", || {
        let large_keys = cluster.status().unwrap().culprits.large_keys;
        large_keys.first().map(drop).ok_or("not yet")
    });
    let dir = cluster.dir().to_owned();
    let credentials = Credentials(&dir);
    let (local, port) = (
        cluster.metrics_addrs(Role::Coordinator)[0],
        cluster.settings().base_port + 17,
    );
    let page = Addr::from(([127, 0, 0, 1], port));
    let plain = |addr: Addr, head: &str| get(TcpStream::connect(addr)?, head);
    assert!(
        plain(local, "/ HTTP/1.1\r\nHost: localhost")
            .unwrap()
            .contains("<title>")
    );
    let without_login = plain(local, "/data.json HTTP/1.1\r\nHost: localhost").unwrap();
    assert!(
        without_login.contains(r#""large_keys":[]"#),
        "{without_login}"
    );
    let rebound = plain(local, "/data.json HTTP/1.1\r\nHost: evil.example").unwrap();
    assert!(rebound.starts_with("HTTP/1.1 403"), "{rebound}");

    let mut argv = cluster.processes().last().unwrap().argv.clone();
    cluster.kill(&["coordinator-0"]).unwrap();
    argv.push(format!("--page-addr={page}"));
    let refusal = Command::new(&argv[0]).args(&argv[1..]).output().unwrap();
    assert!(
        String::from_utf8_lossy(&refusal.stderr).contains("needs both"),
        "{refusal:?}"
    );
    argv.push(format!(
        "--users-file={}",
        credentials.users_file().display()
    ));
    let metrics_at = argv.iter().position(|it| it == "--metrics-addr").unwrap() + 1;
    let public = Addr::from(([0, 0, 0, 0], port + 1));
    argv[metrics_at] = public.to_string();
    argv.push("--public-metrics".into());
    cluster.restart_with("coordinator-0", argv).unwrap();

    let public = Addr::new(page.ip(), public.port());
    let answer = eventually("it has started", || plain(public, "/data.json HTTP/1.1"));
    assert!(answer.starts_with("HTTP/1.1 404"), "{answer}");
    assert!(!plain(page, "/ HTTP/1.1").is_ok_and(|it| it.contains("HTTP")));
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(credentials.client_authority()).unwrap())
        .unwrap();
    let config = ClientConfig::builder_with_provider(scatterback_runtime::tls::provider());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = std::sync::Arc::new(config.with_root_certificates(roots).with_no_client_auth());
    // The first is "admin:guess".
    for header in [
        "Authorization: Basic YWRtaW46Z3Vlc3M=",
        "Authorization: Basic !",
        "A: b",
    ] {
        for path in ["/", "/data.json"] {
            let session = ClientConnection::new(config.clone(), page.ip().into()).unwrap();
            let stream = StreamOwned::new(session, TcpStream::connect(page).unwrap());
            let answer = get(stream, &format!("{path} HTTP/1.1\r\n{header}")).unwrap();
            assert!(answer.starts_with("HTTP/1.1 401"), "{answer}");
        }
    }

    let password = std::fs::read_to_string(credentials.password_file("read-only")).unwrap();
    browser.open(&format!("https://read-only:{}@{page}/", password.trim()));
    browser.await_text("#verdict", ALL_SERVED);
    browser.await_text("#large-keys", "private-key");
    let users = std::fs::read_to_string(credentials.users_file()).unwrap();
    std::fs::write(
        credentials.users_file(),
        users.replace("[read-only]", "[other]"),
    )
    .unwrap();
    browser.await_text("#verdict", "No contact");
    assert_eq!(browser.errors, [""; 0]);
}

fn stored_history(cluster: &Cluster) -> History {
    let mut history = History::default();
    let reply = Sqlite::new(cluster.dir().join("store.db")).answer(StoreRequest::Load);
    if let StoreReply::Loaded { records, .. } = reply {
        let news = records
            .iter()
            .filter_map(|it| Record::read(it).unwrap().news);
        news.for_each(|news| history.merge(news));
    }
    history
}

fn get(mut stream: impl Read + Write, head: &str) -> io::Result<String> {
    stream.write_all(format!("GET {head}\r\n\r\n").as_bytes())?;
    io::read_to_string(stream)
}
