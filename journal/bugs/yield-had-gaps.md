# Some unread requests did not yield to newer writes

**State:** partly fixed. The row is W6.

The author of [the fix for unseen waits](unseen-wait.md) listed these by reading. In each, a client closes at once, its request is held up, and it has a newer write confirmed elsewhere.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| The older `SET` replaced the newer after 131,072 other writes. | The master had forgotten the newer one. | It notes its log's sequence number every 2 ms, and so can tell whether the key's entry is from after the close. | `a_write_that_yields_replaces_no_value_that_the_master_has_forgotten` |
| A flush through a proxy deleted the newer value. | A flush had no stamp. | It has one once its client has hung up, and leaves the keys for which it is late. The proxy waits 20 ms for a close before it sends a flush, and stops it for any later one. | `the_flush_of_a_client_that_has_closed_at_once_deletes_only_what_is_older` |
| A direct client's trade replaced a value at another master. | A node vouched for it without end, but keeps the order only of its own writes. | After 20 ms it yields. Other masters count the home as its sender. They used to take the client for any of their own with the same number. | `the_trade_of_a_direct_client_that_has_closed_at_once_yields_at_other_masters` |
| An `APPEND` or `HSET` followed a newer trade. | Lenders noted each key of a trade as merely added to. | The home tells them what it has done to each. | `an_addition_yields_to_a_trade_whose_home_is_another_master` |

**What failed.** 179cb99b also refused to replace any entry that its master had inherited over 20 ms after the close. That kept the newer value through crashes and moves. But an independent test (`unread_load_at_drain.py`, 2 of 2) drained a node during an unread load that nobody contested, and about 19,300 of 20,000 lists stayed old, since one refusal ends a connection whose replies are off. 99a977d6 took it out. For the same reason, a client whose own writes may be among the forgotten ones is no longer refused: that test had also seen a loader that wrote each key twice at a busy master lose its second half, in 4 of 4 runs, and in none of 4 afterwards.

**What we decided against.** To count all that is forgotten, as after a proxy's pause, would drop the whole rest of an unread load on a busy master.

**The cost.** A flush through the proxy takes 20 ms longer. If its client has only ended its input, and it has to leave a key, it ends in `-INDOUBT`. At first it said `OK` if others had replaced that whole key, but an independent test (`flush_ok_but_key_stays.py`) then read one value before and after the flush. The marks and the times of forgotten writers take up to 1 MB.

**What is left.** A new owner knows nothing of the newer write. We have not tried handing the remembered writes on with a slot, which would help in a move but not after a crash. Forgotten writers are told apart by 15 bits, so among thousands of them a rival can pass for the client itself.
An entry does not show whether it was replaced or added to, so an addition still follows a forgotten write. Refusing it would drop unread counts of every busy counter. A deletion whose tombstone is gone, or that found no key, leaves nothing at all. The master's state is then the same as if the key had never been touched, so only refusing every unread write to a new key would stop that. Both have expected failures in `forgotten.rs`.
