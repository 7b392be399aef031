//! Looks into the masters' memory, for what no client would notice until it ran out.

use crate::clients::{Command, KeyKind, Request};
use crate::failure::Promise;
use crate::world::process::Program;
use crate::world::{Id, World};
use scatterback_log::{Entry, Kind, Log};
use scatterback_protocol::Slot;
use std::collections::BTreeSet;
use std::time::Duration;

/// In failure timeouts: how long the sweeps may take to free what nobody needs.
const SWEEP_TIMEOUTS: u32 = 100;

impl World {
    /// For a healthy cluster. Deletes the hashes, and demands that soon no master holds anything
    /// live but the keys that are left and their receipts, and that each has counted that right.
    pub fn demand_clean_memory(&mut self) {
        let hashes = self.keys(|key| key.kind == KeyKind::Hash).into_iter();
        let command = Command::Delete;
        let client = self.begin(
            &hashes
                .map(|key| Request { key, command })
                .collect::<Vec<_>>(),
        );
        self.finish(client, self.timeout() * SWEEP_TIMEOUTS);
        let deadline = self.now + self.timeout() * SWEEP_TIMEOUTS;
        while let Err(complaint) = self.nodes().try_for_each(|node| self.audit_memory(node)) {
            if self.now > deadline {
                Promise::Limits.fail(complaint);
            }
            self.run_for(self.timeout() / 2);
        }
    }

    /// None unless the node is running, and has joined.
    pub fn log_in_memory(&mut self, node: Id) -> Option<&Log> {
        match &mut self.processes[node].process.as_mut()?.program {
            Program::Node(node) => node.log(),
            Program::Coordinator(_) => None,
        }
    }

    fn audit_memory(&mut self, node: Id) -> Result<(), String> {
        let now_ms = self.processes[node].wall_origin_ms
            + Duration::from_nanos(self.now.0).as_millis() as u64;
        let memory_bytes = self.setup.memory_bytes + self.setup.segment_bytes as u64 / 2;
        let keys = &self.workload.keys;
        let slots_where = |wanted: &dyn Fn(&_) -> bool| -> BTreeSet<Slot> {
            keys.iter()
                .filter(|key| wanted(key))
                .map(|key| key.slot)
                .collect()
        };
        let owned = slots_where(&|key| self.observer.owner(key.slot) == Some(node));
        // An accepted loss may take a collection's anchor and leave its pages.
        let torn = slots_where(&|key| key.forfeited);
        let Some(log) = self.log_in_memory(node) else {
            return Ok(());
        };
        let (mut key_count, mut entry_bytes) = (0, 0);
        for (slot, _) in log.slot_sizes() {
            let mut entries = Vec::new();
            log.scan(slot, 0, usize::MAX, |entry| entries.push(entry));
            let has_collection =
                torn.contains(&slot) || entries.iter().any(|it| it.kind == Kind::Root);
            for entry in &entries {
                let fault = match entry.kind {
                    _ if !owned.contains(&slot) => "in a slot that it does not own",
                    _ if entry.expires_at_ms.is_some_and(|at| at < now_ms) => "that has expired",
                    Kind::Page | Kind::Anchor if !has_collection => "of a collection that is gone",
                    _ => continue,
                };
                let key = entry.key.escape_ascii();
                return Err(format!("n{node} keeps a {:?} {fault}: {key}", entry.kind));
            }
            key_count += entries.iter().filter(|it| it.kind.is_key()).count() as u64;
            entry_bytes += entries.iter().map(encoded_bytes).sum::<usize>() as u64;
        }
        let usage = log.usage();
        if (usage.keys, usage.live_entry_bytes) != (key_count, entry_bytes)
            || usage.used_bytes > memory_bytes
        {
            return Err(format!(
                "n{node} has {key_count} keys and {entry_bytes} bytes, and reports {usage:?}"
            ));
        }
        Ok(())
    }
}

fn encoded_bytes(
    &Entry {
        kind,
        expires_at_ms,
        key,
        value,
        ..
    }: &Entry,
) -> usize {
    scatterback_log::Write {
        kind,
        expires_at_ms,
        key,
        value,
    }
    .encoded_bytes()
}
