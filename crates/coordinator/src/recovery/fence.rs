//! Whether a master can still get a lease, where no jury's votes settle that (rule: lease-without-writes).
//!
//! A name and an address do not tell a restart from a second machine, beside which the first may still
//! run. A disk does, since only one process at a time can use it, unless it has been copied or given to
//! another machine (rule: copies-are-not-originals).

use super::replica_map::{Answer, ReplicaMap};
use crate::store::{LogRecord, Process};
use scatterback_probes::Mutant;
use scatterback_protocol::segment::ReadOnly;

/// Whether this head that takes no writes will be granted no further lease.
pub fn is_fenced(replica_map: &ReplicaMap, read_only: &ReadOnly, record: &LogRecord) -> bool {
    let is_same_machine = |answer: &Answer, place: usize| {
        let (named, disk) = (
            read_only.incarnations.get(place),
            read_only.disks.get(place),
        );
        let mut files = replica_map.replicas_of(record.min_open_segment);
        let has_disk = disk.is_some_and(|&it| answer.disk_since == Some(it))
            || files.any(|(holder, file)| holder.node == answer.node && file.may_have_been_head());
        named.is_some_and(|&it| answer.process_since.unwrap_or(answer.incarnation) <= it)
            || has_disk && answer.has_stayed_since(|it| Some(&it) <= named)
    };
    let mut backups = read_only.backups.iter().enumerate();
    // A master that has exited, or has joined again with its disk, needs no lease refused.
    record.process == Process::Exited
        || is_succeeded(replica_map, record)
        || backups.any(|(place, &(node, addr))| {
            let answer = replica_map.answer(node).filter(|it| it.addr == addr);
            answer.is_some_and(|it| is_same_machine(it, place) || Mutant::NamesakeFences.is_on())
        })
}

/// Whether the master's node has joined again at its address, on its machine and with its disk.
pub fn is_succeeded(replica_map: &ReplicaMap, record: &LogRecord) -> bool {
    let disk = record.disk_since.unwrap_or(replica_map.log());
    let successor = replica_map.answer(record.node);
    let is_restart = |it: &Answer| {
        it.disk_since == Some(disk) && it.has_stayed_since(|since| since <= replica_map.log())
    };
    record.has_successor && successor.is_some_and(is_restart)
}
