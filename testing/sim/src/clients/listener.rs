//! A connection that sends any commands, and keeps all that comes back. Subscribers are made of it.

use super::Surroundings;
use super::resp::{self, Reply};
use crate::failure::Promise;
use crate::world::Id;
use crate::world::sockets::{Caller, SocketEvent};
use scatterback_protocol::checksum::checksum;
use std::collections::BTreeSet;

pub(crate) struct Listener {
    socket: usize,
    /// The node has closed the connection.
    pub is_closed: bool,
    received: Vec<u8>,
    replies: Vec<Reply>,
    /// The accounts and totals that it has been told of.
    totals: BTreeSet<(usize, i64)>,
}

impl Listener {
    pub fn connect(around: &mut Surroundings, index: usize, node: Id) -> Listener {
        Listener {
            socket: around.connect(Caller::Listener(index), node),
            is_closed: false,
            received: Vec::new(),
            replies: Vec::new(),
            totals: BTreeSet::new(),
        }
    }

    pub fn say(&self, around: &mut Surroundings, words: &[&[u8]]) {
        let mut bytes = Vec::new();
        resp::encode(words, &mut bytes);
        around.send(self.socket, SocketEvent::ToNode(bytes));
    }

    pub fn hang_up(&self, around: &mut Surroundings) {
        around.send(self.socket, SocketEvent::InputEnds);
    }

    pub fn heard(&self) -> &[Reply] {
        &self.replies
    }

    pub fn receive(&mut self, around: &mut Surroundings, bytes: &[u8]) {
        around.cx.agenda.add_to_fingerprint(checksum(bytes).into());
        self.received.extend_from_slice(bytes);
        let mut rest = &self.received[..];
        while let Some((reply, after)) = resp::parse(rest) {
            rest = after;
            if let Some(message) = reply.message()
                && let Some((key, total)) = around.workload.note_published(message, around.cx.now)
                && !self.totals.insert((key, total))
            {
                Promise::RightAnswers.fail(format!(
                    "a subscriber heard twice that key {key} reached {total}"
                ));
            }
            self.replies.push(reply);
        }
        self.received = rest.to_vec();
    }
}
