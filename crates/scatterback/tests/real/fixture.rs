//! A cluster with data in it.

use crate::harness::{PROGRAM, Ports, TIMEOUT, eventually};
use crate::traffic::{Traffic, connect};
use redis::cluster::{ClusterClient, ClusterConnection};
use redis::{Cmd, Commands, FromRedisValue, RedisResult};
use scatterback::local::{Cluster, Role, Settings};
use scatterback_protocol::Slot;
use std::io::Write;
use std::process::{Command, Output, Stdio};
use std::time::Duration;
use tempfile::TempDir;

/// Several segments for each master.
const KEYS: usize = 1500;

pub struct Fixture {
    pub cluster: Cluster,
    pub settings: Settings,
    pub home: Home,
}

/// A folder and ports. A test that fails leaves the folder, with the logs.
pub struct Home {
    pub dir: TempDir,
    pub ports: Ports,
}

impl Fixture {
    pub fn start(settings: Settings) -> Fixture {
        // The tests may share two cores with others, and still count on who is alive.
        Fixture::start_keeping_timeout(Settings {
            failure_timeout: Duration::from_secs(1),
            ..settings
        })
    }

    /// For a test that finds a key on a node, and needs it to stay there.
    pub fn start_with_fixed_slots(settings: Settings) -> Fixture {
        Fixture::start(Settings {
            rebalance: false,
            ..settings
        })
    }

    pub fn start_keeping_timeout(settings: Settings) -> Fixture {
        Fixture::start_as_given(Settings {
            segment_bytes: 64 << 10,
            ..settings
        })
    }

    pub fn start_as_given(settings: Settings) -> Fixture {
        let home = Home::new();
        let settings = Settings {
            base_port: home.ports.first,
            ..settings
        };
        let cluster = Cluster::start(PROGRAM.as_ref(), home.dir.path(), &settings).unwrap();
        let fixture = Fixture {
            cluster,
            settings,
            home,
        };
        fixture.write_data();
        fixture
    }

    pub fn write_data(&self) {
        let mut client = self.hasty_client();
        for index in 0..KEYS {
            eventually("a key is written", || {
                client.set::<_, _, ()>(key(index), value(index))
            });
        }
    }

    pub fn traffic(&self) -> Traffic {
        Traffic::start(self.cluster.client_addrs())
    }

    /// Every key written at the start must answer, and its first answer must be right.
    pub fn check_data(&self) {
        self.check_data_with(|found, written| assert_eq!(found, Some(written)));
    }

    pub fn check_data_with(&self, check: impl Fn(Option<&str>, &str)) {
        let mut client = self.hasty_client();
        for index in 0..KEYS {
            let found: Option<String> = eventually("a key answers", || {
                // This client asks for a new map only on MOVED, so it would call a dead node for
                // ever.
                client
                    .get(key(index))
                    .inspect_err(|_| client = self.hasty_client())
            });
            check(found.as_deref(), &value(index));
        }
    }

    pub fn wait_until_ready(&mut self) {
        self.cluster.wait_until_ready(|_| Ok(())).unwrap();
    }

    pub fn names(&self, role: Role) -> Vec<String> {
        self.cluster
            .processes()
            .iter()
            .filter(|it| it.role == role)
            .map(|it| it.name.clone())
            .collect()
    }

    pub fn restart(&mut self, names: &[impl AsRef<str>]) {
        names
            .iter()
            .for_each(|name| self.cluster.restart(name.as_ref()).unwrap());
    }

    /// Asks one node, and follows no redirection.
    pub fn ask<T: FromRedisValue>(&self, node: &str, command: &Cmd) -> RedisResult<T> {
        command.query(&mut self.connect(node)?)
    }

    pub fn connect(&self, node: &str) -> RedisResult<redis::Connection> {
        let node = self
            .cluster
            .nodes()
            .iter()
            .find(|it| it.name == node)
            .unwrap();
        connect(node.client_addr.unwrap(), Duration::from_secs(10))
    }

    /// One of the first keys, with its value, that this master has.
    pub fn key_on(&self, node: &str) -> (String, String) {
        let is_there = |&index: &usize| self.ask::<String>(node, &Cmd::get(key(index))).is_ok();
        let index = eventually("the master has a key", || {
            (0..200).find(is_there).ok_or(node)
        });
        (key(index), value(index))
    }

    /// The node that answers for this key's slot, as far as `node` knows.
    pub fn owner(&self, node: &str, key: &str) -> String {
        eventually("the slot has an owner", || {
            match self.ask::<Option<String>>(node, &Cmd::get(key)) {
                Err(error) if error.code() == Some("MOVED") => {
                    let (addr, slot) = error.redirect_node().unwrap();
                    assert_eq!(usize::from(slot), Slot::of(key.as_bytes()).index());
                    Ok(self.node_at(addr))
                }
                Err(error) if !matches!(error.code(), Some("UNAVAILABLE" | "TORN")) => Err(error),
                _ => Ok(node.into()),
            }
        })
    }

    pub fn head_backups(&self, master: &str) -> Vec<String> {
        let info: redis::InfoDict = self.ask(master, &redis::cmd("INFO")).unwrap();
        info.get::<String>("head_backups")
            .unwrap()
            .split(',')
            .map(|addr| self.node_at(addr))
            .collect()
    }

    fn node_at(&self, addr: &str) -> String {
        self.cluster
            .nodes()
            .iter()
            .find(|it| it.client_addr == addr.parse().ok())
            .unwrap()
            .name
            .clone()
    }

    /// It sends a request again after its timeout, so that is long: a write must not run twice
    /// merely because the machine is busy.
    pub fn stock_client(&self) -> ClusterConnection {
        self.stock_client_with(TIMEOUT)
    }

    /// For requests that are safe to repeat, and may meet a paused node.
    pub fn hasty_client(&self) -> ClusterConnection {
        self.stock_client_with(Duration::from_secs(2))
    }

    fn stock_client_with(&self, timeout: Duration) -> ClusterConnection {
        let seeds: Vec<_> = self
            .cluster
            .client_addrs()
            .iter()
            .map(|addr| format!("redis://{addr}"))
            .collect();
        let client = ClusterClient::builder(seeds)
            .response_timeout(timeout)
            .build()
            .unwrap();
        eventually("a stock client connects", || client.get_connection())
    }
}

impl Home {
    pub fn new() -> Home {
        Home {
            dir: TempDir::new().unwrap(),
            ports: Ports::claim(),
        }
    }

    /// The program, with these words and `--dir`.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(words.split(' '))
            .arg("--dir")
            .arg(self.dir.path());
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }

    /// Returns its exit code and all that it printed.
    pub fn run(&self, words: &str, input: &str) -> (i32, String) {
        let mut child = self.command(words).spawn().unwrap();
        child
            .stdin
            .take()
            .unwrap()
            .write_all(input.as_bytes())
            .unwrap();
        let Output {
            status,
            stdout,
            stderr,
        } = child.wait_with_output().unwrap();
        (
            status.code().unwrap(),
            String::from_utf8([stdout, stderr].concat()).unwrap(),
        )
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        drop(self.command("local down").output());
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's logs are in {}", self.dir.path().display());
        }
    }
}

fn key(index: usize) -> String {
    format!("key:{index}")
}

fn value(index: usize) -> String {
    format!("{index:05}").repeat(20 + index % 300)
}
