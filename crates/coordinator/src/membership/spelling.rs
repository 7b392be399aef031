//! Gives each machine, rack and zone one spelling in the map, so that all else can compare names as
//! they are.
//!
//! A node that joins takes the spelling that the map has already. No running node's entry changes,
//! since its master would then take its own machine for another.

use crate::store::State;
use scatterback_protocol::map::Profile;
use scatterback_protocol::map::site::{Domain, Site};
use scatterback_protocol::map::spelling::{is_one_machine, key, visible};

/// Respells the machine, the zone and the rack of a node that asks to join.
pub fn unify(profile: &mut Profile, state: &State) {
    let members = || state.map.members.values().map(|it| &it.profile);
    let witnesses = state
        .witnesses
        .iter()
        .map(|(name, it)| (name, &*it.machine));
    let machines = members()
        .map(|it| (&it.name, &*it.machine))
        .chain(witnesses);
    respell(
        &mut profile.machine,
        &profile.name,
        machines,
        is_one_machine,
    );
    let shares_kernel = |it: &&Profile| it.boot_id.is_some() && it.boot_id == profile.boot_id;
    if let Some(neighbour) = members().find(shares_kernel) {
        profile.machine.clone_from(&neighbour.machine);
    }
    if let Some(rack) = &mut profile.rack {
        if let Some(mut zone) = Site::of(Some(rack)).name(Domain::Zone).map(String::from) {
            let zones = members().filter_map(|it| Some((&it.name, it.site().name(Domain::Zone)?)));
            let place = ..zone.len();
            respell(&mut zone, &profile.name, zones, str::eq);
            rack.replace_range(place, &zone);
        }
        let racks = members().filter_map(|it| Some((&it.name, it.rack.as_deref()?)));
        respell(rack, &profile.name, racks, str::eq);
    }
}

/// A store of release 0.1.0 may have several spellings. All then move to the least, whose own node
/// keeps it, so one is left once each node has restarted.
fn respell<'a>(
    name: &mut String,
    node: &str,
    known: impl Iterator<Item = (&'a String, &'a str)>,
    are_alike: fn(&str, &str) -> bool,
) {
    let wanted = key(name);
    let alike = Vec::from_iter(known.filter(|(_, spelling)| are_alike(&key(spelling), &wanted)));
    let least = alike.iter().map(|(_, spelling)| *spelling).min();
    let is_shared = alike.iter().any(|(other, _)| *other != node);
    *name = (least.filter(|_| is_shared).map(String::from)).unwrap_or_else(|| visible(name));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join(known: &[(String, String)], node: &str, spelling: &str) -> String {
        let mut name = spelling.into();
        respell(
            &mut name,
            node,
            known.iter().map(|(node, it)| (node, &**it)),
            is_one_machine,
        );
        name
    }

    #[test]
    fn a_node_takes_the_spelling_that_its_machine_has() {
        let known = [("a".into(), "Kv2".into())];
        for spelling in [
            "kv2",
            "KV2 ",
            "kv2\r",
            "\u{feff}kv2",
            "kv2.",
            "\"kv2\"",
            "kv2\u{a0}",
            "\u{ff4b}v2",
            "kv2.example.com",
        ] {
            assert_eq!(join(&known, "b", spelling), "Kv2");
        }
        assert_eq!(join(&known, "b", "kv20\r"), "kv20");
        assert_eq!(join(&known, "a", "kv2"), "kv2");
    }

    #[test]
    fn a_short_name_joins_a_full_one_but_two_full_ones_stay_apart() {
        let known = [
            ("a".into(), "kv2.east".into()),
            ("b".into(), "10.0.0.1".into()),
        ];
        let joined = ["kv2", "kv2.west", "10"].map(|it| join(&known, "c", it));
        assert_eq!(joined, ["kv2.east", "kv2.west", "10"]);
    }

    #[test]
    fn containers_that_share_a_kernel_are_one_machine() {
        let mut state = crate::testing::store(1).draft().clone();
        let first = &mut state.map.members.values_mut().next().unwrap().profile;
        first.boot_id = Some(7);
        let first = first.clone();
        for (boot_id, expected) in [(Some(7), &*first.machine), (Some(8), "own"), (None, "own")] {
            let (name, machine) = ("second".into(), "own".into());
            let mut second = Profile {
                name,
                machine,
                boot_id,
                ..first.clone()
            };
            unify(&mut second, &state);
            assert_eq!(second.machine, expected);
        }
    }

    #[test]
    fn the_spellings_in_an_old_store_become_one_in_any_order_of_restarts() {
        for order in [
            [0, 1, 2],
            [0, 2, 1],
            [1, 0, 2],
            [1, 2, 0],
            [2, 0, 1],
            [2, 1, 0],
        ] {
            let mut known = ["m", "M", "m "].map(|it| (format!("on {it}"), it.to_owned()));
            for node in order {
                known[node].1 = join(&known, &known[node].0, &known[node].1);
            }
            assert!(known.iter().all(|it| it.1 == "M"), "{known:?}");
        }
    }
}
