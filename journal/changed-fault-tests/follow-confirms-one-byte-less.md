# `follow` confirms one byte less

**The change.** `await_saved` in the tests of `follow` waited until the source showed the tool's offset at the end of its stream. It now waits for one byte less, and finds the tool among the replicas by its port of 0.

**Why.** The tool [withholds the last byte](../bugs/failover-picks-follow.md), so that `FAILOVER` never picks it. What it saves always ends with a command, so one byte less still shows that all has been saved.

**Review.** Nobody but its author has checked it yet.

A second reader, who did not write the change, found the test as strict as before.
