//! The client port of a cluster with TLS and users.

use crate::secure::{Duplex, Identity, Secured, connect, scatterback};
use scatterback::local::{Credentials, Settings};
use scatterback_client::{Client, Login, Options, Tls};
use scatterback_protocol::Addr;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

struct Session(BufReader<Box<dyn Duplex>>);

#[test]
fn each_role_may_do_only_its_share() {
    let secured = Secured::new(Settings {
        allow_flush: true,
        ..Secured::settings()
    });
    let node = secured.set("k", "1");
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let once = format!("ONCE me 1 0 {now_ms} INCR k");
    let least_roles = [
        ("EXISTS k", 0),
        ("DBSIZE", 0),
        ("CLUSTER KEYSLOT k", 0),
        ("SET k 2", 1),
        ("GETEX {k}absent PERSIST", 1),
        (&once, 1),
        ("config SeT disk-rate 50MB", 2),
        ("SLOWLOG LEN", 0),
        ("SLOWLOG RESET", 2),
        ("FLUSHDB", 2),
        ("FLUSHALL", 2),
    ];
    for (command, least) in least_roles {
        assert_eq!(
            Session::open(&secured, node).code(command),
            "-NOAUTH",
            "{command}"
        );
        for (rank, user) in ["read-only", "read-write", "admin"].into_iter().enumerate() {
            let code = Session::of(&secured, node, user).code(command);
            assert!(
                if rank < least {
                    code == "-NOPERM"
                } else {
                    !code.starts_with('-')
                },
                "{user}: {command}: {code}"
            );
        }
    }

    let mut reader = Session::of(&secured, node, "read-only");
    assert_eq!(
        ["MULTI", "SET k 3", "EXEC"].map(|command| reader.code(command)),
        ["+OK", "-NOPERM", "-EXECABORT"]
    );
    assert_eq!(
        ["EXISTS k", "CONFIG GET none"].map(|command| reader.code(command)),
        [":0", "*0"]
    );
    assert_eq!(
        ["RESET", "EXISTS k"].map(|command| reader.code(command)),
        ["+RESET", "-NOAUTH"]
    );
}

#[test]
fn a_stranger_gets_nothing_and_cannot_stay() {
    let secured = Secured::new(Secured::settings());
    let (node, password) = (secured.set("k", "1"), password(&secured, "read-only"));
    let (mut idle, mut user) = (
        Session::open(&secured, node),
        Session::of(&secured, node, "read-only"),
    );
    assert_eq!(idle.code("PING"), "-NOAUTH");

    let mut session = Session::open(&secured, node);
    for wrong in [
        format!("AUTH admin {password}"),
        format!("AUTH {password}"),
        "HELLO 3 AUTH read-only x".into(),
    ] {
        assert_eq!(
            [session.code(&wrong), session.code("HELLO 3")],
            ["-WRONGPASS", "-NOAUTH"]
        );
    }
    assert_eq!(
        session.code(&format!("HELLO 3 AUTH read-only {password}")),
        "%7"
    );

    let large = format!("*2\r\n$6\r\nEXISTS\r\n$5000\r\n{}", "k".repeat(5000));
    for (flood, replies) in [
        (&large[..], 1),
        ("*1\r\n$100000000", 1),
        ("*1000000", 1),
        (&"PING\n".repeat(99), 17),
    ] {
        let mut stranger = Session::open(&secured, node);
        stranger.send(flood);
        let rest = stranger.rest();
        assert!(
            rest.ends_with("before authentication\r\n") && rest.lines().count() == replies,
            "{rest}"
        );
    }
    assert_eq!(
        user.code(&format!("EXISTS {{k}}{}", "k".repeat(5000))),
        ":0"
    );

    let authority = Credentials(secured.cluster.dir()).client_authority();
    let mut plain = Session(BufReader::new(
        connect(node, &Identity::Plain, &authority, "").unwrap(),
    ));
    assert!(
        !plain
            .code(&format!("AUTH read-only {password}"))
            .contains("OK")
    );

    assert_eq!(idle.rest(), "");
    assert_eq!(user.code("EXISTS k"), ":1");
}

/// Far more than the sockets hold, so that writes stop in the middle of TLS records.
#[test]
fn a_slow_reader_gets_every_byte_before_the_connection_closes() {
    let secured = Secured::new(Secured::settings());
    let value: String = (0..100_000).map(|number| format!("{number} ")).collect();
    let mut session = Session::of(&secured, secured.set("k", &value), "read-only");
    session.send(&("GET k\r\n".repeat(40) + "QUIT"));
    std::thread::sleep(Duration::from_millis(500));
    assert!(session.rest() == format!("${}\r\n{value}\r\n", value.len()).repeat(40) + "+OK\r\n");
}

#[tokio::test]
async fn the_rust_client_says_why_it_is_not_let_in() {
    let secured = Secured::new(Secured::settings());
    let (seeds, right) = (
        secured.cluster.client_addrs(),
        secured.cluster.client_options().unwrap(),
    );
    let other = secured.cluster.dir().join("other-cluster");
    scatterback(&["certs", other.to_str().unwrap()]).unwrap();
    let tls = Some(Tls::trusting(&std::fs::read(other.join("client-ca.pem")).unwrap()).unwrap());
    let login = Some(Login {
        user: "admin".into(),
        password: "guess".into(),
    });
    let wrong = [
        (
            Options {
                login: None,
                ..right.clone()
            },
            "NOAUTH",
        ),
        (
            Options {
                login,
                ..right.clone()
            },
            "WRONGPASS",
        ),
        (
            Options {
                tls,
                ..right.clone()
            },
            "UnknownIssuer",
        ),
    ];
    for (options, why) in wrong {
        let error = Client::connect(&seeds, options)
            .await
            .unwrap_err()
            .to_string();
        assert!(error.contains(why), "{error}");
    }
    assert!(!format!("{right:?}").contains("password"));
    Client::connect(&seeds, right)
        .await
        .unwrap()
        .set("k", "v")
        .await
        .unwrap();
}

#[test]
fn files_are_private_and_secrets_stay_in_their_own() {
    let secured = Secured::new(Secured::settings());
    let (node, password) = (secured.set("k", "1"), password(&secured, "admin"));
    Session::open(&secured, node).code(&format!("AUTH nobody {password}"));
    let dir = secured.cluster.dir();
    scatterback(&["status", "--dir", dir.to_str().unwrap()]).unwrap();

    let files = files_in(dir);
    let holding = |secret: &str| -> Vec<_> {
        let holds = |path: &&PathBuf| {
            String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).contains(secret)
        };
        files.iter().filter(holds).collect()
    };
    // cluster.json has every command line.
    assert_eq!(holding(&password), [&dir.join("passwords/admin")]);
    assert!(
        holding("PRIVATE KEY")
            .iter()
            .all(|path| path.extension().unwrap() == "key")
    );
    let is_open = |path: &&PathBuf| {
        path.metadata()
            .is_ok_and(|it| it.permissions().mode() & 0o077 != 0)
    };
    assert!(
        files
            .iter()
            .filter(is_open)
            .all(|path| *path == dir.join("tls/client-ca.pem"))
    );
    assert!(
        files
            .iter()
            .any(|path| path.starts_with(dir.join("node-0")))
    );
}

impl Session {
    fn open(secured: &Secured, node: Addr) -> Session {
        let authority = Credentials(secured.cluster.dir()).client_authority();
        Session(BufReader::new(
            connect(node, &Identity::Anonymous, &authority, "127.0.0.1").unwrap(),
        ))
    }

    fn of(secured: &Secured, node: Addr, user: &str) -> Session {
        let mut session = Session::open(secured, node);
        assert_eq!(
            session.code(&format!("AUTH {user} {}", password(secured, user))),
            "+OK"
        );
        session
    }

    fn send(&mut self, text: &str) {
        self.0
            .get_mut()
            .write_all(format!("{text}\r\n").as_bytes())
            .unwrap();
    }

    /// The reply's first word.
    fn code(&mut self, command: &str) -> String {
        self.send(command);
        let mut line = Vec::new();
        self.0.read_until(b'\n', &mut line).unwrap();
        String::from_utf8_lossy(&line)
            .split_whitespace()
            .next()
            .unwrap_or_default()
            .into()
    }

    /// Fails unless the server closes the connection.
    fn rest(&mut self) -> String {
        let mut text = String::new();
        self.0.read_to_string(&mut text).unwrap();
        text
    }
}

fn password(secured: &Secured, user: &str) -> String {
    std::fs::read_to_string(Credentials(secured.cluster.dir()).password_file(user))
        .unwrap()
        .trim()
        .into()
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                files_in(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}
