# A read need not wait for a write

**The problem.** No reply may show an unsaved write, so a read that found one waited until it was saved, and so did every
read behind it on its connection. Under skew that is common: the most popular key nearly always has a write on its way.
With `--durability disk` it put the disks' time into the reads' p99, and whenever a head's backup stalled, into their worst.

**The idea.** Nobody has been told of an unsaved write, so a read may be put *before* it. That is as linearizable as
waiting. It needs the key's last saved entry, which is garbage by then.

| how to find it | cost | |
|---|---|---|
| copy the old value aside at each write | a copy of up to 1 MiB for every write, read or not | not built |
| keep the cleaner off buffers with such entries | under even overwrites that is all of them | not built |
| **note where it was, and wait as before if the cleaner has been there** | a few dozen bytes for each unsaved entry | 3c9f319 |

The command first runs as ever. Only if it met an unsaved entry does it run again, on the saved state, so other reads pay
nothing. It waits after all in four cases:

- its own connection has a reply waiting, or `SET k; GET k` could go back in time;
- the write was made during a replay, when the true earlier value may not have arrived;
- the saved value has expired, since showing that takes a write;
- the cleaner has moved that value.

The first two have mutants, which random seeds catch. `WATCH` still waits, so a read after it, on any connection, sees at
least what was watched.

**What it gained.** One customer server's load on each of six nodes, with the cleaner running and `--durability disk`. Three
runs of each in turn, on 32 cores that ran nothing else. The second commit has other changes too ([speed.md](speed.md)).

| reads, µs | p50 | p99 |
|---|---|---|
| 258e71f | 1,632 (on a disturbed host), 86, 125 | 30,573, 4,387, 5,444 |
| 7cd51ce | 42, 51, 57 | 355, 446, 528 |

**A wrong guess.** We built it for the p99 under `--durability memory`, and there it did next to nothing: 158 and 149 µs against
181 and 139. A write is saved in under 100 µs then, and reads wait for the serving thread instead.

## A hole that the audit found
A transaction read a value 23 ms before its expiry, and waited 88 ms to be saved. After the expiry, another client's read was put before it. So the
transaction came later than that read, and had seen a value that was no longer there. It happened twice in 38 million requests. We first wrote it down as a limit.
But the log now remembers the earliest expiry that any waiting request has seen, and from that time on reads wait instead of stepping back. A reviewer then saw that
written expiries, and reads behind a connection's own unsaved write, have to count too.
