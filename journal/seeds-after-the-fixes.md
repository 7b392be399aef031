# Seeds after the fixes

The hundred fixes between `3f21284` and `748f71e` had met only a few thousand random seeds. This entry records the sweeps that followed.

## The ranges of seeds

| from | story |
|---|---|
| 0 | Storms of faults under load. |
| 10^12 | Quiet stories about one slot, whose faults are set off by messages. |
| 2 × 10^12 | Wide storms. Clients also shut down their sending sides, close without a reset, and send `SETTLE`. A request that was given up must never run. There are hidden pauses, restarts beside a stray clock that the coordinators share, and keys that must live for half an hour. A node may start with twice the segment size, or with syncs where the others have none, and one seed in 23 has values of up to 200 kB. |
| 3 × 10^12 | Wide quiet stories. They have those clients and every fault of a storm, and they wait at, and hinder, every kind of message that the cluster is seen to send. |

The first two ranges mean what they did before the wide ones were added. A new message needs no entry in any list: one table in [`kinds.rs`](../testing/sim/src/kinds.rs) names those of a takeover, and all others are told apart by their variants.
