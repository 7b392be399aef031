//! All links between the servers begin to drop large packets, and stay so.

#[path = "../../../runtime/tests/own_network/mod.rs"]
mod own_network;

use crate::secure::Secured;
use own_network::{ETHERNET, drop_large_packets, is_in_own_network};
use scatterback::local::Settings;
use scatterback_client::{Client, Command};
use std::time::Duration;

const KEYS: usize = 40;

fn value(round: u8) -> Vec<u8> {
    vec![round; 30_000]
}

/// It is one request across all masters.
async fn write_all(client: &Client, round: u8) {
    let mut write = Command::write("MSET", "0").arg(value(round));
    for key in 1..KEYS {
        write = write.arg(key.to_string()).arg(value(round));
    }
    client.call(write).await.unwrap();
}

async fn read_all(client: &Client, round: u8) {
    for key in 0..KEYS {
        assert!(client.get(key.to_string()).await.unwrap() == Some(value(round)));
    }
}

fn replay_trade_and_move(tls: bool) {
    if !is_in_own_network(ETHERNET) {
        return;
    }
    let mut secured = Secured::new(Settings {
        tls,
        auth: tls,
        nodes: 6,
        coordinators: 1,
        ..Settings::default()
    });
    let cluster = &mut secured.cluster;
    let mut options = cluster.client_options().unwrap();
    options.timeout = Duration::from_secs(30);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(&cluster.client_addrs(), options));
    let client = client.unwrap();
    runtime.block_on(write_all(&client, 1));

    // Clients and operators call from 127.0.0.1.
    drop_large_packets("ip saddr != 127.0.0.1 ip daddr != 127.0.0.1");
    cluster.kill(&["node-0"]).unwrap();
    runtime.block_on(read_all(&client, 1));
    runtime.block_on(write_all(&client, 2));
    assert!(cluster.terminate("node-1").unwrap().success());
    runtime.block_on(read_all(&client, 2));
    runtime.block_on(write_all(&client, 3));
}

#[test]
fn replays_trades_and_moves_pass_links_that_drop_large_packets() {
    replay_trade_and_move(false);
}

#[test]
fn handshakes_pass_links_that_drop_large_packets() {
    replay_trade_and_move(true);
}
