# A paused coordinator must not hold SQLite's lock

**Summary.** In a cluster on one machine, the three coordinators keep their decisions in one shared SQLite file instead
of etcd. A coordinator that is paused inside a write keeps the file's write lock. No standby can then record its
takeover, and no failed master is recovered for as long as the pause lasts. In a test, 11 of 12 pauses locked the others
out. So each coordinator runs SQLite in a child process, which finishes its write whatever happens to its parent. Then
none of 12 pauses did, and a write to the file (an *append*) takes 239 µs instead of 157.

## The measurement

We foresaw this problem, and then measured it. We paused a process that appends without rest, and tried to append from
another. The machine was shared, with a load average of about 11, and its disk syncs very quickly.

| where SQLite runs | others locked out | append, p50 / p99 |
|---|---|---|
| in the coordinator | 11 of 12 pauses | 157 / 399 µs |
| in a child process | 0 of 12 | 239 / 537 µs |

Both variants are in 7aef639. The first is `Sqlite` used directly, and the second is the same behind `ChildStore`. A
real coordinator writes rarely, but it writes most during a recovery, which is just when a takeover matters.

## The choice

We chose the child process. It takes the lock only once it has a whole request, and it answers only after unlocking. So
it never waits for its parent while it holds the lock. It has a process group of its own, ends with its parent, and is
replaced if it is silent for ten seconds.

We did not build these:

- **One autocommit statement for each write.** The sync is most of the time for which the lock is held, and it would
  stay inside the lock.
- **Killing whoever holds the lock.** A pause would become a crash, and a slow disk would kill coordinators.
- **A file for each record, published with `link`.** That needs no lock. But once snapshots delete old names, a
  coordinator that wakes from a pause can take one of them again, and we would be writing a database.

## What is left

Pausing the child itself, or a whole cgroup, can still hold the lock. That is the same as the store being down, which
healthy masters ride out. Real clusters use etcd.
