//! Deciding which backup to ask for each of a dead log's segments, and when.
//!
//! A segment is asked of its first holder, so that all new owners share one read of its disk. Only
//! a backup that has nothing else to do takes over from one that is late. So a slow disk does not
//! set the time, and when every disk is slow, nothing is read twice.

use scatterback_probes::Mark;
use scatterback_protocol::{Time, Timing};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// So many of a late backup's queued segments are offered to others in one turn.
const OFFERED_MAX: usize = 32;
const REPEAT_DOUBLINGS_MAX: u32 = 2;
const FIRST_ANSWER_LATENESS_MAX: u32 = 16;
const SAMPLES_REMEMBERED: u32 = 128;

/// Segments and backups go by their indexes. Lower segments are asked for first.
pub struct Schedule {
    /// The most requests that one backup is given at a time.
    depth: usize,
    /// No request is late before this.
    late_min: Duration,
    timing: Timing,
    items: Vec<Item>,
    backups: Vec<Backup>,
    /// Segments that every holder has refused, and when to try each again.
    resting: VecDeque<(Time, usize)>,
    usual: UsualTime,
    last_answer: Time,
    /// None once anything has changed.
    lull: Option<Lull>,
}

/// What the last poll found, if it asked for nothing. A poll looks at every backup, and most turns bring
/// a schedule nothing new.
#[derive(Clone, Copy)]
struct Lull {
    until: Time,
    had_room: bool,
    is_idle: bool,
    bytes_expected: usize,
}

/// The mean time to an answer. Its memory is long, because towards the end only slow backups
/// answer, and a short one would let their own answers excuse them.
#[derive(Default)]
struct UsualTime {
    mean: Duration,
    samples: u32,
}

#[derive(Clone, Default)]
struct Item {
    is_done: bool,
    holders: Vec<usize>,
    refused_by: Vec<usize>,
    /// The likely size of the answer.
    bytes: usize,
}

#[derive(Default)]
struct Backup {
    /// The segments that it is to be asked for.
    queue: BTreeSet<usize>,
    requests: Vec<Request>,
    /// Another backup was asked later and answered sooner, and this one has not answered since.
    was_overtaken: bool,
}

struct Request {
    item: usize,
    first_sent: Time,
    last_sent: Time,
    repeats: u32,
}

/// A request that is to be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ask {
    pub segment: usize,
    pub backup: usize,
}

impl Schedule {
    pub fn new(segments: usize, depth: usize, late_min: Duration, timing: Timing) -> Schedule {
        Schedule {
            depth,
            late_min,
            timing,
            items: vec![Item::default(); segments],
            backups: Vec::new(),
            resting: VecDeque::new(),
            usual: UsualTime::default(),
            last_answer: Time(0),
            lull: None,
        }
    }

    /// `holders` are in the order of preference.
    pub fn set_holders(&mut self, segment: usize, holders: &[usize]) {
        if self.items[segment].is_done || self.items[segment].holders == holders {
            return;
        }
        self.lull = None;
        let old = std::mem::replace(&mut self.items[segment].holders, holders.to_vec());
        for holder in old {
            let backup = &mut self.backups[holder];
            backup.queue.remove(&segment);
            if !holders.contains(&holder) {
                backup.requests.retain(|request| request.item != segment);
            }
        }
        let needed = holders.iter().max().map_or(0, |last| last + 1);
        self.backups
            .resize_with(needed.max(self.backups.len()), Backup::default);
        self.items[segment].refused_by.clear();
        self.enqueue(segment);
    }

    pub fn set_bytes(&mut self, segment: usize, bytes: usize) {
        (self.items[segment].bytes, self.lull) = (bytes, None);
    }

    pub fn usual_time(&self) -> Duration {
        self.usual.mean
    }

    pub fn was_overtaken(&self, backup: usize) -> bool {
        self.backups.get(backup).is_some_and(|it| it.was_overtaken)
    }

    pub fn is_done(&self, segment: usize) -> bool {
        self.items[segment].is_done
    }

    /// Whether nothing is left to ask for, or to wait for, that some backup might deliver.
    pub fn is_idle(&self) -> bool {
        let is_idle = |backup: &Backup| backup.queue.is_empty() && backup.requests.is_empty();
        (self.lull).map_or_else(|| self.backups.iter().all(is_idle), |it| it.is_idle)
    }

    /// The answers that are expected soon. A request that had to be repeated is not counted, or a
    /// few silent backups could keep all others from being asked.
    pub fn bytes_expected(&self) -> usize {
        let requests = self.backups.iter().flat_map(|backup| &backup.requests);
        let fresh = requests.filter(|request| request.repeats == 0);
        let sum = || fresh.map(|request| self.items[request.item].bytes).sum();
        self.lull.map_or_else(sum, |it| it.bytes_expected)
    }

    pub fn last_answer(&self) -> Time {
        self.last_answer
    }

    /// The holders of each segment that was asked for by then, and has not come.
    pub fn awaited_since(&self, then: Time) -> impl Iterator<Item = &[usize]> {
        let requests = self.backups.iter().flat_map(|it| &it.requests);
        let old = requests.filter(move |it| it.first_sent <= then);
        old.map(|it| &self.items[it.item].holders[..])
    }

    pub fn answered(&mut self, segment: usize, backup: usize, now: Time) {
        self.last_answer = now;
        if let Some(request) = self.request(segment, backup) {
            let sent = request.first_sent;
            // Timed from the first sending, an outage would pass for slowness, and make the next
            // lost request wait four times as long as the outage lasted.
            self.usual.add(now - request.last_sent);
            self.backups[backup].was_overtaken = false;
            for &other in &self.items[segment].holders {
                let is_older = |request: &Request| request.first_sent < sent;
                if self.request(segment, other).is_some_and(is_older) {
                    Mark::ReadOvertaken.hit();
                    self.backups[other].was_overtaken = true;
                }
            }
        }
        self.cancel(segment);
    }

    pub fn refused(&mut self, segment: usize, backup: usize, now: Time) {
        if self.request(segment, backup).is_some() {
            self.lull = None;
            let requests = &mut self.backups[backup].requests;
            requests.retain(|request| request.item != segment);
            self.items[segment].refused_by.push(backup);
            if !self.enqueue(segment) {
                self.resting.push_back((now + self.timing.retry(), segment));
            }
        }
    }

    /// There is a new route to this backup. What it has not answered is asked anew, and of it alone.
    pub fn ask_again(&mut self, backup: usize) {
        let requests = self
            .backups
            .get(backup)
            .into_iter()
            .flat_map(|it| &it.requests);
        for segment in Vec::from_iter(requests.map(|it| it.item)) {
            self.cancel(segment);
            self.items[segment].is_done = false;
            self.backups[backup].queue.insert(segment);
        }
    }

    /// The segment is not wanted any more.
    pub fn cancel(&mut self, segment: usize) {
        (self.items[segment].is_done, self.lull) = (true, None);
        for &holder in &self.items[segment].holders {
            let backup = &mut self.backups[holder];
            backup.queue.remove(&segment);
            backup.requests.retain(|request| request.item != segment);
        }
    }

    /// The segment's answer could not be used, so it is wanted once more.
    pub fn reopen(&mut self, segment: usize, holders: &[usize]) {
        let item = &mut self.items[segment];
        (item.is_done, item.holders) = (false, Vec::new());
        self.set_holders(segment, holders);
    }

    /// Returns what to ask for now, and when to be called again. Nothing new is asked for once the
    /// answers' sizes have used up `room`.
    pub fn poll(&mut self, now: Time, room: &mut usize) -> (Vec<Ask>, Time) {
        let had_room = *room > 0;
        let lasts = |it: &Lull| now < it.until && (it.had_room || !had_room);
        self.lull = self.lull.filter(lasts);
        if let Some(lull) = self.lull {
            return (Vec::new(), lull.until);
        }
        while let Some((_, segment)) = self.resting.pop_front_if(|(at, _)| *at <= now) {
            self.items[segment].refused_by.clear();
            self.enqueue(segment);
        }
        let mut asks = Vec::new();
        self.repeat_unanswered(now, &mut asks);
        self.take_over_from_late(now, *room > 0, &mut asks);
        self.ask_queued(now, room, &mut asks);
        let until = self.deadline(now);
        self.lull = asks.is_empty().then(|| Lull {
            until,
            had_room,
            is_idle: self.is_idle(),
            bytes_expected: self.bytes_expected(),
        });
        (asks, until)
    }

    /// The message may have been lost. A backup that is merely slow ignores the repeat, but one
    /// whose answer is on a slow link would send it again. So nothing is repeated while answers
    /// come.
    fn repeat_unanswered(&mut self, now: Time, asks: &mut Vec<Ask>) {
        let interval = self.repeat_interval();
        if now < self.last_answer + interval {
            return;
        }
        for (backup, Backup { requests, .. }) in self.backups.iter_mut().enumerate() {
            for request in requests {
                if now >= request.repeat_at(self.last_answer, interval) {
                    (request.last_sent, request.repeats) = (now, request.repeats + 1);
                    let segment = request.item;
                    self.items[segment].refused_by.clear();
                    asks.push(Ask { segment, backup });
                }
            }
        }
    }

    fn take_over_from_late(&mut self, now: Time, has_room: bool, asks: &mut Vec<Ask>) {
        if !has_room {
            return;
        }
        let mut offered = Vec::new();
        for backup in self.backups.iter().filter(|it| self.is_late(it, now)) {
            offered.extend(backup.requests.iter().map(|request| request.item));
            offered.extend(backup.queue.iter().rev().take(OFFERED_MAX));
        }
        for segment in offered {
            if let Some(backup) = self.stand_in_for(segment, now) {
                Mark::ReadRepeatedElsewhere.hit();
                asks.push(self.start(segment, backup, now));
            }
        }
    }

    /// Another holder to ask for a segment that is queued at, or was asked of, a late backup.
    fn stand_in_for(&self, segment: usize, now: Time) -> Option<usize> {
        let item = &self.items[segment];
        let requests = || {
            item.holders
                .iter()
                .filter_map(|&it| self.request(segment, it))
        };
        // A backup that is known to be slow would hold up the whole replay with its last request.
        let is_awaited = |&holder: &usize| {
            let request = self.request(segment, holder);
            request.is_some_and(|it| now < self.late_at(it)) && !self.was_overtaken(holder)
        };
        if item.holders.iter().any(is_awaited) {
            return None;
        }
        // Its holders may be out of reach for good, so it does not wait for another to be idle.
        let is_stuck = requests().next().is_some() && requests().all(|it| it.repeats > 0);
        item.holders.iter().copied().find(|&holder| {
            let backup = &self.backups[holder];
            let is_idle = backup.queue.is_empty() && !self.is_late(backup, now);
            (is_idle || is_stuck)
                && backup.requests.len() < self.depth
                && !item.refused_by.contains(&holder)
                && self.request(segment, holder).is_none()
        })
    }

    /// Every backup gets one request before any gets a second, so that all disks are busy.
    fn ask_queued(&mut self, now: Time, room: &mut usize, asks: &mut Vec<Ask>) {
        let place = |index, backup: &Backup, depth| {
            let &segment = backup.queue.first()?;
            (backup.requests.len() < depth).then_some((backup.requests.len(), segment, index))
        };
        let backups = self.backups.iter().enumerate().filter(|_| *room > 0);
        let mut ready: BTreeSet<_> = backups
            .filter_map(|(index, backup)| place(index, backup, self.depth))
            .collect();
        while *room > 0
            && let Some((_, segment, backup)) = ready.pop_first()
        {
            *room = room.saturating_sub(self.items[segment].bytes);
            asks.push(self.start(segment, backup, now));
            ready.extend(place(backup, &self.backups[backup], self.depth));
        }
    }

    fn start(&mut self, segment: usize, backup: usize, now: Time) -> Ask {
        for &holder in &self.items[segment].holders {
            self.backups[holder].queue.remove(&segment);
        }
        self.backups[backup].requests.push(Request {
            item: segment,
            first_sent: now,
            last_sent: now,
            repeats: 0,
        });
        Ask { segment, backup }
    }

    /// Queues the segment at its first holder that has not refused it, unless it is done or under
    /// way. Returns false if there is no such holder.
    fn enqueue(&mut self, segment: usize) -> bool {
        let item = &self.items[segment];
        let is_placed = |&holder: &usize| {
            self.request(segment, holder).is_some() || self.backups[holder].queue.contains(&segment)
        };
        if item.is_done || item.holders.iter().any(is_placed) {
            return true;
        }
        let holder = item.holders.iter().find(|it| !item.refused_by.contains(it));
        holder.is_some_and(|&holder| self.backups[holder].queue.insert(segment))
    }

    fn request(&self, segment: usize, backup: usize) -> Option<&Request> {
        let requests = &self.backups.get(backup)?.requests;
        requests.iter().find(|request| request.item == segment)
    }

    fn is_late(&self, backup: &Backup, now: Time) -> bool {
        let oldest = backup.requests.first();
        backup.was_overtaken || oldest.is_some_and(|request| now >= self.late_at(request))
    }

    fn late_at(&self, request: &Request) -> Time {
        request.first_sent + self.lateness()
    }

    fn lateness(&self) -> Duration {
        let twice_usual = match self.usual.samples {
            0 => self.timing.retry(),
            _ => self.usual.mean * 2,
        };
        twice_usual.max(self.late_min)
    }

    fn repeat_interval(&self) -> Duration {
        // The first answers share the link, so large ones may take long although nothing is lost.
        let likely_max = match self.usual.samples {
            0 => self.late_min * FIRST_ANSWER_LATENESS_MAX,
            _ => self.usual.mean * 4,
        };
        likely_max.max(self.timing.failure_timeout)
    }

    /// Thousands of requests may be under way, so it looks at each only once answers have stopped.
    fn deadline(&self, now: Time) -> Time {
        let (interval, lateness) = (self.repeat_interval(), self.lateness());
        let repeats_from = self.last_answer + interval;
        let due = |Backup { requests, .. }: &Backup| {
            let late = requests.partition_point(|it| it.first_sent + lateness <= now);
            let next_late = requests.get(late).map(|it| it.first_sent + lateness);
            let repeats = requests
                .iter()
                .map(|it| it.repeat_at(self.last_answer, interval));
            let next_repeat = match now < repeats_from {
                true => Some(repeats_from),
                false => repeats.filter(|&at| at > now).min(),
            };
            next_late.into_iter().chain(next_repeat).min()
        };
        let busy = self.backups.iter().filter(|it| !it.requests.is_empty());
        let rested = self
            .resting
            .front()
            .map(|&(at, _)| at)
            .filter(|&at| at > now);
        busy.filter_map(due)
            .chain(rested)
            .fold(Time::NEVER, Time::min)
    }
}

impl UsualTime {
    fn add(&mut self, sample: Duration) {
        self.samples = (self.samples + 1).min(SAMPLES_REMEMBERED);
        self.mean = (self.mean * (self.samples - 1) + sample) / self.samples;
    }
}

impl Request {
    fn repeat_at(&self, last_answer: Time, interval: Duration) -> Time {
        self.last_sent.max(last_answer) + interval * (1 << self.repeats.min(REPEAT_DOUBLINGS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(10);

    fn at(ms: u64) -> Time {
        Time(0) + Duration::from_millis(ms)
    }

    /// Each segment has 100 bytes.
    fn schedule_of(depth: usize, holders: &[&[usize]]) -> Schedule {
        let mut schedule = Schedule::new(holders.len(), depth, LATE, Timing::default());
        for (segment, holders) in holders.iter().enumerate() {
            schedule.set_bytes(segment, 100);
            schedule.set_holders(segment, holders);
        }
        schedule
    }

    /// The segments that are asked for now, each with its backup.
    fn asks_within(schedule: &mut Schedule, ms: u64, mut room: usize) -> Vec<(usize, usize)> {
        let (asks, _) = schedule.poll(at(ms), &mut room);
        asks.iter().map(|ask| (ask.segment, ask.backup)).collect()
    }

    fn asks(schedule: &mut Schedule, ms: u64) -> Vec<(usize, usize)> {
        asks_within(schedule, ms, usize::MAX)
    }

    #[test]
    fn first_holders_are_asked_in_turn_and_no_further_than_depth_and_room_allow() {
        let mut schedule = schedule_of(2, &[&[0, 1], &[0, 1], &[0, 1], &[1, 0]]);
        assert_eq!(asks_within(&mut schedule, 0, 150), [(0, 0), (3, 1)]);
        assert_eq!(schedule.bytes_expected(), 200);
        assert_eq!(asks(&mut schedule, 0), [(1, 0)]);
        schedule.answered(0, 0, at(1));
        assert_eq!(asks(&mut schedule, 1), [(2, 0)]);
    }

    #[test]
    fn an_idle_holder_takes_over_from_a_late_one() {
        let mut schedule = schedule_of(1, &[&[0, 1], &[1, 0], &[0, 1]]);
        assert_eq!(asks(&mut schedule, 0), [(0, 0), (1, 1)]);
        schedule.answered(1, 1, at(2));
        assert_eq!(schedule.poll(at(2), &mut 1000), (vec![], at(10)));
        assert_eq!(asks(&mut schedule, 10), [(0, 1)]);
        schedule.answered(0, 1, at(12));
        // The backup that was overtaken may be asked for the last, but it is not waited for.
        let last = [asks(&mut schedule, 12), asks(&mut schedule, 12)].concat();
        assert!(last.contains(&(2, 1)), "{last:?}");
        schedule.answered(2, 1, at(24));
        assert!(schedule.is_idle());
    }

    #[test]
    fn a_slow_backup_is_not_excused_by_its_own_answers() {
        let holders = [[[0, 1]; 30], [[1, 2]; 30], [[2, 1]; 30]].concat();
        let mut schedule = schedule_of(30, &Vec::from_iter(holders.iter().map(|it| &it[..])));
        assert_eq!(asks(&mut schedule, 0).len(), 90);
        (30..90).for_each(|segment| schedule.answered(segment, segment / 30, at(4)));
        for (segment, ms) in (0..10).zip(5..) {
            schedule.answered(segment, 0, at(ms));
        }
        assert_eq!(asks(&mut schedule, 14).len(), 20);
    }

    #[test]
    fn nothing_is_asked_twice_when_every_disk_is_equally_slow() {
        let holders = [[0, 1], [1, 0]].repeat(10);
        let mut schedule = schedule_of(1, &Vec::from_iter(holders.iter().map(|it| &it[..])));
        let (mut asked, mut under_way) = (0, Vec::new());
        for ms in 0..=3000 {
            if ms % 300 == 0 {
                (under_way.drain(..))
                    .for_each(|(it, backup)| schedule.answered(it, backup, at(ms)));
            }
            let new = asks(&mut schedule, ms);
            asked += new.len();
            under_way.extend(new);
        }
        assert_eq!((asked, schedule.is_idle()), (20, true));
    }

    #[test]
    fn a_refused_segment_goes_to_each_holder_and_is_tried_again_after_a_rest() {
        let mut schedule = schedule_of(1, &[&[0, 1]]);
        for backup in [0, 1] {
            assert_eq!(asks(&mut schedule, 0), [(0, backup)]);
            schedule.refused(0, backup, at(0));
        }
        let rested = at(0) + Timing::default().retry();
        assert_eq!(schedule.poll(at(0), &mut 1000), (vec![], rested));
        assert!(schedule.is_idle() && !schedule.is_done(0));
        assert_eq!(schedule.poll(rested, &mut 1000).0.len(), 1);
    }

    #[test]
    fn a_lost_request_is_repeated_and_then_takes_no_room() {
        let mut schedule = schedule_of(1, &[&[0]]);
        assert_eq!(asks(&mut schedule, 0), [(0, 0)]);
        assert_eq!(asks(&mut schedule, 349), []);
        assert_eq!(asks_within(&mut schedule, 350, 0), [(0, 0)]);
        assert_eq!(schedule.bytes_expected(), 0);
    }

    #[test]
    fn a_segment_follows_its_holders_and_can_be_wanted_again() {
        let mut schedule = schedule_of(1, &[&[0, 1]]);
        assert_eq!(asks(&mut schedule, 0), [(0, 0)]);
        schedule.set_holders(0, &[]);
        assert_eq!(asks(&mut schedule, 1000), []);
        schedule.set_holders(0, &[5]);
        assert_eq!(asks(&mut schedule, 1000), [(0, 5)]);
        // An answer is as good from a backup that is no longer waited for.
        schedule.answered(0, 0, at(1001));
        assert!(schedule.is_done(0) && schedule.is_idle());
        schedule.reopen(0, &[5]);
        assert_eq!(asks(&mut schedule, 1002), [(0, 5)]);
    }
}
