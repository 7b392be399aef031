//! One subscription of the proxy's, and the merging of what its feeds show.

use super::FeedId;
use super::heard::{Heard, Label};
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use std::collections::VecDeque;

/// Beyond this, a feed that is joining is given up, and begins again.
const HELD_BYTES_MAX: usize = 8 << 20;

#[derive(Default)]
pub struct Topic {
    /// The same at all its nodes, and no other proxy's.
    pub id: u64,
    pub clients: u32,
    pub sources: Vec<Source>,
    /// Its clients may rely on it.
    pub is_live: bool,
    /// A node has refused it, and until then it makes do with one.
    pub refused_until: Time,
    pub heard: Heard,
}

/// The topic at one node.
pub struct Source {
    /// No other has had it, so that a late answer is not taken for this one's.
    pub number: u64,
    pub feed: FeedId,
    pub stage: Stage,
    /// How many clients the node has been told of, and whether it is the first. None below feature level 9.
    pub told: Option<(u32, bool)>,
    /// It has not been sent its subscription yet.
    pub is_new: bool,
    /// Its node has taken it although another had not heard of that. It may then skip messages, and so hide them
    /// from the other feed too.
    pub is_doubted: bool,
    /// The node has ended a sharded subscription, and not confirmed one since.
    pub has_ended: bool,
}

pub enum Stage {
    Asked,
    /// It shows all that is published from now on, but earlier messages may be on their way to the others.
    Joining(Joining),
    /// It shows every message that has not been passed on yet.
    Sound,
}

#[derive(Default)]
pub struct Joining {
    /// The sound source whose node has been asked to catch up.
    pub awaits: Option<u64>,
    held: VecDeque<(Label, Vec<u8>)>,
    held_bytes: usize,
}

impl Source {
    pub fn is_sound(&self) -> bool {
        matches!(self.stage, Stage::Sound)
    }
}

impl Topic {
    pub fn source(&mut self, number: u64) -> Option<&mut Source> {
        self.sources.iter_mut().find(|it| it.number == number)
    }

    /// Passes a message on, unless it has been already or has to wait. Returns false if the source must be given up.
    pub fn take(
        &mut self,
        position: usize,
        (label, message): (Option<Label>, &[u8]),
        pass_on: impl FnOnce(&[u8]),
    ) -> bool {
        match (&mut self.sources[position].stage, label) {
            (Stage::Asked, _) => {}
            (Stage::Joining(joining), Some(label)) if !Mutant::NewFeedPassesOld.is_on() => {
                while let Some(held) = joining.held.pop_front_if(|it| self.heard.has(it.0)) {
                    joining.held_bytes -= held.1.len();
                }
                joining.held_bytes += message.len();
                joining.held.push_back((label, message.to_vec()));
                return joining.held_bytes <= HELD_BYTES_MAX || joining.held.len() == 1;
            }
            _ if label.is_none_or(|it| self.heard.note(it)) => pass_on(message),
            _ => {}
        }
        true
    }

    /// A sound source has shown all that was published before this one was taken.
    pub fn promote(&mut self, number: u64, mut pass_on: impl FnMut(&[u8])) {
        let stage = self.source(number).map(|it| &mut it.stage);
        if let Some(Stage::Joining(joining)) = stage.map(|it| std::mem::replace(it, Stage::Sound)) {
            let news = joining.held.iter().filter(|it| self.heard.note(it.0));
            news.for_each(|(_, message)| pass_on(message));
        }
    }
}
