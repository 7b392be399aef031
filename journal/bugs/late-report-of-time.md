# One late message left a restarted cluster without a time

**State:** fixed. No release has it.

**Found by** the simulator, in about one seed of 700. Two of them are 1072 at 8d5603f1, and 2000000000116 at 72be7a1d.

**How it showed.** All clocks were right. After every node had restarted, requests that need the time got `-TRYAGAIN this node does not know the time yet` until an operator ran `accept-time`.

**The cause** was [the fix for an unrecorded step](unrecorded-step.md), by which processes pass on the time that they have heard. A report was timed by its arrival, so one that had been held up for some seconds gave a time that much too early.
A later report normally replaces it. But if all who knew better had restarted, none came: the processes told each other the early time, and took the right clocks for a step.
In the first seed, the late message was a ping from a coordinator that had since ended. In the second, it was a node's answer to one.

**The fix.** A process carries on only a report that it knows to be at most a second old. A reading of a clock already names its question. Pings, their answers, and the messages between a standby and its leader now have a `Postmark`, which gives the receiver a bound by its own monotonic clock.
Any other report is a *rumour*. A node believes no clocks that are ahead of a rumour for four heartbeats, and does not pass it on. That covers the first ping after a restart, which cannot prove its age.

| option | why not |
|---|---|
| Ignore a report that may be late. | A node could follow fast clocks between its first ping and its second. |
| Time a report by its question. | It would be too late by its delay, and the latest one counts, so a held message could hide a step. |
| Let all hearsay lapse. | Fast clocks would be followed once it had. |

These were argued, and not built.

**The cost.** Four messages have a new field of about 20 bytes. After a late message, a restarted node may go four heartbeats longer without a time.
A process that dies after its first ping to a node, and before its second, no longer keeps that node from following fast clocks for good. The node cannot tell that ping from a late one. Nor does a process learn the time over a link whose round trip always takes more than a second.

**The tests** are `a_late_ping_leaves_no_node_without_a_time` and the three that follow it in `clock_steps.rs`, one for each kind of report. The mutant is `TakeLateReportOfTime`. Both seeds pass with the fix at their commits, as do 3205, 3444, 3886 and 6193 at 0155b048.
