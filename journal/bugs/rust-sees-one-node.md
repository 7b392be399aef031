# The Rust client passed one master's keys off as the cluster's

**State:** fixed

**Found by** an independent test of the clients, `rust_sees_one_node`.

**How it showed.** With 600 keys on six nodes and no fault, `SCAN`, `KEYS` and `DBSIZE` found 102, and `FLUSHALL` said `OK` and left 498. The manual said that they cover the whole cluster, as it did in 0.4.0.

**Cause.** `Client::call` sent them to the owner of one slot, like any other command. Only the proxy goes through all ranges.

**Fix.** The client refuses those four, `RANDOMKEY` and `FLUSHDB` with `Error::NoEffect` if its map has several masters, also in a transaction, where Valkey would run them. The error names the proxy, `CLUSTERSCAN` and `call_node`. With one master, they go inside `INSLOTS 0 16383`, so that an old map or a slot without an owner leads to a refusal and not to a part of the answer.

**The design that lost,** on paper: covering all ranges in the client. It would be a second copy of the proxy's cursors, its handling of moving ranges and its fences for a repeated flush.

**Cost.** A program that sent these commands through `call` now gets an error, and the manual no longer offers them there.

**Tests.** `a_command_over_all_keys_is_refused_where_there_are_several_masters` and `a_command_over_all_keys_runs_at_a_master_that_has_every_slot`.
