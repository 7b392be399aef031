# A busy node ran a closed client's pipeline over a newer value

**State:** partly fixed.

**How it showed.** On a very busy machine, the audit's `gone-clients` broke P81 in three of five runs. While the backups' disks hung, a client sent 6,200 `SET`s to a node, and closed after 200 ms without a reply. Its next value was acknowledged, and then replaced.
It is not the known issue of a close that cannot leave its machine, since the audit leaves out clients with unsent data.

**Cause.** A node refuses the remaining writes of a client that hangs up after [waiting 100 ms](half-closed-client.md). But it counted that wait only from when a request could not run, here the 4,097th.
A connection gets a few hundred writes in each turn, so a busy node took over 100 ms to get that far. It then took the close for the end of a script's input, and ran the rest by turns with the newer write.
The audit's logs do not show the turns. On real processes, with paused backups and a second client whose scripts made each turn last 2 to 8 ms, the value was replaced in 8 of 8 tries.

**Fix.** The wait also begins when a connection's turn ends with requests left, while its replies are kept back. The same script then kept the value in 8 of 8 tries.

**Test.** `a_wait_counts_although_a_busy_node_was_still_running_the_pipeline`, which fails without the fix. Four further runs of the scenario had no value replaced at a node, though the machine was less busy.

**Cost.** A client that half-closes a deep pipeline gets `-TRYAGAIN` for the rest a little sooner, if none of its writes is saved for 100 ms.

**What remains.** The time before a node first runs a client's requests is not counted. A node that was paused finds the requests and the close together, as it would those of `nc -N`.
The kernel's time of the last data does not settle it for a pipeline that overflows the node's socket, whose data arrives only as the node reads. For a shorter one it could, [as at the proxy](urgent-byte.md). We have not tried that. The test is `known_bug_a_wait_does_not_count_while_a_node_has_not_begun_the_pipeline`.

**Attacked.** Nothing was found, and the test fails without the fix. On five real nodes, loaders sent up to 20,000 `INCR`s and shut down their sending side, also after an earlier pipeline and a pause. Every write ran and was answered.
So it did with up to 1,000, while other clients' scripts delayed each reply by up to 300 ms, and behind a slow script of the loader's own.
A client that resets its connection can lose the requests that have not run, as [documented](../../docs/commands.md). So can one that closes without reading, since a reply brings a reset. At a busy node, 4 of 20 such clients did.
By reading, each reply that is sent ends the wait, and a node has no way to turn replies off.
