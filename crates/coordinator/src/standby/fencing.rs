//! A standby's request that the nodes fence those that have not answered it
//! (rule: store-never-goes-back).

use super::{LOGS_SKIPPED, ping};
use crate::store::State;
use crate::{Ticks, Turn};
use scatterback_protocol::fence::{Fence, InquiryId};
use scatterback_protocol::map::Member;
use scatterback_protocol::{LogId, Timing};

pub struct Fencing {
    fence: Fence,
    /// That of the state from which the fence was made.
    counter: u64,
    since: Ticks,
    last_asked: Option<Ticks>,
}

impl Fencing {
    pub fn new(silent: &[&Member], state: &State, turn: &mut Turn) -> Fencing {
        let last_skipped = LogId(state.last_log.0 + LOGS_SKIPPED.start);
        Fencing {
            fence: Fence {
                id: turn.rng.u64(1..),
                silent: Vec::from_iter(silent.iter().map(|it| (it.log, it.profile.peer_addr))),
                unknown: (state.last_log.next(), last_skipped),
            },
            counter: state.counter,
            since: turn.ticks,
            last_asked: None,
        }
    }

    pub fn id(&self) -> u64 {
        self.fence.id
    }

    pub fn is_for(&self, state: &State) -> bool {
        self.counter == state.counter
    }

    pub fn names(&self, log: LogId) -> bool {
        self.fence.silent.iter().any(|it| it.0 == log)
    }

    /// Asks these nodes, at most once in a tick. Returns false when they have had their time.
    pub fn ask(
        &mut self,
        nodes: &[&Member],
        state: &State,
        inquiry: InquiryId,
        turn: &mut Turn,
    ) -> bool {
        if self.last_asked.replace(turn.ticks) != Some(turn.ticks) {
            (nodes.iter())
                .for_each(|node| ping(node, state, Some(inquiry), Some(&self.fence), turn));
        }
        turn.ticks - self.since <= turn.config.ticks_in(Timing::silence) * 2
    }
}
