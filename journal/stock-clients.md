# What stock clients need to ride out a failure

**Summary.** With their default settings, four stock Redis Cluster clients stayed with a paused master for 5 s to over a
minute, and all four counted an `INCR` twice without reporting an error. None needed a change to the server. Shorter
timeouts, a retry loop and `ONCE`, our wrapper that makes a repeated write return its first reply, were enough. This
entry records what was subtle in the examples, and how we made their test able to fail.
[docs/applications.md](../docs/applications.md#directly) has the settings and the figures.

## A trade needs more than `ONCE ... EXEC`

The examples trade items between players with `WATCH` and a transaction. Suppose that a player sells a sword, and the
reply is lost. The retry reads the inventory again, finds the sword gone, and would answer "refused", although its own
first attempt sold it. So the examples send `ONCE ... EXEC` even when they would refuse, and get the saved reply if
there is one.

We tried both mistakes on the redis-py example, and the test caught both. Answering the refusal directly makes the
test's totals wrong, and leaving out `WATCH` sells a sword that is not there.

## Making the test able to fail

A kill doubles a write only if it falls between the write's replication and its reply. Under 16 plain `INCR` loops, 5 of
12 kills did so, which is no basis for a test. A backup that stalls for a second does it every time: the writes are
made, their replies wait, and the clients time out and send them again. Without `ONCE`, players earned 935 to 1,095
coins and ended up holding 180 to 215 more than that, in four runs. So every example goes through such a stall too.

That also shows the price of short timeouts without `ONCE`: they turn a slow disk into free coins.

## What failed

Lettuce's first run hung for 40 s on the paused master. Addresses from its slot map do not inherit the timeout of the
seed addresses, so a trade's own connection waited for its handshake with the default of 60 s.

The examples' test allows a request 2 s by the clock, so a machine that is busy with other things can break it. One run
of redis-py's took 2.54 s, at a load of about 70 on 32 cores. Its logs show that the replay was done 162 ms after the
death was declared. Then every master replaced its backups again and again because of slow disks, which were all one
busy disk. No answer was wrong. [Slow syncs reproduce it](bugs/slow-syncs-long-freeze.md), and it is not fixed.

go-redis's waits come in steps of 280 ms, and we feared a long tail. In 98 runs, no wait was over 1.22 s.
