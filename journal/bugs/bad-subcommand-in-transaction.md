# A transaction with a mistake in a subcommand ran in part

**State:** fixed

**Found by** an independent comparison with Valkey, with the script `multi_runs_despite_bad_subcommand`.

**How it showed.** `MULTI`, `DECRBY coins 50`, an `XGROUP CREATE` that lacked an argument, and `EXEC` took the coins. Valkey discards that transaction.

**Cause.** Only the outer command was checked when it was queued.

**Fix.** The table of commands lists the subcommands of `XGROUP`, `XINFO`, `OBJECT`, `MEMORY` and `SCRIPT`, and looking a command up checks them. Nodes, the proxy, scripts and `COMMAND GETKEYS` all use that look-up. So does `PUBSUB`, which the report had not named.

**Cost.** A subcommand that only Valkey has, such as `MEMORY DOCTOR`, now discards its transaction, as an unknown command does.

**Test.** `a_mistake_in_a_subcommand_discards_the_transaction` in the client port's `transactions.rs`.
