//! A real node's client port, to which a scripted node can hand its requests.

#[expect(dead_code, reason = "the port's own tests use the rest")]
#[path = "../../../commands/tests/port/rig.rs"]
mod rig;

use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_resp::frames;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub struct Port {
    requests: Sender<(Vec<u8>, Sender<Option<String>>)>,
    writes: AtomicUsize,
}

impl Port {
    pub fn start() -> Port {
        let (port, requests) = channel::<(Vec<u8>, Sender<_>)>();
        std::thread::spawn(move || {
            let mut rig = None;
            for (bytes, answer) in requests {
                let rig = rig.get_or_insert_with(rig::Rig::new);
                let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
                rig.clock.wall_ms = now.as_millis() as u64;
                rig.send_bytes(0, &bytes);
                rig.save();
                let reply = frames::replies(rig.clients.output(ClientId(0))).last();
                let reply = reply.map(|it| it[..it.len() - 2].iter().map(|&it| char::from(it)));
                let reply = reply.map(String::from_iter);
                rig.discard_output(0);
                if reply.is_none() {
                    rig.clients.close(ClientId(0));
                    rig.clients.open(ClientId(0));
                }
                let _ = answer.send(reply);
            }
        });
        Port {
            requests: port,
            writes: AtomicUsize::new(0),
        }
    }

    /// How many requests with `ONCE` it has answered.
    pub fn writes(&self) -> usize {
        self.writes.load(SeqCst)
    }

    /// Returns the last reply, with a character for each byte, and without its line's end. A request
    /// that blocks is sent until it does not.
    pub fn run(&self, bytes: &[u8]) -> String {
        loop {
            let (answer, reply) = channel();
            self.requests.send((bytes.to_vec(), answer)).unwrap();
            if let Some(reply) = reply.recv().unwrap() {
                let is_write = bytes.windows(4).any(|it| it == b"ONCE");
                self.writes.fetch_add(is_write.into(), SeqCst);
                return reply;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// For commands that are separated by semicolons. The reply has a space for each line's end.
    pub fn ask(&self, command: &str) -> String {
        let reply = self.run(format!("{}\r\n", command.replace(';', "\r\n")).as_bytes());
        reply.replace("\r\n", " ")
    }
}
