//! Whom a node asks for their clocks, and when (rule: steps-need-a-word).
//!
//! In each round it asks a *panel* of a few machines. They can confirm the time that it keeps, or
//! give it theirs if it has none. To change the time takes a *census* of all machines that are up,
//! since most of a panel may be a small part of the cluster. In a small cluster the two are the same.
//!
//! A whole panel may drift with its node. So a node whose census finds the time split says so in its
//! questions, and all who hear that take a census too.

use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{
    Ballot, Certainty, ClockReading, Hearsay, LASTING_STEP, Patience, TOLERANCE_MS, Vote, WORD_MS,
    machine_count, speakers,
};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, Clock, LogId, Retry, Time, Timing};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

const PANEL_SEATS: usize = 8;
const CENSUSES_PER_ROUND: usize = 3;
/// For this long after all nodes have restarted, their time is *on trial*: a step back is taken for the mending of clocks
/// that were fast at boot. To hold that would shorten the lifetimes of all older keys.
const TRIAL: Duration = Duration::from_secs(1200);

#[derive(Default)]
pub struct ClockPanel {
    timing: Timing,
    /// None while the node is sure of the time.
    doubt: Option<Doubt>,
    last_doubt_ended: Time,
    seats: BTreeMap<LogId, Seat>,
    /// The version of the map for which the seats were drawn, and whether all machines were wanted.
    drawn_for: Option<(u64, bool)>,
    /// How many other machines were up then, and how many had a vote.
    others: usize,
    machines: usize,
    /// These are timed in the next poll, whose clock is read after they have arrived.
    arrived: Vec<ClockReading>,
    /// Something has come since the votes were last counted.
    has_news: bool,
    /// None if a new round is due.
    round_began: Option<Time>,
    wants_all: bool,
    retry: Retry,
    /// Wall clocks alone, which may be wrong for good, call no sure node to a census before this.
    next_census: Time,
    /// The next round is to be a census.
    is_called: bool,
    /// The last round was one, and found the time split.
    is_split: bool,
    /// These two are for the [`Ballot`].
    accepted: Option<RangeInclusive<i64>>,
    recorded_step: Option<i64>,
    accepted_until: Time,
    /// Empty once this node keeps a time.
    hearsay: Hearsay,
    /// A coordinator has told it what it has heard, if anything.
    was_pinged: bool,
    /// A round has ended. So a standby has had time to speak, even if the active coordinator has heard no time.
    has_waited: bool,
    /// Since when each round has found most wall clocks behind this node's time.
    behind_since: Option<Time>,
    /// The time that this node has lately left on an operator's word. Clocks that return to it take that word back.
    left_by_word: Option<i64>,
    /// This node has no time yet, and it or another such node has seen keys being recovered.
    has_older_keys: bool,
    /// See [`TRIAL`].
    on_trial_until: Time,
}

struct Doubt {
    since: Time,
    patience: Patience,
}

struct Seat {
    addr: Addr,
    vote: Option<Vote>,
    /// How often it has been asked in this round.
    questions: u32,
    is_due: bool,
}

impl ClockPanel {
    pub fn new(timing: Timing) -> ClockPanel {
        let mut panel = ClockPanel {
            timing,
            ..ClockPanel::default()
        };
        panel.doubt(Time(0));
        panel
    }

    pub fn certainty(&self, now: Time) -> Certainty {
        match &self.doubt {
            None => Certainty::Sure,
            Some(it) if now < it.since + self.timing.heartbeat() => Certainty::Asking,
            Some(_) => Certainty::Unsettled,
        }
    }

    pub fn last_doubt_ended(&self) -> Time {
        self.last_doubt_ended
    }

    pub fn hearsay(&self) -> &Hearsay {
        &self.hearsay
    }

    /// Begins each turn.
    pub fn time_hearsay(&mut self, clock: Clock, keeps_time: bool) {
        self.has_older_keys &= !keeps_time;
        match keeps_time || Mutant::ForgetHeardTime.is_on() {
            true => self.hearsay = Hearsay::default(),
            false => {
                self.hearsay.follow_wall(clock);
                self.hearsay.poll(clock.now);
            }
        }
    }

    /// See [`ClockReading::on_trial_for`].
    pub fn on_trial_for(&self, now: Time) -> Option<Duration> {
        let rest = (now < self.on_trial_until).then(|| self.on_trial_until - now);
        rest.or(self.has_older_keys.then_some(TRIAL))
    }

    pub fn begin_incarnation(&mut self, now: Time) {
        self.doubt = None;
        self.doubt(now);
    }

    /// The node may have been paused, with its clocks standing still. So no answer counts that was
    /// asked for before now.
    pub fn doubt(&mut self, now: Time) {
        self.doubt.get_or_insert(Doubt {
            since: now,
            patience: Patience::default(),
        });
        self.round_began = None;
    }

    /// An operator vouches for this time (rule: steps-need-a-word).
    pub fn accept(&mut self, now: Time, wall_ms: u64) {
        let (time, margin) = (Vote::new(now, wall_ms, None).wall, WORD_MS as i64);
        self.accepted = Some(time.saturating_sub(margin)..=time.saturating_add(margin));
        if now >= self.accepted_until {
            (self.is_called, self.round_began) = (true, None);
        }
        self.accepted_until = now + Duration::from_millis(WORD_MS);
    }

    pub fn heard(&mut self, reading: ClockReading) {
        let asked_ms = reading.asked_at / 1_000_000;
        (self.hearsay).hear(reading.cluster_ms.or(reading.heard_ms), Some(asked_ms));
        self.arrived.push(reading);
    }

    pub fn pinged(&mut self, heard_ms: Option<u64>, since_ms: Option<u64>) {
        self.hearsay.hear(heard_ms, since_ms);
        self.has_news |= !std::mem::replace(&mut self.was_pinged, true) && self.has_older_keys;
    }

    /// When a cluster forms, a question may reach a node before the map does, and is then dropped.
    /// That node's own question shows that it is ready.
    pub fn was_asked_by(&mut self, asker: Addr, is_split: bool) {
        self.is_called |= is_split;
        if self.doubt.is_some()
            && let Some(seat) = self.seats.values_mut().find(|it| it.addr == asker)
            && seat.vote.is_none()
            && seat.questions == 1
        {
            seat.is_due = true;
        }
    }

    /// Returns the offset of the cluster's time, if new answers have settled that, and when to be
    /// called again. `kept_ms` is the time in the node's `own` vote.
    pub fn poll(
        &mut self,
        now: Time,
        (own, kept_ms): (Vote, Option<u64>),
        (me, map): (&Member, &ClusterMap),
        out: &mut Outbox,
    ) -> (Option<i64>, Time) {
        if Mutant::FollowAnyStep.is_on() {
            self.accepted = Some(i64::MIN..=i64::MAX);
        } else if now >= self.accepted_until {
            self.accepted = None;
            self.left_by_word
                .take_if(|_| now >= self.accepted_until + LASTING_STEP);
        }
        let step_ms = map
            .clock_step_ms
            .filter(|_| !Mutant::ForgetClockStep.is_on());
        self.recorded_step = step_ms.map(|it| Vote::new(now, it, None).wall);
        if own.kept.is_none() && self.drawn_for.is_none_or(|it| it.0 != map.version) {
            self.has_older_keys |=
                (map.assignments()).any(|it| !it.sources.is_empty() || map.owner(it).is_none());
        }
        let heartbeat = self.timing.heartbeat();
        let mut verdict = self
            .count_arrivals(now)
            .then(|| self.judge(now, own, false))
            .flatten();
        let is_new = self.round_began.is_none_or(|it| now >= it + heartbeat);
        if is_new {
            if let Some(began) = self.round_began {
                self.has_waited = true;
                let ballot = self.ballot(now, own, true);
                self.is_split = ballot.is_split() && !Mutant::IgnoreSplitTime.is_on();
                let is_behind = own.kept.is_some_and(|it| ballot.is_behind(it));
                self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
                if self.doubt.is_some() {
                    verdict = self.judge(now, own, true);
                } else if self.is_split {
                    self.doubt(began);
                }
            }
            self.begin_round(now, own, (me, map));
        }
        let wanted = Some((map.version, self.wants_all));
        if self.drawn_for != wanted && (is_new || self.doubt.is_some()) {
            self.draw(me, map);
            self.drawn_for = wanted;
        }
        if is_new || self.doubt.is_some() {
            self.ask(now, kept_ms, out);
        }
        let began = self.round_began.expect("a round has begun");
        let retry_at = self
            .doubt
            .as_ref()
            .map_or(Time::NEVER, |_| self.retry.due());
        (verdict, retry_at.min(began + heartbeat))
    }

    fn count_arrivals(&mut self, now: Time) -> bool {
        for reading in self.arrived.drain(..) {
            if self.round_began.is_some_and(|it| reading.asked_at >= it.0)
                && let Some(seat) = self.seats.get_mut(&reading.log)
                && let Some(vote) = reading.vote(now, self.timing)
            {
                (seat.vote, self.has_news) = (Some(vote), true);
                match (reading.on_trial_for).filter(|_| !Mutant::ForgetTrialOfTime.is_on()) {
                    Some(rest) if vote.kept.is_some() => {
                        let until = Time(reading.asked_at) + rest.min(TRIAL);
                        self.on_trial_until = self.on_trial_until.max(until);
                    }
                    trial => self.has_older_keys |= trial.is_some(),
                }
            }
        }
        std::mem::take(&mut self.has_news) && self.round_began.is_some()
    }

    /// Machines that have been silent for a round that `is_over` count as if they were down.
    fn ballot(&self, now: Time, own: Vote, is_over: bool) -> Ballot {
        let votes = self.seats.values().filter_map(|it| it.vote).chain([own]);
        let now = if Mutant::TakeLateReportOfTime.is_on() {
            Time(0)
        } else {
            now
        };
        let have_spoken = self.was_pinged && (self.has_waited || Mutant::AwaitNoStandby.is_on());
        let mut ballot = Ballot {
            votes: votes.collect(),
            asked: self.seats.len() + 1,
            is_census: self.seats.len() == self.others,
            machines: self.machines,
            accepted: self.accepted.clone(),
            recorded_step: match self.hearsay.bar(now, self.timing) {
                Some(time) => Some(time.saturating_add(TOLERANCE_MS as i64 + 1)),
                // A coordinator that has yet to speak may have heard a time.
                None if self.has_older_keys && !have_spoken && !is_over => Some(i64::MIN),
                None => self.recorded_step,
            },
            has_step_lasted: Mutant::FollowBriefStepBack.is_on()
                || (self.behind_since.zip(self.round_began))
                    .is_some_and(|(since, now)| now >= since + LASTING_STEP),
        };
        ballot.has_step_lasted |= self.left_by_word.is_some_and(|it| !ballot.outvotes(it));
        ballot.has_step_lasted |= self.round_began.is_some_and(|it| it < self.on_trial_until);
        if is_over && ballot.is_census {
            ballot.asked = ballot.votes.len();
        }
        if Mutant::CountOnlyClocksThatAreUp.is_on() {
            ballot.machines = ballot.asked;
        }
        assert!(ballot.asked <= ballot.machines, "a machine has one vote");
        ballot
    }

    fn judge(&mut self, now: Time, own: Vote, is_over: bool) -> Option<i64> {
        let ballot = self.ballot(now, own, is_over);
        let verdict = ballot.verdict(own).or_else(|| {
            let patience = &mut self.doubt.as_mut()?.patience;
            ballot.last_resort(patience.is_over(&ballot, now, self.timing))
        });
        let may_follow_walls = self.doubt.is_some() || now >= self.next_census;
        if !ballot.is_census
            && let Some(time) = own.kept.map(|kept| verdict.unwrap_or(kept))
            && (ballot.disputes(time) || may_follow_walls && ballot.outvotes(time))
        {
            self.is_called = true;
            self.round_began = None;
            return None;
        }
        if let Some((kept, time)) = own.kept.zip(verdict)
            && now < self.accepted_until
            && time > kept.saturating_add(TOLERANCE_MS as i64)
        {
            self.left_by_word = Some(kept);
        }
        if verdict.is_some() && self.has_older_keys && ballot.kept_time().is_none() {
            self.on_trial_until = now + TRIAL;
        }
        if self.doubt.take_if(|_| verdict.is_some()).is_some() {
            self.last_doubt_ended = now;
        }
        verdict
    }

    fn begin_round(&mut self, now: Time, own: Vote, (me, map): (&Member, &ClusterMap)) {
        // When all nodes start together, the first few take a census and the rest learn from them.
        let mut votes = self.seats.values().filter_map(|it| it.vote).chain([own]);
        let rounds_to_wait = match votes.any(|it| it.kept.is_some()) {
            true => 1,
            false => (map.up().filter(|it| it.log < me.log).count() / CENSUSES_PER_ROUND) as u32,
        };
        let wait = self.timing.heartbeat() * rounds_to_wait;
        let is_stuck = (self.doubt.as_ref()).is_some_and(|it| now >= it.since + wait);
        self.wants_all = std::mem::take(&mut self.is_called) || is_stuck;
        if self.wants_all {
            // Over time, a node then asks at most twice as many questions as its panel gets.
            self.next_census = now + self.timing.heartbeat() * (self.others / PANEL_SEATS) as u32;
        }
        if let Some(lasted_at) =
            (self.behind_since.map(|it| it + LASTING_STEP)).filter(|&it| now < it)
        {
            self.next_census = self.next_census.min(lasted_at);
        }
        for seat in self.seats.values_mut() {
            (seat.vote, seat.questions, seat.is_due) = (None, 0, true);
        }
        (self.round_began, self.retry) = (Some(now), Retry::at(now + self.timing.retry()));
    }

    /// The seats are spread evenly over the racks, since the machines of one may share a wrong time.
    fn draw(&mut self, me: &Member, map: &ClusterMap) {
        let mut others = speakers(map);
        others.retain(|it| it.profile.machine != me.profile.machine);
        (self.others, self.machines) = (others.len(), machine_count(map));
        let count = if self.wants_all {
            self.others
        } else {
            self.others.min(PANEL_SEATS)
        };
        let mut before = std::mem::take(&mut self.seats);
        // A lot belongs to a member and not to a place in the list. Otherwise one death would change
        // half of all nodes' seats, and each new seat costs a connection.
        let own_lot = fastrand::Rng::with_seed(me.log.0).u64(..);
        let lot = |it: &&&Member| {
            fastrand::Rng::with_seed(own_lot ^ it.log.0.rotate_left(32))
                .fork()
                .u64(..)
        };
        for seat in 0..count {
            let stretch = &others[seat * self.others / count..(seat + 1) * self.others / count];
            let member = stretch
                .iter()
                .min_by_key(lot)
                .expect("no more seats than nodes");
            let seat = before.remove(&member.log).unwrap_or(Seat {
                addr: member.profile.peer_addr,
                vote: None,
                questions: 0,
                is_due: true,
            });
            self.seats.insert(member.log, seat);
        }
    }

    /// A node in doubt goes on asking the silent, and those of its panel that have no time either.
    fn ask(&mut self, now: Time, cluster_ms: Option<u64>, out: &mut Outbox) {
        let is_retry = self.doubt.is_some() && self.retry.fire(now, self.timing.retry());
        let is_panel = self.seats.len() <= PANEL_SEATS;
        for seat in self.seats.values_mut() {
            let is_wanting = seat.vote.is_none_or(|it| is_panel && it.kept.is_none());
            if std::mem::take(&mut seat.is_due) || is_retry && is_wanting {
                seat.questions += 1;
                let asked_at = now.0;
                out.send(
                    seat.addr,
                    ToNode::AskTime {
                        asked_at,
                        cluster_ms,
                        is_split: self.is_split,
                    },
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{map_of, member};
    use scatterback_protocol::map::MapChange;
    use scatterback_protocol::message::Message;

    const HOUR_MS: i64 = 3_600_000;
    const NODES: usize = 1000;

    /// A thousand panels. Their monotonic clocks show the right time, so an offset is an error.
    struct Cluster {
        map: ClusterMap,
        panels: Vec<ClockPanel>,
        votes: Vec<Vote>,
        due: Vec<Time>,
        now: Time,
    }

    impl Cluster {
        fn new(wall: impl Fn(usize) -> i64) -> Cluster {
            let now = Time(0) + Duration::from_secs(100_000);
            let panel = |_| {
                let mut panel = ClockPanel::new(Timing::default());
                panel.begin_incarnation(now);
                panel
            };
            let vote = |it| Vote {
                wall: wall(it),
                kept: None,
            };
            let members = (0..NODES).map(|it| MapChange::Member(member(it as u16)));
            Cluster {
                map: map_of(members),
                panels: (0..NODES).map(panel).collect(),
                votes: (0..NODES).map(vote).collect(),
                due: vec![now; NODES],
                now,
            }
        }

        /// Returns how many questions a node has asked on average. Every verdict must be `allowed`.
        fn run(&mut self, seconds: u64, allowed: &[i64]) -> usize {
            let (mut questions, out) = (0, &mut Outbox::default());
            for _ in 0..seconds * 20 {
                self.now = self.now + Duration::from_millis(50);
                let (now, now_ms) = (self.now, self.now.0 / 1_000_000);
                for node in 0..NODES {
                    while self.due[node] <= now {
                        let wall_ms = now_ms.saturating_add_signed(self.votes[node].wall);
                        self.panels[node]
                            .time_hearsay(Clock { now, wall_ms }, self.votes[node].kept.is_some());
                        let place = (&member(node as u16), &self.map);
                        let (verdict, due) =
                            self.panels[node].poll(now, (self.votes[node], None), place, out);
                        assert!(verdict.is_none_or(|it| allowed.contains(&it)), "{node}");
                        self.votes[node].kept = verdict.or(self.votes[node].kept);
                        self.due[node] = if out.messages.is_empty() { due } else { now };
                        for (to, message) in out.messages.drain(..) {
                            let Message::Node(ToNode::AskTime { is_split, .. }) = message else {
                                panic!("{message:?}");
                            };
                            let asker = member(node as u16).profile.peer_addr;
                            self.panels[usize::from(to.port())].was_asked_by(asker, is_split);
                            let vote = self.votes[usize::from(to.port())];
                            self.panels[node].heard(ClockReading {
                                log: LogId(to.port().into()),
                                asked_at: now.0,
                                wall_ms: now_ms.saturating_add_signed(vote.wall),
                                cluster_ms: vote.kept.map(|it| now_ms.saturating_add_signed(it)),
                                ..ClockReading::default()
                            });
                            questions += 1;
                        }
                    }
                }
            }
            questions / NODES
        }

        fn all_keep(&self, offset: i64) -> bool {
            let is_sure = |it: &ClockPanel| it.certainty(self.now) == Certainty::Sure;
            self.votes.iter().all(|it| it.kept == Some(offset)) && self.panels.iter().all(is_sure)
        }
    }

    #[test]
    fn a_thousand_nodes_start_with_few_questions_and_then_ask_only_their_panels() {
        let mut cluster = Cluster::new(|_| 0);
        let questions = cluster.run(1, &[0]);
        assert!(cluster.all_keep(0) && questions < 80, "{questions}");
        assert_eq!(cluster.run(4, &[0]), 5 * PANEL_SEATS);
    }

    #[test]
    fn a_death_changes_few_seats() {
        let mut cluster = Cluster::new(|_| 0);
        cluster.run(2, &[0]);
        let seats = |cluster: &Cluster| {
            let panels = cluster.panels.iter().enumerate();
            let seats = panels.flat_map(|(node, it)| it.seats.keys().map(move |&log| (node, log)));
            std::collections::BTreeSet::from_iter(seats)
        };
        let (before, mut dead) = (seats(&cluster), member(0));
        dead.up = false;
        cluster.map.apply(MapChange::Member(dead));
        cluster.map.version += 1;
        cluster.run(1, &[0]);
        let new = seats(&cluster).difference(&before).count();
        assert!((1..before.len() / 20).contains(&new), "{new} new seats");
    }

    /// Many a panel has a wrong majority, in each round anew.
    #[test]
    fn nearly_half_of_a_thousand_clocks_mislead_no_node_and_cause_little_work() {
        let mut cluster = Cluster::new(|it| if it % 100 < 49 { HOUR_MS } else { 0 });
        cluster.run(4, &[0]);
        assert!(cluster.all_keep(0));
        let questions = cluster.run(200, &[0]);
        assert!(questions <= 250 * 2 * PANEL_SEATS, "{questions}");
    }

    /// It has joined last, and most of its panel has not joined at all.
    #[test]
    fn a_node_whose_panel_cannot_give_it_the_time_soon_asks_everyone() {
        let (mut cluster, last) = (Cluster::new(|_| 0), NODES - 1);
        cluster.run(1, &[0]);
        for log in cluster.panels[last].seats.keys().skip(1) {
            let node = log.0 as usize;
            cluster.votes[node] = Vote {
                wall: HOUR_MS,
                kept: None,
            };
            cluster.due[node] = Time::NEVER;
        }
        (cluster.votes[last].kept, cluster.due[last]) = (None, cluster.now);
        cluster.panels[last].begin_incarnation(cluster.now);
        cluster.run(2, &[0]);
        assert_eq!(cluster.votes[last].kept, Some(0));
    }

    #[test]
    fn a_thousand_nodes_follow_a_step_of_most_clocks() {
        let mut cluster = Cluster::new(|_| 0);
        cluster.run(1, &[0]);
        for vote in cluster.votes.iter_mut().skip(100) {
            vote.wall = -HOUR_MS;
        }
        cluster.run(LASTING_STEP.as_secs(), &[0]);
        cluster.run(3, &[0, -HOUR_MS]);
        assert!(cluster.all_keep(-HOUR_MS));
    }

    #[test]
    fn a_thousand_nodes_follow_a_step_ahead_only_on_an_operators_word() {
        let mut cluster = Cluster::new(|_| 0);
        cluster.run(1, &[0]);
        cluster.votes.iter_mut().for_each(|it| it.wall = HOUR_MS);
        cluster.run(3, &[0]);
        assert!(cluster.run(8, &[0]) <= 11 * PANEL_SEATS && cluster.all_keep(0));
        let wall_ms = cluster.now.0 / 1_000_000 + HOUR_MS as u64;
        (cluster.panels.iter_mut()).for_each(|it| it.accept(cluster.now, wall_ms));
        cluster.run(1, &[0, HOUR_MS]);
        assert!(cluster.all_keep(HOUR_MS));
    }

    fn five_nodes() -> Cluster {
        let mut cluster = Cluster::new(|_| 0);
        let members = (0..5).map(|it| MapChange::Member(member(it)));
        cluster.map = map_of(members);
        cluster.due[5..].fill(Time::NEVER);
        cluster.run(3, &[0]);
        assert!(cluster.votes[..5].iter().all(|it| it.kept == Some(0)));
        cluster
    }

    #[test]
    fn a_brief_step_back_leaves_no_trace() {
        let mut cluster = five_nodes();
        for (wall, seconds) in [(-HOUR_MS, 2), (0, 30), (-HOUR_MS, 110), (0, 2)] {
            cluster.votes.iter_mut().for_each(|it| it.wall = wall);
            cluster.run(seconds, &[0]);
        }
        assert_eq!(cluster.votes[0].kept, Some(0), "the time stays behind");
    }

    #[test]
    fn nodes_that_restart_with_fast_clocks_do_not_follow_them_once_no_other_has_a_time() {
        let mut cluster = five_nodes();
        let restart = |cluster: &mut Cluster, node: usize, wall| {
            cluster.votes[node] = Vote { wall, kept: None };
            cluster.panels[node] = ClockPanel::new(Timing::default());
            cluster.panels[node].begin_incarnation(cluster.now);
            cluster.due[node] = cluster.now;
        };
        (0..4).for_each(|node| restart(&mut cluster, node, HOUR_MS));
        cluster.run(10, &[0]);
        restart(&mut cluster, 4, 0);
        // It only answers. What it may conclude is up to the map, which the simulator's tests cover.
        cluster.due[4] = Time::NEVER;
        cluster.run(10, &[0]);
        assert_eq!(cluster.votes[0].kept, None);
    }

    /// Only so many of the machines stay up, and all of those but the last drift an hour ahead. Returns
    /// how many are still sure of that time five seconds later, or a minute later.
    fn misled_by_drift(up: usize, machines: usize) -> usize {
        let mut cluster = Cluster::new(|_| 0);
        cluster.map = map_of((0..machines as u16).map(|it| MapChange::Member(member(it))));
        cluster.due[machines..].fill(Time::NEVER);
        cluster.run(1, &[0]);
        for node in up..machines {
            let mut down = member(node as u16);
            down.up = false;
            cluster.map.apply(MapChange::Member(down));
            cluster.due[node] = Time::NEVER;
        }
        cluster.map.version += 1;
        cluster.run(3, &[0]);
        let (wall, kept) = (HOUR_MS, Some(HOUR_MS));
        cluster.votes[..up - 1].fill(Vote { wall, kept });
        let misled = [5, 55].map(|seconds| {
            cluster.run(seconds, &[0, HOUR_MS]);
            let is_sure = |it: &&ClockPanel| it.certainty(cluster.now) == Certainty::Sure;
            cluster.panels[..up - 1].iter().filter(is_sure).count()
        });
        assert!(cluster.votes[..up - 1].iter().all(|it| it.kept == kept));
        assert_eq!(cluster.votes[up - 1].kept, Some(0));
        misled[0].max(misled[1])
    }

    #[test]
    fn no_node_drifts_with_its_panel_while_one_right_machine_is_up() {
        for (up, machines) in [(9, 19), (10, 19), (100, 199)] {
            assert_eq!(misled_by_drift(up, machines), 0, "{up} of {machines}");
        }
    }
}
