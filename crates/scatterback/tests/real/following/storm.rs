//! One switch after another under load, each with a fault at one of its requests to the source. A seed deals the
//! faults, their moments and the writes. `STORM_SEED` chooses another.
//!
//! Whether a switch survives its fault is left open. If it fails, the source must take writes again. Once one has
//! succeeded, the cluster must have what the source has, and nothing that was held up may change either of them.

use super::relays::Relays;
use super::scene::query;
use super::{FOLLOWS, Running, command, run_until};
use crate::fixture::Fixture;
use crate::harness::{TIMEOUT, eventually};
use crate::snapshots::{Data, OnDrop, assert_same, empty_cluster, read_cluster, say};
use crate::traffic::connect;
use crate::valkey::{Valkey, ValkeyCluster, id};
use fastrand::Rng;
use redis::cmd;
use rustix::process::Signal;
use scatterback_protocol::Slot;
use std::net::SocketAddr;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// In a cluster, the second master has the first two, and the third the others.
const SLOTS: [usize; 4] = [9999, 10000, 10001, 10002];
const MIGRANT: usize = SLOTS[2];
const SHORT_LIFE_MS: u64 = 40;

const RAISING: &str = "min-replicas-to-write\r\n$7\r\n1000000";
const MOMENTS: [(&str, &[&str]); 5] = [
    ("comparison", &["PEXPIRETIME"]),
    ("dialing", &["PEXPIRETIME", "HELLO"]),
    ("pause", &["PAUSE\r\n$4\r\n5000"]),
    ("fence", &[RAISING]),
    ("proof", &[RAISING, "min-replicas-max-lag"]),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    KillFollower,
    /// Another takes over, and this one wakes after the switch.
    StallFollower,
    KillAsker,
    CutLinks,
    /// The request arrives after a later switch.
    HoldUp,
    FailOver,
    NewHistory,
    Migrate,
}

struct Storm {
    /// A cluster's masters come first. The last two are a master and its replica, in either order.
    servers: Vec<Valkey>,
    is_cluster: bool,
    relays: Relays,
    /// The address of each server's relay.
    fronts: Vec<SocketAddr>,
    target: Fixture,
}

#[test]
fn switches_from_a_lone_server_lose_nothing_in_a_storm() {
    let master = Valkey::start_with(None, "--enable-debug-command yes");
    let replica = master.add_replica();
    Storm::new(vec![master, replica], false).rage();
}

#[test]
fn switches_from_a_cluster_lose_nothing_in_a_storm() {
    Storm::new(ValkeyCluster::start().nodes, true).rage();
}

impl Storm {
    fn new(mut servers: Vec<Valkey>, is_cluster: bool) -> Storm {
        let relays = Relays::default();
        let fronts = Vec::from_iter(servers.iter().map(|it| relays.add(it.addr)));
        for (server, front) in servers.iter_mut().zip(&fronts) {
            let kind = if is_cluster { "cluster" } else { "replica" };
            say(
                &mut server.connection,
                &format!("CONFIG SET {kind}-announce-port {}", front.port()),
            );
        }
        // A replica announces its port when it connects.
        servers
            .iter_mut()
            .for_each(|it| say(&mut it.connection, "CLIENT KILL TYPE replica"));
        for server in servers.iter_mut().filter(|_| is_cluster) {
            fronts
                .iter()
                .for_each(|it| server.await_answer("CLUSTER", "NODES", &format!("{it}@")));
        }
        Storm {
            servers,
            is_cluster,
            relays,
            fronts,
            target: empty_cluster(4),
        }
    }

    fn rage(&mut self) {
        use Fault::*;
        let seed = std::env::var("STORM_SEED").map_or(1, |it| it.parse().unwrap());
        let mut dice = Rng::with_seed(2 * seed + u64::from(self.is_cluster));
        let mut faults = vec![
            KillFollower,
            StallFollower,
            CutLinks,
            HoldUp,
            FailOver,
            FailOver,
            NewHistory,
        ];
        faults.extend(if self.is_cluster {
            [Migrate, Migrate]
        } else {
            [KillAsker, StallFollower]
        });
        dice.shuffle(&mut faults);
        let addrs = Vec::from_iter(self.servers.iter().map(|it| it.addr));
        for slot in SLOTS {
            let pairs = (0..50).map(|n| format!("{}{n} {n}", Slot::at(slot).some_tag()));
            let line = format!("MSET {}", Vec::from_iter(pairs).join(" "));
            eventually("a master takes it", || {
                self.try_everywhere(&line).then_some(()).ok_or(())
            });
        }
        for fault in faults {
            let ((moment, signs), chooses) = (dice.choice(MOMENTS).unwrap(), dice.bool());
            println!("== seed {seed}: {fault:?} at the {moment}, with choices: {chooses}");
            let (writer, confirmed, is_over) =
                (dice.fork(), AtomicU64::new(0), AtomicBool::new(false));
            let processes = std::thread::scope(|scope| {
                let _stop = OnDrop(|| is_over.store(true, SeqCst));
                scope.spawn(|| write(&addrs, writer, chooses, &confirmed, &is_over));
                self.switch_through(fault, signs, chooses, &confirmed)
            });
            self.judge(processes);
        }
    }

    /// Returns the processes that have followed, once a switch has succeeded.
    fn switch_through(
        &mut self,
        fault: Fault,
        signs: &[&'static str],
        chooses: bool,
        confirmed: &AtomicU64,
    ) -> Vec<Running> {
        self.await_calm();
        let mut processes = vec![self.begin()];
        self.relays.hold_at(signs);
        let mut asker = Running::start(&mut self.follow("--switch"));
        eventually("the switch comes to that request", || {
            asker.assert_alive();
            self.relays.is_holding().then_some(()).ok_or(())
        });
        match fault {
            Fault::KillFollower => processes[0].signal(Signal::KILL),
            Fault::StallFollower => processes[0].signal(Signal::STOP),
            Fault::KillAsker => asker.signal(Signal::KILL),
            Fault::CutLinks => self.relays.cut(),
            Fault::HoldUp => {}
            Fault::FailOver => self.fail_over(),
            Fault::NewHistory => {
                let master = self.master();
                say(&mut self.servers[master].connection, "DEBUG CHANGE-REPL-ID");
                say(
                    &mut self.servers[master].connection,
                    "CLIENT KILL TYPE replica",
                );
            }
            Fault::Migrate => self.migrate(),
        }
        if matches!(fault, Fault::KillFollower | Fault::StallFollower) {
            processes.push(self.begin());
        }
        // A comparison would wait for the replies that are behind that one.
        if fault != Fault::HoldUp || signs == MOMENTS[0].1 {
            self.relays.let_go();
        }
        for attempt in 0.. {
            let (code, said) = asker.await_exit();
            // A process that ends forgets which keys it was about to read back.
            assert!(chooses || !said.contains("differ"), "{said}");
            if code == Some(0) {
                break;
            }
            assert!(attempt < 2, "{said}");
            let before = confirmed.load(SeqCst);
            eventually("the source takes writes again", || {
                processes.last_mut().unwrap().assert_alive();
                (confirmed.load(SeqCst) > before + 20)
                    .then_some(())
                    .ok_or(())
            });
            self.await_calm();
            if fault == Fault::FailOver && !self.is_cluster && attempt == 0 {
                processes.push(self.begin());
            }
            asker = Running::start(&mut self.follow("--switch"));
        }
        processes
    }

    /// It leaves the source open and the cluster empty for the next round.
    fn judge(&mut self, mut processes: Vec<Running>) {
        assert_eq!(processes.pop().unwrap().await_exit().0, Some(0));
        std::thread::sleep(Duration::from_millis(2 * SHORT_LIFE_MS));
        self.await_calm();
        assert_same(&read_cluster(&self.target), &self.read_source());
        let tags = SLOTS.map(|it| Slot::at(it).some_tag());
        for tag in &tags {
            query::<()>(&self.target, &format!("MSET {tag}0 newer {tag}only newer"));
        }
        let in_use = read_cluster(&self.target);
        self.relays.let_go();
        processes.iter_mut().for_each(Running::wake);
        processes.into_iter().for_each(|it| drop(it.await_exit()));
        assert_same(&read_cluster(&self.target), &in_use);
        for tag in &tags {
            assert!(!self.try_everywhere(&format!("SET {tag}0 late")));
        }
        for server in &mut self.servers {
            say(&mut server.connection, "CONFIG SET min-replicas-to-write 0");
        }
        query::<()>(&self.target, "FLUSHALL SYNC");
    }

    fn follow(&mut self, flags: &str) -> Command {
        let flags = format!("--slots {}-{} {flags}", SLOTS[0], SLOTS[3]);
        let master = self.master();
        command(
            self.fronts[master],
            &self.target.cluster.client_addrs(),
            &flags,
        )
    }

    fn begin(&mut self) -> Running {
        run_until(FOLLOWS, self.follow("--replace"))
    }

    /// The one that has a replica.
    fn master(&mut self) -> usize {
        let last = self.servers.len() - 1;
        let info: String = cmd("INFO")
            .query(&mut self.servers[last].connection)
            .unwrap();
        last - usize::from(!info.contains("role:master"))
    }

    fn replica(&mut self) -> usize {
        2 * self.servers.len() - 3 - self.master()
    }

    /// Returns once the source has ended all that it was told to do.
    fn await_calm(&mut self) {
        let (master, replica) = (self.master(), self.replica());
        self.servers[replica].await_info("master_link_status:up");
        let online = format!("port={},state=online", self.fronts[replica].port());
        self.servers[master].await_info(if self.is_cluster {
            "state=online"
        } else {
            &online
        });
        self.servers[master].await_info("master_failover_state:no-failover");
        if self.is_cluster {
            eventually("the cluster agrees on its slots", || {
                let ask = |it: &mut Valkey, word| {
                    format!(
                        "{:?}",
                        cmd("CLUSTER")
                            .arg(word)
                            .query::<redis::Value>(&mut it.connection)
                    )
                };
                let jobs = String::from_iter(
                    self.servers
                        .iter_mut()
                        .map(|it| ask(it, "GETSLOTMIGRATIONS")),
                );
                let ended = ["success", "failed", "cancelled"]
                    .map(|it| jobs.matches(&format!("\"{it}\"")).count());
                let maps = Vec::from_iter(self.servers.iter_mut().map(|it| ask(it, "SLOTS")));
                let is_calm = jobs.matches("\"state\"").count() == ended.iter().sum::<usize>()
                    && maps.iter().all(|it| *it == maps[0]);
                is_calm.then_some(()).ok_or((jobs, maps))
            });
        }
    }

    /// It loses no write.
    fn fail_over(&mut self) {
        let (master, replica) = (self.master(), self.replica());
        let (asked, line) = match self.is_cluster {
            true => (replica, "CLUSTER FAILOVER".into()),
            false => (
                master,
                format!("FAILOVER TO 127.0.0.1 {}", self.fronts[replica].port()),
            ),
        };
        let mut ask_at = Instant::now();
        eventually("the replica is the master", || {
            // A cluster gives up after 5 s.
            if Instant::now() >= ask_at {
                say(&mut self.servers[asked].connection, &line);
                ask_at += if self.is_cluster {
                    TIMEOUT / 8
                } else {
                    2 * TIMEOUT
                };
            }
            (self.master() == replica).then_some(()).ok_or(())
        });
        self.servers[master].await_info("role:slave");
    }

    fn migrate(&mut self) {
        let pair = [1, self.master()];
        let has_begun = [0, 1].into_iter().any(|giver| {
            let taker = id(&mut self.servers[pair[1 - giver]]);
            let words = (
                "MIGRATESLOTS",
                "SLOTSRANGE",
                MIGRANT,
                MIGRANT,
                "NODE",
                taker,
            );
            cmd("CLUSTER")
                .arg(words)
                .exec(&mut self.servers[pair[giver]].connection)
                .is_ok()
        });
        assert!(has_begun);
    }

    /// Whether any server has run it.
    fn try_everywhere(&mut self, line: &str) -> bool {
        let (name, rest) = line.split_once(' ').unwrap();
        let mut command = cmd(name);
        command.arg(Vec::from_iter(rest.split(' ')));
        self.servers
            .iter_mut()
            .any(|it| command.exec(&mut it.connection).is_ok())
    }

    fn read_source(&mut self) -> Data {
        let replica = self.replica();
        let masters = self
            .servers
            .iter_mut()
            .enumerate()
            .filter(|it| it.0 != replica);
        masters.flat_map(|it| it.1.read()).collect()
    }
}

/// Each transaction goes to whichever server takes it. With `chooses`, some leave a choice to that server.
fn write(
    servers: &[SocketAddr],
    mut dice: Rng,
    chooses: bool,
    confirmed: &AtomicU64,
    is_over: &AtomicBool,
) {
    let mut connections = Vec::from_iter(servers.iter().map(|_| None));
    while !is_over.load(SeqCst) {
        let (tag, n) = (
            Slot::at(dice.choice(SLOTS).unwrap()).some_tag(),
            dice.u8(..8),
        );
        let lines = match dice.u8(..if chooses { 8 } else { 6 }) {
            0 => format!("RPUSH @queue {n}; LMOVE @queue @done LEFT RIGHT; LTRIM @done -20 -1"),
            1 => format!("SET @session{n} 1 PX {SHORT_LIFE_MS}; PEXPIRE @session{n} 9000000"),
            2 => format!("SET @lock{n} 1 PX {SHORT_LIFE_MS}"),
            3 => format!("HSET @user name {n}; HSETEX @user PX {SHORT_LIFE_MS} FIELDS 1 token{n} 1"),
            4 => format!("ZINCRBY @board 1 {n}; DEL @session{n}"),
            5 => format!("GEOADD @places 13.{} 38.{} {}", dice.u8(..), dice.u8(..), dice.u8(..20)),
            6 => format!("HSET @user name {n}; HPEXPIRE @user 9000000 FIELDS 2 token{n} absent; HPERSIST @user FIELDS 2 token{n} token0"),
            _ => "GEOSEARCHSTORE @near @places FROMLONLAT 13.2 38.2 BYRADIUS 60 km COUNT 3 ANY; ZUNIONSTORE @far 1 @near".into(),
        };
        let mut pipe = redis::pipe();
        for line in format!("INCR @count; {lines}")
            .replace('@', &tag)
            .split("; ")
        {
            let (name, rest) = line.split_once(' ').unwrap();
            pipe.atomic().cmd(name).arg(Vec::from_iter(rest.split(' ')));
        }
        for (&addr, kept) in servers.iter().zip(&mut connections) {
            match pipe.exec(kept.get_or_insert_with(|| connect(addr, TIMEOUT).unwrap())) {
                Ok(()) => {
                    confirmed.fetch_add(1, SeqCst);
                    break;
                }
                Err(error) if error.is_io_error() => *kept = None,
                Err(_) => {}
            }
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}
