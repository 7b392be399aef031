# Requests that hold the serving thread

**Summary.** A node has one serving thread, which must also renew its lease every 250 ms. So a slow request gets its
master declared dead, and a client that retries it kills each successor. Every request already had a budget of work, and
was refused when it ran out. But three kinds of work were not charged to that budget, and took up to seconds. They are
fixed, and a fuzzer now searches for more by CPU time. It takes its commands from the command table, so it covers new
ones without being told. Its limit is 50 ms for one turn of the event loop.

## What we found

Times are for one turn in a release build, on a busy machine. "Refused" means that the request now runs out of its
budget, and gets an error.

| request | cause | before | after |
|---|---|---|---|
| `INCR` of a 1 MB value, 10,000 times in a transaction | The whole value was checked as UTF-8 before its length was looked at. | seconds | 10 ms, refused |
| `INCRBYFLOAT` of a 5,000-digit number that is close to a tie in rounding, 24 times | The parser doubles its precision until it can round, at a cost that grows with the square. | 260 ms | under 10 ms |
| 256 TLS connections with 4,000 one-byte records each, without a password | A turn counted plaintext, and the cost is for each record. | the stalled master replaced 4 backups | none |
| `MGET`, or a transaction of `GET`s, with a reply of 32 MiB (found by the fuzzer) | Fresh memory has to be faulted in, at about 1 ns a byte, and replies were not charged to their request. | 51 ms | 20 ms, refused |
| `APPEND` to a 1 MiB value, many times in a transaction (found by the fuzzer) | The same, for the request's copies. | 58 ms | under 20 ms, refused |
| `BITCOUNT` of 1 MiB, 16 times in a transaction (found by the fuzzer) | It masked every byte, at ten times the cost that was charged. It now counts words. | 62 ms | 10 ms |
| `SREM` of 130,000 members (found by the fuzzer) | Sorting and searching the names was charged too little. | 54 ms | under 25 ms |

## Decisions

- **Long numbers are shortened rather than charged more.** A charge by the square of the digits would still let one
  number cost 12 ms, and would refuse to read the 4,900-digit numbers that `INCRBYFLOAT` itself prints. So we parse only
  200 significant digits, and one more that says whether any of the rest was above zero. That rounds exactly between
  1e-58 and 1e200. Beyond that range, a number that agrees with a tie in 200 digits can be off by one unit in the last
  place.
- **TLS records are counted**, by following their headers, and each counts as 4 KiB of a turn's budget. We could have
  hung up on small records, but a client may lawfully send them. We could have charged all ciphertext beyond the
  plaintext, but that would have punished the first half of every large record. Reads that fail are now charged too. On
  the peer port they were not, so failed handshakes were free.
- **A reply may have 16 MiB** and no longer 32, and it counts as work.

## The limit on processor time

A later review found seven more kinds of work that were charged too little. So there is now a limit that does not
depend on the prices. The driver gives the client port a clock of its thread's processor time, and the simulator gives
it none, so a seed still repeats exactly.

- **A request** is refused at its first charge after 150 ms. The clock is looked at before each command of a script or
  a transaction, and at least at every 16th charge, whatever their prices. The view is dropped, so there is no effect.
- **A turn** ends with the request that takes it beyond 10 ms. That covers many requests that are each priced too low.
- **It is processor time**, so that waiting for a core, or a stopped process, refuses nothing. A hypervisor's pause can
  pass for processor time, so one jump of the clock counts as 75 ms at most.
- **Asking the kernel is a system call**, which would cost about as much as a `GET`. So the driver asks only when the
  coarse clock has ticked, every few milliseconds. A `GET` costs one reading of the coarse clock, and a turn one more. That is [too little to measure](cost-of-the-fixes.md) from outside.

The limit cannot interrupt a loop that charges nothing at all. Such a loop within one command would still hold its
node. Only a second thread could stop it, and it could not do so safely.

## The fuzzer

The fuzzer, [`expensive`](../crates/port/tests/port/expensive/mod.rs), parses each command's usage line, and fills
it with arguments that are slow to parse, compare or match. It runs the result on every type of value, in several
shapes, and it finds those types by trying each command on an empty key. It keeps the slowest request, and the slowest
for its size. It then varies those, and repeats them in a transaction and in a pipeline.

Its first version drew everything at random, and missed the slow float in 40 tries for each command. It now begins with
every slow value in every position, and on the old code it finds both known requests within 12 s. The test suite runs
only that beginning.

It still missed all that the later review found, for four reasons.

- **It tried only a command's plainest form**, with one slow argument, on a key that did not exist. So it never sent
  `WEIGHTS`, `WITHSCORES`, `NX` or `CONFIG GET`, nor many slow arguments at once. It now tries each option, with each
  sharp argument in each place, and on collections of slow numbers.
- **It lacked the slow values.** Its ties lay near 1, where rounding is quick. It had no score that is slow to print,
  no colliding members, and no overlong key.
- **It followed the slowest request**, which is mostly one that is rightly charged much. It now also follows the one
  with the most time for each unit of work that it was charged, and enlarges that.
- **It knew one state:** one connection, a few megabytes, all saved, and a map that never changed. A slip even kept the
  long values out of its lists, sets and streams. It now sends pipelines on 32 connections at once, and
  [`states`](../crates/port/tests/port/expensive/states.rs) runs every command on values of 200 MB and on keys with
  unsaved versions. That also lets 32 connections leave watches, subscriptions or blocked keys behind, and then changes
  the map, ends the lease, moves all slots, or hangs up.

On 3f21284, the test suite's run now finds slow parsing in nine commands and in scripts, slow printing, colliding members,
`DUMP`, unsaved versions, hanging up, and sharded channels. It found `CONFIG GET` in one run of two, since that is near
the test's limit. It follows one form of each command, so the long key of `ZADD` shows only once its slow scores are
fixed. It finds no slow value that it has not been given, which is why the limit on time exists. It runs without that
limit, so that it tests the prices.

The fuzzer measures the client port alone. It does not see sockets or TLS. Nor does it see the replication of what a
request wrote, which is bounded by one segment.
