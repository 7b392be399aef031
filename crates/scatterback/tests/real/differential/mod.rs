//! Scatterback against a real Valkey 9, on the same random commands.

mod channels;
mod compare;
mod events;
mod families;
mod feed;
mod functions;
mod lua;
mod script;
mod users;
mod wire;

use crate::harness::{PROGRAM, Ports, eventually, valkey_server};
use compare::Pair;
use scatterback::local::{Cluster, Settings};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use wire::Wire;

/// For each protocol, before each recovery and after the last.
const EPISODES: usize = 10_000;

/// These speak of the server itself, so the two are meant to differ.
const NOT_COMPARED: &[&str] = &[
    "auth",
    "capture",
    "client",
    "cluster",
    "command",
    "config",
    "hello",
    "info",
    "inslots",
    "lastsave",
    "latency",
    "module",
    "role",
    "quit",
    "reset",
    "slowlog",
    "time",
    "wait",
    "waitaof",
    "memory",
    "across",
    "object",
    "iftorn",
    "restorepart",
    "scars",
    "feed",
    "feedread",
    "quota",
];

#[test]
fn every_reply_is_valkeys_in_both_protocols_and_across_recoveries() {
    let (ports, dir) = (Ports::claim(), tempfile::tempdir().unwrap());
    let valkey = Valkey::start(dir.path(), ports.first + 17);
    // Valkey's slot never moves, so a rightful MOVED, after rebalancing or a false alarm, would be
    // a difference.
    let failure_timeout = Duration::from_secs(2);
    let settings = Settings {
        base_port: ports.first,
        allow_flush: true,
        rebalance: false,
        failure_timeout,
        ..Settings::default()
    };
    let mut cluster =
        Cluster::start(Path::new(PROGRAM), &dir.path().join("cluster"), &settings).unwrap();
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (ours, random) = (owner(&cluster).1, fastrand::Rng::with_seed(seed));
    let mut pair = Pair {
        ours,
        valkey: Wire::connect(valkey.addr).unwrap(),
        random,
        compared: 0,
    };
    assert_all_are_scripted(&mut pair.ours);

    for recoveries in 0..=2 {
        let name;
        (name, pair.ours) = owner(&cluster);
        pair.valkey = Wire::connect(valkey.addr).unwrap();
        let addr = pair.ours.addr();
        // A slot's scripts do not follow it, as they do not when Valkey fails over.
        pair.valkey.call("SCRIPT FLUSH").unwrap();
        for protocol in ["HELLO 2", "HELLO 3"] {
            pair.ours.call(protocol).unwrap();
            pair.valkey.call(protocol).unwrap();
            pair.compare_all_data();
            pair.compare(&lua::programs());
            channels::compare(&mut pair, addr, valkey.addr, protocol);
            pair.run(EPISODES);
            pair.swap_dumps();
            pair.run_on_collections(EPISODES / 2);
            pair.swap_dumps();
            families::compare(&mut pair, EPISODES / 2);
            functions::compare(&mut pair);
            users::compare(&mut pair);
        }
        if recoveries == 1 {
            events::compare(&mut pair, EPISODES);
        }
        if recoveries < 2 {
            let commands = script::large_hash(&mut pair.random);
            pair.compare(&commands);
            pair.swap_dumps();
            cluster.kill(&[name]).unwrap();
        }
    }
    println!("{} replies agreed", pair.compared);
}

fn assert_all_are_scripted(ours: &mut Wire) {
    let templates = [
        script::ON_KEYS,
        script::ON_COLLECTIONS,
        script::KEYLESS,
        script::OUTSIDE_TRANSACTIONS,
        &["MULTI", "ONCE", "DUMP"],
        // Each server has its own cursors, and ends its steps at other keys.
        &["CLUSTERSCAN"],
        channels::COMMANDS,
        families::COMMANDS,
        functions::COMMANDS,
        users::COMMANDS,
        NOT_COMPARED,
    ];
    let scripted: Vec<_> = templates
        .concat()
        .iter()
        .map(|line| line.split(' ').next().unwrap().to_lowercase())
        .collect();
    for name in ours.call("COMMAND LIST").unwrap().items {
        assert!(
            scripted.contains(&name.text[1..].to_owned()),
            "{name:?} is never tried"
        );
    }
}

/// The node with the script's keys, once it serves all its slots and takes writes.
fn owner(cluster: &Cluster) -> (String, Wire) {
    let serves = |addr| {
        let mut wire = Wire::connect(addr).ok()?;
        let mut probes = ["SET {t}probe 1", "DEL {t}probe", "DBSIZE"].into_iter();
        probes
            .all(|probe| wire.call(probe).is_ok_and(|reply| reply.kind != '-'))
            .then_some(wire)
    };
    eventually("a node serves the keys", || {
        let mut nodes = cluster.nodes().iter();
        nodes
            .find_map(|node| Some((node.name.clone(), serves(node.client_addr?)?)))
            .ok_or("none does")
    })
}

/// In cluster mode, with every slot.
struct Valkey {
    process: Child,
    addr: SocketAddr,
}

impl Valkey {
    fn start(dir: &Path, port: u16) -> Valkey {
        let process = Command::new(valkey_server())
            .args([
                "--bind",
                "127.0.0.1",
                "--save",
                "",
                // Or a blocked command would time out only every 100 ms.
                "--hz",
                "500",
                "--cluster-enabled",
                "yes",
            ])
            .args([
                "--port",
                &port.to_string(),
                "--cluster-port",
                &(port + 1).to_string(),
            ])
            .current_dir(dir)
            .stdout(Stdio::null())
            .spawn()
            .expect("scripts/install installs Valkey, or VALKEY_SERVER names it");
        let valkey = Valkey {
            process,
            addr: ([127, 0, 0, 1], port).into(),
        };
        let mut wire = eventually("Valkey listens", || Wire::connect(valkey.addr));
        assert!(
            wire.call("INFO server")
                .unwrap()
                .text
                .contains("valkey_version:9.")
        );
        wire.call("CLUSTER ADDSLOTSRANGE 0 16383").unwrap();
        eventually("Valkey serves", || {
            Some(wire.call("GET k").unwrap())
                .filter(|reply| reply.kind != '-')
                .ok_or(())
        });
        valkey
    }
}

impl Drop for Valkey {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
