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

## Counting visits

Three cases were left: another client scans all masters during the pause, B restarts during it, or [the scan follows another at once](second-pass-scan.md).
Each node now counts the walks that have come to the end of its keys. The coordinator tells it the highest count, and its own from before a restart. A whole scan raises all counts alike, so a node that is behind has a visit due, and keeps its loss. Once it has told a client, and all walks have rested for 30 s, it catches up.

A cursor cannot do this, since each master's scan begins at 0 ([why](../direct-scans.md)). The comparison of times had to stay beside the counts: scans of B alone put B ahead, which would hide a paused scan that the times catch.

**Cost.** A later whole scan no longer makes up for an abandoned one, or for a scan of a single node. Each master that was passed over gives one error after its next loss. So does one that was down while the coordinator changed, if the cluster has ever been scanned.

## What is open

- **Another client is told first**, and the paused one comes over 30 s later. If B never caught up, it would tell that one too. But after one abandoned scan, a job that runs from a new address each time would get an error from every master for ever.
- **B has been scanned alone**, and one of the three cases above comes on top.

`CLUSTERSCAN` and the proxy have none of these cases.

**Tests.** In the simulator's `walks.rs`, `a_scan_that_pauses_for_long_is_told_of_a_drain_during_its_pause` and those after it. Three of them were expected failures, and three are.
