//! Processes fail under load. Each test ends by checking the clients' history and all the earlier
//! data.

use crate::fixture::Fixture;
use crate::harness::eventually;
use crate::snapshots::{run, succeed, tool};
use redis::{Cmd, Value};
use rustix::process::{Signal, kill_process};
use scatterback::local::{Role, Settings, StoreKind};
use scatterback_protocol::Addr;
use scatterback_protocol::admin::IncompleteLog;
use scatterback_protocol::slot::SLOT_COUNT;
use std::collections::BTreeMap;

#[test]
fn a_killed_master_is_recovered_and_rejoins() {
    let mut fixture = Fixture::start(Settings::default());
    let traffic = fixture.traffic();
    fixture.cluster.kill(&["node-0"]).unwrap();
    fixture.check_data();
    fixture.restart(&["node-0"]);
    fixture.wait_until_ready();
    fixture.cluster.kill(&["node-1", "node-2"]).unwrap();
    fixture.wait_until_ready();
    traffic.check();
    fixture.check_data();
}

#[test]
fn a_whole_zone_is_killed_once_status_allows_it() {
    let mut fixture = Fixture::start(Settings {
        nodes: 9,
        racks: std::num::NonZero::new(9),
        zones: std::num::NonZero::new(3),
        absorb_zone: true,
        ..Settings::default()
    });
    let traffic = fixture.traffic();
    eventually("a zone can be lost", || {
        let (_, screen) = fixture.home.run("status", "");
        let line = "3. Can one be lost? By copies: yes. By memory: yes, and growth is limited";
        screen.contains(line).then_some(()).ok_or(screen)
    });
    let zone = ["node-1", "node-4", "node-7", "coordinator-1"];
    fixture.cluster.kill(&zone).unwrap();
    fixture.wait_until_ready();
    traffic.check();
    fixture.check_data();
}

#[test]
fn a_paused_master_that_wakes_answers_nothing() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let traffic = fixture.traffic();
    let (key, _) = fixture.key_on("node-0");
    let key = format!("{{{key}}}:fresh");
    fixture.ask::<()>("node-0", &Cmd::set(&key, "old")).unwrap();
    let mut zombie = [(); 2].map(|()| fixture.connect("node-0").unwrap());
    zombie
        .iter_mut()
        .for_each(|connection| redis::cmd("PING").exec(connection).unwrap());

    fixture.cluster.pause("node-0").unwrap();
    let successor = eventually("the slot has a new owner", || {
        Some(fixture.owner("node-1", &key))
            .filter(|owner| owner != "node-0")
            .ok_or("not yet")
    });
    eventually("the new owner takes a write", || {
        fixture.ask::<()>(&successor, &Cmd::set(&key, "new"))
    });
    // These are the first things that it sees on waking.
    for (connection, command) in zombie
        .iter_mut()
        .zip([Cmd::get(&key), Cmd::set(&key, "zombie")])
    {
        connection
            .send_packed_command(&command.get_packed_command())
            .unwrap();
    }
    fixture.cluster.resume("node-0").unwrap();
    for connection in &mut zombie {
        let reply = connection.recv_response();
        assert!(
            matches!(reply, Err(_) | Ok(Value::ServerError(_))),
            "the zombie answered {reply:?}"
        );
    }
    fixture.wait_until_ready();
    let owner = fixture.owner("node-0", &key);
    assert_eq!(
        eventually("the key answers", || fixture
            .ask::<String>(&owner, &Cmd::get(&key))),
        "new"
    );
    traffic.check();
    fixture.check_data();
}

#[test]
fn an_unreachable_tail_keeps_its_keys_unavailable_until_the_backups_return() {
    let LostTail {
        mut fixture,
        backups,
        also_lost,
        incomplete,
    } = lose_a_tail();
    let traffic = fixture.traffic();
    let (code, report) = fixture.home.run("status", "");
    assert_eq!(code, 3, "{report}");
    let told = report
        .split_once(&format!("Log {} of node-0", incomplete.log))
        .unwrap()
        .1;
    let silent = told
        .lines()
        .find(|line| line.contains("Silent backups"))
        .unwrap();
    assert!(
        backups.iter().all(|backup| silent.contains(backup)),
        "{report}"
    );

    fixture.restart(&backups);
    // Once in 19 runs, one of them had its own head on the other three, and waits for node-0 (rule
    // 4).
    let waiting = eventually("the log is back without its master", || {
        let status = fixture.cluster.status().unwrap();
        let is_back = status
            .recoveries
            .iter()
            .any(|it| it.log == incomplete.log && it.copied.is_some());
        let needs_node_0 = |other: &IncompleteLog| {
            also_lost.contains(&other.node)
                && !other.end_proven
                && other.silent_backups == ["node-0"]
        };
        let is_settled = match &status.incomplete[..] {
            [] => status.slots_served == SLOT_COUNT,
            others => others.iter().all(needs_node_0),
        };
        if is_back && is_settled {
            Ok(status.incomplete)
        } else {
            Err(format!("{status:?}"))
        }
    });
    if !waiting.is_empty() {
        fixture.restart(&["node-0"]);
    }
    fixture.wait_until_ready();
    assert_eq!(fixture.home.run("status", "").0, 0);
    traffic.check();
    fixture.check_data();
}

#[test]
fn a_loss_is_accepted_only_when_an_operator_confirms_it() {
    let LostTail {
        mut fixture,
        incomplete: IncompleteLog { log, .. },
        ..
    } = lose_a_tail();
    assert_eq!(fixture.home.run("accept-loss 999999 --yes", "").0, 1);
    let (code, warning) = fixture.home.run(&format!("accept-loss {log}"), "y\n");
    assert!(code == 1 && warning.contains("node-0"), "{warning}");
    for estimate in [
        "Slots              0-",
        "those that were written last",
        "Written ",
    ] {
        assert!(warning.contains(estimate), "{warning}");
    }
    assert!(
        fixture
            .cluster
            .status()
            .unwrap()
            .incomplete
            .iter()
            .any(|incomplete| incomplete.log == log)
    );

    assert_eq!(
        fixture
            .home
            .run(
                &format!("accept-loss {log} --serve-older"),
                &format!("{log}\n")
            )
            .0,
        0
    );
    // The backups were masters too, and may have held each other's segments.
    eventually("every slot is served", || {
        for incomplete in fixture.cluster.status().unwrap().incomplete {
            fixture.home.run(
                &format!("accept-loss {} --yes --serve-older", incomplete.log),
                "",
            );
        }
        Some(fixture.home.run("status", ""))
            .filter(|(code, _)| *code == 0)
            .ok_or("not yet")
    });
    fixture.check_data_with(|found, written| assert!(found.is_none_or(|found| found == written)));
}

#[test]
fn after_a_loss_keys_are_refused_until_they_are_restored_or_released() {
    let (folder, mut tag) = (tempfile::tempdir().unwrap(), String::new());
    let LostTail {
        mut fixture,
        backups,
        ..
    } = lose_a_tail_after(|fixture| {
        tag = format!("{{{}}}", fixture.key_on("node-0").0);
        let write = |command: Cmd| fixture.ask::<()>("node-0", &command).unwrap();
        write(Cmd::rpush(format!("{tag}list"), Vec::from_iter(0..2000)));
        write(Cmd::set(format!("{tag}healed"), "old"));
        succeed(tool("snapshot", &fixture.cluster.client_addrs(), &["--to"]).arg(folder.path()));
        write(Cmd::set(format!("{tag}late"), "unsaved"));
    });
    eventually("every slot is served", || {
        for incomplete in fixture.cluster.status().unwrap().incomplete {
            (fixture.home).run(&format!("accept-loss {} --yes", incomplete.log), "");
        }
        let (code, screen) = fixture.home.run("status", "");
        (code == 0 && screen.contains("REFUSE SOME KEYS"))
            .then_some(())
            .ok_or(screen)
    });
    let mut nodes = fixture.cluster.nodes().iter();
    let survivor = nodes
        .find(|it| it.name != "node-0" && !backups.contains(&it.name))
        .unwrap();
    let (owner, addrs) = (
        fixture.owner(&survivor.name, &tag),
        [survivor.client_addr.unwrap()],
    );
    let ask = |command: Cmd| match fixture.ask::<Option<String>>(&owner, &command) {
        Ok(value) => value.unwrap_or("nil".into()),
        Err(error) => error.code().unwrap_or_default().into(),
    };
    let values = || {
        let [healed, late, never] =
            ["healed", "late", "never"].map(|it| Cmd::get(format!("{tag}{it}")));
        [Cmd::lindex(format!("{tag}list"), 1999), healed, late, never].map(ask)
    };
    assert_eq!(values(), ["TORN"; 4]);
    ask(Cmd::set(format!("{tag}healed"), "new"));
    let (code, said) = run(&mut tool("torn", &addrs, &[]));
    assert!(
        code == 0 && said.contains("also refuse scans") && !said.contains("}healed"),
        "{said}"
    );
    let later = tempfile::tempdir().unwrap();
    let (code, said) = run(tool("snapshot", &addrs, &["--to"]).arg(later.path()));
    assert!(
        code == 0 && said.contains("may lack further keys"),
        "{said}"
    );

    succeed(tool("restore", &addrs, &["--torn"]).arg(folder.path()));
    assert_eq!(values(), ["1999", "new", "TORN", "TORN"]);
    fixture.check_data();
    assert_eq!(run(&mut tool("torn", &addrs, &["--delete"])).0, 1);
    succeed(&mut tool("torn", &addrs, &["--delete", "--yes"]));
    assert_eq!(values(), ["1999", "new", "nil", "nil"]);
    fixture.check_data();
    eventually("no slot has a scar", || {
        let count = fixture.cluster.status().unwrap().slots_scarred();
        (count == 0).then_some(()).ok_or(count)
    });
}

#[test]
fn with_confirm_disks_a_restart_of_everything_waits_for_one_command() {
    let mut fixture = Fixture::start(Settings {
        confirm_disks: true,
        ..Settings::default()
    });
    let everything = [Role::Coordinator, Role::Node]
        .map(|role| fixture.names(role))
        .concat();
    fixture.cluster.kill(&everything).unwrap();
    fixture.restart(&everything);
    eventually("every log waits for the operator", || {
        let status = fixture.cluster.status().map_err(|it| it.to_string())?;
        let waiting = status.incomplete.iter().filter(|it| it.awaits_confirmation);
        let slots: usize = waiting.flat_map(|it| &it.slots).map(|it| it.count()).sum();
        (slots == SLOT_COUNT)
            .then_some(())
            .ok_or(format!("{status:?}"))
    });
    let (code, report) = fixture.home.run("status", "");
    assert!(code == 3 && report.contains("confirm-disks"), "{report}");
    assert_eq!(fixture.home.run("confirm-disks", "y\n").0, 1);
    assert_eq!(fixture.cluster.status().unwrap().slots_served, 0);
    assert_eq!(fixture.home.run("confirm-disks", "intact\n").0, 0);
    fixture.check_data();
}

#[test]
fn confirm_disks_names_a_folder_that_is_a_copy() {
    let mut fixture = Fixture::start(Settings::default());
    let everything = [Role::Coordinator, Role::Node].map(|role| fixture.names(role));
    fixture.cluster.kill(&everything.concat()).unwrap();
    for node in fixture.cluster.nodes() {
        let notes = scatterback_runtime::Notes::path_for(&node.data_dir).unwrap();
        std::fs::remove_file(notes).unwrap();
    }
    let folder = &fixture.cluster.nodes()[2].data_dir;
    let original = folder.with_extension("original");
    std::fs::rename(folder, &original).unwrap();
    let copied = std::process::Command::new("cp")
        .arg("-a")
        .args([&original, folder])
        .status();
    assert!(copied.unwrap().success());
    fixture.home.run("local up --detach", "");
    eventually("the copy is named, and it alone", || {
        let (_, said) = fixture.home.run("confirm-disks", "no\n");
        said.contains("have not merely restarted: node-2.")
            .then_some(())
            .ok_or(said)
    });
}

/// A reboot takes the nodes' notes, and with them the proof that their disks are whole.
#[test]
fn after_a_power_cut_local_up_names_the_command_that_ends_the_wait() {
    let mut fixture = Fixture::start(Settings::default());
    let everything = [Role::Coordinator, Role::Node]
        .map(|role| fixture.names(role))
        .concat();
    fixture.cluster.kill(&everything).unwrap();
    for node in fixture.cluster.nodes() {
        let notes = scatterback_runtime::Notes::path_for(&node.data_dir).unwrap();
        std::fs::remove_file(notes).unwrap();
    }
    let (code, report) = fixture.home.run("local up --detach", "");
    assert!(code == 1 && report.contains("confirm-disks"), "{report}");
    eventually("the operator's word frees every key", || {
        fixture.home.run("confirm-disks --yes", "");
        let (code, report) = fixture.home.run("status", "");
        (code == 0).then_some(()).ok_or(report)
    });
    fixture.check_data();
    let proxy = redis::Client::open(("127.0.0.1", fixture.home.ports.first - 1));
    let mut proxy = proxy.unwrap().get_connection().expect("there is a proxy");
    assert_eq!(redis::cmd("EXISTS").arg("key:0").query(&mut proxy), Ok(1));
}

#[test]
fn everything_killed_at_once_comes_back() {
    for store in [StoreKind::Embedded, StoreKind::Etcd] {
        let mut fixture = Fixture::start(Settings {
            store,
            ..Settings::default()
        });
        let traffic = fixture.traffic();
        let everything = [Role::Node, Role::Coordinator, Role::Store]
            .map(|role| fixture.names(role))
            .concat();
        fixture.cluster.kill(&everything).unwrap();
        fixture.restart(&everything);
        fixture.wait_until_ready();
        traffic.check();
        fixture.check_data();
    }
}

#[test]
fn nodes_that_are_stopped_while_they_load_keep_the_proof_of_their_disks() {
    let mut fixture = Fixture::start(Settings::default());
    let everything = [Role::Node, Role::Coordinator]
        .map(|role| fixture.names(role))
        .concat();
    fixture.cluster.kill(&everything).unwrap();
    let nodes = fixture.cluster.nodes().to_vec();
    for node in &nodes {
        let mut slow = node.argv.clone();
        let seek = slow.iter().position(|it| it == "--disk-seek").unwrap();
        slow[seek + 1] = "100ms".into();
        std::fs::write(node.log_path(), "").unwrap();
        fixture.cluster.restart_with(&node.name, slow).unwrap();
        eventually("it begins to load", || {
            let log = std::fs::read_to_string(node.log_path()).unwrap();
            log.contains("node started").then_some(()).ok_or(log)
        });
        assert!(fixture.cluster.terminate(&node.name).unwrap().success());
    }
    for node in nodes {
        fixture.cluster.restart_with(&node.name, node.argv).unwrap();
    }
    fixture.restart(&fixture.names(Role::Coordinator));
    fixture.wait_until_ready();
    fixture.check_data();
}

#[test]
fn all_nodes_come_back_at_new_addresses() {
    restart_nodes_at(|old| {
        let moved = |(host, addr): (u8, &Addr)| ([127, 76, 0, host], addr.port()).into();
        (1..).zip(old).map(moved).collect()
    });
}

/// This happens where addresses are handed out from a pool.
#[test]
fn all_nodes_come_back_at_each_others_addresses() {
    restart_nodes_at(|old| [&old[1..], &old[..1]].concat());
}

fn restart_nodes_at(new_addresses: impl Fn(&[Addr]) -> Vec<Addr>) {
    let mut fixture = Fixture::start(Settings::default());
    let nodes = fixture.cluster.nodes().to_vec();
    // As in a power cut, no watcher reports the exits.
    for node in &nodes {
        let watcher = fixture.cluster.watcher_of(&node.name).unwrap();
        kill_process(watcher, Signal::KILL).unwrap();
    }
    let coordinators = fixture.names(Role::Coordinator);
    fixture.cluster.kill(&coordinators).unwrap();
    fixture.cluster.kill(&fixture.names(Role::Node)).unwrap();
    fixture.restart(&coordinators);
    let old: Vec<Addr> = nodes.iter().map(|node| node.peer_addr).collect();
    for (node, addr) in nodes.iter().zip(new_addresses(&old)) {
        let mut argv = node.argv.clone();
        let flag = argv.iter().position(|word| word == "--peer-addr").unwrap();
        argv[flag + 1] = addr.to_string();
        fixture.cluster.restart_with(&node.name, argv).unwrap();
    }
    fixture.check_data();
    assert_eq!(fixture.cluster.unasked_death(), None);
}

#[test]
fn masters_serve_without_any_coordinator() {
    serve_without(Role::Coordinator, StoreKind::Embedded);
}

#[test]
fn masters_serve_without_the_store() {
    serve_without(Role::Store, StoreKind::Etcd);
}

#[test]
fn a_standby_replaces_a_paused_coordinator_which_then_harms_nobody() {
    let mut fixture = Fixture::start(Settings::default());
    let traffic = fixture.traffic();
    let before = fixture.cluster.status().unwrap();
    fixture.cluster.pause(&before.coordinator).unwrap();
    fixture.cluster.kill(&["node-0"]).unwrap();
    fixture.check_data();
    fixture.cluster.resume(&before.coordinator).unwrap();
    traffic.check();

    fixture.wait_until_ready();
    let after = fixture.cluster.status().unwrap();
    for node in before
        .nodes
        .iter()
        .filter(|node| node.member.profile.name != "node-0")
    {
        assert!(
            after.nodes.iter().any(|it| it.member == node.member),
            "{node:?} was declared dead"
        );
    }
}

fn serve_without(role: Role, store: StoreKind) {
    let mut fixture = Fixture::start(Settings {
        store,
        ..Settings::default()
    });
    let (traffic, names) = (fixture.traffic(), fixture.names(role));
    fixture.cluster.kill(&names).unwrap();
    // Outlast every lease and timeout, and then fill heads, so that masters must open new ones.
    std::thread::sleep(fixture.settings.failure_timeout * 3);
    for node in fixture.names(Role::Node) {
        let key = format!("{{{}}}:filler", fixture.key_on(&node).0);
        for _ in 0..20 {
            eventually("a write is saved", || {
                fixture.ask::<()>(&node, &Cmd::set(&key, &[0_u8; 10_000][..]))
            });
        }
    }
    traffic.await_writes();
    fixture.check_data();

    fixture.cluster.kill(&["node-0"]).unwrap();
    fixture.restart(&names);
    fixture.wait_until_ready();
    traffic.check();
    fixture.check_data();
}

struct LostTail {
    fixture: Fixture,
    backups: Vec<String>,
    /// Those of the backups whose own heads were only on nodes that died.
    also_lost: Vec<String>,
    incomplete: IncompleteLog,
}

/// Kills node-0 together with all the backups of its head, and sees its keys become unavailable.
fn lose_a_tail() -> LostTail {
    lose_a_tail_after(|_| {})
}

fn lose_a_tail_after(prepare: impl FnOnce(&Fixture)) -> LostTail {
    let mut fixture = Fixture::start_with_fixed_slots(Settings {
        nodes: 9,
        ..Settings::default()
    });
    prepare(&fixture);
    let (key, value) = fixture.key_on("node-0");
    fixture.ask::<()>("node-0", &Cmd::set(&key, value)).unwrap();
    let heads: BTreeMap<_, _> = fixture
        .names(Role::Node)
        .into_iter()
        .map(|node| (node.clone(), fixture.head_backups(&node)))
        .collect();
    let backups = fixture.head_backups("node-0");
    let dead = [&backups[..], &["node-0".into()]].concat();
    fixture.cluster.kill(&dead).unwrap();
    let also_lost = backups
        .iter()
        .filter(|&node| heads[node].iter().all(|it| dead.contains(it)))
        .cloned()
        .collect();

    let survivors = fixture
        .names(Role::Node)
        .into_iter()
        .skip(1)
        .filter(|node| !backups.contains(node));
    let survivors: Vec<_> = survivors.collect();
    eventually("the key is unavailable", || {
        let replies = survivors
            .iter()
            .map(|node| fixture.ask::<Value>(node, &Cmd::get(&key)));
        let errors: Vec<_> = replies
            .map(|reply| reply.expect_err("a key without its tail was served"))
            .collect();
        if errors
            .iter()
            .any(|error| error.code() == Some("UNAVAILABLE"))
        {
            Ok(())
        } else {
            Err(errors)
        }
    });
    let incomplete = eventually("the log is listed", || {
        let status = fixture.cluster.status().unwrap();
        status
            .incomplete
            .iter()
            .find(|incomplete| incomplete.node == "node-0")
            .cloned()
            .ok_or(status.incomplete)
    });
    assert!(!incomplete.end_proven);
    LostTail {
        fixture,
        backups,
        also_lost,
        incomplete,
    }
}
