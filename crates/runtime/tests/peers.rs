//! Drivers on real sockets, around machines that only pass on what the test tells them and what
//! they hear.

mod own_network;

use own_network::{ETHERNET, drop_large_packets, is_in_own_network};
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::message::{Message, ToBackup, ToMaster, ToNode};
use scatterback_protocol::takeover::{Chunk, Ticket};
use scatterback_protocol::{Addr, Clock, ClusterId, LogId, SegmentId, Time, Timing};
use scatterback_runtime::Driver;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(30);
/// So long that no timeout plays a part.
const SLOW: Timing = Timing {
    failure_timeout: TIMEOUT,
};

struct Puppet {
    orders: Receiver<(Addr, Message)>,
    heard: Sender<Input>,
}

/// The test's end of a puppet. Dropping it ends the driver.
struct Peer {
    addr: Addr,
    orders: Sender<(Addr, Message)>,
    heard: Receiver<Input>,
}

impl Machine for Puppet {
    fn handle(&mut self, _: Time, input: Input, _: &mut Outbox) {
        drop(self.heard.send(input));
    }

    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        loop {
            match self.orders.try_recv() {
                Ok((to, message)) => out.send(to, message),
                Err(error) => {
                    out.exit = (error == TryRecvError::Disconnected).then_some(Ok(()));
                    return clock.now + Duration::from_millis(2);
                }
            }
        }
    }

    fn cluster(&self) -> ClusterId {
        ClusterId(7)
    }
}

impl Peer {
    fn start(timing: Timing) -> Peer {
        Peer::start_at(unused_addr(), timing)
    }

    fn start_at(addr: Addr, timing: Timing) -> Peer {
        let ((orders, their_orders), (their_heard, heard)) = (channel(), channel());
        let (listens, is_listening) = channel();
        std::thread::spawn(move || {
            let driver = Driver::new(
                Puppet {
                    orders: their_orders,
                    heard: their_heard,
                },
                addr,
                addr,
                timing,
            )
            .unwrap()
            .with_datagrams(addr, addr, None);
            listens.send(()).unwrap();
            driver.run().unwrap();
        });
        is_listening.recv().unwrap();
        Peer {
            addr,
            orders,
            heard,
        }
    }

    fn send(&self, to: Addr, message: Message) {
        self.orders.send((to, message)).unwrap();
    }

    fn next_message(&self) -> (Addr, Message) {
        match self.heard.recv_timeout(TIMEOUT).unwrap() {
            Input::Message {
                from,
                cluster: ClusterId(7),
                message,
            } => (from, message),
            other => panic!("{other:?}"),
        }
    }

    fn next_disconnection(&self) -> (Addr, bool) {
        match self.heard.recv_timeout(TIMEOUT).unwrap() {
            Input::Disconnected { peer, refused } => (peer, refused),
            other => panic!("{other:?}"),
        }
    }
}

/// A loopback IP that nothing else in this process has, and a free port on it.
fn unused_addr() -> Addr {
    static NEXT: AtomicU8 = AtomicU8::new(1);
    let ip = Ipv4Addr::new(
        127,
        90,
        std::process::id() as u8,
        NEXT.fetch_add(1, Ordering::Relaxed),
    );
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

fn urgent(number: u64) -> Message {
    ToNode::ProbeAnswered { log: LogId(number) }.into()
}

fn bulk(length: usize) -> Message {
    let entries = (0..length).map(|index| (index % 251) as u8).collect();
    ToMaster::Chunk(Chunk {
        ticket: Ticket {
            owner: LogId(3),
            number: 4,
        },
        source: LogId(1),
        segment: SegmentId(2),
        is_partial: false,
        entries,
    })
    .into()
}

#[test]
fn messages_of_any_size_arrive_whole_and_in_order() {
    let (a, b) = (Peer::start(SLOW), Peer::start(SLOW));
    let lengths = || {
        (0..300)
            .map(|index| index * index)
            .chain([16 << 20, 0, 1 << 20])
    };
    lengths().for_each(|length| a.send(b.addr, bulk(length)));
    assert!(lengths().all(|length| b.next_message() == (a.addr, bulk(length))));
    for to in [&a, &b] {
        (0..10_000).for_each(|number| b.send(to.addr, urgent(number)));
        assert!((0..10_000).all(|number| to.next_message() == (b.addr, urgent(number))));
    }
}

#[test]
fn an_urgent_message_overtakes_bulk() {
    let (a, b, chunk) = (Peer::start(SLOW), Peer::start(SLOW), bulk(4 << 20));
    (0..50).for_each(|_| a.send(b.addr, chunk.clone()));
    a.send(b.addr, urgent(1));
    assert!((0..50).any(|_| b.next_message().1 == urgent(1)));
}

#[test]
fn a_dead_peer_is_reported_and_then_refuses() {
    let (a, b) = (Peer::start(SLOW), Peer::start(SLOW));
    let dead = b.addr;
    b.send(a.addr, urgent(1));
    a.next_message();
    drop(b);
    assert_eq!(a.next_disconnection(), (dead, false));
    a.send(dead, bulk(1));
    a.send(dead, urgent(2));
    assert_eq!(a.next_disconnection(), (dead, true));
    a.send(a.addr, urgent(3));
    assert_eq!(
        a.next_message().1,
        urgent(3),
        "the bulk lane reports nothing"
    );
}

#[test]
fn connections_come_from_the_own_ip_and_close_silently_when_idle() {
    let quick = Timing {
        failure_timeout: Duration::from_millis(10),
    };
    let (a, b, relay) = (
        Peer::start(quick),
        Peer::start(SLOW),
        TcpListener::bind(unused_addr()).unwrap(),
    );
    a.send(relay.local_addr().unwrap(), urgent(1));
    let (mut from_a, source) = relay.accept().unwrap();
    assert_eq!(source.ip(), a.addr.ip());
    from_a.set_read_timeout(Some(TIMEOUT)).unwrap();
    std::io::copy(&mut from_a, &mut TcpStream::connect(b.addr).unwrap()).unwrap();
    assert_eq!(b.next_message(), (a.addr, urgent(1)));
    // Either would have reported the end before this exchange.
    b.send(a.addr, urgent(2));
    assert_eq!(a.next_message(), (b.addr, urgent(2)));
    a.send(b.addr, urgent(3));
    assert_eq!(b.next_message(), (a.addr, urgent(3)));
}

#[test]
fn a_peer_that_never_reads_loses_its_connection() {
    let (a, deaf, chunk) = (
        Peer::start(SLOW),
        TcpListener::bind(unused_addr()).unwrap(),
        bulk(16 << 20),
    );
    (0..20).for_each(|_| a.send(deaf.local_addr().unwrap(), chunk.clone()));
    let (_first, _second) = (deaf.accept().unwrap(), deaf.accept().unwrap());
}

#[test]
fn a_caller_of_another_version_is_told_ours() {
    let mut answer = Vec::new();
    let a = Peer::start(SLOW);
    let mut stream = TcpStream::connect(a.addr).unwrap();
    stream.write_all(b"SCBK\xff\xff").unwrap();
    stream.read_to_end(&mut answer).unwrap();
    assert_eq!(
        answer[4..6],
        scatterback_protocol::message::WIRE_VERSION.to_le_bytes()
    );
}

#[test]
fn a_caller_gains_no_time_for_its_hello_by_sending_it_slowly() {
    let a = Peer::start(Timing {
        failure_timeout: Duration::from_millis(20),
    });
    let mut stream = TcpStream::connect(a.addr).unwrap();
    let mut hello = b"SCBK".to_vec();
    hello.extend(scatterback_protocol::message::WIRE_VERSION.to_le_bytes());
    hello.extend([0; 22]);
    // It has one second at most. This takes seven, and leaves out the last byte.
    let is_cut_off = hello.iter().any(|&byte| {
        std::thread::sleep(Duration::from_millis(250));
        stream.write_all(&[byte]).is_err()
    });
    assert!(is_cut_off);
}

#[test]
fn strangers_cannot_use_up_the_files_or_keep_a_peer_out() {
    let (a, b) = (Peer::start(SLOW), Peer::start(SLOW));
    b.send(a.addr, urgent(1));
    a.next_message();
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    // More are too many than one turn accepts, so the first is certainly among the oldest.
    let count = (files.unwrap_or(u64::MAX) / 8).min(2048) + 150;
    let connect = |_| TcpStream::connect(a.addr).unwrap();
    let mut strangers: Vec<_> = (0..count).map(connect).collect();
    strangers[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(strangers[0].read(&mut [0]).ok(), Some(0));
    for peer in [&b, &Peer::start(SLOW)] {
        peer.send(a.addr, urgent(2));
        assert_eq!(a.next_message(), (peer.addr, urgent(2)));
    }
    // The end of its connection would have been the first thing that it heard.
    a.send(b.addr, urgent(3));
    assert_eq!(b.next_message(), (a.addr, urgent(3)));
}

#[test]
fn a_flood_does_not_push_out_a_slow_caller_at_another_address() {
    let a = Peer::start(SLOW);
    let slow = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    slow.bind(&Addr::new(unused_addr().ip(), 0).into()).unwrap();
    slow.connect(&a.addr.into()).unwrap();
    let count = (scatterback_runtime::raise_file_limit() / 8).min(2048) + 150;
    let mut flood = Vec::from_iter((0..count).map(|_| TcpStream::connect(a.addr).unwrap()));
    flood[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(flood[0].read(&mut [0]).ok(), Some(0));
    // A hello of an unknown version gets an answer.
    (&slow).write_all(b"SCBK\xff\xff").unwrap();
    assert_eq!((&slow).read(&mut [0]).ok(), Some(1));
}

#[test]
#[cfg(target_env = "gnu")]
#[expect(unsafe_code)]
fn a_server_lets_no_freed_blocks_pile_up_to_be_merged_in_one_call() {
    let _server = Peer::start(SLOW);
    let mut blocks: Vec<_> = (0..200_000u64).map(Box::new).collect();
    std::hint::black_box(&mut blocks).clear();
    // SAFETY: it takes no pointer, and any thread may call it.
    let unmerged = unsafe { libc::mallinfo() }.smblks;
    assert!(unmerged < 10_000, "{unmerged}");
}

#[test]
fn large_messages_pass_a_link_that_drops_large_packets() {
    if !is_in_own_network(ETHERNET) {
        return;
    }
    drop_large_packets("");
    let (asker, backup) = (
        Peer::start(Timing::default()),
        Peer::start(Timing::default()),
    );
    // Only the backup notices a stall. The asker calls it again and again, and knows of no trouble.
    let is_answered = (0..100).any(|_| {
        asker.send(backup.addr, bulk(1));
        let wait = Duration::from_millis(100);
        if let Ok(Input::Message { .. }) = backup.heard.recv_timeout(wait) {
            backup.send(asker.addr, bulk(1 << 20));
        }
        matches!(asker.heard.recv_timeout(wait), Ok(Input::Message { .. }))
    });
    assert!(is_answered);
    asker.send(backup.addr, bulk(2 << 20));
    assert!((0..100).any(|_| backup.next_message().1 == bulk(2 << 20)));
}

#[test]
fn machines_that_are_switched_off_hold_up_no_datagram_for_another() {
    let subnet = "ip link add name a type veth peer name b && ip addr add 10.9.0.1/24 dev a \
        && ip link set dev a up && ip link set dev b up";
    if !is_in_own_network(subnet) {
        return;
    }
    let start = |port| Peer::start_at(Addr::from(([10, 9, 0, 1], port)), SLOW);
    let (master, backup) = (start(7001), start(7002));
    for ticket in 0..10 {
        let question = Confirm {
            log: LogId(1),
            incarnation: LogId(2),
            ticket,
            is_datagram: true,
            brief: None,
            is_trial: false,
        };
        let dead = Addr::from(([10, 9, 0, 100 + ticket as u8], 7001));
        (0..1000).for_each(|_| master.send(dead, ToBackup::Confirm(question).into()));
        master.send(backup.addr, ToBackup::Confirm(question).into());
        assert_eq!(backup.next_message().0, master.addr);
        let answer = Message::from(ToMaster::Confirmed { question, clock: 0 });
        backup.send(master.addr, answer.clone());
        assert_eq!(master.next_message(), (backup.addr, answer));
    }
}
