//! The batches for one incarnation of another node, which are kept until it has confirmed them
//! (rule: messages-outlive-their-node).
//!
//! A receiver that is late is asked what it has, directly and through a third node. What it lacks is sent again the
//! way that its answer came. Publishers wait for it only so long, and then for two witnesses instead.

use super::order::Reading;
use super::peers::{Members, Peers, Route, WITNESSES, last_dead, party_of};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::pubsub::{Debt, Party, PubSubMessage, Vouching};
use scatterback_protocol::{Addr, Retry, Time};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// So much may be unconfirmed on the way, which also bounds what is sent again at once.
const WINDOW_BYTES: usize = 8 << 20;
/// What is on its way is not taken for lost before a slow link would have carried it.
const TIME_A_BYTE: Duration = Duration::from_nanos(20);
/// What a batch takes beyond its messages.
const OVERHEAD_BYTES: usize = 192;

pub struct Stream {
    pub to: Party,
    batches: VecDeque<Batch>,
    /// How many of those are on their way, and their bytes.
    sent: usize,
    sent_bytes: usize,
    /// So many of them no ordered publisher waits for any more.
    given_up: usize,
    /// The last batch that it has confirmed.
    confirmed: u64,
    /// For the question of what it has. It begins anew whenever that is more.
    retry: Retry,
    /// That has been asked, and no answer has made it send again yet.
    may_resend: bool,
    /// The third node by which it last answered, and until when to use that.
    detour: Option<(Addr, Time)>,
    /// It has left a batch unconfirmed, and those that are sent until then are not waited for.
    excused_until: Time,
    clock: Option<Reading>,
    /// What a confirmation has told of its clock since the last poll. Only then is the time known to be no earlier
    /// than the arrival.
    heard_clock: Option<Time>,
    /// The last of its tickets that it has told of, the one after which it wants to be told what is awaited, and the
    /// last after which it has been.
    ticket: u64,
    doubt: u64,
    vouched: u64,
    /// Its map is at least so new.
    map_version: u64,
    testimony: Testimony,
}

pub struct Batch {
    /// It rises with each batch of this node's, for whichever receiver.
    number: u64,
    /// A large message is shared by all its receivers' batches.
    messages: Arc<Bytes>,
    numbers: Vec<u64>,
    is_ordered: bool,
    queued_at: Time,
    /// The receiver's last ticket that was known then.
    queued_after: u64,
    /// Then an ordered publisher waits for it no longer.
    until: Time,
}

#[derive(Default)]
struct Testimony {
    /// Each with the last batch that it knows of, the latest first.
    witnesses: Vec<(u64, Party)>,
    /// The last batch that they have been asked to know of.
    asked: u64,
    retry: Retry,
    /// How many nodes have been tried.
    tried: usize,
    /// The last batch that enough of them have known of.
    witnessed: u64,
}

/// What a poll has found. Each number is that of the first message of which it is not true.
pub struct Progress {
    /// A direct publisher may be answered.
    pub safe_below: u64,
    /// So may an ordered one.
    pub delivered_below: u64,
    pub wake: Time,
}

/// Of a batch whose messages no other batch shares, or has been charged with.
fn footprint(numbers: &[u64], messages: Option<&Bytes>) -> usize {
    OVERHEAD_BYTES + size_of_val(numbers) + messages.map_or(0, Bytes::len)
}

impl Stream {
    pub fn new(to: Party) -> Stream {
        Stream {
            to,
            batches: VecDeque::new(),
            sent: 0,
            sent_bytes: 0,
            given_up: 0,
            confirmed: 0,
            retry: Retry::NEVER,
            may_resend: false,
            detour: None,
            excused_until: Time(0),
            clock: None,
            heard_clock: None,
            ticket: 0,
            doubt: 0,
            vouched: 0,
            map_version: 0,
            testimony: Testimony::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_confirmed(&self, batch: u64) -> bool {
        batch <= self.confirmed
    }

    /// The number of the first message that it has not confirmed.
    pub fn confirmed_below(&self) -> u64 {
        self.first_message(0)
    }

    /// Returns the memory that the batch takes, but for its messages.
    pub fn push(
        &mut self,
        number: u64,
        (messages, numbers, is_ordered): (Arc<Bytes>, Vec<u64>, bool),
        peers: &Peers,
    ) -> usize {
        if self.batches.is_empty() {
            self.retry = Retry::at(peers.now + peers.timing.resend());
        }
        let bytes = footprint(&numbers, None);
        self.batches.push_back(Batch {
            number,
            messages,
            numbers,
            is_ordered,
            queued_at: peers.now,
            queued_after: self.ticket,
            until: match self.excused_until <= peers.now {
                true => peers.now + peers.timing.delivery(),
                false => peers.now,
            },
        });
        bytes
    }

    /// Drops the batches up to that number, and returns the memory that this frees.
    pub fn drop_up_to(&mut self, number: u64) -> usize {
        let mut freed = 0;
        while let Some(batch) = self.batches.pop_front_if(|it| it.number <= number) {
            if self.sent > 0 {
                self.sent -= 1;
                self.sent_bytes -= batch.messages.len();
            }
            self.given_up = self.given_up.saturating_sub(1);
            freed += footprint(&batch.numbers, Arc::into_inner(batch.messages).as_ref());
        }
        freed
    }

    /// Replaces the batches that no publisher waits for by one without messages, which has the receiver close its
    /// subscribers. Returns the memory that this frees.
    pub fn give_up(&mut self) -> usize {
        let last = (self.given_up.checked_sub(1)).and_then(|it| self.batches.get(it));
        let Some(last) = last.filter(|it| !it.messages.is_empty()) else {
            return 0;
        };
        let gap = Batch {
            messages: Arc::default(),
            numbers: vec![self.confirmed_below()],
            ..*last
        };
        let freed = self.drop_up_to(gap.number) - footprint(&gap.numbers, None);
        self.batches.push_front(gap);
        (self.sent, self.sent_bytes, self.given_up) = (0, 0, 1);
        freed
    }

    /// Takes in a confirmation, and returns the memory that this frees.
    pub fn confirm(
        &mut self,
        (number, lacks_batch): (u64, bool),
        (clock, map_version): (Time, u64),
        via: Option<Addr>,
        peers: &Peers,
    ) -> usize {
        self.heard_clock = self.heard_clock.max(Some(clock));
        self.map_version = self.map_version.max(map_version);
        let is_more = number > self.confirmed;
        let resends = lacks_batch && std::mem::take(&mut self.may_resend);
        if is_more || resends || self.sent == 0 {
            let until = peers.now + peers.timing.delivery_pause();
            let kept = self.detour.filter(|it| Some(it.0) == via);
            self.detour = kept.or(via.map(|it| (it, until)));
        }
        if is_more {
            (self.confirmed, self.excused_until) = (number, Time(0));
            self.retry = Retry::at(peers.now + peers.timing.resend());
        }
        let freed = self.drop_up_to(number);
        if resends && !Mutant::BatchesAreSentOnce.is_on() {
            Mark::BatchSentAgain.hit();
            (self.sent, self.sent_bytes) = (0, 0);
        }
        freed
    }

    pub fn note_tickets(&mut self, ticket: u64, doubt: u64) {
        (self.ticket, self.doubt) = (self.ticket.max(ticket), self.doubt.max(doubt));
    }

    pub fn note_witness(&mut self, by: Party, number: u64) {
        let witnesses = &mut self.testimony.witnesses;
        let known = witnesses.extract_if(.., |it| it.1 == by).next();
        witnesses.push((known.map_or(number, |it| it.0.max(number)), by));
        witnesses.sort_by_key(|it| std::cmp::Reverse(it.0));
        witnesses.truncate(WITNESSES);
    }

    /// Sends what is due. `is_hasty` says that a direct publisher is waiting. Also returns the memory that it has freed.
    pub fn poll(
        &mut self,
        is_hasty: bool,
        members: &Members,
        peers: &mut Peers,
    ) -> (Progress, usize) {
        let now = peers.now;
        self.read_clock(now);
        let mut wake = self.send_due(peers);
        wake = wake.min(self.question_at());
        if let Some(first) = self.batches.front()
            && let Some(last) = self.batches.back()
        {
            let unwitnessed = self.batches.get(self.witnessed());
            let mut due = unwitnessed.map_or(Time::NEVER, |it| it.until);
            if is_hasty && unwitnessed.is_some() {
                due = due.min(first.queued_at + peers.timing.direct_delivery());
            }
            let wanted = (due <= now).then_some(last.number);
            wake = wake.min(if wanted.is_some() { Time::NEVER } else { due });
            let pair = (self.to, self.confirmed);
            wake = wake.min(self.testimony.poll(wanted, pair, members, peers));
        }
        let (witnessed, mut freed) = (self.witnessed(), 0);
        while self.given_up < witnessed {
            let until = self.batches[self.given_up].until;
            if now < until {
                wake = wake.min(until);
                break;
            }
            self.given_up += 1;
            if self.excused_until <= now {
                self.excused_until = now + peers.timing.delivery_pause();
            }
        }
        let progress = Progress {
            safe_below: self.first_message(witnessed),
            delivered_below: self.first_message(self.given_up),
            wake,
        };
        if !peers.is_reliable() && self.given_up > 0 {
            freed = self.drop_up_to(self.batches[self.given_up - 1].number);
        }
        (progress, freed)
    }

    fn question_at(&self) -> Time {
        self.retry.due() + TIME_A_BYTE * self.sent_bytes as u32
    }

    /// How many of the batches enough witnesses know of.
    fn witnessed(&self) -> usize {
        (self.batches).partition_point(|it| it.number <= self.testimony.witnessed)
    }

    fn first_message(&self, position: usize) -> u64 {
        (self.batches.get(position)).map_or(u64::MAX, |it| it.numbers[0])
    }

    pub fn read_clock(&mut self, ours: Time) {
        if let Some(theirs) = self.heard_clock.take() {
            // A confirmation that was delayed says less than an earlier one.
            let theirs = self.clock.map_or(theirs, |it| it.at(ours).max(theirs));
            self.clock = Some(Reading { theirs, ours });
        }
    }

    /// Returns when the next batch waits for the receiver's clock no longer.
    fn send_due(&mut self, peers: &mut Peers) -> Time {
        let (now, mut wake) = (peers.now, Time::NEVER);
        self.detour.take_if(|it| it.1 <= now);
        let route = Route {
            addr: self.to.addr,
            via: self.detour.map(|it| it.0),
        };
        while let Some(batch) = self.batches.get(self.sent)
            && self.sent_bytes < WINDOW_BYTES
        {
            let knows_clock = self.clock.is_some_and(|it| it.is_fresh(now));
            if batch.is_ordered && !knows_clock && now < batch.until {
                wake = batch.until;
                if self.batches.back().is_some_and(|it| it.queued_at == now) {
                    let question = self.message(None, peers);
                    peers.send(route, question);
                }
                break;
            }
            let message = self.message(Some(batch), peers);
            peers.send(route, message);
            self.sent_bytes += batch.messages.len();
            (self.sent, self.vouched) = (self.sent + 1, self.ticket);
        }
        if self.vouched < self.doubt {
            self.vouched = self.ticket;
            let answer = self.message(None, peers);
            peers.send(route, answer);
        }
        if self.question_at() <= now && self.retry.fire(now, peers.backoff()) && peers.is_reliable()
        {
            self.may_resend = true;
            let question = self.message(None, peers);
            peers.relay(self.to, self.retry.tries(), question.clone());
            peers.out.send(self.to.addr, question);
        }
        wake
    }

    /// The next batch to be sent, or else the question of what the receiver has.
    fn message(&self, batch: Option<&Batch>, peers: &Peers) -> PubSubMessage {
        let previous = self.sent.checked_sub(1).map(|it| self.batches[it].number);
        let ordered = batch.filter(|it| it.is_ordered);
        // Without a lease this node may be dead, and a proxy may have answered in its place.
        let until = ordered.map(|it| match Mutant::AwaitsBeyondLease.is_on() {
            true => it.until,
            false => it.until.min(peers.lease_until + peers.timing.delivery()),
        });
        let by_its_clock = |until| self.clock.map_or(0, |it| it.at(until).0);
        PubSubMessage::Deliver {
            node: peers.myself.id,
            publisher: peers.myself.log,
            number: batch.map_or(0, |it| it.number),
            messages: batch.map_or_else(Bytes::new, |it| (*it.messages).clone()),
            numbers: batch.map_or_else(Vec::new, |it| it.numbers.clone()),
            wants_confirmation: true,
            awaited_until: until.map(|it| (self.to.log, by_its_clock(it))),
            dead: match ordered.is_some() && self.map_version < peers.map.version {
                true => peers.map.members.values().map(last_dead).collect(),
                false => Vec::new(),
            },
            after: (peers.is_reliable()).then_some((self.to.log, previous.unwrap_or(0))),
            is_gap: batch.is_some_and(|it| it.messages.is_empty()),
            vouching: peers.is_reliable().then(|| Vouching {
                heard: self.ticket,
                confirmed: self.confirmed,
                awaits_from: (self.batches.get(self.given_up)).map_or(u64::MAX, |it| it.number),
                queued_after: batch.map_or(0, |it| it.queued_after),
            }),
        }
    }
}

impl Testimony {
    /// Sees to it that enough living nodes know of the batches that are `wanted` now, or were before and are
    /// not `confirmed`. Returns when to be called again.
    fn poll(
        &mut self,
        wanted: Option<u64>,
        (receiver, confirmed): (Party, u64),
        members: &Members,
        peers: &mut Peers,
    ) -> Time {
        let is_met = self.asked <= self.witnessed.max(confirmed);
        if let Some(number) = wanted.filter(|_| is_met) {
            (self.asked, self.retry) = (number, Retry::default());
        }
        if self.asked <= confirmed {
            return Time::NEVER;
        }
        self.witnesses.retain(|it| !members.has_lost(it.1));
        let needed = match peers.is_reliable() && !Mutant::NoWitnesses.is_on() {
            true => members.witnesses_needed(),
            false => 0,
        };
        let informed = self.witnesses.iter().filter(|it| it.0 >= self.asked);
        if informed.count() >= needed {
            Mark::WitnessesStoodIn.hit();
            let is_news = std::mem::replace(&mut self.witnessed, self.asked) < self.asked;
            return if is_news { peers.now } else { Time::NEVER };
        }
        if self.retry.fire(peers.now, peers.backoff()) {
            let mut asked = Vec::from_iter(self.witnesses.iter().map(|it| it.1));
            if asked.len() < needed || self.retry.tries() > 1 {
                let thirds = peers.witnesses(receiver);
                let skipped = self.tried % thirds.len().max(1);
                let next = thirds.iter().cycle().skip(skipped).take(WITNESSES + 1);
                asked.extend(next.map(|it| party_of(it)));
                self.tried += WITNESSES + 1;
            }
            let debt = Debt {
                publisher: peers.me(),
                receiver,
                number: self.asked,
            };
            for witness in asked {
                peers.out.send(witness.addr, PubSubMessage::Witness(debt));
            }
        }
        self.retry.due()
    }
}
