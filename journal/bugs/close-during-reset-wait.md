# A write overtook a client that closed while the node was waiting for a reset

**State:** fixed.

**How it showed.** On real processes. A client sent 32 kB or more to a paused node, read the one reply that came, and closed at its deadline. It then wrote a newer value, and the rest of its pipeline replaced that.
It happened in 16 of 16 tries, and in none on `be3a1d5`.

**The cause** came with [an earlier fix](precedence.md). The node holds such a pipeline for 100 ms, to see whether its reply brings a reset, and lets other writes go ahead meanwhile.
It did so even after it had seen the close. A client that has read all its replies closes without a reset, so its writes then ran.

**The fix.** A client that has hung up keeps its place during that wait.

**The test.** `a_newer_value_stays_if_a_client_closes_while_a_reset_is_awaited` fails without the fix.

**The cost.** Later writes wait up to 100 ms longer for such a client, within the same limit of a second.

**Attacked** with 356 random trials on real processes, 149 of them with a pause. No client whose close had left its machine had a value replaced. Ten did whose close was stuck there, just after a reply. That is [the hidden close after a short wait](precedence.md).
