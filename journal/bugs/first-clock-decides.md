# After a restart of everything, one wrong clock could set the cluster's time, and keys expired early

**State:** fixed.

**How it showed.** In [a wide seed](../seeds-after-the-fixes.md), a node with a right clock was told a time eight hours back, which was that of the coordinator's machine. It has no script on real processes.
In a scripted simulation with a coordinator that was two hours fast, a key with ten minutes to live was deleted.

**The cause.** If no node knew the cluster's time and no majority had answered, the coordinator took the middle one of the clocks that had, with its own among them, and broke a tie in favour of its own. So its clock won when only one node had answered.
If it shared a machine with a node, that machine counted twice, and won against two others. The nodes that came later were told the same time, until more than half of all machines had answered.

**The fix.** The first time is that of most machines that have answered, which must be at least two. Failing that, it is the middle one of at least three clocks, once every machine that is up has answered. The coordinator's clock only chooses between two middle ones.

**The tests.** `the_first_few_clocks_after_a_restart_do_not_let_one_wrong_machine_set_the_time` fails without the fix. `a_majority_decides_and_without_one_the_cluster_keeps_its_time` has five more rows, and its row for a single machine now expects no time at all.

**The cost.** After a restart of everything, nothing is served while the coordinator has read the clock of only one machine, or of only two that disagree. Another machine, or a mended clock, ends the wait.

**Attacked,** in the simulator. A wrong machine that returned up to 20 s before each of the others did not set the time, and nor did the only node that knew the time when its clock jumped
(`a_wrong_machine_that_returns_long_before_the_others_does_not_set_the_time`, `the_only_node_that_knows_the_time_does_not_pass_on_a_jump_of_its_clock`). The fix's own tests fail without it. Nothing ran on real processes.
