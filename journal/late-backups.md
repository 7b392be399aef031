# A backup that is late

**Summary.** A write needs all three backups of its master's head, so one backup that paused or limped held up every master that
used it, for 120 to 400 ms. We built two remedies. In one, the master leaves the head as soon as a backup is 5 ms later than the
other two. In the other, a head has four backups and any three will do. Both bring the wait down to the machine's own noise. We kept
the first: the second costs 29% more processor time, triples the writes' p99 on busy disks, and needs a new proof of the log's end.

**Problem.** Only lease renewals were timed, from the next beat and for 100 ms. A disk that finished each write within 200 ms was
never left.

## The options
Two workloads, on one machine with 32 cores and one disk, one run each.
- *Limping*: 20 nodes and 20,000 requests a second. One backup's disk drops to 50 kB/s, one pauses for 250 ms, and one is killed.
- *Busy*: 40 nodes and 50 MB/s of large values, which keep the disk near its limit. Two disks drop to 3 MB/s, and a master is killed.

| | before (0630e08) | hedged change (eada5cb) | three of four (f79bf01) |
|---|---|---|---|
| limping: longest wait of others with the slow disk, ms | 323 | 29 | 15 |
| with the pause | 119 | 20 | 8 |
| with the kill | 26 | 34 | 33 |
| outside the faults | 22 | 27 | 32 |
| writes' p50 / p99 / p99.9, ms | p99 5.4 | 1.7 / 4.7 / 10.1 | 1.8 / 5.5 / 24.6 |
| processor seconds for a million requests | | 349 | 450 |
| busy: writes' p50 / p99, ms | 33 / 428 | 5.4 / 87 | 14.5 / 264 |
| longest wait outside the faults, ms | 2,101 | 427 | 1,636 |

The first column's busy run shared its host with other work. Three of four hides a straggler better, and needs no coordinator to do
so. But a fourth copy of every write is load, and load is what makes backups late.

**What three of four would have cost in safety.** Two unbroken replicas are needed to prove the end, not one. After a power cut, a
backup that merely lagged looks like one with an old disk, so three of the four must hold the head open. That makes a log
unavailable in a case where it is not today. The experiment has those rules, but was never put through the exhaustive model.

## The hedge
A backup gets twice the worst lag that *other* backups have lately shown, at least 5 ms, and at least as long as a change of head
takes ([`patience.rs`](../crates/master/src/replication/patience.rs)). A head that was left counts as such a lag, so the next wait
is twice as long. Lags fade with a half-life of 4 s. The two prompt backups are kept, and the late one's machine is avoided for 6 s.
With no write waiting, or no better machine, the master stays.

**Wrong guesses.**
- We hedged even when no write was waiting. Healthy clusters then left heads as they started, on connections that were still being made.
- A fruitless change first doubled only the least wait. In the simulator a master on slow disks then left three heads in a row, and
  threw away the same write each time, just before it was confirmed.

## A hiccup while the store is down
A new head counts once the old one is closed, or the coordinator has recorded that. A master that left two heads in a row used to need the
coordinator, and so stopped until the store returned. Now closes are repeated, and closing every head since the last that counted is
enough. A master that hears no coordinator does not leave a slow backup at all. One that has left four heads in a row leaves
no fifth until it has heard a coordinator again, since it may itself be cut off.

The simulator found the last hole: a close that overtook the repeat of a lost open was refused for good (8e1d135).

## A large record
Renewals queued behind a record of 7 MiB on a 1 Gbit/s link, so every backup looked silent, and the next three got the same record.
Records now go in parts of 128 KiB, at most 1 MiB ahead of the slowest backup. Each part renews the lease and shows progress.
