//! A loaded master is paused until it has been declared dead, or is restarted, and the disks' bytes are counted.

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use redis::{Cmd, InfoDict};
use rustix::process::Pid;
use scatterback::local::{Cluster, Role, Settings};
use std::collections::HashMap;

const KEYS: usize = 2000;
const VALUE_BYTES: usize = 8000;
const DATA_BYTES: u64 = (KEYS * VALUE_BYTES) as u64;

/// By process, since a node's next one counts from 0.
fn disk_bytes(fixture: &Fixture, line: &str) -> HashMap<Pid, u64> {
    let of_node = |node: &String| {
        let info: InfoDict = fixture.ask(node, &redis::cmd("INFO")).unwrap();
        (
            fixture.cluster.pid_of(node).unwrap(),
            info.get(line).unwrap(),
        )
    };
    fixture.names(Role::Node).iter().map(of_node).collect()
}

fn await_owner(fixture: &Fixture, key: &str, is_wanted: impl Fn(&str) -> bool) -> String {
    eventually("the slot changes its owner", || {
        let owner = Some(fixture.owner("node-1", key));
        owner.filter(|it| is_wanted(it)).ok_or("not yet")
    })
}

#[test]
fn a_woken_master_gets_its_slots_back_without_new_copies() {
    let pause = |it: &mut Cluster| it.pause("node-0").unwrap();
    check_return(pause, |it| it.resume("node-0").unwrap());
}

#[test]
fn so_does_the_next_process_of_a_node_that_was_stopped() {
    let stop = |it: &mut Cluster| assert!(it.terminate("node-0").unwrap().success());
    check_return(stop, |it| it.restart("node-0").unwrap());
}

#[test]
fn a_local_cluster_is_rolled_under_traffic() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let slots = |it: &mut Fixture| {
        Vec::from_iter(it.cluster.status().unwrap().nodes.iter().map(|it| it.slots))
    };
    let (before, traffic) = (slots(&mut fixture), fixture.traffic());
    for name in [Role::Coordinator, Role::Node]
        .map(|it| fixture.names(it))
        .concat()
    {
        fixture.cluster.roll(&name, PROGRAM.as_ref()).unwrap();
    }
    traffic.check();
    assert_eq!(slots(&mut fixture), before);
    fixture.check_data();
}

fn check_return(go_away: fn(&mut Cluster), come_back: fn(&mut Cluster)) {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let (tag, _) = fixture.key_on("node-0");
    let key = |number: usize| format!("{{{tag}}}:{number}");
    let value = |number: usize| format!("{number:0VALUE_BYTES$}");
    let mut load = redis::pipe();
    (0..KEYS).for_each(|it| _ = load.set(key(it), value(it)));
    load.exec(&mut fixture.connect("node-0").unwrap()).unwrap();
    let traffic = fixture.traffic();
    let lines = ["disk_bytes_read", "disk_bytes_written"];
    let before = lines.map(|line| disk_bytes(&fixture, line));

    go_away(&mut fixture.cluster);
    let heir = await_owner(&fixture, &tag, |it| it != "node-0");
    eventually("the heir takes a write", || {
        fixture.ask::<()>(&heir, &Cmd::del(key(0)))
    });
    come_back(&mut fixture.cluster);
    await_owner(&fixture, &tag, |it| it == "node-0");
    traffic.check();
    eventually("the dead log is retired", || {
        let recoveries = fixture.cluster.status().unwrap().recoveries;
        let is_retired = recoveries.iter().all(|it| it.copied.is_some());
        is_retired.then_some(()).ok_or("not yet")
    });
    let [read, written] = [0, 1].map(|it| {
        let growth = |(pid, bytes): (Pid, u64)| bytes - before[it].get(&pid).unwrap_or(&0);
        disk_bytes(&fixture, lines[it])
            .into_iter()
            .map(growth)
            .sum::<u64>()
    });
    println!("{read} bytes read and {written} written, for {DATA_BYTES}");
    // New copies would be three times the data. The heirs may have read some, on a slow machine.
    assert!(written < DATA_BYTES && read < 2 * DATA_BYTES);

    // The old log's files are deleted by now, so these values come from their links.
    fixture.cluster.kill(&["node-0"]).unwrap();
    let heir = await_owner(&fixture, &tag, |it| it != "node-0");
    let all = Cmd::mget(Vec::from_iter((0..KEYS).step_by(5).map(key)));
    let found: Vec<Option<String>> = eventually("the keys answer", || fixture.ask(&heir, &all));
    let expected = (0..KEYS).step_by(5).map(|it| (it > 0).then(|| value(it)));
    assert!(expected.eq(found));
    fixture.check_data();
}
