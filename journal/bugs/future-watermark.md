# After all clocks had been fast, writes within ONCE were refused, or no key expired, until that time had really come

**State:** partly fixed.

## The expiry watermark

If all clocks were fast while writes were refused, [the expiry watermark](../expiry-watermark.md) followed them, and could never go back. Each node's time then stood still at it.

Now each node reports when it has saved a tombstone for every key that such a watermark hides. Once all have done so for the same map, and no slot has a source, the coordinator brings the watermark back to the cluster's time.
So no key comes back to life. It takes a few heartbeats after writes work again, and needs feature level 4. Keys that are written until then get deadlines by the watermark, and live too long by as much as it was ahead.

The test is `keys_expire_again_after_the_watermark_has_run_into_the_future`, with the mutant `LowerExpiryWatermarkAtOnce`.
