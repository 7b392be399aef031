//! The order of writes after a stall, with a real client port behind the sockets.

#[expect(dead_code, reason = "the port's own tests use the rest")]
#[path = "../../../../port/tests/port/rig.rs"]
mod port;

use super::*;
use scatterback_commands::Writes;
use std::io::Read as _;

/// It goes through the driver's steps, and a test can put a stall between any two.
struct Node {
    driver: Rig,
    port: port::Rig,
}

impl Node {
    fn new() -> Node {
        let (mut driver, mut port) = (Rig::new(), port::Rig::new());
        // Both rigs come with connections of their own.
        driver.clients.close(0, &mut driver.port);
        (0..4).for_each(|it| port.clients.close(ClientId(it)));
        Node { driver, port }
    }

    fn connect(&mut self) -> Caller {
        let mut caller = self.driver.connect();
        write(&mut caller, "PING");
        assert_eq!(self.read(&mut caller, 1), "+PONG");
        caller
    }

    fn turn(&mut self) {
        self.begin_turn(|| {});
        self.end_turn();
    }

    /// The client sockets are read, then `act` runs, and then the driver looks for closes again.
    fn begin_turn(&mut self, act: impl FnOnce()) {
        self.driver.poll();
        let (now, port) = (clock::now(), &mut self.port.clients);
        let has_read = (self.driver.clients).receive(now, &mut vec![0; READ_BYTES_MAX], port);
        act();
        if has_read {
            self.driver.poll();
            self.driver.clients.find_hang_ups(now, port);
        }
        self.driver.clients.tell_of_poll(port);
    }

    fn end_turn(&mut self) {
        let port::Rig { clients, host, .. } = &mut self.port;
        clients.serve(clock::read(), host);
        self.driver.clients.send(clients);
        while let Some(appended) = host.log.take_appended(usize::MAX) {
            host.log.mark_saved(appended.last_seq);
        }
    }

    /// Takes turns until so many lines have come, and returns them with spaces between.
    fn read(&mut self, caller: &mut Caller, lines: usize) -> String {
        let mut text = String::new();
        wait_until(|| {
            self.turn();
            let unread = unread_bytes(caller.as_raw_fd()) as u64;
            (&*caller).take(unread).read_to_string(&mut text).unwrap();
            text.matches("\r\n").count() >= lines
        });
        text.trim_end().replace("\r\n", " ")
    }
}

/// Returns when the node's socket has it.
fn write(caller: &mut Caller, command: &str) {
    caller.set_nodelay(true).unwrap();
    (caller.write_all(format!("{command}\r\n").as_bytes())).unwrap();
    wait_until(|| tcp_info(caller.as_raw_fd()).packets_under_way == 0);
}

/// The second write is in the node's socket before the first is refused. Only a stall keeps it from being read.
#[test]
fn after_a_stall_no_write_passes_one_that_got_tryagain() {
    let replies = |stalls: bool| {
        let mut node = Node::new();
        let mut caller = node.connect();
        node.port.host.writes = Writes::Backlogged;
        write(&mut caller, "SET k first");
        node.turn();
        node.begin_turn(|| {});
        write(&mut caller, "SET k second");
        if stalls {
            std::thread::sleep(2 * STALL);
        } else {
            node.end_turn();
            node.begin_turn(|| {});
        }
        node.port.host.writes = Writes::Refused("few");
        node.end_turn();
        node.port.host.writes = Writes::Open;
        node.read(&mut caller, 2)
    };
    assert!(replies(false).starts_with("-TRYAGAIN few -"));
    assert!(
        replies(true).starts_with("-TRYAGAIN few -"),
        "the second write has passed the refused one"
    );
}

/// A turn's second look finds the close, and the next turn reads the later client first. Here an earlier request has
/// put that ahead. The input of port threads always is.
#[test]
fn after_a_stall_no_later_write_passes_that_of_a_closed_client() {
    let mut node = Node::new();
    let [mut old, mut new] = [(); 2].map(|()| node.connect());
    write(&mut new, "PING");
    node.begin_turn(|| {
        write(&mut new, "PING");
        write(&mut old, "SET k 5");
        old.shutdown(Shutdown::Write).unwrap();
        wait_until(|| tcp_info(old.as_raw_fd()).packets_under_way == 0);
    });
    drop(old);
    node.end_turn();
    write(&mut new, "INCR k");
    std::thread::sleep(2 * GRACE);
    let replies = node.read(&mut new, 3);
    assert!(replies.starts_with("+PONG +PONG :"), "{replies}");
    assert!(
        replies.ends_with(":6"),
        "the later write has passed the closed client's: {replies}"
    );
}
