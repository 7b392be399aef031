//! Connections that send any commands, and keep all that comes back. Subscribers are made of them.

use super::resp::{self, Reply};
use super::socket::{Caller, SocketEvent};
use super::workload::TOTALS_CHANNEL;
use crate::failure::Promise;
use crate::world::{Id, World};
use scatterback_protocol::checksum::checksum;
use std::collections::BTreeSet;

pub(crate) struct Listener {
    socket: usize,
    received: Vec<u8>,
    replies: Vec<Reply>,
    /// The accounts and totals that it has been told of.
    totals: BTreeSet<(usize, i64)>,
}

impl World {
    /// Connects to a node, and sends a command whose words are separated by spaces.
    pub fn listen(&mut self, node: Id, command: &str) -> usize {
        let listener = self.listeners.len();
        let socket = self.connect(Caller::Listener(listener), node);
        self.listeners.push(Listener {
            socket,
            received: Vec::new(),
            replies: Vec::new(),
            totals: BTreeSet::new(),
        });
        self.say(listener, command);
        listener
    }

    /// Adds a subscriber to what the workload's scripts publish.
    pub fn listen_to_totals(&mut self, node: Id, by_pattern: bool) -> usize {
        let verb = if by_pattern {
            "PSUBSCRIBE"
        } else {
            "SUBSCRIBE"
        };
        self.listen(node, &format!("{verb} {TOTALS_CHANNEL}"))
    }

    pub fn say(&mut self, listener: usize, command: &str) {
        let (words, mut bytes): (Vec<_>, _) =
            (command.split(' ').map(str::as_bytes).collect(), Vec::new());
        resp::encode(&words, &mut bytes);
        self.send_on(self.listeners[listener].socket, SocketEvent::ToNode(bytes));
    }

    /// Its replies and messages so far.
    pub fn heard(&self, listener: usize) -> &[Reply] {
        &self.listeners[listener].replies
    }

    pub(super) fn listener_receives(&mut self, index: usize, bytes: &[u8]) {
        self.add_to_fingerprint(checksum(bytes).into());
        let listener = &mut self.listeners[index];
        listener.received.extend_from_slice(bytes);
        let mut rest = &listener.received[..];
        while let Some((reply, after)) = resp::parse(rest) {
            rest = after;
            if let Some((key, total)) = reply
                .message()
                .and_then(|it| self.workload.note_published(it, self.now))
                && !listener.totals.insert((key, total))
            {
                Promise::RightAnswers.fail(format!(
                    "a subscriber heard twice that key {key} reached {total}"
                ));
            }
            listener.replies.push(reply);
        }
        listener.received = rest.to_vec();
    }
}
