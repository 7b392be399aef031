# A write that the proxy had not yet taken replaced one that its client made after closing

**State:** partly fixed.

**How it showed.** A client sends a write behind a `WATCH` or a full window, closes at once, and writes a newer value through the same proxy. In [`proxy/untaken_write`](../../testing/reproductions/proxy/untaken_write.py), with no fault, all 60 newer values were replaced at be3a1d5. Now none is.

**Cause.** Later writes [waited only for those that the proxy had taken](unread-close.md), since it did not know what the rest of the input held. Commands that run alone, such as a script without keys, neither waited nor were waited for. A connection that was not yet accepted was not watched at all.
The wait was also for a whole slot, so a departed loader or [a crowd](crowd-lists.md) held up the slot's other keys, and could put their writes in doubt.

**Fix.** What departed clients may still write is listed by key ([left_behind.rs](../../crates/proxy/src/left_behind.rs)). A script is listed under its slot. A script without keys and a flush are listed under everything.
So is the rest of a client's input, from its close until the proxy has read and parsed that ahead. A write waits, when its turn comes, for the clients in its lists that left before its own did, so no two wait for each other. Before a write is queued, the waiting connections are accepted.

A wait for input that has not been taken does not count toward giving up, nor toward the 500 ms after which a client overtakes a crowd. [Two earlier attempts](unread-close.md) failed for want of that.
It does count toward giving up if the client that is waited for has stood still for 250 ms, as in an outage, or if the waiting client is known to have closed. It counts toward the 500 ms once half of the proxy's connections or memory is in use. Near the limit of memory, a departed client overtakes a crowd at once.
The first version looked only at the connections. With `--buffer-memory 32MiB`, 1,285 of a line of 4,000 clients were then evicted, and lost a write (`nobody_is_evicted_from_a_line_behind_input_that_is_not_taken`).

**Found on the way.** A client whose full window had waited over a second for a departed client hung for ever. The proxy held back its writes until a reply showed that it was still there, and none could come. The oldest write now goes (`a_full_window_goes_on_after_a_long_wait_for_a_departed_client`).

**Tests.** `a_write_that_the_proxy_has_not_taken_replaces_none_through_the_same_proxy` and the others in [left_behind.rs](../../crates/proxy/tests/safeguards/left_behind.rs). The three tests of other keys in [giving_up.rs](../../crates/proxy/tests/safeguards/giving_up.rs) were expected to fail, and now pass.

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

- *A client that times out behind a healthy loader, and goes on at another proxy.* Its close looks like that of a script that ends its input, whose write must run. This case is new. The test is `known_bug_a_client_that_times_out_behind_a_loader_cannot_go_on_at_another_proxy`.
- *A client that half-closes, and leaves an eighth of `--buffer-memory` in replies unread.* It could hold its keys for ever, so the rest of its input is no longer waited for. One that has closed sends a reset, which ends its input. The test is `known_bug_a_client_that_half_closes_and_reads_late_replaces_a_newer_write`.
- *A client that half-closes an open connection before a busy proxy has accepted the one that it closed earlier.* The proxy learns of the two closes in the wrong order. The kernel's times of them could tell, to within a few milliseconds, which we have not tried.
  The test is `known_bug_a_client_that_half_closes_overtakes_a_connection_that_is_not_yet_accepted`.
- *A crowd on one key* still gets `-INDOUBT`, as [it must to keep the line short](gone-client.md). Of the writes of 64 loaders with 100 transactions on one key, 73% got it, and 84% at be3a1d5.
