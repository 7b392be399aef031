//! Decides when a standby has heard enough nodes to trust the store
//! (rule: store-never-goes-back).
//!
//! Each node's answer carries the highest counter that it has seen, and so may show that the store
//! has lost writes. That must be found out before taking over, because the new coordinator's own
//! writes would soon raise the counter past the gap.

use crate::{Config, Ticks};
use scatterback_protocol::{Addr, Timing};
use std::collections::BTreeSet;

/// The nodes that have answered a standby.
#[derive(Default)]
pub struct StoreCheck {
    answered: BTreeSet<Addr>,
    first_answer: Option<Ticks>,
}

impl StoreCheck {
    pub fn hear(&mut self, node: Addr, ticks: Ticks) {
        self.answered.insert(node);
        self.first_answer.get_or_insert(ticks);
    }

    pub fn has_heard(&self, node: Addr) -> bool {
        self.answered.contains(&node)
    }

    /// Whether all of these nodes have answered, or the silent ones have had their time.
    pub fn is_over(
        &self,
        nodes: impl Iterator<Item = Addr>,
        ticks: Ticks,
        config: &Config,
    ) -> bool {
        let Some(waited) = self.first_answer.map(|first| ticks - first) else {
            return false;
        };
        let (heard, silent): (Vec<_>, Vec<_>) = nodes.partition(|&node| self.has_heard(node));
        if silent.is_empty() {
            true
        } else if heard.len() > silent.len() {
            waited > config.ticks_in(Timing::probe)
        } else {
            waited > config.ticks_in(Timing::store_check)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Driver, addr};

    #[test]
    fn the_fewer_nodes_answer_the_longer_the_others_get() {
        let config = Driver::new().config;
        let short = config.ticks_in(Timing::probe);
        let long = config.ticks_in(Timing::store_check);
        for (answers, waited, expected) in [
            (0, long * 2, false),
            (5, 0, true),
            (3, short, false),
            (3, short + 1, true),
            (2, long, false),
            (2, long + 1, true),
        ] {
            let mut check = StoreCheck::default();
            (0..answers).for_each(|node| check.hear(addr(node), 0));
            let is_over = check.is_over((0..5).map(addr), waited, &config);
            assert_eq!(is_over, expected, "{answers} answers after {waited} ticks");
        }
    }
}
