# A scan of each master that paused missed keys in silence

**State:** open in part

**Found by** a reading of the guarantees (K22, W13). Three expected failures had been deleted without a fix (W29).

**How it showed.** A client scans master A, and pauses for 70 s. Master B is drained to A meanwhile, and then answers the scan with no keys and no error.

**Cause.** B forgot a loss once no node had been walked for a while.

**Fix.** B compares the last walk that the coordinator has told it of with its own last step. If a walk has been elsewhere since, it may yet come, so B keeps the loss until one does. No message has changed.

An error for every loss of any age was not built. Each new log counts as a loss, so each master of a new cluster would refuse its first scan. A job that runs from a new address each time would get an error from every master each time.

**Cost.** B cannot tell a paused scan from one that was abandoned, or that ended at other masters over 3 s after it had left B. After those, the first scan after B's next loss gets one needless error. [One fault test had to change](../changed-fault-tests/scan-after-abandoned-scan.md) for that.

## What is impossible

A client sends only `SCAN 0`, `KEYS` or `FLUSHALL`, and nothing in those names its earlier visits.

- **It leaves B out.** All its requests were answered rightly before the move, and it sends none afterwards. So no reply is left that could carry an error, and a crash cannot be put off.
- **Another client at its address has had the error.** Let X be told at B, and scan again until B answers, on a new connection each time. Some try must pass, or no scan could end. Now let X stop just before that visit, and let Y, which finished A before the move, make it.
  All nodes see the same requests from the same address, so B answers Y.

## What is open

- **Another client scans all masters during the pause, before the move.** B has then been visited last. Counting each address's visits to all masters could show that one round is unfinished, but a single abandoned scan would spoil that count for good.
- **B restarts during the pause.** Its new process knows of no earlier walk. The store would have to keep the fact, and every restart in a cluster that was ever scanned would then cost an error.

Neither was built. `CLUSTERSCAN` and the proxy have none of these cases.

**Tests.** `a_scan_that_pauses_for_long_is_told_of_a_drain_during_its_pause`, and a `known_bug_a_scan_…` for each of the four cases, in the simulator's `walks.rs`.

An independent test of that fix found [a case that stays open](second-pass-scan.md).
