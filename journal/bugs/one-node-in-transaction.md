# In a transaction at the proxy, `SCRIPT` and `PUBSUB` spoke for one node only

**State:** fixed.

**How it showed.** Inside `MULTI`, `SCRIPT EXISTS` denied a loaded script in six of eight transactions, and `PUBSUB NUMSUB` missed a subscriber as often. `SCRIPT FLUSH` answered OK, and the script still ran by its name.

**The cause.** The proxy answers these commands from its own scripts and from several nodes. In a transaction it passed them on to the node of the transaction's keys.

**The fix.** It refuses `SCRIPT EXISTS`, `SCRIPT SHOW`, `SCRIPT FLUSH` and `PUBSUB` inside `MULTI`, like the other commands on the whole cluster. The transaction then has no effect.

**The test.** `a_command_that_needs_several_nodes_fails_its_transaction`, in `scatterback-proxy`.

**The cost.** An application must send those commands outside its transactions.

**Attacked.** The test fails without the fix. On real processes, `DBSIZE`, `KEYS`, `SCAN`, `RANDOMKEY`, `FLUSHALL`, `INFO`, `CONFIG SET`, `SLOWLOG` and `CLIENT ID` are refused inside `MULTI` too. Scripts still work in the transactions and pipelines of redis-py and ioredis.
But [`PUBLISH` counted for one node](transaction-count.md).
