//! Where a message waits until it is known whether a later one has overtaken it (rule: offers-are-vouched-for).
//!
//! Whatever arrives draws a *ticket*, which is its place in the order of delivery. A message's *rival* is the last one
//! with an earlier ticket that another node has published in its channel's slot. The rival cannot be the later of the
//! two if the message's publisher was still waiting when its node had heard of the rival's ticket.
//!
//! A batch for which that is not known yet is only an *offer*. It keeps its place but is not confirmed, until its
//! sender has answered. If that stays silent, the offer is forgotten like a lost packet.

use super::publication::Publication;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::pubsub::Vouching;
use scatterback_protocol::{LogId, Slot, Time};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Lobby {
    /// The last that was drawn.
    pub ticket: u64,
    /// By their tickets. An offer has no messages here.
    places: BTreeMap<u64, Option<Vec<Publication>>>,
    /// Each sender's, with the time at which they are forgotten.
    offers: BTreeMap<LogId, (VecDeque<Offer>, Time)>,
    /// The last ordered message's sender and ticket in each slot, and the last ticket of any other sender.
    arrivals: BTreeMap<Slot, (LogId, u64, u64)>,
    pub bytes: usize,
}

pub struct Offer {
    pub number: u64,
    pub is_gap: bool,
    pub messages: Vec<Publication>,
    ticket: u64,
    /// The ticket of each message's rival, or 0, and the highest of those.
    rivals: Vec<u64>,
    last_rival: u64,
    /// Its publishers were still waiting when their node had heard of this ticket.
    vouched: u64,
}

fn footprint(messages: &[Publication]) -> usize {
    messages.iter().map(Publication::footprint).sum()
}

impl Lobby {
    /// Takes a message of this node's own, and hands it back if nothing is ahead of it.
    pub fn enter(&mut self, publication: Publication) -> Option<Publication> {
        self.ticket += 1;
        self.note_arrival(&publication);
        if self.places.is_empty() {
            return Some(publication);
        }
        self.bytes += publication.footprint();
        self.places.insert(self.ticket, Some(vec![publication]));
        None
    }

    /// Returns its rival's ticket.
    fn note_arrival(&mut self, publication: &Publication) -> u64 {
        let Some((stamp, _)) = publication.stamp.zip(publication.awaited_until) else {
            return 0;
        };
        let (slot, from) = (Slot::of(publication.channel()), stamp.incarnation);
        let last = self.arrivals.entry(slot).or_insert((from, 0, 0));
        *last = (
            from,
            self.ticket,
            if last.0 == from { last.2 } else { last.1 },
        );
        last.2
    }

    /// Gives the sender's next batch its place.
    pub fn offer(
        &mut self,
        (sender, number): (LogId, u64),
        (messages, is_gap): (Vec<Publication>, bool),
        vouching: Option<Vouching>,
    ) {
        self.ticket += 1;
        self.bytes += footprint(&messages);
        self.places.insert(self.ticket, None);
        let rivals = Vec::from_iter(messages.iter().map(|it| self.note_arrival(it)));
        let vouching = vouching.filter(|_| !Mutant::OffersNeedNoVouching.is_on());
        let offer = Offer {
            number,
            is_gap,
            messages,
            ticket: self.ticket,
            last_rival: rivals.iter().copied().max().unwrap_or(0),
            rivals,
            vouched: vouching.map_or(u64::MAX, |it| it.queued_after),
        };
        self.offers.entry(sender).or_default().0.push_back(offer);
    }

    /// The sender's last batch that is on offer.
    pub fn last_offer(&self, sender: LogId) -> u64 {
        let last = self.offers.get(&sender).and_then(|it| it.0.back());
        last.map_or(0, |it| it.number)
    }

    /// The ticket that the sender has to have heard of for its first offer, or 0.
    pub fn doubt(&self, sender: LogId) -> u64 {
        let first = self.offers.get(&sender).and_then(|it| it.0.front());
        first.map_or(0, |it| it.last_rival)
    }

    /// The sender's next offer that this settles, which must be passed to [`Self::take`]. The rest are kept `until` then.
    pub fn next_settled(
        &mut self,
        sender: LogId,
        vouching: Option<Vouching>,
        until: Time,
    ) -> Option<Offer> {
        let (offers, kept_until) = self.offers.get_mut(&sender)?;
        let first = offers.front_mut().expect("an empty queue is removed");
        let awaited = vouching.filter(|it| it.awaits_from <= first.number);
        first.vouched = first.vouched.max(awaited.map_or(0, |it| it.heard));
        if awaited.is_some() && first.vouched < first.last_rival {
            Mark::BatchWaitedForVouching.hit();
            *kept_until = until;
            return None;
        }
        let mut offer = offers.pop_front()?;
        if offers.is_empty() {
            self.offers.remove(&sender);
        }
        for (message, &rival) in offer.messages.iter_mut().zip(&offer.rivals) {
            message.may_be_overtaken = offer.vouched < rival;
        }
        Some(offer)
    }

    pub fn take(&mut self, offer: Offer) {
        self.places.insert(offer.ticket, Some(offer.messages));
    }

    /// Forgets the offers of the senders that `is_gone` names. It is also given their time. Returns the earliest of the others'.
    pub fn forget(&mut self, is_gone: impl Fn(LogId, Time) -> bool) -> Time {
        let gone = (self.offers).extract_if(.., |&sender, it| is_gone(sender, it.1));
        for offer in gone.flat_map(|(_, (offers, _))| offers) {
            self.bytes -= footprint(&offer.messages);
            self.places.remove(&offer.ticket);
        }
        (self.offers.values()).fold(Time::NEVER, |first, it| first.min(it.1))
    }

    /// The next messages that no offer is ahead of.
    pub fn leave(&mut self) -> Option<Vec<Publication>> {
        let first = self.places.first_entry().filter(|it| it.get().is_some());
        (first?.remove()).inspect(|it| self.bytes -= footprint(it))
    }

    /// Whether anything with this ticket or an earlier one is still here.
    pub fn holds(&self, ticket: u64) -> bool {
        (self.places.first_key_value()).is_some_and(|it| *it.0 <= ticket)
    }
}
