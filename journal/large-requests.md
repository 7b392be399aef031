# Large requests that games send

**Summary.** Two ordinary requests were refused: an `MGET` of 140,000 tickets, and a script that halves the scores of 300,000 players. A request may now have 2,097,152 arguments, a write within `ONCE` may have
any reply, and a long script or transaction needs memory for what it changes and still uses, and no longer for each command. All times are of the optimised development build, with six nodes and a proxy on four cores of an overloaded machine.

## The script

The board took 14 MB, and the script ran out of 512 MiB. Each `ZADD` writes new versions of about three leaves, a tally and the header into the request's arena, which frees nothing before the request ends.

| option | why not, or why |
|---|---|
| A larger `job-memory` | The need grows with the number of commands, at about 2 kB each. Not built. |
| A free list for replaced pages | It needs `unsafe`, and misses the headers, the arguments, and small collections, which are rewritten whole. Not built. |
| A view for each command, over owned buffers | Every field of a view's effects would need a rule for merging. Not built. |
| Moving the view to a fresh arena once half is garbage | The compiler shows that nothing points into the old one, also when a field is added. **Chosen.** |

What a job has only read is not moved, but read again, since its keys are reserved. Below 8 MiB, a command pays one comparison.

Our first attempt did not compile. The list of inherited ties borrowed from the log, so a view that had been lent to one command could not get its longer lifetime back. Ties are now copied to the arena when they are read.
That costs an `MGET` of keys that an `MSET` has tied about 2% of its instructions, and untied keys nothing.

Our first rule for when to move was quadratic. The moved list of writes had no room to spare, so the next write doubled it and left the old one behind. With over about 16 MB of such lists, that alone was enough garbage for the next move,
and the view moved at every command: a transaction of 200,000 `SET`s did not end in minutes. Lists now keep their room, and the next move waits for new garbage in proportion to what the last one really took.

| over 300,000 players | before | now |
|---|---|---|
| halve each score, with 512 MiB | refused | 5.9 s |
| `HINCRBY` and `ZINCRBY` for each, on keys of two slots | not tried | 30 s |
| encode and decode 400 bytes of JSON for each | refused with 1 GiB, also once views moved | 4.0 s with 512 MiB |
| `APPEND` to an undeclared key of another slot for each | not tried | refused after 60 s of processor time |

The third row was Lua's own heap, which had no collector. It now has one that runs after each 32 MiB, so a short script never meets it. Values are indexes into the heap, and library functions hold them in Rust's
variables, so it runs only while none but `pcall` is under way. Tables keep their ids, which are their hashes as keys, and only strings move. A loop within a coroutine or a callback still keeps its garbage. So did closures, [at first](hunt-users-and-events.md#closures-kept-their-garbage).
The last row is one round trip for each key, and stays open.

## Arguments

The limit was 131,072, since the serving thread goes through all words each time that it looks at a request. It looked once for each 512 KiB that it copied for a job, which is quadratic. It now copies 32 bytes for each word in a turn.
The parser allows 16 arguments and 4 KiB beyond the limits, so a request that just fits still does within `ONCE`.

| through the proxy | 300,000 | 500,000 | 1,000,000 |
|---|---|---|---|
| `MGET` across slots | 0.9 s | | 1.4 s, of keys that were nearly all absent |
| `ZADD` to one key | 1.0 s | | 4.5 s |
| `MSET` across slots | 5.1 s | 11 s | no answer in 200 s |

Beside a request with a million, another client of the same proxy waited up to 0.36 s.

We had guessed that the last would only be slow. In a second run, the proxy sent it to another home after about 20 s, and that was still at work a minute later. We did not find out why, so a trade may name 500,000 keys, and more are refused before any is locked. [The cause](hunt-users-and-events.md#a-large-request-across-slots-never-ended) was found later.

## Replies within `ONCE`

A long reply is saved in parts, of which there could be 64, so that a duplicate is answered within 10 ms. But the proxy wraps every write, so `GETDEL` of a long string was refused there.
A receipt has a byte for the number of parts, and nothing fixes their size, so 255 larger ones hold any reply in the same format. Nodes before feature level 12 would refuse the duplicate of such a request, hence the gate.
A duplicate is still answered in one turn, now with one copy and not two. We estimate 0.1 s for the largest. Spreading that over turns would need a new state in trades and convoys, for what only a failover can cause.
