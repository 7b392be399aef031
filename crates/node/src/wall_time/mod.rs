//! The time by which keys expire at feature level 8, which follows the wall clocks (rule: steps-need-a-word). This folder
//! goes with that level.

mod correction;
mod panel;

use correction::ClusterTime;
use panel::ClockPanel;
use scatterback_probes::Mutant;
use scatterback_protocol::clocks::{
    Certainty, ClockReading, Postmark, Postmarks, TOLERANCE_MS, Vote,
};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{Addr, Clock, LogId, Time, Timing};
use std::collections::BTreeMap;

pub struct WallTime {
    time: ClusterTime,
    panel: ClockPanel,
    postmarks: Postmarks,
    /// Each asker's last question, which is answered when the clocks have next been read.
    asked: BTreeMap<Addr, u64>,
    /// The latest time that one of them keeps.
    askers_ms: Option<u64>,
    /// How far each backup's monotonic clock was ahead of this node's at its last answer.
    leads_ms: BTreeMap<Addr, i64>,
}

impl WallTime {
    pub fn new(timing: Timing) -> WallTime {
        WallTime {
            time: ClusterTime::default(),
            panel: ClockPanel::new(timing),
            postmarks: Postmarks::default(),
            asked: BTreeMap::new(),
            askers_ms: None,
            leads_ms: BTreeMap::new(),
        }
    }

    /// Begins each turn, also between incarnations.
    pub fn advance(&mut self, clock: Clock) {
        let has_jumped = self.time.advance(clock);
        (self.panel).time_hearsay(clock, self.time.cluster_ms().is_some());
        // A question cannot come from the future, so this node's clocks have stood still.
        let is_behind = (self.askers_ms.take().zip(self.time.cluster_ms()))
            .is_some_and(|(theirs, own)| theirs > own.saturating_add(TOLERANCE_MS));
        if has_jumped || is_behind && !Mutant::IgnoreLaterTime.is_on() {
            self.panel.doubt(clock.now);
        }
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, clock: Clock, me: &Member, map: &ClusterMap, out: &mut Outbox) -> Time {
        self.answer(clock.now, me.log, out);
        let kept_ms = self.time.cluster_ms();
        let own = Vote::new(clock.now, clock.wall_ms, kept_ms);
        let (verdict, due) = (self.panel).poll(clock.now, (own, kept_ms), (me, map), out);
        if let Some(offset) = verdict {
            self.time.correct_by(offset.saturating_sub(own.wall));
        }
        due
    }

    /// The time at the last poll.
    pub fn now_ms(&self) -> Option<u64> {
        self.time.cluster_ms()
    }

    pub fn certainty(&self, now: Time) -> Certainty {
        self.panel.certainty(now)
    }

    pub fn sure_since(&self) -> Time {
        self.panel.last_doubt_ended()
    }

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
            .unwrap_or(
                self.now_ms()
                    .map_or(0, |it| self.time.wall_ms().wrapping_sub(it) as i64),
            )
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
                swept_for_map: None,
                heard_ms: self.panel.hearsay().ms(now),
                on_trial_for: self.panel.on_trial_for(now),
            };
            out.send(asker, ToCoordinator::Clock(reading));
        }
    }
}
