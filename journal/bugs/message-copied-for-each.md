# One message took a proxy to 28 times its limit on memory

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `brink/one_message_floods_proxy`.

**How it showed.** 500 kB went to 4,000 subscribers. A proxy with 64 MiB grew to 1,987, and closed the publisher.

**The cause.** The message was copied for each subscriber in one loop. Evictions take one client at a time, and free its memory only in a later turn.

**The fix** has two parts. A message of 4 KiB or more is shared, and counts once in the sum and fully for each subscriber when the largest client is chosen.
Sharing alone is not enough: evicting one of many slow subscribers then frees nothing, and small messages are still copied. So from an eighth above the limit on, each subscriber that is behind is closed as the next message reaches it, and its backlog is freed on the spot.

**The cost.** A shared message leaves in a write of its own. Shorter ones are copied so that many can share a write. We chose the 4 KiB by estimate, and did not time it.

**The tests** are `a_large_message_is_in_memory_once_however_many_subscribers_have_yet_to_read_it` and `subscribers_that_do_not_read_are_closed_before_their_messages_pass_the_limit`.

**What the fix broke.** An independent test of it found three faults in the account.

| what it saw | cause | now |
|---|---|---|
| With 20 stalled subscribers, the publisher and other clients hung. | One eviction freed nothing, and those who waited for memory caused no further one. | All who are at least half as far behind go together. |
| Idle subscribers were closed while another's subscription was pending. | Its waiting messages counted as nobody's. | They count as its own. The proxy's rig did not hold a subscription pending for us, so this has no test in the repository. |
| A proxy with 32 MiB took 428. | A subscriber's place in line for a shared message was not counted. | It counts 64 bytes. |

The tests are `once_one_of_them_is_closed_the_memory_is_free_for_other_clients` and `each_subscribers_place_in_line_for_a_shared_message_is_counted`.
