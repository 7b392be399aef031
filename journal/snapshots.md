# Snapshots: one slot at one instant, without stopping its writes

**Summary.** A node gives out a slot as it was at one instant, by scanning its index and keeping a copy of each entry that is
replaced ahead of the scan. A client turns those entries into RDB, so the serving thread does little more than copy bytes.
Two million keys and a sorted set of a million went from Redis through clusters of six and of five nodes and back, and Redis's `DEBUG DIGEST`
was the same. During snapshots the p99 of reads was 0.9 to 1.3 times what it was without.

## The problem

A snapshot must show transactions whole, hold only saved writes, survive a crash in its course, and not disturb reads. At 24 TB a slot has
1.5 GB, so it cannot be read in one turn.

## The options

Only the last was built. The others were ruled out by argument.

| | why not, or why |
|---|---|
| `SCAN` and `DUMP` | Keys are from different instants, so a transaction can be torn. A large collection does not fit one `DUMP`. |
| `fork`, as Redis does | Copying the page tables of 60 GB stops the serving thread for longer than its lease, and the copied pages have no bound. |
| reading the replicas on the backups | It spares the master, but needs the proof of a living log's end, and must hold the cleaner back. It would also share the disks with writes. |
| **a scan, and copies of what is replaced** | A write pays one comparison while no slot is being read. The copies are bounded: beyond 64 MiB the capture is dropped, and its reader starts again at full speed. |

A step is at most 64 entries or 16 kB, since a read may have to wait for one. Entries travel with the checksums that they were written with.
One instant for all slots would need every master to begin together and to keep copies for the whole snapshot, so we do not offer it.

## What it costs

`scatterback-bench traffic --seconds 3 --snapshots /var/tmp`, commit `48decfa`, three runs on a quiet machine of 32 cores. Six nodes have 500,000
keys, and get 30,000 requests a second, a fifth of them writes. The snapshot has its default settings, and goes to the same disk as the replicas.

| µs | without | during a snapshot |
|---|---|---|
| reads, median | 46, 45, 49 | 47, 46, 46 |
| reads, p99 (the aim: at most double) | 162, 160, 217 | 199, 207, 205 |
| writes, p99 | 3,095, 2,437, 3,328 | 4,989, 5,214, 5,239 |

The snapshots ran at 82 MB/s, well under the 200 that their four jobs are allowed. We have not measured reads beside one at that rate.

## Restoring

`restore` writes through the client port, so it needs nothing new in the nodes and fits a cluster of any size. It keeps no record of its
progress. A key appears whole or not at all, so a second run can pass over those that exist.

On a machine that was busy with other work, with `--durability disk`, the data above (245 MB as RDB) took 2.6 and 3.2 s to snapshot, and 32 and 69 s to
restore. We have not tuned the restore: it has 512 requests under way, and only one for each large collection.

## Moving in

RedisShake stops at the first `MOVED`. The balancer used to move slots under it when a cluster was a thousandth full, and now leaves an even
cluster alone until a node is 5% full. That was not enough: writing straight to six nodes, RedisShake still died after some 400,000 commands.
Through the proxy it rode out both the moves and two killed nodes, so that is [the recipe](../docs/snapshots.md#moving-in-from-a-live-redis).
