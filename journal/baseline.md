# The baseline

The baseline is commit `d79f931022dee146b17b5fd09fbceb2ac7cb7294`. Its recovery is RAMCloud's: each backup reads
its primary replicas, and the new owners replay, write three new copies, and only then serve.

On 32 cores, with each disk limited to 100 MB/s. Times are in ms from the fault, as a client saw them; recent and old
keys come back together. No answer was wrong. The workloads are described in [freeze-first-version.md](freeze-first-version.md).

| workload | every key back | worst wait of other keys | disk floor |
|---|---|---|---|
| deep | 11,306, 12,204, 24,226 | 139, 142, 241 | 1,500 |
| crash | 10,215 | 2,550 | 100 |
| straggler | 39,227 | 192 | 400 |
| first (8 nodes, 48 MB) | 470 | 40 | 76 |
| zombie (cut off, and paused) | 501 | 152 | |
| lost-tail, from the backups' return | 605 | 192 | |

The slowest deep, and the only runs of crash and straggler, were made while the host withheld CPU time: about one core
of the 32 on average. The others were undisturbed.

It is twice as slow as the 6 s that the disks' limits alone would give, since all the backups share one real disk that
takes about 700 MB/s. In straggler, each slow disk had to take its full share of the new copies.
