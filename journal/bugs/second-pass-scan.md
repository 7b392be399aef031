# A paused second scan misses keys without an error

**State:** open. Release 0.4.0 has it too.

**Found by** an independent test of [the fix for paused scans](paused-scan.md), `second_pass_scan`.

**How it showed.** A client scanned all masters, began again at once, and paused for 70 s while the last master was drained. It got 512 of 600 keys, and no error.

**The cause.** `is_awaited` in `walks.rs` takes a walk elsewhere within about 3 s of this node's last step for the echo of that step. By reading, a scan that has been told to begin again can meet the same.

No fix was built, for lack of time. The one rule that needs no timer is never to forget a loss once any walk has been heard of. A job that runs from a new address each time would then get an error from every master each time, as [the first fix](paused-scan.md) found. What is left to try is to have nodes report when they were last walked, so that the coordinator can say who was last.

**The test** is `known_bug_a_second_scan_that_pauses_for_long_misses_a_drained_masters_keys`.
