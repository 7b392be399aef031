# After all clocks had been fast, writes within ONCE were refused, or no key expired, until that time had really come

**State:** partly fixed.

## The dedup watermark

**How it showed.** In `proxy/future_watermark`, all clocks were an hour fast for eleven minutes. Once they were right again, 20 of 20 writes through a new proxy got `-INDOUBT`. In the audit's `clocks`, one second of wrong time was enough.

**The cause.** Dropping a client's receipts raises its slot's dedup watermark to their `sent-ms`, and no request at or below that runs. It cannot be lowered, since an old request could then run twice.

**The fix** has two parts. A node drops no receipts until its time has run for 10 minutes without a jump ahead, so a shorter error leaves no trace. After a longer one, `-FORGOTTEN` names the least `sent-ms` that will run, and the node
accepts that although it lies ahead. The proxy and the Rust client send the write again with it, unless an earlier attempt is in doubt, and remember it for the slot. A watched transaction fails once, as if a key had changed.
A saved reply is now also returned, and a request settled, however far ahead its `sent-ms` is.

**The tests** are `a_time_that_is_briefly_wrong_drops_no_receipts`, `a_dedup_watermark_in_the_future_is_named_and_can_be_passed` and `only_a_write_that_is_not_in_doubt_is_sent_again_with_a_later_time`.

**The cost.** Receipts stay for up to 10 minutes longer after a node starts. Those with a time in the future stay until it has come. An application that sends `ONCE` itself must follow
[the new rule](../../docs/commands.md#exactly-once), or it is still refused after an error of over 10 minutes. The node cannot do that for it, since only the client knows that an attempt is its first.

## The expiry watermark

If all clocks were fast while writes were refused, [the expiry watermark](../expiry-watermark.md) followed them, and could never go back. Each node's time then stood still at it, so nothing more expired.

Now each node reports when it has saved a tombstone for every key that such a watermark hides. Once all have done so for the same map, and no slot has a source, the coordinator brings the watermark back to the cluster's time.
So no key comes back to life. It takes a few heartbeats after writes work again, and needs feature level 4. Keys that are written until then get deadlines by the watermark, and live too long by as much as it was ahead.

The test is `keys_expire_again_after_the_watermark_has_run_into_the_future`, with the mutant `LowerExpiryWatermarkAtOnce`.

**Attacked.** Two faults were found, and each has a test that fails without its fix.

- The coordinator looked for sources in its draft, but took the nodes' reports of their sweeps for the committed map. So while the end of a takeover was being stored, it could lower the watermark on a report
  from before the replay, and an expired key could return. Both maps must now be at rest. The test is `a_sweep_that_was_reported_during_a_takeover_does_not_count`. It shows the early lowering, and not a key's return.
- The Rust client remembers a later time for the slot that it takes a command to be on. A script that is not routed by its key runs on another, which refused that time until it had come. The client now forgets a time
  that is refused, and sends the write again. The test is `a_later_time_is_given_up_when_it_is_refused`.

By reading only, we found no way for a write to run twice through a later time.

The proxy kept such a time too, except for scripts without keys. If `accept-loss` then gave up the slot's watermark, the slot's writes got `-ERR sent-ms is too far ahead` until that time had come. The proxy now also goes back to the present,
unless an earlier attempt is in doubt, and a watched transaction fails once. Its test, against a scripted node, has the same name as the client's and fails without the fix. It costs one more attempt at one write.

**What remains.** `known_bug_once_with_the_right_time_is_refused_after_clocks_were_fast` shows the refusal of an application that does not follow the new rule.
It cannot be removed while receipts are dropped at all. When the wrong time really comes, a new request with that time and a forgotten one's retry look the same to the node, and the retry must not run.
A slot could remember the stretches of time that it has forgotten, and not only their end. That would put the refusals off until those times come, and shorten them to the length of the error. It needs a new format for every receipt, and we have not tried it.

**Attacked again.** The proxy's test fails with its fix taken out. By reading only, the write keeps its number when it goes back to the present, and never goes back while an attempt is in doubt, so it cannot run twice.
On real processes that kept receipts for only 2 s, all clocks jumped by up to an hour, ahead and back, while connections were cut and nodes failed. None of 485,000 increments was lost or repeated, and 64 ended in `-INDOUBT` because of `-FORGOTTEN`.
