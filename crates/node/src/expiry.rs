//! The wall clock by which keys expire.
//!
//! An expiry is normally a write. While writes are refused, a key may expire only once the map's
//! *expiry watermark* has passed its time, since no later owner's clock can then be behind it
//! (rule: only-saved-is-shown).

use crate::clock_panel::ClockPanel;
use crate::cluster_time::ClusterTime;
use scatterback_master::Master;
use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{ClockReading, TOLERANCE_MS};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{Addr, Clock, LogId, Seq, Time, Timing};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct ExpiryClock {
    time: ClusterTime,
    /// It exists while no coordinator tells the time.
    panel: Option<ClockPanel>,
    /// Since when the time has run on from a watermark that lies in the future.
    ahead_since: Option<Time>,
    /// Each asker's last question, which is answered when the clocks have next been read.
    asked: BTreeMap<Addr, u64>,
    /// In this version of the map, this log had deleted all that expires up to the watermark by
    /// this entry.
    swept: Option<((u64, LogId), Seq)>,
    /// The last expiry that could neither be written nor be left to the watermark.
    wanted_ms: u64,
}

impl ExpiryClock {
    /// Returns the clock for this turn's commands, which is never behind the watermark.
    pub fn advance(&mut self, clock: Clock, map: &ClusterMap) -> Clock {
        self.time.advance(clock);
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

    /// No later expiry could be shown, so the time does not run on from the watermark.
    pub fn note_writes_refused(&mut self) {
        self.ahead_since = None;
    }

    pub fn knows_time(&self) -> bool {
        self.time.cluster_ms().is_some()
    }

    pub fn forget_time(&mut self) {
        self.time.forget();
        self.panel = None;
    }

    /// Says whether a coordinator tells the time, after a ping or a change of the map. If not, the
    /// node keeps the time that it has, and asks other nodes.
    pub fn set_is_told(&mut self, is_told: bool) {
        self.panel = (!is_told).then(|| self.panel.take().unwrap_or_default());
        if let Some(panel) = &mut self.panel
            && self.time.cluster_ms().is_none()
        {
            panel.draw_again();
        }
    }

    pub fn heard(&mut self, reading: ClockReading) {
        if let Some(panel) = &mut self.panel {
            panel.heard(reading);
        }
    }

    /// This comes before [`Self::advance`]. Returns when to be called again.
    pub fn consult_panel(
        &mut self,
        clock: Clock,
        (master, map): (&mut Master, &ClusterMap),
        timing: Timing,
        out: &mut Outbox,
    ) -> Time {
        let Some(panel) = &mut self.panel else {
            return Time::NEVER;
        };
        self.time.advance(clock);
        if self.time.take_jump() {
            panel.begin_round();
        }
        let clocks = (clock, self.time.cluster_ms());
        let (time_ms, again_at) = panel.poll(clocks, (master.member(), map), timing, out);
        if let Some(wall_ms) = time_ms {
            self.time.told(Clock { wall_ms, ..clock });
        } else if self.time.is_jump_unjudged() && !panel.can_judge() {
            // If the jump was a correction, a node that took it off would be wrong for good.
            self.time.forget();
        }
        let has_time = time_ms.or(self.time.cluster_ms()).is_some();
        let waits_until = (!has_time)
            .then(|| panel.wait_until(clock.now, timing))
            .flatten();
        master.set_awaits_time(waits_until.is_some());
        again_at.min(waits_until.unwrap_or(Time::NEVER))
    }

    pub fn clock_ahead_ms(&self) -> i64 {
        self.wall_ms().wrapping_sub(self.now_ms()) as i64
    }

    pub fn asked(&mut self, asker: Addr, asked_at: u64) {
        self.asked.insert(asker, asked_at);
    }

    /// Unless the coordinator `tells_all`, its word only keeps a correction in step, and only one that
    /// no panel can judge.
    pub fn told(&mut self, then: Clock, tells_all: bool) {
        let is_alone = self.panel.as_ref().is_some_and(|it| !it.can_judge());
        if tells_all || is_alone && self.time.is_corrected_to(then) {
            self.time.told(then);
        }
    }

    /// Tells the coordinator of a jump, and answers those who have asked. The clocks must have been
    /// read since.
    pub fn answer(
        &mut self,
        clock: Clock,
        master: &mut Master,
        map: &ClusterMap,
        out: &mut Outbox,
    ) {
        if self.time.take_jump()
            && let Some(coordinator) = &map.coordinator
        {
            let log = master.member().log;
            out.send(coordinator.addr, ToCoordinator::ClockJumped { log });
        }
        while let Some((asker, asked_at)) = self.asked.pop_first() {
            let reading = ClockReading {
                log: master.member().log,
                asked_at,
                read_at: clock.now.0,
                wall_ms: self.time.wall_ms(),
                cluster_ms: self.time.cluster_ms(),
                swept_for_map: self.has_swept(master, map).then_some(map.version),
            };
            out.send(asker, ToCoordinator::Clock(reading));
        }
    }

    /// Until a coordinator or its panel has told the time, a node has only its own clock.
    fn now_ms(&self) -> u64 {
        let cluster_ms = (self.time.cluster_ms()).filter(|_| !Mutant::TrustOwnClock.is_on());
        cluster_ms.unwrap_or(self.time.wall_ms())
    }

    fn is_watermark_ahead(&self, map: &ClusterMap) -> bool {
        map.expiry_watermark_ms > self.now_ms().saturating_add(TOLERANCE_MS)
    }

    /// Whether a watermark in the future hides no key any more. It stays so, since no command
    /// stores a key that has expired already.
    fn has_swept(&mut self, master: &mut Master, map: &ClusterMap) -> bool {
        let (case, log) = ((map.version, master.member().log), master.log());
        self.swept.take_if(|(earlier, _)| *earlier != case);
        if self.is_watermark_ahead(map) && log.first_expiry_ms() > map.expiry_watermark_ms {
            self.swept.get_or_insert((case, log.last_seq()));
        }
        self.swept.is_some_and(|(_, seq)| log.is_saved(seq))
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
        let (mut expiry, now) = (ExpiryClock::default(), Time(0));
        assert_eq!(
            expiry.advance(Clock { now, wall_ms: 5 }, &map(10)).wall_ms,
            10
        );
        assert!(expiry.reach_watermark(10, &map(10)) && !expiry.awaits_watermark(&map(10)));
        expiry.advance(Clock { now, wall_ms: 30 }, &map(10));
        assert!(!expiry.reach_watermark(20, &map(10)) && expiry.awaits_watermark(&map(10)));
        assert!(!expiry.awaits_watermark(&map(20)));
    }
}
