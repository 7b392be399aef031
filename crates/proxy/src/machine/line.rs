//! What one client has under way for one slot, and what waits behind that.

use super::batch::{Batch, Single};
use super::order::Claim;
use super::{Ask, Host, Kind, Lane, Node, Outcome, Request, Routes, lacks_script, unless_refused};
use foldhash::HashMap;
use scatterback_client::Error;
use scatterback_resp::slot::Slot;
use std::collections::VecDeque;
use std::rc::Rc;

/// One slot of one client.
pub(super) struct Line<H: Host> {
    pub turn: Turn<H>,
    pub waiting: VecDeque<Work>,
}

/// What has the slot.
pub(super) enum Turn<H: Host> {
    Nothing,
    Reads(Reads<H>),
    Batch(Box<Batch>, Wait<H>),
    Job(Claim),
}

pub(super) struct Reads<H: Host> {
    pub node: Node,
    pub link: Rc<H::Link>,
    pub lane: Lane,
    pub unanswered: usize,
    /// The first that failed, and all that were sent after it.
    /// The flag says that the read is too long for a shared link.
    pub to_repeat: Vec<(Single, bool)>,
}

/// What a batch waits for. Only an event with the same number ends the wait.
pub(super) struct Wait<H: Host> {
    pub number: u64,
    /// Where an attempt is under way, or the question for the clock that comes before it.
    pub target: Option<(Node, Rc<H::Link>)>,
    /// The attempt itself has been sent there.
    pub is_sent: bool,
    pub _alarm: Option<H::Alarm>,
    pub _long_script: Option<H::Alarm>,
}

pub(super) enum Work {
    Read(Single),
    /// A read that has failed, and is tried alone until it succeeds.
    Reread(Single),
    Write(Single, Claim),
    /// A write whose batch has failed.
    Rewrite(Single, Claim),
    /// Each slot that it waits for holds a reference to it, and the last to come free starts it.
    Job(Rc<Box<dyn FnOnce()>>, Claim),
}

impl<H: Host> Line<H> {
    /// Those of what is under way, and then of what waits.
    pub fn claims(&mut self) -> impl Iterator<Item = &mut Claim> {
        let first = match &mut self.turn {
            Turn::Batch(batch, _) => &mut batch.claims[..],
            Turn::Job(claim) => std::slice::from_mut(claim),
            Turn::Nothing | Turn::Reads(_) => &mut [],
        };
        let waiting = self.waiting.iter_mut().filter_map(|work| match work {
            Work::Write(_, claim) | Work::Rewrite(_, claim) | Work::Job(_, claim) => Some(claim),
            Work::Read(_) | Work::Reread(_) => None,
        });
        first.iter_mut().chain(waiting)
    }

    pub fn end_read(&mut self, host: &H, slot: Slot, mut read: Single, outcome: Outcome) {
        let Turn::Reads(reads) = &mut self.turn else {
            panic!("a read was answered while its slot had none under way");
        };
        if let Err(Error::Unknown(_)) = outcome {
            read.losses.note(reads.node);
        }
        match outcome.and_then(unless_refused) {
            Ok(reply) if reads.to_repeat.is_empty() && !lacks_script(reply) => {
                let request = Request::new(slot, Kind::Read, &read.command);
                host.note_reply(&reads.link, read.origin, &request);
                host.answer_read(read.ask.place, reply, &reads.link, reads.lane)
            }
            other => {
                if let Err(failure) = &other {
                    let routes = host.routes();
                    routes.cold().note_failure(slot, failure, routes.time());
                }
                let is_long = matches!(other, Err(Error::NoEffect(why)) if why == scatterback_protocol::ALONE);
                reads.to_repeat.push((read, is_long))
            }
        }
        reads.unanswered -= 1;
        if reads.unanswered > 0 {
            return;
        }
        while let Some((read, is_long)) = reads.to_repeat.pop() {
            // If one of them kills masters, it must not take the others along to their end. And a long one
            // would be refused again each time that the others are repeated.
            let goes_alone = is_long || reads.to_repeat.is_empty() || read.losses.is_last_chance();
            self.waiting.push_front(match goes_alone {
                true => Work::Reread(read),
                false => Work::Read(read),
            });
        }
        self.turn = Turn::Nothing;
    }
}

impl Work {
    pub fn single(&mut self) -> Option<&mut Single> {
        match self {
            Work::Read(it) | Work::Reread(it) | Work::Write(it, _) | Work::Rewrite(it, _) => {
                Some(it)
            }
            Work::Job(..) => None,
        }
    }
}

/// What the job of this command may change, in each of the slots that it has.
pub(super) fn claims_of<H: Host>(
    lines: &HashMap<Slot, Line<H>>,
    ask: Ask,
) -> impl Iterator<Item = (Slot, &Claim)> {
    lines
        .iter()
        .filter_map(move |(&slot, line)| match &line.turn {
            Turn::Job(it) if it.number == ask.number && !it.keys.is_empty() => Some((slot, it)),
            _ => None,
        })
}
