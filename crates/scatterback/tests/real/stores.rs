//! One suite for both stores, and then the faults that only one of them can have.

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, Ports, eventually};
use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use scatterback::local::{Role, Settings, StoreKind};
use scatterback_metastore::{ChildStore, Etcd};
use scatterback_protocol::store::Store;
use scatterback_protocol::store::{StoreReply, StoreRequest};
use scatterback_protocol::{Addr, Timing};
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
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
fn etcd_goes_on_without_any_one_member() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    let mut store = members.store(&ALL);
    for member in ALL {
        members.signal(member, Signal::STOP);
        write_more(&mut *store, &mut written);
        members.signal(member, Signal::CONT);
        members.expect_everywhere(&written);
        members.kill(&[member]);
        write_more(&mut *store, &mut written);
        members.spawn(&[member]);
        members.expect_everywhere(&written);
    }
}

#[test]
fn an_old_member_cannot_outvote_a_commit() {
    outvote(|members, member| {
        fs::remove_dir_all(members.data_dir(member)).unwrap();
        fs::rename(members.dir.path().join("copy"), members.data_dir(member)).unwrap();
    });
}

#[test]
fn an_empty_member_cannot_outvote_a_commit() {
    outvote(|members, member| fs::remove_dir_all(members.data_dir(member)).unwrap());
}

#[test]
fn a_damaged_member_cannot_outvote_a_commit() {
    outvote(|members, member| {
        for entry in fs::read_dir(members.data_dir(member).join("member/wal")).unwrap() {
            let file = File::options()
                .write(true)
                .open(entry.unwrap().path())
                .unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 300).unwrap();
        }
    });
}

#[test]
fn etcd_comes_back_around_a_lone_survivor_and_from_a_lone_disk() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    write_more(&mut *members.store(&ALL), &mut written);
    members.kill(&[0, 1]);
    fs::remove_dir_all(members.data_dir(0)).unwrap();
    members.spawn(&[0, 1]);
    members.expect_everywhere(&written);

    let kept = written.clone();
    write_more(&mut *members.store(&[2]), &mut written);
    members.kill(&ALL);
    [0, 1]
        .into_iter()
        .for_each(|member| fs::remove_dir_all(members.data_dir(member)).unwrap());
    members.spawn(&ALL);
    let (_, found) = load(&mut *members.store(&ALL));
    assert!(found.starts_with(&kept) && written.starts_with(&found));
    members.expect_everywhere(&found);
}

#[test]
fn a_lone_disk_keeps_a_commit_that_it_had_applied_but_not_recorded() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    write_more(&mut *members.store(&ALL), &mut written);
    members.expect_everywhere(&written);
    // etcd saves what it has applied every 100 ms.
    std::thread::sleep(std::time::Duration::from_millis(500));
    members.kill(&ALL);
    [0, 1]
        .into_iter()
        .for_each(|member| fs::remove_dir_all(members.data_dir(member)).unwrap());
    members.spawn(&ALL);
    members.expect_everywhere(&written);
}

#[test]
fn two_empty_members_rejoin_a_running_one_on_the_coordinators_word() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    let mut coordinators = COORDINATORS.map(|name| members.store_for(name, &ALL));
    load(&mut *coordinators[1]);
    // Whoever survives is elected, so this has both a leader and a follower survive.
    for lost in [[0, 1], [0, 1], [1, 2]] {
        load(&mut *coordinators[0]);
        write_more(&mut *coordinators[0], &mut written);
        members.expect_everywhere(&written);
        members.wipe(&lost);
        eventually("both coordinators read the store", || {
            let replies = coordinators
                .each_mut()
                .map(|store| store.answer(StoreRequest::Load));
            if replies
                .iter()
                .any(|reply| matches!(reply, StoreReply::Failed(_)))
            {
                Err(replies)
            } else {
                Ok(())
            }
        });
        members.expect_everywhere(&written);
    }
}

#[test]
fn a_crash_is_recovered_although_two_members_lose_their_disks_with_it() {
    let mut fixture = Fixture::start(Settings {
        store: StoreKind::Etcd,
        coordinators: 1,
        ..Settings::default()
    });
    let members: Vec<_> = fixture
        .cluster
        .processes()
        .iter()
        .filter(|it| it.role == Role::Store)
        .cloned()
        .collect();
    let survivor = members[2]
        .argv
        .iter()
        .find_map(|word| word.split_once("store-2=")?.1.split_once(','));
    let survivor = vec![survivor.unwrap().1.parse().unwrap()];
    let mut survivor = Etcd::new(survivor, STRANGER.parse().unwrap(), Timing::default(), None);
    // A survivor that lags is rightly left to the operator, so this one may catch up.
    fixture.cluster.pause("coordinator-0").unwrap();
    eventually("the store is at rest", || {
        let before = load(&mut survivor).0;
        std::thread::sleep(std::time::Duration::from_secs(1));
        (load(&mut survivor).0 == before)
            .then_some(())
            .ok_or(before)
    });
    let lost = ["store-0", "store-1", "node-0"];
    fixture.cluster.kill(&lost).unwrap();
    members[..2]
        .iter()
        .for_each(|member| fs::remove_dir_all(&member.data_dir).unwrap());
    fixture.cluster.resume("coordinator-0").unwrap();
    fixture.restart(&lost);
    fixture.wait_until_ready();
    fixture.check_data();
}

#[test]
fn a_running_member_that_missed_a_commit_is_not_elected() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    let mut coordinators = COORDINATORS.map(|name| members.store_for(name, &ALL));
    coordinators
        .iter_mut()
        .for_each(|store| drop(load(&mut **store)));
    write_more(&mut *coordinators[0], &mut written);
    members.expect_everywhere(&written);

    // A paused member would still find the commit in its sockets, so it is taken away by an old
    // disk.
    let (kept, copy) = (written.clone(), members.dir.path().join("copy"));
    members.kill(&ALL);
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(members.data_dir(2))
            .arg(&copy)
            .status()
            .unwrap()
            .success()
    );
    members.spawn(&ALL);
    write_more(&mut *coordinators[0], &mut written);
    members.kill(&ALL);
    ALL.into_iter()
        .for_each(|member| drop(fs::remove_dir_all(members.data_dir(member))));
    fs::rename(copy, members.data_dir(2)).unwrap();
    members.spawn(&ALL);
    members.expect_everywhere(&kept);

    members.wipe(&[0, 1]);
    // The one that wrote the commit has restarted and cannot say, or is there and says so.
    let [writer, mut other] = coordinators;
    for mut writer in [members.store_for(COORDINATORS[0], &ALL), writer] {
        for _ in 0..2 {
            for store in [&mut writer, &mut other] {
                let reply = store.answer(StoreRequest::Load);
                assert!(
                    matches!(reply, StoreReply::Failed(_)),
                    "a store that went back answered {reply:?}"
                );
            }
        }
    }
}

/// Members 0 and 1 commit without member 2. Then 1 forgets, and returns with 2 while 0 is still
/// away.
fn outvote(forget: impl Fn(&Members, usize)) {
    let (mut members, mut written) = (Members::start(), Vec::new());
    write_more(&mut *members.store(&ALL), &mut written);
    members.expect_everywhere(&written);
    members.kill(&[2]);
    let copy = members.dir.path().join("copy");
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(members.data_dir(1))
            .arg(copy)
            .status()
            .unwrap()
            .success()
    );
    write_more(&mut *members.store(&ALL), &mut written);

    members.kill(&[0, 1]);
    forget(&members, 1);
    members.spawn(&[1, 2]);
    for _ in 0..2 {
        let reply = members.store(&ALL).answer(StoreRequest::Load);
        assert!(
            matches!(reply, StoreReply::Failed(_)),
            "two members without the commit answered {reply:?}"
        );
    }
    members.spawn(&[0]);
    members.expect_everywhere(&written);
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

fn load(store: &mut dyn Store) -> (u64, Vec<Bytes>) {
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

const ALL: [usize; 3] = [0, 1, 2];
/// Only their names matter: nothing listens there.
const COORDINATORS: [&str; 2] = ["127.0.0.1:1", "127.0.0.1:2"];
const STRANGER: &str = "127.0.0.1:3";

struct Members {
    children: [Option<Child>; 3],
    ports: Ports,
    dir: TempDir,
}

impl Members {
    fn start() -> Members {
        let mut members = Members {
            children: [None, None, None],
            ports: Ports::claim(),
            dir: TempDir::new().unwrap(),
        };
        members.spawn(&ALL);
        members.expect_everywhere(&[]);
        members
    }

    fn addr(&self, offset: usize) -> Addr {
        ([127, 0, 0, 1], self.ports.first + offset as u16).into()
    }

    fn data_dir(&self, member: usize) -> PathBuf {
        self.dir.path().join(member.to_string())
    }

    fn store(&self, members: &[usize]) -> Box<dyn Store> {
        self.store_for(STRANGER, members)
    }

    fn store_for(&self, coordinator: &str, members: &[usize]) -> Box<dyn Store> {
        Box::new(Etcd::new(
            members.iter().map(|&member| self.addr(member)).collect(),
            coordinator.parse().unwrap(),
            Timing::default(),
            None,
        ))
    }

    fn spawn(&mut self, members: &[usize]) {
        for &member in members {
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.data_dir(member).with_extension("log"));
            let mut command = Command::new(PROGRAM);
            command
                .args([
                    "store-member",
                    "--name",
                    &format!("m{member}"),
                    "--data-dir",
                ])
                .arg(self.data_dir(member));
            command.args(ALL.map(|other| {
                format!(
                    "--member=m{other}={},{}",
                    self.addr(3 + other),
                    self.addr(other)
                )
            }));
            command.arg("--coordinators").arg(COORDINATORS.join(","));
            self.children[member] = Some(command.stderr(log.unwrap()).spawn().unwrap());
        }
    }

    fn signal(&self, member: usize, signal: Signal) {
        kill_process(
            Pid::from_child(self.children[member].as_ref().unwrap()),
            signal,
        )
        .unwrap();
    }

    fn kill(&mut self, members: &[usize]) {
        let mut children: Vec<_> = members
            .iter()
            .filter_map(|&member| self.children[member].take())
            .collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }

    /// Restarts them with empty disks.
    fn wipe(&mut self, members: &[usize]) {
        self.kill(members);
        members
            .iter()
            .for_each(|&member| fs::remove_dir_all(self.data_dir(member)).unwrap());
        self.spawn(members);
    }

    fn expect_everywhere(&self, written: &[Bytes]) {
        for member in ALL {
            assert_eq!(
                load(&mut *self.store(&[member])),
                (written.len() as u64, written.to_vec())
            );
        }
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        self.kill(&ALL);
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the members' logs are in {}", self.dir.path().display());
        }
    }
}
