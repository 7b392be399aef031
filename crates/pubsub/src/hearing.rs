//! What a node does with each message from another.

use super::peers::{Peers, Route};
use super::publication::{Publication, Stamp};
use super::roll_call::Rounds;
use super::{PubSub, QUEUED_BYTES_MAX};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::pubsub::{Debt, Demand, Party, PubSubMessage, Topic};
use scatterback_protocol::{Addr, LogId, Time};

/// Beyond this, a message from another node is dropped, and its subscribers are closed. It is
/// higher, so that this node's own publishers cannot cause that.
const RECEIVED_BYTES_MAX: usize = QUEUED_BYTES_MAX + (16 << 20);

/// So many questions may wait for a lease.
const EARLY_QUESTIONS_MAX: usize = 1024;

fn present(caller: Party, round: u64, peers: &Peers) -> PubSubMessage {
    PubSubMessage::Present {
        caller: caller.log,
        round,
        by: peers.myself.log,
        map_version: peers.map.version,
    }
}

impl PubSub {
    pub fn handle(&mut self, sender: Addr, message: PubSubMessage, peers: &mut Peers) {
        self.follow(peers);
        let (addr, via, message) = match message {
            PubSubMessage::Relay { from, to, letter } if to == peers.me().addr => {
                (from, Some(sender), PubSubMessage::from_letter(&letter))
            }
            PubSubMessage::Relay { from, to, .. } => {
                if from == sender && self.members.all().any(|it| it.addr == to) {
                    peers.out.send(to, message);
                }
                return;
            }
            message => (sender, None, Some(message)),
        };
        let Some(message) = message else { return };
        let route = Route { addr, via };
        // Without a lease, a home could only have the message sent to every node.
        if matches!(message, PubSubMessage::Ask { .. })
            && peers.awaits_lease()
            && self.early_questions.len() < EARLY_QUESTIONS_MAX
        {
            return self.early_questions.push((route, message));
        }
        self.reply(route, message, peers);
    }

    pub(crate) fn reply(&mut self, route: Route, message: PubSubMessage, peers: &mut Peers) {
        if let Some(answer) = self.answer(message, route, peers) {
            peers.send(route, answer);
        }
    }

    fn answer(
        &mut self,
        message: PubSubMessage,
        route: Route,
        peers: &Peers,
    ) -> Option<PubSubMessage> {
        let (me, via) = (peers.me(), route.via);
        match message {
            PubSubMessage::Announce {
                subscriber,
                round,
                topics,
                sender,
            } => {
                sender.into_iter().for_each(|it| self.members.meet(it));
                let is_unsettled = !self.directory.is_home_of_all(&topics, peers);
                self.directory.note(subscriber, topics, peers);
                return Some(PubSubMessage::Announced {
                    by: me.log,
                    round,
                    is_unsettled,
                });
            }
            PubSubMessage::Announced {
                by,
                round,
                is_unsettled,
            } => {
                (self.announcer).confirm((round, by), !is_unsettled, peers, &mut self.inbox.missed)
            }
            PubSubMessage::Ask {
                publisher,
                channels,
            } => {
                self.directory.is_in_use = true;
                // A dead node is told of no pattern. It has to send to all, and so find that none confirms.
                let is_believed = !self.inbox.knows_dead(publisher);
                let audience = |it| {
                    let mut nodes = self.directory.audience(it, peers).filter(|_| is_believed)?;
                    nodes.extend(self.announcer.has(&Topic::Channel(it)).then_some(me.node));
                    Some(nodes)
                };
                let audiences = channels.into_iter().map(|(at, it)| (at, audience(it)));
                return Some(PubSubMessage::Answer {
                    publisher,
                    audiences: audiences.collect(),
                });
            }
            PubSubMessage::Answer {
                publisher,
                audiences,
            } if publisher == me.log => self.forwarder.learn(audiences),
            PubSubMessage::Deliver { .. } => return self.take_batch(message, peers),
            PubSubMessage::Delivered {
                by,
                publisher,
                number,
                clock: Some((log, clock)),
                map_version,
                lacks_batch,
                counts,
                ticket,
                doubt,
                counted_after,
            } if publisher == me.log => {
                self.members.bury(by, LogId(log.0.saturating_sub(1)));
                self.forwarder.with_stream(by, log, |stream| {
                    stream.note_tickets(ticket, doubt);
                    let is_whole = stream.has_confirmed(counted_after);
                    let first = stream.confirmed_below();
                    for (number, count) in counts.into_iter().filter(|it| is_whole && first <= it.0)
                    {
                        self.outbox.add_count(number, count);
                    }
                    let (number, state) =
                        (number * u64::from(is_whole), (Time(clock), map_version));
                    stream.confirm((number, lacks_batch), state, via, peers)
                });
            }
            PubSubMessage::Count {
                asker,
                number,
                poll,
            } => {
                self.directory.is_in_use = true;
                self.census.note_question(route, (asker, number), poll);
            }
            PubSubMessage::Counted {
                asker,
                number,
                by,
                count,
                others,
                names,
            } if asker == me.log => {
                (self.census).hear((number, by), (count, names, others), &self.members, peers)
            }
            PubSubMessage::Witness(debt) if !self.members.has_lost(debt.publisher) => {
                self.witness.note(debt);
                return Some(PubSubMessage::Witnessed { debt, by: me });
            }
            PubSubMessage::Witnessed { debt, by } if debt.publisher == me => {
                let Party { node, log, .. } = debt.receiver;
                self.forwarder.with_stream(node, log, |stream| {
                    stream.note_witness(by, debt.number);
                    0
                });
            }
            PubSubMessage::Owed {
                debt,
                is_publisher_dead,
            } => {
                let is_paid = debt.receiver != me || self.collect(debt, is_publisher_dead);
                return is_paid.then_some(PubSubMessage::Paid(debt));
            }
            PubSubMessage::Paid(debt) => self.witness.forget(debt),
            PubSubMessage::RollCall {
                caller,
                round,
                demand,
            } if self.meets(caller, round, demand, peers) => {
                return Some(present(caller, round, peers));
            }
            PubSubMessage::RollCall {
                caller,
                round,
                demand: Demand::Messages,
            } if !self.members.has_lost(caller) => {
                let key = (caller.log, Rounds::kind_of(round));
                if self.callers.get(&key).is_some_and(|it| it.0 == round) {
                    self.unanswered.insert(key, (route, caller, round));
                }
            }
            PubSubMessage::Present {
                caller,
                round,
                by,
                map_version,
            } if caller == me.log => {
                let calls = self.inbox.roll_calls().chain(self.directory.roll_call());
                calls.for_each(|it| it.hear(round, by, map_version));
            }
            _ => {}
        }
        None
    }

    /// Returns whether this node has the batches, or has given them up.
    fn collect(&mut self, debt: Debt, is_publisher_dead: bool) -> bool {
        if is_publisher_dead {
            self.members.bury(debt.publisher.node, debt.publisher.log);
        }
        let last = self.inbox.last_batch(debt.publisher.log);
        let is_owed = *last < debt.number;
        if is_owed && self.members.has_lost(debt.publisher) {
            *last = debt.number;
            self.inbox.missed.has_all = true;
            return true;
        }
        !is_owed
    }

    /// Answers the roll calls whose messages have arrived since, which would otherwise wait to be repeated.
    pub(crate) fn answer_late(&mut self, peers: &mut Peers) {
        if self.unanswered.is_empty() {
            return;
        }
        let mut unanswered = std::mem::take(&mut self.unanswered);
        unanswered.retain(|_, &mut (route, caller, round)| {
            let is_met = self.meets(caller, round, Demand::Messages, peers);
            if is_met {
                peers.send(route, present(caller, round, peers));
            }
            !is_met
        });
        self.unanswered = unanswered;
    }

    fn meets(&mut self, caller: Party, round: u64, demand: Demand, peers: &Peers) -> bool {
        match demand {
            // Nothing is kept for a dead node, so it would learn nothing true.
            _ if self.members.has_lost(caller) => false,
            Demand::Subscribers(version) => {
                version <= peers.map.version && self.announcer.has_told(caller.log, peers)
            }
            Demand::Messages => {
                let called = (round, self.forwarder.next_number());
                let first = self.callers.entry((caller.log, Rounds::kind_of(round)));
                let first = first.or_insert(called);
                if first.0 < round {
                    *first = called;
                }
                self.forwarder.has_reached(caller.node, first.1)
                    && !self.witness.knows_debt_to(caller.log)
            }
        }
    }

    fn take_batch(&mut self, batch: PubSubMessage, peers: &Peers) -> Option<PubSubMessage> {
        let PubSubMessage::Deliver {
            node,
            publisher,
            number,
            messages,
            numbers,
            awaited_until,
            dead,
            after,
            is_gap,
            vouching,
            ..
        } = batch
        else {
            return None;
        };
        for (node, incarnation) in dead {
            self.members.bury(node, incarnation);
        }
        self.follow(peers);
        if self.members.is_dead(node, publisher) {
            return None;
        }
        let me = peers.myself.log;
        let last = (*self.inbox.last_batch(publisher)).max(self.inbox.lobby.last_offer(publisher));
        let (to, previous) = after.unwrap_or((me, 0));
        let lacks_previous = last < previous && !Mutant::BatchesSkipGaps.is_on();
        let is_new = last < number || number > 0 && Mutant::DeliverRepeats.is_on();
        if to == me && is_new && !lacks_previous {
            let stamps = numbers.into_iter().map(|number| Stamp {
                node,
                incarnation: publisher,
                number,
            });
            let by_this_clock = |(log, at)| Time(if log == me { at } else { 0 });
            let messages = self.unpack(messages, stamps, awaited_until.map(by_this_clock));
            (self.inbox.lobby).offer((publisher, number), (messages, is_gap), vouching);
        } else if number > 0 && !is_new {
            Mark::RepeatedMessageDropped.hit();
        }
        let (before, mut work) = (*self.inbox.last_batch(publisher), 0);
        let until = peers.now + peers.timing.audience();
        while to == me
            && let Some(offer) = self.inbox.lobby.next_settled(publisher, vouching, until)
        {
            let last = self.inbox.last_batch(publisher);
            *last = offer.number.max(*last);
            self.inbox.missed.has_all |= offer.is_gap;
            let counts = self.inbox.counts(publisher);
            for message in &offer.messages {
                counts.add((offer.number, message), &self.subscriptions, &mut work);
            }
            self.inbox.lobby.take(offer);
        }
        self.inbox.admit();
        let kept = self.inbox.counts(publisher);
        kept.forget_up_to(vouching.map_or(before, |it| it.confirmed));
        let repeats = (number == 0 || !is_new) && !Mutant::CountsAreSentOnce.is_on();
        let (counts, counted_after) = kept.after(if repeats { 0 } else { before });
        Some(PubSubMessage::Delivered {
            by: peers.myself.id,
            publisher,
            number: *self.inbox.last_batch(publisher),
            clock: Some((me, peers.now.0)),
            map_version: peers.map.version,
            lacks_batch: number == 0 && lacks_previous,
            counts,
            counted_after: counted_after * u64::from(!Mutant::CountsAreSentOnce.is_on()),
            ticket: self.inbox.lobby.ticket,
            doubt: self.inbox.lobby.doubt(publisher),
        })
    }

    /// Leaves out the messages for which there is no room.
    fn unpack(
        &mut self,
        mut frames: Bytes,
        mut stamps: impl Iterator<Item = Stamp>,
        awaited_until: Option<Time>,
    ) -> Vec<Publication> {
        let (mut messages, mut bytes) = (Vec::new(), self.outbox.bytes + self.inbox.bytes());
        while let Some(mut publication) = Publication::split_off(&mut frames) {
            (publication.stamp, publication.awaited_until) = (stamps.next(), awaited_until);
            if bytes >= RECEIVED_BYTES_MAX {
                self.inbox.miss(&publication);
            } else {
                bytes += messages.push_mut(publication).footprint();
            }
        }
        messages
    }
}
