//! A node's threads: when only one of them is stuck, and how often they are woken.

use crate::fixture::Fixture;
use crate::harness::eventually;
use redis::{Cmd, Commands};
use scatterback::local::{Durability, Settings, cores};
use std::fs;

const NODE: &str = "node-0";

/// Unlike a signal, a debugger can stop one thread alone. It runs again when this is dropped.
pub struct StoppedThread(libc::pid_t);

#[expect(unsafe_code)]
impl StoppedThread {
    pub fn new(pid: u32, name: &str) -> StoppedThread {
        let ids = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        let mut ids = ids.map(|it| it.unwrap().file_name().to_str().unwrap().parse().unwrap());
        let has_name = |id: &libc::pid_t| {
            let comm = fs::read_to_string(format!("/proc/{pid}/task/{id}/comm"));
            comm.is_ok_and(|comm| comm.trim() == name)
        };
        let id = ids.find(has_name).expect("the node has such a thread");
        // SAFETY: none of these calls is given a pointer.
        unsafe {
            assert_eq!(libc::ptrace(libc::PTRACE_SEIZE, id, 0usize, 0usize), 0);
            assert_eq!(libc::ptrace(libc::PTRACE_INTERRUPT, id, 0usize, 0usize), 0);
            assert_eq!(libc::waitpid(id, std::ptr::null_mut(), libc::__WALL), id);
        }
        StoppedThread(id)
    }

    /// Whether it was waiting for events.
    pub fn is_in_poll(&self, pid: u32) -> bool {
        let call = fs::read_to_string(format!("/proc/{pid}/task/{}/syscall", self.0)).unwrap();
        let call = call.split(' ').next().unwrap().parse();
        #[cfg(target_arch = "x86_64")]
        if call == Ok(libc::SYS_epoll_wait) {
            return true;
        }
        call == Ok(libc::SYS_epoll_pwait)
    }
}

impl Drop for StoppedThread {
    #[expect(unsafe_code)]
    fn drop(&mut self) {
        // SAFETY: the call is given no pointer.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize) };
    }
}

#[test]
fn a_node_whose_serving_thread_is_stuck_is_declared_dead() {
    stop_thread("scatterback");
}

#[test]
fn a_node_whose_replication_thread_is_stuck_is_declared_dead() {
    stop_thread("replication");
}

fn stop_thread(name: &str) {
    let mut fixture = Fixture::start(Settings::default());
    let mut argv = fixture.cluster.nodes()[0].argv.clone();
    if let Some(at) = argv.iter().position(|it| it == "--replication-thread") {
        argv.drain(at..at + 2);
    }
    argv.extend(["--replication-thread".into(), "on".into()]);
    fixture.cluster.terminate(NODE).unwrap();
    fixture.cluster.restart_with(NODE, argv).unwrap();
    let key = eventually("the node has a key to overwrite", || {
        let mut keys = (0..100).map(|number| format!("stuck:{number}"));
        let is_taken = |key: &String| fixture.ask::<()>(NODE, &Cmd::set(key, "old")).is_ok();
        keys.find(is_taken).ok_or("none yet")
    });
    fixture.wait_until_ready();
    let mut connection = fixture.connect(NODE).unwrap();
    let recoveries = fixture.cluster.status().unwrap().recoveries.len();

    let stopped = StoppedThread::new(fixture.cluster.nodes()[0].pid, name);
    eventually(
        "it is declared dead, and another node takes the key",
        || {
            let mut others = (1..fixture.cluster.nodes().len()).map(|it| format!("node-{it}"));
            let takes = |other: String| fixture.ask::<()>(&other, &Cmd::set(&key, "new")).is_ok();
            let is_taken = others.any(takes);
            let is_dead = fixture
                .cluster
                .status()
                .is_ok_and(|it| it.recoveries.len() > recoveries);
            (is_taken && is_dead).then_some(()).ok_or("not yet")
        },
    );
    let command = Cmd::get(&key).get_packed_command();
    connection.send_packed_command(&command).unwrap();
    drop(stopped);
    let answer = connection.recv_response().ok();
    assert_ne!(answer, Some(redis::Value::BulkString("old".into())));

    fixture.wait_until_ready();
    let value: String = fixture.hasty_client().get(&key).unwrap();
    assert_eq!(value, "new");
    fixture.check_data();
}

/// With 1,000 nodes on 32 cores, those wake-ups take the processor time that a recovery would need.
#[test]
#[should_panic(expected = "further threads were woken")]
fn known_bug_a_crowded_machine_switches_threads_on_every_backup_for_each_write() {
    const WRITES: u64 = 500;
    let fixture = Fixture::start_with_fixed_slots(Settings {
        // So many that they get no replication threads.
        nodes: (cores() / 4 + 1).max(4),
        durability: Durability::Memory,
        ..Settings::default()
    });
    let wake_ups = || -> u64 {
        let nodes = fixture.cluster.nodes().iter();
        nodes.map(|node| wake_ups_of_workers(node.pid)).sum()
    };
    let (mut client, before) = (fixture.stock_client(), wake_ups());
    for number in 0..WRITES {
        eventually("a key is written", || client.set::<_, _, ()>("k", number));
    }
    let woken = wake_ups().saturating_sub(before);
    drop(fixture);
    assert!(
        woken < WRITES,
        "further threads were woken {woken} times for {WRITES} writes"
    );
}

/// How often the threads of this process other than its first have left a core.
fn wake_ups_of_workers(pid: u32) -> u64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let workers = threads.filter(|it| it.file_name() != *pid.to_string());
    let text: String = workers
        .filter_map(|it| fs::read_to_string(it.path().join("status")).ok())
        .collect();
    let counts = text
        .lines()
        .filter_map(|it| it.split_once("ctxt_switches:"));
    counts.map(|it| it.1.trim().parse::<u64>().unwrap()).sum()
}
