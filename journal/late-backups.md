# Replacing a backup that is late

**Summary.** A master answers a write only when three backups (other nodes, which store its log on their disks) have it.
So one backup that paused or had a slow disk held up every master that used it, for 120 to 400 ms. We built two
remedies. In the first, the master replaces a backup as soon as it is 5 ms later than the other two. In the second, the
master writes to four backups and waits for any three. Both bring the wait down to the machine's own noise, about 30 ms.
We kept the first, because the second costs 29% more processor time, triples the writes' p99 on busy disks, and needs a
new proof of where a dead master's log ends.

## The problem

The segment that a master is appending to is its *head*, and a head's three backups never change (rule: fixed-backups).
To replace a backup, the master ends the head and opens a new one. It used to do that only when a renewal of its lease
went unanswered for 100 ms, counted from the next periodic renewal. Appends were not timed, so a master never left a
disk that finished each write within 200 ms.

## The options

We call the first remedy a *hedged change of head*, and the second *three of four*. Two workloads ran on one machine
with 32 cores and one disk, once each.

- *Limping* has 20 nodes and 20,000 requests a second. One backup's disk drops to 50 kB/s, one backup pauses for 250 ms,
  and one is killed.
- *Busy* has 40 nodes and 50 MB/s of large values, which keep the disk near its limit. Two disks drop to 3 MB/s, and a
  master is killed.

| | before (0630e08) | hedged change (eada5cb) | three of four (f79bf01) |
|---|---|---|---|
| limping: longest wait of other masters' keys with the slow disk, ms | 323 | 29 | 15 |
| limping: the same with the pause | 119 | 20 | 8 |
| limping: the same with the kill | 26 | 34 | 33 |
| limping: the same outside the faults | 22 | 27 | 32 |
| limping: writes' p50 / p99 / p99.9, ms | p99 5.4 | 1.7 / 4.7 / 10.1 | 1.8 / 5.5 / 24.6 |
| limping: processor seconds for a million requests | | 349 | 450 |
| busy: writes' p50 / p99, ms | 33 / 428 | 5.4 / 87 | 14.5 / 264 |
| busy: longest wait outside the faults, ms | 2,101 | 427 | 1,636 |

The first column's busy run shared its host with other work. Three of four hides a slow backup better, and needs no
coordinator to do so. But a fourth copy of every write adds load, and load is what makes backups late.

**Three of four would also have cost availability.** After a master's death, the log's end would have to be proven by
two backups that had run without a restart, where one is enough today. After a power cut, a backup that merely lagged
looks like one whose disk was rolled back, so three of the four would have to hold the head open. That makes a log
unavailable in a case where it is available today. The experiment implements those rules, but we never put it through
[the exhaustive model](fencing-model.md).

## How long the master waits

A backup is given twice the worst lag that *other* backups have lately shown. It gets at least 5 ms, and at least as
long as a change of head takes ([`hedging.rs`](../crates/master/src/replication/hedging.rs)). An abandoned head counts
as such a lag, so the next wait is twice as long. Remembered lags fade with a half-life of 4 s. The master keeps the two
prompt backups for its next head, and avoids the late one's machine for 6 s. If no write is waiting, or no better
machine exists, the master keeps its head.

## Wrong guesses

- We first changed heads even when no write was waiting. Healthy clusters then abandoned heads as they started, because
  their connections were still being made.
- A change of head that did not help at first doubled only the minimum wait. In the simulator, a master on slow disks
  then abandoned three heads in a row, and each time threw away the same write just before it was confirmed.

## A hiccup while the coordinators' store is down

Writes to a new head count as saved only once the old head has been closed on all its backups, or the coordinator has
recorded that it is obsolete (rule: close-before-count). A master that abandoned two heads in a row used to need the
coordinator for that, so it stopped until the store returned. Now the master repeats its closes, and it is enough to
close every head since the last one that counted. A master that hears no coordinator does not leave a slow backup at
all. A master that has abandoned four heads in a row abandons no fifth until it has heard a coordinator again, since it
may itself be the one that is cut off.

The simulator found the last hole here. When the message that opens a head was lost, the close could overtake its
repeat, and the backup then refused that close for good (fixed in 8e1d135).

## A large record

On a link of 1 Gbit/s, lease renewals queued behind a record of 7 MiB. Every backup therefore looked silent, and the
master sent the same record to the next three. Records now travel in parts of 128 KiB, at most 1 MiB ahead of the
slowest backup. The answer to each part renews the lease and shows progress.
