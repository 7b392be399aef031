# `BLPOP` across slots answered nil beside a full list

**State:** fixed

**Found by** the checker of a recorded load, which led to the script `pop_gives_false_nil`. A reading of the manual had its twin as W24.

**How it showed.** Eight workers sent `BLPOP high low 0.001`, and over 1,200 pops got nil while `low` had 170,000 jobs.

**Cause.** The proxy asked each list for its length, and popped from the first that had one. If a rival had emptied that, it looked at the deadline before it tried another. For the same reason it could pass over a list that was filled between the looks (W24).

**Fix.** The pop is a trade, which sees all its lists at one instant, and nil comes only from that. An element of the first list is still taken without locks, since it is right whatever the others hold. At feature level 6, which has no trades, the proxy looks again after each lost race.

With a trade for each pop, an earlier trial made 16 workers on a list of low priority 13 times slower. So the pops that wait at one proxy for the same lists share a transaction. If one of their clients leaves, it is settled, and sent again without that one.
This design and four of the tests come from the work that 76535c61 keeps.

These were mended with it:

- The proxy could not read a timeout such as `0x1` or `-0.0001`, which a node takes, and so waited for the first list alone.
- It waits for an element by `BLMOVE k k LEFT LEFT`, which counted as a write and broke others' `WATCH`. On a connection with `CLIENT NO-HOLD ON` and outside `ONCE`, that now writes nothing.
- `XREAD` looked up each `$` by itself, and could return the first of two entries and never the second. `XREADGROUP` had its `$` replaced too, where a node gives an error.
- An attempt could see a worker's close before the session did, and the worker was sent `-LATE`. `a_worker_that_has_hung_up_during_an_outage_takes_no_later_job` failed once that way. It is unchanged.

**Cost.** With `BRPOP` of three lists, jobs in the first list go as before. From the last, one worker takes 300 a second where it took 930, and 16 workers 1,800 where they took 4,000. These are single runs of the tests' build on a busy machine.

**Tests.** In the proxy's `doubts/moves.rs`: `a_pop_whose_element_a_rival_has_taken_tries_its_other_lists_however_late_it_is`, `a_pop_passes_over_no_list_that_is_filled_meanwhile` and those near them. In the port's tests: `a_proxys_wait_for_an_element_breaks_no_watch`.

**A panic**, found by an independent test of that fix (`pop_kills_proxy`). At level 6, a pop that lost its race after its client had closed polled a finished future again. The future now stays ready. The test is `a_pop_that_loses_its_race_after_its_client_has_left_ends_in_order`.

**A shared doubt**, found by the same test (`pooled_pop_shares_doubt`). A shared request runs as its leader's. If it was in doubt when an attempt saw that the leader had gone, every worker got `-INDOUBT`. It is now settled, as when the session sees the close first.
A refusal now ends only the pops that are out of time themselves. The test is `a_worker_that_stays_gets_no_doubt_of_one_that_has_left`.

**A huge timeout**, found by an independent test of the clients (`huge_timeout_one_list`). The proxy took one of over 9e18 ms for malformed, and sent only the first list, to get the node's error. Its limit is now the node's. `a_pop_across_slots_takes_every_timeout_that_a_node_takes` has that case.
