# A busy node ran a closed client's pipeline over a newer value

**State:** fixed, as far as a server can. [One rule](../late-writes.md) has replaced the fix that is described here.

**How it showed.** On a very busy machine, the audit's `gone-clients` broke P81 in three of five runs. While the backups' disks hung, a client sent 6,200 `SET`s to a node, and closed after 200 ms without a reply. Its next value was acknowledged, and then replaced.
It is not the known issue of a close that cannot leave its machine, since the audit leaves out clients with unsent data.

**Cause.** A node refuses the remaining writes of a client that hangs up after [waiting 100 ms](half-closed-client.md). But it counted that wait only from when a request could not run, here the 4,097th.
A connection gets a few hundred writes in each turn, so a busy node took over 100 ms to get that far. It then took the close for the end of a script's input, and ran the rest by turns with the newer write.
The audit's logs do not show the turns. On real processes, with paused backups and a second client whose scripts made each turn last 2 to 8 ms, the value was replaced in 8 of 8 tries.

**Fix.** The wait also begins when a connection's turn ends with requests left, while its replies are kept back. The same script then kept the value in 8 of 8 tries.

**Test.** `a_wait_counts_although_a_busy_node_was_still_running_the_pipeline`, which fails without the fix. Four further runs of the scenario had no value replaced at a node, though the machine was less busy.

**Cost.** A client that half-closes a deep pipeline gets `-TRYAGAIN` for the rest a little sooner, if none of its writes is saved for 100 ms.

**Attacked.** Nothing was found, and the test fails without the fix. On five real nodes, loaders sent up to 20,000 `INCR`s and shut down their sending side, also after an earlier pipeline and a pause. Every write ran and was answered.
So it did with up to 1,000, while other clients' scripts delayed each reply by up to 300 ms, and behind a slow script of the loader's own.
A client that resets its connection can lose the requests that have not run, as [documented](../../docs/commands.md). So can one that closes without reading, since a reply brings a reset. At a busy node, 4 of 20 such clients did.
By reading, each reply that is sent ends the wait, and a node has no way to turn replies off.

**A loader that has not waited can be refused.** If a node's first turn comes between the requests and the close, the wait has begun. If the node is then held up for 100 ms, it refuses the rest, although the close came at once.
On real processes, with a pause of 130 ms just after the close, a loader had 248 of its 1,000 writes refused in 5 of 202 tries, and in 1 of 52 on `be3a1d5`. When the close left with the requests, that happened in none of 175.
The node could go by the kernel's record alone, but that understates a wait, as over TLS. The writes of a client that has given up would then run, and could replace a newer value if they [took over a second](precedence.md). So the refusal stays.
The test is `known_bug_a_loader_is_refused_if_its_node_is_paused_just_before_it_sees_the_close`.

## A node that had not begun the requests

**How it showed.** That fix did not count the time before a node first ran a client's requests. A node that was paused found the requests and the close together, as it would those of `nc -N`.
In [`master/paused_node`](../../testing/reproductions/master/paused_node.py), a node gets SIGSTOP. A client sends 1,000 or 2,000 `SET`s, closes after 150 ms, and writes a newer value. On 24f71d60 that value was replaced in 4 of 4 cases, and in 3 of 4 over TLS.

**Fix.** When the driver learns of a hang-up, it asks the kernel how long before the last packet the last data came, [as the proxy does](urgent-byte.md). From 100 ms on, none of that client's writes runs. Now the value stayed in all 8 cases.
The last packet need not be the close, and the close need not have been sent when it arrives. So `patience.rs` leaves out what has another explanation:

- A reply is acknowledged after a round trip, and up to 200 ms more if no request followed it. While one is unacknowledged, nothing counts.
- A client that reads its replies late announces its larger window, if that has doubled. The driver notes where the window ends, and nothing counts if it may have doubled since. Without this, a loader that had left 100 kB unread had all its writes refused.
- A close can wait for room in the node's socket. So the time before a read of 32 kB or more does not count.

**Tests.** `no_write_runs_if_its_client_gave_up_while_the_node_was_paused` fails without the fix, and `a_client_that_ends_its_input_at_once_is_served_after_a_pause` without the rule on windows. Both use real processes.
`a_wait_counts_although_a_node_has_not_begun_the_pipeline` was the expected failure, and `patience.rs` has a test for each rule.
In the script, loaders half-close at the paused node behind 1 to 20,000 `INCR`s, with up to 3 MB of earlier replies unread, with and without TLS. One fills the socket to its last byte. Every write ran and was answered. The audit's `gone-clients` and `ops/half_closed_client` passed.

**Cost.** A client that hangs up 100 ms after its last request now has its writes refused at a paused node too, even if it still reads, or never wanted a reply. So has one whose close the network delayed for that long.
The rules fit Linux's TCP. Another client's kernel may acknowledge later or announce smaller changes of its window, and its loader may then get `-TRYAGAIN` after a pause. We tried none.
The driver makes one more system call for a connection's first reply, for each quarter of a window of replies after that, and for its close. We did not measure that. Before Linux 5.4 the kernel does not tell the window, so only a client that has had no reply is judged in this way.

**What the kernel cannot tell.** A loader that has not waited can leave the same record as a client that has given up. That is so with more requests than the socket holds, with data that comes with the close, such as the farewell of TLS, and under the three rules above.
The requests then run, but [ahead of any later write](precedence.md).

**Attacked.** On five real nodes, twelve clients sent 1 to 4,000 `INCR`s and hung up, at once or a second later. Some had left up to 100 kB of replies unread, had a receive buffer of 2 kB, or delayed their acknowledgements. Some closed without reading.
Each counter was then compared with the replies. No write that was refused had run, and none that was answered was missing.

- With no fault, all 367 clients were served in full. So were all 165 behind a link with a round trip of 150 ms that lost 2% of its packets.
- *The cost also falls on a node that is merely busy.* Other clients' scripts delayed replies by up to 2.6 s. Six clients that hung up a second after their last request had none of their writes run, and two of them had closed without reading, so they saw no error.
  None that hung up at once was refused. On 24f71d60, all 44 were served. The node cannot tell such a client from one that has given up, and it had acknowledged none of those writes, so the fix stays.
- With repeated pauses of 100 to 500 ms, 3 of 304 clients had the rest of a deep pipeline refused, one of which had hung up at once. Behind the slow link, without loss, 1 of 144 had, and 1 of 131 on 24f71d60.
- Over TLS, with those pauses, 27 of 250 clients were not served in full, and 24 of 284 on 24f71d60. All of them had closed without reading anything, which probably resets the connection.
- *A pause between the node's poll and its read* was made by delaying that call for 500 ms. A client that gave up behind 8 kB, or just under 32 KiB, kept its newer value in 8 of 8 runs, and in none on 24f71d60.
  Behind 43 or 68 kB it lost that value in 4 of 8 runs (4 of 8 on 24f71d60). That fits the rule on large reads. Loaders were served.

The four new tests on real processes passed 12 times each, four at a time on two cores of a loaded machine.
By reading, the proxy and the Rust client end their connections only by a reset. We did not try them, `nc` or `valkey-cli` themselves, or another kernel.
