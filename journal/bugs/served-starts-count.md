# A sound member of the store held back for 20 s because of starts that had succeeded

**State:** fixed.

**How it showed.** In random restarts of five real members. With three down and all of them back at once, the store took 21 s to return, and not 5 s. Sound members logged `etcd cannot start on this disk`.

**Cause.** [A start that had lengthened the log](store-damaged-database.md) counted as a failure if other members still ran, however long the member had served since. So the third start without a quorum in one boot was held back, even weeks later.

**Fix.** Such a start counts only if it was within four times `wait-for-members`. A member that fails less often than that leaves the others time to form a quorum without it.

**Test.** `a_member_that_has_served_after_each_start_does_not_hold_back`.

**Cost.** None. A member that is needed for the quorum and is killed twice in a row, each time within 20 s of its start, still cannot be told from one whose etcd fails.

**Attacked.** Nothing was found. The test fails without the fix, and the three tests of damaged databases pass with it. The rest was only read.
The count only decides who goes first, and the shown logs still guard commits. The age is that of the file, which is read before this start rewrites it. A clock that has gone back gives the old behaviour, and one that jumps ahead forgets starts once.
A start that has left the log as it was still counts at any age, so a damaged database holds back however slowly it is restarted.
