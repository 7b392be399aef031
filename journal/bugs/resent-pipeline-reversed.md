# A write that is sent again runs after the ones behind it

**State:** fixed, except as the last paragraph says. The script is `record/resent_pipeline_reversed`, and the rows are K10, W15 and W22.

**Who found it.** An independent test that recorded a load under faults found the first case. A review of the promises found the other two in the manual, and we reproduced them.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| Two pipelined `ONCE` writes timed out at a proxy and were sent again. Both got `OK`, and the first one's value stayed. | The proxy dropped the first as late and ran the second. The repeat ran the first, and found the second's receipt. | Once a departed client's own `ONCE` has failed, its later ones in those slots need an acknowledged reply. | `a_pipeline_that_is_sent_again_after_a_refusal_keeps_its_order` |
| A write got `-INDOUBT`, and then replaced the same connection's next value. | A client's own writes make none of its others late. Mostly the next write took the same name for `ONCE`, and barred it by luck. | After a write in doubt, the client gets another writer's number. | `a_write_in_doubt_replaces_no_later_one_of_its_own_connection` |
| A node refused a write, ran the next of its pipeline, and then the library's retry of the first. | The second was still on the network when the refusal left. | The node recognises the retry by its hash. If the connection has since written one of its keys, it answers `-UNAVAILABLE`. | `a_refused_write_that_has_been_overtaken_is_not_run_when_it_returns` |

**What failed.** At first, any failed write of a departed client held back its later ones to the same key (8662bfd3). One timeout then dropped the rest of a loader's input, which the simulator and a test of the proxy both showed.
Plain writes need no such care, since a repeat runs them all again in order (e0554881).

We did not refuse a slot until its refused command returns, as W15 proposes. A client that never retries would lose the slot.

**The cost.** Where independent callers share a direct connection, one's retry can now fail because another has written its key.

**Across connections.** A library with a pool may send the retry on another connection. So a node now keeps the overtaken writes of all connections together, by their clients' addresses (`an_overtaken_write_is_known_on_any_connection_from_its_address`). If another program at that address sends the very same command first, it gets the error instead.

**What is left.** A node knows a retry only within 10 s, and outside `MULTI`. The commands that ioredis sends in any order after a close are beyond any node: a client that wants that order sends the same bytes.
