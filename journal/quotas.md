# Quotas and eviction

**Each master counts its own entries, keeps each prefix to a share in proportion to its slots, and evicts the keys that were written longest ago.**

## The problem

Once a cache had filled a cluster, about 480 of 500 logins got `-OOM`. An earlier version (76535c61) had quotas, but one node added up the masters' reports, so there was no bound while reports were lost.

## Sharing a quota out

| option | verdict |
|---|---|
| One node adds up reports, and each master may use what the others leave (76535c61). | It suits uneven keys, but has no bound under faults, and needs messages. |
| The coordinator gives out credit. | Not built. It is exact, but refuses writes below the quota while there is no coordinator. |
| A share by each master's memory. | Not built. Keys spread by slots, so a master with many slots and little memory would meet the limit first. |
| **A share by slots.** | Chosen. The slots are in the log, so the share changes in the very step in which they come or go. There is no protocol, and so no model. |

The price is that uneven keys meet the limit early. The worst case is a prefix with a hash tag, so that slot's owner gets the whole quota.

## Counting, and what to evict

These are from 76535c61. The log counts wherever its index changes, so writes, replays and images need no code of their own, and nothing is stored. A large collection counts by the sizes in its header.
An intent now counts as the larger of its two versions, since either may stay. Slots that are being replayed now count too, or a stuck replay would lift the limit.

Noting reads would cost every `GET` a write to memory, which port threads may not make, and would not survive a recovery. So a master samples 16 keys, and evicts the four with the lowest sequence numbers.
A quota alone does not save the logins, since it may be too large, and nodes die. So caches also give way when room is short, and other writes wait for that.

When nothing could be evicted, the earlier version let writes go on beyond the limit. They are now refused after half a second.

## What went wrong

- A cache beyond its share may write half of what is evicted, so that lowering a quota does not stall its connections. At first every eviction earned that credit, and bursts took a quota of 2 MB to 2.5 MB. Now only those do for which writes wait.
- The mutant that evicts a slot's other keys escaped the first simulated test, whose prefixes evidently shared no slots. Its keys now share hash tags.

## Figures

Without quotas, the mean of 36 kinds of request goes from 1.027 to 1.028 times the baseline's instructions: `GET` from 5,527 to 5,530, and `SET` from 11,931 to 11,925. The cost with quotas has not been counted.

Six nodes of 32 MiB ran in a development build, on a machine with a load of about 60, before the change of the credit. Through one proxy, three connections wrote new cache keys for 10 s, and one wrote logins. Each row is one run, and began with the last one's keys.

| quota with `EVICT` | writes | taken | refused | logins refused | their p99 |
|---|---|---|---|---|---|
| 20 MB | `SET` of 4 kB | 195,000 | 0 | 0 of 488 | 35 ms |
| more than the memory | the same | 150,600 | 0 | 0 of 480 | 38 ms |
| 20 MB | `MSET` of 8 kB across slots | 19,100 | 0 | 0 of 463 | 44 ms |
| more than the memory | `RPUSH` of 10 kB | 36,400 | 0 | 0 of 670 | 21 ms |
| 2 MB | `SET` of 50 bytes | 328,000 | 0 | 0 of 343 | 65 ms |
