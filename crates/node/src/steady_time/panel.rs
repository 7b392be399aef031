//! Whom a node asks for the steady time, and when. A round has eleven questions, however large the cluster is.

use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::steady::{Answer, Bounds, CLOSE, Question, Tally, Vote, wander};
use scatterback_protocol::{Addr, LogId, Time, Timing};
use std::collections::BTreeMap;
use std::time::Duration;

const SEATS: usize = 8;
/// Questions that leave together delay each other, and not alike each way. So this many seats are then asked again, one
/// at a time.
const SECOND_QUESTIONS: usize = 3;
/// Crystals drift no slower where the failure timeout is long.
const BETWEEN_ROUNDS_MAX: Duration = Duration::from_millis(800);
/// A cluster on loopback has one crystal, so nothing drifts apart. There, after so many complete rounds without a
/// doubt, each further one doubles the time until the next, at most so often.
const CALM_ROUNDS_MIN: u32 = 4;
const DOUBLINGS_MAX: u32 = 4;
/// New seats cost connections, so a node that is sure of the time draws them only after so many bad rounds in a row.
const BAD_ROUNDS_MAX: u32 = 3;

pub struct Panel {
    timing: Timing,
    seats: BTreeMap<LogId, Seat>,
    /// The version of the map for which the seats were drawn, and the founder that had one.
    drawn_for: Option<(u64, Option<LogId>)>,
    /// It changes so that others are drawn.
    salt: u64,
    bad_rounds: u32,
    has_one_crystal: bool,
    calm_rounds: u32,
    /// None if a new round is due.
    round_began: Option<Time>,
    retry_at: Time,
    /// How many of those are left in this round, how many were ever asked, and the seat that owes an answer to one.
    seconds_left: usize,
    seconds_asked: usize,
    awaited: Option<LogId>,
    /// The node has been in doubt in this round, or has had only bounds. It then asks slow seats again until the round ends.
    is_eager: bool,
    /// The one that it has asked last, until that answers.
    pursued: Option<LogId>,
    has_news: bool,
}

struct Seat {
    addr: Addr,
    said: Said,
    is_due: bool,
}

#[derive(Clone, Copy)]
enum Said {
    Nothing,
    NoTime,
    /// And when.
    Time(Vote, Time),
}

impl Panel {
    pub fn new(timing: Timing) -> Panel {
        Panel {
            timing,
            seats: BTreeMap::new(),
            drawn_for: None,
            salt: 0,
            bad_rounds: 0,
            has_one_crystal: false,
            calm_rounds: 0,
            round_began: None,
            retry_at: Time(0),
            seconds_left: 0,
            seconds_asked: 0,
            awaited: None,
            is_eager: false,
            pursued: None,
            has_news: false,
        }
    }

    pub fn abandon_round(&mut self) {
        (self.round_began, self.has_news, self.calm_rounds) = (None, false, 0);
    }

    pub fn quicken(&mut self) {
        self.calm_rounds = 0;
    }

    pub fn forget_the_dead(&mut self, map: &ClusterMap) {
        if self.seats.keys().any(|&it| map.master_of(it).is_none()) {
            self.seats.retain(|&it, _| map.master_of(it).is_some());
            self.has_news = false;
        }
    }

    pub fn is_round_over(&self, now: Time) -> bool {
        self.round_began.is_some() && now >= self.round_ends_at()
    }

    fn round_ends_at(&self) -> Time {
        let doublings = (self.calm_rounds.saturating_sub(CALM_ROUNDS_MIN)).min(DOUBLINGS_MAX);
        let length = match self.is_complete() {
            true => self.timing.heartbeat().min(BETWEEN_ROUNDS_MAX) * (1 << doublings),
            false => self.timing.heartbeat(),
        };
        self.round_began.unwrap_or_default() + length
    }

    pub fn round_age(&self, now: Time) -> Duration {
        now - self.round_began.unwrap_or(now)
    }

    pub fn is_newer_than(&self, time: Time) -> bool {
        self.round_began >= Some(time)
    }

    /// Whether no more answers are to come in this round.
    pub fn is_complete(&self) -> bool {
        self.seconds_left == 0 && self.awaited.is_none()
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// An answer to a question from the future is for a process from before this machine rebooted.
    pub fn heard(&mut self, answer: Answer, now: Time) {
        let asked_at = Time(answer.asked_at);
        if self
            .round_began
            .is_some_and(|it| it <= asked_at && asked_at <= now)
            && let Some(seat) = self.seats.get_mut(&answer.log)
        {
            self.has_news = true;
            self.awaited.take_if(|it| *it == answer.log);
            self.pursued.take_if(|it| *it == answer.log);
            let Some(time) = answer.time else {
                return seat.said = Said::NoTime;
            };
            let slack = answer.slack.unwrap_or_default().with(0);
            let new = Bounds::new(asked_at, time, now) + slack;
            let shared = seat.vote(now).and_then(|it| it.bounds.shared_with(new));
            let (bounds, is_rough) = (shared.unwrap_or(new), answer.slack.is_some());
            seat.said = Said::Time(Vote { bounds, is_rough }, now);
            seat.is_due = bounds.width() > CLOSE.saturating_add(slack.width());
        }
    }

    pub fn tally(&self, now: Time) -> Tally {
        let count =
            |is_it: fn(Said) -> bool| self.seats.values().filter(|it| is_it(it.said)).count();
        Tally {
            own: None,
            heard: (self.seats.values())
                .filter_map(|it| it.vote(now))
                .collect(),
            timeless: count(|it| matches!(it, Said::NoTime)),
            silent: count(|it| matches!(it, Said::Nothing)),
        }
    }

    /// A node in doubt goes on asking those that have given no close answer, and one that lacks the time or has it only
    /// roughly asks the era's `founder` too. Returns when to be called again.
    pub fn ask(
        &mut self,
        question: Question,
        (is_in_doubt, founder): (bool, Option<LogId>),
        (me, map): (&Member, &ClusterMap),
        out: &mut Outbox,
    ) -> Time {
        let now = Time(question.asked_at);
        let is_over = self.is_round_over(now);
        if is_over {
            let is_calm = self.is_complete() && !is_in_doubt && self.has_one_crystal;
            self.calm_rounds = self.calm_rounds.saturating_add(1) * u32::from(is_calm);
            // With fixed seats, two groups could each outvote the other in their own panels, and drift apart for good.
            let own = question.time.map(|it| it.offset_from(now));
            let heard = self.tally(now).heard;
            let is_bad = heard.len() * 2 < self.seats.len()
                || own.is_some_and(|own| heard.iter().any(|it| !it.bounds.contains(own)));
            self.bad_rounds = if is_bad { self.bad_rounds + 1 } else { 0 };
            if self.bad_rounds >= BAD_ROUNDS_MAX || is_bad && is_in_doubt {
                (self.salt, self.bad_rounds, self.drawn_for) = (self.salt + 1, 0, None);
            }
        }
        let is_new = is_over || self.round_began.is_none();
        self.is_eager = self.is_eager && !is_new || is_in_doubt || founder.is_some();
        if is_new {
            (self.round_began, self.retry_at) = (Some(now), now + self.timing.retry());
            (self.seconds_left, self.awaited, self.pursued) = (SECOND_QUESTIONS, None, None);
            for seat in self.seats.values_mut() {
                (seat.said, seat.is_due) = (Said::Nothing, true);
            }
        }
        // A longer time between two polls would pass for a pause.
        let ends_at = self.round_ends_at().min(now + self.timing.heartbeat());
        if !is_new && !is_in_doubt {
            self.ask_again(question, out);
            return ends_at;
        }
        let wanted = Some((map.version, founder));
        if std::mem::replace(&mut self.drawn_for, wanted) != wanted {
            self.draw(me, map, founder);
            // The seats that are left may be enough.
            self.has_news = is_in_doubt;
        }
        let is_retry = now >= self.retry_at;
        if is_retry {
            (self.retry_at, self.has_news) = (now + self.timing.retry(), true);
        }
        for seat in self.seats.values_mut() {
            if std::mem::take(&mut seat.is_due) || is_retry && seat.vote(now).is_none() {
                out.send(seat.addr, ToNode::AskSteadyTime(question));
            }
        }
        match is_in_doubt {
            true if self.has_news => now,
            true => ends_at.min(self.retry_at),
            false => ends_at,
        }
    }

    fn ask_again(&mut self, question: Question, out: &mut Outbox) {
        // One at a time, so that the asking slows down with the answers.
        if self.is_eager
            && self.pursued.is_none()
            && let slow = self.seats.iter_mut().filter(|it| it.1.is_due)
            && let Some((&log, seat)) = slow.min_by_key(|it| it.1.heard_at())
        {
            (self.pursued, seat.is_due) = (Some(log), false);
            out.send(seat.addr, ToNode::AskSteadyTime(question));
        }
        if self.seconds_left > 0
            && self.awaited.is_none()
            && !self
                .seats
                .values()
                .any(|it| matches!(it.said, Said::Nothing))
            && let Some(place) = self.seconds_asked.checked_rem(self.seats.len())
            && let Some((&log, seat)) = self.seats.iter().nth(place)
        {
            (self.seconds_left, self.seconds_asked) =
                (self.seconds_left - 1, self.seconds_asked + 1);
            self.awaited = Some(log);
            out.send(seat.addr, ToNode::AskSteadyTime(question));
        }
    }

    /// Each seat is on another machine. They are spread evenly over the racks, whose machines may be paused together.
    fn draw(&mut self, me: &Member, map: &ClusterMap, founder: Option<LogId>) {
        let hardware = |it: &Member| Some(it.profile.stamp?.machine);
        self.has_one_crystal = me.profile.peer_addr.ip().is_loopback()
            && hardware(me).is_some_and(|own| map.up().all(|it| hardware(it) == Some(own)));
        let mut machines = BTreeMap::<_, Vec<&Member>>::new();
        for member in map.up().filter(|it| it.log != me.log) {
            let place = (&member.profile.rack, &member.profile.machine);
            machines.entry(place).or_default().push(member);
        }
        let mut machines = Vec::from_iter(machines.into_values());
        // All hear the same node of a machine, but one that seeks the time must be able to find it at any.
        for members in machines.iter_mut().filter(|_| founder.is_none()) {
            members.sort_by_key(|it| it.log);
            members.truncate(1);
        }
        let is_elsewhere = |it: &Vec<&Member>| it[0].profile.machine != me.profile.machine;
        if machines.iter().any(is_elsewhere) {
            machines.retain(is_elsewhere);
        }
        // A lot belongs to a member and not to a place in the list. Otherwise one death would change half of all nodes'
        // seats, and each new seat costs a connection.
        let own_lot = fastrand::Rng::with_seed(me.log.0 ^ self.salt.rotate_left(32)).u64(..);
        let lot = |it: &&&Member| {
            let mut rng = fastrand::Rng::with_seed(own_lot ^ it.log.0.rotate_left(32));
            (Some(it.log) != founder, rng.fork().u64(..))
        };
        let (all, count) = (machines.len(), machines.len().min(SEATS));
        let stretches = (0..count).map(|it| &machines[it * all / count..(it + 1) * all / count]);
        let drawn = stretches.filter_map(|it| it.iter().flatten().min_by_key(lot).copied());
        let founder = founder.and_then(|it| map.master_of(it).filter(|_| it != me.log));
        let mut before = std::mem::take(&mut self.seats);
        for member in drawn.chain(founder) {
            let new = Seat {
                addr: member.profile.peer_addr,
                said: Said::Nothing,
                is_due: true,
            };
            (self.seats.entry(member.log)).or_insert(before.remove(&member.log).unwrap_or(new));
        }
    }
}

impl Seat {
    fn heard_at(&self) -> Option<Time> {
        match self.said {
            Said::Time(_, at) => Some(at),
            Said::Nothing | Said::NoTime => None,
        }
    }

    fn vote(&self, now: Time) -> Option<Vote> {
        match self.said {
            Said::Time(vote, at) => Some(Vote {
                bounds: vote.bounds.widened(wander(now - at)),
                ..vote
            }),
            Said::Nothing | Said::NoTime => None,
        }
    }
}
