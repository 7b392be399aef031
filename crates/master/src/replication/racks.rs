//! How widely a segment is spread over racks and zones.
//!
//! The measure is *crowding*: among a master and a segment's backups, the number of pairs that share
//! a rack. It is 0 when all four are in different racks, and the least that can be had is 1 with
//! three racks, and 2 with two. Adding the backup that makes the fewest new pairs, again and again,
//! reaches that least. A pair that shares a zone counts for more than all those in racks together.

use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::site::{Domain, Site};
use scatterback_protocol::map::{ClusterMap, Profile};
use scatterback_protocol::{COPIES, NodeId, Penalties, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// When this many of a rack's nodes have failed a master in a row, the rack may be out of reach.
const FAILURES_IN_A_ROW: usize = 2;

/// The racks and zones of a master and of some backups.
pub struct Racks<'a> {
    master: Site<&'a str>,
    backups: Vec<Site<&'a str>>,
}

/// Backups that have lately failed a master, in racks that have stored nothing for it since. And the
/// same for zones.
///
/// With four racks each head needs all of them. A master that is cut off from one would otherwise
/// try that rack's nodes one after another, and save no write meanwhile.
#[derive(Default)]
pub struct Unreached([Penalties<NodeId>; Domain::ALL.len()]);

impl<'a> Racks<'a> {
    pub fn of(master: &'a Profile, backups: &[BackupId], map: &'a ClusterMap) -> Racks<'a> {
        Racks {
            master: master.site(),
            backups: backups.iter().map(|it| site_of(it.node, map)).collect(),
        }
    }

    /// How much one more backup at this site would add to the crowding.
    pub fn added_by(&self, site: Site<&str>) -> usize {
        let all = self.backups.iter().chain([&self.master]);
        all.map(|&other| site.crowding(other)).sum()
    }

    /// The same for a spare, if these jurors leave its rack and its zone a seat. A recovery needs all
    /// but two of them, so neither gets a third, unless its loss would take all three backups anyway.
    /// The master counts twice, since its rack is the one most likely to be lost with it.
    pub fn added_by_spare(&self, site: Site<&str>) -> Option<usize> {
        let has_seat = |domain| {
            let is_there = |&other: &Site<&str>| site.shares(domain, other);
            self.backups.iter().filter(|it| is_there(it)).count() < COPIES - 1
                || self.backups.iter().take(COPIES).all(is_there)
        };
        (Domain::ALL.into_iter().all(has_seat) || Mutant::JuryIgnoresRacks.is_on())
            .then(|| self.added_by(site) + site.crowding(self.master))
    }

    pub fn crowding(&self) -> usize {
        let with_master = self.backups.iter().map(|it| it.crowding(self.master));
        Site::crowding_among(&self.backups) + with_master.sum::<usize>()
    }

    /// The place of the backup that shares most with the others.
    pub fn most_crowded(&self) -> Option<usize> {
        (0..self.backups.len()).max_by_key(|&place| {
            let site = self.backups[place];
            self.added_by(site) - site.crowding(site)
        })
    }

    /// Whether the loss of one rack, or of one zone, would leave no backup.
    pub fn is_exposed(&self, domain: Domain) -> bool {
        let first = self.backups.first();
        first.is_some_and(|first| self.backups.iter().all(|&it| first.shares(domain, it)))
    }
}

/// The least crowding that three backups on different machines can have, among these.
pub fn least_crowding<'a>(
    master: &'a Profile,
    candidates: impl Iterator<Item = &'a Profile>,
) -> usize {
    let mut racks = Racks {
        master: master.site(),
        backups: Vec::new(),
    };
    let (mut machines, mut passed_over) = (BTreeSet::new(), Vec::new());
    for candidate in candidates.filter(|it| machines.insert(&it.machine)) {
        let site = candidate.site();
        if racks.added_by(site) > 0 {
            passed_over.push(site);
            continue;
        }
        racks.backups.push(site);
        if racks.backups.len() == COPIES {
            return 0;
        }
    }
    while racks.backups.len() < COPIES
        && let Some(best) = (0..passed_over.len()).min_by_key(|&it| racks.added_by(passed_over[it]))
    {
        racks.backups.push(passed_over.swap_remove(best));
    }
    racks.crowding()
}

impl Unreached {
    pub fn note_failure(&mut self, node: NodeId, now: Time, remembered: Duration) {
        (self.0.iter_mut()).for_each(|failed| failed.penalize(node, now, remembered));
    }

    pub fn note_progress(&mut self, node: NodeId, map: &ClusterMap) {
        for (failed, domain) in self.0.iter_mut().zip(Domain::ALL) {
            let name = |node| site_of(node, map).name(domain);
            failed.forgive_all(|&failed| name(failed) == name(node));
        }
    }

    /// The names of those racks and zones.
    pub fn names<'a>(&self, map: &'a ClusterMap, now: Time) -> Vec<(Domain, &'a str)> {
        let mut unreached = Vec::new();
        for (failed, domain) in self.0.iter().zip(Domain::ALL) {
            let recent = failed.avoided(now);
            let mut names = Vec::from_iter(recent.filter_map(|&it| site_of(it, map).name(domain)));
            names.sort_unstable();
            let failures = names.chunk_by(|one, next| one == next);
            let in_a_row = failures.filter(|failures| failures.len() >= FAILURES_IN_A_ROW);
            unreached.extend(in_a_row.map(|failures| (domain, failures[0])));
        }
        unreached
    }
}

pub fn site_of(node: NodeId, map: &ClusterMap) -> Site<&str> {
    let member = map.members.get(&node);
    member.map(|it| it.profile.site()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::FeatureLevels;

    /// Each letter is a machine in the rack of that name, or in none if it is a dash. The first is
    /// the master.
    fn least(layout: &str) -> usize {
        let addr = "127.0.0.1:1".parse().unwrap();
        let profile = |(place, rack): (usize, char)| Profile {
            name: String::new(),
            machine: place.to_string(),
            peer_addr: addr,
            client_addr: addr,
            memory_bytes: 0,
            boot_id: None,
            stamp: None,
            starts_empty: false,
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            rack: (rack != '-').then(|| rack.into()),
        };
        let profiles: Vec<_> = layout.char_indices().map(profile).collect();
        least_crowding(&profiles[0], profiles[1..].iter())
    }

    #[test]
    fn the_least_crowding_follows_from_the_racks_and_their_machines() {
        let layouts = [
            "aaabbcd", "----", "aa--b", "aaabbbc", "aaabbb", "abbbb", "aaaa",
        ];
        assert_eq!(layouts.map(least), [0, 0, 0, 1, 2, 3, 6]);
    }
}
