//! Whatever the driver and the host do, and in whatever order, replies are whole, in order and
//! true.

use crate::rig::Rig;
use scatterback_commands::{Access, Config, Writes};
use scatterback_protocol::machine::{ClientId, ClientPort};

/// Sends `ECHO` and `INCR` of its own counter by turns.
#[derive(Default)]
struct Client {
    key: usize,
    sent: usize,
    answered: usize,
    increments: u64,
    received: Vec<u8>,
}

#[test]
fn replies_keep_their_order_and_a_confirmed_write_is_never_lost() {
    bolero::check!()
        .with_iterations(2000)
        .with_type::<[[(u8, u8); 30]; 10]>()
        .for_each(|steps| {
            // So little that buffers are trimmed and connections evicted.
            let mut rig = Rig::with(Config {
                buffer_bytes_max: 30_000,
                ..Config::default()
            });
            let mut clients = [0, 1, 2].map(|key| Client {
                key,
                ..Client::default()
            });
            for (step, &(action, amount)) in steps.as_flattened().iter().enumerate() {
                let (id, amount) = (usize::from(action) % 3, usize::from(amount));
                match action / 3 % 16 {
                    0..4 => clients[id].send(&mut rig, id, amount % 8),
                    4..9 => clients[id].read(&mut rig, id, amount * amount / 16),
                    9..12 => (0..amount % 4).for_each(|_| _ = rig.save_one_record()),
                    12 => {
                        rig.host.access = if amount < 64 {
                            Access::Wait
                        } else {
                            Access::Open
                        }
                    }
                    13 => {
                        rig.host.writes = [Writes::Open, Writes::Backlogged, Writes::Refused("no")]
                            [amount % 5 / 2]
                    }
                    14 => rig.wait_ms(1 << (amount % 15)),
                    _ => rig.recover(),
                }
                if rig.is_closed(id) {
                    clients[id].read(&mut rig, id, usize::MAX);
                    rig.clients.open(ClientId(id));
                    clients[id] = Client {
                        key: 3 + step,
                        ..Client::default()
                    };
                }
            }
            (rig.host.access, rig.host.writes) = (Access::Open, Writes::Open);
            for (id, client) in clients.iter_mut().enumerate() {
                rig.serve();
                rig.save();
                client.read(&mut rig, id, usize::MAX);
                assert!(client.answered == client.sent || rig.is_closed(id));
            }
        });
}

impl Client {
    fn send(&mut self, rig: &mut Rig, id: usize, pairs: usize) {
        for _ in 0..pairs {
            rig.send(id, &format!("ECHO {:0300}; INCR {}", self.sent, self.key));
            self.sent += 2;
        }
    }

    fn read(&mut self, rig: &mut Rig, id: usize, bytes_max: usize) {
        let output = rig.clients.output(ClientId(id));
        let taken = output.len().min(bytes_max);
        self.received.extend(&output[..taken]);
        rig.clients.advance(ClientId(id), taken);
        while let Some(end) = self.received.iter().position(|&byte| byte == b'\n') {
            let line = String::from_utf8(self.received.drain(..=end).collect()).unwrap();
            match (self.answered % 2, line.trim_end()) {
                (0, "$300") => continue,
                (0, echo) => assert_eq!(echo.parse(), Ok(self.answered)),
                (_, refusal) if refusal.starts_with("-TRYAGAIN") => {}
                (_, refusal) if refusal.starts_with("-UNAVAILABLE an earlier command") => {}
                (_, count) => {
                    self.increments += 1;
                    assert_eq!(count, format!(":{}", self.increments));
                }
            }
            self.answered += 1;
        }
    }
}

#[test]
fn a_message_has_gone_out_when_its_publisher_is_answered() {
    let mut rig = Rig::new();
    rig.send(2, "SSUBSCRIBE news");
    rig.discard_output(2);
    rig.send(0, "SET a 1");
    rig.send(1, "SET b 1");
    rig.send(0, "SPUBLISH news first");

    rig.save_one_record();
    let is_answered = rig.read(0) == "+OK :1";
    assert_eq!(is_answered, rig.read(2).ends_with("first"));
    rig.save();
    assert!(is_answered || rig.read(0) == ":1" && rig.read(2).ends_with("first"));
}

#[test]
fn a_large_retry_does_not_get_the_refusal_that_it_answers() {
    let mut rig = Rig::new();
    let request = crate::rig::encode(&["SET", "key", &"v".repeat(100_000)]);
    let attempt = |rig: &mut Rig| {
        request
            .chunks(64 << 10)
            .for_each(|it| rig.send_bytes(0, it));
        rig.save();
        rig.read(0)
    };
    rig.host.writes = Writes::Refused("no");
    assert!(attempt(&mut rig).starts_with("-TRYAGAIN"));
    rig.host.writes = Writes::Open;
    rig.wait_ms(20);
    assert_eq!(attempt(&mut rig), "+OK");
}
