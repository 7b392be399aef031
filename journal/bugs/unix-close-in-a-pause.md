# A write whose client closed a Unix socket during a pause of its proxy replaced a newer one

**State:** fixed.

**Found by** an independent test of [another fix](giving-way-dates-too-late.md) (`unix_close_in_pause`). 6d0e8037 has it too.

**How it showed.** A client's `SET` was held up at the proxy, which was then paused for 0.5 s. The client closed, and a newer `SET` was confirmed at the master. After the pause, 16 of 16 keys had the older value. Over TCP, none had.

**The cause.** A Unix socket has no dates, so its close seemed to have come when the proxy resumed, and the write was vouched for until then. Only a full or crowded socket's close was dated back to the pause's start.

**The fix.** So is every close of a Unix socket. One that has only ended its input is left as it was.

**The test** is `nor_does_one_that_was_waiting_on_a_unix_socket_when_the_pause_began`, which failed without the fix. The finder's script now replaces 0 of 16.

**The cost.** By reading, such a write is also refused for another that came during the pause but before the close.
