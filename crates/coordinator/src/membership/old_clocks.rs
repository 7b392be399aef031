//! Counting the clocks for nodes of release 0.1.0, which ask nobody, and serve nothing until a
//! coordinator has told them the time. This goes when a cluster no longer rolls from that release.

use super::Detector;
use crate::Turn;
use scatterback_protocol::clocks::{
    Ballot, ClockReading, Patience, Vote, agree, machine_count, speakers,
};
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{LogId, Time, Timing};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct OldClocks {
    /// These are timed in the next poll, whose clock is read after they have arrived.
    arrived: Vec<ClockReading>,
    /// None if a new round is due.
    round_began: Option<Time>,
    answers: BTreeMap<LogId, (ClockReading, Vote)>,
    /// How far the old nodes' clocks are ahead by this round's answers, and by the last one's.
    errors: [BTreeMap<LogId, i64>; 2],
    patience: Patience,
}

impl OldClocks {
    pub fn heard(&mut self, reading: ClockReading) {
        self.arrived.push(reading);
    }

    pub fn end_round(&mut self) {
        self.round_began = None;
    }

    pub fn poll(&mut self, is_tick: bool, map: &ClusterMap, detector: &Detector, turn: &mut Turn) {
        for reading in self.arrived.drain(..) {
            if self.round_began.is_some_and(|it| reading.asked_at >= it.0)
                && let Some(vote) = reading.vote(turn.now, turn.config.timing)
            {
                self.answers.insert(reading.log, (reading, vote));
            }
        }
        if !is_tick {
            return;
        }
        let is_old = |it: &&Member| {
            detector
                .health(it.id)
                .is_some_and(|it| it.certainty.is_none())
        };
        let old = Vec::from_iter(map.up().filter(is_old));
        if old.is_empty() {
            *self = OldClocks::default();
            return;
        }
        let (is_awaited, is_retry) = (self.tell(&old, map, turn), turn.is_due(Timing::retry));
        let is_over = |began| turn.now >= began + turn.config.timing.heartbeat();
        let is_new = self.round_began.is_none_or(is_over) || is_awaited && is_retry;
        if is_new {
            (self.round_began, self.answers) = (Some(turn.now), BTreeMap::new());
            self.errors = [BTreeMap::new(), std::mem::take(&mut self.errors[0])];
        }
        for member in map.up().filter(|it| !self.answers.contains_key(&it.log)) {
            if is_new || is_retry {
                let (asked_at, cluster_ms) = (turn.now.0, None);
                (turn.out).send(
                    member.profile.peer_addr,
                    ToNode::AskTime {
                        asked_at,
                        cluster_ms,
                    },
                );
            }
        }
    }

    /// Returns whether a node waits for the next round.
    fn tell(&mut self, old: &[&Member], map: &ClusterMap, turn: &mut Turn) -> bool {
        let speakers = speakers(map);
        let votes = speakers.iter().filter_map(|it| self.answers.get(&it.log));
        let ballot = Ballot {
            votes: votes.map(|it| it.1).collect(),
            asked: speakers.len(),
            is_census: true,
            machines: machine_count(map),
        };
        let verdict = ballot.verdict(None);
        if verdict.is_some() {
            self.patience = Patience::default();
        }
        let is_given_up = self.patience.is_over(&ballot, turn.now, turn.config.timing);
        let Some(time) = verdict.or_else(|| ballot.last_resort(is_given_up)) else {
            return false;
        };
        let mut is_awaited = false;
        for member in old {
            let Some(&(reading, vote)) = self.answers.get(&member.log) else {
                continue;
            };
            // A pause of this coordinator, with its clocks standing still, falsifies one round. So
            // it takes two to call a clock wrong.
            let error = vote.wall.saturating_sub(time);
            let is_repeated = self.errors[1]
                .get(&member.log)
                .is_some_and(|&it| agree(it, error));
            let is_news = self.errors[0].insert(member.log, error).is_none();
            let is_shown = is_repeated || agree(error, 0);
            is_awaited |= !is_shown;
            if is_shown && is_news {
                let message = ToNode::TellTime {
                    log: member.log,
                    read_at: reading.read_at,
                    cluster_ms: reading
                        .wall_ms
                        .saturating_add_signed(error.saturating_neg()),
                };
                turn.out.send(member.profile.peer_addr, message);
            }
        }
        is_awaited
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::clocks::Certainty;
    use scatterback_protocol::health::Health;
    use scatterback_protocol::message::Message;

    /// The seconds that node 1 is told in each round, in which the seven nodes' clocks show these.
    /// Nodes without one are down, and the others keep the time 5000.
    fn told(certainty: Option<Certainty>, rounds: &[&[u64]]) -> Vec<Option<u64>> {
        let (mut store, mut driver) = (testing::store(7), Driver::new());
        for node in rounds[0].len() as u32 + 1..=7 {
            testing::kill(&mut store, node);
            testing::commit(&mut store);
        }
        // No retry is due, so only the test ends a round.
        driver.ticks = 1;
        let detector = driver.detector(&store, |node| Health {
            certainty,
            ..testing::healthy(node)
        });
        let (map, mut clocks) = (&store.committed().map, OldClocks::default());
        let play = |seconds: &&[u64]| {
            clocks.end_round();
            clocks.poll(true, map, &detector, &mut driver.turn());
            driver.out.messages.clear();
            for (member, second) in map.up().zip(*seconds) {
                clocks.heard(ClockReading {
                    log: member.log,
                    asked_at: driver.now.0,
                    wall_ms: second * 1000,
                    cluster_ms: Some(5_000_000),
                    ..ClockReading::default()
                });
            }
            clocks.poll(true, map, &detector, &mut driver.turn());
            driver.out.messages.drain(..).find_map(|it| match it.1 {
                Message::Node(ToNode::TellTime {
                    log: LogId(1),
                    cluster_ms,
                    ..
                }) => Some(cluster_ms / 1000),
                _ => None,
            })
        };
        rounds.iter().map(play).collect()
    }

    #[test]
    fn only_an_old_node_is_told_the_time() {
        assert_eq!(told(None, &[&[5000; 7]]), [Some(5000)]);
        assert_eq!(told(Some(Certainty::Sure), &[&[5000; 7]]), [None]);
    }

    #[test]
    fn most_of_the_machines_that_are_up_do_not_set_an_old_nodes_time() {
        let round: &[u64] = &[9000, 9000, 9000, 5000, 5000];
        assert_eq!(told(None, &[round, round]), [None, Some(5000)]);
    }

    /// The first node alone answers after the pause.
    #[test]
    fn a_round_that_a_hidden_pause_has_split_sets_no_old_node_back() {
        let split: &[u64] = &[5060, 5000, 5000, 5000, 5000, 5000, 5000];
        let expected = [Some(5000), None, Some(5060)];
        assert_eq!(told(None, &[&[5000; 7], split, &[5060; 7]]), expected);
    }
}
