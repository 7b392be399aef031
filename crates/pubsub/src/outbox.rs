//! What is published on this node until it goes out, and the replies that wait for it to arrive.

use super::forwarder::Forwarder;
use super::inbox::Inbox;
use super::peers::{Members, Peers};
use super::publication::{Publication, Stamp, Tally};
use scatterback_log::Log;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::Count;
use scatterback_protocol::{AssignmentId, FeatureLevel, LogId, Seq, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

#[derive(Default)]
pub struct Outbox {
    /// Messages that may go out once the log has saved so much, in the order of their publication.
    unsaved: BTreeMap<(Seq, u64), Queued>,
    /// Those from other masters' receipts, by their origins. They go out first.
    resent: BTreeMap<Stamp, Queued>,
    /// Of both.
    pub bytes: usize,
    published: u64,
    tickets: u64,
    /// Replies that wait for the messages before them, while those wait for the log. The key's
    /// second half is the reply's ticket.
    unsaved_replies: BTreeMap<(Seq, u64), Publisher>,
    /// Then they wait for all messages below a number. Direct publishers are first, and ordered ones second.
    undelivered_replies: [VecDeque<(u64, ClientId, u64)>; 2],
    /// Those of ordered publishers, by their replies' tickets and their messages' numbers.
    tallies: BTreeMap<(u64, u64), Box<Tally>>,
    /// For each of those numbers, the ticket.
    tallied: BTreeMap<u64, u64>,
    /// The origin of the next message that tells of a write. None while a node of release 0.5.0 may get it.
    pub next_origin: Option<Stamp>,
    inheritance: Inheritance,
}

struct Queued {
    /// That which its request's reply gets.
    ticket: u64,
    /// The slot in which that has written.
    written: Option<Slot>,
    publication: Publication,
}

#[derive(Clone, Copy)]
pub struct Publisher {
    pub client: ClientId,
    pub is_ordered: bool,
}

/// A reply that may be sent now.
pub struct Delivered {
    pub client: ClientId,
    pub ticket: u64,
    /// In the order of their positions.
    pub tallies: Vec<Tally>,
}

/// The requests that a dead master left unanswered come to its heir at about the same time as new ones. So the first
/// messages from its slots wait a moment, and those from receipts go ahead. Otherwise they would be overtaken, and their
/// subscribers closed.
#[derive(Default)]
struct Inheritance {
    map_version: u64,
    epochs: BTreeSet<AssignmentId>,
    /// The slots that have come from a dead master, and have had no message since.
    slots: Vec<SlotRange>,
    forgotten_at: Time,
    hold: Duration,
    held_until: Option<Time>,
    /// The slots that have lately come here, with their epoch and the master that had them last.
    testators: Vec<(SlotRange, AssignmentId, LogId)>,
    /// For each of those, the number of the last message from that master's receipts, or the highest after any other.
    told: BTreeMap<Slot, u64>,
}

impl Inheritance {
    /// Notes that the message goes out. Only this node knows whether one from a receipt is still in its slot's order.
    fn release(&mut self, publication: &mut Publication, slot: Slot) {
        let testator = self.testators.iter().find(|it| it.0.contains(slot));
        let Some((&(_, _, testator), origin)) = testator.zip(publication.origin()) else {
            return;
        };
        let told = self.told.entry(slot).or_default();
        if origin.incarnation == testator && *told <= origin.number {
            *told = origin.number;
            publication.mark_as_next();
        } else if origin.incarnation != testator {
            *told = u64::MAX;
        }
    }
}

impl Outbox {
    /// Queues a message, which goes out once `after` is saved. If its request has written, that was in this slot.
    pub fn publish(
        &mut self,
        mut publication: Publication,
        (after, written): (Seq, Option<Slot>),
        now: Time,
    ) {
        let origin = publication.origin();
        if let Some(slot) = written
            && self.inheritance.slots.iter().any(|it| it.contains(slot))
        {
            self.inheritance.slots.clear();
            self.inheritance.held_until = Some(now + self.inheritance.hold);
        }
        if let Some(origin) = origin {
            // Only an ordered batch tells its receivers who has died.
            publication.awaited_until = Some(Time::NEVER);
            self.bytes += publication.footprint();
            let queued = Queued {
                ticket: 0,
                written,
                publication,
            };
            let earlier = self.resent.insert(origin, queued);
            return self.bytes -= earlier.map_or(0, |it| it.publication.footprint());
        }
        if let Some(next) = self.next_origin.as_mut().filter(|_| written.is_some()) {
            publication.set_origin(*next);
            next.number += 1;
        }
        let after = match Mutant::MessageBeforeSaved.is_on() {
            true => Seq(0),
            false => after,
        };
        self.published += 1;
        self.bytes += publication.footprint();
        let queued = Queued {
            ticket: self.tickets + 1,
            written,
            publication,
        };
        self.unsaved.insert((after, self.published), queued);
    }

    pub fn release_saved(&mut self, log: &Log, forwarder: &mut Forwarder, inbox: &mut Inbox) {
        if self.inheritance.held_until.is_some() {
            return;
        }
        while let Some(queued) = self.next_saved(log) {
            let (ticket, mut publication) = (queued.ticket, queued.publication);
            if let Some(slot) = queued.written {
                self.inheritance.release(&mut publication, slot);
            }
            let number = forwarder.next_number();
            self.bytes -= publication.footprint();
            (publication.stamp.iter_mut()).for_each(|it| it.number = number);
            if let Some(tally) = publication.tally.take() {
                self.tallies.insert((ticket, number), tally);
                self.tallied.insert(number, ticket);
            }
            forwarder.push(publication.clone());
            inbox.push(publication);
        }
        while let Some(first) = self.unsaved_replies.first_entry()
            && log.is_saved(first.key().0)
        {
            let ((_, ticket), Publisher { client, is_ordered }) = first.remove_entry();
            let reply = (forwarder.next_number(), client, ticket);
            self.undelivered_replies[usize::from(is_ordered)].push_back(reply);
        }
    }

    fn next_saved(&mut self, log: &Log) -> Option<Queued> {
        if let Some((_, queued)) = self.resent.pop_first() {
            return Some(queued);
        }
        let first = self.unsaved.first_entry();
        Some(first.filter(|it| log.is_saved(it.key().0))?.remove())
    }

    /// Returns a ticket, which [`Self::next_delivered`] hands back.
    pub fn await_delivery(&mut self, publisher: Publisher, after: Seq) -> u64 {
        self.tickets += 1;
        (self.unsaved_replies).insert((after, self.tickets), publisher);
        self.tickets
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn last_awaited(&self) -> Seq {
        (self.unsaved.last_key_value()).map_or(Seq(0), |((after, _), _)| *after)
    }

    pub fn has_direct_publisher(&self) -> bool {
        !self.undelivered_replies[0].is_empty()
    }

    /// Adds another node's subscribers to a message's count.
    pub fn add_count(&mut self, number: u64, count: Count) {
        let key = self.tallied.get(&number).map(|&ticket| (ticket, number));
        if let Some(tally) = key.and_then(|it| self.tallies.get_mut(&it)) {
            tally.count.add(count);
        }
    }

    pub fn next_delivered(&mut self, forwarder: &Forwarder) -> Option<Delivered> {
        let [direct, ordered] = &mut self.undelivered_replies;
        let (_, client, ticket) = (direct.pop_front_if(|it| it.0 <= forwarder.safe_below))
            .or_else(|| ordered.pop_front_if(|it| it.0 <= forwarder.delivered_below))?;
        let mut tallies = Vec::new();
        let its = (ticket, 0)..=(ticket, u64::MAX);
        for ((_, number), tally) in self.tallies.extract_if(its, |_, _| true) {
            self.tallied.remove(&number);
            tallies.push(*tally);
        }
        Some(Delivered {
            client,
            ticket,
            tallies,
        })
    }

    /// Drops the messages and replies that wait for this record or a later one.
    pub fn drop_unsaved_from(&mut self, first: Seq) {
        self.unsaved_replies.split_off(&(first, 0));
        let abandoned = self.unsaved.split_off(&(first, 0)).into_values();
        self.bytes -= abandoned
            .map(|it| it.publication.footprint())
            .sum::<usize>();
    }

    /// For the next incarnation, whose connections may still hold tickets.
    pub fn begin_again(&mut self) {
        *self = Outbox {
            tickets: self.tickets,
            ..Outbox::default()
        };
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, members: &Members, peers: &Peers) -> Time {
        if self.next_origin.is_none() && peers.is_reliable() {
            self.next_origin = Some(Stamp {
                node: peers.myself.id,
                incarnation: peers.myself.log,
                number: 1,
            });
        }
        let it = &mut self.inheritance;
        if std::mem::replace(&mut it.map_version, peers.map.version) != peers.map.version {
            let mine = || (peers.map.assignments()).filter(|it| it.log == peers.myself.log);
            let before = std::mem::replace(&mut it.epochs, mine().map(|it| it.epoch).collect());
            it.testators.retain(|&(slots, epoch, _)| {
                mine().any(|it| {
                    it.epoch == epoch
                        && it.slots.contains(slots.first)
                        && it.slots.contains(slots.last)
                })
            });
            if peers.now < members.fenced_at() && peers.is_reliable() {
                let new = || mine().filter(|it| !before.contains(&it.epoch));
                it.slots.extend(new().map(|it| it.slots));
                if peers.map.feature_level >= FeatureLevel::RELEASE_0_7 {
                    (it.testators).extend(
                        new().filter_map(|it| Some((it.slots, it.epoch, it.sources.last()?.log))),
                    );
                }
                it.forgotten_at = peers.now + peers.timing.delivery_pause();
                it.hold = peers.timing.inherited_messages();
            }
        }
        if it.forgotten_at <= peers.now {
            it.slots.clear();
            it.testators.clear();
            it.told.clear();
        }
        match it.held_until.take_if(|until| *until <= peers.now) {
            Some(_) => peers.now,
            None => it.held_until.unwrap_or(Time::NEVER),
        }
    }
}
