# Long strings

**A long string is a collection of chunks, under the same tree as a list.** It is cut only when that pays: beyond 16 KiB if part of it is changed, and beyond the limit of an entry if it is written whole.

## The problem

A string was one entry, of at most 1 MiB. A bitmap of 40 million players needs 5 MB, and did not fit. One that did fit was appended whole by every `SETBIT`, which takes a disk of 100 MB/s 10 ms.

## The options

None of the rejected ones was built. Their figures are calculated.

| option | verdict |
|---|---|
| Raise the limit of an entry. | An entry must fit a segment, and a `SETBIT` would append 64 MiB. |
| Pages named by their offsets, with no tree. | It finds a chunk in one lookup, where the tree takes about six. But the sweeper, the check after a loss, snapshots, `COPY` and the order of [writing ahead](commits.md) would each need a second way to walk pages. |
| **A sixth type of collection.** | All of those work unchanged. Chosen. |
| Cut every string beyond 16 KiB. | A `GET` of 1 MiB would take 512 lookups and a second copy. So a string that is written whole stays one entry while it can. |

A chunk is stored without its trailing zeros, so an empty one is an item of two bytes. That began as a way to keep `SETBIT k 40000000 1` on a new key from writing 5 MB. It writes less than 10 kB.

## What it costs

- `a_command_on_part_of_the_longest_string_costs_only_that_part` holds `SETBIT`, `SETRANGE` and `EXPIRE` on 64 MiB to 2.5 kB of log each. [commits.md](commits.md#measurements) has the times of whole `SET`s and `GET`s.
- A string of up to 1 MiB that has only ever been written whole is still one entry. `EXPIRE` appends all of it, and `GETBIT` verifies all of its checksum.
- The first change to part of such a string writes all of it once more, as chunks.
- Setting a bit in a stretch of zeros adds data, so it can get `-OOM`. It could not when the zeros were stored.

## A mistake

The first version left `MGET` answering nil for a string in chunks, since that command alone looked at the entry's kind by itself. The test that runs every string command against both forms found it in 193 steps.
