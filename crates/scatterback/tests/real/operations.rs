//! Growing, draining and upgrading. `scatterback-bench operations` does the same at length, and
//! times the waits.

use crate::fixture::Fixture;
use crate::harness::{await_log, eventually};
use scatterback::local::{Role, Settings};
use scatterback_protocol::checksum::checksum;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

#[test]
fn added_nodes_fill_up_and_stop_with_the_rest() {
    let mut fixture = Fixture::start(Settings {
        nodes: 4,
        rebalance: true,
        ..Settings::default()
    });
    let traffic = fixture.traffic();
    let (code, text) = fixture.home.run("local add --nodes 2", "");
    assert!(code == 0 && text.contains("node-5 has joined"), "{text}");
    eventually("all six have their share", || {
        let slots: Vec<_> = fixture
            .cluster
            .status()
            .unwrap()
            .nodes
            .iter()
            .map(|node| node.slots)
            .collect();
        if slots.len() == 6 && slots.iter().all(|&slots| slots > 2000) {
            Ok(())
        } else {
            Err(slots)
        }
    });
    fixture.check_data();
    traffic.check();
    fixture.cluster.stop().unwrap();
    assert!(
        fixture
            .home
            .run("local down", "")
            .1
            .contains("is not running")
    );
}

#[test]
fn neither_a_rolling_restart_nor_a_drain_needs_a_recovery() {
    let mut fixture = Fixture::start(Settings {
        rebalance: true,
        ..Settings::default()
    });
    let traffic = fixture.traffic();
    for name in [Role::Coordinator, Role::Node]
        .map(|role| fixture.names(role))
        .concat()
    {
        assert!(fixture.cluster.terminate(&name).unwrap().success());
        fixture.restart(&[name]);
        fixture.wait_until_ready();
    }
    let (code, text) = fixture.home.run("drain node-1", "");
    assert!(code == 0 && text.contains("can be stopped"), "{text}");
    fixture.cluster.kill(&["node-1"]).unwrap();
    let status = eventually("it is missed", || {
        let status = fixture.cluster.status().unwrap();
        if status.nodes.iter().any(|node| !node.member.up) {
            Ok(status)
        } else {
            Err(status.nodes)
        }
    });
    assert_eq!(status.recoveries, []);
    fixture.check_data();
    traffic.check();

    assert_eq!(fixture.home.run("drain node-2", "").0, 0);
    let (code, text) = fixture.home.run("drain node-3", "");
    assert!(
        code != 0 && text.contains("only 3 machines would be left"),
        "{text}"
    );
}

#[test]
fn a_dead_node_is_missed_until_it_is_drained() {
    let mut fixture = Fixture::start(Settings::default());
    fixture.cluster.kill(&["node-1"]).unwrap();
    let is_missed = || fixture.home.run("status", "").1.contains("1 DOWN: node-1");
    eventually("it is missed", || is_missed().then_some(()).ok_or(()));
    assert_eq!(fixture.home.run("drain node-1", "").0, 0);
    assert!(!is_missed());
    fixture.check_data();
}

#[test]
fn the_drain_of_a_dead_node_fails_if_a_recovery_may_need_its_disk() {
    let mut fixture = Fixture::start(Settings::default());
    let nodes = fixture.names(Role::Node);
    fixture.cluster.kill(&nodes[1..]).unwrap();
    eventually("the deaths are known", || {
        let status = fixture.cluster.status().unwrap();
        let up = status.nodes.iter().filter(|it| it.member.up).count();
        (up == 1).then_some(()).ok_or(up)
    });
    let (code, text) = fixture.home.run("drain node-1", "");
    assert!(code == 1 && text.contains("keep its disk"), "{text}");
    let text = fixture.home.run("status", "").1;
    assert!(!text.contains("Copies       all"), "{text}");
}

#[test]
fn a_node_that_advertises_anothers_address_is_refused_and_harms_nobody() {
    let mut fixture = Fixture::start(Settings::default());
    let logs = |fixture: &mut Fixture| {
        let nodes = fixture.cluster.status().unwrap().nodes;
        Vec::from_iter(nodes.iter().map(|it| (it.member.log, it.member.up)))
    };
    let before = logs(&mut fixture);
    let (sound, port) = (fixture.cluster.nodes()[0].clone(), fixture.home.ports.first);
    let coordinators =
        (fixture.cluster.processes().iter()).filter(|it| it.role == Role::Coordinator);
    let said = fixture.home.dir.path().join("new.log");
    let mut new = Command::new(&sound.argv[0])
        .args(["node", "--name=new", "--machine=new", "--data-dir"])
        .arg(fixture.home.dir.path().join("new"))
        .arg(format!("--client-addr=127.0.0.1:{}", port + 17))
        .arg(format!("--peer-addr=127.0.0.1:{}", port + 18))
        .arg(format!("--advertise-peer-addr={}", sound.peer_addr))
        .args(coordinators.map(|it| format!("--coordinators={}", it.peer_addr)))
        .stderr(std::fs::File::create(&said).unwrap())
        .spawn()
        .unwrap();
    let after = eventually("the new node gives up, or does harm", || {
        let after = logs(&mut fixture);
        let is_over = after != before || new.try_wait().unwrap().is_some();
        is_over.then_some(after).ok_or("it still asks")
    });
    drop(new.kill().and_then(|()| new.wait()));
    assert_eq!(after, before);
    await_log(&said, "belongs to the node named node-0");
    fixture.check_data();
}

#[test]
fn a_peer_of_an_unknown_version_is_refused_and_both_sides_say_why() {
    const HELLO: &[u8] = b"SCBK\x63\0 and whatever version 99 says next";
    let fixture = Fixture::start(Settings::default());
    let node = &fixture.cluster.nodes()[0];
    let (mut caller, mut answer) = (TcpStream::connect(node.peer_addr).unwrap(), Vec::new());
    caller.write_all(HELLO).unwrap();
    caller.read_to_end(&mut answer).unwrap();
    assert!(answer.starts_with(b"SCBK"));
    await_log(&node.log_path(), "speaks version 99");

    let listener = TcpListener::bind(("127.0.0.1", fixture.home.ports.first + 18)).unwrap();
    let mut status = Command::new(&node.argv[0]);
    status
        .arg("status")
        .arg(format!("--coordinators={}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            drop(
                caller
                    .write_all(HELLO)
                    .and_then(|()| caller.read_to_end(&mut Vec::new())),
            );
        }
    });
    assert!(
        String::from_utf8(status.output().unwrap().stderr)
            .unwrap()
            .contains("speaks version 99")
    );
}

#[test]
fn a_file_of_an_unknown_version_stops_the_node_and_is_left_alone() {
    let mut fixture = Fixture::start(Settings::default());
    let node = fixture.cluster.nodes()[0].clone();
    fixture.cluster.kill(&[&node.name]).unwrap();
    // Each file begins with a block: a checksum of the rest of it, and then the version.
    for (ending, block_bytes) in [("identity", 64), (".head", 128)] {
        let files = std::fs::read_dir(&node.data_dir)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let mut files = files.filter(|path| path.to_str().unwrap().ends_with(ending));
        let path = files
            .find(|path| path.metadata().unwrap().len() > 0)
            .unwrap();
        let ours = std::fs::read(&path).unwrap();
        let mut newer = ours.clone();
        newer[4] = 99;
        let sum = checksum(&newer[4..block_bytes]);
        newer[..4].copy_from_slice(&sum.to_le_bytes());
        std::fs::write(&path, &newer).unwrap();

        fixture.cluster.restart(&node.name).unwrap();
        let death = eventually("it stops", || fixture.cluster.unasked_death().ok_or(ending));
        assert!(
            death.contains(&format!("{ending} is in format 99")),
            "{death}"
        );
        assert!(std::fs::read(&path).unwrap() == newer);
        std::fs::write(&path, ours).unwrap();
    }
}
