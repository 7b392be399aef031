//! Which builds a cluster's nodes and coordinators run.

use super::some_of;
use scatterback_protocol::Build;
use scatterback_protocol::admin::{NodeStatus, Status};
use std::collections::BTreeMap;

/// The names of the processes that run each build, as far as that is known.
pub(crate) struct Versions(BTreeMap<Option<Build>, Vec<String>>);

impl Versions {
    pub(crate) fn of(status: &Status) -> Versions {
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        let mut note = |build, name| versions.entry(build).or_default().push(name);
        // A coordinator often has the name of the node on its host.
        note(
            status.build,
            format!("{} (the coordinator)", status.coordinator),
        );
        for standby in &status.standbys {
            note(
                Some(standby.build),
                format!("the standby at {}", standby.addr),
            );
        }
        let mut nodes = Vec::from_iter(status.nodes.iter().filter(|it| it.health.is_some()));
        nodes.sort_by_key(|it| (it.member.profile.name.len(), &it.member.profile.name));
        for node in nodes {
            note(build_of(node), node.member.profile.name.clone());
        }
        Versions(versions)
    }

    pub(crate) fn are_mixed(&self) -> bool {
        self.0.len() > 1
    }

    /// A line for each build.
    pub(crate) fn describe(&self) -> Vec<String> {
        let describe = |(build, names): (&Option<Build>, &Vec<String>)| {
            let build = build.map_or("a later one".into(), |it| it.to_string());
            match self.are_mixed() {
                true => format!("{build} on {}", some_of(names)),
                false => build,
            }
        };
        let (unknown, known): (Vec<_>, Vec<_>) = self.0.iter().partition(|it| it.0.is_none());
        known.into_iter().chain(unknown).map(describe).collect()
    }
}

/// None if the node has not been heard.
pub(crate) fn build_of(node: &NodeStatus) -> Option<Build> {
    node.health?.build
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::tests::{health, made_up};
    use scatterback_protocol::admin::StandbyStatus;

    #[test]
    fn each_process_is_named_once_the_builds_differ() {
        let (version, commit) = ([0, 2, 0], Some(0xab));
        let (mut status, build) = (made_up(2), Some(Build { version, commit }));
        (status.coordinator, status.build) = ("first".into(), build);
        (0..2).for_each(|node| health(&mut status, node).build = build);
        assert_eq!(Versions::of(&status).describe(), ["0.2.0 (000000ab)"]);

        let (version, commit) = ([0, 1, 0], None);
        let (addr, build) = (([10, 0, 0, 1], 9).into(), Build { version, commit });
        status.standbys.push(StandbyStatus { addr, build });
        health(&mut status, 1).build = Some(build);
        let expected = [
            "0.1.0 on the standby at 10.0.0.1:9, node-1",
            "0.2.0 (000000ab) on first (the coordinator), node-0",
        ];
        assert_eq!(Versions::of(&status).describe(), expected);
    }
}
