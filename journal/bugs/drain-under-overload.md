# A drain during an overload made reads of the moving slots wait for seconds

**State:** fixed.

**How it showed.** In the simulator, with disks of 200 kB/s and a burst of large writes, a read of a key that nobody wrote took 7.9 s.

**Cause.** The old owner stops serving the slots at once, and hands nothing over until its writes to them are saved. Rebalancing is put off for that reason, but a drain was not.

**Fix.** A node that is drained or stopped, and whose writes are slow to be saved, holds new writes and makes its offer only when all earlier ones are saved. Reads go on meanwhile. It takes writes again when the move begins, or 350 ms after the offer.
A clean stop counts that wait as part of a move, and so does not give up after 2.4 s. Putting the drain off instead would never end under a lasting overload.

**Tests.** `a_drain_during_an_overload_makes_no_read_wait_for_seconds`. `a_drain_or_a_clean_stop_moves_all_slots_while_the_overload_lasts` shows that the wait ends.

**Cost.** During an overload, writes to all of that node's slots wait before each round of moves, and not only those to the slots that move.

**Attacked.** The first test fails without the fix, and with a slow store. The rest was by reading only: a stop whose held writes are never saved, a drained node that nobody can take slots from, and holds that follow each other. A stop still gives up, and reads go on. Nothing was found.

**Tried for the slow store, and dropped.** After the hold, the node took a write only when all earlier ones were saved, until the move began or the overload ended. With a store that takes 600 ms, a read then waited 2 s or more in 3 of 24 seeds instead of 19, and at most 2.4 s instead of 8.4 s.
So the bug remained, and a drained node that nobody can take slots from would have saved one write at a time for as long as its disks were slow. Holding all writes until the store answers would stop them whenever it is down.

**The fix for the slow store.** While a move from such a node waits for the store, the coordinator says so at each tick, and each word prolongs a hold that is under way by 350 ms. It begins none.
A write to a store that is down fails within seconds, and its coordinator then steps down, so the hold ends. This needs feature level 6. The test is `with_a_slow_store_a_drain_during_an_overload_makes_no_read_wait_for_seconds`.
