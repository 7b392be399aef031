//! A node's port thread, which runs its side port. Its turns are whole, as the real one's sittings are, and it can be
//! stalled alone.

use super::Id;
use super::agenda::Event;
use super::context::Context;
use super::network::{Network, Packet, id_of};
use super::thread::Thread;
use scatterback_protocol::machine::{ClientId, Input};
use scatterback_protocol::message::{Message, ToBackup, ToMaster};
use scatterback_protocol::side::{Handout, Lender, Parcel, Relayed, SideOutbox, SidePort};
use scatterback_protocol::{ClusterId, Time};
use std::collections::BTreeSet;

pub(crate) struct PortThread {
    id: Id,
    pub thread: Thread,
    pub port: Box<dyn SidePort>,
    pub out: SideOutbox,
    /// The serving thread's replies, until this one's next turn.
    pub handouts: Parcel<Handout>,
    /// The tickets of its questions stand for its own socket.
    tickets: BTreeSet<u64>,
    answers: Vec<(ClusterId, Message)>,
}

impl PortThread {
    pub fn new(id: Id, port: Box<dyn SidePort>, now: Time) -> PortThread {
        PortThread {
            id,
            thread: Thread::new(id, Event::PortTurn, now),
            port,
            out: SideOutbox::default(),
            handouts: Parcel::default(),
            tickets: BTreeSet::new(),
            answers: Vec::new(),
        }
    }

    /// Gives back whatever is no answer to one of its questions.
    pub fn deliver(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        match input {
            Input::Message {
                cluster,
                message: message @ Message::Master(ToMaster::Confirmed { question, .. }),
                ..
            } if question.is_datagram && self.tickets.contains(&question.ticket) => {
                self.answers.push((cluster, message));
                self.thread.wake(cx, cx.now);
                None
            }
            input => Some(input),
        }
    }

    pub fn take_handouts(&mut self) {
        while let Some((client, bytes, handout)) = self.handouts.pop() {
            self.out.replies.push(client, bytes, ());
            self.port.follow(client, handout);
        }
    }

    /// Returns the connection's input that the serving thread has yet to get.
    pub fn give_back(
        &mut self,
        client: ClientId,
        lender: &mut dyn Lender,
    ) -> Vec<(Vec<u8>, Relayed)> {
        let (mut unsent, mut input) = (Vec::new(), Vec::new());
        self.take_handouts();
        self.port.release(client, &mut self.out);
        (self.out.replies).extract(client, |bytes, ()| unsent.extend(bytes));
        (self.out.input).extract(client, |bytes, it| input.push((bytes.into(), *it)));
        lender.take_back(client, &unsent);
        input
    }

    /// Returns when it is next due, by the node's clock.
    pub(super) fn poll(&mut self, cx: &mut Context, network: &mut Network, now: Time) -> Time {
        for (cluster, message) in self.answers.drain(..) {
            self.port.hear(now, cluster, message);
        }
        self.port.ask(now, &mut self.out);
        let due = self.port.poll(&|| now, &|| true, &mut self.out);
        for (to, cluster, message) in self.out.questions.drain(..) {
            if let Message::Backup(ToBackup::Confirm(question)) = &message {
                self.tickets.insert(question.ticket);
            }
            let (from, to) = (self.id, id_of(to));
            let packet = Packet {
                from,
                to,
                cluster,
                message,
            };
            cx.observer.process_sends(cx.now, &packet);
            network.transmit(cx, Box::new(packet));
        }
        due
    }
}
