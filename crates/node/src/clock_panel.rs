//! Checking the wall clock against other nodes', while a process of release `8b5a952` keeps the
//! coordinator from telling the time (rule: clocks-are-outvoted).
//!
//! In each round the node draws a *panel* of machines, and asks those that know the question. It
//! goes by its own clock if most of those agree with it, and by another time only if most of the
//! whole panel does. So a few upgraded machines cannot overrule a clock that the old ones would
//! bear out. Otherwise it goes on from the time that it has, and keeps that in step with those
//! that it has asked if most of them agree with it.

use scatterback_protocol::clocks::{ClockReading, agree, majority, moment_of_reading};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{Addr, Clock, FeatureLevel, LogId, Time, Timing};
use std::collections::BTreeMap;

const MACHINES_MAX: usize = 9;

#[derive(Default)]
pub struct ClockPanel {
    /// With the node's own, and a share for those that cannot be asked.
    machines: usize,
    peers: Vec<Peer>,
    /// These are timed in the next poll, whose clock is read after they have arrived.
    arrived: Vec<ClockReading>,
    /// None if a new round is due.
    round_began: Option<Time>,
    is_drawn: bool,
    ask_at: Time,
    /// A node that has no time yet does not wait for a silent panel beyond this.
    waits_until: Option<Time>,
}

struct Peer {
    log: LogId,
    addr: Addr,
    /// How many milliseconds its wall clock is ahead of this node's monotonic one.
    offset: Option<i64>,
}

impl ClockPanel {
    pub fn heard(&mut self, reading: ClockReading) {
        self.arrived.push(reading);
    }

    pub fn begin_round(&mut self) {
        self.round_began = None;
    }

    /// The round goes on, with the machines that are up now.
    pub fn draw_again(&mut self) {
        self.is_drawn = false;
    }

    /// Whether others can bear out or contradict a jump of the node's clock. Two machines that
    /// disagree would settle nothing.
    pub fn can_judge(&self) -> bool {
        self.peers.len() >= 2
    }

    /// Until when a node that has no time yet waits to be given one.
    pub fn wait_until(&mut self, now: Time, timing: Timing) -> Option<Time> {
        let can_overrule = self.can_judge() && (self.peers.len() + 1) * 2 > self.machines;
        let until = can_overrule.then(|| *self.waits_until.get_or_insert(now + timing.heartbeat()));
        until.filter(|&until| now < until)
    }

    /// Returns the time to go by, if new answers have settled that, and when to be called again.
    /// `kept_ms` is the time that the node has.
    pub fn poll(
        &mut self,
        (clock, kept_ms): (Clock, Option<u64>),
        (me, map): (&Member, &ClusterMap),
        timing: Timing,
        out: &mut Outbox,
    ) -> (Option<u64>, Time) {
        let now = clock.now;
        if self
            .round_began
            .is_none_or(|it| now >= it + timing.heartbeat())
        {
            (self.round_began, self.is_drawn) = (None, false);
            self.peers.clear();
        }
        let began = *self.round_began.get_or_insert(now);
        let mut has_news = !std::mem::replace(&mut self.is_drawn, true);
        if has_news {
            self.draw(me, map);
            self.ask_at = now;
        }
        for reading in self.arrived.drain(..).filter(|it| it.asked_at >= began.0) {
            if let Some(peer) = self.peers.iter_mut().find(|it| it.log == reading.log)
                && let Some(at) = moment_of_reading(&reading, now, timing)
            {
                (peer.offset, has_news) = (Some(offset(at, reading.wall_ms)), true);
            }
        }
        let time_ms = has_news.then(|| self.verdict(clock, kept_ms)).flatten();
        if time_ms.is_some() {
            self.ask_at = Time::NEVER;
        } else if now >= self.ask_at {
            self.ask_at = Time::NEVER;
            for peer in self.peers.iter().filter(|it| it.offset.is_none()) {
                out.send(peer.addr, ToNode::AskTime { asked_at: now.0 });
                self.ask_at = now + timing.retry();
            }
        }
        (time_ms, self.ask_at.min(began + timing.heartbeat()))
    }

    /// The machines are taken evenly from all racks, since those of one may share a wrong time.
    fn draw(&mut self, me: &Member, map: &ClusterMap) {
        fn place(member: &Member) -> (&Option<String>, &String) {
            (&member.profile.rack, &member.profile.machine)
        }
        let is_new = |it: &Member| it.profile.feature_levels.contains(FeatureLevel::SAFEGUARDS);
        let mut others = BTreeMap::new();
        for member in map
            .up()
            .filter(|it| it.profile.machine != me.profile.machine)
        {
            let voter = others.entry(place(member)).or_insert(None);
            *voter = voter.or(Some(member).filter(|it| is_new(it) && is_new(me)));
        }
        let (all, after_me) = (others.len() + 1, others.split_off(&place(me)));
        let others = Vec::from_iter(after_me.into_values().chain(others.into_values()).flatten());
        let new = others.len() + 1;
        let seats = new.min(MACHINES_MAX);
        self.machines = seats * all / new;
        let drawn = (1..seats).map(|seat| others[seat * new / seats - 1]);
        let known = |log| self.peers.iter().find(|it| it.log == log)?.offset;
        self.peers = Vec::from_iter(drawn.map(|it| Peer {
            log: it.log,
            addr: it.profile.peer_addr,
            offset: known(it.log),
        }));
    }

    fn verdict(&self, clock: Clock, kept_ms: Option<u64>) -> Option<u64> {
        let own = offset(clock.now, clock.wall_ms);
        let mut walls = Vec::from_iter(self.peers.iter().filter_map(|it| it.offset).chain([own]));
        walls.sort_unstable();
        let like_own = walls.iter().filter(|&&it| agree(it, own)).count();
        if like_own > self.peers.len().div_ceil(2).max(1) {
            return Some(clock.wall_ms);
        }
        // A correction that was never adjusted would go wrong as the clock is slewed.
        let like_kept = || {
            let kept = offset(clock.now, kept_ms?);
            majority(&walls, self.peers.len() + 1).filter(|&it| agree(it, kept))
        };
        let agreed = majority(&walls, self.machines).or_else(like_kept)?;
        clock.wall_ms.checked_add_signed(agreed.saturating_sub(own))
    }
}

fn offset(at: Time, wall_ms: u64) -> i64 {
    (wall_ms as i64).saturating_sub((at.0 / 1_000_000) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{map_of, member};
    use scatterback_protocol::FeatureLevels;
    use scatterback_protocol::map::MapChange;
    use std::time::Duration;

    const HOUR_MS: u64 = 3_600_000;

    /// The hour that member `me` goes by. Each member has a rack, and a clock unless it is old.
    fn verdict(me: usize, members: &[(usize, Option<u64>)]) -> Option<u64> {
        let entry = |number: usize| {
            let (mut member, (rack, hour)) = (member(number as u16), members[number]);
            member.profile.rack = Some(rack.to_string());
            if hour.is_none() {
                member.profile.feature_levels = FeatureLevels::up_to(FeatureLevel::RACKS);
            }
            member
        };
        let map = map_of((0..members.len()).map(|it| MapChange::Member(entry(it))));
        let wall_ms = |number: usize| members[number].1.expect("it is new") * HOUR_MS;
        let clock = Clock {
            now: Time(0),
            wall_ms: wall_ms(me),
        };
        let (mut panel, out) = (ClockPanel::default(), &mut Outbox::default());
        let timing = Timing {
            failure_timeout: Duration::from_millis(350),
        };
        let clock = (clock, None);
        panel.poll(clock, (&entry(me), &map), timing, out);
        assert!(out.messages.len() < MACHINES_MAX);
        for (asked, _) in out.messages.drain(..) {
            panel.heard(ClockReading {
                log: LogId(asked.port().into()),
                wall_ms: wall_ms(asked.port().into()),
                ..ClockReading::default()
            });
        }
        Some(panel.poll(clock, (&entry(me), &map), timing, out).0? / HOUR_MS)
    }

    #[test]
    fn only_most_of_all_machines_overrule_a_clock() {
        let cases: [(&[u64], usize, _); 7] = [
            (&[7, 5, 5], 0, Some(5)),
            (&[7, 5, 5, 5], 1, Some(5)),
            (&[5, 7, 7], 1, None),
            (&[5, 5, 7], 6, Some(5)),
            (&[5, 5, 7, 7], 0, None),
            (&[5, 7], 0, None),
            (&[5], 3, None),
        ];
        for (hours, old, expected) in cases {
            let clocks = hours.iter().map(|&it| Some(it)).chain(vec![None; old]);
            let members = Vec::from_iter(clocks.map(|it| (0, it)));
            assert_eq!(verdict(0, &members), expected, "{hours:?} and {old} old");
        }
    }

    #[test]
    fn it_does_not_matter_which_machines_of_a_large_cluster_are_old() {
        let third_old = |it: usize| (!it.is_multiple_of(3)).then_some(5);
        let few_new = |it: usize| (it < 3).then_some(5);
        let mut members = Vec::from_iter((0..27).map(|it| (it, few_new(it))));
        assert_eq!(verdict(0, &members), Some(5));
        members[0].1 = Some(7);
        assert_eq!(verdict(0, &members), None, "two have overruled it");
        for me in 0..27 {
            let hour = |it| if it == me { Some(7) } else { third_old(it) };
            let members = Vec::from_iter((0..27).map(|it| (it, hour(it))));
            assert_eq!(verdict(me, &members), Some(5), "{me}");
        }
    }

    #[test]
    fn one_rack_of_three_misleads_no_node_of_a_large_cluster() {
        let hour = |rack| Some(if rack == 1 { 7 } else { 5 });
        let members = Vec::from_iter((0..60).map(|it| (it % 3, hour(it % 3))));
        (0..60).for_each(|me| assert_eq!(verdict(me, &members), Some(5), "{me}"));
    }
}
