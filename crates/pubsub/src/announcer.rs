//! Tells the cluster what this node's clients are subscribed to (rule: homes-call-the-roll).
//!
//! A topic is *known* once a channel's settled home has confirmed it, or else every living node. Each must also
//! have been introduced to this incarnation, which its map may lack.
//!
//! An announcement lapses unless it is renewed, and is never taken back. So it does not matter in
//! which order announcements arrive, or how often.

use super::directory::Directory;
use super::peers::{Members, Peers, party_of};
use super::subscriptions::{Missed, Scope};
use bytes::Bytes;
use scatterback_probes::Mutant;
use scatterback_protocol::pubsub::{Party, PubSubMessage, Topic};
use scatterback_protocol::{LogId, Retry, Time};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

const TOPICS_MAX: usize = 400_000;
/// Each pattern is kept by every node, and matched against every message.
const PATTERNS_MAX: usize = 4096;
/// What matching a message costs grows with the patterns' length, and delays all later messages.
const PATTERN_BYTES_MAX: usize = 512 << 10;
/// One turn announces so many topics, where each counts once for each receiver.
const ROUND_SIZE_MAX: usize = 2048;
/// One turn compares so many with a new map.
const REVIEWED_MAX: usize = 8192;
/// A home that is still unsettled or silent after so many tries is not waited for, and all nodes are told.
const TRIES_AT_HOME: u32 = 5;

#[derive(Default)]
pub struct Announcer {
    topics: BTreeMap<Topic, State>,
    patterns: usize,
    pattern_bytes: usize,
    /// The topics that are to be announced next, each with `is_due` set.
    due: VecDeque<Topic>,
    /// Has every topic once.
    renewals: BTreeSet<(Time, Topic)>,
    /// New topics that are not in `renewals` yet.
    fresh: Vec<Topic>,
    /// All that is announced in one turn is a round. These have not been confirmed, by their round
    /// and receiver.
    unconfirmed: BTreeMap<(u64, LogId), Announcement>,
    /// None of those is to be repeated before this.
    repeat_at: Time,
    round: u64,
    /// The round without topics that went to all nodes.
    introduction: Option<u64>,
    /// All have confirmed that, and no dead node can have a lease without having heard it.
    is_introduced: bool,
    /// As of the last poll, no dead node has a lease.
    is_fenced: bool,
    /// The map's version and this node's incarnation, when the last review began.
    checked: Option<(u64, LogId)>,
    /// The nodes that were up then.
    members: BTreeSet<LogId>,
    /// The topic that it has come to, and whether a node has joined.
    review: Option<(Bound<Topic>, bool)>,
    has_progress: bool,
    /// Topics whose subscribers have waited in vain for them to be known, and so may be missing messages.
    doubted: BTreeSet<Topic>,
}

/// How far the cluster knows of a topic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Known {
    NotYet,
    /// A node that has just been declared dead may still confirm messages without it.
    ToTheLiving,
    ToAll,
}

#[derive(Default)]
struct State {
    /// The names with subscribers that it stands for.
    names: Vec<(Scope, Bytes)>,
    /// Somebody has been about to subscribe since the last renewal.
    is_wanted: bool,
    is_due: bool,
    renew_at: Time,
    /// Its last announcement, and how many have yet to confirm that.
    round: u64,
    awaited: usize,
    home: Option<LogId>,
    /// It has been confirmed by all who must know, at some time and since its last renewal.
    is_known: bool,
    is_renewed: bool,
    /// It became known by telling all nodes, while a dead one could still have a lease.
    awaits_fence: bool,
    /// It goes to all nodes.
    is_widened: bool,
    /// It always does, since it is a pattern or a channel of keyspace notifications.
    is_wide: bool,
}

struct Announcement {
    to: Party,
    topics: Vec<Topic>,
    retry: Retry,
    /// The receiver may lack a topic that subscribers already rely on.
    is_owed: bool,
}

impl Announcer {
    /// None if there are too many.
    pub fn announce(&mut self, topic: Topic, is_for_events: bool) -> Option<Known> {
        let (is_pattern, bytes) = match &topic {
            Topic::Pattern(pattern) => (true, pattern.len()),
            Topic::Channel(_) => (false, 0),
        };
        let is_full = self.topics.len() >= TOPICS_MAX
            || is_pattern && self.patterns >= PATTERNS_MAX
            || self.pattern_bytes + bytes > PATTERN_BYTES_MAX;
        let has_met_all = self.has_met_all();
        let state = match self.topics.entry(topic) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if is_full => return None,
            Entry::Vacant(new) => {
                self.patterns += usize::from(is_pattern);
                self.pattern_bytes += bytes;
                self.fresh.push(new.key().clone());
                new.insert(State::default())
            }
        };
        (state.is_wanted, state.is_wide) = (true, is_pattern || is_for_events);
        state.awaits_fence &= !self.is_fenced;
        Some(match state.is_known && has_met_all {
            false => Known::NotYet,
            true if state.awaits_fence || !self.is_introduced => Known::ToTheLiving,
            true => Known::ToAll,
        })
    }

    /// Keeps an announced topic renewed until its names are released.
    pub fn retain(&mut self, topic: &Topic, new_name: Option<(Scope, Bytes)>) {
        if let Some(state) = self.topics.get_mut(topic) {
            state.names.reserve_exact(new_name.iter().len());
            state.names.extend(new_name);
            state.is_wanted = false;
        }
    }

    pub fn release(&mut self, topic: &Topic, scope: Scope, name: &[u8]) {
        if let Some(state) = self.topics.get_mut(topic) {
            state.names.retain(|it| it.0 != scope || it.1 != name);
            // Others are kept until their renewal, since a new announcement would take a round trip.
            let is_idle = state.names.is_empty() && !state.is_wanted && !state.is_due;
            if scope == Scope::Shard
                && is_idle
                && self.renewals.remove(&(state.renew_at, topic.clone()))
            {
                self.topics.remove(topic);
                self.doubted.remove(topic);
            }
        }
    }

    pub fn has(&self, topic: &Topic) -> bool {
        self.topics.contains_key(topic)
    }

    /// For a topic that gets a subscriber although it is not known. That is closed when it is.
    pub fn doubt(&mut self, topic: Topic) {
        self.doubted.insert(topic);
    }

    /// What others have heard from the last incarnation counts no more.
    pub fn begin_again(&mut self) {
        (self.introduction, self.is_introduced) = (None, false);
        self.unconfirmed.clear();
        for (topic, state) in &mut self.topics {
            (state.is_known, state.is_renewed) = (false, false);
            state.make_due(topic, &mut self.due);
        }
    }

    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    /// Whether this node has all the topics that the map gives it, and that subscribers rely on.
    pub fn has_told(&mut self, node: LogId, peers: &Peers) -> bool {
        self.follow_map(peers);
        let mut to_it = self.unconfirmed.values().filter(|it| it.to.log == node);
        self.topics.is_empty()
            || self.review.is_none() && self.due.is_empty() && to_it.all(|it| !it.is_owed)
    }

    pub fn confirm(
        &mut self,
        key: (u64, LogId),
        is_settled: bool,
        peers: &Peers,
        missed: &mut Missed,
    ) {
        let Entry::Occupied(mut entry) = self.unconfirmed.entry(key) else {
            return;
        };
        let announcement = entry.get_mut();
        let rests_on_it = |topic| {
            let state = self.topics.get(topic);
            state.is_some_and(|it| !it.is_widened && !it.is_renewed)
        };
        let tries = announcement.retry.tries();
        if !is_settled && tries < TRIES_AT_HOME && announcement.topics.iter().any(rests_on_it) {
            // Its roll call has begun, and usually takes one round trip.
            announcement.is_owed = false;
            (announcement.retry).hurry(peers.now + peers.timing.resend() * tries / 4);
            self.repeat_at = self.repeat_at.min(announcement.retry.due());
        } else {
            let topics = entry.remove().topics;
            self.conclude(key.0, topics, is_settled, missed);
        }
    }

    pub fn poll(
        &mut self,
        (members, own_directory): (&Members, &mut Directory),
        peers: &mut Peers,
        missed: &mut Missed,
    ) -> Time {
        if self.topics.is_empty() {
            return Time::NEVER;
        }
        let is_fenced = members.fenced_at() <= peers.now;
        self.has_progress |= std::mem::replace(&mut self.is_fenced, is_fenced) != is_fenced;
        self.follow_map(peers);
        self.review(peers);
        self.renew(peers);
        if self.introduction.is_none() {
            self.introduce(members, peers);
        }
        if !self.due.is_empty() {
            self.begin_round(members, peers, missed);
        }
        if std::mem::take(&mut own_directory.has_settled) {
            let all = self.unconfirmed.values_mut();
            (all.filter(|it| it.to == peers.me())).for_each(|it| it.retry.hurry(peers.now));
            self.repeat_at = peers.now;
        }
        if self.repeat_at <= peers.now {
            self.send_unconfirmed((members, own_directory), peers, missed);
        }
        self.is_introduced |= is_fenced && self.has_met_all();
        let renew_at = self.renewals.first().map_or(Time::NEVER, |it| it.0);
        match is_fenced {
            _ if !self.due.is_empty() || self.review.is_some() => peers.now,
            true => renew_at.min(self.repeat_at),
            false => renew_at.min(self.repeat_at).min(members.fenced_at()),
        }
    }

    fn has_met_all(&self) -> bool {
        self.introduction.is_some_and(|round| {
            let waiting = (round, LogId(0))..(round + 1, LogId(0));
            self.unconfirmed.range(waiting).next().is_none()
        })
    }

    fn introduce(&mut self, members: &Members, peers: &Peers) {
        self.round += 1;
        (self.introduction, self.repeat_at) = (Some(self.round), peers.now);
        for to in members.all().filter(|_| !Mutant::NoIntroduction.is_on()) {
            (self.unconfirmed).insert((self.round, to.log), Announcement::to(to));
        }
    }

    fn follow_map(&mut self, peers: &Peers) {
        let version = (peers.map.version, peers.myself.log);
        let before = self.checked.replace(version);
        if before == Some(version) {
            return;
        }
        // A confirmation that was meant for an earlier incarnation must match no round.
        self.round = self.round.max(peers.myself.log.0 << 40);
        let members: BTreeSet<LogId> = peers.map.up().map(|member| member.log).collect();
        let has_newcomer = !members.is_subset(&self.members);
        let had_newcomer = self.review.as_ref().is_some_and(|it| it.1);
        self.review = Some((Bound::Unbounded, has_newcomer || had_newcomer));
        (self.members, self.repeat_at) = (members, peers.now);
    }

    /// Announces again the channels that have a new home, and to a node that has joined all that goes to all.
    fn review(&mut self, peers: &Peers) {
        let Some((start, has_newcomer)) = self.review.take() else {
            return;
        };
        let mut topics = self.topics.range_mut((start, Bound::Unbounded));
        for (topic, state) in topics.by_ref().take(REVIEWED_MAX) {
            let has_new_home = home_of(topic, peers).map(|it| it.log) != state.home;
            if has_new_home || has_newcomer && state.is_widened {
                state.make_due(topic, &mut self.due);
            }
        }
        self.review = (topics.next()).map(|it| (Bound::Included(it.0.clone()), has_newcomer));
    }

    /// Makes the new and the old topics due, and forgets those that nobody needs any more.
    fn renew(&mut self, peers: &Peers) {
        let (now, mut topics) = (peers.now, std::mem::take(&mut self.fresh));
        while topics.len() < ROUND_SIZE_MAX / 2
            && self.renewals.first().is_some_and(|it| it.0 <= now)
        {
            topics.extend(self.renewals.pop_first().map(|it| it.1));
        }
        for topic in topics {
            let Some(state) = self.topics.get_mut(&topic) else {
                continue;
            };
            if std::mem::take(&mut state.is_wanted) || !state.names.is_empty() {
                // The last renewal is still unconfirmed, so the one before it may lapse.
                if !std::mem::take(&mut state.is_renewed) && std::mem::take(&mut state.is_known) {
                    self.doubted.insert(topic.clone());
                }
                state.make_due(&topic, &mut self.due);
                state.renew_at = now + peers.timing.subscription_renewal();
                self.renewals.insert((state.renew_at, topic));
            } else {
                if let Topic::Pattern(pattern) = &topic {
                    self.patterns -= 1;
                    self.pattern_bytes -= pattern.len();
                }
                self.topics.remove(&topic);
                self.doubted.remove(&topic);
            }
        }
    }

    fn begin_round(&mut self, members: &Members, peers: &Peers, missed: &mut Missed) {
        self.round += 1;
        let mut size = 0;
        while let Some(topic) = self.due.pop_front_if(|_| size < ROUND_SIZE_MAX) {
            let Some(state) = self.topics.get_mut(&topic) else {
                continue;
            };
            let home = home_of(&topic, peers);
            state.is_widened |= state.is_wide || home.is_none() && !state.is_renewed;
            let receivers = match state.is_widened {
                true => Vec::from_iter(members.all()),
                false => Vec::from_iter(home),
            };
            (state.is_due, state.home) = (false, home.map(|it| it.log));
            (state.round, state.awaited) = (self.round, receivers.len().max(1));
            size += 1 + receivers.len();
            for &to in &receivers {
                let announcement = self.unconfirmed.entry((self.round, to.log));
                let announcement = announcement.or_insert(Announcement::to(to));
                announcement.topics.push(topic.clone());
                announcement.is_owed |= state.is_known;
            }
            if receivers.is_empty() {
                self.conclude(self.round, vec![topic], false, missed);
            }
        }
        self.repeat_at = peers.now;
    }

    fn send_unconfirmed(
        &mut self,
        (members, own_directory): (&Members, &mut Directory),
        peers: &mut Peers,
        missed: &mut Missed,
    ) {
        let (mut own, mut ended) = (Vec::new(), Vec::new());
        self.repeat_at = Time::NEVER;
        for (&key, announcement) in &mut self.unconfirmed {
            let Announcement { to, retry, .. } = *announcement;
            if members.has_lost(to) {
                ended.push(key);
                continue;
            }
            if announcement.retry.fire(peers.now, peers.backoff()) {
                let is_overdue = retry.tries() == TRIES_AT_HOME;
                announcement.topics.retain(|topic| {
                    let state = self.topics.get_mut(topic).filter(|it| it.round == key.0);
                    let Some(state) = state else { return false };
                    if is_overdue
                        && !state.is_renewed
                        && !std::mem::replace(&mut state.is_widened, true)
                    {
                        state.make_due(topic, &mut self.due);
                    }
                    true
                });
                let topics = announcement.topics.clone();
                if topics.is_empty() && self.introduction != Some(key.0) {
                    ended.push(key);
                } else if to.log == peers.myself.log {
                    own.push((key, own_directory.is_home_of_all(&topics, peers)));
                } else {
                    let message = PubSubMessage::Announce {
                        subscriber: peers.myself.id,
                        round: key.0,
                        topics,
                        sender: Some(peers.me()),
                    };
                    peers.insist(to, announcement.retry, message);
                }
            }
            self.repeat_at = self.repeat_at.min(announcement.retry.due());
        }
        for key in ended {
            let topics = self.unconfirmed.remove(&key).map(|it| it.topics);
            self.conclude(key.0, topics.unwrap_or_default(), false, missed);
        }
        for (key, is_settled) in own {
            self.confirm(key, is_settled, peers, missed);
        }
    }

    /// One receiver of a round has confirmed these topics, or needs them no more.
    fn conclude(
        &mut self,
        round: u64,
        mut topics: Vec<Topic>,
        is_settled_home: bool,
        missed: &mut Missed,
    ) {
        self.has_progress = true;
        for topic in &topics {
            let state = self.topics.get_mut(topic);
            let Some(state) = state.filter(|it| it.round == round && !it.is_due) else {
                continue;
            };
            state.awaited -= 1;
            if state.awaited > 0 || state.is_renewed {
                continue;
            }
            if state.is_widened || is_settled_home {
                state.awaits_fence |= !state.is_known && state.is_widened && !self.is_fenced;
                (state.is_known, state.is_renewed) = (true, true);
                state.is_widened &= state.is_wide;
            } else {
                state.is_widened = true;
                state.make_due(topic, &mut self.due);
            }
        }
        if self.doubted.is_empty() || !self.has_met_all() {
            return;
        }
        if self.introduction == Some(round) {
            topics.extend(self.doubted.iter().cloned());
        }
        for topic in &topics {
            if let Some(state) = self.topics.get(topic).filter(|it| it.is_known)
                && self.doubted.remove(topic)
            {
                missed.names.extend(state.names.iter().cloned());
            }
        }
    }
}

fn home_of(topic: &Topic, peers: &Peers) -> Option<Party> {
    match topic {
        Topic::Channel(id) => peers.home(id.slot).map(party_of),
        Topic::Pattern(_) => None,
    }
}

impl Announcement {
    fn to(to: Party) -> Announcement {
        Announcement {
            to,
            topics: Vec::new(),
            retry: Retry::default(),
            is_owed: false,
        }
    }
}

impl State {
    fn make_due(&mut self, topic: &Topic, due: &mut VecDeque<Topic>) {
        if !std::mem::replace(&mut self.is_due, true) {
            due.push_back(topic.clone());
        }
    }
}
