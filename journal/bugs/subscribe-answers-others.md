# `SUBSCRIBE` through the Rust client gave other callers wrong answers

**State:** fixed.

**How it showed.** An independent test of 88878fe3 found it (`rust_subscribe_answers_others`). Of 4,000 `set`s, 2 or 3 returned `Ok` and never ran, and hundreds failed.

**Cause.** The client sent any command on its shared connections, and took a pushed message for the next reply. `MULTI`, `AUTH`, `HELLO 3` and `CLIENT ROLE` changed things for all callers likewise, as `SELECT` and `CLIENT REPLY` did at Valkey.

**Fix.** The table of commands has a column for those that change their connection. It lists the harmless subcommands, so that a new one is refused until someone has thought about it. Every way into the client checks it, and so refuses a whole transaction too.
The proxy runs such commands itself.

**Test.** `a_command_that_would_change_a_shared_connection_is_never_sent`, in [connections.rs](../../crates/client/tests/outcomes/connections.rs).

**Cost.** One more look-up in the table for each command.
