# go-redis 8 reports success for a transaction that never ran

**State:** open [on connections that begin with a bare `info`](../refused-watches.md#success-for-a-transaction-that-never-ran). We took two fixes back, because they lost confirmed writes.

**How it shows.** With go-redis 8.11.5, an outdated map, no redirects and `info` on each new connection, 163 of 200 `Watch`es returned nil without having run.

**The cause.** That library loses the error of a `WATCH` that gets `-MOVED`. ioredis 5 sends the same bytes and needs a redirection, so such a connection gets one.

**What we tried.** In fe56ee10 it got `-CLUSTERDOWN`. go-redis keeps that error, and ioredis reads the map again and repeats the command. No `Watch` falsely succeeded any more, and 20 of 20 transactions of ioredis worked. But ours awaited their `WATCH`.

**How that failed.** An independent test of b6ccead2 sent `WATCH` and `GET` together, with ioredis 5.4.1 and its defaults, after a drain (`ioredis_watch_behind_get`). The `GET` got `-MOVED` and was repeated at once. The `WATCH` was repeated 100 ms later, behind the `GET` or the `EXEC`.
So 29 of 30 transactions overwrote a rival's confirmed `INCRBY`, in 3 of 3 runs, and none did with 88878fe3. A pipeline of the two failed in 15 of 15, since ioredis repeats one only if all its errors are the same.

**The same bug was older with `enableReadyCheck: false`.** That `WATCH` got `-TRYAGAIN`, and 88878fe3 lost the write in 2 of 2 runs. We had called that answer safe.

**The same error for all that follows the `WATCH` cannot work.** By its source, ioredis repeats each command that got `-TRYAGAIN` or `-CLUSTERDOWN` through a node of its own choosing at random. Only `-MOVED` keeps their order.

**The fix** goes by what the two libraries do next. go-redis waits for the reply. So a nameless client's `WATCH` is held for 20 ms, and gets `-MOVED` if anything arrives behind it.
With ioredis 5.4.1 and no ready check, 9 of 10 transactions that did not await their `WATCH` lost a write, and all 5 pipelines failed. Now all 20 of that script abort, as they do with the defaults.

**What else we tried.** go-redis 8 answers a refused `WATCH` with `unwatch`, so 6afcc741 took such a connection for that library's. With version 8.11.5, 1 of 200 `Watch`es then falsely succeeded, where 170 had.
But ioredis sends `unwatch`, which has no key, to a random node, and so also to the one that has refused. Its next `WATCH` there got `-TRYAGAIN`.
An independent test of the change showed that (`ioredis_unwatch`): with the defaults of ioredis 5.4.1, 11 and 8 of 40 clients lost a confirmed write after a second move, and none had before. We removed the marking. All 40 transactions then aborted, in the one run that ended. Two others were cut off at 120 s on a busy machine. go-redis 8 is back at 170 of 200, as with 1ab5973c.

**The cost.** A nameless go-redis waits 20 ms for each `-TRYAGAIN` at a former owner.

**What remains.** Each redirected `WATCH` of such a connection of go-redis 8, since ioredis with its defaults can send the same bytes, and any other answer would bring it the bug below.
Without its ready check, ioredis can still lose a write if it does not await the `WATCH`, and sends the read over 20 ms later: 5 of 5 did at 50 ms, and none at 3 ms.
An awaited `WATCH` of it still tries nodes at random, and failed once in 20 with too many redirections.

**The tests** are `a_watch_is_redirected_like_the_read_that_was_sent_with_it`, `ioredis_is_still_redirected_after_an_unwatch`, and an expected failure for each remainder. They show the node's answers, and run neither library.
