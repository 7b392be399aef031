//! What the stock libraries would get wrong if the examples let them.

use super::service::{Example, Service};
use crate::fixture::Fixture;
use redis::{FromRedisValue, Parser, cmd};
use scatterback::local::Settings;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

#[test]
fn a_login_is_named_so_that_a_late_attempt_cannot_replace_the_next() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let owner = fixture.owner("node-0", "m");
    let live_bytes = || {
        let info: redis::InfoDict = fixture.ask(&owner, &cmd("INFO")).unwrap();
        info.get::<u64>("used_memory_dataset").unwrap()
    };
    for example in [
        Example::RedisPy,
        Example::GoRedis,
        Example::Ioredis,
        Example::Lettuce,
    ] {
        let (service, before) = (Service::start(example, &fixture.cluster), live_bytes());
        for _ in 0..100 {
            assert_eq!(service.ask("login m ada secret 600"), "ok");
        }
        assert!(
            live_bytes() > before + 3000,
            "{example:?} has left no receipts"
        );
    }
}

#[test]
fn a_trade_is_whole_although_redis_py_reconnects_to_the_cluster() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let service = Service::start(Example::RedisPyReconnecting, &fixture.cluster);
    service.ask("grant m ada sword");
    service.ask("reward m bob 100");
    assert_eq!(service.ask("trade m ada bob sword 30"), "sold 0");
    assert_eq!(service.ask("reward m bob 0"), "70");
}

/// A node that loses its reply to the first transaction, and then redirects a few times.
#[derive(Default)]
struct Wavering {
    names: Vec<String>,
    redirections: u32,
}

fn waver(mut socket: TcpStream, node: &Mutex<Wavering>) {
    let (mut parser, port) = (Parser::new(), socket.local_addr().unwrap().port());
    while let Ok(request) = parser.parse_value(&socket) {
        let words = Vec::<String>::from_redis_value(request).unwrap();
        let node = &mut *node.lock().unwrap();
        let reply = match words[0].to_uppercase().as_str() {
            "CLUSTER" => format!("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{port}"),
            "HELLO" => "-ERR unknown command".into(),
            "COMMAND" => "*0".into(),
            "WATCH" if node.names.len() == 1 && node.redirections < 4 => {
                node.redirections += 1;
                format!("-MOVED 15627 127.0.0.1:{port}")
            }
            "GET" | "HGET" => "$2\r\n99".into(),
            "ONCE" => {
                node.names.push(words[1].clone());
                if node.names.len() == 1 {
                    return;
                }
                "*4\r\n:98\r\n:1\r\n:69\r\n:30".into()
            }
            _ => "+OK".into(),
        };
        _ = socket.write_all(format!("{reply}\r\n").as_bytes());
    }
}

#[test]
fn a_trade_keeps_its_name_although_go_redis_runs_out_of_redirections() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (addr, node) = (
        listener.local_addr().unwrap(),
        Arc::<Mutex<Wavering>>::default(),
    );
    let shared = node.clone();
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let node = shared.clone();
            std::thread::spawn(move || waver(socket, &node));
        }
    });
    let service = Service::start_at(Example::GoRedis, &[addr], tempfile::tempfile().unwrap());
    assert_eq!(service.ask("trade m ada bob sword 30"), "sold 98");
    let Wavering {
        names,
        redirections,
    } = &*node.lock().unwrap();
    assert_eq!(*redirections, 4);
    assert!(names.iter().all(|it| *it == names[0]), "{names:?}");
}
