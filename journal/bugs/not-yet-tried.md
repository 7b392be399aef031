# Bugs for which no fix has been tried

**State:** open

**Found by** independent tests of requests across slots, of a recorded load, of the operator's tools and of storage, at 6d0e8037. The causes are the testers' reading. The repository has no test of any of them.

| script | how it shows | cause |
|---|---|---|
| `storage/lowered_segment_size` | After `segment-size` is lowered, the proxy refuses some requests for a single larger value. | Trades and plans lack [the allowance for inherited values](lowered-segment-size.md). |
