# Tests that changed when departed clients' writes began to yield

The [fix](../bugs/unseen-wait.md) refuses an unread write that would land on a newer, confirmed value.

| test | the change | why |
|---|---|---|
| `a_client_that_writes_and_closes_at_once_rides_out_an_outage_even_on_a_contested_key`, `a_loader_that_ends_its_input_at_once_loses_no_write_to_a_contested_key_by_a_long_wait` | The rival's write is `APPEND k new` in place of `SET k new`. They expect the same results. | They demanded that the older write land on the confirmed `SET`, which is the bug. `a_client_that_has_closed_at_once_can_go_on_at_another_proxy` now demands the opposite for that pair. |
| the simulator's `forward` | It sends the write once more, as one that yields. | It adds a case. |
