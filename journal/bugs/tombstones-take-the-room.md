# After two failures, old tombstones took the room that was kept for the dead masters

**State:** fixed.

**How it showed.** [An earlier fix](tombstones-never-fit.md) left it. In [`master/tombstones_take_the_room`](../../testing/reproductions/master/tombstones_take_the_room.py), two of five full nodes are killed. In one run of three, 1,100 slots were not in memory after 30 s,
and `DBSIZE` got `-UNAVAILABLE its new master has no memory left for it`. Those nodes may borrow an eighth of their memory. A node of 64 GiB may borrow 1/128, and in a build with that share, 5,436 slots stayed out. With six nodes every run recovered, after up to 101 hand-overs.

**Cause.** The room for failures counts live entries. A replay also brings back the tombstones that have left the memory but not the disk, and the cleaner bounded those only for each slot. A survivor inherits many slots.

**Fix.** The cleaner also bounds their sum. A survivor may get all of them from two dead logs, so each log may have half of what a survivor can spare: the loan, 1/64 of the capacity, and the room to grow that the coordinator allows.
The log takes its own room to grow for the survivor's, since the coordinator holds back the same share on every node. So the bound is tight only in a cluster that is nearly full.

**Tests.** `two_masters_fit_the_room_that_is_kept_for_them_whatever_was_deleted_from_their_slots` fails without the fix. With the fix, the script passed three times, and its workload twice in the build with the smaller loan. Nothing of 64 GiB was run.

**Cost.** A large master that is at its limit on growth, and deletes small keys, merges more. These are the bytes merged for each byte written, in a bare log of 32 MiB with the smaller loan. It was two thirds full, and its keys were replaced by new ones at random.

| values | before | with no room to grow | with room for 10% more |
|---|---|---|---|
| 16 bytes | 1.98 | 5.28 | 1.98 |
| 100 bytes | 1.97 | 2.77 | 1.97 |
| 100 bytes, of which only a tenth are replaced | 0.33 | 0.31 | 0.33 |

If the cleaner falls behind, it slows the writes, as for the other bounds. No format changed. A log of release `8b5a952` is within the bound once the cleaner has caught up.

**Attacked.** Twenty bare logs of 4 and 8 MiB each took 600,000 sets, mixed with deletes, at their limit on growth, which was then lowered below what they held. They had 1 to 700 slots, and four had full disks.
Each was replayed eight times, and no deleted key came back. No delete was refused, none waited for over 20 turns, and the cleaner came to rest. The test fails without the fix. No cluster was run.
