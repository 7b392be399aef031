//! What makes a turn cheaper where hundreds of nodes share a computer, and lets an heir pass them.
//!
//! There, each turn begins with the processor's caches full of other processes, and takes twenty times as
//! long as on a core of its own (journal/upkeep.md).

use rustix::process::{getpriority_process, setpriority_process};
use std::process::Command;

const NICENESS: i32 = 5;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A thread that is woken normally pushes its waker off the core. When nodes far outnumber cores, a
/// client or coordinator that writes to many of them is pushed off at every write. So a thread that
/// yields, and those that it starts, wait their turn instead.
pub struct Yielding {
    usual_niceness: i32,
    is_on: bool,
}

impl Yielding {
    /// For the calling thread.
    pub fn begin() -> Yielding {
        let mut it = Yielding {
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
        let mut yielding = Yielding::begin();
        assert_eq!(policy(), libc::SCHED_BATCH);
        yielding.set(false);
        assert_eq!(policy(), libc::SCHED_OTHER);
    }
}
