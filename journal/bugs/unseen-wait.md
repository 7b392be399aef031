# The write of a client whose wait nobody saw replaces a newer one

**State:** fixed for K1 and W2, and in part for K2, K3, K8, W3, W6 and W7. [The last section](#what-is-left) has what is open or impossible.

**Who found it.** Each release's audit lost a few values this way. A review of the promises then counted the exceptions that the manual had gained for them.

**How it showed.** A client gave up a write at a paused proxy, and wrote the key elsewhere. The older value came back if the client had said `QUIT`, had used TLS or a Unix socket, or if the kernel's ticks had stood still. It also did for any client that had closed at once.

**The cause** is the same in all. The proxy asked whether the client had *waited*, and if no wait showed, it vouched for the write for ever. Every way of missing a wait was then a lost value, and each got a threshold.

## The fix

Nothing is vouched for without end unless the client has acknowledged a reply since its close. Any other departed client's write *yields*: it keeps its place among the writes of its own proxy, and the master refuses it if it would undo another sender's since the close.

- **The close is dated without ticks.** It came after the client's last data, which the kernel dates exactly, and after the proxy's last look for closes, which is now made every 5 ms. If the socket was full, the date is the last sign of the client before that. That was meant to cover K4, whose last packets come long after the close.
- **Not every write undoes another.** Counts, pushes and other fields of a hash stand beside a newer write, unless that has replaced the key.
- **A doubt goes to the confirmed write.** If the proxy saw the close over 20 ms late, what the master has forgotten counts too.
- **A proxy without the memory to look for a stuck close** refuses the contested write, where it used to run it (K8).

The judgement of waits is still there, since it decides who holds up others, who is dismissed, and what happens below feature level 8. But a value that the master remembers no longer rests on it.

| option | why not |
|---|---|
| Every close that is seen late counts as giving up, as W7 has it | Two clients that close at one paused proxy make each other late, and the *older* value stays. Counts are lost whenever a proxy is busy. |
| Skip an overwritten write, and answer `OK` | A client that still reads could see the newer value before and after its own write. |
| Check the write from its first moment | A stamp is early by the time that a reading took. `SET k 1` at one server, and at once an unread `SET k 2` at another, could lose the second. So it is checked only once it has been held up, and by the likeliest translation. |
| Count forgotten writes for every departed client | Each move of a slot would drop the unread writes that had waited for it, contested or not. |

**The cost.** An unread write that is held up and contested is dropped, even if its client wanted it. So is an uncontested one whose proxy stood still while its slot moved or its master forgot. An idle proxy wakes 200 times a second. The stamp has two new modes, which need level 8.

**The tests** are in [`yielding.rs`](../../crates/proxy/tests/proxy/yielding.rs), with `a_node_without_the_memory_to_read_on_refuses_no_write_of_a_loader`, the mutant `NeverYield` and the model's flaw `TrustTicks`. [Two tests changed](../changed-fault-tests/yielding.md).

## K8 at nodes

Since 8662bfd3, a node refused a contested write if it lacked the memory to look for a stuck close. An independent test of that fix (`live_loader_late.py DIRECT=1 LOADERS=8`) found that this refused 21,757 of 40,000 writes of eight healthy loaders that shared one key in 50. Release 0.4.0 refused none. The search reads up to 16 MB for each client, and memory counts as short from 64 MB, so the search made the shortage itself. One refusal then bars the writes behind it. That fix was undone.

The second refuses nothing at once. While memory is short, a loader that has shown itself within 250 ms counts as connected, so healthy ones cause no further search. Any other is searched, one at a time so that each search can end, with up to seven eighths of the memory. Without even that, its write waits, and gets `-TRYAGAIN` after 30 s. The test is `nor_does_it_run_a_write_that_may_be_abandoned`.
A loader that gives up within those 250 ms sends the same packets as a healthy one until all its input is read, and there is no memory for that.

## What is left

| case | state |
|---|---|
| K5, W8: the network, a relay or a child process delays the write or its close | Shown impossible: [a stranger sends the same packets](../late-writes.md#what-no-server-can-do). |
| K2 within a write's first 20 ms | The same. The write has left the proxy before its close arrives, so to the master it is a delayed write of a client that waits. |
| K9: the Rust client gives up, and the newer write goes through another client | The same. Dropping a future sends nothing before it returns, so the node sees two connected clients. |
| W6, when the master has forgotten the newer write, for a flush, and for a trade that is sent straight to a node | [Mostly fixed](yield-had-gaps.md). |
| K7, W9: the master hides a pause | [Fixed in part](master-hides-pause.md). |
| K6, W10: the order of two closes | Fixed for a Unix socket: one that is still read has not closed, and so goes behind the new connections (`a_half_close_on_a_unix_socket_overtakes_no_close_over_tcp`). Open for a small step of the wall clock during a pause, when the same two dates fit either order. We have not tried refusing both writes. |
| K97, K98 | Not reproduced. The code in which they were seen is gone. |

## Found by an independent test of that fix

**`yield_misses_newer_write`.** A newer `HSETNX`, `SMOVE` or `SET XX` counted like an `INCR`, so an older addition or write to a member undid it. Any command that is not known to be harmless now marks its key as altered. A trade that counts in a member yields to any write of that key. So more contested, unread writes are dropped. The test is in `yielding.rs`.

**`k4_tls`.** A client's kernel tops up a full socket 200 ms later, even after the close, and that passed for a sign of life. 39f4f015 dated what reaches a full socket during a pause at the pause's start. In one run that saved all values of 130 KB or more, but lost two of 70 KB that had been safe. It was withdrawn, and [later completed](large-write-at-a-pause.md).

**`live_loader_late`.** Looking for many loaders' closes used up the proxy's memory, and it then refused their contested writes. A loader that has taken a reply within a second now counts as connected, so K8 remains for one that gives up sooner. The repository has no test of this yet.

[Two more are open](left-by-the-proxys-fixes.md).
