# A read need not wait for another client's write

**Summary.** No reply may show a write until it is *saved*, which means that three other nodes hold it. So a read that
found an unsaved write waited for it, and so did every read behind it on its connection. Under skew that is common,
because the most popular key nearly always has a write on its way. But nobody has been told of an unsaved write, so the
read may be ordered *before* it, and get the key's last saved value. With `--durability disk`, that took the reads' p99
from 4,387 µs and more to between 355 and 528 µs.

## The problem

With `--durability disk`, the waiting put the disks' time into the reads' p99. Whenever a backup stalled, it also put
the stall into their worst case.

## The options

Ordering the read before the write is as linearizable as waiting. It needs the key's last saved entry, which is garbage
in the log by then.

| how to find the old entry | cost | verdict |
|---|---|---|
| copy the old value aside at each write | a copy of up to 1 MiB for every write, read or not | not built |
| keep the cleaner off buffers with such entries | under uniform overwrites that is all of them | not built |
| **note where it was, and wait as before if the cleaner has been there** | a few dozen bytes for each unsaved entry | chosen (3c9f319) |

A command first runs as it always did. Only if it met an unsaved entry does it run again, on the saved state, so other
reads pay nothing. The read waits after all in four cases:

- Its own connection has a reply waiting. Otherwise `SET k; GET k` could go back in time.
- The write was made during a recovery's replay, when the true earlier value may not have arrived yet.
- The saved value has expired, since [showing that takes a write](expiry-watermark.md).
- The cleaner has moved the saved value.

The first two cases have mutants, which the simulator's random seeds catch. `WATCH` still waits for unsaved writes, so a
read after it, on any connection, sees at least what was watched.

## What it gained

Each of six nodes had [the target load](workloads.md#the-target-deployment), with the cleaner running and `--durability
disk`. We made three runs of each commit in turn, on 32 cores that ran nothing else. The second commit has [other
changes](speed.md#what-was-tried) too.

| reads, µs | p50 | p99 |
|---|---|---|
| before, 258e71f | 1,632 (on a disturbed host), 86, 125 | 30,573, 4,387, 5,444 |
| after, 7cd51ce | 42, 51, 57 | 355, 446, 528 |

**A wrong guess.** We built this for the p99 under `--durability memory`, and there it did next to nothing: 158 and
149 µs, against 181 and 139. In that mode a write is saved in under 100 µs, and reads wait for the serving thread
instead.

## A hole that the audit found

A transaction read a value 23 ms before its expiry, and then waited 88 ms for its own writes to be saved. After the
expiry, another client's read was ordered before that transaction. So the transaction came later than that read, and yet
had seen a value that was no longer there. [The audit](audit.md) saw this twice in 38 million requests.

We first wrote it down as a limit. But the log now remembers the earliest expiry that any waiting request has seen, and
from that time on, reads wait instead of taking the saved value. A reviewer then saw that two more things have to count:
the expiries that a waiting request has written, and those seen by reads that wait behind their own connection's unsaved
write.
