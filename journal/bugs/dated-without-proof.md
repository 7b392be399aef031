# A door dated abandoned writes too late, and they undid confirmed ones

**State:** fixed. Two independent tests of 88878fe3 found it. [The decision](../dates-by-proof.md) has the options.

**How it showed.** A client sends `SET k old` to a proxy and closes. `SET k new` is confirmed elsewhere, and the key goes back to `old`.

| script | trigger | undone before | after |
|---|---|---|---|
| `dates/burst_at_busy_proxy_undoes` | no fault: bursts of new connections | 59 of 11,200 | 0 |
| `dates/crowd_at_paused_proxy_undoes` | a pause, with over 64 new connections | 96 to 124 of 300 | 0 |
| `dates/busy_paused_proxy_undoes` | a pause, with over 1,024 busy connections on a thread | 20 of 20 | 0 |
| `dates/failed_accept_undoes` | the proxy is out of files | 20 of 20 | 0 |
| `dates/starting_proxy_undoes_writes` | the proxy has no map yet | 3 and 4 of 20 | 0 |
| `ledger/unpolled_write_dated_late` | a pause, a crowd and a start | 1,060 of 2,420 | 0 |

**The cause** was one mistake, in these places. Each took an event that says nothing of a socket as proof that it was empty or open. The kernel's true date then seemed impossible, and was thrown away.

| what was trusted | why it proves nothing |
|---|---|
| A read that was pending | So is the first of any new socket, one whose event the runtime's poll has left out, and one whose task has used up its budget. |
| The door's last look, for a connection that was accepted after it | The look had not accepted it, because the proxy was starting, an accept had failed, or 8,192 had come before. |
| A poll of the runtime that had shown no close, so that a write could skip its look | It returns 1,024 events at most. |
| A read that had emptied the socket | Under TLS, the session may hold more. |
| The time of a read without a kernel's date | It was checked against the close for that read's own writes, but passed unchecked into the next read's dates. |
| At a node, a poll while its accepts failed | As in the second row. |
| At a node, a listener's count of waiting connections | A kernel that does not count says zero. |

Only the first two were seen on real processes. We found the others by reading, and a test then showed the node's failed accept.

**The fix.** Each of a proxy's threads has the kernel [survey](../../crates/proxy/src/silence.rs) its sockets every 5 ms. The door keeps a second time, at which its listeners were last found empty, and a connection counts from that.
A look before a write is never skipped. `Visitor` takes no bound but the one that its driver has proven.

**What failed on the way.** With only early bounds, a scene on a kernel without dates began to fail. A client that had ended its input was dated at the door's last look, and got `+OK`. An older write with a stuck close had a sign of life from just after that look, and replaced it.
The scene had passed only because its clients sent their `PING`s in one order. Now each sign of life is also a look of the door, and a write whose close may be stuck loses a tie.

**The cost** is in [the decision](../dates-by-proof.md#what-it-costs).

**The tests** are in the proxy's `proofs.rs`, by TCP and on a Unix socket, with threads, and on a kernel without dates. The tests' kernel now has failing accepts, polls of 1,024 events, and a first read that is pending.
The node's is `a_connection_that_could_not_be_accepted_is_as_old_as_its_data`.
