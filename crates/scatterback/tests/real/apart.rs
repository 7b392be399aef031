//! Clusters and machines must not be taken for one another, nor a sick cluster for a sound one.

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use redis::Commands;
use scatterback::local::{Role, Settings};
use scatterback_client::{Client, Options};
use std::io::copy;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

fn start() -> Fixture {
    Fixture::start_with_fixed_slots(Settings {
        nodes: 4,
        ..Settings::default()
    })
}

fn coordinator(fixture: &Fixture) -> SocketAddr {
    let mut processes = fixture.cluster.processes().iter();
    let found = processes.find(|it| it.role == Role::Coordinator);
    found.unwrap().peer_addr
}

fn run(words: &str) -> (i32, String) {
    let output = Command::new(PROGRAM).args(words.split(' ')).output();
    let output = output.unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into();
    (output.status.code().unwrap(), said)
}

/// An address whose new connections reach whichever node is set.
fn reusable_address(node: Arc<Mutex<SocketAddr>>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addr = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(*node.lock().unwrap()).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                std::thread::spawn(move || {
                    drop(copy(&mut from, &mut to));
                    to.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
    addr
}

#[tokio::test]
async fn nothing_is_asked_of_another_cluster() {
    let (mut ours, theirs) = (start(), start());
    let [our_node, their_node] = [&ours, &theirs].map(|it| it.cluster.client_addrs()[0]);
    let (both, controls) = (
        format!("--cluster {our_node},{their_node}"),
        format!(
            "--coordinators {},{}",
            coordinator(&ours),
            coordinator(&theirs)
        ),
    );
    let folder = ours.home.dir.path().join("snapshot");
    for words in [
        format!(
            "proxy --listen 127.0.0.1:{} {both}",
            ours.home.ports.first - 1
        ),
        format!("snapshot --to {} {both}", folder.display()),
        format!("status {controls}"),
        format!("drain node-0 {controls}"),
    ] {
        let (code, said) = run(&words);
        assert!(
            code != 0 && said.contains("two clusters"),
            "{words}: {said}"
        );
    }

    let behind = Arc::new(Mutex::new(our_node));
    let options = Options {
        timeout: Duration::from_secs(3),
        ..Options::default()
    };
    let seeds = [reusable_address(behind.clone())];
    let client = Client::connect(&seeds, options).await.unwrap();
    client.set("home", "ours").await.unwrap();
    *behind.lock().unwrap() = their_node;
    ours.cluster.kill(&ours.names(Role::Node)).unwrap();
    assert!(client.set("home", "strayed").await.is_err());
    assert_eq!(client.nodes()[0], our_node);
}

#[tokio::test]
async fn the_only_seed_that_answers_is_believed_only_if_it_knows_the_others() {
    let (mut ours, theirs) = (start(), start());
    let (our_nodes, their_node) = (
        ours.cluster.client_addrs(),
        theirs.cluster.client_addrs()[0],
    );
    ours.cluster.kill(&["node-0"]).unwrap();
    let connect = async |other, seconds| {
        let options = Options {
            timeout: Duration::from_secs(seconds),
            ..Options::default()
        };
        Client::connect(&[our_nodes[0], other], options).await
    };
    assert!(
        connect(their_node, 2).await.is_err(),
        "it has joined another cluster"
    );
    connect(our_nodes[1], 60).await.unwrap();
}

#[tokio::test]
async fn a_cluster_that_has_most_of_a_clients_seeds_is_not_joined() {
    let (mut ours, theirs) = (start(), start());
    let mut seeds = theirs.cluster.client_addrs()[..2].to_vec();
    seeds.push(ours.cluster.client_addrs()[0]);
    ours.cluster.kill(&["node-0"]).unwrap();
    let client = Client::connect(&seeds, Options::default()).await;
    assert!(client.is_err(), "it has joined another cluster");
}

#[tokio::test]
async fn a_client_that_names_its_cluster_joins_that_alone_whatever_its_seeds() {
    let (mut ours, theirs) = (start(), start());
    let coordinators = ours.names(Role::Coordinator);
    ours.cluster.kill(&coordinators).unwrap();
    let first = ours
        .cluster
        .processes()
        .iter()
        .find(|it| it.name == coordinators[0]);
    let argv = [
        first.unwrap().argv.clone(),
        vec!["--cluster-name=ours".into()],
    ]
    .concat();
    ours.cluster.restart_with(&coordinators[0], argv).unwrap();
    let connect = async |seeds: &[SocketAddr], name: &str, seconds| {
        let options = Options {
            cluster_name: Some(name.into()),
            timeout: Duration::from_secs(seconds),
            ..Options::default()
        };
        Client::connect(seeds, options)
            .await
            .map_err(|it| it.to_string())
    };
    let strangers = theirs.cluster.client_addrs();
    let nobody = ([127, 0, 0, 1], ours.home.ports.first - 1).into();
    let seeds = [&strangers[..], &[nobody], &ours.cluster.client_addrs()[..1]].concat();
    let client = connect(&seeds, "ours", 60).await.unwrap();
    client.set("whose", "ours").await.unwrap();
    let whose = |it: &Fixture| {
        eventually("it is read", || {
            it.hasty_client().get::<_, Option<String>>("whose")
        })
    };
    assert_eq!([&ours, &theirs].map(whose), [Some("ours".into()), None]);

    // The next coordinator is given no name, and keeps that of the first.
    ours.cluster.kill(&coordinators[..1]).unwrap();
    ours.cluster.restart(&coordinators[1]).unwrap();
    eventually("the next is active", || ours.cluster.status());
    connect(&seeds, "ours", 60).await.unwrap();
    assert!(
        connect(&strangers, "ours", 2).await.is_err(),
        "it has joined another cluster"
    );
    assert!(
        connect(&seeds, "theirs", 2).await.is_err(),
        "it has joined another cluster"
    );
}

#[test]
fn status_fails_while_too_few_machines_take_writes() {
    let mut fixture = start();
    fixture.cluster.kill(&["node-3"]).unwrap();
    let words = format!("status --coordinators {}", coordinator(&fixture));
    eventually("status names the cause", || match run(&words) {
        (4, said) if said.contains("and 3 are up") => Ok(()),
        other => Err(other),
    });
}

#[test]
fn a_node_that_spells_a_machine_in_another_way_joins_that_machine() {
    let mut fixture = start();
    let mut argv = fixture.cluster.nodes()[3].argv.clone();
    let at = argv.iter().position(|it| it == "--machine").unwrap();
    argv[at + 1] = " \"M0\".\r".into();
    fixture.cluster.kill(&["node-3"]).unwrap();
    fixture.cluster.restart_with("node-3", argv).unwrap();
    let machine = eventually("it joins again", || {
        let status = fixture.cluster.status().map_err(|it| it.to_string())?;
        let mut profiles = status.nodes.into_iter().map(|it| it.member.profile);
        let moved = profiles.find(|it| it.name == "node-3" && it.machine != "m3");
        moved.map(|it| it.machine).ok_or("not yet".to_owned())
    });
    assert_eq!(machine, "m0");
}
