//! What a request is to do with its keys, in a form for each thread.

use crate::arguments::Args;
use crate::blocking::Attempt;
use crate::families::transactions::Transaction;
use crate::outcome::{Cause, Outcome, Stop};
use crate::request::Call;
use crate::trades::Run;
use bumpalo::Bump;
use scatterback_keyspace::stream::StreamId;
use scatterback_spec::Command;
use std::sync::Arc;

/// How much of a large request is copied in one turn.
const TURN_BYTES: usize = 512 << 10;

/// It borrows from the request.
#[derive(Clone, Copy)]
pub enum Task<'a, 't> {
    Command(&'static Command, Args<'a>, Attempt<'a>),
    /// With the watched keys, and whether each existed.
    Transaction(&'t Arc<Transaction>, Args<'a>, &'t [bool]),
    /// With the arguments of `ACROSS`.
    Trade(&'t Arc<Run>, Args<'a>),
}

/// The same for another thread.
pub enum OwnedTask {
    Command(
        &'static Command,
        Words,
        Attempt<'static>,
        (Vec<StreamId>, Vec<usize>),
    ),
    Transaction(Arc<Transaction>, Words, Vec<bool>),
    Trade(Arc<Run>, Words),
}

/// A copy of some arguments.
#[derive(Default)]
pub struct Words {
    text: Vec<u8>,
    ends: Vec<usize>,
}

impl<'a> Task<'a, '_> {
    /// Writes the whole reply.
    #[inline]
    pub(super) fn run(self, call: &mut Call<'a, '_>) -> Outcome {
        let outcome = match self {
            Task::Command(command, args, attempt) => {
                call.attempt = attempt;
                call.run(command, args)
            }
            Task::Transaction(queued, watched, existed) => queued.run_on(call, watched, existed),
            Task::Trade(run, args) => run.perform(call, args),
        };
        match outcome {
            Ok(()) | Err(Stop::Error(_)) if call.lacks_count => {
                Err(Stop::Held(call.slot.unwrap_or_default(), Cause::Counting))
            }
            outcome => outcome,
        }
    }

    /// The size of its arguments.
    #[inline]
    pub(super) fn bytes(self) -> usize {
        let words: usize = self.words().iter().map(|it| it.len()).sum();
        match self {
            Task::Command(..) | Task::Trade(..) => words,
            Task::Transaction(queued, ..) => words + queued.footprint(),
        }
    }

    #[inline]
    pub(super) fn needs_thread(self) -> bool {
        matches!(self, Task::Trade(run, _) if run.supply.is_some())
    }

    pub(super) fn must_be_short(self) -> bool {
        matches!(self, Task::Transaction(it, ..) if it.must_be_short())
    }

    pub(super) fn has_function(self) -> bool {
        let is_call = |it: &Command| it.name().as_str().starts_with("fcall");
        match self {
            Task::Command(command, ..) => is_call(command),
            Task::Transaction(queued, ..) => queued.commands().any(is_call),
            Task::Trade(..) => false,
        }
    }

    pub(super) fn has_script(self) -> bool {
        match self {
            Task::Command(command, ..) => command.is_script(),
            Task::Transaction(queued, ..) => queued.has_script(),
            Task::Trade(run, _) => run.has_script,
        }
    }

    /// Whether it may need several keys that trades can have.
    pub(super) fn may_have_several_keys(self) -> bool {
        match self {
            Task::Command(it, args, _) => it.is_script() || it.keys_in(args).nth(1).is_some(),
            Task::Transaction(it, watched, _) => !watched.is_empty() || !it.is_batch_of_one_key(),
            Task::Trade(..) => false,
        }
    }

    /// Goes on copying its arguments. Returns how many bytes that took, and whether they are whole.
    pub(super) fn copy_some(self, Words { text, ends }: &mut Words) -> (usize, bool) {
        let (words, before) = (self.words(), text.len());
        text.reserve_exact(words.iter().map(|it| it.len()).sum::<usize>() - before);
        for word in &words[ends.len()..] {
            let rest = &word[text.len() - ends.last().unwrap_or(&0)..];
            let room = before + TURN_BYTES - text.len();
            text.extend_from_slice(&rest[..rest.len().min(room)]);
            if rest.len() > room {
                break;
            }
            ends.push(text.len());
        }
        (text.len() - before, ends.len() == words.len())
    }

    /// `words` is the whole copy of its arguments.
    pub(super) fn with_copy(self, words: Words) -> OwnedTask {
        match self {
            Task::Command(command, _, attempt) => {
                let lists = (attempt.last_ids.to_vec(), attempt.set_aside.to_vec());
                OwnedTask::Command(command, words, attempt.with(&[], &[]), lists)
            }
            Task::Trade(run, _) => OwnedTask::Trade(run.clone(), words),
            Task::Transaction(queued, _, existed) => {
                OwnedTask::Transaction(queued.clone(), words, existed.to_vec())
            }
        }
    }

    #[inline]
    fn words(self) -> Args<'a> {
        let (Task::Command(_, words, _) | Task::Transaction(_, words, _) | Task::Trade(_, words)) =
            self;
        words
    }
}

impl OwnedTask {
    pub fn borrow<'a>(&'a self, arena: &'a Bump) -> Task<'a, 'a> {
        match self {
            OwnedTask::Command(command, words, attempt, (ids, set_aside)) => {
                Task::Command(command, words.args(arena), attempt.with(ids, set_aside))
            }
            OwnedTask::Trade(run, words) => Task::Trade(run, words.args(arena)),
            OwnedTask::Transaction(queued, words, existed) => {
                Task::Transaction(queued, words.args(arena), existed)
            }
        }
    }
}

impl Words {
    /// For a request that is short enough to be copied at once.
    pub(crate) fn of(args: Args) -> Words {
        let mut end = 0;
        let ends = args.iter().map(|it| {
            end += it.len();
            end
        });
        Words {
            ends: ends.collect(),
            text: args.concat(),
        }
    }

    pub(crate) fn each(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let mut start = 0;
        (self.ends.iter()).map(move |&end| &self.text[std::mem::replace(&mut start, end)..end])
    }

    fn args<'a>(&'a self, arena: &'a Bump) -> Args<'a> {
        arena.alloc_slice_fill_iter(self.each())
    }
}
