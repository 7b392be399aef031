# Each turn of a backup counted all members

**Found by** [a comparison of 1,000 nodes](../freeze-at-the-peak.md#a-thousand-nodes-before-and-after-these-changes) before and after the work on speed. No release had it.

**Cause.** To keep room for a lost disk, b90c3e59 had `Space::follow_map` count the members that are up, and a backup calls that in every turn.

**Fix.** It counts once for each version of the map (2f22f7aa). We had first suspected five other commits, and found this one by reading.

**The gain.** Release builds ran `thousand-promise` alternately on an otherwise idle virtual machine of 32 cores, with seeds 2, 3 and 4. No answer was wrong.

| | 962cf13e | 2f22f7aa |
|---|---|---|
| verdict | fails, fails, fails | passes, **fails**, passes |
| all keys back, ms (limit 2,000) | 1,831, 3,417, 2,225 | 559, 1,601, 1,306 |
| other keys' longest wait, ms (limit 1,000) | 1,079, 1,910, 1,329 | 752, 1,132, 793 |
| median read, ms | 22, 191, 7.1 | 1.0, 2.0, 1.0 |
| processor seconds for a million requests | 806, 804, 809 | 724, 753, 732 |
| seconds that the host withheld | 15, 49, 4 | 7, 22, 6 |

The second pair should be discounted. Release 0.6.0 was not in this series.

**Test.** None in the repository yet. One should count the members that a turn visits.
