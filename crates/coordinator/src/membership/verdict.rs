//! Decides whether a suspect that has not answered its probe is dead.
//!
//! A *witness* is another node that was pinged together with the suspect. Its answer shows that the
//! coordinator itself is heard.

use crate::Ticks;
use scatterback_protocol::map::Profile;
use std::collections::{BTreeMap, BTreeSet};

/// When more machines than this fall silent together, and more than an eighth of all nodes,
/// overload or the network is the likelier cause. One rack's machines are not counted, since those
/// do fail together. Nor are those of any number of whole racks, as long as most nodes are left.
pub const WAVE_MACHINES: usize = 4;
/// When this many nodes have lately been slow to answer, the suspect may be just the slowest of
/// them. It then gets [`SLOW_ALLOWANCE`] times as long as they took.
const SLOW_NODES: usize = 3;
const SLOW_ALLOWANCE: Ticks = 4;

/// What is known of one suspect.
#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    /// How long it has been probed because its serving thread is missed.
    pub age: Ticks,
    pub has_no_pulse: bool,
    /// It is in a crowd, and a thread of it that waits for no core has answered.
    pub awaits_a_core: bool,
    /// Nothing listens at the suspect's address, although its machine answers.
    pub was_refused: bool,
    pub witnesses: usize,
    pub witnesses_heard: usize,
}

/// What holds for all suspects at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// How long a suspect has to answer.
    pub timeout: Ticks,
    /// The longest that any verdict waits.
    pub timeout_max: Ticks,
    /// Many machines have fallen silent together.
    pub is_wave: bool,
    /// The coordinator loses packets, so that any one of its connections may stall.
    pub is_lossy: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Dead,
    Wait,
    /// No witness has answered either, so it may be the coordinator that is cut off. The probe
    /// ends.
    Withheld,
}

pub fn judge(evidence: Evidence, conditions: Conditions) -> Verdict {
    let hears_any = evidence.witnesses_heard > 0;
    let hears_most = evidence.witnesses_heard * 2 > evidence.witnesses;
    let waited_longest = evidence.age >= conditions.timeout_max;

    let port_is_closed = evidence.was_refused && hears_any;
    let is_excused = conditions.is_lossy || evidence.awaits_a_core;
    let is_silent = evidence.has_no_pulse || evidence.age > conditions.timeout && !is_excused;
    let is_alone_in_silence = is_silent && hears_most && !conditions.is_wave;
    if port_is_closed || is_alone_in_silence || waited_longest && hears_any {
        Verdict::Dead
    } else if waited_longest {
        Verdict::Withheld
    } else {
        Verdict::Wait
    }
}

/// How long a suspect has to answer, given how long the slow nodes have lately taken.
pub fn timeout(usual: Ticks, mut slow_answers: Vec<Ticks>) -> Ticks {
    slow_answers.sort_unstable();
    let slow = slow_answers.iter().nth_back(SLOW_NODES - 1);
    usual.max(slow.map_or(0, |took| took * SLOW_ALLOWANCE))
}

/// Whether so many of the nodes that are up are silent that they have probably not all died.
pub fn is_wave<'a>(
    silent: impl Iterator<Item = &'a Profile>,
    up: impl Iterator<Item = &'a Profile>,
) -> bool {
    let silent = Vec::from_iter(silent);
    if silent.len() <= WAVE_MACHINES {
        return false;
    }
    let mut heard_by_rack = BTreeMap::<_, usize>::new();
    up.for_each(|node| *heard_by_rack.entry(&node.rack).or_default() += 1);
    let node_count: usize = heard_by_rack.values().sum();
    (silent.iter()).for_each(|node| *heard_by_rack.entry(&node.rack).or_default() -= 1);

    let machines: BTreeSet<_> = silent
        .iter()
        .map(|node| (&node.rack, &node.machine))
        .collect();
    let machines = Vec::from_iter(machines);
    let racks = machines.chunk_by(|one, next| one.0 == next.0);
    let named = racks.filter(|rack| rack[0].0.is_some());
    let largest = named.clone().map(<[_]>::len).max().unwrap_or(0);
    let whole = named.filter(|rack| {
        rack.len() > 1 && heard_by_rack[rack[0].0] == 0 && silent.len() * 2 < node_count
    });
    machines.len() - largest.max(whole.map(<[_]>::len).sum()) > WAVE_MACHINES.max(node_count / 8)
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;
    use crate::testing::member;

    #[test]
    fn when_a_suspect_is_dead() {
        for (case, age, was_refused, witnesses_heard, is_wave, expected) in [
            ("it still has time", 4, false, 5, false, Wait),
            ("its time is up", 5, false, 3, false, Dead),
            ("most witnesses are silent", 5, false, 2, false, Wait),
            ("many nodes are silent", 5, false, 5, true, Wait),
            ("its port is closed", 0, true, 1, true, Dead),
            ("all ports may be closed", 0, true, 0, false, Wait),
            ("a wave does not pass", 40, false, 1, true, Dead),
            ("nobody is heard", 40, true, 0, false, Withheld),
        ] {
            let evidence = Evidence {
                age,
                has_no_pulse: false,
                awaits_a_core: false,
                was_refused,
                witnesses: 5,
                witnesses_heard,
            };
            let conditions = Conditions {
                timeout: 4,
                timeout_max: 40,
                is_wave,
                is_lossy: false,
            };
            assert_eq!(judge(evidence, conditions), expected, "{case}");
        }
    }

    #[test]
    fn a_suspect_gets_longer_once_three_nodes_are_slow() {
        assert_eq!(timeout(4, vec![9, 9]), 4);
        assert_eq!(timeout(4, vec![9, 2, 3, 9]), 12);
    }

    #[test]
    fn a_zone_of_whole_racks_is_no_wave_while_most_nodes_are_left() {
        let up = Vec::from_iter((0..54).map(|node| Profile {
            rack: Some((node / 6).to_string()),
            ..member(node).profile
        }));
        assert!(!is_wave(up[..18].iter(), up.iter()));
        assert!(is_wave(up[..30].iter(), up.iter()));
        assert!(is_wave(up.iter().step_by(3), up.iter()));
    }

    #[test]
    fn one_rack_is_no_wave() {
        for (silent, in_one_rack, nodes, expected) in [
            (4, 0, 16, false),
            (5, 0, 16, true),
            (5, 0, 40, false),
            (12, 8, 16, false),
            (13, 8, 16, true),
        ] {
            let profile = |node| Profile {
                rack: (node < in_one_rack).then(|| "a".into()),
                ..member(node).profile
            };
            let profiles: Vec<_> = (0..nodes).map(profile).collect();
            assert_eq!(
                is_wave(profiles[..silent].iter(), profiles.iter()),
                expected,
                "{silent} of {nodes}"
            );
        }
    }
}
