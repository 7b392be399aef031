# A busy proxy gave up an innocent request one death too soon

**State:** fixed.

**Who found it.** The test `a_request_rides_out_five_deaths_if_masters_that_never_had_it_die_too`, on a machine that stalls threads.

**How it showed.** A request got `-INDOUBT` after three deaths of its masters, although another node had died with the first, which excuses one.

**The cause.** A death counts as an excuse only if it was seen at most 250 ms before the request's first loss. The proxy dates deaths when it takes a new map, and the loss when the link's task next runs. A stall between the two made the deaths of one map look like two faults.

**The fix.** At the proxy, the first loss is dated no later than its own master's departure. The Rust client is unchanged: it knows nodes by address, so a departure may be an earlier incarnation's.

**What failed.** Dating the deaths after the map's long pass over all slots only made the gap shorter. The test still failed in 2 of 3 runs on overloaded cores.

**The test** is `a_loss_that_is_noted_late_keeps_the_excuse_of_its_own_fault_only`, with the one above.

**The cost** is a look through at most nine departures for each repeat of a lost request.
