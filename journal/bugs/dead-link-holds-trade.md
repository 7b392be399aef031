# A dead connection held a request across slots for 300 s

**State:** fixed

**Found by** an independent test of the clients, with the script `dead_link_holds_trade`.

**How it showed.** The proxy's connections to a node died without a reset, as when a firewall forgets them. A `SET` was answered after 6 s, and an `MSET` across slots after 300.

**Cause.** A long request's link may be silent for as long as its node answers on a *new* connection. That says nothing of the old one.

**Fix.** The connections of the proxy and of the Rust client send TCP's probes after 5 s of quiet, and close when the node's machine has taken nothing for 10 s. That also covers blocked commands, and weeds out dead spares.

**Cost.** A probe every 5 s on each idle connection. A node that leaves a full socket unread for 10 s loses that connection, and its requests are sent again.

**Test.** `a_connection_whose_data_is_not_taken_closes_by_itself` in the client's `outcomes.rs`. It uses a full socket, since dropping packets needs privileges. Only the script covers the probes.
