//! The state machine of the pulse's thread.

use super::link::Link;
use super::pace::Pace;
use super::{Beat, Loss, Missed, PulseMessage, PulseOrder, Standing};
use crate::{Addr, ClusterId, LogId, Time, Timing};
use std::collections::BTreeMap;
use std::time::Duration;

const LOSSY: Loss = Loss::percent(5);
/// With fewer links, a process cannot tell its own loss from a partner's.
const LINKS_MIN: usize = 3;
/// A standby replaces a lossy coordinator only if that loses so many times as much as it does.
const LOSSIER: u32 = 4;

/// Its driver sleeps until a beat is due, hands over all that has arrived, and calls
/// [`beat`](Pulse::beat). So the thread is woken once for each beat, and not for each datagram.
pub struct Pulse {
    timing: Timing,
    order: PulseOrder,
    pace: Pace,
    number: u32,
    links: BTreeMap<Addr, Link>,
    /// A standby does not learn when the feature level is raised, but nodes pulse only from then on.
    has_heard_any: bool,
    standing: Standing,
}

type Datagrams = Vec<(Addr, PulseMessage)>;

impl Pulse {
    pub fn new(timing: Timing) -> Pulse {
        Pulse {
            timing,
            order: PulseOrder::default(),
            pace: Pace::new(timing),
            number: 0,
            links: BTreeMap::new(),
            has_heard_any: false,
            standing: Standing::default(),
        }
    }

    pub fn cluster(&self) -> ClusterId {
        self.order.cluster
    }

    /// When the next beat is.
    pub fn due(&self) -> Time {
        self.pace.due()
    }

    pub fn obey(&mut self, order: PulseOrder) {
        if (order.cluster, order.log) != (self.order.cluster, self.order.log) {
            self.links.clear();
        }
        self.links.retain(|_, link| {
            link.is_chosen = false;
            order.heeds(link.log)
        });
        for &(addr, log) in &order.partners {
            self.link(addr, log).is_chosen = true;
        }
        self.order = order;
    }

    pub fn hear(&mut self, from: Addr, cluster: ClusterId, it: PulseMessage, out: &mut Datagrams) {
        match it {
            _ if cluster != self.order.cluster || cluster == ClusterId::UNKNOWN => {}
            PulseMessage::Beat(beat) => {
                self.has_heard_any = true;
                match self.links.get_mut(&from) {
                    Some(link) if link.log == beat.log => link.hear(beat),
                    Some(link) if link.is_chosen => {}
                    _ if beat.is_chosen && self.order.heeds(beat.log) => {
                        self.link(from, beat.log).hear(beat)
                    }
                    _ => {}
                }
            }
            PulseMessage::Check(log) if Some(log) == self.order.log => {
                out.push((from, PulseMessage::Alive(log)))
            }
            PulseMessage::Check(_) | PulseMessage::Missed(_) | PulseMessage::Alive(_) => {}
        }
    }

    /// Returns this process's standing, if that has changed.
    pub fn beat(&mut self, now: Time, out: &mut Datagrams) -> Option<Standing> {
        // Whatever has held this thread up may be holding up its partners too. And a standby, which acts
        // on its own word, may be the one that is cut off.
        let is_cut_off =
            self.order.log.is_none() && !self.links.values().any(|it| it.is_heard(self.limit(it)));
        if self.pace.beat(now) || is_cut_off {
            self.links.values_mut().for_each(Link::excuse);
        }
        if self.order.log.is_none() && !self.has_heard_any {
            return None;
        }
        self.number = self.number.wrapping_add(1);
        let (interval, own_loss) = (self.pace.interval(), self.own_loss(|_| true));
        let heard_leader = self.order.leader.filter(|&it| self.reaches(it));
        for (&addr, link) in &mut self.links {
            let limit = link.limit(interval, self.timing);
            let beat = Beat {
                log: self.order.log,
                number: self.number,
                interval,
                is_chosen: link.is_chosen,
                is_echo: link.is_heard(limit),
                link_loss: link.inward_loss,
                own_loss: own_loss.unwrap_or_default(),
                heard_leader,
            };
            out.push((addr, PulseMessage::Beat(beat)));
            if let Some((observer, log)) = self.order.log.zip(link.log)
                && let Some(silence) = link.report(limit)
            {
                let missed = PulseMessage::Missed(Missed {
                    log,
                    addr,
                    observer,
                    silence,
                    limit,
                });
                out.extend(self.order.coordinators.iter().map(|&to| (to, missed)));
            }
        }
        let standing = self.judge(own_loss);
        (self.links).retain(|_, link| link.age(interval, self.timing));
        (std::mem::replace(&mut self.standing, standing) != standing).then_some(standing)
    }

    /// Most links lose at least so much.
    fn own_loss(&self, counts: fn(&&Link) -> bool) -> Option<Loss> {
        let mut losses = Vec::from_iter(self.links.values().filter(counts).filter_map(Link::loss));
        losses.sort_unstable();
        (losses.len() >= LINKS_MIN).then(|| losses[(losses.len() - 1) / 2])
    }

    fn judge(&self, own_loss: Option<Loss>) -> Standing {
        let leader_if = |holds: &dyn Fn(&Link) -> bool| {
            let mut links = self.links.iter().filter(|_| self.order.log.is_none());
            links.find_map(|(&addr, it)| (it.is_chosen && holds(it)).then_some(addr))
        };
        let too_lossy = own_loss.map(|own| LOSSY.max(Loss(own.0.saturating_mul(LOSSIER))));
        let leader = leader_if(&|_| true);
        let unreached_leader = leader.filter(|&it| !self.reaches(it) && self.do_nodes_hear(it));
        Standing {
            hears_nodes: (self.links.values()).any(|it| it.log.and(it.loss()).is_some()),
            is_lossy: own_loss >= Some(LOSSY),
            loss: self
                .own_loss(|it| it.log.is_some())
                .unwrap_or_default()
                .rounded_down(),
            silent_leader: leader_if(&|it| {
                it.has_stopped(self.limit(it)) && unreached_leader.is_none()
            }),
            unreached_leader,
            lossy_leader: leader_if(&|it| too_lossy.is_some_and(|l| it.partners_own_loss() >= l)),
        }
    }

    fn reaches(&self, partner: Addr) -> bool {
        (self.links.get(&partner)).is_some_and(|it| it.works_both_ways(self.limit(it)))
    }

    fn do_nodes_hear(&self, leader: Addr) -> bool {
        let nodes =
            (self.links.values()).filter(|it| it.log.is_some() && it.is_heard(self.limit(it)));
        let hearing = nodes.clone().filter(|it| it.heard_leader() == Some(leader));
        hearing.count() * 2 > nodes.count()
    }

    fn limit(&self, link: &Link) -> Duration {
        link.limit(self.pace.interval(), self.timing)
    }

    /// The link to this incarnation, which replaces that to any other at its address.
    fn link(&mut self, addr: Addr, log: Option<LogId>) -> &mut Link {
        let link = self.links.entry(addr).or_default();
        if link.log != log {
            *link = Link::new(log);
        }
        link
    }
}

impl PulseOrder {
    fn heeds(&self, log: Option<LogId>) -> bool {
        self.log.is_none() || log.is_none_or(|log| self.living.contains(&log))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: ClusterId = ClusterId(1);
    const PARTNER: Addr = Addr::new(
        std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 2)),
        1,
    );
    const BEAT: Beat = Beat {
        heard_leader: None,
        log: Some(LogId(2)),
        number: 1,
        interval: Duration::from_millis(10),
        is_chosen: true,
        is_echo: true,
        link_loss: Loss(0),
        own_loss: Loss(0),
    };

    /// A node hears this one beat. Returns when it makes its first two reports, in ms, if its third
    /// beat is so late.
    fn reports_after(beat: Beat, cluster: ClusterId, late_ms: u64) -> Vec<u64> {
        let (mut pulse, mut out) = (Pulse::new(Timing::default()), Vec::new());
        pulse.obey(PulseOrder {
            cluster: CLUSTER,
            log: Some(LogId(1)),
            living: vec![LogId(1), LogId(2)],
            coordinators: vec![([10, 0, 0, 9], 1).into()],
            ..PulseOrder::default()
        });
        pulse.hear(PARTNER, cluster, PulseMessage::Beat(beat), &mut out);
        let (mut now, mut times) = (Time(0), Vec::new());
        for number in 1..200 {
            pulse.beat(now, &mut out);
            if out
                .drain(..)
                .any(|it| matches!(it.1, PulseMessage::Missed(_)))
            {
                times.push(now.0 / 1_000_000);
            }
            now = pulse.due() + Duration::from_millis(late_ms * u64::from(number == 2));
        }
        assert!(pulse.links.is_empty());
        times.into_iter().take(2).collect()
    }

    #[test]
    fn when_a_partner_is_reported() {
        #[rustfmt::skip]
        let cases: [(_, _, &[u64]); 8] = [
            ("the usual case", BEAT, &[30, 50]),
            ("it has slowed down", Beat { interval: BEAT.interval * 4, ..BEAT }, &[120, 200]),
            ("the link is lossy", Beat { link_loss: Loss::percent(10), ..BEAT }, &[60, 100]),
            ("nonsense", Beat { interval: Duration::MAX, link_loss: Loss(u32::MAX), ..BEAT }, &[210, 350]),
            ("it has never heard this node", Beat { is_echo: false, ..BEAT }, &[]),
            ("neither has chosen the other", Beat { is_chosen: false, ..BEAT }, &[]),
            ("it is dead", Beat { log: Some(LogId(3)), ..BEAT }, &[]),
            ("it is a coordinator", Beat { log: None, ..BEAT }, &[]),
        ];
        for (case, beat, expected) in cases {
            assert_eq!(reports_after(beat, CLUSTER, 0), expected, "{case}");
        }
        assert!(reports_after(BEAT, ClusterId(2), 0).is_empty());
    }

    #[test]
    fn an_observer_that_was_late_begins_to_count_anew_and_more_slowly() {
        assert_eq!(reports_after(BEAT, CLUSTER, 980), [1059, 1099]);
    }
}
