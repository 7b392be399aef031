# Restored consumers looked as if they had just been active

**State:** fixed.

**Found by** a review of the documented limits (K30).

**How it showed.** After `restore` of a stream with over 50,000 pending entries, `XINFO CONSUMERS` gave idle times near 0.

**The cause.** The further entries are [claimed one batch at a time](../consumer-groups.md#restoring), and `XCLAIM` counts as the consumer's activity.

**The fix.** `restore` adds `UNSEEN`, an option of ours with which a claim leaves the consumer's times alone.

**The cost.** One more request for each such stream, to learn whether its node knows the option. If the slot then moves to a node of 0.4.0, `restore` fails and must be run again.

**The test** is `a_consumer_with_many_pending_entries_keeps_its_times`.
