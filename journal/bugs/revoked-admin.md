# A removed admin could still list and close a proxy's clients

**State:** fixed.

**How it showed.** For as long as it stayed connected (`proxy/revoked_admin`, `security/proxy_removed_admin`).

**The cause.** The proxy kept the role from the time of the login, and no node sees these commands.

**The fix.** Before `CLIENT LIST` and `CLIENT KILL`, the proxy asks a node for the role, on a link that has logged in as that user.

**The tests.** `an_admin_who_has_lost_that_role_cannot_list_or_close_clients` in `crates/proxy/tests/proxy`.

**The cost.** In a cluster with users, these commands need a node that answers.

**Attacked.** On real processes, after the admin's role was lowered, its password changed, the user removed, and the user made anew. Five forms of `CLIENT LIST` and `CLIENT KILL` were refused, and so were `CONFIG SET`, `SCRIPT FLUSH` and a transaction that was already queued.
Its subscribers were closed, and got no further message. The session can still read the proxy's own counters in `INFO`, as every user can.
