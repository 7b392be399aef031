# A write overtook those of a closed client at the same proxy, which was not reading that connection

*The fix below has been replaced by [one rule](../late-writes-at-the-proxy.md).*

**State:** fixed. [A later fix](untaken-write.md) covers the writes that the proxy had not taken, and holds keys in place of slots. This file describes the proxy before that.

**How it showed.** The audit [probably met it once](gone-client.md). In [`proxy/unread_close`](../../testing/reproductions/proxy/unread_close.py), a client sends 2,000 writes while the master is paused, closes after 80 ms, and writes a newer value through the same proxy. The master then resumes.
At 24f71d60, 18 of 20 acknowledged values from a new connection were replaced, and 16 of 20 from one that was already open. Now none is.

**Cause.** Later writes wait for a departed client's only once the proxy knows that it has left. A connection is not read while its window is full, or while a command waits for its turn, and was then checked only every 50 ms.
If the outage ended within that time, the proxy also took more of its requests without another look. A busy proxy could serve another connection first even if it was reading this one.

**Fix.** All client sockets are in one `epoll` set that reports only closes (`closes.rs`). Before a write is queued, the proxy notes the closes that have arrived, so the write waits for what those clients have left in its slot.
The runtime polls that set along with the sockets. So it already knows whether a close came before the first request of a read that had to wait, and only a pipeline needs a system call. A session that is waiting for replies judges its close at once, by the same rules as before.

**Tests.** `no_write_overtakes_those_of_a_client_that_has_closed_while_it_was_not_being_read`, `no_write_overtakes_those_of_a_client_whose_close_a_busy_proxy_has_yet_to_read` and `no_more_is_taken_from_a_client_that_has_given_up_just_before_an_outage_ends`, in [giving_up.rs](../../crates/proxy/tests/proxy/giving_up.rs). Each fails without the fix.
On real processes, clients also closed or reset a TCP connection, or closed a Unix socket, behind four kinds of pipeline. When they left just before the master resumed, 63 of 96 newer values were replaced without the fix, and none with it.
The audit's `gone-clients` passed in all of six runs, with seeds 7711 to 7713 and 7721 to 7723. That shows little, since it rarely meets this case.

**Cost.** There is one more system call for each connection, one for each close, and one for each read that brings a pipeline with a write. `strace` showed none for 500 single writes, and 500 for 500 pipelines of 16.
A client that half-closes after waiting 20 ms, while it is not being read, used to go unnoticed if its reply came before the next check. It now counts as having given up and gets errors, as the documents say.
A loader that half-closes is known to have left while its last requests are still in the socket, so other writes to a slot that it keeps busy can wait for those. Beside 200,000 writes to one slot, the longest wait there was 37 ms, and 38 ms without the fix, on a very busy machine. With transactions or a larger socket buffer, it is [many seconds](#the-attack).

**What remained.** A write that the proxy has not yet taken is not waited for, and it still runs unless its client counts as having given up. When the same clients left up to 2 ms after the master resumed, so that they had often just been sent a reply, 16 of 96 values were replaced, and 34 without the fix. All 16 older writes were behind a `WATCH` or 600 reads.
The proxy does not know the slots of requests that it has not parsed. To wait for them, every write would have to wait, and so for any dead master that a departed loader is waiting for. To drop them would lose the writes of every `printf … | nc -N`.

**What would not do.** We built a proxy that parses a departed client's input ahead, in about 270 lines. Other writes to its keys waited until all of that input had been answered. In the same trial none of 96 values was replaced, and 14 were without it. But it did harm with no fault at all.
Beside 16 half-closing loaders of the same keys, a write to one of those keys waited up to 1.3 s, in place of 0.15 s. Beside one client that had left 800 watched transactions and an `INCR`, a write to that counter waited 0.7 s, in place of 13 ms.
A script that incremented the counter and half-closed after 40 ms then counted as having given up, and got `-INDOUBT` in all three runs. Waiting clients that had hung up also held up the other keys of the slot for 0.6 s.
A second version held keys only for a client that had closed at least 10 ms after its last request, or was known to be gone. None of 288 values was replaced, and the 16 loaders held up nobody. But when the slow client closed 25 ms after its last request, the script got its error again in all three runs, and the slot waited up to 1.1 s.
That version also left out a close straight after the last request, keyless scripts, and what TLS had not yet decrypted, and an existing test hung with it. We kept neither, since both stop the writes of other clients in a healthy cluster. A further attempt would have to hold keys alone where slots are held now, and not count that wait toward giving up.
We did not build a check of each late write against the keys that others have written since the close. It could only drop that write, and so would drop a loader's `INCR` whenever another client shared the counter.

## The attack

Someone who did not write d3810bfe compared it with 24f71d60 on real processes, on a very busy machine. They found no write that it loses, and one large cost.

**A loader that half-closes holds up its slot until all of its input has run.** The wait ends only when the loader has no write queued there, and its window keeps refilling from the socket. Before, that needed the close to be noticed by chance.
These are the longest waits of a client that wrote to another key of the slot. A client of another slot waited at most 70 ms.

| The loader's input | 24f71d60 | d3810bfe |
|---|---|---|
| 600,000 `SET`s, three runs | 0.02 to 0.04 s | 0.04 to 0.45 s |
| 10,000 transactions (270 kB), three runs | 0.06 to 1.85 s | 3.7 to 4.7 s |
| 40,000 transactions, after large requests had grown the socket's buffer | 0.06 s | 18.4 s |

`--timeout` does not end the wait. With 2 s, a `SET`, a transaction, a script and a `DEL` each waited for 6 s and then succeeded, and the writes of three clients that had closed meanwhile were applied.
The fix stays, since all of that input was sent before the close. Waiting only for what had been taken would let the rest replace acknowledged values. Holding only the writes to the loader's keys would cure this too.
That has since been done (`a_loader_that_has_hung_up_does_not_hold_up_the_other_keys_of_its_slot`).

**Crowds are slow, but were so before.** Eight threads made 12,000 connections, most of which wrote to the same one or two slots, and closed or reset each at once. Other writes to those slots waited for up to 13 s, and 19 s at 24f71d60. One run at 3f21284 showed 0.6 s.
Part of that cost [has since been removed](crowd-lists.md), and the wait itself remains.
When 32 loaders each sent 10,000 writes to one slot over a Unix socket and half-closed, 3 to 6% of the writes got the crowd's `-INDOUBT`, and 2 to 5% at 24f71d60.
Over TCP, a few of 64 loaders counted as having given up in one run, in which their closes may have lagged. With each close sent along with the last request, none did in 15 runs, and some did in 2 of 15 at 24f71d60.
In two other runs at a load of 200, 16 such loaders got 19 and 4 errors in 80,016 replies. Their text was not kept, and 33 further runs of each build had none.

**What held.**
- Over TLS, clients closed, reset, or sent a farewell and closed, behind the four kinds of pipeline. None of 60 newer values was replaced, and 49 were at 24f71d60.
- Of 3,000 clients that sent an `INCR` and hung up at the same moment, all had it applied once. So had up to 200 loaders with `CLIENT REPLY OFF` that closed together.
- After the 12,000 connections, no file or entry of the set was left over. The set reports client ids, so the reuse of a file number cannot confuse it. The proxy has one thread, and both `unsafe` blocks are sound as they are called.
- The four tests of d3810bfe passed 188 times in 188, ten copies at a time on two cores beside six busy loops.

**Seen in the code, and since fixed.** Each of these needs the older close and the newer write to arrive between two polls of the runtime. Neither was reproduced on real processes.
- A session that found its own close counted as having left before earlier closes that were still in the set, so its remaining writes did not wait for those clients. It now notes those first (`a_client_that_finds_its_own_close_waits_for_those_that_closed_before_it`).
- A read counted as having waited if TLS had only a record without data, so one write could miss the latest closes (`a_read_that_had_to_yield_or_to_decrypt_does_not_count_as_having_waited`). Over TLS, each read with a write now costs a system call.
  A read that the runtime makes yield was suspected too, but that test shows that it never counted. An oversized request now counts as a read's first, which has no test.

`valkey-cli --pipe` was not run. It does not hang up before its last reply.
