# Writing fewer bytes under steady overwrites

**Summary.** At the customer's load, 19 bytes went to the disks for each byte of keys and values, and the aim was 12. Merges were the largest part, and the only one that can shrink without a new format.
In a large log they now begin at 27% of garbage and not at 20, which is as far as the promise of a log within 1.3 times its live entries allows.
A node then counts 12.4 bytes where it counted 14.5. **The aim is missed,** since a device writes more than that, and logs of under 150 segments gain nothing.

## Where the bytes go

Twenty small nodes of 88878fe3 were 81% full, and got overwrites of 570 bytes to evenly drawn keys.

| replicas of heads | journal | its padding | merges | all else | sum |
|---|---|---|---|---|---|
| 3.6 | 3.4 | 1.4 | 7.4 | 0.2 | 16 |

The other 3 of the 19 were seen only on rented machines, with faults and many changes of backups.

## The options

| option | gain | cost | verdict |
|---|---|---|---|
| Choose victims better. | None for even keys. Taking the emptiest segments at 20% gives an amplification of 3.19 by calculation, and [we had 3.20](cleaning.md#how-much-garbage-to-allow-on-disk). | | Nothing to take. |
| **Merge at 27%.** | 2.1 bytes. | A replay reads 6% more, and replicas take as much more. | Chosen. |
| Merge at 40%. | About 4.2 bytes by that table, which gives 12. | 17% more of both. The promise would become 1.45 times, and the manual's disks 13 times the data. | Not built. A recovery is the main job. |
| No journal. | 4.8 | Three syncs for each batch. Writes took [five to eight times as long](head-journal.md) at p99. | Rejected before. |
| Keep a head only in the journal until it is closed. | None. The head's file must still be written once. | | Rejected. |
| Larger batches, for less padding. | Up to 1.4 | Every write waits for them. Under load they grow by themselves. | Rejected. |

## How late a merge may start

We first merged at 27% in every log, and let writes wait 8 segments later (1de159da). Two of the log's tests then found it beyond their bounds: 1.3 under a flood, and 1.25 with patches.
The bound needs about 16 segments below it, for the merges that are being copied. So the share now rises from 20% at 150 segments to 27% at 600, which is 5 GB. The customer's logs have 7,000.
A large log can take a smaller burst before writes wait for the merges: 1.2 GB of 60, where it was 4.8.

## Measurements

Eight nodes on an otherwise idle virtual machine were 85% full, with about 640 segments each. Each got 3,750 overwrites a second of 570 bytes, to evenly drawn keys, after as many overwrites as there were keys.
The disks were in memory, with syncs of 0.3 ms. The runs alternated. The first of 88878fe3 did not end in time, while the host withheld its processors. 1de159da was a development build, and at this size merges as today's does.

| | 88878fe3 | 1de159da |
|---|---|---|
| bytes to disk for each byte written, as the nodes count | 14.52, 14.51 | 12.43, 12.41, 12.37 |
| files on the disks, for each byte of data | 4.07, 4.08 | 4.28, 4.35, 4.29 |
| a killed node's log, MB | 191, 190 | 205, 205, 200 |
| until it is replayed, s | 0.63, 0.65 | 0.71, 0.76, 0.67 |
| the longest write, ms | 17, 19 | 21, 19, 19 |

## What stands in the way

Heads and the journal take about 7 bytes, and cannot shrink without a new format. Each further byte of the merges costs more garbage than the promise allows.
On rented machines the device also wrote 6 to 8 MB/s more than the node counted, which is 3 to 4 bytes. That is about 9 kB for each of the journal's syncs. We have not traced it.
