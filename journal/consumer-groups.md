# Consumer groups

**A group's state is stored as further items of its stream, in the same counted tree as the entries.** So it is saved, recovered on demand, copied, captured and checked after a loss by code that knows nothing of groups.

## The problem

Workers need acknowledgements, and `restore` dropped every stream that had a group. A group may have millions of pending entries, which must be found by id and by consumer, and counted. Each change must be saved without writing the others again.

## Where the state goes

Only the last was built.

| option | verdict |
|---|---|
| In the stream's header. | Every command would append all of it. |
| In hidden collections beside the stream. | Deleting, renaming, expiring or overwriting a key would have to find them. |
| In a second tree of the stream's pages. | It saves 16 bytes a row. But a small stream has no pages, and rebuilding, copying, the sum and the check after a loss would each need a case for it. |
| **As [rows](../crates/keyspace/src/stream/rows.rs) before the first entry.** | Chosen. No entry has the id 0-0, so names that begin with it are free. The container needed about twenty lines, to find items by name in a tree that is sorted by name. |

The first group changes the stream's type in place, and keeps its pages. The new type counts its rows in its header, so `XLEN` stays constant in time, and a stream without groups is stored as before.

A pending entry has two rows, one among its group's and one among its consumer's. Counts are differences of ranks, so an acknowledgement changes two leaves and no counter.

With a million pending entries, no command on one entry appends over 6 kB. A delivery is still dear. In one run of a development build on a busy machine, a master did 66,000 pipelined `XADD`s a second, and 13,000 `XREADGROUP`s of one entry. `compare changes` has these cases, but has not been run for them.

## Waiting workers

Every write of a key used to run all its blocked clients again. With groups, each delivery, acknowledgement and timeout is such a write, so a thousand idle workers would have cost the square of that. Two changes prevent it.

- The header has a number that changes only when a reader may have something to do. Other writes wake nobody. A copy gets a new number, or copying an older state over the stream would go unnoticed.
- The consumers of a group stand together in the key's line. When one finds nothing, the rest are passed over.

A test checks that an `XADD` and an `XACK` are charged exactly as much with 1,000 waiting consumers as with two.

A blocked request has no effect, but Valkey lists its consumer while it waits. So the node creates that in a record of its own. No reply waits for this record, and it therefore must not count as a confirmation of the lease.

The simulator's new workers found an older bug. A deadline wakes a blocked request once. If the request was then running as a job, which had begun earlier and found nothing, it blocked again for good. It now runs once more.

## Full memory

A delivery adds rows, so a queue that has filled the memory could not be emptied. Exempting all deliveries would let workers that never acknowledge eat the cleaner's reserve. So rows are exempt while they take under 1% of their stream.

## Restoring

No command sets a consumer's times, or makes a deleted entry pending. `restore` therefore begins a large stream with a `RESTORE` of its groups alone. Beyond 50,000 pending entries it claims the rest afterwards, with stand-ins for deleted entries. An option of ours [keeps those consumers' times](bugs/restored-consumers.md).

## A wrong guess

`XINFO STREAM` first gave 0 for `radix-tree-keys`, since we have no such tree. One of Valkey's tests adds entries until that number passes 20, and never ended. It now gives about the number of leaves.
