# At the proxy, the writes of a client that had timed out replaced newer values

*The fix below has been replaced by [one rule](../late-writes-at-the-proxy.md), and split transactions by [trades](../trades.md).*

**State:** fixed, but for [what no server can tell](../../docs/guarantees.md#an-unanswered-write).

**How it showed.** In [`proxy/gone_client`](../../testing/reproductions/proxy/gone_client.py), a master is paused. A hundred clients send a `SET`, close their connections after 200 ms, and write a newer value over another.
Once that was acknowledged, the older value came back for 19 to 24 of the 50 lone writes, and for all 50 that had a read before them.

**Cause.** The proxy finished every command that it had read, and the retries of different clients go in no particular order. [The fix for closed clients](half-closed-client.md) stops the writes of one that has waited 250 ms.
It left those of a client with a shorter timeout. It also saw no close while a command such as `WATCH` or `KEYS` ran alone, nor on a Unix socket that was not being read.

**Fix.** A client that closes after waiting 20 ms has given up. So has one that closed sooner, once a command of it has been held up for 250 ms, unless it [may only have ended its input](urgent-byte.md). That stops a split `MSET`, `DEL` or `RENAME` too. Every command that runs alone watches for a close, on either kind of socket.
From the moment that any client hangs up, later writes to a slot wait for as long as it may still write there. For a split transaction, that is until its part in that slot has run. A client that is known to have closed waits for nobody, since it gets no `OK`.

**Tests.** `no_write_overtakes_those_of_a_client_that_has_closed_at_once`, `the_writes_of_a_client_that_is_known_to_have_closed_at_once_do_not_outlast_an_outage`, `a_write_waits_for_a_split_transactions_part_in_its_own_slot_and_for_no_other` and the others in [giving_up.rs](../../crates/proxy/tests/proxy/giving_up.rs). A Unix socket was tried only on real processes, and only with the first fix.

**Cost.** A client that sends writes and closes without waiting loses them in an outage if an earlier reply brings a reset, unless it has turned its replies off. A split `MSET` or `DEL` that was given up can stay applied in some slots, and a `RENAME` can leave both keys.
A write may wait for a departed client's writes in its slot. If those are a watched transaction's or a script's, or are queued behind a split command, they may in turn wait for another master.
After 3,000 clients had each sent two writes to one slot and hung up, another client of that slot waited 1.1 to 1.4 s in place of 0.1 s, on a very busy machine.

**What would not do.** At first, every write waited for every client that had hung up. Those 3,000 clients then went one at a time, and the other client waited 12 s. When closed clients still waited for up to three others, they lost 4 to 6 of their 6,000 writes to the limit of 250 ms.
Making later writes wait for a whole transaction would make all its slots wait for a dead master.

**What remains, and why.**

- *A split transaction, and another proxy.* One part has run, and a fault holds up the other. The client closes, and perhaps writes that part's key elsewhere. The proxy sees the same in both cases. It must send the part in one, and must not in the other.
  A node cannot decide either, since it does not know that two writes are from one client, and the transaction could not read the key's version before the fault. We built a version that stopped the transaction. It left one half applied whenever a client timed out, which is worse.
  The test is `known_bug_a_split_transaction_replaces_what_its_client_has_since_written_at_another_proxy`.
- *A write that is on its way.* A request goes before its close, and an attempt before its withdrawal. If the network delays them until the newer write has run, the server sees just what it would see of a living client, and must run the request.
  A client that has closed at once gives the same packets as one that never wanted a reply. So any limit either drops such clients' writes in a healthy cluster, or leaves a window. Ours is 250 ms. The test is `known_bug_a_write_that_is_on_its_way_replaces_one_through_another_proxy`.
- *A write that the proxy has not yet taken* is now waited for, by key and no longer by slot, [with a few exceptions](untaken-write.md).
- *A close straight after the last request, and another proxy.* [It looks like the end of a script's input.](urgent-byte.md)

[Running the older write first](precedence.md) cannot help in the cases with another proxy. Let the first proxy be cut off from all nodes while it holds the write. The second proxy and the node then see what they would if there were no such write, and must acknowledge the newer one.
When the first gets through, the newer write may have been that client's, or anybody's. All three processes have seen the same in both histories. The older write must not run in the first. In the second it must, or a loader's `INCR` or half of a transaction would be dropped whenever another client shared its key.

None of this breaks linearizability, under which a request without an answer may take effect at any later time.

**Attacked.** The first fix only made writes through the same proxy wait, and only for a client that had waited 20 ms. On real processes, 70 of 100 acknowledged values were replaced when the clients closed after 2 ms, and 94 to 100 through a second proxy (`PATIENCE` and `PROXIES` in the script).
Of 50 `RENAME`s that were given up, 34 replaced a newer value. Now none is, in any of those runs. Fifty split transactions were all finished and replaced nothing, but on real processes they did no harm before the fix either.
That fix also made a pipeline go one write at a time while a departed client had work in its slot (`a_pipeline_that_waits_for_a_departed_client_still_goes_in_batches`).

**A crowd.** A client that had half-closed did not wait for four or more others, and got `OK` for a write that theirs could replace. It now waits for them for up to 500 ms. After that its writes run, but get `-INDOUBT`.
A refusal would have dropped the writes of clients that have closed, without a word. The test is `a_client_that_has_half_closed_gets_no_ok_by_overtaking_a_crowd_that_has_left`, which fails without the fix.
On real processes, 3,000 half-closing clients incremented one key, 64 at a time. All got their replies, in 2.7 to 3.7 s in place of 1.1 s.

**Attacked again.** The audit's `gone-clients` found two values replaced by a watched `SET`. The likely cause is a `WATCH` that was answered after the close, but before the proxy's next look, so that the transaction began.
The proxy now looks once more after a slow command that ran alone (`no_write_follows_a_watch_that_is_answered_just_after_its_client_has_given_up`, which fails without that).

**Seen again.** With 379a7fa, one of four runs of `gone-clients` had two values replaced at a proxy. One client had a pipeline of 2,000 writes and went on at the same proxy. The other had a `GET` and a `SET`, and went on at another.
Both closed within about 10 ms of when the dead master's keys came back. That fits the write that is on its way, above, since a connection that was not being read was checked only every 50 ms. We judged that from the times in the logs, and did not trace the requests.
The scenario does not leave out such clients, so it can report P81 as broken whenever a timeout meets the end of a failover. [The case at the same proxy](unread-close.md) has since been reproduced, and fixed for the writes that the proxy has taken.

**A reply that comes with the close.** [The audit at c973a552](../audit.md#the-run-at-c973a552) had one value replaced by a `GET` and a `SET`, whose client closed about 40 ms after the proxy had learnt of a failover.
The proxy counted a client's wait from its last reply. If the `GET` was answered just as the client timed out, the client seemed not to have waited. Its `SET`, which goes only after the `GET`, was then neither withdrawn nor stopped for 250 ms, and could run after the newer one.
The audit's own requests were not traced, but [`proxy/close_at_failover`](../../testing/reproductions/proxy/close_at_failover.py) shows the same. Its clients close in the 60 ms after the first `GET` is answered, and go on at another proxy.

Now a client has also given up if it resets its connection 100 ms or more after its last request, with replies still due. An unread reply turns a close into a reset.
The test is `a_client_that_closes_with_a_late_reply_unread_has_given_up`, which fails without the fix. The cost is that such a client's remaining writes are stopped, even if it never meant to read their replies.

| build | clients that closed with the `SET` unanswered | values replaced | share in each run |
|---|---|---|---|
| be3a1d5 | 1,590 | 381 | 24%, 24% |
| 5fccc5cf | 1,983 | 735 | 29%, 42% |
| c973a552 | 677 | 267 | 39% |
| d9f93cae | 3,262 | 1,037 | 23%, 32%, 36% |
| the same, with the fix | 2,294 | 182 | 10%, 6% |

The load was 100 to 1,300, and single failovers ranged from none to over half. So the bug is in the release, and the changes since 5fccc5cf have not measurably widened it. The runs are too few to say whether the release's lower share means anything.
**The script still fails.** Most of the remaining clients closed before they had seen the `GET`'s reply. That fits the write that is on its way, which a busy proxy sends before it reads the close. We did not trace those.
A client that reads the reply and then closes within 20 ms brings no reset. It looks like one that half-closes while its replies flow, and is not stopped (`known_bug_a_write_is_sent_again_if_its_client_closes_just_after_reading_a_late_reply`).
The fix also leaves out TLS's farewell, which looks like a request, Unix sockets, which have no times, and a deep pipeline that is not being read.

**The attack on 969d4ed5.** Two proxies, with and without that fix, served one cluster of real processes at a load of 200 to 1,400. Clients sent 10 to 3,000 `INCR`s, some with a `GET` before each.
The proxies were left alone, paused for 150 ms, or starved by twelve stops of 15 ms. The table counts the clients that lost any write. A script stood in for `cat` and `nc`.

| client | proxy | clients for each build | without the fix | with it |
|---|---|---|---|---|
| half-closes and reads, is `redis-cli --pipe`, or turns its replies off first | all three | 837 | 0 | 0 |
| never reads, and closes at once | left alone | 378 | 135 | 144 |
| the same | paused | 450 | 168 | 163 |
| the same | starved | 180 | 77 | 70 |
| never reads, and closes after 120 ms | left alone | 189 | 0 | 1 |
| the same, with 20 requests | paused | 62 | 0 | 27 |
| the same, with 200 requests | starved | 30 | 0 | 25 |

So the cost is real, and needs no fault: a loader that waits before it closes, and never reads, loses writes that a slow proxy used to finish. With longer pipelines, both builds lost writes of every such loader under starvation, and of most after a pause.
The fix stays. Those writes were never acknowledged, and their client sends the same packets as one that has timed out, whose writes replaced acknowledged values.
With both builds, a client that turned its replies off, but left an earlier reply unread, usually lost the end of 3,000 writes. None of 57 did with either once it waited for its send queue to empty, so its own reset had dropped them.

The fix's test failed in 10 of 10 runs without the fix. With it, that test and the expected failure passed 81 of 81 runs on two cores, 57 of them beside 16 busy loops.
Barriers order its steps, and a delay only lengthens the wait that it needs.
