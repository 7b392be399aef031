# A large request across slots never ended on a busy machine

**State:** fixed in 0.7.0.

**Found by** an independent test of an unreleased tree, bbd2ed73, from which the fix is taken.

**How it showed.** With all nodes paused for 1.5 s after every 10 s, an `MSET` of 500,000 keys was refused after 93 s. That tree allowed more arguments, but a script can write as much here.

**The cause.** A home's patience grew with its attempt's age only up to 640 ms. So an attempt that lasted longer than the time between two such stalls began again for ever.

**The fix.** An attempt with over 256 KiB waits for a quarter of its age, up to 4 s. That `MSET` was then answered in 24 s, in one run. A larger bound for all would have kept small requests' locks for longer in every fault.

**The cost.** A large request's keys can stay locked for that long behind a silent node. A death still frees them by the next map.

**The test** is `a_large_trade_ends_although_its_node_keeps_stalling`.
