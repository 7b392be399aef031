# A paused coordinator must not hold SQLite's lock

**The problem.** Coordinators on one machine share a SQLite file. One that is paused inside a write keeps
the write lock, so no standby can record its takeover, and nothing is recovered for as long as the pause
lasts. This was foreseen, then measured: pause a process that appends without rest, and try to append
from another. The machine was shared (load about 11), and its disk syncs very quickly.

| where SQLite runs | others locked out | append, p50 / p99 |
|---|---|---|
| in the coordinator | 11 of 12 pauses | 157 / 399 µs |
| in a child process | 0 of 12 | 239 / 537 µs |

Both are in 7aef639: the first is `Sqlite` used directly, the second is the same behind `ChildStore`.
A real coordinator writes rarely, but it writes most during a recovery, which is when a takeover matters.

**Chosen: the child.** It locks only once it has a whole request, and answers only after unlocking, so it
never waits for its parent with the lock held. It has a process group of its own, ends with its parent,
and is replaced if it is silent for ten seconds.

**Not built.**
- One autocommit statement. The sync is most of the window, and it stays inside the lock.
- Killing whoever holds the lock. A pause would become a crash, and a slow disk would kill coordinators.
- A file for each record, published with `link`. It needs no lock, but once snapshots delete old names a
  sleeper can take one again, and we would be writing a database.

**What remains.** Pausing the child itself, or a whole cgroup, can still hold the lock. That is the store
being down, which healthy masters ride out. Real clusters use etcd.
