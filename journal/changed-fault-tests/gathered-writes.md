# Tests that changed when the proxy began to batch a whole read

These counted on a slot's first write going alone, which [it no longer does](../confined-scripts.md#a-whole-read). They have had [a second reading](review-heavy-loads.md).

| test | change | why |
|---|---|---|
| `plain_writes_to_a_locked_key_wait_for_it_together`, its `known_bug_` sibling, `writes_that_are_refused_together_are_tried_one_by_one`, `writes_that_are_in_doubt_together_are_not_tried_one_by_one_until_that_is_settled`, `a_long_request_runs_although_it_has_queued_beyond_the_timeout` | The proxy gets a turn between the first command and the rest. | The nodes then see the same requests as before. No assertion changed. |
| `requests_that_are_out_of_time_behind_one_that_has_timed_out_fail_with_it` | The stuck write has 32 KiB. | It must not share a batch with those that wait behind it, and must arrive with them. |
| `a_client_that_wants_no_replies_loses_no_write_by_closing_during_an_outage` | The last write must be seen once, apart from the refused attempts of a batch that it shares with the first. | It is now part of those attempts. |
| `pipelined_writes_do_not_pass_for_a_transaction_of_the_clients` | All three writes are expected in the batch. | |
| random seeds | The simulated sessions batch what they take in one turn. | So do the real ones. Every seed with a proxy is drawn anew. |
