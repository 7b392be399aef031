# A hunt in quotas and eviction

**Summary.** A tester who wrote none of [quotas](../docs/quotas.md) read their code, and tried them on real processes. No key outside a cache was evicted. Two faults are fixed, and two needless evictions within caches are open.

The build was that of 6af32e4f. Clusters had four to six nodes, `durability = "memory"` and a failure timeout of 2 s, on a crowded machine. Clients used the proxy, except for `ONCE`.

## What broke

| what a client does | the cause | now |
|---|---|---|
| It writes to a prefix that is 12 times beyond its quota, while another prefix's quota is set and deleted. In 10 changes, 28 of 35,800 writes got through. | Any change of the prefixes counted all of them again from 0. The gap grows with the number of keys, here 300,000. | Until the count ends, growth is refused by the former figure and the changes since. Nothing is evicted by that figure, since it is too high if a longer prefix has taken keys over. |
| It gives the size `20000`, 200 spaces and `GB`, and gets a quota of 20,000 bytes. | The parser got the excerpt that is meant for error texts. So it did for `disk-rate`. | It gets the whole argument. |
| It sends a script that writes 2.5 MB to a cache of 1 MB, and then such an `MSET`. Both get `-OOM` and write nothing, but the cache is left empty. | By the code, what a request has prepared counts, and only the other keys can be evicted for it. | Open. |
| It sets a cache's key and at once renames it. Around a crash of all nodes, 4 found no such key, and none of over 1,400 before. | By the code, keys that a replay has brought count but cannot be evicted yet, so the newest go. We did not confirm this by their events. | Open. |

The tests are `a_full_prefix_stays_full_while_a_change_of_others_has_it_counted_again` and `a_size_is_read_to_its_end`. Each failed without its fix.

## What held

| trial | result |
|---|---|
| A cache within a refusing prefix within a cache, beside `c`, `C:`, `d:c:` and `{c:}` | 8,144 of 10,300 keys were evicted, and none of the 1,500 others. Deleting the protecting quota was refused. |
| Events and tracking | The 8,144 events named exactly the keys that were gone, and `evicted_keys` agreed. All 300 tracked keys were invalidated. |
| A list, a set and a hash of 2 MB, copied and renamed within and across slots | 12 of 12 into a small refusing prefix got `-OOM`. 6 copies into a small cache were evicted at once. Each source kept its length. |
| A prefix far beyond a lowered quota | All 1,515 expiries, equal overwrites, pops, moves, renames and deletions went on. |
| The empty prefix as a cache of 16 KiB | A `ONCE` reply, a tool's position key and 600 keys under refusing prefixes stayed. |
| A kill, a pause, an added node, `local restart` and a kill of all nodes and coordinators, under 96,700 cache writes and 136 changes of quotas | All 7,495 acknowledged keys outside caches stayed, including those renamed out of one, or written with a cache's key in one `MSET`, or just after their protection was set. No write got `-OOM`. |
| Nodes of 48 MiB, a cache that fills them, a kill, and then 130 MB of other keys | All 28,500 writes succeeded, and all 13,000 other keys stayed. The cache shrank from 132 MB to 3.5 MB. |
| Over 30 odd or bad commands, a 65th quota, and `QUOTA` in a script or a transaction | Clear answers, but for the size above. |

A wrong guess: just after a crash of all nodes, a master can be granted no room, so we expected a cache far below its quota to be evicted. In five such crashes, none of its 10,000 keys was.

Not tried: a running `follow` or `mirror` (only a key of that name), ACL users, the feed, cut links, and an upgrade from level 11.
