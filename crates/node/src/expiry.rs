//! The time by which keys expire.
//!
//! An expiry is normally a write. While writes are refused, a key may expire only once the map's
//! *expiry watermark* has passed its time, since no later owner's clock can then be behind it
//! (rule: only-saved-is-shown).

use crate::steady_time::SteadyTime;
use crate::wall_time::WallTime;
use scatterback_master::Master;
use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{Certainty, Postmark, TOLERANCE_MS, agree};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::steady::{Calendar, ClockId, Clocks};
use scatterback_protocol::{Addr, Clock, LogId, Seq, SteadyClock, Time, Timing};

pub struct ExpiryClock {
    steady: SteadyTime,
    /// It stands in until the map has an era.
    wall_time: Option<Box<WallTime>>,
    calendar: Calendar,
    /// The machine's own wall clock at the last poll.
    wall_ms: u64,
    /// Since when the time has run on from a watermark that lies in the future.
    ahead_since: Option<Time>,
    /// In this version of the map, this log had deleted all that expires up to the watermark by
    /// this entry.
    swept: Option<((u64, LogId), Seq)>,
    /// That version, once that entry is saved.
    swept_for_map: Option<u64>,
    /// The last expiry that could neither be written nor be left to the watermark.
    wanted_ms: u64,
}

impl ExpiryClock {
    pub fn new(timing: Timing, id: ClockId) -> ExpiryClock {
        ExpiryClock {
            steady: SteadyTime::new(timing, id),
            wall_time: Some(Box::new(WallTime::new(timing))),
            calendar: Calendar::default(),
            wall_ms: 0,
            ahead_since: None,
            swept: None,
            swept_for_map: None,
            wanted_ms: 0,
        }
    }

    /// This must come before the node says that it has that map.
    pub fn follow_map(&mut self, now: Time, me: LogId, map: &ClusterMap, out: &mut Outbox) {
        self.wall_time.take_if(|_| map.era.is_some());
        self.calendar = map.calendar.by_clocks();
        self.steady.follow_map(now, me, map, out);
    }

    /// Begins a turn. Returns the clock for its commands, and when to be called again.
    pub fn poll(
        &mut self,
        clock: Clock,
        master: Option<&mut Master>,
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> (Clock, Time) {
        self.wall_ms = clock.wall_ms;
        self.steady.advance(clock);
        if let Some(it) = &mut self.wall_time {
            it.advance(clock);
        }
        let Some(master) = master else {
            return (self.for_commands(clock, map), Time::NEVER);
        };
        self.note_sweep(master, map);
        let due = match &mut self.wall_time {
            Some(it) => it.poll(clock, master.member(), map, out),
            None => self.steady.poll(clock.now, master.member(), map, out),
        };
        assert!(
            self.own_certainty(clock.now) != Certainty::Sure || self.kept_ms().is_some(),
            "only a verdict ends a doubt"
        );
        self.steady.guard_dates(master, clock.now);
        master.set_certainty(self.certainty(clock.now));
        let clock = self.for_commands(clock, map);
        if !(master.takes_writes() && master.has_disk_room()) {
            // No later expiry could be shown, so the time does not run on from the watermark.
            self.ahead_since = None;
        }
        (clock, due)
    }

    /// This is never behind the watermark.
    fn for_commands(&mut self, clock: Clock, map: &ClusterMap) -> Clock {
        let is_ahead = self.is_watermark_ahead(map);
        self.ahead_since = is_ahead.then(|| self.ahead_since.unwrap_or(clock.now));
        let wall_ms = if Mutant::IgnoreExpiryWatermark.is_on() {
            self.now_ms()
        } else if let Some(since) = self.ahead_since {
            // The sweeper and the cleaner would do nothing if the time stood still.
            let elapsed_ms = (clock.now - since).as_millis() as u64;
            map.expiry_watermark_ms.saturating_add(elapsed_ms)
        } else {
            self.now_ms().max(map.expiry_watermark_ms)
        };
        Clock { wall_ms, ..clock }
    }

    pub fn wall_ms(&self) -> u64 {
        self.wall_ms
    }

    /// The most that the time can be, if the answers leave that open.
    pub fn latest_ms(&self) -> u64 {
        let is_known = !Mutant::LifetimeFromLowerBound.is_on() && !Mutant::TrustOwnClock.is_on();
        self.steady.latest_ms().filter(|_| is_known).unwrap_or(0)
    }

    /// When it was last polled, the time by which keys expired then, and that from which lifetimes counted.
    pub fn steady_times(&self) -> Option<(Time, [u64; 2])> {
        let (at, least_ms) = (self.steady.polled_at(), self.steady.now_ms()?);
        let times = [least_ms, least_ms.max(self.latest_ms())];
        (self.certainty(at) == Certainty::Sure).then_some((at, times))
    }

    pub fn steady_clock(&self) -> Option<SteadyClock> {
        self.steady.clock()
    }

    pub fn certainty(&self, now: Time) -> Certainty {
        match Mutant::ServeWithoutTime.is_on() {
            true => Certainty::Sure,
            false => self.own_certainty(now),
        }
    }

    fn own_certainty(&self, now: Time) -> Certainty {
        (self.wall_time.as_ref()).map_or(self.steady.certainty(now), |it| it.certainty(now))
    }

    pub fn sure_since(&self, now: Time) -> Option<Time> {
        let since =
            (self.wall_time.as_ref()).map_or(self.steady.sure_since(), |it| it.sure_since());
        (self.certainty(now) == Certainty::Sure).then_some(since)
    }

    /// A node that was declared dead may have been paused, with its clocks standing still.
    pub fn begin_incarnation(&mut self, now: Time) {
        self.steady.begin_incarnation(now);
        if let Some(it) = &mut self.wall_time {
            it.begin_incarnation(now);
        }
    }

    /// Takes the messages about the time. `me` is None between incarnations.
    pub fn hear(
        &mut self,
        now: Time,
        from: Addr,
        message: &ToNode,
        me: Option<LogId>,
        out: &mut Outbox,
    ) {
        if let &ToNode::Ping {
            clock: Some(clock), ..
        } = message
        {
            self.steady.sight(clock, now);
        }
        match (message, &mut self.wall_time, me) {
            (&ToNode::AskSteadyTime(it), _, Some(me)) => {
                self.steady.asked((from, it), me, now, out)
            }
            (&ToNode::SteadyTime(answer), ..) => self.steady.heard(answer, now),
            (
                &ToNode::Ping {
                    pace_ppm: Some(ppm),
                    ..
                },
                None,
                _,
            ) => self.steady.set_pace(ppm, now),
            (
                ToNode::Ping {
                    heard_ms, postmark, ..
                },
                Some(it),
                _,
            ) => it.pinged(now, from, *heard_ms, postmark.as_deref()),
            (
                &ToNode::AskTime {
                    asked_at,
                    cluster_ms,
                    is_split,
                },
                Some(it),
                _,
            ) => it.asked(from, asked_at, cluster_ms, is_split),
            (&ToNode::AcceptTime(wall_ms), Some(it), _) => it.accept(now, wall_ms),
            _ => {}
        }
    }

    /// None once the cluster has a steady time.
    pub fn wall_time(&mut self) -> Option<&mut WallTime> {
        self.wall_time.as_deref_mut()
    }

    pub fn postmark(&self, to: Addr, now: Time) -> Option<Box<Postmark>> {
        self.wall_time.as_ref()?.postmarks().stamp(to, now)
    }

    /// See [`SteadyTime::heard_juror`].
    pub fn heard_juror(&mut self, juror: Addr, asked_at: Option<Time>, reading: Time, now: Time) {
        match &mut self.wall_time {
            Some(it) => it.heard_backup(juror, reading, now),
            None => self.steady.heard_juror(juror, asked_at, reading, now),
        }
    }

    /// See [`SteadyTime::expected_of`].
    pub fn expected_of(&self, juror: Addr, now: Time) -> Option<(u64, u64)> {
        self.steady.expected_of(juror, now)
    }

    /// How far the wall clock is ahead of the cluster's date, if they disagree.
    pub fn clock_ahead_ms(&self) -> i64 {
        if let Some(it) = &self.wall_time {
            return it.clock_ahead_ms();
        }
        let ahead_ms = (self.wall_ms).wrapping_sub(self.calendar.date_ms(self.now_ms())) as i64;
        if agree(ahead_ms, 0) { 0 } else { ahead_ms }
    }

    pub fn clocks(&self, now: Time) -> Clocks {
        self.steady.clocks(now)
    }

    pub fn swept_for_map(&self) -> Option<u64> {
        self.swept_for_map
    }

    fn kept_ms(&self) -> Option<u64> {
        (self.wall_time.as_ref()).map_or(self.steady.now_ms(), |it| it.now_ms())
    }

    /// Until its first verdict, a node has only its own wall clock.
    fn now_ms(&self) -> u64 {
        let kept_ms = self.kept_ms().filter(|_| !Mutant::TrustOwnClock.is_on());
        kept_ms.unwrap_or(self.calendar.steady_ms(self.wall_ms))
    }

    fn is_watermark_ahead(&self, map: &ClusterMap) -> bool {
        map.expiry_watermark_ms > self.now_ms().saturating_add(TOLERANCE_MS)
    }

    /// Notes whether a watermark in the future hides no key any more. It stays so, since no command
    /// stores a key that has expired already.
    fn note_sweep(&mut self, master: &mut Master, map: &ClusterMap) {
        let (case, log) = ((map.version, master.member().log), master.log());
        self.swept.take_if(|(earlier, _)| *earlier != case);
        if self.is_watermark_ahead(map)
            && log.first_expiry_ms(&map.calendar) > map.expiry_watermark_ms
        {
            self.swept.get_or_insert((case, log.last_seq()));
        }
        let is_saved = self.swept.is_some_and(|(_, seq)| log.is_saved(seq));
        self.swept_for_map = is_saved.then_some(map.version);
    }

    /// Unsaved writes have been dropped, so expired keys may be back.
    pub fn forget_sweep(&mut self) {
        (self.swept, self.swept_for_map) = (None, None);
    }

    /// Whether the watermark has reached this time. If not, the coordinator is asked to raise it.
    pub fn reach_watermark(&mut self, wall_ms: u64, map: &ClusterMap) -> bool {
        let is_reached = wall_ms <= map.expiry_watermark_ms;
        if !is_reached {
            self.wanted_ms = wall_ms;
        }
        is_reached
    }

    /// Whether a command is waiting for the watermark to reach a time that has passed here.
    pub fn awaits_watermark(&self, map: &ClusterMap) -> bool {
        map.expiry_watermark_ms < self.wanted_ms && self.wanted_ms <= self.now_ms()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::map_of;
    use scatterback_protocol::map::MapChange;

    #[test]
    fn a_slow_clock_is_pulled_up_to_the_watermark_and_a_later_expiry_waits_for_it() {
        let map = |wall_ms| map_of([MapChange::ExpiryWatermark { wall_ms }]);
        let (mut expiry, now) = (ExpiryClock::new(Timing::default(), ClockId(0)), Time(0));
        let out = &mut Outbox::default();
        let (clock, _) = expiry.poll(Clock { now, wall_ms: 5 }, None, &map(10), out);
        assert_eq!(clock.wall_ms, 10);
        assert!(expiry.reach_watermark(10, &map(10)) && !expiry.awaits_watermark(&map(10)));
        expiry.poll(Clock { now, wall_ms: 30 }, None, &map(10), out);
        assert!(!expiry.reach_watermark(20, &map(10)) && expiry.awaits_watermark(&map(10)));
        assert!(!expiry.awaits_watermark(&map(20)));
    }
}
