//! Who gets another node's ordered messages here. That goes back with their confirmations, which may be lost or change
//! places. So it is kept until the sender has it, and a confirmation that leaves some out says so.

use super::publication::Publication;
use super::subscriptions::{MATCHING_WORK_MAX, Subscriptions};
use scatterback_protocol::pubsub::Count;
use std::collections::VecDeque;

/// About so many counts and shares are kept for one sender at most.
const ITEMS_MAX: usize = 1 << 15;

#[derive(Default)]
pub struct Counts {
    /// Each with the numbers of its batch and of its message.
    kept: VecDeque<(u64, u64, Count)>,
    items: usize,
}

impl Counts {
    /// Leaves out the patterns that there is no time to match, after so much `work`.
    pub fn add(
        &mut self,
        (batch, publication): (u64, &Publication),
        subscriptions: &Subscriptions,
        work: &mut usize,
    ) {
        let Some((stamp, _)) = publication.stamp.zip(publication.awaited_until) else {
            return;
        };
        let mut count = Count::default();
        if *work < MATCHING_WORK_MAX {
            *work += (subscriptions.count_some(publication, &mut None, &mut count)).1;
        } else {
            subscriptions.count(publication.scope(), publication.channel(), &mut count);
        }
        if count != Count::default() {
            self.items += 1 + count.shared.len();
            self.kept.push_back((batch, stamp.number, count));
        }
        while self.items > ITEMS_MAX {
            self.forget_first();
        }
    }

    /// The sender has those up to this batch.
    pub fn forget_up_to(&mut self, batch: u64) {
        while self.kept.front().is_some_and(|it| it.0 <= batch) {
            self.forget_first();
        }
    }

    fn forget_first(&mut self) {
        self.items -= (self.kept.pop_front()).map_or(0, |it| 1 + it.2.shared.len());
    }

    /// Those after this batch, and the last batch that this leaves out.
    pub fn after(&self, batch: u64) -> (Vec<(u64, Count)>, u64) {
        let start = self.kept.partition_point(|it| it.0 <= batch);
        let counts = self.kept.range(start..).map(|it| (it.1, it.2.clone()));
        let left_out = start.checked_sub(1).map_or(0, |it| self.kept[it].0);
        (counts.collect(), left_out)
    }
}
