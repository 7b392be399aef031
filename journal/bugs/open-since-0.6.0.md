# Bugs of 0.6.0 that have only an expected failure

**State:** open. No fix has been tried. [The known issues](../../docs/known-issues.md) name each one's test.

**Found by** independent tests of 88878fe3. The causes are theirs, and mostly from reading.

| script | cause |
|---|---|
| `convoys/unsubscribe_drops_confirmed` | The listener goes at once, while a confirmed message is still on its feed. |
| `convoys/one_crash_closes_subscribers` | A message that an heir sends again counts as overtaken by any other write's. A receipt also keeps only a notice of one over 64 KiB. |
| `convoys/offered_waiter_takes_anothers` | An offer sets aside a count, but the command then runs on all elements. |
| `convoys/bell_wakes_stuck_waiter` | One ring wakes one taker, and the next only when that one ends. |
| `threads/stall_lets_write_pass_refused` | A refusal covers only the input that the port has received by then. |
| `threads/stall_lets_write_pass_closed` | A closed client's claim on unknown keys lapses by the clock, although the node has had no turn. It needs no port threads. |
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
