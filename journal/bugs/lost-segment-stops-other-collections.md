# A missing segment stops writes to the older large collections of its log

**State:** open

**Found by** an independent check of a recorded load, at 6d0e8037, with the script `lost_segment_stops_other_collections`.

**How it shows.** Among 24 nodes, a master and the three holders of one of its segments are away. A hash, a list, a sorted set and a stream of 10 kB have no byte in that segment, and can be read whole.
But `HSET`, `LPOP`, `ZINCRBY` and `XADD` get `-UNAVAILABLE`, and so do `HLEN` and `HGETALL` once a field has expired. It failed in 4 of 4 runs, and its control in 0 of 2.

These are plain requests, and the segment has its keeper, so this is neither [K71](trades-beside-a-missing-segment.md) nor K72.

**Cause,** by reading. `check_gap` holds every collection whose id is below the missing segment's highest number, and never asks the key directory.

**No fix has been tried,** and the repository has no test of it.
