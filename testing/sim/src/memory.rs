//! Looks into a master's memory, for what no client would notice until it ran out.

use crate::clients::Key;
use crate::world::{Id, World};
use scatterback_log::{FieldTimes, Kind, Log, Write};
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::{Slot, SlotRange};
use std::collections::BTreeSet;

/// What one master's log may hold, once the sweeps have freed what nobody needs.
pub(crate) struct MemoryAudit {
    node: Id,
    now_ms: u64,
    memory_bytes: u64,
    owned: BTreeSet<Slot>,
    /// All its slots, with keys or without. A reader of the feed may leave a floor in any.
    served: Vec<SlotRange>,
    /// The slots that it owns and that the workload does not use, if any loss has left scars.
    without_keys: BTreeSet<Slot>,
    /// In these slots, an accepted loss may have taken a collection's anchor and left its pages.
    torn: BTreeSet<Slot>,
}

impl MemoryAudit {
    pub fn new(world: &World, node: Id) -> MemoryAudit {
        let slots_where = |wanted: &dyn Fn(&Key) -> bool| {
            let keys = world.workload.keys.iter().filter(|key| wanted(key));
            keys.map(|key| key.slot).collect()
        };
        let used: BTreeSet<Slot> = slots_where(&|_| true);
        let wounded = world
            .observer
            .map
            .losses
            .wounds()
            .iter()
            .flat_map(|it| &it.slots);
        let wounded = wounded.flat_map(|it| it.iter());
        MemoryAudit {
            without_keys: wounded
                .filter(|&it| !used.contains(&it) && world.observer.owner(it) == Some(node))
                .collect(),
            node,
            now_ms: world.processes[node].wall_ms(world.now),
            memory_bytes: world.setup.memory_bytes + world.setup.segment_bytes as u64 / 2,
            owned: slots_where(&|key| world.observer.owner(key.slot) == Some(node)),
            served: Vec::from_iter(
                (world.observer.map.assignments().map(|it| it.slots))
                    .filter(|it| world.observer.owner(it.first) == Some(node)),
            ),
            torn: slots_where(&|key| key.forfeited),
        }
    }

    /// Nothing may be live but the owned keys and their receipts, and the log must have counted
    /// those right.
    pub fn check(&self, log: &Log) -> Result<(), String> {
        let node = self.node;
        let (mut key_count, mut entry_bytes) = (0, 0);
        for (slot, _) in log.slot_sizes() {
            let mut entries = Vec::new();
            log.scan(slot, 0, usize::MAX, |entry| entries.push(entry));
            let has_collection =
                self.torn.contains(&slot) || entries.iter().any(|it| it.kind == Kind::Root);
            for entry in &entries {
                let fault = match entry.kind {
                    // A lost head leaves one in each slot of its log, and the operator ends only the workload's.
                    Kind::Scar if self.without_keys.contains(&slot) => continue,
                    Kind::Floor if self.served.iter().any(|it| it.contains(slot)) => continue,
                    _ if !self.owned.contains(&slot) => "in a slot that it does not own",
                    _ if entry
                        .expires_at_ms
                        .is_some_and(|at| Calendar::default().end_ms(at) < self.now_ms) =>
                    {
                        "that has expired"
                    }
                    _ if FieldTimes::of(entry.kind, entry.value).is_some_and(|it| {
                        it.lanes()
                            .any(|it| Calendar::default().end_ms(it.due_ms) < self.now_ms)
                    }) && !self.torn.contains(&slot) =>
                    {
                        "with a field that has expired"
                    }
                    Kind::Page | Kind::Anchor if !has_collection => "of a collection that is gone",
                    Kind::Intent | Kind::Decision | Kind::Promise | Kind::Verdict => {
                        "of a commit that has ended"
                    }
                    _ => continue,
                };
                let key = entry.key.escape_ascii();
                return Err(format!("n{node} keeps a {:?} {fault}: {key}", entry.kind));
            }
            key_count += entries.iter().filter(|it| it.kind.is_key()).count() as u64;
            entry_bytes += entries
                .iter()
                .map(|&it| Write::from(it).encoded_bytes())
                .sum::<usize>() as u64;
        }
        let usage = log.usage();
        if (usage.keys, usage.live_entry_bytes) != (key_count, entry_bytes)
            || usage.used_bytes > self.memory_bytes
        {
            return Err(format!(
                "n{node} has {key_count} keys and {entry_bytes} bytes, and reports {usage:?}"
            ));
        }
        Ok(())
    }
}
