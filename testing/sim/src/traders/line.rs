//! Brings one client's questions to their slots' owners, one at a time.

use super::Market;
use crate::clients::{Reply, Surroundings, resp};
use crate::dice::Dice;
use crate::world::Id;
use crate::world::agenda::Event;
use crate::world::context::Context;
use crate::world::sockets::{Caller, SocketEvent};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::{Slot, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) trait Asker {
    /// None once it has finished for good.
    fn next(&mut self, cx: &mut Context, market: &mut Market) -> Option<Question>;

    /// Takes the last command's reply, or the first error. Without either, the outcome is unknown.
    fn take(&mut self, cx: &mut Context, market: &mut Market, reply: Option<Reply>);

    /// Records a write that is still under way as unanswered.
    fn note_unanswered(&mut self, _market: &mut Market) {}
}

pub(super) struct Question {
    pub slot: Slot,
    pub commands: Vec<Vec<String>>,
    pub socket: Socket,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Socket {
    Any,
    /// It then watches a key, so it is kept open and apart, until the next such one.
    ToKeep,
    Kept,
}

pub(super) struct Line {
    index: usize,
    pub asker: Box<dyn Asker>,
    timeout: Duration,
    pub pause_max: Duration,
    /// It keeps to a slot's old owner until that fails it.
    routes: BTreeMap<Slot, Id>,
    idle_sockets: BTreeMap<Id, usize>,
    kept_socket: Option<(Id, usize)>,
    call: Option<Call>,
    /// The last question, and its reply.
    last: (Vec<Vec<String>>, Option<Reply>),
    setbacks: u32,
    wakes_at: Time,
    pub is_done: bool,
}

struct Call {
    question: Question,
    node: Id,
    socket: usize,
    received: Vec<u8>,
}

impl Line {
    pub fn start(cx: &mut Context, index: usize, asker: Box<dyn Asker>) -> Line {
        let mut line = Line {
            index,
            asker,
            timeout: cx.rng.spread(cx.timeout() / 4..cx.timeout() * 4),
            pause_max: cx.rng.spread(cx.timeout() / 64..cx.timeout() / 8),
            routes: BTreeMap::new(),
            idle_sockets: BTreeMap::new(),
            kept_socket: None,
            call: None,
            last: Default::default(),
            setbacks: 0,
            wakes_at: Time::NEVER,
            is_done: false,
        };
        line.sleep(cx, Duration::ZERO);
        line
    }

    pub fn unfinished(&self) -> Option<String> {
        let (commands, reply) = &self.last;
        (!self.is_done)
            .then(|| format!("a client never ends: it last got {reply:?} for {commands:?}"))
    }

    pub fn wake(&mut self, around: &mut Surroundings, market: &mut Market) {
        if self.wakes_at != around.cx.now {
        } else if self.call.is_some() {
            self.end_call(around, market, None);
        } else if let Some(question) = self.asker.next(&mut around.cx, market) {
            self.ask(around, market, question);
        } else {
            self.is_done = true;
        }
    }

    pub fn receive(
        &mut self,
        around: &mut Surroundings,
        market: &mut Market,
        socket: usize,
        bytes: Option<&[u8]>,
    ) {
        let Some(call) = self.call.as_mut().filter(|it| it.socket == socket) else {
            return self.idle_sockets.retain(|_, it| *it != socket);
        };
        let Some(bytes) = bytes else {
            return self.end_call(around, market, None);
        };
        around.cx.agenda.add_to_fingerprint(checksum(bytes).into());
        call.received.extend_from_slice(bytes);
        let all = std::iter::successors(resp::parse(&call.received), |it| resp::parse(it.1));
        let replies = Vec::from_iter(all.map(|it| it.0));
        if replies.len() == call.question.commands.len() {
            let reply = replies.iter().find(|it| it.error().is_some());
            self.end_call(around, market, reply.or(replies.last()).cloned());
        }
    }

    fn ask(&mut self, around: &mut Surroundings, market: &Market, question: Question) {
        let kept = self
            .kept_socket
            .take_if(|_| question.socket == Socket::Kept);
        let (node, socket) = kept.unwrap_or_else(|| {
            let cx = &mut around.cx;
            let owner =
                || (cx.observer.owner(question.slot)).unwrap_or(cx.rng.usize(..cx.setup.nodes));
            let node = *self.routes.entry(question.slot).or_insert_with(owner);
            let idle = self.idle_sockets.remove(&node);
            (
                node,
                idle.unwrap_or_else(|| around.connect(Caller::Trader(self.index), node)),
            )
        });
        let mut bytes = Vec::new();
        for words in &question.commands {
            tracing::debug!(
                "trader {} to n{node}: {:?}",
                self.index,
                Vec::from_iter(words.iter().map(|it| format!("{it:.24}"))).join(" ")
            );
            resp::encode(
                &Vec::from_iter(words.iter().map(String::as_bytes)),
                &mut bytes,
            );
        }
        around.send(socket, SocketEvent::ToNode(bytes));
        let received = Vec::new();
        self.call = Some(Call {
            question,
            node,
            socket,
            received,
        });
        // Jobs are slowed down so much that a trade which is one can outlast any usual timeout.
        let timeouts = match market.is_closing && around.cx.setup.long_requests {
            true => 1000,
            false => 1 + self.setbacks.min(16) / 4,
        };
        self.sleep(&mut around.cx, self.timeout * timeouts);
    }

    fn end_call(&mut self, around: &mut Surroundings, market: &mut Market, reply: Option<Reply>) {
        let Call {
            question,
            node,
            socket,
            ..
        } = self.call.take().expect("there is one");
        tracing::debug!("trader {} from n{node}: {reply:?}", self.index);
        let is_answered = reply.as_ref().is_some_and(|it| it.error().is_none());
        let unwanted = match question.socket {
            Socket::ToKeep if is_answered => {
                self.kept_socket.replace((node, socket)).map(|it| it.1)
            }
            Socket::Any if is_answered => self.idle_sockets.insert(node, socket),
            _ => Some(socket),
        };
        unwanted.inspect(|&it| around.send(it, SocketEvent::ClientCloses));
        self.setbacks = if is_answered { 0 } else { self.setbacks + 1 };
        self.routes
            .retain(|&it, _| is_answered || it != question.slot);
        let cx = &mut around.cx;
        self.last = (question.commands, reply.clone());
        self.asker.take(cx, market, reply);
        let rest = (cx.rng).up_to(self.pause_max + cx.timeout() / 64 * self.setbacks.min(24));
        self.sleep(cx, rest);
    }

    fn sleep(&mut self, cx: &mut Context, delay: Duration) {
        // Some time must pass: in a history, an answer and a request of one instant are concurrent.
        let delay = delay.max(Duration::from_nanos(1));
        self.wakes_at = cx.now + delay;
        cx.schedule(delay, Event::Trader(self.index));
    }
}
