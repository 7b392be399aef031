# A subscriber that leaves at once misses its own transaction's message

**State:** open. 1ab5973c has it too.

**Found by** an independent test of the change to [`UNSUBSCRIBE`](unsubscribe-drops-confirmed.md) (`own_message`).

**How it shows.** A RESP3 subscriber sends `MULTI`, `SET`, `PUBLISH`, `EXEC` and `UNSUBSCRIBE` in one pipeline. At a node it missed the message 30 times in 30, although `EXEC` counted it. With `QUIT` it did so at a proxy too, where `EXEC` counted nobody. Valkey delivers the message.

**The likely cause,** by reading. The wait before leaving ignores the node's unsaved messages, and a proxy's `QUIT` does not wait for earlier requests.

**A possible fix,** not tried, is to leave only once the connection's earlier replies are released.

**The test** is `known_bug_a_subscriber_that_leaves_behind_its_own_transaction_misses_its_message`, which covers only the node.
