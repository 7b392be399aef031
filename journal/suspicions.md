# What became of the suspicions from reading

**Summary.** The review of 3f21284 left some suspicions that came from reading alone. Most were real, and are fixed. Three
are dismissed. Where a row links to a bug, that file says how it was shown and tested.

| suspicion | verdict |
|---|---|
| The sweeper drops at most some 25,000 receipts a second. | Confirmed by a test, and [fixed](bugs/receipts-outrun-sweeper.md). |
| `UNSUBSCRIBE` without names can pass the limit on a reply. | Confirmed by a test, and [fixed](bugs/long-unsubscribe.md). |
| A generated unit does not wait for the mount of a custom `data-dir`. | Confirmed in the unit's text, and [fixed](bugs/unit-ignores-mount.md). |
| `accept-loss` gives up whatever is missing when it arrives, and may be sent twice. | [Fixed](bugs/cut-off-master.md). The request lists what was shown, so a second copy gives up nothing more. |
| After a change of coordinator, `accept-loss` loses more than it must. | [Fixed](bugs/second-manifest.md). |
| A repair deletes an intact copy that has failed one read. | [Fixed](bugs/repair-deletes-intact-copy.md). |
| Heads count as whole although their journal is missing or damaged. | [Fixed](bugs/lost-journal-believed.md). |
| One file whose length cannot be read keeps a node from starting. | [Fixed](bugs/bad-sector-no-start.md). |
| A node with another's address can be its own backup. | [Fixed](bugs/one-address-twice.md). |
| A node silently drops messages while its inbox is full. | [Fixed](bugs/costly-pattern.md). |
| Forgetting a slot's orphans, and dropping a whole log, take single turns that grow with the data. | [Fixed](bugs/failback-stalls-heir.md). |
| The end of a sharded subscription can be written to an evicted connection. | [Fixed](bugs/tls-evicted-client-crash.md). |
| A read-only user who is promoted has its scripts sent without `ONCE`. | [Fixed](bugs/script-twice.md). |
| A script's own `MOVED` can redirect the Rust client. | [Fixed](bugs/script-error.md). |
| `CONFIG SET` and `SCRIPT FLUSH` can run again late. | [Fixed](bugs/late-flush.md). |
| The table of roles omits that an operator may raise the feature level. | [The table](../docs/security.md#security) now says so. |
| A fix of the failback must not reset `inherited_up_to`. | Dismissed: [the fix](bugs/failback-lost-write.md) does not. |
| A proxy that feels stale adopts older maps. | Dismissed, by reading. It does so on purpose after 5 s without a confirmation, to follow a cluster that was made anew. Nodes refuse slots that are not theirs, and any newer map replaces the old one. It [no longer feels stale without cause](bugs/never-ready.md). |
| Files are opened by path, but the folder's lock and syncs use its first handle. | Confirmed on real processes, and [fixed](bugs/folder-mounted-over.md). An empty file system, or a copy, was mounted over the folders of two or of all five running nodes, which then took writes and were killed. In 16 runs no answer was wrong. With two nodes every key was served. With all five, keys were mostly unavailable, since each log was split between two file systems. |
