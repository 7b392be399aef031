# The dates of fields

**A collection's entry lists the fields of its recent writes, and a list that grows too long goes on in hidden tombstones.** So the dates are saved with the write, and go wherever its key goes. The rule is [`fields-have-dates`](../docs/rules.md#fields-have-dates).
This finishes [abandoned-writes.md](abandoned-writes.md).

## The problem

Only a master's ring of its last 131,072 writes knew the fields. After a move, a failover or a flood, a held write of a field gave way to any later write of its key. [A benchmark of trades](convoys.md#what-is-left) lost about 1 in 100 unread `ZADD`s that way.

A scene on six real nodes shows it every time. A proxy is stopped, and 110 clients each leave a trade there that adds a member to one sorted set. Ten of those members and 5,000 others are then written at a second proxy. The set's master is stopped or killed, and the first proxy goes on. Each cell is three rounds.

| | before | after |
|---|---|---|
| uncontested trades left out after a move | 300 of 300 | 0 |
| the same after a crash | 300 of 300 | 0 |
| confirmed members undone, in each | 0 of 30 | 0 |

## The options

All but the last two are reasoned, and not built.

| option | against |
|---|---|
| A move carries the ring. | It costs nothing otherwise, but does nothing for a failover or a flood. |
| Each entry names its own write's fields, and an heir rebuilds the ring from the old versions. | The cleaner drops those within a second of a flood, a key on demand would need all its versions, and moves need the first option besides. |
| The ring goes into the log in batches. | A hot key always has a write behind the last batch. And replays go by slot, so scattered writes make batches of one. |
| A hidden tombstone for each field | That is an entry, an insertion and a sweep for every field written. |
| A date in each item of the collection | It stays for ever, and a removed field has no place for one. |
| A filter of recent fields in the entry | It fills up on just the keys that are contested. |
| A list that is read, rid of repeats and written anew (3b31281c) | A small `HSET` took 11.5% more instructions and 47% more bytes. |
| **A list that is only put in front of** (018bd0b3) | Chosen. Each date is relative to the one before, so the old list is copied unread, and a patch holds only the new part. |

Whatever is unknown counts against every field, and no list means that all is unknown. So a path that knows nothing of lists is safe, and they are simply dropped at full memory, or from a record that would be too large.

- **The fields' hashes are now stored,** so they are CRC-32C and no longer depend on the build. They have 30 bits. A held write among 10,000 others of its key meets a false rival once in 100,000.
- **A list stays in its entry when it is old,** since nothing rewrites a cold key. So it may have only 24 bytes or a twelfth of the value, and 64 in a large collection's header. With 64 for all, a hash of ten short fields would have grown by a quarter.
- **A hot key has a sheet for every six writes, and many held writes.** Sheets never change, so a master keeps what it has read of them for 10 s, and reads at most 2,048 in a turn. During a replay it fetches them one by one, which only a write from well before the failover has to wait for.

## Floods and absent keys

Tombstones could take a 32nd of the data and half a segment. On a small node that was some 100,000, which a busy second uses up, and the watermark then counted against every absent key.
The last 10 s may now take an eighth of the free memory instead, and begin to go at half of that. At about 60 bytes each, 100,000 deletions a second need 1 GB free. A shelf that holds more than the old limit is swept only every 2.5 s, or each deletion would pay for dozens of look-ups.
The whole minute would have let a small node's recovery read an eighth of its memory in tombstones. Sheets have a shelf of their own, so writes of fields do not shorten the memory of deletions.

**No bounded state is exact for ever.** Either the held write's key was deleted since, or another one was. To tell those apart takes some bits for each deletion, however they are stored. A compact filter would multiply the time by ten at most, and would have to go with digests and moves.

## What the tests found

- **A trade's writes at its home counted from their arrival.** The home had marked the stamp as never late, which also moved its date. So a held trade made a later held write late. The simulator's new script found that in its first seed.
- **A job's staged keys lost the lag of their door,** since staging set it anew. After a failover, an older write could then have undone one. We found that by reading.
- **A patch could no longer be salvaged** on an older base after an accepted loss, since its checksum covered the lost part of the list. It is now xored with the checksum of that part, which cancels it.
- **Dropping a list at full memory made room for data.** It is now replaced by padding.
- **A write that changes nothing replaced its key's trace unread during a replay.** That did no harm to one date, and would lose a list. It now fetches the trace.

[The model](../testing/model/src/late.rs) has the list, the sheets and their sweeping, with four planted flaws. Its excuse for fields after a failover is gone, and so is that of the port's table of pairs. Only a swept sheet is excused.

## Two seeds

**Seed 5452 of e6c1d834 dropped a write for its own client's last one.** Both were held through a failover. Between them the proxy's clock went back by 24 ms, which took the client's sign of life back and left the dates. The heir judged the second by the key's entry, and a date there names its door and not its writer. A full socket's writes have such stamps with no fault of a clock.
An heir now remembers a key's dates as a held write first found them, and its ring, which knows the writers, judges all that follows. That replaces the table of dates that it kept for fields. If the first write has run at the old master, the second is still left out, and so is a second write of one field.

**Seed 1385 was a door that lay 46 ms behind its master.** We ran 5,800 fresh storms through proxies at 19b314ec, a quarter of them wide, and two dropped a write for no later one. In the first, a proxy's clock went back by 29 ms between two writes of one client, as in 5452. We did not run it again with the fix, since any change draws the seeds anew.
In the second, crystals that gain a 64th had put the master 22 ms ahead of both proxies. Another door's write from 21 ms before counted from its arrival, and so passed for the later. That is pair C. The door could work out the master's lead from the refusal, but would take a hidden pause of its own for one, and then undo a confirmed write.
The simulator's check allows for the difference between the proxies, and not for that between a proxy and a master, so such a seed fails.
A third ran an abandoned write after a later one that was unread too, and was sent at the instant of the close. By our reading that is the same gap: the nodes differed by 17 ms, and both proxies were ahead of the master. No slot had changed hands.

## What it costs

These are [instructions at a master](../testing/paths/src/cases.rs) and bytes for one replica, with cleaning, for each request. The runs were eight times as long as usual, since one merge more or less moves the usual figures by a third. "Before" is 2e6308a2.

| | instructions | | bytes | |
|---|---|---|---|---|
| `SET` with a lifetime | 12,623 | 12,569 | 399 | 399 |
| `SET` in `ONCE` | 20,130 | 20,052 | 530 | 530 |
| `HSET` in 30 fields | 23,926 | 25,485 (+6.5%) | 303 | 466 |
| `HSET` in 50,000 | 27,402 | 29,644 (+8.2%) | 283 | 448 |
| `ZADD` in 50 members | 28,620 | 30,608 (+6.9%) | 217 | 315 |
| `SADD` and `SREM` | 70,915 | 74,620 (+5.2%) | 567 | 762 |
| `XADD MAXLEN` | 36,889 | 38,688 (+4.9%) | 922 | 1,050 |
| a transaction of two `HINCRBY`s | 70,661 | 73,563 (+4.1%) | 639 | 817 |

**The aim was under 5% for a small `HSET`, and we missed it.** In a profile of a shorter run, about half of the rise was the cleaner's. These runs are floods on a few megabytes, where the sheets soon take about as much as the data, and merges copy them. A node with more data should pay less, but we did not measure one.

**Memory.** A small collection keeps 8 to 27 bytes more for good, or up to a twelfth of its value, and a large one up to 67. A hash of two fields went from 50 bytes to 62. Strings and lists keep none. A cleaner that dropped old lists would win that back, but it copies entries with their checksums.
