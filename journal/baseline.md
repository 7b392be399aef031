# The baseline

**Summary.** The baseline is the commit that our recovery is measured against:
`d79f931022dee146b17b5fd09fbceb2ac7cb7294`. It recovers a dead master as RAMCloud does. Each segment of the master's log
is read from one fixed replica, and the new owners replay the segments, write three new copies, and only then serve any
key. For a master of 3 GB among 21 nodes, that keeps the keys unavailable for 11 to 24 s.

## The runs

The runs were on 32 cores, with each disk limited to 100 MB/s. Times are in ms from the fault, as a client saw them.
Recently written and old keys come back together. No answer was wrong. [workloads.md](workloads.md) describes the
workloads. The last column is the time that the disks need to read the log at their limit.

| workload | every key back | worst wait of other keys | disk bound |
|---|---|---|---|
| deep | 11,306, 12,204, 24,226 | 139, 142, 241 | 1,500 |
| crash | 10,215 | 2,550 | 100 |
| straggler | 39,227 | 192 | 400 |
| first (8 nodes, 48 MB) | 470 | 40 | 76 |
| zombie (cut off, and paused) | 501 | 152 | |
| lost-tail, from the backups' return | 605 | 192 | |

The slowest run of *deep*, and the only runs of *crash* and *straggler*, were made while the host withheld CPU time, on
average about one core of the 32. The other runs were undisturbed.

The disks' limits alone would let *deep* finish in 6 s. It takes twice that, because all the backups share one real
disk, which takes about 700 MB/s. In *straggler*, each slow disk had to take its full share of the new copies.
