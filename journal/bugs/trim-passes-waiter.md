# A trim took the jobs that a proxy's workers were blocked for

**State:** fixed for lists and sorted sets from feature level 8 on, unless the proxy is silent for over 2 s

**Found by** independent tests of two fixes, [closed-waiter-pops](closed-waiter-pops.md) (`living_waiters_passed_over`) and [batch-skips-waiters](batch-skips-waiters.md) (`batch_forms`).

**How it showed.** Workers wait in `BRPOP`, and a producer sends `LPUSH` and `LTRIM`. Jobs were trimmed away while workers stayed blocked, if the proxy paused for over 0.35 s, or if the lists were in several slots. The first was our own regression.

**Cause.** Both kinds of waiter pop by a later request, and nothing kept the element until then.

**Fix.** One rule, [`waiters-come-before-removals`](../../docs/rules.md#waiters-come-before-removals), replaces the 200 ms for which all writes to the key used to wait. A command counts as a removal only if it has changed something, so a cap that is not reached holds up nobody.
A job or a trade that has to wait gives up its keys, since the pop needs them.

These were considered, and not built:

| design | what stands against it |
|---|---|
| Keep the key from all writes, for longer. | One dead proxy would stop every producer and consumer of the queue. |
| Pop for the doubtful waiter just before a trim, since the element is lost anyway. | `LRANGE` and `LTRIM` in a transaction are a consumer. A closed waiter would take its job. |
| Hold removals until the connection closes. | A paused proxy's kernel keeps that open for ever. |

**What remains.**

- A proxy that is silent for longer. The node sees the same from a proxy that will return with its client and from one that will not. It must not pop for the second, nor trim for the first, so it can only wait, and any limit on that leaves this case.
- Claims are not saved. A new master has them within 250 ms of the proxy's next map.
- The write of a client that has hung up passes, since later writes, the pop among them, wait for it. So do a flush and an expiry.
- Nearly every `XADD` with `MAXLEN` trims entries that have long been read, so it waits only 1 s, and not at all for a reader across slots.
- Another consumer's blocking pop passes at once, and a plain pop after 1 s. No element is lost by that.

**Cost.** When a proxy's machine dies, a `DEL`, `LREM` or effective trim of a key that its clients waited for can wait 2 s, and on a direct connection so do the requests behind it. Pushes no longer wait at all.
A proxy with waiters across slots has one more connection to their masters, and names each key there four times a second.

**Tests.** `a_claim_holds_up_only_removals_and_none_for_ever` and the one before it in the port, `a_waiter_across_slots_gets_an_element_before_it_is_removed` in the proxy, and `a_paused_proxys_waiter_gets_its_job_before_a_trim` in the simulator, with the mutant `RemovalPassesWaiter`. The rule has no model. [One test was replaced](../changed-fault-tests/kept-for-a-waiter.md).

**That held up a reliable queue**, as an independent test of the fix found (`reliable_queue_ack_waits`). A blocked `BLMOVE` claimed its destination too, so with no fault, each `LREM` there waited 10 s. It now claims only its source (`a_blocked_move_does_not_claim_its_destination`).
For the same reason, a claim no longer holds a string, a hash or a set, which no waiter would take.

**A claim first lasted 10 s, which was worse than the bug.** Two independent tests found that. With one frozen proxy, a producer's `LTRIM` at another waited 9.7 s, so redis-py sent its pipeline again and queued a job twice (`silent_proxy_stalls_producers`).
A waiter for two slots also held up the healthy one while the other's master was dead (`dead_master_holds_healthy_list`), or if the key had another type. The brief gives a failure 2 s, and a waiter that misses an element has only come later, so a claim now lasts 2 s.
Such keys still wait that long. `a_silent_proxys_waiter_holds_up_a_trim_for_only_2_s` fails with the old term, and [three tests changed with it](../changed-fault-tests/kept-for-a-waiter.md#a-shorter-claim).

**A removal across slots passed all the same**, unless its home had the key: 56 of 60 jobs were missed (`trade_passes_waiter`). Two fixes had been merged, after which the lender looked for the hash of a pair instead of a key's, and no test covered that.
`ZUNIONSTORE`, `SORT` with `STORE`, `SET` with `XX` and their like passed too. `a_claim_holds_up_a_removal_across_slots_whichever_is_its_home` and new rows of the test of limits fail without these two mends.

**The waits added up**, as the test of those mends found (`claims_add_up`). Each claim began with its push, so a pipeline that capped four queues waited 8.1 s. A claim now counts from the time until which its proxy last vouched (`the_waits_for_a_silent_proxys_waiters_do_not_add_up`).
So the scenes with a silent proxy now name the present as that time, where they named zero. `EXPIREAT` with a past time had still passed, and now waits too, whatever its time.

**Then a paused master lost jobs**, as the next test found (`paused_master_passes_waiter`): 60 of 60 after a pause of 2.5 s. It ran the trim before it read the healthy proxy's vouches, so each claim was born expired.
Claims now count from when the node first found that silence (`a_waiter_keeps_its_element_if_its_master_has_yet_to_read_the_vouches`).

**Also open.** A push across slots waits if its transaction removes from another key of the queue's slot (`sibling`). And a burst of `RPUSH` and `SET` passed waiters across slots that share a key, 45 times in 240 (`set_passes_waiter_across_slots`). We did not trace that.
The time of a silence is one for all proxies, so a second proxy that keeps stalling makes the waits add up again: 8.7 to 10.7 s for six queues (`claims`). That is open too, and `known_bug_the_waits_for_a_silent_proxy_add_up_if_another_stalls_meanwhile` shows it.
