# Measuring the freeze without measuring the probes

**Summary.** `scatterback-bench recovery` must say when *every* key of a crashed master answers again. A master of 1 GB
has 2.4 million keys, and reading them all takes several times as long as recovering them. So the benchmark stops its
clock on a few thousand probes of the keys that must be the last to return, and checks all other keys afterwards. It
also times the same probes on the healed cluster, which showed that our first probes added up to 206 ms of their own.

## The probes for the first version

In [the first version](freeze-first-version.md), a key's age decided when it returned. The benchmark timed two things:

- For *every key*, it read the first key that was loaded into each slot, a key that never existed in each slot, and
  1,000 keys from along the log. No correct server could then deny a key's existence before it had replayed the whole
  slot.
- For *recently written keys*, it took the one in each slot whose last write was oldest, read it, and then wrote it with
  [`ONCE`](exactly-once.md). Then it read all recent keys once, oldest first, and any refusal moved the time later. The
  report also gave the time at which that reading ended, which is an upper bound that needs no such argument. On a busy
  machine that bound was loose, by 0.2 to 2.6 s.

Timing the probes on the healed cluster showed two mistakes. In all of these runs the cleaner was running, the data was
on tmpfs, and the machine had a load of 90 to 150.

First, we had sent the probes in small groups, and that took time of its own:

| how the probes of recent keys were sent | what they took on a healed cluster, ms |
|---|---|
| 256 at a time, to keep retries few | 51, 120, 82, 206 |
| all at once, as soon as the newest key has answered, on open connections (2741426) | 29, 23, 88, 62, 20, 56 |

Second, one thread sent both kinds of probe, so the probes of old keys queued behind the reading of 40,000 recent keys.
Every key of a master of 100 MB then seemed to be back 167 ms after its replay had ended. With a thread for each kind
(7d61415), that gap was 15, 15 and 40 ms.

The benchmark loads its data with the disks' rate limit lifted, since a master's three backups would otherwise take 10 s
for each gigabyte.

## The probes since recovery is on demand

Now [any key answers](on-demand.md) once its new owner has loaded the key directories. So recent keys are no longer a
class of their own, and an absent key no longer shows that a slot has been replayed. The benchmark times three things:

- *Any key answers.* In 32 slots, the first key that was loaded is read and then written, and a key that never existed
  is read.
- *Thousands have answered.* The same is done in every other slot, and 1,000 keys from along the log are read. These
  probes follow the first ones on the same connections, so that they do not slow them.
- *All is in memory.* `recovery` takes this from the coordinator's report, and `compare freeze` from `slots_restoring`
  in `INFO`.

## Measuring latency

`bench traffic` counts a request's latency from when it was due to be sent. Its senders busy-poll, because a timer wakes
a millisecond late. Against Redis 7.0 at 20,000 requests a second, requests began 1.3 µs late at the median and 73 µs
late at p99, and reads took 77 µs. A polling sender has an advantage over the blocking client that measures a bare round
trip, so the report gives that round trip both ways.
