//! One suite for both stores, and then the faults that only one of them can have.

mod turns;

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use crate::members::{ALL, Members, SPARE};
use bytes::Bytes;
use rustix::process::Signal;
use scatterback::local::{Role, Settings, StoreKind};
use scatterback_metastore::{ChildStore, Etcd};
use scatterback_protocol::Timing;
use scatterback_protocol::admin::StoreMemberState;
use scatterback_protocol::message::MESSAGE_BYTES_MAX;
use scatterback_protocol::store::Store;
use scatterback_protocol::store::{StoreReply, StoreRequest};
use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use tempfile::TempDir;

#[test]
fn sqlite_passes_the_suite() {
    let dir = TempDir::new().unwrap();
    suite(&|| {
        let mut command = Command::new(PROGRAM);
        command.arg("store-file").arg(dir.path().join("store.db"));
        Box::new(ChildStore::new(command))
    });
}

#[test]
fn etcd_passes_the_suite() {
    let members = Members::start();
    suite(&|| members.store(&ALL));
}

#[test]
fn etcd_goes_on_without_any_two_members() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    let mut store = members.store(&ALL);
    for pair in [[0, 1], [2, 3], [4, 0]] {
        members.pause(&pair);
        write_more(&mut *store, &mut written);
        members.signal(&pair, Signal::CONT);
        members.expect_everywhere(&written);
        members.kill(&pair);
        write_more(&mut *store, &mut written);
        members.spawn(&pair);
        members.expect_everywhere(&written);
    }
}

#[test]
fn two_empty_members_rejoin_also_after_everything_was_killed() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    // In the later rounds, a new member replays many changes of membership as the next one joins.
    let rounds = [(&[0, 1][..], [0, 1]), (&ALL, [2, 3]), (&ALL, [4, 0])];
    for (killed, emptied) in rounds.repeat(2) {
        write_more(&mut *members.store(&ALL), &mut written);
        members.kill(killed);
        members.wipe(&emptied);
        members.spawn(killed);
        members.expect_everywhere(&written);
    }
}

#[test]
fn a_quorum_forms_again_once_a_third_member_is_back() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    write_more(&mut *members.store(&ALL), &mut written);
    members.kill(&[0, 1, 2]);
    members.spawn(&[1]);
    write_more(&mut *members.store(&ALL), &mut written);
    members.expect_at(&[1, 3, 4], &written);
}

/// Only member 2 of those that return has the commits, and it was in the middle of a write.
#[test]
fn three_members_come_back_alone_although_a_write_was_torn() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.overwrite_log(2, |log| {
        let end = log.iter().rposition(|&byte| byte != 0).unwrap() + 1;
        let frame = [&4096_u64.to_le_bytes()[..], &[1; 100]].concat();
        (end.next_multiple_of(8), frame)
    });
    members.spawn(&[2, 3, 4]);
    members.expect_at(&[2, 3, 4], &written);
}

#[test]
fn an_old_member_is_harmless_while_a_quorum_runs() {
    let (mut members, written) = commit_without_the_last_two();
    members.spawn(&[3, 4]);
    members.expect_everywhere(&written);
    members.kill(&[2]);
    members.roll_back(2);
    members.spawn(&[2]);
    members.expect_everywhere(&written);
}

/// The three without the commits come back first, but the others within `--wait-for-members`.
#[test]
fn an_old_member_cannot_outvote_a_commit() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    members.wait_for_members = "10m";
    members.spawn(&[2, 3, 4]);
    members.expect_no_quorum();
    members.spawn(&[0, 1]);
    members.expect_everywhere(&written);
}

/// All five return, but the two that have the commits are silent for longer than
/// `--wait-for-members` while they become etcd.
#[test]
fn an_old_member_cannot_outvote_members_whose_etcd_is_slow_to_start() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    members.wait_for_members = "5s";
    members.slow = &[0, 1];
    members.spawn(&ALL);
    members.expect_everywhere(&written);
}

/// The same, but they are silent for longer than any member is waited for by the clock.
#[test]
fn an_old_member_cannot_outvote_members_however_slow_their_etcd_is_to_start() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    // Nobody can start before it has seen all five.
    members.wait_for_members = "10m";
    members.slow = &[0, 1];
    members.spawn(&[0, 1]);
    members.await_waiting(&[0, 1]);
    members.wait_for_members = "1s";
    members.spawn(&[2, 3, 4]);
    members.expect_everywhere(&written);
}

/// The two that have the commits are restarted twice while they are alone, as an operator might do.
#[test]
fn an_old_member_cannot_outvote_members_that_were_restarted_without_a_quorum() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    for _ in 0..3 {
        members.spawn(&[0, 1]);
        for member in [0, 1] {
            eventually("etcd runs", || {
                TcpStream::connect(members.peer_addr(member))
            });
        }
        members.kill(&ALL);
    }
    members.wait_for_members = "5s";
    members.spawn(&ALL);
    members.expect_everywhere(&written);
}

/// Twice the two that have the commits are about to make a quorum, and so they seem to be damaged.
#[test]
fn an_old_member_cannot_outvote_members_that_were_killed_while_they_started() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    members.slow = &[0, 1];
    for third in [3, 4] {
        members.spawn(&[0, 1, third]);
        for member in [0, 1] {
            let child = members.children[member].as_ref().unwrap().id();
            eventually("the member is becoming etcd", || {
                let name = fs::read_to_string(format!("/proc/{child}/comm")).unwrap();
                (name.trim() == "etcd").then_some(()).ok_or(name)
            });
        }
        members.kill(&ALL);
    }
    (members.slow, members.wait_for_members) = (&[], "3s");
    members.spawn(&ALL);
    members.expect_everywhere(&written);
}

/// The same, but the other three are not restarted, and so have waited long when those two hold back.
#[test]
fn an_old_member_that_has_waited_long_cannot_outvote_members_that_were_killed_while_they_started() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    (members.slow, members.wait_for_members) = (&[0, 1], "3s");
    members.spawn(&ALL);
    for slow in [members.slow, &[]] {
        for member in [0, 1] {
            let child = members.children[member].as_ref().unwrap().id();
            eventually("the member is becoming etcd", || {
                let name = fs::read_to_string(format!("/proc/{child}/comm")).unwrap();
                (name.trim() == "etcd").then_some(()).ok_or(name)
            });
        }
        std::thread::sleep(Duration::from_secs(5));
        members.kill(&[0, 1]);
        members.slow = slow;
        members.spawn(&[0, 1]);
    }
    members.expect_everywhere(&written);
}

/// The same, but they are killed again each time that they have held back and try once more.
#[test]
fn an_old_member_cannot_outvote_members_that_are_killed_again_and_again_while_they_start() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    members.slow = &[0, 1];
    members.spawn(&[0, 1]);
    members.await_waiting(&[0, 1]);
    members.spawn(&[2, 3, 4]);
    for slow in [members.slow, members.slow, members.slow, &[]] {
        for member in [0, 1] {
            let child = members.children[member].as_ref().unwrap().id();
            eventually("the member is becoming etcd", || {
                let name = fs::read_to_string(format!("/proc/{child}/comm")).unwrap();
                (name.trim() == "etcd").then_some(()).ok_or(name)
            });
        }
        members.kill(&[0, 1]);
        members.slow = slow;
        members.spawn(&[0, 1]);
    }
    members.expect_everywhere(&written);
}

/// Members 0 and 1 show better logs than member 4 has, and then fail for good. But members 2 and 3,
/// whose logs it has never seen, have kept running and have every commit.
#[test]
fn better_logs_are_not_waited_for_if_a_running_member_has_all_that_they_have() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    members.kill(&[4]);
    write_more(&mut *members.store(&ALL), &mut written);
    members.expect_at(&[0, 1, 2, 3], &written);
    members.kill(&[0, 1]);
    show_logs_and_fail(&mut members, &[4]);
    members.expect_at(&[2, 3, 4], &written);
}

/// Members 3 and 4 keep running, but were paused for more commits than a leader sends unconfirmed.
#[test]
fn better_logs_are_waited_for_if_the_running_members_lack_their_commits() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    members.pause(&[3, 4]);
    copy(&members.data_dir(2), &members.dir.path().join("copy"));
    let mut store = members.store(&[0, 1, 2]);
    (0..120).for_each(|_| write_more(&mut *store, &mut written));
    members.kill(&[0, 1, 2]);
    members.signal(&[3, 4], Signal::CONT);
    members.roll_back(2);
    show_logs_and_fail(&mut members, &[2]);
    (0..3).for_each(|_| members.expect_no_quorum());
    members.slow = &[];
    members.spawn(&[0, 1]);
    members.expect_everywhere(&written);
}

/// The disks are as they would be if the last writes had reached only members 0 and 1, and so had
/// never been committed. Nothing tells that from an old disk, so this cannot pass together with
/// `an_old_member_cannot_outvote_members_however_slow_their_etcd_is_to_start`.
#[test]
#[should_panic(expected = "three sound members formed no quorum")]
fn known_bug_three_members_wait_for_two_that_showed_a_last_write_and_failed() {
    let (members, _) = lose_the_only_two_with_the_last_writes();
    let began = Instant::now();
    while let StoreReply::Failed(_) = members.store(&ALL).answer(StoreRequest::Load) {
        assert!(
            began.elapsed() < Duration::from_secs(15),
            "three sound members formed no quorum"
        );
    }
}

/// This is the remedy that docs/runbook.md gives.
#[test]
fn members_that_wait_for_two_better_logs_go_on_once_they_are_restarted() {
    let (mut members, written) = lose_the_only_two_with_the_last_writes();
    members.expect_no_quorum();
    members.kill(&[2, 3, 4]);
    members.spawn(&[2, 3, 4]);
    members.expect_at(&[2, 3, 4], &written[..5]);
}

fn lose_the_only_two_with_the_last_writes() -> (Members, Vec<Bytes>) {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    show_logs_and_fail(&mut members, &[2, 3, 4]);
    (members, written)
}

/// Members 0 and 1 return, are seen by these others, and fail before their etcd runs.
fn show_logs_and_fail(members: &mut Members, others: &[usize]) {
    (members.slow, members.wait_for_members) = (&[0, 1], "10m");
    members.spawn_and_let_look(&[0, 1]);
    members.wait_for_members = "1s";
    members.spawn_and_let_look(others);
    members.kill(&[0, 1]);
}

/// Member 2 is needed for the quorum each time, and serves for longer than a start may take.
#[test]
fn a_member_that_has_served_after_each_start_does_not_hold_back() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    members.kill(&[0, 1]);
    for served in [0, 5, 5].map(Duration::from_secs) {
        std::thread::sleep(served);
        members.kill(&[2]);
        members.spawn(&[2]);
        write_more(&mut *members.store(&ALL), &mut written);
    }
    let log = fs::read_to_string(members.data_dir(2).with_extension("log")).unwrap();
    assert!(!log.contains("etcd cannot start on this disk"));
}

/// Each time that etcd has failed on member 0, its log is a little longer.
#[test]
fn a_member_whose_etcd_lengthens_its_log_before_it_fails_does_not_keep_the_others_from_a_quorum() {
    let (mut members, mut written) = commit_without_the_last_two();
    let mut logs = Vec::new();
    for _ in 0..8 {
        write_more(&mut *members.store(&ALL), &mut written);
        logs.push(fs::read(members.log_file(0)).unwrap()[..1 << 18].to_vec());
    }
    members.kill(&ALL);
    let database = members.data_dir(0).join("member/snap/db");
    let file = File::options().write(true).open(database).unwrap();
    file.write_all_at(&[0x55; 8192], 0).unwrap();
    members.wait_for_members = "10m";
    members.spawn(&[1, 2, 3, 4]);
    members.await_waiting(&[1, 2, 3, 4]);
    let mut store = members.store(&ALL);
    let has_quorum = logs.into_iter().any(|log| {
        members.overwrite_log(0, |_| (0, log.clone()));
        members.spawn(&[0]);
        eventually("etcd fails, or a quorum forms", || {
            match members.children[0].as_mut().unwrap().try_wait().unwrap() {
                Some(_) => Ok(false),
                None => match store.answer(StoreRequest::Load) {
                    StoreReply::Loaded { .. } => Ok(true),
                    other => Err(other),
                },
            }
        })
    });
    assert!(has_quorum, "member 0 claimed its place every time");
    members.expect_at(&[1, 2, 3, 4], &written);
}

#[test]
fn two_members_on_whose_databases_etcd_fails_do_not_keep_the_others_from_a_quorum() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    for member in [0, 1] {
        let database = members.data_dir(member).join("member/snap/db");
        let file = File::options().write(true).open(database).unwrap();
        file.write_all_at(&[0x55; 8192], 0).unwrap();
    }
    members.spawn(&ALL);
    let mut store = members.store(&ALL);
    eventually("three sound members form a quorum", || {
        for member in [0, 1] {
            let child = members.children[member].as_mut().unwrap();
            if child.try_wait().unwrap().is_some() {
                members.spawn(&[member]);
            }
        }
        match store.answer(StoreRequest::Load) {
            StoreReply::Loaded { .. } => Ok(()),
            other => Err(other),
        }
    });
    members.expect_at(&[2, 3, 4], &written);
}

#[test]
fn a_member_on_whose_database_etcd_fails_does_not_keep_the_others_from_a_quorum() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    let database = members.data_dir(0).join("member/snap/db");
    let file = File::options().write(true).open(database).unwrap();
    file.write_all_at(&[0x55; 8192], 0).unwrap();
    members.wait_for_members = "5s";
    members.spawn(&[0, 1, 2]);
    let mut restarts = 0;
    let mut store = members.store(&ALL);
    eventually("four sound members form a quorum", || {
        if (members.children[0].as_mut()).is_some_and(|it| it.try_wait().unwrap().is_some()) {
            members.spawn(if restarts == 0 { &[0, 3, 4] } else { &[0] });
            restarts += 1;
        }
        match store.answer(StoreRequest::Load) {
            StoreReply::Loaded { .. } => Ok(()),
            other => Err(other),
        }
    });
    members.expect_everywhere(&written);
}

/// One bit flips in the name of a record, or of the counter, in the database of one member.
#[test]
fn a_member_that_lacks_a_record_is_not_believed() {
    let record = |number: u64| format!("scatterback/records/{number:020}");
    for name in [
        record(1),
        record(3),
        record(5),
        "scatterback/counter".into(),
    ] {
        let (mut members, mut written) = (Members::start(), Vec::new());
        write_more(&mut *members.store(&ALL), &mut written);
        members.expect_everywhere(&written);
        let path = members.data_dir(0).join("member/snap/db");
        let places = |bytes: &[u8], name: &str| -> Vec<usize> {
            let is_there = |&at: &usize| bytes[at..].starts_with(name.as_bytes());
            (0..bytes.len()).filter(is_there).collect()
        };
        eventually("the member has saved its database", || {
            let saved = places(&fs::read(&path).unwrap(), &record(5));
            saved.first().copied().ok_or("not yet")
        });
        // etcd is slower to record an entry as committed than to apply it.
        std::thread::sleep(Duration::from_millis(500));
        members.kill(&ALL);
        let mut database = fs::read(&path).unwrap();
        for place in places(&database, &name) {
            database[place + "scatterback/".len()] ^= 1;
        }
        fs::write(&path, database).unwrap();
        members.spawn(&[0, 1, 2]);
        members.expect_at(&[1, 2], &written);
        let mut store = Etcd::new(members.addrs(&[0]), Timing::default(), None)
            .beginning_with(|record| record == b"record 0");
        eventually("the damage is noticed", || {
            match store.answer(StoreRequest::Load) {
                StoreReply::Failed(why) if why.contains("lacks") => Ok(()),
                StoreReply::Failed(why) => Err(why),
                other => panic!("without {name}, the member was believed: {other:?}"),
            }
        });
    }
}

/// etcd itself takes no request of over 1.5 MiB.
#[test]
fn a_record_of_any_size_fits_in_etcd() {
    let members = Members::start();
    let mut store = members.store(&ALL);
    let record = |bytes| Bytes::from_iter((0..bytes).map(|index| (index % 251) as u8));
    let records = [record(MESSAGE_BYTES_MAX), record(3 << 19), record(1)];
    for (counter, record) in (0..).zip(&records) {
        assert!(append(&mut *store, counter, record.clone(), counter == 0));
    }
    assert!(!append(&mut *store, 2, record(4 << 20), false));
    assert!(load(&mut *members.store(&ALL)) == (3, records.to_vec()));
    assert!(append(&mut *store, 3, record(2 << 20), true));
    assert!(load(&mut *store) == (4, vec![record(2 << 20)]));
}

#[test]
fn an_empty_member_cannot_outvote_a_commit() {
    outvote(|members| members.wipe(&[2]));
}

#[test]
fn a_damaged_member_cannot_outvote_a_commit() {
    outvote(|members| members.overwrite_log(2, |_| (300, b"damage".into())));
}

#[test]
fn a_lone_disk_is_believed_only_on_an_operators_word() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    for killed in [&[0, 1, 2, 3][..], &ALL] {
        write_more(&mut *members.store(&ALL), &mut written);
        members.expect_everywhere(&written);
        // etcd saves what it has applied every 100 ms, but is slower to record that as committed.
        std::thread::sleep(Duration::from_millis(500));
        members.kill(killed);
        members.wipe(&[0, 1, 2, 3]);
        members.spawn(killed);
        members.expect_no_quorum();
        members.accept_loss(&[1, 3]);
        members.expect_everywhere(&written);
        assert!(!members.data_dir(1).join("accept-loss").exists());
    }
}

/// This is the limit `store-loses-a-commit` of docs/guarantees.md, and the remedy that
/// docs/runbook.md gives for it.
#[test]
fn a_store_that_has_gone_back_is_restored_from_a_log_that_was_set_aside() {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    members.spawn(&[2, 3, 4]);
    members.expect_at(&[2, 3, 4], &written[..5]);
    members.spawn(&[0]);
    members.expect_at(&[0], &written[..5]);

    members.kill(&ALL);
    let [log, aside] = ["member", "member.previous"].map(|it| members.data_dir(0).join(it));
    fs::remove_dir_all(&log).unwrap();
    fs::rename(aside, log).unwrap();
    members.wipe(&[1, 2, 3, 4]);
    members.spawn(&ALL);
    members.accept_loss(&[1, 2]);
    members.expect_everywhere(&written);
}

#[test]
fn a_member_that_restarts_without_a_quorum_is_not_called_silent() {
    let mut members = Members::start();
    members.kill(&ALL);
    members.spawn(&[0, 1]);
    members.await_etcds_port(&[0, 1]);
    let client = Etcd::new(members.addrs(&[0, 1, 2]), Timing::default(), None);
    let states = Vec::from_iter(client.surveyor().survey().iter().map(|it| it.state));
    let (waiting, silent) = (StoreMemberState::Waiting, StoreMemberState::Silent);
    assert_eq!(states, [waiting, waiting, silent]);
}

#[test]
fn a_member_is_replaced_at_a_new_address() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    let mut client = Etcd::new(members.addrs(&ALL), Timing::default(), None);
    write_more(&mut client, &mut written);
    members.kill(&[4]);
    members.spawn(&[SPARE]);
    members.expect_at(&[0, 1, 2, 3, SPARE], &written);

    let surveyor = client.surveyor();
    eventually("a client learns the new address", || {
        let found: Vec<_> = surveyor.survey().iter().map(|it| it.addr).collect();
        let is_current = found == members.addrs(&[0, 1, 2, 3, SPARE]);
        is_current.then_some(()).ok_or(found)
    });

    members.spawn(&[4]);
    let replaced = members.children[4].as_mut().unwrap();
    let exit = eventually("the replaced member gives up", || {
        replaced.try_wait().unwrap().ok_or("it runs")
    });
    assert!(!exit.success());

    // The new member counts, although the others' settings still name the old one.
    members.kill(&[0]);
    members.spawn(&[0]);
    members.expect_at(&[0], &written);
    members.kill(&[0, 1, 2, 3, SPARE]);
    members.spawn(&[0, 1, SPARE]);
    write_more(&mut client, &mut written);
    members.expect_at(&[0, 1, SPARE], &written);
}

#[test]
fn an_unsupported_etcd_is_not_started() {
    let dir = TempDir::new().unwrap();
    // `printf --version` names no version of etcd.
    std::os::unix::fs::symlink("/usr/bin/printf", dir.path().join("etcd")).unwrap();
    let output = Command::new(PROGRAM)
        .args([
            "store-member",
            "--name=m",
            "--member=m=127.0.0.1:1,127.0.0.1:2",
            "--data-dir",
        ])
        .arg(dir.path().join("data"))
        .env("PATH", dir.path())
        .output()
        .unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && complaint.contains("version"),
        "{complaint}"
    );
}

#[test]
fn a_crash_is_recovered_although_two_members_lose_their_disks_with_it() {
    let mut fixture = cluster_with_etcd();
    let traffic = fixture.traffic();
    let active = fixture.cluster.status().unwrap().coordinator;
    let lost = ["store-0", "store-1", "node-0", &active];
    fixture.cluster.kill(&lost).unwrap();
    for member in &store_dirs(&fixture)[..2] {
        fs::remove_dir_all(member).unwrap();
    }
    fixture.check_data();
    fixture.restart(&lost);
    fixture.wait_until_ready();
    await_status(&fixture, "5 of 5 members in a quorum");
    traffic.check();
    fixture.check_data();
}

/// Each of the two machines that stay away ran a coordinator and a member of etcd.
#[test]
fn everything_restarts_while_two_store_machines_stay_away() {
    let mut fixture = cluster_with_etcd();
    let traffic = fixture.traffic();
    traffic.await_writes();
    restart_everything_but(&mut fixture, &[]);
    fixture.wait_until_ready();
    traffic.check();
    fixture.check_data();
}

/// If those machines ran nodes too, the logs whose heads they held wait for these nodes
/// (rule: proof-of-end). Nothing waits for the two members.
#[test]
fn after_a_restart_of_everything_only_the_nodes_of_two_store_machines_are_awaited() {
    let mut fixture = cluster_with_etcd();
    let traffic = fixture.traffic();
    traffic.await_writes();
    let nodes = ["node-0", "node-1"];
    restart_everything_but(&mut fixture, &nodes);
    eventually("a coordinator is active", || fixture.cluster.status());
    fixture.restart(&nodes);
    fixture.wait_until_ready();
    traffic.check();
    fixture.check_data();
}

#[test]
fn status_says_what_to_do_without_a_quorum() {
    let mut fixture = cluster_with_etcd();
    let lost = ["store-0", "store-1", "store-2", "node-0"];
    fixture.cluster.kill(&lost).unwrap();
    await_status(&fixture, "no active coordinator");
    await_status(&fixture, "NO QUORUM");
    await_status(&fixture, "Start 1 more on their own disks");
    fixture.restart(&["store-1"]);
    await_status(&fixture, "3 of 5 members in a quorum");
    fixture.check_data();
}

#[test]
fn coordinators_wait_while_every_member_has_an_old_disk() {
    let mut fixture = cluster_with_etcd();
    let (members, dirs) = (fixture.names(Role::Store), store_dirs(&fixture));
    await_status(&fixture, "5 of 5 members in a quorum");
    fixture.cluster.kill(&members).unwrap();
    dirs.iter()
        .for_each(|dir| copy(dir, &dir.with_extension("other")));
    fixture.restart(&members);
    fixture.cluster.kill(&["node-0"]).unwrap();
    fixture.check_data();

    let swap_disks_and_restart = |fixture: &mut Fixture| {
        let restarted = [fixture.names(Role::Coordinator), members.clone()].concat();
        fixture.cluster.kill(&restarted).unwrap();
        for dir in &dirs {
            let [other, spare] = ["other", "spare"].map(|it| dir.with_extension(it));
            for (from, to) in [(dir, &spare), (&other, dir), (&spare, &other)] {
                fs::rename(from, to).unwrap();
            }
        }
        fixture.restart(&restarted);
    };
    swap_disks_and_restart(&mut fixture);
    await_status(&fixture, "HAS LOST WRITES");
    assert!(fixture.cluster.status().is_err());
    swap_disks_and_restart(&mut fixture);
    fixture.restart(&["node-0"]);
    fixture.wait_until_ready();
    fixture.check_data();
}

fn cluster_with_etcd() -> Fixture {
    Fixture::start(Settings {
        store: StoreKind::Etcd,
        nodes: 7,
        ..Settings::default()
    })
}

/// Two coordinators, two members of etcd and these nodes stay away.
fn restart_everything_but(fixture: &mut Fixture, nodes: &[&str]) {
    let roles = [Role::Node, Role::Coordinator, Role::Store];
    let mut names = roles.map(|role| fixture.names(role)).concat();
    fixture.cluster.kill(&names).unwrap();
    let away = [
        &["store-0", "store-1", "coordinator-0", "coordinator-1"],
        nodes,
    ]
    .concat();
    names.retain(|name| !away.contains(&name.as_str()));
    fixture.restart(&names);
    await_status(fixture, "3 of 5 members in a quorum, which can lose 0 more");
}

fn store_dirs(fixture: &Fixture) -> Vec<PathBuf> {
    let processes = fixture.cluster.processes().iter();
    let members = processes.filter(|it| it.role == Role::Store);
    members.map(|it| it.data_dir.clone()).collect()
}

fn await_status(fixture: &Fixture, words: &str) {
    eventually(&format!("status says \"{words}\""), || {
        let (_, text) = fixture.home.run("status", "");
        text.contains(words).then_some(()).ok_or(text)
    });
}

fn copy(from: &Path, to: &Path) {
    let status = Command::new("cp").arg("-a").args([from, to]).status();
    assert!(status.unwrap().success());
}

/// Members 0, 1 and 2 commit while 3 and 4 are down. There is a copy of member 2's disk from
/// before.
fn commit_without_the_last_two() -> (Members, Vec<Bytes>) {
    let (mut members, mut written) = (Members::start(), Vec::new());
    write_more(&mut *members.store(&ALL), &mut written);
    members.expect_everywhere(&written);
    members.kill(&[3, 4]);
    copy(&members.data_dir(2), &members.dir.path().join("copy"));
    // A hasty client sends copies of a slow write. One that trailed the last commit might reach only two logs.
    let patient = Timing {
        failure_timeout: Duration::from_secs(14),
    };
    write_more(
        &mut Etcd::new(members.addrs(&ALL), patient, None),
        &mut written,
    );
    (members, written)
}

/// Member 2 forgets its commits, and returns with 3 and 4 while 0 and 1 are still away.
fn outvote(forget: impl Fn(&Members)) {
    let (mut members, written) = commit_without_the_last_two();
    members.kill(&ALL);
    forget(&members);
    members.spawn(&[2, 3, 4]);
    members.expect_no_quorum();
    members.spawn(&[0]);
    members.expect_at(&[0, 2, 3, 4], &written);
}

fn suite(connect: &(dyn Fn() -> Box<dyn Store> + Sync)) {
    let (mut first, mut second) = (connect(), connect());
    let large = Bytes::from_iter((0..300_000_u32).map(|index| (index % 251) as u8));
    assert_eq!(load(&mut *first), (0, vec![]));
    assert!(!append(&mut *first, 1, "early".into(), false));
    assert!(append(&mut *first, 0, "a".into(), false));
    assert!(!append(&mut *second, 0, "late".into(), true));
    assert!(append(&mut *second, 1, Bytes::new(), false));
    assert_eq!(load(&mut *first), (2, vec!["a".into(), Bytes::new()]));
    assert!(append(&mut *first, 2, large.clone(), true));
    assert!(!append(
        &mut *second,
        1,
        "where a snapshot has been".into(),
        false
    ));
    assert_eq!(load(&mut *second), (3, vec![large]));

    // Rivals: each record that was confirmed is there, in its place, and nothing else.
    let rival = |name: usize| {
        let (mut store, mut won) = (connect(), Vec::new());
        while won.len() < 15 {
            let (counter, record) = (
                load(&mut *store).0,
                Bytes::from(format!("{name}:{}", won.len())),
            );
            if append(&mut *store, counter, record.clone(), false) {
                won.push((counter, record));
            }
        }
        won
    };
    let mut won: Vec<_> = std::thread::scope(|scope| {
        [0, 1, 2]
            .map(|name| scope.spawn(move || rival(name)))
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });
    won.sort();
    let (counter, records) = load(&mut *connect());
    assert_eq!(
        (counter, won),
        (48, (3..).zip(records.into_iter().skip(1)).collect())
    );
}

pub fn load(store: &mut dyn Store) -> (u64, Vec<Bytes>) {
    eventually("the store loads", || {
        match store.answer(StoreRequest::Load) {
            StoreReply::Loaded { counter, records } => Ok((counter, records)),
            other => Err(other),
        }
    })
}

/// Returns whether the record took that place. After a failure it finds out by reading, as a
/// coordinator does.
fn append(store: &mut dyn Store, expected: u64, record: Bytes, snapshot: bool) -> bool {
    let mut in_doubt = false;
    eventually("the store appends", || {
        match store.answer(StoreRequest::Append {
            expected,
            record: record.clone(),
            snapshot,
        }) {
            StoreReply::Appended => Ok(true),
            StoreReply::Conflict => Ok(in_doubt && load(store).1.contains(&record)),
            other => {
                in_doubt = true;
                Err(other)
            }
        }
    })
}

fn write_more(store: &mut dyn Store, written: &mut Vec<Bytes>) {
    for counter in written.len()..written.len() + 5 {
        written.push(format!("record {counter}").into());
        assert!(append(
            store,
            counter as u64,
            written[counter].clone(),
            false
        ));
    }
}

#[test]
fn settings_that_etcd_must_not_get_are_refused_before_anything_is_touched() {
    let dir = TempDir::new().unwrap();
    for (flag, variable, named) in [
        ("--wal-dir=elsewhere", "UNUSED", "--wal-dir"),
        ("--log-level=info", "ETCD_WAL_DIR", "ETCD_WAL_DIR"),
        ("--no-such-flag", "UNUSED", "no-such-flag"),
    ] {
        let mut member = Command::new(PROGRAM);
        member.args([
            "store-member",
            "--name=a",
            "--member=a=127.0.0.1:1,127.0.0.1:2",
        ]);
        member
            .args(["--data-dir=data", "--", flag])
            .current_dir(&dir);
        let output = member.env(variable, "elsewhere").output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(named), "{said}");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }
}
