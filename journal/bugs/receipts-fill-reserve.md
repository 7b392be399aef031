# The receipts of removals filled the room that is kept for failures

**State:** fixed.

**How it showed.** `proxy/receipts_fill_reserve`: pops with large replies took a full cluster from 65% to 105% of its capacity, and two deaths then left no room.

**Cause.** A record that removed anything was exempt from the limit on growth as a whole, with a receipt of any size.

**Fix.** At the limit, what a receipt adds beyond what its record frees is drawn from an allowance of 0.5% of the memory, at most 16 MiB. Deleting data or receipts pays it back. Receipts that add over 256 bytes may use only half, so they cannot keep deletions out.

**Test.** `the_receipts_of_removals_take_little_beyond_the_limit_and_cannot_keep_deletions_out`, in [exactly_once.rs](../../crates/port/tests/port/exactly_once.rs).

**Cost.** Once the allowance is used up, a removal within `ONCE` whose receipt is larger than what it frees gets `-OOM`.

**Attacked.** On a full cluster of real nodes, with 30,000 pops of an empty list, each from a new client. 1,843 were answered, the others got `-OOM`, and no node grew by a percent. After two deaths, the sampled keys could be read in both runs.
In one of them some slots were not fully served within 20 s. That cluster had been filled further before the pops, with a failure timeout of 3 s, and we did not trace it.
A later run of that kind, with 26,838 such receipts, had every slot in memory within 7 s. The survivors were 98 to 99% full.
