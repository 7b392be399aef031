# A write whose client closes a Unix socket during a pause of its proxy replaces a newer one

**State:** open.

**Found by** an independent test of [another fix](giving-way-dates-too-late.md) (`unix_close_in_pause`). 6d0e8037 has it too.

**How it showed.** A client's `SET` was held up at the proxy, which was then paused for 0.5 s. The client closed, and a newer `SET` was confirmed at the master. After the pause, 16 of 16 keys had the older value. Over TCP, none had.

**The cause.** A Unix socket has no dates, so its close seemed to have come when the proxy resumed, and the write was vouched for until then. Only a full or crowded socket's close is dated back to the pause's start.

**The fix that we undid.** e115d862 dated every close of a Unix socket back in that way. The finder's script then replaced 0 of 16, and all tests of the proxy's safeguards passed. The next commit removed it, because an independent test found it worse than the bug.

- A client that wrote and closed during a pause now seemed to have waited, and so to have given up. Of ten unread `INCR`s only one ran (`forget_in_pause`), and a lone loader lost 112 of 200 writes (`loaders`).
- Pauses of 40 to 135 ms are too short to be noticed, and still replaced 18 of 18 values (`short_pause`).

**What we had no time to try.** Judge the close as now, and only then, if the client has given up, move the time for which it is vouched back to the proxy's last look at all closes.

**The test** is `known_bug_a_waiting_write_whose_unix_socket_closes_during_a_pause_runs_last`.
