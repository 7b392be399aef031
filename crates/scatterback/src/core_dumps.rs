//! Keeps keys, passwords and data out of core dumps, where a limit has turned those off.
//!
//! Linux ignores a limit of 0 if it hands dumps to a program, such as apport. It does heed the filter of what
//! they hold, which also passes to the watcher, the keeper and etcd.

use rustix::process::{Resource, getrlimit};

pub fn leave_memory_out_if_unwanted() {
    if getrlimit(Resource::Core).current == Some(0) {
        // A kernel that cannot make dumps has no such file.
        drop(std::fs::write("/proc/self/coredump_filter", "0"));
    }
}
