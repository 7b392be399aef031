# How commands keep the rules without knowing them

**Summary.** Every command must avoid showing a write that is not yet replicated, must append one log record or nothing,
and must leave alone keys that a recovery has not yet brought back. With some eighty commands at the time, we did not
want each to know those rules. So a command runs against a *view* of the log, which notes what it read and collects what
it wrote, and the code around it decides whether to apply, hold or rerun the request. This entry also records that
prefetching 16 pipelined requests made a random `GET` up to three times faster, and that one request could once hold a
node for 2,462 ms.

## The rules are in one place

A request that cannot be answered yet is held, and is later simply run again from the start. Transactions and
[`ONCE`](exactly-once.md) then cost almost no code, because they are just several commands on one view.

## Prefetching a pipeline

We measured with `cargo bench -p scatterback-commands`, on a million keys with values of 100 bytes, drawn uniformly, and
without a network. A `GET` of a key that was in the processor's cache took an eighth of the time of a random one. So the
time was in cache misses: on the slot, its table, the cell, and the entry. Since d8f9e45 the client port reads 16
requests ahead, and the log takes each of those steps for all of them at once.

The table has nanoseconds for each request, in three runs, all on a very busy machine. Only in the third run does
*after* include a754868, which sped up the slot's CRC and the parser by a tenth of a cached `GET`.

| | before (d79f089) | after |
|---|---|---|
| `GET`, 16 at a time | 2,862; 1,774; 1,315 | 972; 1,184; 540 |
| `SET`, 16 at a time | 4,203; 2,650; 1,423 | 1,570; 2,114; 883 |
| `SET` of a new key, 16 at a time | 1,703; 1,787; 738 | 1,799; 1,728; 928 |
| `GET` alone | 2,916; 2,480; 1,369 | 2,058; 2,581; 1,369 |
| `GET` of one cached key, 16 at a time | 371; 428; 159 | 628; 587; 260 |

Prefetching is a trade. Each request is parsed and hashed twice, which makes cached keys and new keys slower. We kept
it, because a server's 60 GB are not in the cache. Keeping the result of the first parse and the hash should win that
loss back, but we have not tried it.

## One request could get a master declared dead

A node has one serving thread, and is declared dead if that thread stalls. From the start, each turn of its event loop
was bounded, and so was each request, by a count of look-ups and bytes. We then timed the worst requests that came to
mind, which showed what the count had missed (be30f30):

| request | before, ms | after, ms |
|---|---|---|
| a transaction of `INCRBYFLOAT k 1e4900` | 2,462 | 11, refused |
| `CONFIG GET` with an 8 MB pattern | 1,714 | 7, refused |
| `WATCH` of 65,000 keys | 149 | 14, refused |
| the slowest of all that were tried | 2,462 | 74 |

Our wrong guess had been that a look-up costs as much as copying 512 bytes. That holds only in the cache.
[expensive-requests.md](expensive-requests.md) describes the systematic search that came later.

## What found the bugs

- [The chaos test](chaos.md) found a panic. When a connection was aborted after all its released replies had been sent,
  it kept an offset into a buffer that was then freed (d6128be). The fuzzers had varied bytes and arguments, but not the
  order of the network layer's calls. One now does, and without that fix it fails in a second.
- Comparing replies with Valkey's found two differences. One was the error for `EXEC` with arguments. The other was a
  `WATCH` that failed after a `SET` with a past expiry on a missing key, which took about a million commands to appear.
- Redis's `INCRBYFLOAT` depends on x86's 80-bit floats, in which 0.1 + 0.2 is 0.3. So we do that arithmetic in software.
- A reader noticed that the idle connections of a client whose machine had lost power were never freed. The port now
  sends TCP keepalive probes after five minutes (bb6cabf). No test waits for that.

## Three crates

The port had grown into one circle of 41 files, in which every command could reach a `Shared` with 29 public fields. It is now three crates, each of which depends only on those before it: `pubsub`, `commands` and `port`.

The circle came from two things. `Session` lay beside `Connection`, and `CLIENT LIST` read a whole connection where three sizes would do. With those parted, the rest was a move.
A command on keys now has no `Shared`, but only the tables for publishing, scripts and `ONCE`. Commands about the node still see it, since `INFO` and `CLIENT` are about all of it. The port uses 13 of its fields.

The line of departed clients, the blocked ones and the sweeper stayed with the commands, because `Request::on_slot` consults them between a command and its append. A trait for those calls would have had one implementation.
