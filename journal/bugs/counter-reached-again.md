# A master relied on a commit that the store had lost, because the store had reached its counter again

**State:** partly fixed.

**How it showed.** In the simulator. An idle master had its min open segment raised, and the store lost that commit. The master missed the next coordinator's question, which two machines may, so that one took over.
The master then saved a write and died. The recovery took the earlier head for the end, and the write was gone.

**The cause.** A master told its backups of a counter only with the first write that relied on it. By then the new coordinator had raised the counter to the same value, so their holding it proved nothing.

**The fix.** The next renewal of the lease tells the backups of every counter that the master relies on. A store that has lost that commit is then refused.

**The test.** `a_min_open_segment_that_only_its_master_was_told_is_not_lost_unnoticed` loses a write without the fix.

**The cost.** The backups of an idle master sync their identity files once after each new assignment or abandoned head. No message has changed.

**What is still open.** The one or two nodes that know of the lost commit may be paused, or cut off from all others, from that commit until a coordinator has taken over, and return before it has declared them dead.
They then go on with a map or a min open segment that the store does not have, and writes that rely on it are lost at their next crash (`known_bug_nodes_that_wake_just_after_the_store_has_lost_their_move_lose_writes`).

- Declaring the silent nodes dead at the takeover would only shorten that time, and would cost a recovery for each node that misses one question.
- A counter that jumps at such a takeover would tell the two histories apart. It needs a new feature level, since earlier releases take a node's higher counter for proof of an old store.
- A prototype had the coordinator ping nodes after each commit, and act on it only when three machines had answered with its counter, or all that stay up. It needs no new format, and the store of the expected failure was then refused.
  But it costs a round trip for each commit, and four other tests of the simulator failed. In one, a proven exit took too long to recover, and in a random seed no slot was served. The tests in which a coordinator must act while it reaches only one node
  were left out, and would have to be replaced. Nor did it cover a new coordinator's first write. It is still the most promising fix.
