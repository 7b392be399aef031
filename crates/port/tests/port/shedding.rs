//! Direct clients that give up in a long line (rule: overload-drops-the-given-up).

use crate::rig::Rig;
use scatterback_protocol::door::{Sighting, Socket};
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::Duration;

const FIRST: usize = 10;

/// So many clients each take a number, and have had no turn after so many milliseconds.
fn line_of(count: usize, waited_ms: u64) -> Rig {
    let mut rig = Rig::new();
    rig.clients.note_poll(rig.clock.now);
    for client in FIRST..FIRST + count {
        rig.clients.open(ClientId(client));
        (rig.clients).receive(ClientId(client), format!("SET k{client} v\r\n").as_bytes());
    }
    rig.clock.now = rig.clock.now + Duration::from_millis(waited_ms);
    rig
}

/// Whether the first client's write runs, if it closes now.
fn runs_after_close(mut rig: Rig) -> bool {
    rig.hang_up(FIRST, false);
    rig.serve();
    rig.save();
    let has_run = rig.ask(&format!("EXISTS k{FIRST}")) == ":1";
    assert_eq!(rig.clients.stats().requests_shed, u64::from(!has_run));
    has_run
}

#[test]
fn a_write_is_dropped_only_if_its_client_has_given_up_in_a_crowd() {
    assert!(!runs_after_close(line_of(200, 150)));
    assert!(runs_after_close(line_of(200, 50)));
    assert!(runs_after_close(line_of(20, 150)));
}

/// The node stands still from just before the close.
#[test]
fn the_time_until_its_close_is_noticed_is_no_wait() {
    let mut rig = line_of(200, 75);
    let (polled_at, hung_up) = (
        rig.clock.now,
        Sighting {
            socket: Socket::HungUp,
            ..Sighting::default()
        },
    );
    rig.clock.now = polled_at + Duration::from_millis(90);
    (rig.clients).observe(ClientId(FIRST), rig.clock.now, hung_up, polled_at);
    assert!(runs_after_close(rig));
}

#[test]
fn the_newest_go_first_only_while_clients_give_up() {
    let (count, last) = (4000, FIRST + 3999);
    for gives_up in [false, true] {
        let mut rig = line_of(count, 150);
        if gives_up {
            rig.hang_up(FIRST, false);
        }
        rig.turn();
        let has_run = |rig: &Rig, client: usize| {
            let key = format!("k{client}");
            let slot = scatterback_protocol::Slot::of(key.as_bytes());
            rig.host.log.get(slot, key.as_bytes()).is_some()
        };
        assert_eq!(has_run(&rig, last), gives_up);
        assert!(has_run(&rig, FIRST + 1), "the oldest starves");
    }
}
