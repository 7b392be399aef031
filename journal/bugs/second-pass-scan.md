# A paused second scan misses keys without an error

**State:** fixed. Release 0.4.0 has it too.

**Found by** an independent test of [the fix for paused scans](paused-scan.md), `second_pass_scan`.

**How it showed.** A client scanned all masters, began again at once, and paused for 70 s while the last master was drained. It got 512 of 600 keys, and no error.

**The cause.** `is_awaited` in `walks.rs` takes a walk elsewhere within about 3 s of this node's last step for the echo of that step. By reading, a scan that has been told to begin again can meet the same.

**The fix.** Nodes [count visits](paused-scan.md#counting-visits), which needs no times.

**The test** is `a_second_scan_that_pauses_for_long_misses_no_keys_of_a_drained_master`.
