//! Valkey, as a lone server or a cluster.

use crate::harness::{Ports, eventually, valkey_server};
use crate::snapshots::{Data, read, say};
use crate::traffic::connect;
use redis::cluster::{ClusterClient, ClusterConnection};
use redis::cmd;
use rustix::process::{Pid, Signal, kill_process};
use scatterback_protocol::Slot;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

const SETTINGS: &str = "--cluster-enabled yes --cluster-node-timeout 3000 --repl-backlog-size 64mb --enable-debug-command yes";

/// A real server. Its ports stay claimed until it is dropped, even if its process has ended.
pub struct Valkey {
    process: Child,
    pub addr: SocketAddr,
    pub connection: redis::Connection,
    pub dir: tempfile::TempDir,
    _ports: Ports,
}

impl Valkey {
    pub fn start(rdb_file: Option<&Path>) -> Valkey {
        Valkey::start_with(rdb_file, "")
    }

    pub fn start_with(rdb_file: Option<&Path>, settings: &str) -> Valkey {
        let (ports, dir) = (Ports::claim(), tempfile::tempdir().unwrap());
        if let Some(file) = rdb_file {
            fs::copy(file, dir.path().join("dump.rdb")).unwrap();
        }
        let (port, addr) = (ports.first, ([127, 0, 0, 1], ports.first).into());
        let process = Command::new(valkey_server())
            .args(["--bind", "127.0.0.1", "--save", ""])
            .args(["--port", &port.to_string()])
            .args(["--cluster-port", &(port + 1).to_string()])
            .args(["--sanitize-dump-payload", "yes"])
            .args(["--repl-diskless-sync-delay", "0"])
            .args(settings.split_whitespace())
            .current_dir(&dir)
            .stdout(Stdio::null())
            .spawn()
            .expect("scripts/install installs Valkey, or VALKEY_SERVER names it");
        let connection = eventually("Valkey has loaded its file", || {
            let mut connection = connect(addr, Duration::from_secs(30))?;
            cmd("DBSIZE").exec(&mut connection).map(|()| connection)
        });
        Valkey {
            process,
            addr,
            connection,
            dir,
            _ports: ports,
        }
    }

    /// Returns when that has this one's data.
    pub fn add_replica(&self) -> Valkey {
        let settings = format!(
            "--enable-debug-command yes --replicaof 127.0.0.1 {}",
            self.addr.port()
        );
        let mut replica = Valkey::start_with(None, &settings);
        replica.await_info("master_link_status:up");
        replica
    }

    pub fn await_answer(&mut self, name: &str, word: &str, text: &str) {
        eventually(text, || {
            let answer: String = cmd(name).arg(word).query(&mut self.connection).unwrap();
            answer.contains(text).then_some(()).ok_or(answer)
        });
    }

    pub fn await_info(&mut self, text: &str) {
        self.await_answer("INFO", "everything", text);
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// The process that is saving its snapshot.
    pub fn child(&self) -> Pid {
        let list = format!("/proc/{0}/task/{0}/children", self.process.id());
        Pid::from_raw(fs::read_to_string(list).unwrap().trim().parse().unwrap()).unwrap()
    }

    pub fn has_exited(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }

    pub fn read(&mut self) -> Data {
        let keys = cmd("KEYS").arg("*").query(&mut self.connection).unwrap();
        read(&mut self.connection, keys)
    }

    pub fn kill(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
    }
}

impl Drop for Valkey {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Three masters, of which the last has a replica.
pub struct ValkeyCluster {
    /// The first three are the masters, in the order of their slots.
    pub nodes: Vec<Valkey>,
}

impl ValkeyCluster {
    pub fn start() -> ValkeyCluster {
        let mut nodes = Vec::from_iter((0..4).map(|_| Valkey::start_with(None, SETTINGS)));
        for (node, slots) in nodes
            .iter_mut()
            .zip(["0 5000", "5001 10000", "10001 16383"])
        {
            say(
                &mut node.connection,
                &format!("CLUSTER ADDSLOTSRANGE {slots}"),
            );
        }
        for port in Vec::from_iter(nodes.iter().map(|it| it.addr.port())) {
            let meet = format!("CLUSTER MEET 127.0.0.1 {port} {}", port + 1);
            nodes
                .iter_mut()
                .for_each(|it| say(&mut it.connection, &meet));
        }
        let replicate = format!("CLUSTER REPLICATE {}", id(&mut nodes[2]));
        say(&mut nodes[3].connection, &replicate);
        nodes[3].await_answer("INFO", "replication", "master_link_status:up");
        nodes
            .iter_mut()
            .for_each(|it| it.await_answer("CLUSTER", "INFO", "cluster_state:ok"));
        ValkeyCluster { nodes }
    }

    pub fn client(&self) -> ClusterConnection {
        let client = ClusterClient::builder([format!("redis://{}", self.nodes[0].addr)]);
        let client = client
            .response_timeout(Duration::from_secs(10))
            .retries(3)
            .build()
            .unwrap();
        eventually("a stock client connects", || client.get_connection())
    }

    /// Returns when its replica has taken its place.
    pub fn kill_last_master(&mut self) {
        self.nodes[2].kill();
        self.nodes.swap(2, 3);
        self.nodes[2].await_answer("INFO", "replication", "role:master");
    }

    /// Moves a slot key by key, as `valkey-cli --cluster reshard` does. `before_end` runs when all keys have gone.
    pub fn migrate(&mut self, slot: Slot, [from, to]: [usize; 2], before_end: impl FnOnce()) {
        let [from, to] = self.nodes.get_disjoint_mut([from, to]).unwrap();
        let (from_id, to_id, set) = (id(from), id(to), format!("CLUSTER SETSLOT {slot}"));
        say(&mut to.connection, &format!("{set} IMPORTING {from_id}"));
        say(&mut from.connection, &format!("{set} MIGRATING {to_id}"));
        let keys = cmd("CLUSTER")
            .arg(("GETKEYSINSLOT", slot.index(), 100_000))
            .query(&mut from.connection);
        let keys: Vec<Vec<u8>> = keys.unwrap();
        let words = ("127.0.0.1", to.addr.port(), "", 0, 60_000, "KEYS", keys);
        cmd("MIGRATE")
            .arg(words)
            .exec(&mut from.connection)
            .unwrap();
        before_end();
        for node in [to, from] {
            say(&mut node.connection, &format!("{set} NODE {to_id}"));
        }
    }

    pub fn read(&mut self) -> Data {
        self.nodes[..3].iter_mut().flat_map(Valkey::read).collect()
    }
}

pub fn id(node: &mut Valkey) -> String {
    cmd("CLUSTER")
        .arg("MYID")
        .query(&mut node.connection)
        .unwrap()
}
