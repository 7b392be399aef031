//! What commands see of the node, at one instant.

use crate::Config;
use crate::expiry::ExpiryClock;
use crate::halves::BackupLink;
use crate::neighbours::{self, Neighbours};
use crate::traffic::Traffic;
use scatterback_commands::families::witnesses::Juror;
use scatterback_commands::{Access, Host, Writes};
use scatterback_log::Log;
use scatterback_master::{Master, Service};
use scatterback_probes::{Mutant, Stopwatch};
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::stamp::Watermark;
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::takeover::{Fetch, FetchId};
use scatterback_protocol::{Addr, COPIES, DISKS_FULL, Slot, SteadyClock, Time, Timing};
use scatterback_workers::Lendable;
use std::time::Duration;

pub struct NodeHost<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub map: &'a ClusterMap,
    pub master: Option<&'a mut Master>,
    pub backup: &'a mut BackupLink,
    pub no_log: &'a mut Log,
    pub traffic: &'a mut Traffic,
    pub expiry: &'a mut ExpiryClock,
    pub neighbours: &'a Neighbours,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lease {
    Held,
    /// A change of head may still bring it back in a moment.
    JustLapsed,
    /// This node may have been declared dead.
    Lost,
}

impl NodeHost<'_> {
    /// Most clients ask for a new map only when they are redirected, so a node that may be dead
    /// sends them on to any other, which knows better.
    fn send_elsewhere(&self, slot: Slot) -> Access<'_> {
        let Some(peer) = neighbours::for_slot(self.map, &self.config.profile.name, slot) else {
            return Access::Wait;
        };
        if let Some(silent) = (self.master.as_ref()).and(self.neighbours.silent_node(self.now)) {
            return Access::Moved(silent);
        }
        if self.master.is_some() && self.neighbours.know_no_better(peer.log, self.now) {
            return Access::TryAgain(
                "this node has lost a backup, and needs a coordinator and the store to replace it",
            );
        }
        Access::Moved(peer.profile.client_addr)
    }
}

impl Host for NodeHost<'_> {
    fn log(&mut self) -> &mut Log {
        self.master.as_deref_mut().map_or(self.no_log, Master::log)
    }

    fn lendable_log(&mut self) -> Option<&mut Lendable<Log>> {
        self.master.as_deref_mut().map(Master::lendable_log)
    }

    fn map(&self) -> Option<&ClusterMap> {
        self.master
            .as_ref()
            .is_some_and(|master| master.has_lease(self.now))
            .then_some(self.map)
    }

    fn myself(&self) -> Option<&Member> {
        self.master.as_deref().map(Master::member)
    }

    fn access(&self, slot: Slot) -> Access<'_> {
        let Some(master) = self.master.as_deref() else {
            return self.send_elsewhere(slot);
        };
        let lease = if master.has_lease(self.now) {
            Lease::Held
        } else if self.now < master.standing_until() + self.neighbours.patience(self.now) {
            Lease::JustLapsed
        } else {
            Lease::Lost
        };
        let owner = || {
            let owner = self.map.owner(self.map.assignment_of(slot)?)?;
            Some(owner.profile.client_addr)
        };
        let access = decide_access(master.service(slot, self.now), lease, owner);
        access.unwrap_or_else(|| self.send_elsewhere(slot))
    }

    fn timing(&self) -> Timing {
        self.config.timing
    }

    fn next_ticket(&self) -> Time {
        let master = self.master.as_deref();
        master.map_or(self.now, |master| master.next_ticket(self.now))
    }

    fn confirmed_at(&self) -> Time {
        if Mutant::ReadUnconfirmed.is_on() || Mutant::ReadWithoutLease.is_on() {
            return Time::NEVER;
        }
        let master = self.master.as_deref();
        master.map_or(Time(0), Master::lease_confirmed_at)
    }

    fn ask_confirmation(&mut self, ticket: Time) {
        if let Some(master) = self.master.as_deref_mut() {
            master.ask_confirmation(ticket);
        }
    }

    fn witnesses(&self) -> Option<[Juror; COPIES]> {
        let [a, b, c] = self.master.as_deref()?.witnesses()?.map(|it| {
            Some(Juror {
                node: it.node,
                incarnation: it.incarnation,
                clock: self.expiry.expected_of(it.addr, self.now)?,
            })
        });
        Some([a?, b?, c?])
    }

    fn take_hidden_pauses(&mut self) -> Duration {
        (self.master.as_deref_mut()).map_or(Duration::ZERO, Master::take_hidden_pauses)
    }

    fn save_date_watermark(&mut self, to: Watermark) -> bool {
        scatterback_log::dates::save_watermark(self.log(), to)
    }

    fn inherited_until(&self) -> Time {
        (self.master.as_deref()).map_or(self.now, Master::inherited_until)
    }

    fn writes(&self) -> Writes {
        match self.master.as_deref() {
            Some(master) if master.takes_writes() => match master.has_disk_room() {
                false if !master.takes_removals() => Writes::Refused(DISKS_FULL),
                _ if master.is_backlogged() => Writes::Backlogged,
                false => Writes::OnlyRemovals(DISKS_FULL),
                true => Writes::Open,
            },
            _ => Writes::Refused(
                "a write needs backups on three other machines, and there are too few",
            ),
        }
    }

    fn steady_clock(&self) -> Option<SteadyClock> {
        self.expiry.steady_clock()
    }

    fn latest_ms(&self) -> u64 {
        self.expiry.latest_ms()
    }

    fn calendar(&self) -> Calendar {
        self.map.calendar
    }

    fn knows_time_since(&self) -> Option<Time> {
        self.expiry.sure_since(self.now)
    }

    fn reach_expiry_watermark(&mut self, wall_ms: u64) -> bool {
        self.expiry.reach_watermark(wall_ms, self.map)
    }

    fn count_requests(&mut self, slot: Slot, count: u32) {
        self.traffic.count(slot, count);
    }

    fn fetch(&mut self, slot: Slot, key: &[u8]) -> Result<Fetch, &str> {
        let master = self.master.as_deref_mut();
        master.map_or(Ok(Fetch::Later), |it| it.fetch(slot, key, self.now))
    }

    fn is_fetching(&self, id: FetchId) -> bool {
        self.master.as_deref().is_some_and(|it| it.is_fetching(id))
    }

    fn info(&self) -> Vec<(&'static str, String)> {
        let (master, disk) = (self.master.as_deref(), self.backup.status(self.now).disk);
        let address = |node| Some(self.map.members.get(&node)?.profile.client_addr.to_string());
        let backups = master.into_iter().flat_map(Master::head_backups);
        let backups = Vec::from_iter(backups.filter_map(address));
        let spares = master.into_iter().flat_map(Master::head_spares);
        let spares = Vec::from_iter(spares.filter_map(address));
        let health = master
            .map(|master| master.health(self.now))
            .unwrap_or_default();
        let answers = master.map(Master::answers).unwrap_or_default();
        vec![
            ("name", self.config.profile.name.clone()),
            ("machine", self.config.profile.machine.clone()),
            ("rack", self.config.profile.rack.clone().unwrap_or_default()),
            (
                "coordinator",
                self.map
                    .coordinator
                    .as_ref()
                    .map(|leader| leader.name.clone())
                    .unwrap_or_default(),
            ),
            (
                "log",
                master
                    .map(|master| master.member().log.to_string())
                    .unwrap_or_default(),
            ),
            ("slots_served", health.slots_served.to_string()),
            (
                "slots_restoring",
                master.map_or(0, Master::slots_restoring).to_string(),
            ),
            ("head_backups", backups.join(",")),
            ("head_spares", spares.join(",")),
            ("confirmations_by_datagram", answers.by_datagram.to_string()),
            (
                "confirmations_by_connection",
                answers.by_connection.to_string(),
            ),
            (
                "segments_short",
                master
                    .map_or(0, |master| master.figures(self.map).segments_short)
                    .to_string(),
            ),
            ("replicas_held", disk.replicas.to_string()),
            (
                "cleaner_turns_us",
                Stopwatch::CleanerTurn.laps().to_string(),
            ),
            ("index_growth_us", Stopwatch::IndexGrowth.laps().to_string()),
            ("disk_bytes_read", disk.charged.bytes_read.to_string()),
            ("disk_bytes_written", disk.charged.bytes_written.to_string()),
            ("disk_seeks", disk.charged.seeks.to_string()),
            ("disk_read_seeks", disk.charged.read_seeks.to_string()),
        ]
    }

    fn disk_rate(&self) -> u64 {
        self.backup.status(self.now).disk.rate
    }

    fn set_disk_rate(&mut self, bytes_per_second: u64) {
        self.backup
            .order(self.now, BackupOrder::SetDiskRate(bytes_per_second));
    }
}

/// Decides what becomes of a request. `service` is None unless the slot is this master's, and
/// `owner` gives the address of the slot's living master. Nothing is answered without a lease
/// (rule: one-owner). None means that any other node knows better.
fn decide_access(
    service: Option<Service<'_>>,
    lease: Lease,
    owner: impl FnOnce() -> Option<Addr>,
) -> Option<Access<'_>> {
    let wait = (lease != Lease::Lost).then_some(Access::Wait);
    let Some(service) = service else {
        // If the owner is dead, the coordinator is about to name another.
        return owner().map(Access::Moved).or(wait);
    };
    let is_restoring = matches!(service, Service::Restoring { .. });
    if lease != Lease::Held && !(is_restoring && Mutant::RestoreWithoutLease.is_on()) {
        return wait;
    }
    Some(match service {
        Service::Open => Access::Open,
        Service::Restoring {
            final_above,
            progress,
            blocked,
        } => Access::Restoring {
            final_above,
            progress,
            blocked,
        },
        Service::Frozen => Access::Wait,
        Service::Unavailable(why) => Access::Unavailable(why),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::addr;
    use Lease::{Held, JustLapsed, Lost};

    #[test]
    fn a_slot_is_served_only_under_a_lease() {
        let (open, lost) = (Some(Service::Open), Some(Service::Unavailable("lost")));
        let cases = [
            (open, Held, None, "open"),
            (open, JustLapsed, None, "wait"),
            (open, Lost, None, "elsewhere"),
            (lost, Held, None, "unavailable"),
            (lost, Lost, None, "elsewhere"),
            (Some(Service::Frozen), Held, None, "wait"),
            (None, Held, Some(addr(2)), "moved"),
            (None, Lost, Some(addr(2)), "moved"),
            (None, Held, None, "wait"),
            (None, Lost, None, "elsewhere"),
        ];
        for (row, (service, lease, owner, expected)) in cases.into_iter().enumerate() {
            let found = match decide_access(service, lease, || owner) {
                Some(Access::Open | Access::Restoring { .. }) => "open",
                Some(Access::Wait) => "wait",
                Some(Access::Unavailable(_)) => "unavailable",
                Some(Access::TryAgain(_)) => "try again",
                Some(Access::Moved(_)) => "moved",
                None => "elsewhere",
            };
            assert_eq!(found, expected, "row {row}");
        }
    }
}
