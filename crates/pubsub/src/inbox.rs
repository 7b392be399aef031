//! The messages for this node's subscribers: which of them to take, and whether they are in order.

use super::arrears::{Arrears, Wait};
use super::counts::Counts;
use super::lobby::Lobby;
use super::order::Deliveries;
use super::peers::{Members, Peers};
use super::publication::{Publication, Stamp};
use super::roll_call::{RollCall, Rounds};
use super::subscriptions::{Addressing, Delivery, Missed, Subscriptions};
use bytes::Bytes;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::pubsub::Demand;
use scatterback_protocol::{LogId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What has been heard from so many dead incarnations is remembered.
const DEATHS_MAX: usize = 1024;
/// Of one of them. A further repeat counts as overtaken.
const RESENT_MAX: usize = 1 << 14;

#[derive(Default)]
pub struct Inbox {
    pub lobby: Lobby,
    /// Those that have left the lobby.
    messages: VecDeque<Publication>,
    bytes: usize,
    /// For the first of those, what is to become of each. That is judged when it arrives,
    /// since a wait here changes no order.
    verdicts: VecDeque<Verdict>,
    /// The message that was last taken, while it has patterns left to match.
    addressing: Option<Addressing>,
    /// Who has yet to get the message that was last taken.
    deliveries: VecDeque<Delivery>,
    delivered: Deliveries,
    /// The last message with an origin in each slot of channels, and when it came.
    last_written: BTreeMap<Slot, (Time, Stamp)>,
    heard: BTreeMap<LogId, Heard>,
    /// Those of them that are dead, in the order of the news.
    deaths: VecDeque<LogId>,
    /// Their connections must be closed before they are given another message.
    pub missed: Missed,
    catch_up: CatchUp,
    pub arrears: Arrears,
    rounds: Rounds,
    /// How many messages have ever left the lobby.
    appended: u64,
    /// The least that requests wait for, as [`Wait::Lobby`] and as [`Wait::Inbox`].
    awaited: [Option<u64>; 2],
}

/// From one incarnation.
#[derive(Default)]
struct Heard {
    /// The last batch, and the last origin.
    batch: u64,
    origin: u64,
    /// When this node learnt of its death, unless it never knew it alive.
    died_at: Option<Time>,
    /// Later origins, that its heirs have sent.
    resent: BTreeSet<u64>,
    counts: Counts,
}

#[derive(Clone, Copy)]
pub struct Verdict {
    pub is_overtaken: bool,
    pub is_repeat: bool,
}

/// The roll calls by which proxies learn that this node has given them all earlier messages (rule: feeds-overlap).
#[derive(Default)]
struct CatchUp {
    /// Each is a number of such roll calls.
    wanted: u64,
    begun: u64,
    done: u64,
    call: Option<RollCall>,
    next_at: Time,
    /// Once all have answered, the last ticket before that.
    ticket: Option<u64>,
    /// Once that has left the lobby, how many messages of the inbox come before.
    left: Option<usize>,
    has_progress: bool,
}

impl Inbox {
    /// For a message that is published on this node.
    pub fn push(&mut self, publication: Publication) {
        if let Some(publication) = self.lobby.enter(publication) {
            self.append(publication);
        }
    }

    fn append(&mut self, publication: Publication) {
        self.bytes += publication.footprint();
        self.messages.push_back(publication);
        self.appended += 1;
    }

    /// To be called when an offer has been taken or forgotten.
    pub fn admit(&mut self) {
        while let Some(messages) = self.lobby.leave() {
            messages.into_iter().for_each(|it| self.append(it));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.lobby.bytes
    }

    /// With no room for a message there is no time to match it either, so every subscriber to a
    /// pattern may have missed it.
    pub fn miss(&mut self, publication: &Publication) {
        let channel = Bytes::copy_from_slice(publication.channel());
        self.missed.names.insert((publication.scope(), channel));
        self.missed.has_all_patterns |= !publication.is_sharded();
        self.missed.has_all |= publication.is_for_everybody();
    }

    /// The number of the last batch that has been taken from this incarnation.
    pub fn last_batch(&mut self, publisher: LogId) -> &mut u64 {
        &mut self.heard.entry(publisher).or_default().batch
    }

    pub fn counts(&mut self, publisher: LogId) -> &mut Counts {
        &mut self.heard.entry(publisher).or_default().counts
    }

    pub fn note_death(&mut self, incarnation: LogId, now: Time) {
        let heard = self.heard.entry(incarnation).or_default();
        (heard.died_at, heard.counts) = (Some(now), Counts::default());
        self.arrears.call_again();
        self.lobby.forget(|sender, _| sender == incarnation);
        self.admit();
        self.deaths.push_back(incarnation);
        if self.deaths.len() > DEATHS_MAX
            && let Some(oldest) = self.deaths.pop_front()
        {
            self.heard.remove(&oldest);
        }
    }

    pub fn knows_dead(&self, incarnation: LogId) -> bool {
        (self.heard.get(&incarnation)).is_some_and(|it| it.died_at.is_some())
    }

    pub fn has_deliveries(&self) -> bool {
        !self.messages.is_empty() || self.addressing.is_some() || !self.deliveries.is_empty()
    }

    /// The next message for one of this node's subscribers, if it can be found within `work_left`.
    pub fn next_delivery(
        &mut self,
        (subscriptions, members): (&Subscriptions, &Members),
        work_left: &mut usize,
        now: Time,
    ) -> Option<Delivery> {
        while self.verdicts.len() < self.messages.len() {
            let verdict = self.judge(self.verdicts.len(), members, now);
            self.verdicts.push_back(verdict);
        }
        while self.deliveries.is_empty() && *work_left > 0 {
            let Some(addressing) = self.addressing.take().or_else(|| self.take_next()) else {
                break;
            };
            let (deliveries, missed) = (&mut self.deliveries, &mut self.missed);
            self.addressing = subscriptions.address(addressing, work_left, deliveries, missed);
        }
        let delivery = self.deliveries.pop_front_if(|_| *work_left > 0)?;
        *work_left = work_left.saturating_sub(delivery.work());
        Some(delivery)
    }

    /// All earlier messages have been delivered.
    fn take_next(&mut self) -> Option<Addressing> {
        loop {
            self.catch_up.note_turn_of_next();
            let publication = self.messages.pop_front()?;
            self.bytes -= publication.footprint();
            match self.verdicts.pop_front()? {
                it if it.is_repeat
                    && (publication.is_notice() || Mutant::RepeatsAreSilent.is_on()) => {}
                _ if publication.is_for_everybody() => self.missed.has_all = true,
                it => return Some(Addressing::new(publication, it)),
            }
        }
    }

    /// A message that an heir has sent again from a receipt is delivered if this node never had it, and no later
    /// write in its request's slot has been told of (rule: receipts-keep-messages). If the heir does not know that, any
    /// later write on its channel counts.
    fn judge(&mut self, position: usize, members: &Members, now: Time) -> Verdict {
        let publication = &self.messages[position];
        let (mut is_in_order, mut is_repeat) = (!publication.may_be_overtaken, false);
        if let Some((stamp, origin)) = publication.stamp.zip(publication.origin()) {
            let heard = self.heard.entry(origin.incarnation).or_default();
            let slot = Slot::of(publication.channel());
            let mut is_latest = true;
            if stamp.incarnation == origin.incarnation {
                heard.origin = origin.number;
            } else {
                is_repeat = (origin.number <= heard.origin
                    || heard.resent.contains(&origin.number))
                    && !Mutant::ResentMessagesRepeat.is_on();
                if !is_repeat {
                    Mark::MessageSentFromReceipt.hit();
                    (heard.resent)
                        .extend((heard.resent.len() < RESENT_MAX).then_some(origin.number));
                }
                let is_earlier = |&(at, last): &(Time, Stamp)| match last.incarnation {
                    same if same == origin.incarnation => last.number <= origin.number,
                    _ => Some(at) < heard.died_at,
                };
                is_latest = self.last_written.get(&slot).is_none_or(is_earlier);
                is_in_order &= members.is_dead(origin.node, origin.incarnation)
                    && (is_latest || publication.is_next())
                    && !publication.is_notice()
                    || Mutant::ResentMessagesComeLate.is_on();
            }
            if is_in_order && is_latest && !is_repeat {
                self.last_written.insert(slot, (now, origin));
            }
        }
        Verdict {
            is_overtaken: !(is_in_order && self.delivered.admit(publication, now)),
            is_repeat,
        }
    }

    /// Whether this node's subscribers have been given all that any node had published when `ticket` was first
    /// passed here.
    pub fn has_caught_up(&mut self, ticket: &mut u64) -> bool {
        if *ticket == 0 {
            *ticket = self.catch_up.begun + 1;
            self.catch_up.wanted = *ticket;
        }
        *ticket <= self.catch_up.done
    }

    /// Takes a wait for confirmed messages as far as it can go now.
    pub fn advance(&mut self, mut wait: Wait) -> Wait {
        loop {
            wait = match wait {
                Wait::Others(by) => match self.arrears.have_arrived(by) {
                    Some(true) => Wait::Lobby(self.lobby.ticket),
                    Some(false) => Wait::InVain,
                    None => return wait,
                },
                Wait::Lobby(ticket) if !self.lobby.holds(ticket) => Wait::Inbox(self.appended),
                Wait::Inbox(count) if self.has_given(count) && self.missed.is_empty() => Wait::Over,
                Wait::Lobby(mark) | Wait::Inbox(mark) => {
                    let least = &mut self.awaited[usize::from(matches!(wait, Wait::Inbox(_)))];
                    *least = Some(least.map_or(mark, |it| it.min(mark)));
                    return wait;
                }
                Wait::Over | Wait::InVain => return wait,
            }
        }
    }

    /// Whether the first so many messages have been given to all their subscribers.
    fn has_given(&self, count: u64) -> bool {
        let is_giving = self.addressing.is_some() || !self.deliveries.is_empty();
        count + self.messages.len() as u64 + u64::from(is_giving) <= self.appended
    }

    pub fn take_progress(&mut self) -> bool {
        let is_reached = self.awaited[0].is_some_and(|it| !self.lobby.holds(it))
            || self.awaited[1].is_some_and(|it| self.has_given(it));
        if is_reached {
            self.awaited = [None; 2];
        }
        is_reached
            | std::mem::take(&mut self.catch_up.has_progress)
            | std::mem::take(&mut self.arrears.has_progress)
    }

    pub fn roll_calls(&mut self) -> impl Iterator<Item = &mut RollCall> {
        (self.catch_up.call.as_mut().into_iter()).chain(self.arrears.roll_call())
    }

    /// Its subscribers are closed, and its next incarnation is another caller.
    pub fn begin_again(&mut self) {
        (self.catch_up.call, self.catch_up.ticket) = (None, None);
        self.arrears.call_again();
        self.lobby.forget(|_, _| true);
        self.admit();
    }

    pub fn poll(&mut self, members: &Members, peers: &mut Peers) -> Time {
        let before = self.messages.len();
        let mut wake = self.lobby.forget(|_, until| until <= peers.now);
        self.admit();
        if before < self.messages.len() {
            wake = peers.now;
        }
        wake = wake.min(self.arrears.poll(&mut self.rounds, members, peers));
        wake.min(self.call_the_roll(members, peers))
    }

    fn call_the_roll(&mut self, members: &Members, peers: &mut Peers) -> Time {
        let has_deliveries = self.has_deliveries();
        let it = &mut self.catch_up;
        if it.left.is_some() && !has_deliveries {
            it.note_turn_of_next();
        }
        if it.wanted <= it.done || it.left.is_some() {
            return Time::NEVER;
        } else if it.call.is_none() && peers.now < it.next_at {
            return it.next_at;
        }
        let call = it.call.get_or_insert_with(|| {
            (it.begun, it.next_at) = (it.begun + 1, peers.now + peers.timing.resend());
            RollCall::new(self.rounds.next(false), Demand::Messages, members, peers)
        });
        if let Some(wake) = call.poll(members, peers) {
            return wake;
        }
        if (self.lobby).holds(*it.ticket.get_or_insert(self.lobby.ticket)) {
            return Time::NEVER;
        }
        // It may have made witnesses of nodes that had answered already.
        it.left = (!call.has_casualty).then_some(self.messages.len());
        (it.call, it.ticket) = (None, None);
        peers.now
    }
}

impl CatchUp {
    fn note_turn_of_next(&mut self) {
        if self.left == Some(0) {
            (self.done, self.has_progress) = (self.begun, true);
        }
        self.left = self.left.and_then(|it| it.checked_sub(1));
    }
}
