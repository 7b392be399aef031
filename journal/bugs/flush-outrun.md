# `FLUSHALL` on every master answered OK and left a fifth of the keys

**State:** fixed [as far as a master can know](../direct-scans.md). Its expected failures are those of [scans](scan-outrun.md).

**How it showed.** `commands/flush_outrun`: six masters said OK, and 11 to 23% of the keys were left, with no fault.

**Cause.** As with [scans](scan-outrun.md): the flush itself set off the balancer, which moved slots to the masters that were flushed already.

**Fix.** The same. Moves that can wait are put off, and a flush during which the node's slots change ends with an error that says to flush every master again. So does the next flush of a node that has lost slots since another was flushed. It does not close the connection, because clients would then repeat the command on that node alone.

**Tests.** `a_flush_whose_slots_change_does_not_say_ok` in the tests of the client port, and `walks.rs` in the simulator's scripts for the moves that are put off.

**Cost, and what remains.** As for [scans](scan-outrun.md). Only scans have expected failures for it.

**Attacked.** By reading, the cursor of a flush had the same short stamp as [that of a scan](scan-outrun.md). It has the new one now. Through the proxy, 70 flushes during crashes and stops [left no key](late-flush.md).
