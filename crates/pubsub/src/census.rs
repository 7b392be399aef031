//! Counting a channel's subscribers on all nodes, before a request runs that cannot be told their number afterwards:
//! a script acts on it, and a receipt keeps it (rule: counts-come-first).
//!
//! The channel's home is asked for its own and names the other nodes that have any, which are asked in turn. For a
//! list of names, all are asked.

use super::PubSub;
use super::directory::Directory;
use super::peers::{Members, Peers, party_of};
use super::publication::{Publication, channel_id};
use super::subscriptions::{Scope, Subscriptions};
use scatterback_keyspace::view::REQUEST_WORK_MAX;
use scatterback_protocol::pubsub::{Count, Name, Party, Poll, PubSubMessage};
use scatterback_protocol::{LogId, NodeId, Retry, Time};
use scatterback_resp::glob::Budget;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Older results are forgotten once they take more.
const RESULT_BYTES_MAX: usize = 4 << 20;
const OVERHEAD_BYTES: usize = 128;
/// That is some 15,000 names.
const LIST_BYTES_MAX: usize = 1 << 20;
const NAME_OVERHEAD_BYTES: usize = 48;

/// What all nodes have said.
#[derive(Clone, Default)]
pub struct Total {
    pub subscribers: u64,
    /// Those of a list, unless they are too many.
    pub names: Option<Arc<BTreeSet<Name>>>,
}

#[derive(Default)]
pub struct Census {
    /// Each serves the requests that had begun by that time.
    running: BTreeMap<(Poll, Time), Round>,
    rounds: u64,
    /// The newest total for each question.
    results: BTreeMap<Poll, (Time, Total)>,
    oldest_first: VecDeque<Poll>,
    result_bytes: usize,
    pub has_progress: bool,
}

#[derive(Default)]
struct Round {
    number: u64,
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

fn bytes_of(name: &Name) -> usize {
    name.0.len() + NAME_OVERHEAD_BYTES
}

fn footprint(poll: &Poll, total: &Total) -> usize {
    let names = total.names.iter().flat_map(|it| it.iter());
    poll.channel.len() + OVERHEAD_BYTES + names.map(bytes_of).sum::<usize>()
}

impl Census {
    /// The total as of some time after `began`. If that is not known yet, it is found out.
    pub fn total(&mut self, poll: Poll, began: Time) -> Option<Total> {
        if let Some((_, total)) = self.results.get(&poll).filter(|it| it.0 >= began) {
            return Some(total.clone());
        }
        let recent = (poll.clone(), began)..=(poll.clone(), Time::NEVER);
        if self.running.range(recent).next().is_none() {
            self.rounds += 1;
            let round = Round {
                number: self.rounds,
                names: poll.is_list.then(BTreeSet::new),
                ..Round::default()
            };
            self.running.insert((poll, began), round);
        }
        None
    }

    fn note_result(&mut self, poll: Poll, result: (Time, Total)) {
        self.has_progress = true;
        if self.results.get(&poll).is_some_and(|it| result.0 < it.0) {
            return;
        }
        self.result_bytes += footprint(&poll, &result.1);
        match self.results.insert(poll.clone(), result) {
            Some((_, earlier)) => self.result_bytes -= footprint(&poll, &earlier),
            None => self.oldest_first.push_back(poll),
        }
        while self.result_bytes > RESULT_BYTES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
            && let Some((_, total)) = self.results.remove(&oldest)
        {
            self.result_bytes -= footprint(&oldest, &total);
        }
    }
}

impl Round {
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

/// What the census needs of the rest of the bus.
pub struct Sources<'a> {
    pub subscriptions: &'a Subscriptions,
    pub directory: &'a mut Directory,
    pub members: &'a Members,
}

impl Census {
    /// Returns when to be called again.
    pub fn poll(&mut self, known: Sources, peers: &mut Peers) -> Time {
        let (now, members, mut wake) = (peers.now, known.members, Time::NEVER);
        let mut go_on = |(poll, _): &(Poll, Time), round: &mut Round| {
            let ends_at = round.ends_at.unwrap_or(now + peers.timing.announcing());
            let is_new = round.ends_at.replace(ends_at).is_none();
            if is_new && poll.is_list {
                round.add_names(list_here(known.subscriptions, poll));
                round.include(None, members, peers);
            } else if is_new {
                known.directory.is_in_use = true;
                round.count = count_here(known.subscriptions, poll);
                let told =
                    known
                        .directory
                        .told_of((&poll.channel, poll.is_sharded), peers.now, &mut 0);
                round.include(told, members, peers);
                let channel = channel_id(&poll.channel);
                let others = match peers
                    .home(channel.slot)
                    .filter(|it| it.log != peers.myself.log)
                {
                    Some(home) => {
                        round.home = Some((party_of(home), now + peers.timing.audience()));
                        Some(vec![home.id])
                    }
                    None => known.directory.audience(channel, peers),
                };
                round.include(others, members, peers);
            }
            if (round.home)
                .take_if(|it| now >= it.1 || members.has_lost(it.0))
                .is_some()
            {
                round.include(None, members, peers);
            }
            let is_silent = |it: &&(Party, bool)| !it.1 && !members.has_lost(it.0);
            let silent = Vec::from_iter(round.asked.values().filter(is_silent).map(|it| it.0));
            // As for the reply to a plain `PUBLISH`, a node that has long been silent counts for nothing.
            if silent.is_empty() || now >= ends_at {
                return false;
            }
            if round.retry.fire(now, peers.backoff()) {
                for party in silent {
                    let (asker, number, poll) = (peers.myself.log, round.number, poll.clone());
                    let question = PubSubMessage::Count {
                        asker,
                        number,
                        poll,
                    };
                    peers.insist(party, round.retry, question);
                }
            }
            let home_at = round.home.map_or(Time::NEVER, |it| it.1);
            wake = wake.min(round.retry.due()).min(home_at).min(ends_at);
            true
        };
        let ended = Vec::from_iter(self.running.extract_if(.., |key, it| !go_on(key, it)));
        for ((poll, began), round) in ended {
            let (subscribers, names) = (round.count.total(), round.names.map(Arc::new));
            self.note_result(poll, (began, Total { subscribers, names }));
        }
        wake
    }

    pub fn hear(
        &mut self,
        (number, by): (u64, LogId),
        (count, names, others): (Count, Option<Vec<Name>>, Option<Vec<NodeId>>),
        members: &Members,
        peers: &Peers,
    ) {
        let Some(round) = self.running.values_mut().find(|it| it.number == number) else {
            return;
        };
        if let Some((_, has_answered @ false)) = round.asked.get_mut(&by) {
            *has_answered = true;
            round.count.add(count);
            round.add_names(names);
            if round.home.take_if(|it| it.0.log == by).is_some() {
                round.include(others, members, peers);
            }
        }
    }
}

/// This node's answer to another's question.
pub fn answer(
    bus: &PubSub,
    (asker, number): (LogId, u64),
    poll: &Poll,
    peers: &Peers,
) -> PubSubMessage {
    PubSubMessage::Counted {
        asker,
        number,
        by: peers.myself.log,
        count: count_here(&bus.subscriptions, poll),
        others: bus.directory.audience(channel_id(&poll.channel), peers),
        names: list_here(&bus.subscriptions, poll),
    }
}

/// None if they are too many, or take too long to match.
fn list_here(subscriptions: &Subscriptions, poll: &Poll) -> Option<Vec<Name>> {
    let scope = match (poll.has_patterns, poll.is_sharded) {
        _ if !poll.is_list => return None,
        (true, _) => Scope::Pattern,
        (_, true) => Scope::Shard,
        _ => Scope::Channel,
    };
    let (mut budget, mut names, mut bytes) = (Budget::new(REQUEST_WORK_MAX), Vec::new(), 0);
    for name in subscriptions.names_in_use(scope) {
        if poll.has_patterns || budget.matches(&poll.channel, name)? {
            bytes += bytes_of(names.push_mut(Name(name.clone())));
        }
        if bytes > LIST_BYTES_MAX {
            return None;
        }
    }
    Some(names)
}

fn sample(poll: &Poll) -> Publication {
    Publication::new(&poll.channel, &[], poll.is_sharded)
}

/// It leaves out the patterns that there is no time to match.
fn count_here(subscriptions: &Subscriptions, poll: &Poll) -> Count {
    let (sample, mut count) = (sample(poll), Count::default());
    match poll.has_patterns {
        _ if poll.is_list => {}
        true => _ = subscriptions.count_some(&sample, &mut None, &mut count),
        false => _ = subscriptions.count(sample.scope(), &poll.channel, &mut count),
    }
    count
}
