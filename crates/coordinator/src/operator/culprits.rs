//! The cluster's hottest and largest keys, from what each node has last said of its own.

use scatterback_protocol::culprits::{Culprit, Culprits, RANKS};
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{NodeId, Time};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// A node that has any tells of them every second.
const BELIEVED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Sightings(BTreeMap<NodeId, (Time, Box<Culprits>)>);

impl Sightings {
    pub fn hear(&mut self, node: NodeId, culprits: Option<Box<Culprits>>, now: Time) {
        self.0.extend(culprits.map(|it| (node, (now, it))));
    }

    pub fn of_cluster(&self, map: &ClusterMap, now: Time) -> Culprits {
        let (mut all, mut hot) = (Culprits::default(), BTreeMap::<_, Culprit>::new());
        let owner = |it: &Culprit| map.owner(map.assignment_of(it.slot)?);
        for (&node, (_, own)) in self.0.iter().filter(|it| now < it.1.0 + BELIEVED_FOR) {
            all.needs_login |= own.needs_login;
            // A request across slots counts where it has run, and after a move one node's rate fades as another's grows.
            for it in &own.hot_keys {
                (hot.entry(&it.key))
                    .and_modify(|sum| sum.amount += it.amount)
                    .or_insert(it.clone());
            }
            let is_its = |it: &&Culprit| owner(it).is_some_and(|it| it.id == node);
            (all.large_keys).extend(own.large_keys.iter().filter(is_its).cloned());
        }
        all.hot_keys.extend(hot.into_values());
        for list in [&mut all.hot_keys, &mut all.large_keys] {
            list.sort_by_key(|it| Reverse(it.amount));
            list.truncate(RANKS);
            for it in list {
                it.node = owner(it).map_or("no node".into(), |it| it.profile.name.clone());
            }
        }
        all
    }
}
