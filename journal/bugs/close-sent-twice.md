# A close that TCP sent twice let an abandoned write replace a newer one

**State:** fixed.

**Found by** an independent test of the clients (`close_is_sent_twice`). Release 0.4.0 does it too.

**How it showed.** A proxy stood still for 0.1 s. A client sent `SET`, closed, and had a newer `SET` confirmed at another proxy. In 46 of 940 rounds the old value came back.

**Cause.** After a pause, a server dates a close by the kernel's time of the last packet. But on a connection that has had a reply, the kernel puts off its acknowledgement for 40 ms. The client's kernel then probes for a loss, by sending the close again after 8 to 12 ms.
So the close seemed later than the newer write. All our tests used new connections, which are acknowledged at once.

**Fix.** A packet within 200 ms of the last data, the kernel's longest delay, dates nothing. The client is then vouched for only until that data, or the last look at its socket. Nodes and proxies share this code.
We did not try `TCP_QUICKACK`, which the kernel forgets, and which would cost a system call with each reply.

**Tests.** `a_packet_that_may_be_a_repeat_of_the_close_does_not_date_it` fails without the fix, and the finder's script lost 0 of 1,780 values with it.
The test next to it demanded the old date for a wait of 20 ms. That was the bug, so it now checks a wait of 300 ms.

**Cost.** After a pause, a write that was given up is also refused for a write from up to 200 ms before its close.

**What remains** is that [the repeat can look like a wait](unread-addition-dropped.md).
