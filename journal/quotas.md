# Quotas and eviction

**Each master counts its own entries, may use what the others leave of a quota, and evicts the keys that were written longest ago.**

## The problem

Once cache keys had filled a cluster, 588 of 588 logins got `-OOM`.

## Counting

Only the last was built, here and below.

| option | verdict |
|---|---|
| Store each slot's sums in the log or the digest. | A new format, which a replay that keeps only the newest entries would not match. |
| Estimate from samples. | One large collection would be missed or counted many times. |
| **Count wherever the index changes.** | Chosen. Writes, replays and images all pass there, so a crash, a move and a restart need no code. Without quotas it is one test of a pointer. |

A page does not name its key, so a large collection counts by the sizes in its header. For a new prefix, the slots are walked in the order of their hashes, 2,048 entries a turn.

## Sharing a quota out

| option | verdict |
|---|---|
| A fixed part for each master, or each slot. | A game with one hash tag would get a sixth of its quota on six nodes. A master that the balancer leaves with one large slot would get almost nothing. |
| The coordinator gives out credit. | It is exact, but refuses writes below the quota between two pings, and while there is no coordinator. |
| **One node adds up reports, and each master may use what the others leave.** | Chosen. It can be passed by what is written between two reports. |

A cache is always full, so by that rule a new master would never get a part. It therefore always gets an equal part, and those with more shrink a little at each report.

## What to evict

Noting reads would cost every `GET` a write to memory, and would not survive a recovery. Sequence numbers are there already, so a master samples 16 keys and evicts the four oldest.

A quota alone does not save the logins, since it may be too large, and nodes die. So caches also give way when a master has less than a sixteenth of its room left.
The first guess was that this margin would do. But the coordinator can take a master's room away at a stroke, and 3 of 1,014 logins still got `-OOM`. A write now waits for as long as the master has a cache to evict.

## Figures

Six nodes of 100 MB ran in a development build on a machine with a load of about 50. Through one proxy, 32 connections wrote new cache keys as fast as they could, and one wrote logins of 1.2 kB. Each row is one run.

| quota with `EVICT` | value | cache writes/s | most used | logins refused | their p99 |
|---|---|---|---|---|---|
| 100 MB | 100 B | 72,000, and 167,000 in another run | 99.4 MB | 0 of 8,982 | 15 and 6 ms |
| 100 MB | 1 kB | 124,000 | 102.6 MB | 0 of 1,826 | 6 ms |
| 100 MB | 100 kB | 3,000 | 102.6 MB | 0 of 862 | 25 ms |
| more than the memory | 1 kB | 46,000 | 352 MB | 0 of 3,172 | 19 ms |
| the same, and a node is killed | 1 kB | 54,000 | 283 MB | 0 of 3,094 | 17 ms |

No login was lost. The killed node's keys answered after 17 ms. In a run before writes waited for evictions, `status` gave 3.5 s for that, although no login took over 28 ms. That is unexplained.

On a real cluster, the sums of two quotas stayed the same to the byte through a rolling restart, a drain, and a restart of everything. [users.md](users.md#what-it-costs) has the cost of a quota for `SET`.
