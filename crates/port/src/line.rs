//! The order in which connections get their turns. See `journal/crowds.md`.
//!
//! In a single queue, a client would wait for all of a crowd before each of its turns. So there are a
//! few *lanes*, and those that are not empty get equal shares of the work.

use crate::queue::ClientQueue;
use scatterback_protocol::Slot;
use scatterback_protocol::machine::ClientId;

/// A shorter line is soon served, so nobody asks which slots it is waiting for.
const CROWD: usize = 32;
/// While the newest go first, the oldest still gets one turn in so many.
const OLDEST_EVERY: u32 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lane {
    #[default]
    Ordinary,
    /// Its last turn ended before its requests did.
    Unfinished,
    /// Its next request is for the slot that most of a crowd wants.
    Hot,
}

const LANES: [Lane; 3] = [Lane::Ordinary, Lane::Unfinished, Lane::Hot];

/// A client is in one lane at most.
#[derive(Default)]
pub struct Line {
    lanes: [ClientQueue; LANES.len()],
    /// By how much work each lane is ahead of the one that was served last.
    leads: [usize; LANES.len()],
    served: Lane,
    hurried_turns: u32,
    /// A running majority vote on the slots that a crowd wants, and by how much this one is winning.
    favourite: (Slot, usize),
    /// For each [`ClientId`], whether its last input was for that slot. A request that was held, as each
    /// read is until the backups confirm it, comes back to the same lane.
    is_hot: Vec<bool>,
}

impl Line {
    /// This counts the places that closed connections have left, too.
    pub fn len(&self) -> usize {
        self.lanes.iter().map(|it| it.items().len()).sum()
    }

    /// The connections that will probably be next.
    pub fn upcoming(&self) -> impl Iterator<Item = ClientId> {
        self.lanes[self.next_lane().unwrap_or_default() as usize].items()
    }

    /// Does nothing if the client is in line already.
    #[inline]
    pub fn push(&mut self, client: ClientId, lane: Lane) {
        if !self.contains(client) {
            let is_hot = self.is_hot.get(client.0) == Some(&true);
            self.lanes[if is_hot { Lane::Hot } else { lane } as usize].push(client);
        }
    }

    /// The same, in the lane that suits the slot of its next request.
    #[inline]
    pub fn push_by_slot(&mut self, client: ClientId, slot: impl FnOnce() -> Option<Slot>) {
        if !self.contains(client) {
            self.is_hot
                .resize(self.is_hot.len().max(client.0 + 1), false);
            self.is_hot[client.0] = self.len() >= CROWD && slot().is_some_and(|it| self.vote(it));
            self.push(client, Lane::Ordinary);
        }
    }

    /// The next client, and whether it is still to be run.
    #[inline]
    pub fn pop(&mut self, newest_first: bool) -> Option<(ClientId, bool)> {
        self.served = self.next_lane()?;
        let least = self.leads[self.served as usize];
        self.leads = self.leads.map(|it| it.saturating_sub(least));
        let lane = &mut self.lanes[self.served as usize];
        if newest_first && self.served != Lane::Unfinished {
            self.hurried_turns = (self.hurried_turns + 1) % OLDEST_EVERY;
            if self.hurried_turns > 0 {
                return lane.pop_newest();
            }
        }
        lane.pop()
    }

    /// The turn of the client that was last popped took so much work. One that was cut short counts for its
    /// new lane, or it would go on at once, ahead of those that were behind it.
    #[inline]
    pub fn charge(&mut self, client: ClientId, work: usize) {
        let goes_on = self.lanes[Lane::Unfinished as usize].contains(client);
        let lane = if goes_on {
            Lane::Unfinished
        } else {
            self.served
        };
        self.leads[lane as usize] += work.max(1);
    }

    pub fn remove(&mut self, client: ClientId) {
        self.lanes.iter_mut().for_each(|it| it.remove(client));
    }

    #[inline]
    pub fn contains(&self, client: ClientId) -> bool {
        self.lanes.iter().any(|it| it.contains(client))
    }

    #[inline]
    fn next_lane(&self) -> Option<Lane> {
        let is_used = |lane: &Lane| self.lanes[*lane as usize].items().len() > 0;
        (LANES.into_iter().filter(is_used)).min_by_key(|&lane| self.leads[lane as usize])
    }

    /// Returns whether the slot is the clear favourite.
    fn vote(&mut self, slot: Slot) -> bool {
        self.favourite = match self.favourite {
            (it, margin) if it == slot || margin == 0 => (slot, (margin + 1).min(2 * CROWD)),
            (it, margin) => (it, margin - 1),
        };
        self.favourite.0 == slot && self.favourite.1 >= CROWD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OTHER: ClientId = ClientId(0);

    fn crowd(slot_of: impl Fn(usize) -> usize) -> Line {
        let mut line = Line::default();
        for client in 1..=4000 {
            line.push_by_slot(ClientId(client), || Some(Slot::at(slot_of(client))));
        }
        line
    }

    /// Each of the crowd is held and comes back, as a read is.
    fn turns_before_other(line: &mut Line) -> usize {
        let mut turn = || {
            let (client, _) = line.pop(false).unwrap();
            line.charge(client, 1000);
            (client != OTHER).then(|| line.push(client, Lane::Ordinary))
        };
        std::iter::from_fn(&mut turn).count()
    }

    #[test]
    fn another_slots_request_passes_a_hot_slots_crowd() {
        let mut line = crowd(|_| 1);
        for newcomer in 4001..4200 {
            line.push_by_slot(ClientId(newcomer), || Some(Slot::at(1)));
            line.push_by_slot(OTHER, || Some(Slot::at(2)));
            assert!(turns_before_other(&mut line) < 5 * CROWD);
        }
    }

    #[test]
    fn a_pipeline_waits_for_a_crowd_once_and_then_gets_half_of_the_work() {
        let mut line = crowd(|client| client);
        line.push_by_slot(OTHER, || None);
        assert_eq!(turns_before_other(&mut line), 4000);
        let go_on = |_| {
            line.push(OTHER, Lane::Unfinished);
            turns_before_other(&mut line)
        };
        assert!((98..=102).contains(&(0..100).map(go_on).sum::<usize>()));
    }
}
