//! Two clients change the functions (rule: functions-change-once).
//!
//! The first replaces a library, and may give up at any time. The second puts the old one back. Any proposal
//! may reach the coordinator at any later time, and a node's map may be as old as the last confirmed change.

use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const MADE_ONCE: &str = "no change is made twice";
pub const STAYS: &str = "a change that was given up does not undo a later, confirmed one";

/// Whether each client wants the new library.
const WANTED: [bool; 2] = [true, false];
const REVISIONS_MAX: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct Changes(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A change is made again unless the libraries still show it.
    IgnoreOlderReceipts,
    /// A change that finds nothing to change is confirmed at once.
    ConfirmWithoutRevision,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The client that has made each revision.
    receipts: Vec<usize>,
    /// Each with its client, and the revision to which it was proposed.
    proposals: BTreeSet<(usize, usize)>,
    /// The revision that every node has.
    everywhere: usize,
    has_ended: [bool; 2],
    /// The second client has begun before the first had ended.
    overlap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Attempt { client: usize, revision: usize },
    Deliver { client: usize, revision: usize },
    GiveUp,
}

fn has_new_library(receipts: &[usize]) -> bool {
    receipts.last().is_some_and(|&it| WANTED[it])
}

impl Changes {
    fn is_made(self, client: usize, receipts: &[usize]) -> bool {
        match self.0 {
            Some(Flaw::IgnoreOlderReceipts) => receipts.last() == Some(&client),
            _ => receipts.contains(&client),
        }
    }
}

impl Model for Changes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for client in (0..2).filter(|&it| !state.has_ended[it]) {
            let revisions = state.everywhere..=state.receipts.len();
            actions.extend(revisions.map(|revision| Action::Attempt { client, revision }));
        }
        let proposals = state.proposals.iter();
        actions.extend(proposals.map(|&(client, revision)| Action::Deliver { client, revision }));
        actions.push(Action::GiveUp);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::GiveUp => next.has_ended[0] = true,
            Action::Attempt { client, revision } => {
                next.overlap |= client == 1 && !state.has_ended[0];
                let known = &state.receipts[..revision];
                let is_hasty = self.0 == Some(Flaw::ConfirmWithoutRevision);
                if self.is_made(client, known)
                    || is_hasty && has_new_library(known) == WANTED[client]
                {
                    (next.has_ended[client], next.everywhere) = (true, revision);
                } else {
                    next.proposals.insert((client, revision));
                }
            }
            Action::Deliver { client, revision } => {
                let changes_nothing = has_new_library(&state.receipts) == WANTED[client];
                let is_next = revision == state.receipts.len();
                if (is_next || changes_nothing) && !self.is_made(client, &state.receipts) {
                    next.receipts.push(client);
                }
            }
        }
        (next.receipts.len() <= REVISIONS_MAX).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MADE_ONCE, |_, it: &State| {
                BTreeSet::from_iter(&it.receipts).len() == it.receipts.len()
            }),
            Property::always(STAYS, |_, it: &State| {
                it.overlap || !it.has_ended[1] || !has_new_library(&it.receipts)
            }),
        ]
    }
}
