# After `accept-loss`, a request within `ONCE` could run twice, and a deleted key could return

**State:** fixed for `ONCE`, from feature level 8 on, and for fast clocks and deleted keys by [scars](../scars.md), from level 9 on. The text below is from before those. It covers K24.

**Who found it.** A reading of the guarantees, which admitted both.

**How it showed.** In the client port, a loss took the receipt of an `INCR` and left its key. The repeat counted again.

**Cause.** The cleaner and moves part a receipt from its writes, and a missing receipt was taken to mean that the request had not run.

**Fix.** The map has the time of the last loss, which is the median of the nodes' and the coordinator's. In a slot that any loss has struck, it acts as a second dedup watermark: a request that was sent by then and has no receipt gets `-FORGOTTEN`, also when it is settled.
Two other places for that time were not built. An entry in each slot needs thousands of writes, and a look-up for each request. The time at which each node learns of the loss would refuse sound requests after every later restart.

**A fast client.** At first, a client was not protected if its clock was ahead by more than the time between the master's death and the acceptance. Its retry looks like a new request from a right clock, so both must run or both be refused.
In ab557011, the map's time covered the five minutes that `sent-ms` may lead, so that each new request was refused once. **We undid that.** An independent test, `proxy_after_loss`, got a false nil from 10 of 10 watched transactions at the proxy, and `-INDOUBT` for 50 of 50 writes in the next crash.
The proxy would have to learn that time before its first attempt. The test is `known_bug_a_request_from_a_fast_clock_runs_again_after_a_loss`.

**Cost.** A request that was in doubt at a loss is refused even if it had not run, also in the slots of earlier losses.
The proxy then answers `-INDOUBT`, which broke the audit's P37 (`known_bug_a_write_that_waits_while_a_loss_is_accepted_is_left_in_doubt`). No other answer is true: the cleaner or an heir may have copied the write without its receipt, and its messages or the other half of a trade may have had their effects.
Sparing the losses of only a log's end was considered, and fails for the last three reasons.

**Deleted keys.** If the segment with a tombstone is lost and the older value survives, the disks hold what they would if that segment had held other keys' writes. A key directory can say which keys the segment may have had, but it can be lost too, and has false hits.
So the only rule that always works is to withhold every older key, which is the state that `accept-loss` ends.

**Tests.** `a_request_whose_receipt_may_be_lost_does_not_run_again`, and the expected failure `known_bug_a_key_returns_if_its_tombstone_is_lost`.
