//! How many nodes a coordinator must hear before it trusts the store (rule: store-never-goes-back).
//!
//! Each node's answer carries the highest counter that it has seen, and so may show that the store
//! has lost writes. That must be found out before taking over, because the new coordinator's own
//! writes would soon raise the counter past the gap.

use crate::{Config, Ticks};
use scatterback_protocol::{Addr, Timing};
use std::collections::BTreeSet;

/// The nodes that have answered a standby.
#[derive(Default)]
pub struct Canvass {
    answered: BTreeSet<Addr>,
    first_answer: Option<Ticks>,
}

impl Canvass {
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
            waited > config.ticks_in(Timing::canvass)
        }
    }
}
