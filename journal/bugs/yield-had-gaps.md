# Some unread requests did not yield to newer writes

**State:** fixed, except as the last paragraph says. The row is W6.

The author of [the fix for unseen waits](unseen-wait.md) listed these by reading. In each, a client closes at once, its request is held up, and it has a newer write confirmed elsewhere.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| The older `SET` replaced the newer after 131,072 other writes. | The master had forgotten the newer one. | It notes its log's sequence number every 2 ms, and so can tell whether the key's entry is from after the close. | `a_write_that_yields_replaces_no_value_that_the_master_has_forgotten` |
| The same after a crash or a move. | The new owner never knew of it. | An entry that was inherited over 20 ms after the close counts as newer. | `a_write_that_yields_replaces_no_value_that_its_master_has_inherited_since` |
| A flush through a proxy deleted the newer value. | A flush had no stamp. | It has one once its client has hung up, and leaves the keys for which it is late. The proxy waits 20 ms for a close before it sends a flush, and stops it for any later one. | `the_flush_of_a_client_that_has_closed_at_once_deletes_only_what_is_older` |
| A direct client's trade replaced a value at another master. | A node vouched for it without end, but keeps the order only of its own writes. | After 20 ms it yields. Other masters count the home as its sender. They used to take the client for any of their own with the same number. | `the_trade_of_a_direct_client_that_has_closed_at_once_yields_at_other_masters` |
| An `APPEND` or `HSET` followed a newer trade. | Lenders noted each key of a trade as merely added to. | The home tells them what it has done to each. | `nor_a_request_across_slots` |

**What we decided against.** To count all that is forgotten, as after a proxy's pause, would drop the whole rest of an unread load on a busy master. To hand the remembered writes on with a slot would not help after a crash.

**The cost.** An unread write that replaces a value is dropped if it is held up across a change of owner, contested or not. So is one whose own proxy wrote the key after the close and over 131,072 writes ago, beside other senders. A flush through the proxy takes 20 ms longer. If its client has only ended its input, and others change part of a key meanwhile, it ends in an error. The marks take up to 0.5 MB.

**What is left.** An entry does not show whether it was replaced or added to, so an addition still follows a forgotten write. Refusing it would drop unread counts of every busy counter. A deletion whose tombstone is gone, or that found no key, leaves nothing at all. The master's state is then the same as if the key had never been touched, so only refusing every unread write to a new key would stop that. Both have expected failures in `forgotten.rs`.
