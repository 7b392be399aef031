//! Inventories: telling others what this backup holds of each log.
//!
//! A backup never decides that a replica is garbage (rule: free-only-when-told). It keeps sending
//! inventories, to a live log's master and otherwise to the coordinator, and they answer with what
//! may go.

use crate::catalog::Catalog;
use crate::membership::Membership;
use crate::seals::Seals;
use crate::seats::Seats;
use scatterback_protocol::segment::Inventory;
use scatterback_protocol::{LogId, Retry, SegmentId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// The most inventories that are sent in one turn.
pub const PER_TURN: usize = 16;

/// When each log's inventory is to be sent.
pub struct Inventories {
    pause: Duration,
    due: BTreeSet<(Time, LogId)>,
    /// After each pause the next log's is sent unasked, which mends whatever a lost message left
    /// undone.
    round: Retry,
    last_in_round: LogId,
}

impl Inventories {
    pub fn new(pause: Duration) -> Inventories {
        Inventories {
            pause,
            due: BTreeSet::new(),
            round: Retry::default(),
            last_in_round: LogId::default(),
        }
    }

    /// Has a log's inventory sent at that time, unless one is due before.
    pub fn announce(&mut self, log: LogId, at: Time) {
        let mut earlier = self.due.iter().take_while(|(due, _)| *due <= at);
        if earlier.all(|&(_, other)| other != log) {
            self.due.insert((at, log));
        }
    }

    /// However often that is asked for, it is sent once in a pause at most.
    pub fn announce_soon(&mut self, log: LogId, now: Time) {
        self.announce(log, now + self.pause);
    }

    pub fn announce_all(&mut self, catalog: &Catalog, at: Time) {
        self.due = catalog.logs().map(|log| (at, log)).collect();
    }

    /// Announces the next log in the round, if that is due. A draining backup announces them all.
    pub fn go_round(&mut self, now: Time, catalog: &Catalog, is_draining: bool) {
        if !self.round.fire(now, self.pause) {
            return;
        }
        if is_draining {
            self.announce_all(catalog, now);
        } else if let Some(log) = catalog.log_after(self.last_in_round) {
            self.last_in_round = log;
            self.announce(log, now);
        }
    }

    /// Takes a log whose inventory is to be sent now.
    pub fn take_due(&mut self, now: Time) -> Option<LogId> {
        self.due.first().filter(|(at, _)| *at <= now)?;
        self.due.pop_first().map(|(_, log)| log)
    }

    /// A log's inventory is repeated for as long as one of its replicas is damaged.
    pub fn sent(&mut self, now: Time, log: LogId, catalog: &Catalog) {
        if catalog.of_log(log).any(|(_, stored)| stored.is_damaged()) {
            self.announce(log, now + self.pause);
        }
    }

    pub fn deadline(&self) -> Time {
        let first = self.due.first().map_or(Time::NEVER, |(at, _)| *at);
        first.min(self.round.due())
    }
}

/// Lists what the catalog has of one log, under a new stamp.
pub fn take(
    now: Time,
    (log, lowest): (LogId, Option<SegmentId>),
    me: Membership,
    (seals, seats): (&Seals, &Seats),
    catalog: &mut Catalog,
) -> Inventory {
    // Of a replica that it has found on its disk, this process knows only that its lease is over.
    let lease_until = catalog
        .lease_until(log)
        .filter(|&it| it > Time(0))
        .max(seats.lease_until(log))
        .unwrap_or(now);
    let stamp = catalog.next_stamp();
    // A file that could not be made would pass for one that has lost writes. It shows no more than one that is
    // still being made, so only a master, which frees it, hears of it (rule: proof-of-end).
    let files = catalog.of_log(log).map(|(_, it)| it);
    let files = files.filter(|it| !(it.was_never_held() && seals.is_sealed(log)));
    let replicas = files.filter_map(|it| it.replica()).filter(|it| {
        let id = it.segment.id;
        Some(id.described().unwrap_or(id)) >= lowest
    });
    let (replicas, directories) = replicas
        .cloned()
        .partition(|it| it.segment.id.described().is_none());
    Inventory {
        log,
        backup: me.node(),
        incarnation: me.incarnation(),
        stamp,
        sealed: seals.is_sealed(log).then_some(lease_until - now),
        since_lease: now - lease_until,
        last_word: catalog.last_word(log, now),
        replicas,
        directories,
        seats: seats.of_log(log),
        disk_since: seats.disk_since,
        lacks_notes: Some(seats.lacks_notes),
        process_since: me.process_since(),
        lowest,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{LOG, at, catalog_of, head};
    use scatterback_format::replica::Key;
    use scatterback_protocol::{NodeId, SegmentId};

    const PAUSE: Duration = Duration::from_millis(100);

    #[test]
    fn each_pause_brings_the_next_log_or_all_of_them_while_draining() {
        let catalog = catalog_of(&[1, 2].map(|log| Key::head(LogId(log), SegmentId(1))));
        let mut inventories = Inventories::new(PAUSE);
        let mut sent = |ms, is_draining| {
            inventories.go_round(at(ms), &catalog, is_draining);
            Vec::from_iter(std::iter::from_fn(|| Some(inventories.take_due(at(ms))?.0)))
        };
        assert_eq!(sent(0, false), [1]);
        assert!(sent(99, false).is_empty());
        assert_eq!(sent(100, false), [2]);
        assert_eq!(sent(200, false), [1]);
        assert_eq!(sent(300, true), [1, 2]);
    }

    #[test]
    fn a_log_is_announced_again_while_it_has_damage() {
        let (mut catalog, mut inventories) = (catalog_of(&[head(1)]), Inventories::new(PAUSE));
        inventories.sent(at(0), LOG, &catalog);
        assert_eq!(inventories.take_due(at(100)), None);
        catalog.mark_damaged(head(1));
        inventories.sent(at(0), LOG, &catalog);
        assert_eq!(inventories.take_due(at(100)), Some(LOG));
    }

    #[test]
    fn a_sealed_inventory_says_how_long_the_last_lease_may_last() {
        let (mut catalog, mut seals) = (catalog_of(&[head(1), head(2)]), Seals::default());
        let me = Membership::new(NodeId(1), LogId(1), None);
        catalog.set_lease(head(1), at(300));
        catalog.set_lease(head(2), at(200));
        let seats = Seats::default();
        assert_eq!(
            take(at(0), (LOG, None), me, (&seals, &seats), &mut catalog).sealed,
            None
        );
        seals.seal(LOG);
        let inventory = take(at(200), (LOG, None), me, (&seals, &seats), &mut catalog);
        assert_eq!((inventory.sealed, inventory.stamp), (Some(PAUSE), 2));
    }
}
