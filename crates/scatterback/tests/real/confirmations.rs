//! How a real master has its reads confirmed: by datagram, over connections, or not at all.

use crate::harness::eventually;
use crate::secure::Secured;
use scatterback::local::Settings;
use scatterback_client::{Client, Command, Slot};
use std::net::UdpSocket;

const KEY: &str = "key";

/// Restarts each node with these further flags. `meanwhile` comes while it is down.
fn cluster<T>(tls: bool, flags: &[&str], meanwhile: impl Fn(&str) -> T) -> (Secured, Vec<T>) {
    let mut secured = Secured::new(Settings {
        tls,
        auth: tls,
        nodes: 5,
        rebalance: false,
        ..Secured::settings()
    });
    let mut kept = Vec::new();
    for node in secured.cluster.nodes().to_vec() {
        let mut argv = node.argv.clone();
        if let Some(at) = argv.iter().position(|it| flags.first() == Some(&&**it)) {
            argv.drain(at..at + 2);
        }
        argv.extend(flags.iter().map(|&it| it.into()));
        secured.cluster.terminate(&node.name).unwrap();
        kept.push(meanwhile(&node.peer_addr.to_string()));
        secured.cluster.restart_with(&node.name, argv).unwrap();
        secured.cluster.wait_until_ready(|_| Ok(())).unwrap();
    }
    eventually("the restarts have moved their last slot", || {
        let status = secured.cluster.status().unwrap();
        let moves = (status.slots_moving, status.recoveries.len());
        (moves == (0, 0)).then_some(()).ok_or(moves)
    });
    secured.set(KEY, "value");
    (secured, kept)
}

/// Reads so often on each of so many connections. Returns how many answers the master has had for
/// that by datagram, how many over connections, and how many reads it has left to their sender's witnesses.
fn read(secured: &Secured, connections: usize, reads: usize) -> [u64; 3] {
    let connect = async || {
        let (addrs, options) = (
            secured.cluster.client_addrs(),
            secured.cluster.client_options(),
        );
        Client::connect(&addrs, options.unwrap()).await.unwrap()
    };
    let count = async |client: &Client| {
        let master = client.owner(Slot::of(KEY.as_bytes()));
        let info = client.call_node(master, Command::keyless("INFO")).await;
        let info = String::from_utf8(info.unwrap().into_bytes().unwrap()).unwrap();
        [
            "confirmations_by_datagram:",
            "confirmations_by_connection:",
            "reads_witnessed:",
            "keyspace_hits:",
        ]
        .map(|name| {
            let number = info.lines().find_map(|line| line.strip_prefix(name));
            number.unwrap().parse::<u64>().unwrap()
        })
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let runtime = runtime.unwrap();
    let observer = runtime.block_on(connect());
    let before = runtime.block_on(count(&observer));
    runtime.block_on(async {
        for _ in 0..connections {
            let client = connect().await;
            for _ in 0..reads {
                assert_eq!(client.get(KEY).await.unwrap().unwrap(), b"value");
            }
        }
    });
    // A port thread reports what it has answered a little later.
    eventually("the master has counted exactly those reads", || {
        let after = runtime.block_on(count(&observer));
        let [ways @ .., served] = [0, 1, 2, 3].map(|way| after[way] - before[way]);
        (served == (connections * reads) as u64)
            .then_some(ways)
            .ok_or(served)
    })
}

#[test]
fn reads_are_confirmed_by_datagram_with_and_without_tls_and_a_second_thread() {
    for (tls, second, third) in [
        (true, "on", "off"),
        (true, "off", "off"),
        (false, "on", "off"),
        (true, "on", "on"),
    ] {
        let flags = ["--replication-thread", second, "--answering-thread", third];
        let (secured, _) = cluster(tls, &flags, |_| ());
        eventually("datagrams do most of the work", || {
            match read(&secured, 20, 1) {
                [(40..), (..20), 0] => Ok(()),
                answers => Err(answers),
            }
        });
    }
}

#[test]
fn nodes_that_cannot_use_udp_confirm_reads_over_their_connections() {
    let (secured, _sockets) = cluster(false, &[], |addr| UdpSocket::bind(addr).unwrap());
    let [by_datagram, by_connection, _] = read(&secured, 20, 1);
    assert!(by_datagram == 0 && by_connection >= 20, "{by_connection}");
}

#[test]
fn each_read_of_the_rust_client_is_confirmed() {
    const READS: u64 = 2000;
    let (secured, _) = cluster(false, &[], |_| ());
    let [by_datagram, by_connection, witnessed] = read(&secured, 1, READS as usize);
    let answers = by_datagram + by_connection;
    assert!(
        answers + 2 * witnessed >= 2 * READS,
        "{answers}, {witnessed}"
    );
}
