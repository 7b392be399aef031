//! Counting a channel's subscribers on all nodes, before a request runs that cannot be told their number afterwards:
//! a script acts on it, and a receipt keeps it (rule: counts-come-first).
//!
//! The channel's home is asked for its own and names the other nodes that have any, which are asked in turn. For a
//! list of names, all are asked. A request has only some of these *rounds* under way at a time, and a node does only
//! so much asking and answering in a turn.

use super::directory::Directory;
use super::peers::{Members, Peers, Route, party_of};
use super::publication::{Publication, channel_id};
use super::subscriptions::{Scope, Subscriptions};
use super::totals::{Total, Totals, bytes_of};
use scatterback_keyspace::view::{LOOKUP_WORK, REQUEST_WORK_MAX, STEP_WORK};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::pubsub::{Count, Name, Party, Poll, PubSubMessage};
use scatterback_protocol::{LogId, NodeId, Retry, Time};
use scatterback_resp::glob::Budget;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// For all requests that wait. Further ones are refused.
const WAITING_BYTES_MAX: usize = 128 << 20;
/// That is some 15,000 names.
const LIST_BYTES_MAX: usize = 1 << 20;
/// For one request. A list counts as all of them.
const ROUNDS_MAX: usize = 256;
/// Further ones are dropped, and asked again.
const QUESTIONS_MAX: usize = 8192;
/// For asking, and as much again for answering.
const TURN_WORK: usize = 1 << 20;
const MESSAGE_WORK: usize = 2 * LOOKUP_WORK;

#[derive(Default)]
pub struct Census {
    inquiries: BTreeMap<ClientId, Inquiry>,
    waiting_bytes: usize,
    rounds: BTreeMap<u64, Round>,
    last_round: u64,
    /// When each round is to be looked at.
    due: BTreeSet<(Time, u64)>,
    /// The clients whose inquiries have ended.
    ended: BTreeSet<ClientId>,
    /// Those of other nodes, and the names of the same.
    questions: VecDeque<(Route, (LogId, u64), Poll)>,
    queued: BTreeSet<(LogId, u64)>,
}

/// All that one request waits for.
struct Inquiry {
    /// The request's number on its connection.
    request: u64,
    totals: Totals,
    unasked: BTreeSet<Poll>,
    rounds: BTreeSet<u64>,
    bytes: usize,
}

struct Round {
    client: ClientId,
    poll: Poll,
    due: Time,
    /// None until the first questions have been sent.
    ends_at: Option<Time>,
    /// The home, until it has named the others or has been given up.
    home: Option<(Party, Time)>,
    /// Each node that is asked, and whether it has answered.
    asked: BTreeMap<LogId, (Party, bool)>,
    retry: Retry,
    count: Count,
    names: Option<BTreeSet<Name>>,
    name_bytes: usize,
}

/// What the census needs of the rest of the bus.
pub struct Sources<'a> {
    pub subscriptions: &'a Subscriptions,
    pub directory: &'a mut Directory,
    pub members: &'a Members,
}

impl Census {
    /// Takes the totals until it has found what they lack. False if there is no room.
    pub fn begin(&mut self, client: ClientId, request: u64, totals: &mut Totals) -> bool {
        if (self.inquiries.get(&client)).is_some_and(|it| it.request == request) {
            return true;
        }
        self.end(client);
        let bytes = totals.bytes();
        if self.waiting_bytes + bytes > WAITING_BYTES_MAX {
            return false;
        }
        self.waiting_bytes += bytes;
        let inquiry = Inquiry {
            request,
            unasked: totals.take_lacking().unwrap_or_default().polls,
            totals: std::mem::take(totals),
            rounds: BTreeSet::new(),
            bytes,
        };
        self.inquiries.insert(client, inquiry);
        self.begin_rounds(client, Time::default());
        true
    }

    /// Returns the request's number and its totals so far.
    pub fn end(&mut self, client: ClientId) -> Option<(u64, Totals)> {
        let inquiry = self.inquiries.remove(&client)?;
        self.waiting_bytes -= inquiry.bytes;
        self.ended.remove(&client);
        for number in inquiry.rounds {
            let round = self.rounds.remove(&number).expect("it is under way");
            self.due.remove(&(round.due, number));
        }
        Some((inquiry.request, inquiry.totals))
    }

    pub fn next_ended(&mut self) -> Option<(ClientId, u64, Totals)> {
        let client = *self.ended.first()?;
        self.end(client).map(|it| (client, it.0, it.1))
    }

    fn begin_rounds(&mut self, client: ClientId, due: Time) {
        let inquiry = self.inquiries.get_mut(&client).expect("it has begun");
        while let Some(next) = inquiry.unasked.first() {
            let is_full = inquiry.rounds.first().is_some_and(|first| {
                next.is_list
                    || self.rounds[first].poll.is_list
                    || inquiry.rounds.len() >= ROUNDS_MAX
            });
            if is_full {
                return;
            }
            let poll = inquiry.unasked.pop_first().expect("it is the next");
            self.last_round += 1;
            inquiry.rounds.insert(self.last_round);
            self.due.insert((due, self.last_round));
            (self.rounds).insert(self.last_round, Round::new(client, poll, due));
        }
        if inquiry.rounds.is_empty() {
            self.ended.insert(client);
        }
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, mut known: Sources, peers: &mut Peers) -> Time {
        self.answer(&known, peers);
        let mut work = 0;
        while work < TURN_WORK
            && let Some(&(due, number)) = self.due.first().filter(|it| it.0 <= peers.now)
        {
            self.due.remove(&(due, number));
            let round = self.rounds.get_mut(&number).expect("it is due");
            match round.go_on(number, &mut known, peers, &mut work) {
                Some(due) => {
                    round.due = due;
                    self.due.insert((due, number));
                }
                None => self.end_round(number, peers.now),
            }
        }
        match self.questions.is_empty() && self.ended.is_empty() {
            true => (self.due.first()).map_or(Time::NEVER, |it| it.0.max(peers.now)),
            false => peers.now,
        }
    }

    fn end_round(&mut self, number: u64, now: Time) {
        let round = self.rounds.remove(&number).expect("it is under way");
        let inquiry = self.inquiries.get_mut(&round.client).expect("it has begun");
        let (subscribers, names) = (round.count.total(), round.names.map(Arc::new));
        let bytes = (inquiry.totals).learn(round.poll, Total { subscribers, names });
        inquiry.bytes += bytes;
        self.waiting_bytes += bytes;
        inquiry.rounds.remove(&number);
        self.begin_rounds(round.client, now);
    }

    /// A round may have been waiting for a node that has died.
    pub fn hurry(&mut self, now: Time) {
        let rounds = self.rounds.iter_mut();
        self.due = BTreeSet::from_iter(rounds.map(|(&number, round)| {
            round.due = round.due.min(now);
            (round.due, number)
        }));
    }

    pub fn hear(
        &mut self,
        (number, by): (u64, LogId),
        (count, names, others): (Count, Option<Vec<Name>>, Option<Vec<NodeId>>),
        members: &Members,
        peers: &Peers,
    ) {
        let Some(round) = self.rounds.get_mut(&number) else {
            return;
        };
        if let Some((_, has_answered @ false)) = round.asked.get_mut(&by) {
            *has_answered = true;
            round.count.add(count);
            round.add_names(names);
            if round.home.take_if(|it| it.0.log == by).is_some() {
                round.include(others, members, peers);
            }
            self.due.remove(&(round.due, number));
            round.due = round.due.min(peers.now);
            self.due.insert((round.due, number));
        }
    }

    pub fn note_question(&mut self, route: Route, name: (LogId, u64), poll: Poll) {
        if self.questions.len() < QUESTIONS_MAX && self.queued.insert(name) {
            self.questions.push_back((route, name, poll));
        }
    }

    fn answer(&mut self, known: &Sources, peers: &mut Peers) {
        let mut work = 0;
        while work < TURN_WORK
            && let Some((route, (asker, number), poll)) = self.questions.pop_front()
        {
            self.queued.remove(&(asker, number));
            work += MESSAGE_WORK;
            let answer = PubSubMessage::Counted {
                asker,
                number,
                by: peers.myself.log,
                count: count_here(known.subscriptions, &poll, &mut work),
                others: (known.directory).audience(channel_id(&poll.channel), peers),
                names: list_here(known.subscriptions, &poll, &mut work),
            };
            peers.send(route, answer);
        }
    }
}

impl Round {
    fn new(client: ClientId, poll: Poll, due: Time) -> Round {
        Round {
            client,
            names: poll.is_list.then(BTreeSet::new),
            poll,
            due,
            ends_at: None,
            home: None,
            asked: BTreeMap::new(),
            retry: Retry::default(),
            count: Count::default(),
            name_bytes: 0,
        }
    }

    /// Returns when it is due again, unless it has ended.
    fn go_on(
        &mut self,
        number: u64,
        known: &mut Sources,
        peers: &mut Peers,
        work: &mut usize,
    ) -> Option<Time> {
        let (now, members) = (peers.now, known.members);
        if self.ends_at.is_none() {
            self.look_here(known, peers, work);
        }
        let ends_at = *self.ends_at.get_or_insert(now + peers.timing.announcing());
        if (self.home)
            .take_if(|it| now >= it.1 || members.has_lost(it.0))
            .is_some()
        {
            self.include(None, members, peers);
        }
        *work += LOOKUP_WORK + self.asked.len() * STEP_WORK;
        let is_silent = |it: &&(Party, bool)| !it.1 && !members.has_lost(it.0);
        let silent = Vec::from_iter(self.asked.values().filter(is_silent).map(|it| it.0));
        // As for the reply to a plain `PUBLISH`, a node that has long been silent counts for nothing.
        if silent.is_empty() || now >= ends_at {
            return None;
        }
        if self.retry.fire(now, peers.backoff()) {
            for party in silent {
                *work += MESSAGE_WORK + self.poll.channel.len();
                let question = PubSubMessage::Count {
                    asker: peers.myself.log,
                    number,
                    poll: self.poll.clone(),
                };
                peers.insist(party, self.retry, question);
            }
        }
        let home_at = self.home.map_or(Time::NEVER, |it| it.1);
        Some(self.retry.due().min(home_at).min(ends_at))
    }

    /// Takes this node's own answer, and finds whom to ask first.
    fn look_here(&mut self, known: &mut Sources, peers: &Peers, work: &mut usize) {
        let members = known.members;
        if self.poll.is_list {
            self.add_names(list_here(known.subscriptions, &self.poll, work));
            return self.include(None, members, peers);
        }
        known.directory.is_in_use = true;
        self.count = count_here(known.subscriptions, &self.poll, work);
        let told = known.directory.told_of(&sample(&self.poll), peers, work);
        self.include(told, members, peers);
        let channel = channel_id(&self.poll.channel);
        let others = match (peers.home(channel.slot)).filter(|it| it.log != peers.myself.log) {
            Some(home) => {
                self.home = Some((party_of(home), peers.now + peers.timing.audience()));
                Some(vec![home.id])
            }
            None => known.directory.audience(channel, peers),
        };
        self.include(others, members, peers);
    }

    fn add_names(&mut self, more: Option<Vec<Name>>) {
        self.names = self.names.take().zip(more).and_then(|(mut all, more)| {
            for name in more {
                let bytes = bytes_of(&name);
                self.name_bytes += bytes * usize::from(all.insert(name));
            }
            (self.name_bytes <= LIST_BYTES_MAX).then_some(all)
        });
    }

    /// Adds these nodes, or all if they are not known.
    fn include(&mut self, nodes: Option<Vec<NodeId>>, members: &Members, peers: &Peers) {
        let parties = match nodes {
            Some(nodes) => Vec::from_iter(nodes.into_iter().filter_map(|it| members.get(it))),
            None => members.all().collect(),
        };
        for party in parties.into_iter().filter(|it| it.node != peers.myself.id) {
            self.asked.entry(party.log).or_insert_with(|| {
                self.retry = Retry::default();
                (party, false)
            });
        }
    }
}

/// None if they are too many, or take too long to match.
fn list_here(subscriptions: &Subscriptions, poll: &Poll, work: &mut usize) -> Option<Vec<Name>> {
    let scope = match (poll.has_patterns, poll.is_sharded) {
        _ if !poll.is_list => return None,
        (true, _) => Scope::Pattern,
        (_, true) => Scope::Shard,
        _ => Scope::Channel,
    };
    let (mut budget, mut names, mut bytes) = (Budget::new(REQUEST_WORK_MAX), Vec::new(), 0);
    let is_whole = subscriptions.names_in_use(scope).try_for_each(|name| {
        *work += STEP_WORK;
        if poll.has_patterns || budget.matches(&poll.channel, name)? {
            bytes += bytes_of(names.push_mut(Name(name.clone())));
        }
        (bytes <= LIST_BYTES_MAX).then_some(())
    });
    *work += budget.spent();
    is_whole.map(|()| names)
}

fn sample(poll: &Poll) -> Publication {
    Publication::new(&poll.channel, &[], poll.is_sharded)
}

/// It leaves out the patterns that there is no time to match.
fn count_here(subscriptions: &Subscriptions, poll: &Poll, work: &mut usize) -> Count {
    let (sample, mut count) = (sample(poll), Count::default());
    match poll.has_patterns {
        _ if poll.is_list => {}
        true => *work += subscriptions.count_some(&sample, &mut None, &mut count).1,
        false => _ = subscriptions.count(sample.scope(), &poll.channel, &mut count),
    }
    *work += count.shared.len() * STEP_WORK;
    count
}
