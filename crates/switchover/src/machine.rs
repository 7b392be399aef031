//! The life of one process. Its driver does the present [`Step`], and says how that went.
//!
//! Nothing is ever taken back in place. After any failure the process takes its slots anew, as its successor would,
//! and that fails if someone else has had them meanwhile (rule: the-cluster-fences-followers).

use crate::{Denial, Stage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    Follow,
    Promote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Get a ticket, which takes nothing from anyone. The end of any switch voids it.
    Enrol,
    /// See that it is right to begin. What is found here holds for as long as the ticket does.
    Check,
    /// Hand the ticket back.
    Resign,
    /// Become the slots' owner under a new name, by the ticket or by the last name.
    Take,

    /// Connect to each server that may have a fence, and put those lines on record.
    Redial,
    /// Close all other lines to them, and lift their fences.
    Lift,
    /// Strike from the record what has been seen to be closed and lifted.
    Strike,

    /// Stamp each slot, so that no earlier write has an effect any more.
    Claim,
    /// Hold all deadlines again, or have the slots copied anew if that is too late. Then clear the stage.
    Undo,
    /// Copy, follow, compare and release deadlines, until the source is to be stopped.
    Follow,

    /// Connect to the masters and to all servers that could replace them, and put those lines on record.
    Dial,
    /// Pause the masters' writers, catch up, and release the last deadlines.
    Pause,
    Fence,
    /// Catch up again, and hold each server to the [proof](crate::proof).
    Prove,
    /// With the streams ended and all changes saved, record the slots as stopped. Then wait for the asker.
    Stop,
    /// Lift the fences over our own lines, without waiting for the cluster.
    Reopen,

    /// See that all slots are whole, record them as being promoted, release all deadlines, and record them as done.
    Promote,
    /// Remove what the copy has left in the cluster.
    CleanUp,
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// [`Step::Take`] is done, and has found this.
    Taken(Option<Stage>),
    /// The switch is off, and following goes on.
    GivenUp,
    Denied(Denial),
    /// The process cannot go on.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    goal: Goal,
    step: Step,
    /// Deadlines of the copy may have been released.
    must_undo: bool,
    /// It has failed, and only takes back its switch.
    is_ending: bool,
}

impl Step {
    /// The masters' streams are applied meanwhile.
    pub fn follows(self) -> bool {
        use Step::*;
        matches!(self, Follow | Dial | Pause | Fence | Prove)
    }
}

impl Machine {
    pub fn new(goal: Goal) -> Machine {
        Machine {
            goal,
            step: Step::Enrol,
            must_undo: false,
            is_ending: false,
        }
    }

    pub fn step(&self) -> Step {
        self.step
    }

    pub fn advance(&mut self, outcome: Outcome) {
        use Step::*;
        self.step = match (outcome, self.step) {
            (Outcome::Denied(_) | Outcome::Failed, CleanUp | Resign) => End,
            (Outcome::Denied(Denial::Done), _) => CleanUp,
            (Outcome::Denied(Denial::TakenOver), _) => End,
            (Outcome::Taken(stage), _) => {
                self.must_undo = stage.is_some();
                self.after_success()
            }
            (Outcome::Done, _) => self.after_success(),
            (Outcome::GivenUp, _) => self.retreat(),
            (Outcome::Denied(_) | Outcome::Failed, _) => self.after_failure(),
        };
    }

    fn after_success(&self) -> Step {
        use Step::*;
        match (self.step, self.goal) {
            (Enrol, _) => Check,
            (Check | Reopen, _) => Take,
            (Take, Goal::Promote) => Claim,
            (Take, Goal::Follow) => Redial,
            (Redial, _) => Lift,
            (Lift, _) => Strike,
            (Strike, _) if self.is_ending && !self.must_undo => End,
            (Strike, _) => Claim,
            (Claim, Goal::Promote) => Promote,
            (Claim, _) if self.must_undo => Undo,
            (Undo, _) if self.is_ending => End,
            (Claim | Undo, _) => Follow,
            (Follow, _) => Dial,
            (Dial, _) => Pause,
            (Pause, _) => Fence,
            (Fence, _) => Prove,
            (Prove, _) => Stop,
            // The asker may commit at any time, so only the record can say whether it has.
            (Stop, _) => Take,
            (Promote, _) => CleanUp,
            (CleanUp | Resign | End, _) => End,
        }
    }

    fn after_failure(&mut self) -> Step {
        let was_ending = std::mem::replace(&mut self.is_ending, true);
        match self.step {
            Step::Check | Step::Take => Step::Resign,
            step if !was_ending && (step.follows() || step == Step::Stop) => self.retreat(),
            _ => Step::End,
        }
    }

    fn retreat(&self) -> Step {
        match self.step {
            Step::Pause | Step::Fence | Step::Prove => Step::Reopen,
            _ => Step::Take,
        }
    }
}
