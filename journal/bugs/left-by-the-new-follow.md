# Six faults of the rebuilt `follow`

**State:** open. [The known issues](../../docs/known-issues.md) have them, and none has an expected failure yet.

**Found by** an independent test of [the new switch](../switchover.md), which lost no confirmed data. The causes are from reading, in `crates/scatterback/src/following`.

| how it showed | runs | cause | a fix to try |
|---|---|---|---|
| With a Valkey hash of 80 MB under two-field `HEXPIRE`s, a restarted `follow` exits with "request is too large". It is new. | 3 of 3 | `doubts.rs` doubts the whole slot, and writes each key as one change. | Write large keys in parts. |
| With 0.6.0's rights, a killed switch makes it send `CLIENT UNPAUSE` every second. It is new. | 2 of 2 | `fence.rs` unpauses at every try to lift a fence. | Do so only at the first. |
| A slow script just after `SORT ... STORE` ends it with `BUSY`. It is new. | 3 of 3 | `session.rs` takes every refusal of a reread as final. | Try again after passing ones. |
| A replica that announces a host name, or awaits its first sync, stays unfenced with no warning. 0.6.0 fenced none. | 2 of 2 each | `replica.rs` and `stopping.rs` leave them out. | Resolve names, and fence all that the master lists now. |
| The advice for going back names only the master, so a later failover answers `-NOREPLICAS`. | 2 of 2 | `fence.rs` | Name the replicas. |
| 0.6.0's interrupted switch passes for a finished one. | 2 of 2 | `fence.rs` knows only recorded connections. | Accept a stage without an owner. |

Its leads: chained replicas are probably unfenced, Sentinel's `CONFIG REWRITE` could make a failed switch's fence last, and rereads may slow the stream.
