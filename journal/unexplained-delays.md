# Delays that were seen once, and not explained

**Summary.** Each of these was seen in some run up to 72ec694d, and was not tried again. They are kept here so that whoever meets one
knows that it is not the first time.

No test shows these. Each is a delay, and none lost data.

- On machines with one core, other masters' keys once waited 2.2 s during a recovery ([the run](separate-machines.md)). Seven such machines stay slow under repeated faults ([the runs](under-stress.md)).
- One wait of 2,020 ms in the workload `storm` was never traced ([the run](freeze.md)). Nor were two false deaths under bulk loaders ([the audit](audit.md)).
- On a very busy machine, `the_files_and_the_store_of_every_release_give_the_same_answers` once found a sixth of the slots unserved for a minute. Its logs were not kept. Four more runs, and over 160 starts from the releases' files, many with processes paused at random, did not show it again.
- On an overloaded machine, the workloads `churn` and `crash` froze keys for 5.1 s and 2.7 s. With less load, both took under 0.2 s ([the runs](workloads-after-the-fixes.md#on-release-be3a1d5)). In [later runs](workloads-after-the-fixes.md#on-eeb262db) on an overloaded machine, they took 0.3 s and 1.1 s.
- In one run of the workload `churn`, a node's main thread was blocked in the kernel for 394 ms, and the node was declared dead. We found no cause ([the run](workloads-after-the-fixes.md#churn)).
- In the simulator, a node that was paused for 15 s just after all nodes had restarted froze some keys for that long, in about a third of the seeds. We did not trace it.
- With saturated disks, real masters kept changing their backups ([the runs](chaos.md)). [The bug on slow syncs](bugs/slow-syncs-long-freeze.md) has the like in the simulator.
- On a virtual machine whose host withheld much of its processor time, a cluster of 1,000 processes had a freeze of 5 s ([the run](freeze.md)).
