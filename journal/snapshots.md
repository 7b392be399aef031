# Snapshots: reading a slot at one instant while it is written

**Summary.** A snapshot must show transactions whole, and must not stop a master that has no time to `fork`. So a node
gives out one slot at a time as it was at one instant. It scans the slot's index, and keeps a copy of each entry that a
write replaces ahead of the scan. A client turns those entries into Redis's RDB format, so the serving thread does
little more than copy bytes. Two million keys and a sorted set of a million members went from Redis through clusters of
six and of five nodes and back, and Redis's `DEBUG DIGEST` was the same. During snapshots, the p99 of reads was 0.9 to
1.3 times what it was without.

## The problem

Besides showing transactions whole, a snapshot must hold only writes that are replicated, survive a crash in its course,
and not disturb reads. In a cluster of 24 TB a slot has 1.5 GB, so it cannot be read in one turn of the event loop.

## The options

We built only the last, and ruled out the others by argument.

| option | verdict |
|---|---|
| `SCAN` and `DUMP` | Keys are from different instants, so a transaction can be torn. A large collection does not fit one `DUMP`. |
| `fork`, as Redis does | Copying the page tables of 60 GB stops the serving thread for longer than its lease, and the copied pages have no bound. |
| reading the replicas on the backups | It spares the master, but needs a proof of where a living master's log ends, and must hold the cleaner back. It would also share the disks with writes. |
| **a scan, and copies of what is replaced** | Chosen. A write pays one comparison while no slot is being read. The copies are bounded: beyond 64 MiB the scan is dropped, and its reader starts again at full speed. |

One step of the scan is at most 64 entries or 16 kB, since a client's read may have to wait for a step. Entries travel
with the checksums that they were written with. We do not offer one instant for all slots, because every master would
have to begin together, and to keep copies for the whole snapshot. [cuts.md](cuts.md) tells how the slots were later made to agree.

## What it costs

We ran `scatterback-bench traffic --seconds 3 --snapshots /var/tmp` at 48decfa, three times, on a quiet machine of 32
cores. Six nodes had 500,000 keys, and got 30,000 requests a second, a fifth of them writes. The snapshot had its
default settings, and went to the same disk as the replicas.

| µs | without | during a snapshot |
|---|---|---|
| reads, median | 46, 45, 49 | 47, 46, 46 |
| reads, p99 (the aim: at most double) | 162, 160, 217 | 199, 207, 205 |
| writes, p99 | 3,095, 2,437, 3,328 | 4,989, 5,214, 5,239 |

The snapshots ran at 82 MB/s, well under the 200 MB/s that their four parallel jobs are allowed. We have not measured
reads beside a snapshot at that rate.

## Restoring

`restore` writes through the client port, so it needs nothing new in the nodes, and fits a cluster of any size. It keeps
no record of its progress. A key appears whole or not at all, so a second run can pass over the keys that exist.

The data in the summary has 245 MB as RDB. With `--durability disk`, on a machine that was busy with other work, it took
2.6 and 3.2 s to snapshot, and 32 and 69 s to restore. We have not tuned the restore. It has up to 512 requests under way, but
only one for each large collection, and [few for a slot that has little data](bugs/restore-receipts.md).

## Moving in from a live Redis

The migration tool RedisShake stops at the first `MOVED` reply. Our balancer used to move slots under it when a cluster
was a thousandth full, and now leaves an even cluster alone until a node is 5% full. That was not enough: writing
straight to six nodes, RedisShake still died after some 400,000 commands. Through [the proxy](proxy.md) it rode out both
the moves and two killed nodes, so that was the manual's recipe up to release 0.1.0. We ran it with RedisShake 4.2, a `sync_reader` on one Redis 7.0 under load, and a `redis_writer`
on `proxy --split-writes`. All 202,028 keys had the same values on both sides. RedisShake splits transactions, and sends the first copy's expiries as durations, which came out up to 224 ms off.
Version 4.2 cannot follow Valkey 9, and its `scan_reader` left a deleted key behind in both of our runs.

**We have withdrawn that recipe, because it loses keys in silence.** If the first copy lasts longer than a key's time to live, the key expires at the target, and its renewals then find nothing to renew.
With 3 s to live and a copy of 10 s, 0 of 500 sessions arrived, although RedisShake printed `diff=[0]`. A Valkey as the target lost them too, so the fault is in the method.
Version 4.9 also stops at a sorted set of 50,000 members, unless `target_redis_proto_max_bulk_len = 0` is set under `[advanced]`, and at any command of the source that exceeds our limits on work.
