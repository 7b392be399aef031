//! How widely a segment is spread over racks.
//!
//! The measure is *crowding*: among a master and a segment's backups, the number of pairs that share
//! a rack. It is 0 when all four are in different racks, and the least that can be had is 1 with
//! three racks, and 2 with two. Adding the backup that makes the fewest new pairs, again and again,
//! reaches that least.

use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::map::{ClusterMap, Profile};
use scatterback_protocol::{COPIES, NodeId, Penalties, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// When this many of a rack's nodes have failed a master in a row, the rack may be out of reach.
const FAILURES_IN_A_ROW: usize = 2;

/// The racks of a master and of some backups.
pub struct Racks<'a> {
    master: Option<&'a str>,
    backups: Vec<Option<&'a str>>,
}

/// Backups that have lately failed a master, in racks that have stored nothing for it since.
///
/// With four racks each head needs all of them. A master that is cut off from one would otherwise
/// try that rack's nodes one after another, and save no write meanwhile.
#[derive(Default)]
pub struct Unreached(Penalties<NodeId>);

impl<'a> Racks<'a> {
    pub fn of(master: &'a Profile, backups: &[BackupId], map: &'a ClusterMap) -> Racks<'a> {
        Racks {
            master: master.rack.as_deref(),
            backups: backups.iter().map(|it| rack_of(it.node, map)).collect(),
        }
    }

    /// How much one more backup in this rack would add to the crowding.
    pub fn added_by(&self, rack: Option<&str>) -> usize {
        let all = self.backups.iter().chain([&self.master]);
        all.filter(|other| rack.is_some() && **other == rack)
            .count()
    }

    /// The same for a spare, if these jurors leave its rack a seat. A recovery needs all but two of
    /// them, so no rack gets a third, unless its loss would take all three backups anyway. The
    /// master's rack counts twice, since it is the one most likely to be lost with the master.
    pub fn added_by_spare(&self, rack: Option<&str>) -> Option<usize> {
        let is_there = |other: &Option<&str>| rack.is_some() && *other == rack;
        let jurors = self.backups.iter().filter(|it| is_there(it)).count();
        let has_seat = jurors < COPIES - 1
            || self.backups.iter().take(COPIES).all(is_there)
            || Mutant::JuryIgnoresRacks.is_on();
        has_seat.then(|| jurors + 2 * usize::from(is_there(&self.master)))
    }

    pub fn crowding(&self) -> usize {
        let all = self.backups.iter().chain([&self.master]);
        all.map(|&it| self.added_by(it).saturating_sub(1))
            .sum::<usize>()
            / 2
    }

    /// The place of the backup that shares its rack with the most others.
    pub fn most_crowded(&self) -> Option<usize> {
        (0..self.backups.len()).max_by_key(|&place| self.added_by(self.backups[place]))
    }

    /// Whether the loss of one rack would leave no backup.
    pub fn is_exposed(&self) -> bool {
        let mut racks = self.backups.iter();
        let first = racks.next();
        first.is_some_and(|first| first.is_some() && racks.all(|rack| rack == first))
    }
}

/// The least crowding that three backups on different machines can have, among these.
pub fn least_crowding<'a>(
    master: &'a Profile,
    candidates: impl Iterator<Item = &'a Profile>,
) -> usize {
    let mut racks = Racks {
        master: master.rack.as_deref(),
        backups: Vec::new(),
    };
    let (mut machines, mut passed_over) = (BTreeSet::new(), Vec::new());
    for candidate in candidates.filter(|it| machines.insert(&it.machine)) {
        let rack = candidate.rack.as_deref();
        if racks.added_by(rack) > 0 {
            passed_over.push(rack);
            continue;
        }
        racks.backups.push(rack);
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
        self.0.penalize(node, now, remembered);
    }

    pub fn note_progress(&mut self, node: NodeId, map: &ClusterMap) {
        self.0
            .forgive_all(|&failed| rack_of(failed, map) == rack_of(node, map));
    }

    pub fn racks<'a>(&self, map: &'a ClusterMap, now: Time) -> Vec<&'a str> {
        let recent = self.0.avoided(now);
        let mut racks: Vec<&str> = recent.filter_map(|&node| rack_of(node, map)).collect();
        racks.sort_unstable();
        let failures = racks.chunk_by(|one, next| one == next);
        let unreached = failures.filter(|failures| failures.len() >= FAILURES_IN_A_ROW);
        unreached.map(|failures| failures[0]).collect()
    }
}

pub fn rack_of(node: NodeId, map: &ClusterMap) -> Option<&str> {
    map.members.get(&node)?.profile.rack.as_deref()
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
