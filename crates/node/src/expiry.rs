//! The wall clock by which keys expire.
//!
//! An expiry is normally a write. While writes are refused, a key may expire only once the map's
//! *expiry watermark* has passed its time, since no later owner's clock can then be behind it
//! (rule: only-saved-is-shown).

use crate::clock_panel::ClockPanel;
use crate::cluster_time::ClusterTime;
use scatterback_master::Master;
use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{
    Certainty, ClockReading, Postmark, Postmarks, TOLERANCE_MS, Vote,
};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{
    Addr, Clock, FeatureLevel, LogId, Seq, Steady, SteadyClock, Time, Timing,
};
use std::collections::BTreeMap;

pub struct ExpiryClock {
    time: ClusterTime,
    panel: ClockPanel,
    postmarks: Postmarks,
    steady: Option<SteadyClock>,
    /// Since when the time has run on from a watermark that lies in the future.
    ahead_since: Option<Time>,
    /// Each asker's last question, which is answered when the clocks have next been read.
    asked: BTreeMap<Addr, u64>,
    /// The latest time that one of them keeps.
    askers_ms: Option<u64>,
    /// How far each backup's monotonic clock was ahead of this node's at its last answer.
    leads_ms: BTreeMap<Addr, i64>,
    /// In this version of the map, this log had deleted all that expires up to the watermark by
    /// this entry.
    swept: Option<((u64, LogId), Seq)>,
    /// That version, once that entry is saved.
    swept_for_map: Option<u64>,
    /// The last expiry that could neither be written nor be left to the watermark.
    wanted_ms: u64,
}

impl ExpiryClock {
    pub fn new(timing: Timing) -> ExpiryClock {
        ExpiryClock {
            time: ClusterTime::default(),
            panel: ClockPanel::new(timing),
            postmarks: Postmarks::default(),
            steady: None,
            ahead_since: None,
            asked: BTreeMap::new(),
            askers_ms: None,
            leads_ms: BTreeMap::new(),
            swept: None,
            swept_for_map: None,
            wanted_ms: 0,
        }
    }

    /// Begins a turn. Returns the clock for its commands, and when to be called again.
    pub fn poll(
        &mut self,
        clock: Clock,
        master: Option<&mut Master>,
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> (Clock, Time) {
        let has_jumped = self.time.advance(clock);
        (self.panel).time_hearsay(clock, self.time.cluster_ms().is_some());
        // A question cannot come from the future, so this node's clocks have stood still.
        let is_behind = (self.askers_ms.take().zip(self.time.cluster_ms()))
            .is_some_and(|(theirs, own)| theirs > own.saturating_add(TOLERANCE_MS));
        if has_jumped || is_behind && !Mutant::IgnoreLaterTime.is_on() {
            self.panel.doubt(clock.now);
        }
        let Some(master) = master else {
            return (self.for_commands(clock, map), Time::NEVER);
        };
        self.note_sweep(master, map);
        self.answer(clock.now, master.member().log, out);
        let kept_ms = self.time.cluster_ms();
        let own = Vote::new(clock.now, clock.wall_ms, kept_ms);
        let (verdict, due) =
            (self.panel).poll(clock.now, (own, kept_ms), (master.member(), map), out);
        if let Some(offset) = verdict {
            self.time.correct_by(offset.saturating_sub(own.wall));
        }
        if let Some(ms) = self.time.cluster_ms()
            && map.feature_level >= FeatureLevel::RELEASE_0_6
        {
            // The time is known in whole milliseconds, so the greatest offset is the closest.
            let least = Steady::from_ms(ms).offset_from(clock.now);
            let steady = self.steady.get_or_insert(SteadyClock::new(least));
            steady.correct(steady.offset().clamp(least, least + 1_000_000), clock.now);
        }
        let is_sure = self.panel.certainty(clock.now) == Certainty::Sure;
        assert!(
            !is_sure || self.time.cluster_ms().is_some(),
            "only a verdict ends a doubt"
        );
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

    /// The machine's own wall clock at the last poll.
    pub fn wall_ms(&self) -> u64 {
        self.time.wall_ms()
    }

    pub fn steady_clock(&self) -> Option<SteadyClock> {
        self.steady
    }

    pub fn certainty(&self, now: Time) -> Certainty {
        match Mutant::ServeWithoutTime.is_on() {
            true => Certainty::Sure,
            false => self.panel.certainty(now),
        }
    }

    pub fn sure_since(&self, now: Time) -> Option<Time> {
        (self.certainty(now) == Certainty::Sure).then_some(self.panel.last_doubt_ended())
    }

    /// A node that was declared dead may have been paused, with its clocks standing still.
    pub fn begin_incarnation(&mut self, now: Time) {
        self.panel.begin_incarnation(now);
    }

    pub fn accept(&mut self, now: Time, wall_ms: u64) {
        self.panel.accept(now, wall_ms);
    }

    pub fn pinged(
        &mut self,
        now: Time,
        from: Addr,
        heard_ms: Option<u64>,
        postmark: Option<&Postmark>,
    ) {
        let since_ms = self.postmarks.read(from, postmark, now);
        self.panel.pinged(heard_ms, since_ms);
    }

    pub fn postmarks(&self) -> &Postmarks {
        &self.postmarks
    }

    pub fn heard(&mut self, reading: ClockReading) {
        self.panel.heard(reading);
    }

    /// A backup has answered with this reading of its clock. If that has gained on this node's, this
    /// one may have stood still. So no answer renews a lease or confirms a request after a hidden pause
    /// without causing a doubt first.
    pub fn heard_backup(&mut self, backup: Addr, reading: Time, now: Time) {
        let lead_ms = (reading.0 / 1_000_000) as i64 - (now.0 / 1_000_000) as i64;
        let earlier_ms = self.leads_ms.insert(backup, lead_ms);
        if earlier_ms.is_some_and(|it| lead_ms > it + TOLERANCE_MS as i64)
            && !Mutant::IgnoreLaterTime.is_on()
        {
            self.panel.doubt(now);
        }
    }

    /// A node that has no time reports a step ahead of the one that it has heard (rule: steps-need-a-word).
    pub fn clock_ahead_ms(&self) -> i64 {
        let heard = self
            .panel
            .hearsay()
            .offset()
            .filter(|_| self.time.cluster_ms().is_none());
        (heard.map(|it| self.time.wall_offset().saturating_sub(it)))
            .filter(|&it| it > TOLERANCE_MS as i64)
            .unwrap_or(self.wall_ms().wrapping_sub(self.now_ms()) as i64)
    }

    pub fn swept_for_map(&self) -> Option<u64> {
        self.swept_for_map
    }

    pub fn asked(&mut self, asker: Addr, asked_at: u64, cluster_ms: Option<u64>, is_split: bool) {
        self.asked.insert(asker, asked_at);
        self.askers_ms = self.askers_ms.max(cluster_ms);
        self.panel.was_asked_by(asker, is_split);
    }

    fn answer(&mut self, now: Time, log: LogId, out: &mut Outbox) {
        while let Some((asker, asked_at)) = self.asked.pop_first() {
            let reading = ClockReading {
                log,
                asked_at,
                read_at: now.0,
                wall_ms: self.time.wall_ms(),
                cluster_ms: self.time.cluster_ms(),
                swept_for_map: self.swept_for_map,
                heard_ms: self.panel.hearsay().ms(now),
                on_trial_for: self.panel.on_trial_for(now),
            };
            out.send(asker, ToCoordinator::Clock(reading));
        }
    }

    /// Until its first verdict, a node has only its own clock.
    fn now_ms(&self) -> u64 {
        let cluster_ms = (self.time.cluster_ms()).filter(|_| !Mutant::TrustOwnClock.is_on());
        cluster_ms.unwrap_or(self.time.wall_ms())
    }

    fn is_watermark_ahead(&self, map: &ClusterMap) -> bool {
        map.expiry_watermark_ms > self.now_ms().saturating_add(TOLERANCE_MS)
    }

    /// Notes whether a watermark in the future hides no key any more. It stays so, since no command
    /// stores a key that has expired already.
    fn note_sweep(&mut self, master: &mut Master, map: &ClusterMap) {
        let (case, log) = ((map.version, master.member().log), master.log());
        self.swept.take_if(|(earlier, _)| *earlier != case);
        if self.is_watermark_ahead(map) && log.first_expiry_ms() > map.expiry_watermark_ms {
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
        let (mut expiry, now) = (ExpiryClock::new(Timing::default()), Time(0));
        let out = &mut Outbox::default();
        let (clock, _) = expiry.poll(Clock { now, wall_ms: 5 }, None, &map(10), out);
        assert_eq!(clock.wall_ms, 10);
        assert!(expiry.reach_watermark(10, &map(10)) && !expiry.awaits_watermark(&map(10)));
        expiry.poll(Clock { now, wall_ms: 30 }, None, &map(10), out);
        assert!(!expiry.reach_watermark(20, &map(10)) && expiry.awaits_watermark(&map(10)));
        assert!(!expiry.awaits_watermark(&map(20)));
    }
}
