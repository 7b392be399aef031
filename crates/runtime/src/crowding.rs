//! What makes a turn cheaper where hundreds of nodes share a computer, and lets an heir pass them.
//!
//! There, each turn begins with the processor's caches full of other processes, and takes twenty times as
//! long as on a core of its own (journal/upkeep.md).

use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use scatterback_protocol::Addr;
use std::net::IpAddr;
use std::process::Command;

const NICENESS: i32 = 5;
/// Left to itself, Linux queues a hundred nodes on one core while others have ten (journal/crowded-machine.md).
const CORES: usize = 2;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A thread that is woken normally pushes its waker off the core. When nodes far outnumber cores, a
/// client or coordinator that writes to many of them is pushed off at every write. So a thread that
/// yields, and those that it starts, wait their turn instead. They also keep to a few cores.
pub struct Yielding {
    usual_niceness: i32,
    /// Those that it may use, and those that it keeps to.
    cores: Option<(CpuSet, CpuSet)>,
    is_on: bool,
}

impl Yielding {
    /// For the calling thread. Nodes whose addresses or ports follow each other share the cores evenly.
    pub fn begin(addr: Addr) -> Yielding {
        let host = match addr.ip() {
            IpAddr::V4(ip) => ip.to_bits() as u16,
            IpAddr::V6(ip) => ip.to_bits() as u16,
        };
        let seat = usize::from(host) + usize::from(addr.port());
        let with_few = |all: CpuSet| {
            let (ring, mut few) = (
                (0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it)).cycle(),
                CpuSet::new(),
            );
            (ring.skip(seat % all.count() as usize).take(CORES)).for_each(|it| few.set(it));
            (all, few)
        };
        let mut it = Yielding {
            cores: sched_getaffinity(None).ok().map(with_few),
            usual_niceness: getpriority_process(None).unwrap_or(0),
            is_on: false,
        };
        it.set(true);
        it
    }

    /// To get its niceness back, a thread needs root or a limit that allows it. Without, it still stops
    /// waiting for others' turns to end.
    #[expect(unsafe_code)]
    pub(crate) fn set(&mut self, is_on: bool) {
        if std::mem::replace(&mut self.is_on, is_on) == is_on {
            return;
        }
        let (policy, niceness) = match is_on {
            true => (libc::SCHED_BATCH, self.usual_niceness + NICENESS),
            false => (libc::SCHED_OTHER, self.usual_niceness),
        };
        // SAFETY: the parameter outlives the call.
        unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
        setpriority_process(None, niceness).ok();
        if let Some((all, few)) = &self.cores {
            sched_setaffinity(None, if is_on { few } else { all }).ok();
        }
    }
}

/// Has the program's code mapped in huge pages, where the kernel and the file system can do that. The
/// linker must have aligned it.
#[expect(unsafe_code)]
pub fn map_code_in_huge_pages() {
    /// Linux has it from 6.1 on.
    const MADV_COLLAPSE: libc::c_int = 25;
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let start = (&raw const __executable_start).addr();
    let (start, end) = (
        start.next_multiple_of(HUGE_PAGE_BYTES),
        (&raw const etext).addr(),
    );
    for page in (start..end.saturating_sub(HUGE_PAGE_BYTES - 1)).step_by(HUGE_PAGE_BYTES) {
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: neither changes what the memory holds, or how it may be used.
            unsafe { libc::madvise(page as *mut libc::c_void, HUGE_PAGE_BYTES, advice) };
        }
    }
}

/// The process gets the same addresses as all others that are started so, and thus finds its branches
/// known to the processor. That gives up a defence against exploits, so it is only for test clusters.
#[expect(unsafe_code)]
pub fn use_fixed_addresses(command: &mut Command) {
    const QUERY: libc::c_ulong = 0xffff_ffff;
    // SAFETY: the closure makes only system calls, which take no pointers.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(command, || {
            let persona = libc::personality(QUERY);
            if persona >= 0 {
                libc::personality((persona | libc::ADDR_NO_RANDOMIZE) as libc::c_ulong);
            }
            Ok(())
        })
    };
}

/// The process gets a session of its own. Where Linux shares the cores between sessions, as it does outside control
/// groups, a whole crowd then weighs no more than it does. That needs no privilege.
#[expect(unsafe_code)]
pub fn stand_apart(command: &mut Command) {
    // SAFETY: the closure makes only a system call, which takes no pointers.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(command, || {
            Ok(rustix::process::setsid().map(drop)?)
        })
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_stops_yielding_when_told_to() {
        let policy = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            let policy = stat.rsplit_once(')').unwrap().1.split_whitespace().nth(38);
            policy.unwrap().parse::<i32>().unwrap()
        };
        let cores = || sched_getaffinity(None).unwrap().count() as usize;
        let (all, mut yielding) = (cores(), Yielding::begin(([127, 0, 0, 1], 7000).into()));
        assert_eq!((policy(), cores()), (libc::SCHED_BATCH, all.min(CORES)));
        yielding.set(false);
        assert_eq!((policy(), cores()), (libc::SCHED_OTHER, all));
    }
}
