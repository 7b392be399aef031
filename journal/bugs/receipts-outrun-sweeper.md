# Receipts could be made faster than they were deleted

**State:** fixed.

**How it showed.** By reading, and then in a test. After 4 s of 80,000 requests a second, each from a new client, 284,403 of the 320,000 receipts were left, although they were to be kept for 100 ms. Such a node would fill up and answer `-OOM`.

**Cause.** The sweeper of receipts did a fixed amount of work a second, whatever the clients did.

**Fix.** As with [pages](page-garbage.md), it earns credit, here for each client that has no receipts in its slot yet. What is left of the credit lapses at the end of a round.

**Test.** `the_sweeper_keeps_up_with_clients_that_send_one_request_each`.

**Cost.** Each such request pays for the work of up to eight look-ups, and a turn of the sweeper may take a few milliseconds. We did not measure that on real processes. Clients that keep their ids pay once for each slot.

**Attacked.** On real processes, with 976,000 new clients in 25 s, and ten minutes later with 267,000 more in 15 s, while the first were being deleted. The node's memory did not grow during the second flood, and another client never waited for more than 9 ms of its processor time.
