# Six bugs for which no fix has been tried

**State:** open

**Found by** independent tests of requests across slots, of a recorded load, of the operator's tools and of storage, at 6d0e8037. The causes are the testers' reading. The repository has no test of any of them.

| script | how it shows | cause |
|---|---|---|
| `operator/roll_passes_broken_coordinator` | With a `failure-timeout` of 4 s, `fleet roll-control` stops all three coordinators although none comes back. | `status` lists a standby for 16 beats after its death, and `fleet` waits a fixed 4 s. |
| `operator/roll_refuses_writes` | In a roll at 55% full, 7 to 36% of new keys get `-OOM`. | The reserve counts only nodes that are up, so while one rack is away it keeps room for a second. |
| `record/oom_when_empty` | A nearly empty cluster answers `-OOM` when two of its four nodes pause. | With two nodes up and `absorb` 2, the reserve holds back all memory. |
| `operator/restart_after_scan` | After one direct `SCAN`, a restarted node's slots return in 22 s, not 3, and its data is written twice. | The return is held for 30 s after a scan, and the claim lapses after 15 s. |
