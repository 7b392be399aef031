# A seed of the simulator did not replay

**State:** fixed. Users could not meet it, but it could fail CI now and then.

**Who found it.** The sweep's own second run of seed 150, at a6b27059, on a busy machine.

**How it showed.** 24 runs gave three different fingerprints. The traces agreed until one node's messages were a few microseconds late, with nothing before to explain it.

**The cause.** A job's thread is stepped by the simulator, but once dismissed it ran to its end freely. What it shared was thus released at a moment of real time.
We take the reader of that moment to be a trade, which frees its copies only if it holds the last reference, but did not trace it.

**Wrong guesses.** A randomly seeded hash map, and real figures in a node's report that would change its size. The fingerprints still differed without address randomisation, and their shares changed with the load.

**The fix.** Dropping a stepped worker waits for its thread's work to end. Real nodes do not wait. 60 runs then gave one fingerprint.

**The test.** `a_stepped_thread_has_let_go_of_everything_once_it_is_dismissed` failed without the fix.
