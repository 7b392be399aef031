//! Which threads a node has for its budget of cores, and whether they wait awake (journal/budget-of-cores.md).

use crate::flags::Choice;
use clap::Args;
use scatterback_runtime::{Cores, PortThreads};
use std::num::NonZeroUsize;

pub const CORES_FOR_REPLICATION_THREAD: usize = 4;
pub const CORES_FOR_ANSWERING_THREAD: usize = 6;
/// The serving and replication threads, and the disk's worker.
const OTHER_POLLERS: usize = 3;
/// Beyond this, the serving thread is the limit.
const PORT_THREADS_MAX: usize = 12;

#[derive(Args)]
#[group(id = "threads")]
pub struct Flags {
    /// How many cores this node may count as its own, which decides what threads it has. Divide a machine's
    /// cores among the nodes on it [default: all that the node may use]
    #[arg(long, value_name = "COUNT")]
    cores: Option<NonZeroUsize>,
    /// Whether a busy node polls for requests instead of sleeping. With auto, each thread does so unless other
    /// programs keep taking its core, and none does on a single core or under a CPU quota
    #[arg(long, default_value = "auto")]
    spin: Choice,
    /// The same as --spin off --replication-thread off
    #[arg(long, conflicts_with_all = crate::config::NO_SPIN_PARTS)]
    no_spin: bool,
    /// Whether replication has a thread of its own, so that reads do not wait behind it. With auto,
    /// it has one if --cores is at least four
    #[arg(long, default_value = "auto")]
    replication_thread: Choice,
    /// Whether a node with a replication thread has another that confirms other nodes' reads. With
    /// auto, it has one if --cores is at least six
    #[arg(long, default_value = "auto")]
    answering_thread: Choice,
    /// How many further threads read and write clients' sockets, and answer plain reads. With auto, a node
    /// that has a replication thread uses as many as its load needs, up to what its cores allow
    #[arg(long, value_name = "COUNT", default_value = "auto", value_parser = port_threads)]
    port_threads: PortThreadsFlag,
}

/// None is auto.
#[derive(Clone, Copy)]
struct PortThreadsFlag(Option<usize>);

#[derive(Debug, PartialEq, Eq)]
pub struct Threads {
    pub has_replication_thread: bool,
    pub has_answering_thread: bool,
    pub port_threads: PortThreads,
    pub spins: bool,
}

impl Flags {
    pub fn choose(&self, cores: Cores, is_crowded: bool) -> Threads {
        let budget = self.cores.map_or(cores.count, usize::from);
        let has_replication_thread = match self.replication_thread {
            Choice::Auto if self.no_spin || is_crowded => false,
            Choice::Auto => budget >= CORES_FOR_REPLICATION_THREAD,
            choice => choice == Choice::On,
        };
        let has_answering_thread = has_replication_thread
            && match self.answering_thread {
                Choice::Auto => budget.min(cores.count) >= CORES_FOR_ANSWERING_THREAD,
                choice => choice == Choice::On,
            };
        let port_threads = match self.port_threads.0 {
            Some(count) => PortThreads::Always(count),
            None if has_replication_thread => PortThreads::AsNeeded {
                most: port_threads_for(cores.count),
                cores: (budget.min(cores.count))
                    .saturating_sub(OTHER_POLLERS + usize::from(has_answering_thread)),
            },
            None => PortThreads::Always(0),
        };
        let spins = match self.spin {
            Choice::Auto => !(self.no_spin || is_crowded) && cores.allow_spinning(),
            choice => choice == Choice::On,
        };
        Threads {
            has_replication_thread,
            has_answering_thread,
            port_threads,
            spins,
        }
    }

    pub fn insists_on_spinning(&self) -> bool {
        self.spin == Choice::On
    }
}

fn port_threads(text: &str) -> Result<PortThreadsFlag, String> {
    match text.parse() {
        Ok(count @ ..=64) => Ok(PortThreadsFlag(Some(count))),
        _ if text == "auto" => Ok(PortThreadsFlag(None)),
        _ => Err("expected auto, or a number up to 64".into()),
    }
}

/// The serving, replication and answering threads and the disk's worker get a core each. On a small machine
/// that would leave cores idle (journal/port-threads.md).
fn port_threads_for(cores: usize) -> usize {
    (cores.saturating_sub(4).clamp(4, PORT_THREADS_MAX)).min(cores)
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        flags: Flags,
    }

    fn choose(line: &str, count: usize, has_quota: bool) -> Threads {
        let flags = Line::parse_from(format!("node {line}").split_whitespace()).flags;
        flags.choose(Cores { count, has_quota }, false)
    }

    #[test]
    fn the_budget_decides_the_threads_and_the_machine_how_far_a_flood_may_take_them() {
        let as_needed = |most, cores| PortThreads::AsNeeded { most, cores };
        for (line, count, expected) in [
            ("", 2, (false, false, PortThreads::Always(0))),
            ("--cores 2", 32, (false, false, PortThreads::Always(0))),
            ("", 4, (true, false, as_needed(4, 1))),
            ("--cores 4", 32, (true, false, as_needed(12, 1))),
            ("--cores 7", 32, (true, true, as_needed(12, 3))),
            ("", 16, (true, true, as_needed(12, 12))),
        ] {
            let it = choose(line, count, false);
            let found = (
                it.has_replication_thread,
                it.has_answering_thread,
                it.port_threads,
            );
            assert_eq!(found, expected, "{line} on {count}");
        }
    }

    #[test]
    fn only_the_operator_can_have_a_quota_spent_on_polling() {
        assert!(choose("", 8, false).spins && choose("--spin on", 8, true).spins);
        assert!(!choose("--cores 4", 8, true).spins && !choose("--no-spin", 8, false).spins);
    }
}
