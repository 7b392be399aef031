# Tests that changed when departed clients' writes began to yield

The [fix](../bugs/unseen-wait.md) refuses an unread write that would land on a newer, confirmed value.

| test | the change | why |
|---|---|---|
| `a_client_that_writes_and_closes_at_once_rides_out_an_outage_even_on_a_contested_key`, `a_loader_that_ends_its_input_at_once_loses_no_write_to_a_contested_key_by_a_long_wait` | The rival's write is `APPEND k new` in place of `SET k new`. They expect the same results. | They demanded that the older write land on the confirmed `SET`, which is the bug. `a_client_that_has_closed_at_once_can_go_on_at_another_proxy` now demands the opposite for that pair. |
| the simulator's `forward` | It sends the write once more, as one that yields. | It adds a case. |

## An independent review

Judged from the diffs. The tests were not run.

| test | verdict | reason |
|---|---|---|
| `a_client_that_writes_and_closes_at_once_rides_out_an_outage_even_on_a_contested_key` | Acceptable | The old test demanded K2's behaviour. Timing and expectation are unchanged, and the opposite is now tested. But the new table has `APPEND k old` against `SET k new KEEPTTL`, which takes `name_changed`; the old pair, with plain `SET`, takes `Overwrites::of`. Add that row. |
| `a_loader_that_ends_its_input_at_once_loses_no_write_to_a_contested_key_by_a_long_wait` | NOT as strict | This loader only half-closes and reads all its replies, so its APPEND after the SET was legal, not "the bug". The test guarded against refusing a live loader. An APPEND rival never conflicts under yielding, so that guard is gone, and the named replacement covers only small, fully closed clients. The trade may be needed for K2, but record it as a cost, and keep the SET case: one `-LATE`, 3,000 OK, and k is `new`. |
| the simulator's `forward` | At least as strict | The first send and the assertions are unchanged. The second uses the same ONCE name, so it is really tried after a LATE, and `NeverYield` is tied to it. It covers only `ToPossible`. |

The row is added, and the `SET` case is back as `a_loader_that_ends_its_input_at_once_loses_only_the_write_that_a_set_has_passed`. Its `-LATE` is a cost of the fix: that write used to run.

After the review, `a_node_without_the_memory_to_read_on_refuses_the_write` became an expected failure, since [its fix is undone](../bugs/unseen-wait.md).

## With the second fix of K8 at nodes

| test | the change | why |
|---|---|---|
| `a_node_without_the_memory_to_read_on_refuses_no_write_of_a_loader` | The loader that must be served at once has stalled for 200 ms, and not 1 s. One that has stalled for 1 s must be served without an error after it is read on, on a node that is short of memory but has room for one search. | It demanded the very result that the expected failure beside it called the bug, in the same history. |
| the expected failure for a flush | It also checks that older keys are deleted, and waits 200 ms before the newer write. | It is now `the_flush_of_a_client_that_has_closed_at_once_deletes_only_what_is_older`. |

### The independent check

A model that had not written these two changes read their diffs.

- **The loader's test was wrong**, since it and the expected failure demanded opposite results of one history. It is weaker on availability: at 32 MiB, a healthy loader that has stalled for 1 s need no longer be served.
- **The flush's test was weaker.** It had lost its first pipeline, and its newer write came 200 ms after the close. [Both are restored](noisy-machine-proxy.md#two-tests-that-had-become-weaker).
