# A write that the proxy had not yet taken replaced one that its client made after closing

*The fix below has been replaced by [one rule](../late-writes-at-the-proxy.md).*

**State:** partly fixed. The order of two closes across a step of the clock, and the wait for a script without keys, are [known issues](../../docs/known-issues.md). The expected failures that are named below are gone, and that page names the present ones.

**How it showed.** A client sends a write behind a `WATCH` or a full window, closes at once, and writes a newer value through the same proxy. In [`proxy/untaken_write`](../../testing/reproductions/proxy/untaken_write.py), with no fault, all 60 newer values were replaced at be3a1d5. Now none is.

**Cause.** Later writes [waited only for those that the proxy had taken](unread-close.md), since it did not know what the rest of the input held. Commands that run alone, such as a script without keys, neither waited nor were waited for. A connection that was not yet accepted was not watched at all.
The wait was also for a whole slot, so a departed loader or [a crowd](crowd-lists.md) held up the slot's other keys, and could put their writes in doubt.

**Fix.** What departed clients may still write is listed by key (`left_behind.rs`). A script is listed under its slot. A script without keys and a flush are listed under everything.
So is the rest of a client's input, from its close until the proxy has read and parsed that ahead. A write waits, when its turn comes, for the clients in its lists that left before its own did, so no two wait for each other. Before a write is queued, the waiting connections are accepted.

A wait for input that has not been taken does not count toward the 500 ms after which a client overtakes a crowd, nor against a loader that has already ended its input. [Two earlier attempts](unread-close.md) failed for want of that.
A client that hangs up during that wait is judged by the usual rule, since [it may have timed out](#a-deep-pipeline-that-times-out). It counts toward the 500 ms once half of the proxy's connections or memory is in use. Near the limit of memory, a departed client overtakes a crowd at once.
The first version looked only at the connections. With `--buffer-memory 32MiB`, 1,285 of a line of 4,000 clients were then evicted, and lost a write (`nobody_is_evicted_from_a_line_behind_input_that_is_not_taken`).

**Found on the way.** A client whose full window had waited over a second for a departed client hung for ever. The proxy held back its writes until a reply showed that it was still there, and none could come. The oldest write now goes (`a_full_window_goes_on_after_a_long_wait_for_a_departed_client`).

**Tests.** `a_write_that_the_proxy_has_not_taken_replaces_none_through_the_same_proxy` and the others in [left_behind.rs](../../crates/proxy/tests/proxy/left_behind.rs). The three tests of other keys in [giving_up.rs](../../crates/proxy/tests/proxy/giving_up.rs) were expected to fail, and now pass.

**Cost.** A write waits until a departed client's input has run up to its last write of that key. Departed clients with the same keys therefore go one after another. These are single runs, or the range of a few, on real processes, on a very busy machine.

| | be3a1d5 | With the fix |
|---|---|---|
| An `INCR` behind a client that left 800 watched transactions and an `INCR` of that key | 0.04 s at most | 0.3 s |
| 24 loaders of 600 transactions on one key, and their errors | 3.0 s, 10,446 | 6.1 s, none |
| The longest wait of another key of that slot | 2.7 s | 0.02 s |
| 32 loaders of 20,000 writes to 20,000 keys | 3.4 s | 4.5 s |
| 4,000 clients that write a key, publish, write it again and close | 2.1 to 3.1 s | 7.6 to 13 s |
| 80 loaders with scripts that have no keys, and the longest wait of an unrelated write | 2.1 s, 0.02 s | 8.9 s, 8.1 s |

The last row is the worst cost: such a script holds up all writes until it has run (`known_bug_a_departed_clients_script_without_keys_holds_up_all_writes`). So does input that there is no room to read ahead.
That room is half of `--buffer-memory`, on top of it, and a key counts as 128 bytes. We did not charge it to the clients, since that would evict loaders that were served before.
If the departed client is waiting for a dead master, so are the keys that it holds on other masters. A write is refused once it has waited for `--timeout` and that client has stood still for a second.

**What remains, and why.**

- *A half-close on a Unix socket* [can count in the wrong order](#the-order-of-closes).
- *A crowd on one key* still gets `-INDOUBT`, as [it must to keep the line short](gone-client.md). Of the writes of 64 loaders with 100 transactions on one key, 73% got it, and 84% at be3a1d5.
  The test is `known_bug_a_client_that_has_half_closed_gets_indoubt_behind_a_crowd_on_its_key`.

## A deep pipeline that times out

The fix took a client with a full window for a loader, however long it had waited behind another, if it closed straight after a request. A client that goes on sending until its timeout does just that, and its writes ran after it had gone on at another proxy.
In [`proxy/close_order`](../../testing/reproductions/proxy/close_order.py), 20 of 20 values were replaced. That exception is gone, and now none is (`a_deep_pipeline_that_times_out_behind_a_loader_can_go_on_at_another_proxy`).

*Cost:* a loader whose input ends after it has had no reply for 250 ms gets errors, as in an outage (`known_bug_a_loader_whose_input_ends_after_a_long_wait_behind_another_gets_errors`). It sends the same packets as that client, and only a reply could tell them apart, which needs the write to run or to be refused.
A loader that sends as fast as it can does not need the exception. Either its input fits the sockets and ends at once, or the end arrives when the proxy reads on, just after a reply. On real processes, none of 834 loaders of the same keys was stopped, with 3,000 to 30,000 writes each.
A client that has waited less than 250 ms and closes straight after a request is [still not stopped](urgent-byte.md).

## The order of closes

A connection that was not yet accepted counted as having closed when it was accepted. A client that had closed it, and then wrote and half-closed an older connection, overtook its own write.
The kernel's times of a close come in steps of up to 10 ms, which is too coarse. But it can record when each packet arrived, to the nanosecond, and shows that for data that has not been read (`arrival.rs`).
So the proxy now notes closes before it reads, and puts a new connection among them by the time of its last data. On a Unix socket, one that has fully closed goes first, since it gets no `OK`.
In `proxy/close_order`, 60 of 160 values were replaced, and now none is. The tests are `a_client_that_half_closes_overtakes_no_connection_that_is_not_yet_accepted` and `closes_count_in_their_order_and_not_in_that_of_their_connections`.

*Cost:* the kernel reads its clock for every packet that the machine receives, and each connection that closes together with a new one takes a few more system calls. We did not measure either.

A Unix stream has no times, so the proxy sees the same of two half-closes in either order (`known_bug_half_closes_on_a_unix_socket_can_count_in_the_wrong_order`). To put both in doubt would give errors to any two scripts that share a key.
Nor can it order such a half-close and the close of a TCP connection, if the older of the two was not yet accepted
(`known_bug_a_half_close_on_a_unix_socket_can_overtake_one_over_tcp`, `known_bug_a_half_close_over_tcp_can_overtake_one_on_a_unix_socket`).
By reading, TCP has two narrow gaps. The proxy may be paused between its last `accept` and its next look at the closes. Or it may be paused between a poll and the read that takes the newer write, whose time is then known only to within 20 ms.
The times of packets are also those of the wall clock, so a step of it between the two writes can reverse them. The clock is the whole machine's, so `known_bug_a_step_of_the_clock_reverses_two_closes_at_a_proxy` shifts the times that the kernel reports.
The kernel offers them by no other clock. After a step back, one time can stand for two moments, so even a proxy that knew of the step could not always order them.

## A client that reads late

A client that had half-closed, and left an eighth of `--buffer-memory` in replies unread, was no longer waited for, since it could hold its keys for ever. Its input still ran once it read, and replaced newer values.
It is now waited for, and stopped once it has stood still for a second while a write waits for it (`a_client_that_half_closes_and_reads_late_replaces_no_newer_write`). One that holds up nobody may read as late as it likes (`a_client_that_half_closes_and_holds_up_nobody_may_read_late`).
*Cost:* that write waits a second in place of 50 ms. The stopped client gets `-UNAVAILABLE` and loses the rest of its input, also if it was reading, but needed over a second for those replies.

## Loaders that were stopped now and then

One loader was stopped in 55 rounds of 16, and [its trace was not kept](#the-attack). We logged each judgement of a hang-up, and found two causes that fit.

- A busy proxy sent replies before it had judged a close. Their acknowledgement replaced the kernel's time of that close, so the loader seemed to have waited until then. That was the cause for all six loaders that were stopped in a traced run.
  The proxy now looks for a close before it writes to a client with 16 or more requests under way, which costs a system call (`the_acknowledgement_of_a_late_reply_is_not_taken_for_a_loaders_close`).
- A loader whose close had lagged by 10 ms, as 7 of about 1,500 did, was spared only while its window was full, and so not at the end of its input. It is now also spared once it has been answered since (`a_loader_whose_close_lagged_is_not_stopped_at_the_end_of_its_input`).

With the cluster and the loaders on one core, and each close 12 ms late, 9 of 656 loaders were stopped before, and none of 352 is now. A loader that its own machine holds up for 20 ms before the close still counts as having given up.

## The attack

Someone who did not write c857bcd5, 1939be73 and 8fc95349 compared them with be3a1d5 on real processes, on a busy machine. The script is [`proxy/departed_holds`](../../testing/reproductions/proxy/departed_holds.py). Three faults were new.

**A client that timed out behind a healthy loader did not count as having given up.** It went on at another proxy, and 20 of 20 values were replaced. None was at be3a1d5, and none is now (`a_client_that_times_out_behind_a_loader_can_go_on_at_another_proxy`).
The wait was then excused only for a client that the proxy was not reading, and now [for none](#a-deep-pipeline-that-times-out).
*Cost:* a script that half-closes 20 ms or more after its request, while that waits for a loader with the same key, gets an error, and its write does not run. It sends the same packets as the client that timed out, so only one of the two can be served.
The test is `known_bug_a_client_that_shuts_down_its_sending_side_behind_a_loader_gets_errors`. To send the write at the close would not do, since it would race with the one through the other proxy.
The first version, 1d71ac6a, stopped one or two of 16 loaders of the same keys in 11 of 28 rounds, after about 300 ms. Each had half-closed at once, but its close probably seemed to the kernel to lag by over 10 ms.
A client with a full window now keeps its excuse in that case, and one was stopped in 55 rounds, which [has since been traced](#loaders-that-were-stopped-now-and-then). None was in 25 rounds before 1d71ac6a, and be3a1d5 gave these loaders 1,534 errors in one round. Only `proxy/untaken_write` shows this, and not in every run, since it depends on the kernel's timing.

**A read-only user could hold up all writes.** Any `HELLO`, `RESET` or `AUTH` in its input made the rest count as a writer's. Behind 2,000 slow reads and a script without keys, another key waited 4 to 5 s. Now it waits 0.03 s.
Only a login counts now, and 20 ms after the close a node checks the logins, up to 16 different ones. Unless one is a writer's, the rest is not waited for (`a_departed_client_that_may_not_write_holds_up_no_write`, `no_write_overtakes_one_that_a_departed_client_has_left_behind_a_login`).

**A script without keys spread an outage to all keys.** A departed client that might write any key is now stopped, if a write waits for it, it has stood still for 250 ms, and a request is being retried (`a_departed_client_that_waits_out_an_outage_does_not_hold_up_all_writes`).
*Cost:* that client gets errors in place of riding out the outage, and one that has closed loses the rest of its input. At first the retried request could be anybody's, which stopped a slow script on a healthy master. It must now be its own or a shared one, unless it is waiting for another departed client, and a single redirection does not count
(`a_departed_clients_slow_script_is_not_stopped_while_others_wait_out_an_outage`, `nor_does_one_that_waits_for_another_that_is_in_an_outage`). A flush can still be stopped while slots move.
Without that last condition, every flush that takes 250 ms would be stopped. With it, a silent master holds up all writes until it is declared dead, which took 0.35 s.
A client that has turned its replies off is not stopped, since it would lose writes without a word, and to overtake it would lose acknowledged ones. A writer can also still hold up all writes with a long input that keeps going.
We did not try to ask a node ahead of time which slot a script will use. That would leave flushes.

**What held.**

- Beside a blocked pop, 200 MiB of unread replies, a writer's read-only scripts and 3,000 clients with wrong passwords, another key waited at most 0.21 s, and 0.16 s at be3a1d5.
- With malformed, cut-off and oversized requests around the older write, over TCP and a Unix socket, none of 150 newer values was replaced, and 145 were at be3a1d5.
- Twenty-four clients left random pipelines over TCP, TLS and a Unix socket, during 17 failovers and 500 empty connections a second. None of 11,086 newer values was replaced or refused, no write waited over 0.85 s, and no client stayed counted. The proxy's peak was 18 MiB.
  A first run had 5 of 6,052 replaced, and be3a1d5 had 2,913 of 7,730. Those clients only closed their sockets, while the script started processes that hold copies for a moment. The later runs shut the sockets down first. We did not trace the five.
- On SIGTERM behind a loader, the waiting write got its `OK`, and the proxy exited with 0.
- Each of the three commits has tests that fail when its change is taken out.

The proxy's 113 tests of safeguards passed 23 times in 23, three copies at a time on two cores beside four busy loops.
With eight copies beside twelve loops, on a machine whose load was near 300, a run took 150 s in place of 20 s, and 6 to 11 tests failed each time. Most had reached a limit of 10 to 60 s, and we did not trace the others.
The first to fail are those with a thousand round trips in a row, such as the ones behind a slow loader, and `loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies`.

## The second attack

Someone who did not write 1d71ac6a and e7858010 attacked them. The tests are in `left_behind.rs`, and those of the two fixes fail without them.

**Fixed: a loader with its replies off could be stopped without a word.** It only had to turn them on again, as in `CLIENT REPLY OFF`, writes, a script without keys, `CLIENT REPLY ON`. That `OK` made it count as a client that would see the errors, so in an outage its writes were dropped.
A client that has ever turned its replies off, or skipped one, is now not stopped for holding up others (`a_departed_client_that_has_turned_its_replies_on_again_is_not_stopped_without_a_word`). *Cost:* it holds up all writes for as long as its outage lasts.

**Fixed: a writer's login was missed** behind 16 others, or in input that there was no room to read ahead, and its write replaced a newer one. An unknown login now counts as a writer's (`no_write_overtakes_a_login_behind_many_others`, `no_write_overtakes_a_login_that_there_is_no_room_to_read_ahead`).
*Cost:* a read-only user can hold up writes in those two ways (`known_bug_a_departed_reader_with_many_logins_holds_up_writes`). We did not try to refuse the unknown login, which would drop the writes behind it.

**The tests.** CI does not run the scripts. Of the tests with loaders of the same keys, one allows five attempts. In `loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies` each close leaves in one packet with the whole input, so it cannot lag, and that test passed 1,680 runs in 1,680.
It can still fail on a machine that stops a loader for 250 ms, which the proxy takes for an outage.

**What held.** On real processes, 200 clients sent one of ten kinds of pipeline behind a loader that took 0.6 s, and half-closed or closed at once, over TCP or a Unix socket. All that half-closed got no error and lost no write.
Those that closed with a deep pipeline, or on a Unix socket with a `WATCH`, lost the end of their input, as at be3a1d5. We saw no hang, and did not try TLS.

## The third attack

Someone who did not write 3026a9a2 attacked it, by reading and with scripted nodes, and found no new fault. Each of its three changes has a test that fails with them taken out.
A client without a password cannot use the rule about many logins to hold up writes for long, since its connection ends after 16 requests. Beside one that left 3,000 wrong logins, resets and a flush, a write took 5 ms.

**Fixed: the `OK` of `CLIENT REPLY ON` hid writes that were stopped.** A client turned its replies off and on again, waited behind a loader, and half-closed. It may have timed out, so its writes must be stopped, but their errors were not sent.
Once a client has given up and a command fails whose reply was off, every later reply is now replaced by `-INDOUBT` (`a_client_that_gives_up_is_told_of_writes_whose_replies_were_off`, which fails without that).
*Cost:* such a client also loses the replies of later commands that did run. A client that has not given up still hears nothing of errors while its replies are off, as in Redis.

**That fix (6a7013d5) was attacked** with scripted nodes, and held. Behind a stopped write, replies that were already queued and that of `SUBSCRIBE` became `-INDOUBT`, one for each command. Where `SUBSCRIBE`, `UNSUBSCRIBE`, `QUIT` or `RESET` came straight after the write, the write ran, and the replies were the usual ones.
The converted test keeps the old scenario and demands more. Its first four cases stop the write and get the error. In the fifth, with `RESET`, the write runs, so that case does not exercise the fix.

## The attack on 5ec967aa

Someone who did not write it compared it with the proxy before it and with be3a1d5, on real processes on a very busy machine. No proxy panicked, and no client hung.

**A deep pipeline that timed out while the proxy was paused was still taken for a loader.** The proxy went by the wait at its last look, and not by that at the close. With a pause of 200 ms, 20 of 20 values were replaced in `proxy/close_order`, and 1 of 20 at be3a1d5.
The 250 ms are now counted up to the kernel's time of the close, and none is (`so_can_one_that_times_out_while_the_proxy_is_paused`). A client that the proxy had not seen wait 20 ms before its pause is still spared, since a pause alone should not stop a loader.
*Cost:* a loader that had waited 20 ms, and whose input ends 250 ms into that wait while the proxy is paused, now gets errors as it would without the pause. With pauses of 350 ms at random times, none of 144 loaders was stopped.

Someone else attacked that change (b4051861) with TCP loaders of 5 to 10,000 writes that half-closed straight after their last request. The proxy ran for 3 to 50 ms at a time, between pauses of 30 to 400 ms.
None of the 252 that sent as fast as they could was stopped, and 8 were at be3a1d5. Of 228 that spread their input over up to 0.8 s, 17 got errors, and 16 at be3a1d5. None hung, or lost a reply without an error.

**The order of closes** was tried with TCP, TLS and Unix sockets mixed, under a flood of connections, with and without pauses. Of about 1,600 values, none was replaced unless one of the two closes was a half-close on a Unix socket.
Those cases failed before too, but the README named only those with two Unix sockets. A read's longest wait during a flood was 1 to 2 s with and without the change.

**The costs** are smaller than the bugs, so we kept both trades.

- None of 100 loaders of the same keys was stopped, with 2,000 to 100,000 writes each, sent at once or over up to 2 s. One that is stopped gets errors for what has not run, whereas the bug replaced acknowledged values without a sign.
- A half-closed client that read 100 MB of replies at 25 MB/s was stopped when another wrote its key, and was told so. Before, it replaced that write. It was served if it read at 200 MB/s, or if the other wrote a different key.

By reading, the unsafe code in `arrival.rs` is sound, and it meets the workspace's lints.
