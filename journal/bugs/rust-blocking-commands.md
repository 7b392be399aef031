# A blocking command in the Rust client held up others, and lost an element

**State:** fixed

**Found by** two independent tests of the clients, with the scripts `rust_pop_holds_writes` and `rust_given_up_pop`.

**How it showed.** While one task waited in `BLPOP`, every write to that node ended in `Error::Unknown`. So did the pop itself after 5 s. It then stayed blocked at the node, as did one that was dropped, and took the next job for nobody.

**Cause.** The client did not know that any command blocks. It sent them on its shared connections, and had no way to recall one.

**Fix.** It knows the ten commands that block, and a test compares that list with the servers' table. Each gets a connection of its own, its wait does not count toward the timeout, and a retry asks only for the time that is left. Dropping it resets the connection, which ends the wait at the node.

**Cost.** One connection for each waiting task. A future that is dropped just after the node has popped still loses that element, as does a client that closes just then. A retry of `XREAD` looks up `$` anew.

**Tests.** `a_blocked_command_holds_up_no_other_and_outlasts_the_timeout` and `a_dropped_pop_takes_no_later_element` in `real/rust_giving_up.rs`.
