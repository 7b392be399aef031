//! Closes that a proxy sees late. Each leaves with its request, which is what a wait looks like to the kernel if
//! its ticks stand still.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use scatterback::local::Settings;
use socket2::SockRef;
use std::net::Shutdown;

/// Clients leave these requests at a paused proxy, and another sends `newer` to a second proxy. Returns the
/// replies to the first, and the value of `k`.
fn leave_at_a_paused_proxy<const N: usize>(cases: [(&str, &str); N]) -> [String; N] {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let other = Proxy::in_front_of(&fixture.cluster, fixture.home.ports.first + 10, "");
    let (pid, mut other) = (Pid::from_child(&proxy.process), other.connect());
    cases.map(|(left, newer)| {
        let mut lines = Vec::from_iter(left.split(';').map(|it| (it, proxy.connect())));
        lines.iter_mut().for_each(|it| drop(it.1.ask("DEL k")));
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        for (request, line) in &mut lines {
            SockRef::from(&line.stream).set_tcp_cork(true).unwrap();
            line.send(request);
            line.stream.shutdown(Shutdown::Write).unwrap();
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
        other.ask(newer);
        kill_process(pid, Signal::CONT).unwrap();
        let code =
            |(_, mut line): (_, Line)| line.read(1).split(' ').next().unwrap().to_owned() + " ";
        String::from_iter(lines.into_iter().map(code)) + &other.ask("GET k")
    })
}

#[test]
fn a_close_that_only_seems_to_have_come_at_once_replaces_no_value_and_loses_no_count() {
    let found = leave_at_a_paused_proxy([
        ("SET k old", "SET k new"),
        ("MSET a old k old;DEL k", "SET k new"),
        ("INCR k;INCR k", "INCR k"),
        ("SET k 1;SET k 2", "SET other 1"),
    ]);
    assert_eq!(
        found,
        ["-LATE new", "-LATE -LATE new", ":2 :3 3", "+OK +OK 2"]
    );
}

#[test]
#[should_panic(expected = "a client that closed at once was refused")]
fn known_bug_a_client_that_closes_at_once_at_a_paused_proxy_gives_way_to_a_stranger() {
    let [found] = leave_at_a_paused_proxy([("SET k mine", "SET k theirs")]);
    assert!(
        found.starts_with("+OK"),
        "a client that closed at once was refused"
    );
}
