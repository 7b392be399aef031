# The client port

## The rules are in one place

Some eighty commands must each avoid showing unsaved data, append one record or nothing, and leave keys alone
that are not final. So no command knows any of that. Each runs against a view that notes what it read and
collects what it wrote, and a held request is simply run again. Transactions and `ONCE` then cost almost
nothing: they are several commands on one view.

## Prefetching a pipeline

`cargo bench -p scatterback-commands`: a million keys, 100-byte values, uniform, no network. A `GET` of a cached key
took an eighth of the time of a random one, so the time was in cache misses: slot, table, cell, entry. Since
d8f9e45 the port reads 16 requests ahead, and the log takes each step for all of them at once.

Nanoseconds a request. The machine was very busy in all three runs. "After" includes a754868, which sped up the
slot's CRC and the parser by a tenth of a cached `GET`, only in the third.

| | before (d79f089) | after |
|---|---|---|
| `GET`, 16 at a time | 2,862; 1,774; 1,315 | 972; 1,184; 540 |
| `SET`, 16 at a time | 4,203; 2,650; 1,423 | 1,570; 2,114; 883 |
| `SET` of a new key, 16 at a time | 1,703; 1,787; 738 | 1,799; 1,728; 928 |
| `GET` alone | 2,916; 2,480; 1,369 | 2,058; 2,581; 1,369 |
| `GET` of one cached key, 16 at a time | 371; 428; 159 | 628; 587; 260 |

It is a trade: a request is parsed and hashed twice, which makes cached keys and new keys slower. It stays, because
a server's 60 GB are not in the cache. Keeping the first parse and the hash should win that back; it has not been tried.

## One request could get a master declared dead

Turns were bounded from the start, and so was each request, by a count of lookups and bytes. Timing the worst
requests that came to mind showed what the count had missed (be30f30):

| request | before, ms | after, ms |
|---|---|---|
| a transaction of `INCRBYFLOAT k 1e4900` | 2,462 | 11, refused |
| `CONFIG GET` with an 8 MB pattern | 1,714 | 7, refused |
| `WATCH` of 65,000 keys | 149 | 14, refused |
| the slowest of all that were tried | 2,462 | 74 |

The wrong guess was that a lookup costs as much as copying 512 bytes. That holds only in the cache.

## What found the bugs

- The chaos run found a panic: a connection aborted with all its released replies sent kept an offset into a
  buffer that was then freed (d6128be). The fuzzers had varied bytes and arguments, but not the order of the
  driver's calls. One now does, and it fails in a second without that fix.
- Comparing with Valkey found two differences: the error for `EXEC` with arguments, and a `WATCH` that failed
  after a `SET` with a past expiry on a missing key. The second took about a million commands to appear.
- Redis's `INCRBYFLOAT` depends on x86's 80-bit floats (0.1 + 0.2 is 0.3), so it is done in software.
