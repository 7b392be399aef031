//! Finds the nodes that the coordinator reaches only by a [detour](scatterback_protocol::detour).
//!
//! A link may pass pings and drop larger packets. So links are tested with a large message while a recovery is
//! late, and only the answer to such a message ends a detour.

use crate::{Ticks, Turn};
use scatterback_protocol::detour::PADDING;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, Timing};
use std::collections::BTreeMap;

/// In an overload every recovery is late, and the tests must not add much to it.
const TESTS_PER_TICK: usize = 8;

#[derive(Default)]
pub struct LinkTests {
    /// The tests of the last heartbeat.
    recent: BTreeMap<Addr, Test>,
}

struct Test {
    sent: Ticks,
    is_answered: bool,
}

impl LinkTests {
    /// Tests each link that has a detour once in a heartbeat, and the others too if they `are_in_doubt`.
    pub fn tick(&mut self, are_in_doubt: bool, map: &ClusterMap, turn: &mut Turn) {
        let heartbeat = turn.config.ticks_in(Timing::heartbeat);
        self.recent.retain(|_, it| turn.ticks - it.sent < heartbeat);
        let mut peers = Vec::from_iter(turn.detours.peers());
        if are_in_doubt {
            let nodes = map.up().map(|it| it.profile.peer_addr);
            peers.extend(nodes.filter(|&it| !turn.detours.leads_to(it)));
        }
        peers.retain(|it| !self.recent.contains_key(it));
        if peers.len() > TESTS_PER_TICK {
            peers = turn.rng.choose_multiple(peers, TESTS_PER_TICK);
        }
        for peer in peers {
            let (sent, is_answered) = (turn.ticks, false);
            self.recent.insert(peer, Test { sent, is_answered });
            turn.out.send(peer, ToNode::TestLink(PADDING.clone()));
        }
    }

    pub fn answered(&mut self, peer: Addr, turn: &mut Turn) {
        self.recent
            .entry(peer)
            .and_modify(|it| it.is_answered = true);
        turn.detours.close(peer);
    }

    /// When the peer was sent a test that it has not answered.
    pub fn awaited_since(&self, peer: Addr) -> Option<Ticks> {
        let test = self.recent.get(&peer).filter(|it| !it.is_answered);
        test.map(|it| it.sent)
    }

    pub fn is_idle(&self) -> bool {
        self.recent.is_empty()
    }
}
