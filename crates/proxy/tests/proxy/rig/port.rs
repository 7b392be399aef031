//! A real node's client port, to which a scripted node can hand its requests.

#[expect(dead_code, reason = "the port's own tests use the rest")]
#[path = "../../../../port/tests/port/rig.rs"]
mod rig;

use super::world::{now, sleep};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::{FeatureLevel, Time};
use scatterback_resp::frames;
use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

/// A client, its input, the time, and who takes the replies.
type Errand = (usize, Vec<u8>, Duration, Sender<Vec<String>>);

pub struct Port {
    requests: Sender<Errand>,
    clients: AtomicUsize,
    writes: AtomicUsize,
    /// With so many bytes in its log, its memory is full.
    pub bytes_max: Arc<OnceLock<usize>>,
}

impl Port {
    pub fn start(is_undated: bool) -> Port {
        let (port, requests) = channel::<Errand>();
        let bytes_max = Arc::<OnceLock<usize>>::default();
        let limit = bytes_max.clone();
        std::thread::spawn(move || {
            let (mut rig, mut open) = (None, HashSet::from([0]));
            for (client, bytes, now, answer) in requests {
                let rig = rig.get_or_insert_with(rig::Rig::new);
                if is_undated {
                    rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::RELEASE_0_5;
                }
                if let Some(&bytes) = limit.get() {
                    rig.host.log.set_grown_bytes_max(bytes as _);
                }
                rig.clock.wall_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
                rig.clock.now = Time(0) + now;
                if open.insert(client) {
                    rig.serve();
                    rig.clients.open(ClientId(client));
                }
                rig.send_bytes(client, &bytes);
                rig.save();
                let replies = frames::replies(rig.clients.output(ClientId(client)));
                let replies = replies.map(|it| it[..it.len() - 2].iter().map(|&it| char::from(it)));
                let replies = Vec::from_iter(replies.map(String::from_iter));
                rig.discard_output(client);
                if replies.is_empty() {
                    rig.clients.close(ClientId(client));
                    rig.clients.open(ClientId(client));
                }
                let _ = answer.send(replies);
            }
        });
        Port {
            requests: port,
            clients: AtomicUsize::new(10),
            writes: AtomicUsize::new(0),
            bytes_max,
        }
    }

    /// The number of a connection that has its own watches.
    pub fn connect(&self) -> usize {
        self.clients.fetch_add(1, SeqCst)
    }

    /// How many requests with `ONCE` it has answered.
    pub fn writes(&self) -> usize {
        self.writes.load(SeqCst)
    }

    /// Returns the last reply, with a character for each byte, and without its line's end. A request
    /// that blocks is sent until it does not.
    pub fn run(&self, client: usize, bytes: &[u8]) -> String {
        loop {
            if let Some(reply) = self.run_all(client, bytes).pop() {
                let is_write = bytes.windows(4).any(|it| it == b"ONCE");
                self.writes.fetch_add(is_write.into(), SeqCst);
                return reply;
            }
            sleep(Duration::from_millis(5));
        }
    }

    /// Returns all replies that come at once, in the same form.
    fn run_all(&self, client: usize, bytes: &[u8]) -> Vec<String> {
        let (answer, replies) = channel();
        self.requests
            .send((client, bytes.to_vec(), now(), answer))
            .unwrap();
        replies.recv().unwrap()
    }

    /// For commands that are separated by semicolons. The reply has a space for each line's end.
    pub fn ask(&self, command: &str) -> String {
        let reply = self.run(
            0,
            format!("{}\r\n", command.replace(';', "\r\n")).as_bytes(),
        );
        reply.replace("\r\n", " ")
    }
}
