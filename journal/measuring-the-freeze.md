# Measuring the freeze without measuring the probes

**Problem.** `bench recovery` must say when *every* key is back. A 1 GB master has 2.4 million keys, and
reading them takes several times as long as recovering them.

**Choice.** Stop the clock on the keys that must be last, and check all the others afterwards.
- *Every key:* in each slot the first key loaded and a key that never existed, and 1,000 from along the log.
  No correct server can deny a key before it has replayed the whole slot.
- *Recently written:* in each slot the one whose last write is oldest, read and then written with `ONCE`.
  Then all of them are read once, oldest first, and a refusal moves the time. The report also gives when that
  reading ended, a bound that needs no such argument. On a busy machine it is loose: 0.2 to 2.6 s later.

The report says what the same probes take on the healed cluster. That figure showed two mistakes. All runs
had the cleaner running, data on tmpfs, and the machine at a load of 90 to 150.

| probes | cost of the recent ones, ms |
|---|---|
| 256 at a time, to keep retries few | 51, 120, 82, 206 |
| one wave, once the newest key has answered, on open connections (2741426) | 29, 23, 88, 62, 20, 56 |

With one thread for both kinds, the cold probes queued behind the reading of 40,000 recent keys: every key of
a 100 MB master seemed back 167 ms after the replay ended. With a thread each (7d61415) it was 15, 15 and 40 ms.

The load itself runs with the disk limit lifted: a head's three disks would take 10 s a gigabyte.

## Since recovery is on demand
The probes above assumed that a key's age decides when it returns. Now any key answers once the directories are loaded, so
"recently written" is gone, and an absent key no longer shows that a slot has been replayed. The benchmark times three things:
- *Any key answers:* in 32 slots, the first key loaded is read and then written, and a key that never existed is read.
- *Thousands have answered:* the same in every other slot, and 1,000 keys from along the log. This follows the sample, on the same
  connections, so that it does not slow the sample.
- *All in memory:* `recovery` takes it from the coordinator's report, and `compare freeze` from `slots_restoring` in `INFO`.

## Latency
`bench traffic` counts from when a request was due, and its senders spin: a timer wakes a millisecond late.
Against Redis 7.0 at 20,000 requests a second, requests began 1.3 µs late at the median and 73 µs at p99, and
reads took 77 µs. A spinning sender has an advantage over the blocking client of the bare round trip, so the
report gives that trip both ways.
