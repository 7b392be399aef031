//! What this node knows that others owe to third nodes (rule: messages-outlive-their-node).
//!
//! It keeps no messages, only the number of a batch. If the publisher dies first, the receiver thus learns that it
//! has missed something, and closes its subscribers.

use super::peers::{Members, Peers};
use scatterback_protocol::pubsub::{Debt, PubSubMessage};
use scatterback_protocol::{LogId, Retry, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Witness {
    /// By receiver and publisher.
    debts: BTreeMap<(LogId, LogId), (Debt, Retry)>,
}

impl Witness {
    pub fn note(&mut self, debt: Debt) {
        let entry = self.debts.entry((debt.receiver.log, debt.publisher.log));
        let (known, _) = entry.or_insert((debt, Retry::default()));
        known.number = known.number.max(debt.number);
    }

    pub fn forget(&mut self, paid: Debt) {
        let key = (paid.receiver.log, paid.publisher.log);
        if (self.debts.get(&key)).is_some_and(|(it, _)| it.number <= paid.number) {
            self.debts.remove(&key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.debts.is_empty()
    }

    pub fn knows_debt_to(&self, receiver: LogId) -> bool {
        let to_it = (receiver, LogId(0))..=(receiver, LogId(u64::MAX));
        self.debts.range(to_it).next().is_some()
    }

    /// After a death.
    pub fn hurry(&mut self, now: Time) {
        (self.debts.values_mut()).for_each(|(_, retry)| retry.hurry(now));
    }

    pub fn poll(&mut self, members: &Members, peers: &mut Peers) -> Time {
        let mut wake = Time::NEVER;
        self.debts.retain(|_, &mut (debt, ref mut retry)| {
            if members.has_lost(debt.receiver) {
                return false;
            }
            if retry.fire(peers.now, peers.backoff()) {
                let notice = PubSubMessage::Owed {
                    debt,
                    is_publisher_dead: members.has_lost(debt.publisher),
                };
                peers.insist(debt.receiver, *retry, notice);
            }
            wake = wake.min(retry.due());
            true
        });
        wake
    }
}
