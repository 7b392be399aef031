//! The coordinator owns what the store says of the log: its min open segment, its death, and
//! whether its master's process has exited.

use super::master::Master;
use super::watcher::{Report, Secret};
use super::{Fencing, Flaw, HeadId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Coordinator {
    min_open_segment: Option<HeadId>,
    death: Option<Death>,
    has_proof_of_exit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Death {
    /// The recovery goes by the min open segment as it was at the death.
    pub min_open_segment: Option<HeadId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CoordinatorStep {
    RecordMinOpenSegment(HeadId),
    DeclareDead,
}

impl Coordinator {
    pub fn min_open_segment(&self) -> Option<HeadId> {
        self.min_open_segment
    }

    pub fn death(&self) -> Option<Death> {
        self.death
    }

    /// Whether new owners may serve without waiting for the lease (rule: wait-out-the-lease).
    pub fn waives_wait(&self) -> bool {
        self.has_proof_of_exit
    }

    /// Replicas below the min open segment are struck from each answer as it comes in.
    pub fn believes(&self, model: &Fencing, head: HeadId) -> bool {
        let lowest = self.death.and_then(|death| death.min_open_segment);
        lowest.is_some_and(|lowest| head >= lowest || model.has(Flaw::IgnoreMinOpenSegment))
    }

    pub fn steps(&self, model: &Fencing, master: &Master, offer: &mut impl FnMut(CoordinatorStep)) {
        // A dead log's min open segment never moves (rule: close-before-count).
        if self.death.is_none() || model.has(Flaw::MinOpenSegmentMovesAfterDeath) {
            for head in master.head_ids() {
                if Some(head) > self.min_open_segment
                    && master.sent_raise_min_open_segment(model, head)
                {
                    offer(CoordinatorStep::RecordMinOpenSegment(head));
                }
            }
        }
        if self.death.is_none() {
            offer(CoordinatorStep::DeclareDead);
        }
    }

    pub fn take(&mut self, step: CoordinatorStep) {
        match step {
            CoordinatorStep::RecordMinOpenSegment(head) => self.min_open_segment = Some(head),
            CoordinatorStep::DeclareDead => self.declare_dead(),
        }
    }

    pub fn take_report(&mut self, model: &Fencing, report: Report) {
        let is_proof = match report {
            Report::Secret(secret) => secret == Secret::of_master(model),
            Report::ConnectionRefused => model.has(Flaw::RefusalProvesExit),
        };
        if is_proof {
            self.declare_dead();
            self.has_proof_of_exit = true;
        }
    }

    fn declare_dead(&mut self) {
        self.death.get_or_insert(Death {
            min_open_segment: self.min_open_segment,
        });
    }
}
