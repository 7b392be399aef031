# Clients that had hardly waited were taken to have given up

**State:** fixed. A review of 88878fe3 found it, and an independent test showed it.

**How it showed.** Writes were dropped with no rival.

| script | scene | ran before | after |
|---|---|---|---|
| `dates/starting_proxy_drops_writes` | 500 clients write and close at once, at a proxy that has no map yet | 63 | 500 |
| `dates/overload_drops_brief_waiter` | 20 clients close after 75 ms, and their overloaded node stalls just before | 0 | 20 |

**The cause.** "Has given up" had three definitions. The proxy's hall counted 100 ms up to a look that had not accepted the connection. Its gates asked for only 20 ms. The node counted 100 ms up to when it noticed the close.

**The fix.** All use `Visitor::has_given_up`. It takes 100 ms from the latest time at which the client's input can have come, to a time at which it is [proven](../dates-by-proof.md) to have been there. Or the kernel has seen it stay so long.

**The cost.** A proxy no longer sheds the requests of clients whose timeout is between 20 and 100 ms. Its hall and the nodes never did. We did not measure an overload with such clients.

**The tests** are `a_client_has_given_up_only_after_a_wait_that_is_proven`, the proxy's `clients_that_have_closed_at_once_lose_nothing_by_waiting_to_be_accepted`, the port's `the_time_until_its_close_is_noticed_is_no_wait`,
and the simulator's `a_stall_of_its_master_is_no_wait_of_a_client`, which catches the mutant `WaitLastsUntilNoticed`.
