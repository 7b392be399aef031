# Bugs of 0.6.0 that have only an expected failure

**State:** open. No fix has been tried. [The known issues](../../docs/known-issues.md) name each one's test.

**Found by** independent tests of 88878fe3. The causes are theirs, and mostly from reading.

| script | cause |
|---|---|
| `convoys/one_crash_closes_subscribers` | A receipt keeps only a notice of messages over 64 KiB. [The other cause](one-crash-closes-subscribers.md) is fixed. |
| `dates/unread_write_no_rival` | Only a master's ring knows the fields of recent writes. [An unreleased tree](../unreleased-tree.md) has a design. |
| `brink/long_requests_stay_collapsed` | Jobs start oldest first, just before their clients give up. |
| `brink/replies_fill_memory` | Only a sender's next write to a slot acknowledges its reply there. |
| `brink/large_writes_evict_each_other` | Uploads are read side by side, and the one that is nearest to its end is closed. |
| `convoys/stuck_riders_starve_convoy` | A stalled convoy asks 16 slow slots, and takes the riders of all others for sound. |
| `convoys/value_follows_dead_crowd` | Any word counts as a key when a crowd's home is chosen. |
| `studio/full_memory_stops_payments`, `studio/full_memory_stops_queue` | A request is judged by its entries' bytes, with their ties and headers. |
| `heirs/half_made_head` | A head's file is named before it has its header. |
| `heirs/lease_givers_replaced` | The coordinator wants an answer from a lease giver's disk. |

**Work that a client can choose** was bounded only where a script had shown it. Nobody has yet listed every such loop and table, or bounded the serving thread's waits for port threads.
