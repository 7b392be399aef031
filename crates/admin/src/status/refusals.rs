//! Why a cluster that serves every key may still not be well: it refuses writes, or could not record
//! a crash.

use super::some_of;
use scatterback_protocol::COPIES;
use scatterback_protocol::admin::{Figures, NodeStatus, Status};
use scatterback_protocol::map::Member;
use scatterback_protocol::map::spelling::key;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Serialize)]
pub struct Refusals {
    /// Their owners are up, and take no writes.
    pub slots_read_only: usize,
    /// Those with a node that is up, and whose disk has not failed.
    pub sound_machines: usize,
    /// They have lately answered `-OOM`.
    pub nodes_out_of_memory: usize,
    /// One sentence for each cause.
    pub causes: Vec<String>,
}

impl Refusals {
    pub fn of(status: &Status) -> Refusals {
        let up = || status.nodes.iter().filter(|node| node.member.up);
        let owners = |is_so: fn(Figures) -> bool| {
            Vec::from_iter(up().filter(|it| it.slots > 0 && it.health.is_some_and(is_so)))
        };
        let names = |nodes: &[&NodeStatus]| {
            some_of(&Vec::from_iter(
                nodes.iter().map(|it| &it.member.profile.name),
            ))
        };
        let machines = |is_fit: fn(&Member) -> bool| {
            let fit = up().map(|it| &it.member).filter(|it| is_fit(it));
            BTreeSet::from_iter(fit.map(|it| &it.profile.machine)).len()
        };
        let sound_machines = machines(|it| !it.is_disk_failed);
        let roomy_machines = machines(|it| !it.is_disk_failed && !it.is_disk_low);
        let (read_only, full) = (
            owners(|it| !it.takes_writes),
            owners(|it| it.is_out_of_memory),
        );
        let slots_read_only = read_only.iter().map(|it| it.slots).sum();
        let (needed, mut causes) = (COPIES + 1, Vec::new());
        if slots_read_only > 0 {
            let why = if sound_machines < needed {
                format!(
                    "a write needs {needed} machines with sound disks, and {sound_machines} are up"
                )
            } else if roomy_machines < needed {
                format!("only {roomy_machines} machines have disks that are not nearly full")
            } else {
                format!("{} cannot reach three backups with room", names(&read_only))
            };
            causes.push(format!("{slots_read_only} slots take no writes: {why}"));
        }
        if !status.clocks.unsettled.is_empty() {
            causes.push(format!(
                "the time is unknown on {}, so no lifetimes are set: start the nodes that are down, or drain them. After a step of the clocks, mend those or run `scatterback accept-time`",
                some_of(&status.clocks.unsettled)
            ));
        }
        if !full.is_empty() {
            causes.push(format!(
                "writes get -OOM: no memory is left on {}",
                names(&full)
            ));
        }
        Refusals {
            slots_read_only,
            sound_machines,
            nodes_out_of_memory: full.len(),
            causes,
        }
    }
}

/// The machines and racks that count twice, because their nodes joined under release 0.1.0.
pub(crate) fn double_names(status: &Status) -> Option<String> {
    let mut spellings = BTreeMap::<_, BTreeSet<_>>::new();
    for NodeStatus { member, .. } in status.nodes.iter().filter(|it| it.member.up) {
        let names = [Some(&member.profile.machine), member.profile.rack.as_ref()];
        for (kind, name) in names.into_iter().flatten().enumerate() {
            spellings.entry((kind, key(name))).or_default().insert(name);
        }
    }
    let doubles = spellings.values().filter(|it| it.len() > 1);
    let doubles = Vec::from_iter(doubles.map(|it| format!("{it:?}")));
    (!doubles.is_empty()).then(|| {
        let names = some_of(&doubles);
        format!("{names} name the same machine or rack, and count apart until their nodes restart")
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::tests::{health, made_up};

    #[test]
    fn each_cause_of_refused_writes_is_named() {
        let mut status = made_up(6);
        assert!(Refusals::of(&status).causes.is_empty());
        let cause = |status: &Status| Refusals::of(status).causes.join("\n");
        health(&mut status, 0).takes_writes = false;
        assert!(cause(&status).contains("node-0 cannot reach"));
        (3..6).for_each(|node| status.nodes[node].member.is_disk_low = true);
        assert!(cause(&status).contains("nearly full"));
        (3..6).for_each(|node| status.nodes[node].member.up = false);
        assert!(cause(&status).contains("and 3 are up"));
        health(&mut status, 1).is_out_of_memory = true;
        assert!(cause(&status).contains("no memory is left on node-1"));
    }

    #[test]
    fn a_machine_that_counts_twice_is_named() {
        let mut status = made_up(6);
        assert_eq!(double_names(&status), None);
        status.nodes[1].member.profile.machine = "M0".into();
        assert!(double_names(&status).unwrap().contains(r#"{"M0", "m0"}"#));
    }
}
