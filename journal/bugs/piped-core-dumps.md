# A limit of 0 did not keep data out of core dumps that go to a program

**State:** fixed, by reading. We made no such dump, since `core_pattern` is a setting of the whole machine.

**Who found it.** An independent review of what we assume of systemd and Linux.

**Cause.** The units and the container relied on a limit of 0. Where `core_pattern` is a pipe, Linux leaves it to the handler whether to heed that.

**Fix.** Under that limit, the program clears its `coredump_filter` as it starts. A dump then has registers and no memory. The filter passes to the watcher, the keeper and etcd.

**Not chosen.** `PR_SET_DUMPABLE` ends when the process becomes etcd, and takes the process's own files in `/proc` from it, of which the keeper writes one.

**Cost.** To get a useful dump, raise the limit.

**Test.** `a_limit_of_0_keeps_memory_out_of_a_core_dump_that_is_made_all_the_same` checks the filter.
