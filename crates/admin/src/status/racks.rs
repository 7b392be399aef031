//! Whether the cluster could lose a whole rack, and what stands in the way. The same is worked out for
//! zones, each of which is then taken for a large rack.

use super::summary::{Heard, room_of};
use bytesize::ByteSize;
use scatterback_protocol::COPIES;
use scatterback_protocol::admin::{Figures, NodeStatus, Status};
use scatterback_protocol::health::Health;
use scatterback_protocol::map::site::{Domain, Site};
use scatterback_protocol::room::{self, Failure};
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Serialize)]
pub struct Racks<'a> {
    #[serde(skip)]
    domain: Domain,
    /// Every node that is up names its rack, every log is reported on, and no segment has all its backups in one.
    pub can_lose_by_copies: bool,
    /// The other racks have room for each slot of any one rack.
    pub can_lose_by_memory: bool,
    /// The other racks' disks would go on taking writes. None if some node does not say what room it has.
    pub can_lose_by_disk: Option<bool>,
    /// Four machines would be left, whichever rack were lost.
    pub can_write_without_any: bool,
    /// Segments whose backups are all in one rack.
    pub segments_exposed: u64,
    /// Segments that could be spread over more racks, and soon will be.
    pub segments_crowded: u64,
    pub nodes_without_rack: usize,
    /// Nobody has said where their segments are, since their masters are dead or silent.
    pub logs_unreported: usize,
    /// What else the loss of a rack would break, as sentences.
    pub warnings: Vec<String>,
    pub all: Vec<Rack<'a>>,
}

#[derive(Serialize)]
pub struct Rack<'a> {
    pub name: &'a str,
    /// Those that are up or are expected back.
    pub nodes: usize,
    pub nodes_up: usize,
    pub live_bytes: u64,
    pub capacity_bytes: u64,
    pub fits_elsewhere: bool,
    pub fits_other_disks: Option<bool>,
    /// The machines of other racks' nodes that are up.
    pub machines_elsewhere: usize,
    pub store_members: usize,
    pub coordinators: usize,
}

impl<'a> Racks<'a> {
    /// None if no node names a rack.
    pub(super) fn of(domain: Domain, status: &'a Status, heard: &[Heard<'a>]) -> Option<Racks<'a>> {
        let expected = || {
            status
                .nodes
                .iter()
                .filter(|it| it.member.up || it.is_missing())
        };
        let rack_of = |node: &'a NodeStatus| node.member.profile.site().name(domain);
        let places = room::places_by(domain, heard.iter().map(|(node, _)| &node.member.profile));
        let healths: Vec<Health> = heard.iter().map(room_of).collect();
        let rack = |name: &'a str| {
            let nodes = || expected().filter(|node| rack_of(node) == Some(name));
            let places = places.get(name).map_or(&[][..], Vec::as_slice);
            let figures = || places.iter().map(|&place| heard[place].1);
            let others = expected().filter(|it| it.member.up && rack_of(it) != Some(name));
            let machines: BTreeSet<_> = others.map(|it| &it.member.profile.machine).collect();
            Rack {
                name,
                machines_elsewhere: machines.len(),
                nodes: nodes().count(),
                nodes_up: nodes().filter(|node| node.member.up).count(),
                live_bytes: figures().map(|it| it.live_bytes).sum(),
                capacity_bytes: figures().map(|it| it.capacity_bytes).sum(),
                fits_elsewhere: Failure::of(&healths, places.iter()).fits(),
                fits_other_disks: super::disks::have_room_without(heard, places),
                store_members: count_in(&status.racks.store_members, domain, name),
                coordinators: count_in(&status.racks.coordinators, domain, name),
            }
        };
        let names: BTreeSet<&str> = expected().filter_map(rack_of).collect();
        let mut all: Vec<Rack> = names.into_iter().map(rack).collect();
        all.sort_by_key(|rack| rack.name.len());
        let sum = |figure: fn(&Figures) -> u64| heard.iter().map(|(_, it)| figure(it)).sum();
        let segments_exposed = sum(match domain {
            Domain::Rack => |it| it.segments_exposed,
            Domain::Zone => |it| it.segments_in_one_zone.unwrap_or(it.segments),
        });
        let unplaced = expected().filter(|node| node.member.up && rack_of(node).is_none());
        let nodes_without_rack = unplaced.count();
        let dead = status.recoveries.iter().filter(|it| it.copied.is_none());
        let up = expected().filter(|node| node.member.up).count();
        let logs_unreported = dead.count() + up.saturating_sub(heard.len());
        (!all.is_empty()).then(|| Racks {
            domain,
            can_lose_by_copies: segments_exposed == 0
                && nodes_without_rack == 0
                && logs_unreported == 0,
            logs_unreported,
            can_lose_by_memory: all.iter().all(|rack| rack.fits_elsewhere),
            can_lose_by_disk: (all.iter())
                .try_fold(true, |fits, it| Some(fits & it.fits_other_disks?)),
            can_write_without_any: all.iter().all(|rack| rack.machines_elsewhere > COPIES),
            segments_exposed,
            segments_crowded: sum(|it| it.segments_crowded),
            nodes_without_rack,
            warnings: warnings(domain, status, &all),
            all,
        })
    }

    /// The lines that `status` prints.
    pub(super) fn describe(&self, status: &Status) -> Vec<String> {
        let (noun, is_absorbed) = (
            self.domain.noun(),
            match self.domain {
                Domain::Rack => status.racks.is_absorbed,
                Domain::Zone => status.racks.is_zone_absorbed,
            },
        );
        let by_copies = match (self.nodes_without_rack, self.segments_exposed) {
            (0, 0) if self.logs_unreported > 0 => format!(
                "UNKNOWN, {} logs are being recovered or have not been reported on",
                self.logs_unreported
            ),
            (0, 0) => "yes".into(),
            (0, count) => format!("NO, {count} segments have all their backups in one"),
            (count, _) => format!("UNKNOWN, {count} nodes name no {noun}"),
        };
        let too_large = self.all.iter().filter(|rack| !rack.fits_elsewhere);
        let by_memory = match too_large.max_by_key(|rack| rack.live_bytes) {
            Some(Rack {
                name, live_bytes, ..
            }) => {
                format!("NO, {name} holds {}", ByteSize(*live_bytes))
            }
            None if is_absorbed => "yes, and growth is limited to keep it so".into(),
            None => "yes".into(),
        };
        let by_disk = match self.can_lose_by_disk {
            Some(true) => "yes",
            Some(false) => "NO, writes would stop",
            None => "UNKNOWN",
        };
        let count = self.all.len();
        let mut lines = vec![format!(
            "{count}. Can one be lost? By copies: {by_copies}. By memory: {by_memory}. By disk: {by_disk}."
        )];
        let down = self.all.iter().filter(|rack| rack.nodes_up == 0);
        lines.extend(down.map(|rack| format!("All of {} is DOWN.", rack.name)));
        if self.segments_crowded > 0 && self.domain == Domain::Rack {
            let count = self.segments_crowded;
            lines.push(format!(
                "{count} segments are being spread over more racks."
            ));
        }
        lines.extend(self.warnings.iter().map(|it| format!("WARNING: {it}")));
        lines
    }
}

fn warnings(domain: Domain, status: &Status, racks: &[Rack]) -> Vec<String> {
    let (members, coordinators) = (&status.racks.store_members, &status.racks.coordinators);
    let (noun, mut warnings) = (domain.noun(), Vec::new());
    // These may be in racks that have no nodes.
    let sites = members
        .iter()
        .chain(coordinators)
        .map(|it| Site::of(it.as_deref()));
    let named = BTreeSet::from_iter(sites.filter_map(|it| it.name(domain)));
    for name in named {
        let (held, all) = (count_in(members, domain, name), members.len());
        if held > 0 && all - held <= all / 2 {
            warnings.push(format!(
                "{domain:?} {name} holds {held} of the store's {all} members, so the rest are no quorum."
            ));
        }
        if count_in(coordinators, domain, name) == coordinators.len() {
            warnings.push(format!(
                "{domain:?} {name} holds every coordinator that is up."
            ));
        }
    }
    let unknown = members.iter().chain(coordinators).filter(|it| it.is_none());
    if let count @ 1.. = unknown.count()
        && domain == Domain::Rack
    {
        warnings.push(format!(
            "The racks of {count} coordinators or store members are not known: see --host-racks."
        ));
    }
    for rack in racks.iter().filter(|rack| rack.nodes_up > 0) {
        if rack.machines_elsewhere <= COPIES {
            warnings.push(format!(
                "Without {noun} {}, {} machines are left, and a write needs {}.",
                rack.name,
                rack.machines_elsewhere,
                COPIES + 1
            ));
        }
    }
    warnings
}

fn count_in(racks: &[Option<String>], domain: Domain, name: &str) -> usize {
    let sites = racks.iter().map(|rack| Site::of(rack.as_deref()));
    sites.filter(|it| it.name(domain) == Some(name)).count()
}

#[cfg(test)]
mod tests {
    use crate::status::render;
    use crate::status::summary::tests::{health, made_up};
    use scatterback_protocol::admin::Status;

    /// Each letter names the rack of a store member, or of a coordinator.
    fn in_racks(racks: usize, store_members: &str, coordinators: &str) -> Status {
        let mut status = made_up(12);
        for (index, node) in status.nodes.iter_mut().enumerate() {
            node.member.profile.rack = Some(format!("r{}", index % racks));
        }
        let named = |racks: &str| racks.chars().map(|it| Some(format!("r{it}"))).collect();
        status.racks.store_members = named(store_members);
        status.racks.coordinators = named(coordinators);
        status
    }

    fn assert_says(status: &Status, text: &str) {
        let screen = render(status, false);
        assert!(screen.contains(text), "{screen}");
    }

    #[test]
    fn a_rack_can_be_lost_only_with_copies_and_room_elsewhere() {
        let mut status = in_racks(4, "00112", "001");
        assert_says(
            &status,
            "4. Can one be lost? By copies: yes. By memory: yes.",
        );
        assert!(!render(&status, false).contains("WARNING"));
        health(&mut status, 3).segments_exposed = 2;
        assert_says(&status, "By copies: NO, 2 segments");
        status.nodes[0].member.profile.rack = None;
        assert_says(&status, "By copies: UNKNOWN, 1 nodes");
        // Each half has 36 GB live, and 24 free.
        assert_says(&in_racks(2, "", "01"), "By memory: NO");
        assert!(!render(&made_up(12), false).contains("Racks"));
    }

    #[test]
    fn the_disks_count_too() {
        let mut status = in_racks(4, "00112", "001");
        assert_says(&status, "By disk: UNKNOWN.");
        // Nine disks get the replicas of three, and three copies of three logs.
        for (room_gb, by_disk, failures) in [(8, "yes", None), (7, "NO", None), (3, "NO", Some(1))]
        {
            for node in 0..12 {
                let it = health(&mut status, node);
                (it.log_bytes, it.replica_bytes) = (4 << 30, 12 << 30);
                it.disk_room_bytes = Some(room_gb << 30);
            }
            assert_says(&status, &format!("By disk: {by_disk}"));
            match failures {
                Some(count) => assert_says(
                    &status,
                    &format!("room for {count} nodes to fail, FEWER THAN 2, so"),
                ),
                None => assert!(!render(&status, false).contains("Disk room")),
            }
        }
    }

    #[test]
    fn no_rack_is_said_to_be_dispensable_while_a_dead_log_is_needed() {
        let mut status = in_racks(4, "00112", "001");
        status.recoveries.push(Default::default());
        assert_says(&status, "By copies: UNKNOWN, 1 logs");
        status.recoveries.last_mut().unwrap().copied = Some(Default::default());
        assert_says(&status, "By copies: yes");
    }

    #[test]
    fn it_warns_of_a_rack_that_the_control_plane_cannot_do_without() {
        assert_says(
            &in_racks(4, "09919", "012"),
            "Rack r9 holds 3 of the store's 5",
        );
        assert_says(
            &in_racks(4, "01230", "222"),
            "Rack r2 holds every coordinator",
        );
        assert_says(
            &in_racks(1, "", "12"),
            "Without rack r0, 0 machines are left",
        );
    }

    #[test]
    fn a_zone_is_judged_like_a_rack() {
        let mut status = in_racks(6, "01303", "012");
        let racks = status
            .nodes
            .iter_mut()
            .map(|it| &mut it.member.profile.rack);
        for rack in racks.chain(&mut status.racks.store_members).flatten() {
            *rack = format!("z{}/{rack}", rack[1..].parse::<u8>().unwrap() % 3);
        }
        (0..12).for_each(|node| health(&mut status, node).segments_in_one_zone = Some(0));
        assert_says(
            &status,
            "Zones        3. Can one be lost? By copies: yes. By memory: yes.",
        );
        assert_says(&status, "Zone z0 holds 4 of the store's 5");
        (0..12).for_each(|node| health(&mut status, node).live_bytes = 7_000_000_000);
        health(&mut status, 0).segments_in_one_zone = Some(2);
        assert_says(
            &status,
            "6. Can one be lost? By copies: yes. By memory: yes.",
        );
        assert_says(
            &status,
            "NO, 2 segments have all their backups in one. By memory: NO, z2",
        );
    }
}
