//! The Rust client's requests that block, or that their callers drop.

use crate::fixture::Fixture;
use futures_util::future::join_all;
use scatterback::local::Settings;
use scatterback_client::{Client, Command, Options, Reply, Slot};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(20);

async fn start(timeout: Duration) -> (Fixture, Client) {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let options = Options {
        timeout,
        ..Options::default()
    };
    let client = Client::connect(&fixture.cluster.client_addrs(), options).await;
    (fixture, client.unwrap())
}

async fn await_blocked(client: &Client, count: usize) {
    let (node, line) = (
        client.owner(Slot::of(b"q")),
        format!("blocked_clients:{count}"),
    );
    let is_so = async || {
        let info = client
            .call_node(node, Command::keyless("INFO").arg("clients"))
            .await;
        let info = info.ok().and_then(Reply::into_bytes).unwrap_or_default();
        String::from_utf8_lossy(&info).contains(&line)
    };
    let wait = async {
        while !is_so().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect(&line);
}

#[tokio::test]
async fn a_blocked_command_holds_up_no_other_and_outlasts_the_timeout() {
    let (_fixture, client) = start(Options::default().timeout).await;
    let pop = client.call(Command::write("BLPOP", "q").arg("0"));
    let push = async {
        await_blocked(&client, 1).await;
        client.set("{q}other", "1").await.unwrap();
        sleep(Options::default().timeout + Duration::from_millis(2500)).await;
        client
            .call(Command::write("RPUSH", "q").arg("job"))
            .await
            .unwrap();
    };
    let job = ["q", "job"].map(|it| Reply::Bytes(it.into()));
    assert_eq!(tokio::join!(pop, push).0, Ok(Reply::Array(job.into())));
}

#[tokio::test]
async fn a_dropped_pop_takes_no_later_element() {
    let (_fixture, client) = start(3 * PATIENCE).await;
    tokio::select! {
        reply = client.call(Command::write("BLPOP", "q").arg("0")) => panic!("{reply:?}"),
        () = await_blocked(&client, 1) => {}
    }
    await_blocked(&client, 0).await;
    client
        .call(Command::write("RPUSH", "q").arg("job"))
        .await
        .unwrap();
    assert_eq!(
        client.call(Command::read("LLEN", "q")).await,
        Ok(Reply::Integer(1))
    );
}

/// This thread is the runtime's only one, so none of the client's tasks runs after the drop.
#[tokio::test]
async fn a_dropped_pop_ends_at_once() {
    let (fixture, client) = start(3 * PATIENCE).await;
    let (owner, pop) = (fixture.owner("node-0", "q"), Command::write("BLPOP", "q"));
    tokio::select! {
        reply = client.call_node(client.owner(Slot::of(b"q")), pop.arg("0")) => panic!("{reply:?}"),
        () = await_blocked(&client, 1) => {}
    }
    let began = std::time::Instant::now();
    let info = || fixture.ask::<String>(&owner, redis::cmd("INFO").arg("clients"));
    while !info().unwrap().contains("blocked_clients:0") {
        assert!(began.elapsed() < PATIENCE, "it still waits");
    }
}

/// To a node, a caller that is not polled looks like one whose close was lost.
#[tokio::test]
async fn an_element_is_popped_only_for_a_caller_that_is_still_there() {
    let (_fixture, client) = start(3 * PATIENCE).await;
    let mut pop = std::pin::pin!(client.call(Command::write("BLPOP", "q").arg("0")));
    tokio::select! {
        reply = &mut pop => panic!("{reply:?}"),
        () = await_blocked(&client, 1) => {}
    }
    let push = client.call(Command::write("RPUSH", "q").arg("job"));
    push.await.unwrap();
    await_blocked(&client, 0).await;
    let length = client.call(Command::read("LLEN", "q")).await;
    assert_eq!(length, Ok(Reply::Integer(1)));
    let job = ["q", "job"].map(|it| Reply::Bytes(it.into()));
    assert_eq!(pop.await, Ok(Reply::Array(job.into())));
}

#[tokio::test]
async fn an_endless_script_that_was_dropped_is_not_run_again_to_settle_it() {
    let (_fixture, client) = start(PATIENCE).await;
    let endless = client.call(Command::write("EVAL", "while true do end").number(0));
    timeout(Duration::from_millis(500), endless)
        .await
        .unwrap_err();
    assert_eq!(client.set("k", "1").await, Ok(()));
}

/// The older writes are more than the sockets hold, and the end of one leaves only once this thread is free again.
#[tokio::test]
async fn a_dropped_write_replaces_no_newer_one_through_another_client() {
    let fixture = Fixture::start_keeping_timeout(Settings {
        rebalance: false,
        failure_timeout: Duration::from_secs(10),
        ..Settings::default()
    });
    let client = Client::connect(&fixture.cluster.client_addrs(), Options::default()).await;
    let (client, owner) = (client.unwrap(), fixture.owner("node-0", "k"));
    client.set("k", "first").await.unwrap();
    let value = vec![0; 500_000];
    let older = (0..40).map(|_| client.set("k", &value));
    fixture.cluster.pause(&owner).unwrap();
    assert!(
        timeout(Duration::from_secs(1), join_all(older))
            .await
            .is_err()
    );
    fixture.cluster.resume(&owner).unwrap();
    (fixture.ask::<()>(&owner, redis::cmd("SET").arg("k").arg("new"))).unwrap();
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        let length = fixture.ask::<usize>(&owner, redis::cmd("STRLEN").arg("k"));
        assert_eq!(length.unwrap(), 3, "the older write has run last");
    }
}
