//! Five members of etcd, each started by our wrapper.

use crate::harness::{PROGRAM, Ports, await_log, eventually};
use crate::stores::load;
use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use scatterback_metastore::Etcd;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use scatterback_protocol::{Addr, Timing};
use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Child, Command};
use tempfile::TempDir;

pub const ALL: [usize; 5] = [0, 1, 2, 3, 4];
/// A sixth member, which is started to replace member 4.
pub const SPARE: usize = 5;

pub struct Members {
    pub children: [Option<Child>; SPARE + 1],
    /// For the members that are started from now on.
    pub wait_for_members: &'static str,
    /// The members whose etcd takes 8 s to start.
    pub slow: &'static [usize],
    /// The members whose etcd exits at once.
    pub failing: &'static [usize],
    /// The wrappers on one side of this do not reach those on the other.
    pub apart: [&'static [usize]; 2],
    ports: Ports,
    pub dir: TempDir,
}

impl Members {
    pub fn start() -> Members {
        let mut members = Members {
            children: Default::default(),
            wait_for_members: "1s",
            slow: &[],
            failing: &[],
            apart: [&[], &[]],
            ports: Ports::claim(),
            dir: TempDir::new().unwrap(),
        };
        members.spawn(&ALL);
        members.expect_everywhere(&[]);
        members
    }

    pub fn client_addr(&self, member: usize) -> Addr {
        ([127, 0, 0, 1], self.ports.first + 2 * member as u16).into()
    }

    pub fn peer_addr(&self, member: usize) -> Addr {
        ([127, 0, 0, 1], self.client_addr(member).port() + 1).into()
    }

    pub fn addrs(&self, members: &[usize]) -> Vec<Addr> {
        members.iter().map(|&it| self.client_addr(it)).collect()
    }

    pub fn data_dir(&self, member: usize) -> PathBuf {
        self.dir.path().join(member.to_string())
    }

    pub fn store(&self, members: &[usize]) -> Box<dyn Store> {
        Box::new(Etcd::new(self.addrs(members), Timing::default(), None))
    }

    pub fn spawn(&mut self, members: &[usize]) {
        for &member in members {
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.data_dir(member).with_extension("log"));
            let mut command = Command::new(PROGRAM);
            command
                .args(["store-member", &format!("--name=m{member}")])
                .args(["--wait-for-members", self.wait_for_members, "--data-dir"])
                .arg(self.data_dir(member));
            if self.slow.contains(&member) {
                command.env("PATH", self.path_where_etcd_first_runs("sleep 8", member));
            } else if self.failing.contains(&member) {
                command.env("PATH", self.path_where_etcd_first_runs("exit 1", member));
            }
            if member == SPARE {
                command.arg(format!("--replaces={}", self.peer_addr(4)));
            }
            command.args([0, 1, 2, 3, member.max(4)].map(|other| {
                let (mut peer, mut client) = (self.peer_addr(other), self.client_addr(other));
                let [left, right] = self.apart;
                if left.contains(&member) && right.contains(&other)
                    || left.contains(&other) && right.contains(&member)
                {
                    [peer, client] = [peer, client].map(|it| ([127, 0, 0, 2], it.port()).into());
                }
                format!("--member=m{other}={peer},{client}")
            }));
            self.children[member] = Some(command.stderr(log.unwrap()).spawn().unwrap());
        }
    }

    fn path_where_etcd_first_runs(&self, line: &str, member: usize) -> String {
        let (dir, path) = (
            self.data_dir(member).with_extension("bin"),
            std::env::var("PATH").unwrap(),
        );
        let script =
            format!("#!/bin/sh\nPATH='{path}'\n[ $1 = --version ] || {line}\nexec etcd \"$@\"\n");
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join("etcd"), script).unwrap();
        fs::set_permissions(dir.join("etcd"), fs::Permissions::from_mode(0o755)).unwrap();
        format!("{}:{path}", dir.display())
    }

    pub fn pause(&self, members: &[usize]) {
        for &member in members {
            let child = self.children[member].as_ref().unwrap();
            scatterback::local::pause_child(Pid::from_child(child)).unwrap();
        }
    }

    pub fn signal(&self, members: &[usize], signal: Signal) {
        for &member in members {
            let child = self.children[member].as_ref().unwrap();
            kill_process(Pid::from_child(child), signal).unwrap();
        }
    }

    pub fn kill(&mut self, members: &[usize]) {
        let mut children: Vec<_> = members
            .iter()
            .filter_map(|&member| self.children[member].take())
            .collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }

    pub fn wipe(&self, members: &[usize]) {
        for &member in members {
            fs::remove_dir_all(self.data_dir(member)).unwrap();
        }
    }

    pub fn accept_loss(&self, members: &[usize]) {
        for &member in members {
            let word = self.data_dir(member).join("accept-loss");
            eventually("the member has a folder", || fs::write(&word, ""));
        }
    }

    pub fn roll_back(&self, member: usize) {
        self.wipe(&[member]);
        fs::rename(self.dir.path().join("copy"), self.data_dir(member)).unwrap();
    }

    pub fn await_waiting(&self, members: &[usize]) {
        for &member in members {
            eventually("the member listens", || {
                TcpStream::connect(self.client_addr(member))
            });
        }
    }

    pub fn await_becoming_etcd(&self, members: &[usize]) {
        for &member in members {
            let child = self.children[member].as_ref().unwrap().id();
            eventually("the member is becoming etcd", || {
                let name = fs::read_to_string(format!("/proc/{child}/comm")).unwrap();
                (name.trim() == "etcd").then_some(()).ok_or(name)
            });
        }
    }

    /// The process has its new name before the kernel has closed the port of the program that it replaces.
    pub fn await_etcds_port(&self, members: &[usize]) {
        self.await_becoming_etcd(members);
        for &member in members {
            let child = self.children[member].as_ref().unwrap().id();
            eventually("etcd has started a thread", || {
                let threads = fs::read_dir(format!("/proc/{child}/task")).unwrap().count();
                (threads > 1).then_some(()).ok_or(threads)
            });
        }
        self.await_waiting(members);
    }

    /// Starts these members, and returns once each has had a look at the others.
    pub fn spawn_and_let_look(&mut self, members: &[usize]) {
        for &member in members {
            let log = self.data_dir(member).with_extension("log");
            fs::write(&log, "").unwrap();
            self.spawn(&[member]);
            await_log(&log, "has not joined a quorum yet");
        }
    }

    pub fn log_file(&self, member: usize) -> PathBuf {
        let files = fs::read_dir(self.data_dir(member).join("member/wal")).unwrap();
        let mut paths = files.map(|entry| entry.unwrap().path());
        paths
            .find(|it| it.extension() == Some("wal".as_ref()))
            .unwrap()
    }

    /// `change` is given the member's log file, and returns an offset and the bytes to put there.
    pub fn overwrite_log(&self, member: usize, change: impl Fn(&[u8]) -> (usize, Vec<u8>)) {
        let path = self.log_file(member);
        let (offset, bytes) = change(&fs::read(&path).unwrap());
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&bytes, offset as u64).unwrap();
    }

    pub fn expect_everywhere(&self, written: &[Bytes]) {
        self.expect_at(&ALL, written);
    }

    pub fn expect_at(&self, members: &[usize], written: &[Bytes]) {
        for &member in members {
            assert_eq!(
                load(&mut *self.store(&[member])),
                (written.len() as u64, written.to_vec())
            );
        }
    }

    /// This lasts 4 s.
    pub fn expect_no_quorum(&self) {
        for _ in 0..2 {
            let reply = self.store(&ALL).answer(StoreRequest::Load);
            assert!(
                matches!(reply, StoreReply::Failed(_)),
                "members that may lack a commit answered {reply:?}"
            );
        }
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        self.kill(&ALL);
        self.kill(&[SPARE]);
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the members' logs are in {}", self.dir.path().display());
        }
    }
}
