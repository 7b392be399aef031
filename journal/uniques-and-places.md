# HyperLogLog and the geo commands

**Both keep Redis's formats, a string and a sorted set, so neither needs a new kind of entry or a feature level.** Values that `restore` loaded earlier work as they are.

## HyperLogLog

A dense one has 12,304 bytes, and a change to a string of that size appends all of it.

| option | verdict |
|---|---|
| One entry. | Not built. Each raised register would cost 12 kB on three disks. |
| A type of its own. | Not built. `GET`, `SET` and `STRLEN` must work on it. |
| **A string in chunks of 640 bytes.** | Chosen. [Long strings](long-strings.md) already record the size of their chunks. A raised register appends one chunk, and an element that raises none reads two. |

`PFCOUNT` in Redis writes its result into the string. Here that would make a read wait for three disks, and fail when writes are refused. So it counts anew each time, unless the string came with a count. The stored bytes differ from Redis's only in that cache.

## Places

Redis searches the cell of the centre and its eight neighbours. We cover the shape's bounding box with at most three squares in each direction, join those that are neighbours in the order of scores, and compare each member with the box before any trigonometry. A test compares that with a search of the whole map, also at the poles and across the date line.

So a search without `ASC` or `DESC` gives its members by score, and Redis gives them by cell. Neither order is promised, but three of Valkey's tests expect its own.

Coordinates are printed by integer arithmetic, since the standard library [sometimes takes microseconds](expensive-requests.md) for one number.
