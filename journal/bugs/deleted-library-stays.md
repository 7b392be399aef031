# A deleted library of functions outlived the switch

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/deleted_library_stays`.

**How it showed.** A cluster deleted a library while `follow` was away beyond the backlog. The switch succeeded, and the function still ran.

**The cause.** Each master of a cluster has its own libraries, so one master's snapshot could only add. The comparison looked only for missing ones.

**The fix.** A new copy and each comparison delete the libraries that `follow` has loaded and that no master has.

**The cost.** One `FUNCTION DUMP` from each master, if there are libraries.

**Tested by** `a_library_that_a_cluster_has_deleted_unseen_goes_with_the_next_copy`.
