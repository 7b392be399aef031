# Writing fewer bytes under steady overwrites

**Summary.** At the customer's load, 19 bytes went to the disks for each byte of keys and values, and the aim was 12. Merges were the largest part, and the only one that can shrink without a new format.
They now begin at 27% of garbage and not at 20, which is as far as the promise of a log within 1.3 times its live entries allows. **The aim is missed.**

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
| **Merge at 27%.** | 2.1 bytes, by that table. | A replay reads 6% more, and replicas take as much more. | Chosen. |
| Merge at 40%. | About 4.2 bytes by that table, which gives 12. | 17% more of both. The promise would become 1.45 times, and the manual's disks 13 times the data. | Not built. A recovery is the main job. |
| No journal. | 4.8 | Three syncs for each batch. Writes took [five to eight times as long](head-journal.md) at p99. | Rejected before. |
| Keep a head only in the journal until it is closed. | None. The head's file must still be written once. | | Rejected. |
| Larger batches, for less padding. | Up to 1.4 | Every write waits for them. Under load they grow by themselves. | Rejected. |

Writes used to wait when the garbage reached 28%. They now wait when the merges are behind by 2% of the live entries, or by 8 segments if that is more. So a log of 400 segments stays within 1.3 times, and one of 90 may reach 1.36 under a flood.
A large log can take a smaller burst before writes wait for the merges: 1.2 GB of 60, where it was 4.8.
