# A node was declared dead when clients with many subscriptions, watches or blocked keys hung up

**State:** fixed.

**How it showed.** When a process with some tens of such connections exited, the node stopped for 0.6 to 2 s (`security/mass_hang_up`, `commands/blocked_clients_leave`).
Blocked clients also took six times the memory that the node counted for them.

**The cause.** Closing a connection took all that it had registered out of the node's tables at once, outside any budget, and a turn closed up to 256 connections.
`UNWATCH`, `RESET` and the redirection of blocked clients did the same. The keys of a blocked request were not counted as its connection's memory.

**The fix.** A watch or a wait that ends, for whatever reason, and the subscriptions of a closed connection, go on a list. Each turn takes about a thousand entries of it out of the tables, and as many more as its requests could have added.
Until then they are passed over. `RESET` is charged for its subscriptions. Blocked keys count against the limit on buffers.

**The tests.** `leaving.rs` in the tests of `scatterback-commands`.

**The cost.** For some turns after such an exit, `PUBLISH`, `PUBSUB` and `INFO` still count what the closed connections had, as [the manual](../../docs/commands.md) says. All blocked clients of a node together can wait for about 450,000 keys.

**Attacked.** Queued transactions were still freed argument by argument. On real processes, 31 connections with 160,000 arguments each stalled a node for 121 ms when they closed. A transaction now keeps its arguments in one buffer.
`a_queued_transaction_is_freed_in_a_few_steps` failed before. In 89 rounds on real processes, new connections took the place of closed ones with 8,000 subscriptions, watches or blocked keys each. They got their own messages and elements, and no others.
The script itself still showed one turn of 230 ms, since the C library's allocator merged all the small blocks that had been freed over many turns in one call. Its fast bins are now turned off
(`a_server_lets_no_freed_blocks_pile_up_...`). With that setting, the script's bystander waited 10 ms in two runs, and without it 120 to 220 ms in three. What that costs in speed was not measured.
