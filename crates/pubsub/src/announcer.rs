//! Tells the cluster what this node's clients are subscribed to: a channel's home of the channel,
//! and every node of a pattern.
//!
//! An announcement lapses unless it is renewed, and is never taken back. So it does not matter in
//! which order announcements arrive, or how often.

use super::directory::Directory;
use super::{NAMES_MAX, Peers};
use scatterback_protocol::map::Member;
use scatterback_protocol::pubsub::{PubSubMessage, Topic};
use scatterback_protocol::{Addr, LogId, Retry, Time};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Each pattern is kept by every node, and matched against every message.
const PATTERNS_MAX: usize = 4096;
/// What matching a message costs grows with the patterns' length, and delays all later messages.
const PATTERN_BYTES_MAX: usize = 512 << 10;
/// One turn announces so many topics, where a pattern counts once for each node.
const ROUND_SIZE_MAX: usize = 1024;
/// An announcement is given up after so many tries. By then a renewal has taken its place.
const TRIES_MAX: u32 = 32;
/// These tries also go to every other node. The first two come before a subscription is confirmed unheard.
const TRIES_TO_ALL: [u32; 3] = [2, 3, 8];

#[derive(Default)]
pub struct Announcer {
    topics: BTreeMap<Topic, State>,
    patterns: usize,
    pattern_bytes: usize,
    /// The topics that are to be announced next, each with `is_due` set.
    due: VecDeque<Topic>,
    /// Has every topic once.
    renewals: VecDeque<(Time, Topic)>,
    /// New topics that are not in `renewals` yet.
    fresh: Vec<Topic>,
    /// All that is announced in one turn is a round. These have not been confirmed, by their round
    /// and receiver.
    unconfirmed: BTreeMap<(u64, LogId), Announcement>,
    /// None of those is to be repeated before this.
    repeat_at: Time,
    round: u64,
    /// The map's version and this node's incarnation, when the topics were last checked.
    checked: Option<(u64, LogId)>,
    /// The nodes that were up then.
    members: BTreeSet<LogId>,
    has_progress: bool,
}

#[derive(Default)]
struct State {
    /// How many names with subscribers it stands for.
    users: usize,
    /// Somebody has been about to subscribe since the last renewal.
    is_wanted: bool,
    is_due: bool,
    /// The round of its first announcement to its present receivers, once that has been made.
    round: Option<u64>,
    home: Option<LogId>,
}

struct Announcement {
    to: Addr,
    topics: Vec<Topic>,
    retry: Retry,
}

impl Announcer {
    /// Returns whether the announcement has been confirmed, or None if there are too many.
    pub fn announce(&mut self, topic: Topic) -> Option<bool> {
        let (is_pattern, bytes) = match &topic {
            Topic::Pattern(pattern) => (true, pattern.len()),
            Topic::Channel(_) => (false, 0),
        };
        let is_full = self.topics.len() >= NAMES_MAX
            || is_pattern && self.patterns >= PATTERNS_MAX
            || self.pattern_bytes + bytes > PATTERN_BYTES_MAX;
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
        state.is_wanted = true;
        Some(state.round.is_some_and(|round| {
            let mut waiting = self
                .unconfirmed
                .range((round, LogId(0))..(round + 1, LogId(0)));
            waiting.next().is_none()
        }))
    }

    /// Keeps an announced topic renewed until it is released.
    pub fn retain(&mut self, topic: &Topic) {
        if let Some(state) = self.topics.get_mut(topic) {
            (state.users, state.is_wanted) = (state.users + 1, false);
        }
    }

    pub fn release(&mut self, topic: &Topic) {
        if let Some(state) = self.topics.get_mut(topic) {
            state.users = state.users.saturating_sub(1);
        }
    }

    pub fn confirm(&mut self, by: LogId, round: u64) {
        self.has_progress |= self.unconfirmed.remove(&(round, by)).is_some();
    }

    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    pub fn poll(&mut self, peers: &mut Peers, own_directory: &mut Directory) -> Time {
        if self.topics.is_empty() {
            return Time::NEVER;
        }
        self.follow_map(peers);
        self.renew(peers);
        if !self.due.is_empty() {
            self.begin_round(peers, own_directory);
        }
        if self.repeat_at <= peers.now {
            self.send_unconfirmed(peers);
        }
        match self.renewals.front() {
            _ if !self.due.is_empty() => peers.now,
            Some(&(renew_at, _)) => renew_at.min(self.repeat_at),
            None => self.repeat_at,
        }
    }

    /// Announces again the channels that have a new home. If a node has joined, it does so for all patterns,
    /// and for the channels whose home is silent.
    fn follow_map(&mut self, peers: &Peers) {
        let version = (peers.map.version, peers.myself.log);
        let before = self.checked.replace(version);
        if before == Some(version) {
            return;
        }
        let is_reborn = before.is_none_or(|(_, log)| log != peers.myself.log);
        if is_reborn {
            // A confirmation that was meant for an earlier incarnation must match no round.
            self.round = self.round.max(peers.myself.log.0 << 40);
        }
        let members: BTreeSet<LogId> = peers.map.up().map(|member| member.log).collect();
        let has_newcomer = !members.is_subset(&self.members);
        self.unconfirmed.retain(|(_, to), _| members.contains(to));
        let silent = BTreeSet::from_iter(self.unconfirmed.keys().map(|&(_, to)| Some(to)));
        (self.members, self.has_progress) = (members, true);
        for (topic, state) in &mut self.topics {
            let has_new_receiver = match topic {
                // The newcomer has missed the tries that went to all.
                Topic::Channel(_) if has_newcomer && silent.contains(&state.home) => true,
                Topic::Channel(id) => peers.home(id.slot).map(|home| home.log) != state.home,
                Topic::Pattern(_) => has_newcomer,
            };
            if has_new_receiver || is_reborn {
                state.round = None;
                state.make_due(topic, &mut self.due);
            }
        }
    }

    /// Makes the new and the old topics due, and forgets those that nobody needs any more.
    fn renew(&mut self, peers: &Peers) {
        let (now, mut topics) = (peers.now, std::mem::take(&mut self.fresh));
        while topics.len() < ROUND_SIZE_MAX
            && let Some((_, topic)) = self.renewals.pop_front_if(|(at, _)| *at <= now)
        {
            topics.push(topic);
        }
        for topic in topics {
            let Some(state) = self.topics.get_mut(&topic) else {
                continue;
            };
            if std::mem::take(&mut state.is_wanted) || state.users > 0 {
                state.make_due(&topic, &mut self.due);
                self.renewals
                    .push_back((now + peers.timing.subscription_renewal(), topic));
            } else {
                if let Topic::Pattern(pattern) = &topic {
                    self.patterns -= 1;
                    self.pattern_bytes -= pattern.len();
                }
                self.topics.remove(&topic);
            }
        }
    }

    fn begin_round(&mut self, peers: &Peers, own_directory: &mut Directory) {
        self.round += 1;
        let mut size = 0;
        while let Some(topic) = self.due.pop_front_if(|_| size < ROUND_SIZE_MAX) {
            let Some(state) = self.topics.get_mut(&topic) else {
                continue;
            };
            let receivers: Vec<&Member> = match &topic {
                Topic::Channel(id) => peers.home(id.slot).into_iter().collect(),
                Topic::Pattern(_) => peers.map.up().collect(),
            };
            state.is_due = false;
            state.round.get_or_insert(self.round);
            state.home = receivers.first().map(|home| home.log);
            size += 1 + receivers.len();
            for receiver in receivers {
                if receiver.log == peers.myself.log {
                    own_directory.note(receiver.id, [topic.clone()], peers);
                    continue;
                }
                let announcement = self.unconfirmed.entry((self.round, receiver.log));
                let announcement = announcement.or_insert(Announcement {
                    to: receiver.profile.peer_addr,
                    topics: Vec::new(),
                    retry: Retry::default(),
                });
                announcement.topics.push(topic.clone());
            }
        }
        (self.repeat_at, self.has_progress) = (peers.now, true);
    }

    fn send_unconfirmed(&mut self, peers: &mut Peers) {
        self.repeat_at = Time::NEVER;
        self.unconfirmed.retain(|&(round, _), announcement| {
            if announcement
                .retry
                .fire(peers.now, peers.timing.announcement())
            {
                let message = PubSubMessage::Announce {
                    subscriber: peers.myself.id,
                    round,
                    topics: announcement.topics.clone(),
                };
                peers.out.send(announcement.to, message);
                if TRIES_TO_ALL.contains(&announcement.retry.tries()) {
                    announcement.tell_all_of_channels(peers);
                }
            }
            self.repeat_at = self.repeat_at.min(announcement.retry.due());
            announcement.retry.tries() < TRIES_MAX
        });
    }
}

impl Announcement {
    /// Their home may be out of reach of this node alone, and would then leave it out of its answers.
    fn tell_all_of_channels(&self, peers: &mut Peers) {
        let channels = self
            .topics
            .iter()
            .filter(|it| matches!(it, Topic::Channel(_)));
        let topics = Vec::from_iter(channels.cloned());
        for member in peers.map.up().filter(|_| !topics.is_empty()) {
            if member.log != peers.myself.log && member.profile.peer_addr != self.to {
                let message = PubSubMessage::Announce {
                    subscriber: peers.myself.id,
                    // Its confirmation must match no round.
                    round: 0,
                    topics: topics.clone(),
                };
                peers.out.send(member.profile.peer_addr, message);
            }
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
