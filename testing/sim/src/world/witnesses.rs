//! Callers that ask witnesses beside their reads (rule: witnesses-vouch). The real [`Asker`] stands between such a
//! caller and each of its sockets, so the caller only ever sees replies that have been let pass.

use super::Id;
use super::agenda::Event;
use super::context::Context;
use super::network::id_of;
use super::place::Place;
use super::sockets::SocketEvent;
use crate::dice::Dice;
use scatterback_client::routing::{Asker, Fate, UNCONFIRMED};
use scatterback_protocol::Time;
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::witness::{Key, Ruling, Signed, Witness};
use scatterback_resp::frames::{self, Scanner};

/// Only batches of these are left to witnesses.
const READS: [&str; 8] = [
    "GET", "MGET", "HGET", "HGETALL", "LRANGE", "ZRANGE", "PTTL", "CLIENT",
];

/// How a caller fares. The default is for a script.
#[derive(Clone, Copy, Default)]
pub struct Canvass {
    /// One datagram in so many is lost, and as many again are late or come twice. With 1, all are lost.
    pub mishap_odds: Option<u32>,
    /// It changes what the masters say to this caller.
    pub tamper: Option<fn(&mut Ruling)>,
    /// Whenever it asks, the answers to its previous question arrive once more.
    pub repeats_answers: bool,
}

pub(crate) enum WitnessEvent {
    Question(Id, Signed),
    Answer(Signed),
    Due,
}

/// The caller's end of one socket.
pub(super) struct Canvasser {
    socket: usize,
    canvass: Canvass,
    asker: Asker<Vec<u8>>,
    received: Vec<u8>,
    last_answers: Vec<Signed>,
    wakes_at: Time,
    /// Nothing more can be sent.
    pub is_shut: bool,
}

/// All of a node's processes have the same, so that nothing but its incarnation tells them apart.
pub(super) fn secret(node: Id) -> Key {
    Key([node as u8; 16])
}

impl Canvasser {
    pub fn new(socket: usize, canvass: Canvass) -> Canvasser {
        Canvasser {
            socket,
            canvass,
            asker: Asker::new(socket as u64),
            received: Vec::new(),
            last_answers: Vec::new(),
            wakes_at: Time::NEVER,
            is_shut: false,
        }
    }

    /// Returns what is to be sent for these commands, which may be none.
    pub fn prepare(&mut self, cx: &mut Context, commands: &[u8]) -> Vec<u8> {
        let is_read = |command| {
            let name = frames::items(command).and_then(|mut it| frames::string(it.next()?));
            READS.iter().any(|it| name == Some(it.as_bytes()))
        };
        let batch = (
            frames::replies(commands).count(),
            frames::replies(commands).all(is_read),
        );
        let pass_for = |it: Witness| Some(secret(id_of(it.client_addr)).pass(it.incarnation, 0));
        let mut wire = Vec::new();
        self.asker.prepare(cx.now, batch, pass_for, &mut wire);
        for (to, datagram) in Vec::from_iter(self.asker.take_questions()) {
            self.transmit(cx, || WitnessEvent::Question(id_of(to), datagram));
            for answer in std::mem::take(&mut self.last_answers) {
                self.transmit(cx, || WitnessEvent::Answer(answer));
            }
        }
        wire.extend_from_slice(commands);
        wire
    }

    /// Returns the replies that the caller may see now.
    pub fn receive(&mut self, cx: &mut Context, bytes: &[u8]) -> Vec<u8> {
        let mut passed = Vec::new();
        self.received.extend_from_slice(bytes);
        while let Some(length) = Scanner::default()
            .scan(&self.received, 1)
            .expect("a node speaks RESP")
        {
            let reply = Vec::from_iter(self.received.drain(..length));
            if self.asker.is_next_own() {
                let tampered = self.canvass.tamper.and_then(|tamper| {
                    let mut ruling = decode(frames::string(&reply)?).ok()?;
                    tamper(&mut ruling);
                    Some(encode(&ruling))
                });
                (self.asker).hear_master(cx.now, tampered.as_deref().or(frames::string(&reply)));
            } else if self.asker.lets_pass(1) {
                passed.extend(reply);
            } else {
                self.asker.hold(reply, length);
            }
        }
        while let Some((reply, fate)) = self.asker.release() {
            passed.extend(match fate {
                Fate::Holds => reply,
                Fate::Void => format!("-{UNCONFIRMED}\r\n").into(),
            });
        }
        let due = self.asker.due().max(cx.now);
        if due < self.wakes_at && !self.is_shut {
            self.wakes_at = due;
            cx.agenda.add(due, self.event(WitnessEvent::Due));
        }
        passed
    }

    /// Returns what is to be sent to the master. [`Self::receive`] must follow.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        places: &mut [Place],
        event: WitnessEvent,
    ) -> Vec<u8> {
        match event {
            WitnessEvent::Question(node, datagram) => {
                let Some(process) = &mut places[node].process else {
                    return Vec::new();
                };
                let (backup, free_at, reading) = process.witness(cx.now);
                let vouches = |log, incarnation| backup.vouches(log, incarnation);
                if free_at > cx.now {
                    cx.agenda.add(free_at, self.event(event));
                } else if let Some(answer) = secret(node).answer(&datagram, reading, vouches) {
                    self.last_answers
                        .extend(self.canvass.repeats_answers.then_some(answer));
                    self.transmit(cx, || WitnessEvent::Answer(answer));
                }
            }
            WitnessEvent::Answer(datagram) => self.asker.hear_witness(cx.now, &datagram),
            WitnessEvent::Due if self.wakes_at == cx.now => {
                self.wakes_at = Time::NEVER;
                if !self.is_shut {
                    return self.prepare(cx, &[]);
                }
            }
            WitnessEvent::Due => {}
        }
        Vec::new()
    }

    fn transmit(&self, cx: &mut Context, event: impl Fn() -> WitnessEvent) {
        let mut befalls = || self.canvass.mishap_odds.is_some_and(|it| cx.rng.one_in(it));
        let (is_lost, is_late) = (befalls() || cx.setup.blocks_datagrams, befalls());
        if is_late && !is_lost {
            let delay = cx.rng.up_to(cx.timeout() * 4);
            cx.schedule(delay, self.event(event()));
        }
        if !is_lost && (!is_late || cx.rng.bool()) {
            let latency = cx.rng.up_to(cx.setup.network_latency);
            cx.schedule(latency, self.event(event()));
        }
    }

    fn event(&self, event: WitnessEvent) -> Event {
        Event::Socket(self.socket, SocketEvent::Witness(Box::new(event)))
    }
}
