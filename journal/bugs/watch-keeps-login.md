# At the proxy, a watched transaction ran under an earlier login and protocol

**State:** fixed.

**How it showed.** After `HELLO 3`, `WATCH` and `HELLO 2`, the reply to `EXEC` was in RESP3, which the client could not read. After `WATCH` and `AUTH`, the transaction ran as the earlier user.

**The cause.** A watched transaction goes on the connection that holds its watch, which was opened for the user and the protocol of that time.

**The fix.** If either has changed, the watch counts as lost, and `EXEC` answers nil.

**The test.** `a_watch_is_lost_when_its_client_changes_its_user_or_its_protocol`, in `scatterback-proxy`.

**The cost.** Such a client must begin again at `WATCH`, which Valkey would not ask of it.

**Attacked.** The test fails without the fix. On real processes, `SELECT`, `CLIENT SETNAME`, a plain `HELLO` and a refused `AUTH` keep the watch, and `RESET` ends it. After a change of protocol, no part of a transaction across slots runs, and the next try succeeds.
Watched transactions of redis-py, in both protocols, and of ioredis work. Nothing was found.
