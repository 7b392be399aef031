# At the proxy, `PUBLISH` in a transaction left out the proxy's own subscribers

**State:** fixed.

**How it showed.** Three clients of a proxy had subscribed, and a plain `PUBLISH` there answered 3. In transactions it answered 0 or 1, although the message reached all three.

**The cause.** A transaction runs at the node of its keys, and the proxy passed on that node's count. The documents call the proxy's count approximate, but this was not among the omissions that they list.

**The fix.** The proxy adds those of its clients that the node has not counted, as it does outside a transaction.

**The test.** `a_message_in_a_transaction_counts_this_proxys_subscribers_wherever_it_runs`, in `scatterback-proxy`.

**The cost.** The proxy matches its patterns against a transaction's channels, within the bound that one `PUBLISH` has.

**What is as promised.** A script gets the count of the node at which it runs, from `PUBLISH` and from `PUBSUB`. The documents of 3f21284 say that of every node, and Redis Cluster does the same. The script uses the count before the proxy sees any reply.
