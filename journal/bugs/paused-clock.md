# A master whose clocks stand still while it is paused serves a stale read

**State:** fixed. Reads are now confirmed by default ([the decision](../hidden-pauses.md)), and the test is `a_master_serves_no_stale_read_after_a_hidden_pause`. The rest of this page is about the first fix, which was a setting.

**How it showed.** In `loss/paused_clock`, a master was stopped for 3 s, and that time was taken off its clocks, as a hypervisor may do. It had been declared dead, and answered a `GET` with a value that had been overwritten.

**The cause.** The master judges its lease by its own monotonic clock. Nothing on its machine shows that time has passed, and the request may be the first thing that reaches it. So only a message from elsewhere can tell it.

**The fix** is the setting [`confirm-lease`](../../docs/clocks-and-networks.md#machines-that-hide-pauses). Each request is stamped with a time that no message to the backups has carried yet, and is held until the lease runs from that time or later.
A backup that has answered then had not sealed the log when the request arrived, so no new owner had answered either. One renewal in each turn serves all the requests of that turn. Writes are held too, since one that changes nothing is a read.

**The tests.** `a_master_that_confirms_its_lease_serves_no_stale_read_after_a_hidden_pause` pauses the master at each step of its turn, and one random seed in 13 has the setting on.
`known_bug_by_default_a_hidden_pause_lets_a_master_serve_a_stale_read` is the same script without it.

**The cost,** and why it is not the default. The brief asks for reads in tens of microseconds, and with the setting they take over a hundred, even on loopback. These are two runs of 3 s each, of `GET` at one of four nodes on loopback. The build was the
dev profile, and **the machine was very busy**, with a load of 113 on 32 cores. So the figures are rough, and a real network would add its own round trip.

| `confirm-lease` | one client, p50 | its p10 | 32 clients, requests a second |
|---|---|---|---|
| off | 21 and 22 µs | 19 and 21 µs | 33,000 and 37,000 |
| on | 216 and 207 µs | 156 and 146 µs | 18,000 and 19,000 |

A release build [on an idle machine](../cost-of-the-fixes.md) took 106 µs for a lone `GET` with the setting, and 42 µs without. No format or message has changed.

**Attacked,** in the simulator, with 23 kinds of request on a connection that had been used before the pause: reads, writes that change nothing, pipelines, transactions, a script, `DBSIZE`, `CAPTURE` and blocking pops.
Without the setting the deposed master answered 17 of them, and with it none. But a hidden pause of the *coordinator* [set the nodes' time back](fast-clock-joins.md), which is fixed.
