# go-redis 8 reports success for a transaction that never ran

**State:** open [for connections that begin with a bare `info`](../refused-watches.md#success-for-a-transaction-that-never-ran). We took a fix back, because it lost confirmed writes.

**How it shows.** With go-redis 8.11.5, an outdated map, no redirects and `info` on each new connection, 163 of 200 `Watch`es returned nil without having run.

**The cause.** That library loses the error of a `WATCH` that gets `-MOVED`. ioredis 5 sends the same bytes and needs a redirection, so such a connection gets one.

**What we tried.** In fe56ee10 it got `-CLUSTERDOWN`. go-redis keeps that error, and ioredis reads the map again and repeats the command. No `Watch` falsely succeeded any more, and 20 of 20 transactions of ioredis worked. But ours awaited their `WATCH`.

**How that failed.** An independent test of b6ccead2 sent `WATCH` and `GET` together, with ioredis 5.4.1 and its defaults, after a drain (`ioredis_watch_behind_get`). The `GET` got `-MOVED` and was repeated at once. The `WATCH` was repeated 100 ms later, behind the `GET` or the `EXEC`.
So 29 of 30 transactions overwrote a rival's confirmed `INCRBY`, in 3 of 3 runs, and none did with 88878fe3. A pipeline of the two failed in 15 of 15, since ioredis repeats one only if all its errors are the same.

**The same bug is older with `enableReadyCheck: false`,** and is open. That `WATCH` gets `-TRYAGAIN`, and 88878fe3 lost the write in 2 of 2 runs. We had called that answer safe.

**Not tried:** the same error for all that follows a refused `WATCH` in its slot on that connection.

**The tests** are `known_bug_a_watch_of_go_redis_8_is_redirected_after_a_bare_info` and `known_bug_without_its_ready_check_ioredis_gets_different_errors_for_a_watch_and_its_read`. They show the node's answers, and run neither library.
