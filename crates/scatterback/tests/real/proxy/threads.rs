//! The proxy's threads, while they really run side by side.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

trait Stream: Read + Write {}

impl<S: Read + Write> Stream for S {}

/// Each write goes on another connection than the last, which was closed without waiting for its reply.
#[test]
fn writes_keep_their_order_across_closes_whichever_threads_have_the_connections() {
    let fixture = Fixture::start(scatterback::local::Settings::default());
    let path = fixture.cluster.dir().join("proxy.sock");
    let flags = format!("--threads 4 --unix-socket {}", path.display());
    let proxy = Proxy::start(&fixture, &flags);
    assert_eq!(proxy.connect().ask("PING"), "+PONG");
    let connect = |actor: usize| -> Line<Box<dyn Stream>> {
        let mut line: Line<Box<dyn Stream>> = Line::new(match actor % 2 {
            0 => Box::new(proxy.connect().stream),
            _ => Box::new(UnixStream::connect(&path).unwrap()),
        });
        assert_eq!(line.ask("PING"), "+PONG");
        line
    };
    let act = |actor: usize| {
        for round in 0..40 {
            let mut lines = Vec::from_iter((0..16).map(|_| connect(actor)));
            fastrand::shuffle(&mut lines);
            let (key, mut last) = (format!("k{actor}-{round}"), lines.pop().unwrap());
            for (number, mut line) in lines.into_iter().enumerate() {
                line.send(&format!("APPEND {key} {number:x}"));
            }
            let replies = last.ask(&format!("APPEND {key} f;GET {key}"));
            assert_eq!(replies, ":16 0123456789abcdef", "{key}");
        }
    };
    std::thread::scope(|scope| (0..6).for_each(|it| _ = scope.spawn(move || act(it))));
}
