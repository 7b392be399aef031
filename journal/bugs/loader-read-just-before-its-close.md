# A loader's abandoned additions ran after its newer write

**State:** open.

**Found by** the simulator, in seed 11 of `proxies::nor_does_one_that_has_waited_at_a_paused_master` at 2a44835c.

**How it shows.** A loader had no reply for half a second, closed, and wrote through another proxy. The first proxy then ran its older `APPEND`s.

**The likely cause.** Its last input reached the proxy 16 ms before its close. The proxy took it for a client that had closed at once, whose additions still run.

**Why no test shows it now.** That commit let plain reads use the undo log's [copies](snapshot-while-writes-refused.md), which shifted the run. The fix there did not need that, and we took it out so that it could be merged. The seed passes again, but nothing has changed at the proxy. No fix has been tried.
