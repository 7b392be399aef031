# The tests of Valkey that we do not pass

**Summary.** Through a proxy we pass 2,308 of the 2,394 tests of Valkey 9.1.0 that Valkey passes as an external server. Before keyspace notifications, `CLIENT TRACKING`, `ACL` and
[the operators' commands](culprits.md), it was 2,087. Each of the other 86 needs Valkey's internals, or a difference that [the manual](../docs/commands.md) lists.
[The tests' guide](../testing/README.md#the-comparison-with-valkey) says how they were run.

| tests | what they need | why we differ |
|---|---|---|
| 23 | `lua-time-limit` or `busy-reply-threshold`, and most of them `-BUSY` | A long script is a job, and other clients go on. |
| 15 | `CONFIG SET maxmemory`. One fails sooner, on a function that another of them has left behind. | A node's memory is fixed when it starts, and the coordinator plans recoveries by it. |
| 4 | `maxmemory-policy`, with eviction, a key's LRU or LFU field, or Valkey's lazy freeing | Keys have no such field. |
| 9 | `import-mode` (5), `min-replicas-to-write`, `repl-ping-replica-period`, `availability-zone`, `rdb-version-check` | There are no replicas to wait for or choose among. Expiry cannot be suspended, and an unknown format is not guessed at. |
| 9 | `SWAPDB` (2), `MEMORY DOCTOR` (2), `CLIENT PAUSE`, `SAVE`, `SHUTDOWN`, `MIGRATE`, `DEBUG` | There is one database. The others serve Valkey's allocator, files and failovers. |
| 5 | `AUTH` (2), `CONFIG`, `SLOWLOG` or `UNSUBSCRIBE` inside `MULTI` | A transaction may be run again after a hold or a crash, so it takes only what has no effect until it is saved. |
| 7 | `INFO` of the event loop and the buffers' limits (4), `rdb_changes_since_last_save` (2), or the memory of the functions' engine | These are internals. |
| 3 | A script's own commands in `SLOWLOG` (2) or `INFO errorstats` | A script may run several times before it takes effect, and reads no clock. |
| 5 | The order of a large hash's fields (2), or of a geo search without `ASC` or `DESC` (3) | Neither is specified. With both sides sorted, all 71 geo tests pass. |
| 3 | A key of 100,000 bytes, a pattern as long, or over 256 KiB of functions | These get the error of a limit. |
| 3 | The size of a stream's nodes (2), or the count that `PFCOUNT` leaves in the string | These are internals. |

Two more, which send garbage, fail in some runs. They expect the connection to take 64 KiB before it closes, and we close it at the first wrong byte.

The count above is of 6d6f7bde. A run of d1294601 passed 2,306. It failed one of those two, and one of the four copies of a script that spins for a second of `os.clock`, which had no reply within the harness's 10 s.
Our `os.clock` counts work, and all cores of the machine were busy, so its job probably got too little of one. We did not confirm that.

## Settings that we chose not to accept

Accepting `lua-time-limit` and ignoring it would pass four tests, and would tell an operator that a limit is in force which is not.

`CONFIG SET maxmemory` could lower a node's limit on growth in a few lines. But the tests want Valkey's rule, by which a command is refused for its name, before it runs or is even queued.
We refuse a write only if it would add data, so that a full cluster can still change and delete. We did not want two rules for one error.

## What the tests found

- The proxy had no `errorstats`, and its `usec_per_call` was that of the first node.
- A script that made up 128 codes of errors kept all later codes out of `errorstats`, even `OOM`.
- The slow log kept only a command's name and keys, so it could not say which script or range was slow. It now keeps what Redis does, for the users who may read all data.
- With a threshold of 0, the slow log still left out small requests.
- `SCRIPT FLUSH` kept the interpreter's memory.
