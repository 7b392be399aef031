# A missing segment stopped writes to the older large collections of its log

**State:** fixed

**Found by** an independent check of a recorded load, at 6d0e8037, with the script `lost_segment_stops_other_collections`.

**How it shows.** Among 24 nodes, a master and the three holders of one of its segments are away. A hash, a list, a sorted set and a stream of 10 kB have no byte in that segment, and can be read whole.
But `HSET`, `LPOP`, `ZINCRBY` and `XADD` get `-UNAVAILABLE`, and so do `HLEN` and `HGETALL` once a field has expired. It failed in 4 of 4 runs, and its control in 0 of 2.

These are plain requests, and the segment has its keeper, so this is neither [K71](trades-beside-a-missing-segment.md) nor K72.

**Cause,** by reading. `check_gap` holds every collection whose id is below the missing segment's highest number, and never asks the key directory.

**The fix.** The first write to such a collection has its owner [walk its trees](../../crates/keyspace/src/survey.rs), 256 pages at a time, and settle each page as a read would. If all are settled, the missing segment has nothing that the collection needs, and it takes writes from then on.
Asking only for the pages that the write touches would not do. The check after an accepted loss removes the whole collection if any page is missing, and the acknowledged write with it.

**The cost.** That first write waits for a look-up of every page. A false hit in the missing segment's key directory still stops a collection, and the chance of one grows with its pages.
A page also counts as settled if this owner read it before its segment went missing. If that segment is then given up, and the owner dies before it has new copies, the collection goes with its later writes. That was already so for an owner that had replayed everything.

**The test** is `a_collection_without_pages_in_the_missing_segment_takes_writes`, for plain requests and trades. It also catches the mutant `SurveySkipsPages`.
