# A door's clock may lag, but never leads

**A door keeps the latest time that its nodes' answers prove, and the master makes up for the lag by each write's arrival, in the entries too.** The order at one door rests on no clock.
This finishes [abandoned-writes.md](abandoned-writes.md), whose last [audit](audit.md#the-runs-for-release-060) still found undone values.

## What was wrong

All runs had five nodes and two proxies on four busy cores, in development builds. "Before" is 78e06c4e.

| scene | before | after | cause |
|---|---|---|---|
| A proxy hides a pause, in which a script without keys is abandoned and its key is set at the same proxy. | 23 of 160 undone | 0 | The kernel's dates fitted no reading of the wall clock, and got the earliest possible time. That is safe for the older write and wrong for the newer. On a new connection it was zero. |
| The proxy and the nodes are stopped for up to 120 ms at a time, and run for 1 ms in between. | 18 of 858, and 5 of 866 | 0 of 699 | A rough offset gave way to a better one between the two stamps, which moved the older write 300 ms forward. |
| With no fault, a client closes at once at a proxy and sets the key at its master. | 4 of 3,000 | 0 of 3,000 | Probably a door that led its master. We did not trace one. |
| The same, with the master's wall clock moved by the audit's shim | 3 of 3,000 | 0 of 3,000 | So the shim did not matter, although we had suspected it. |
| The same, with a watched transaction | 2 of 300 | 0 of 300 | It had 20 ms of grace, since it could not be repeated. |
| A pipeline ends its input, on a key that others overwrite at another proxy or at the node. | `-LATE` in 14 to 35 of 40 | 0 of 40 | Its first write looked abandoned. |

The audit's two unexplained values were a plain `SET` and a plain transaction, both closed at once. The third row has the first of those with no fault at all, and the second row has the faults of the other. We cannot show that they were the same.

**A wrong guess.** We blamed the 20 ms for which writes wait behind unknown keys. That wait was right to end, and the dates that should then protect the newer write were wrong. One run with every stamp printed showed it.

## The clock

A write that seems too *new* undoes others, and no master can tell that from a slow link. One that seems too *old* is unprotected, but its arrival corrects that. So the two errors are not alike, and the middle of a round trip is the wrong estimate.

| option | result |
|---|---|
| The middle, less its error for signs of life, and revised if it was rough | That was the first design. It had three kinds of time, and took the newest error from an older offset. |
| Each master's own clock, as in 0.5.0 | Reasoned: a door must keep reading every master, or pay a round trip for its first write to one. Entries need the cluster's clock anyway. |
| The lower bound, less a 1,000th of the time since | Built (8370cff1). One slow round set a door back by 250 µs, and ten doors on quick links spread over 296 µs, where a write takes 300. |
| **The lower bound, less a 4,000th** | Chosen. They spread over 132 µs, as the middles did. A crystal that is worse than that can lead, until an answer contradicts it. |

Four more faults of the same kind came out of this.

- A clock that was set back stood still, so two writes could share a date. It now runs at half its speed.
- When the cluster's clock went back after a power cut, a held write became younger (seed 1286 of ce275dbe). Its signs of life now go back too. Taking its dates back as well (3a8ef158) exposed them to a door that had missed the step (seed 410).
- A deadline that lay just after a correction moved with it, so a hidden pause lengthened the grace (seed 545). It now counts from its start. The 20 ms for which a taken reply counts had the same fault (seed 2952).
- After a hidden pause, the correction added to the age of a write that was still waiting, which then counted from before the pause. Its age now leaves leaps out.

**The door also dates by its order.** A write that passes a closed client is dated after that client's last sign of life. If a master's `-LATE` has put that ahead of the door's clock, the write goes as another door's, and so counts from its arrival.

## The lag in entries

The ring counted another door's write from its arrival, and the entries from its date. So a failover exposed whatever a lagging door had written.

| option | why not |
|---|---|
| Record the arrival in place of the date. | After a failover, a closed client's next write would be late for its own last one. |
| Refuse a stamp that seems old, so that its door corrects its clock. | An overloaded master would refuse everything once. |
| A hidden tombstone for each such write | It costs 40 bytes and an insertion just when a master is overloaded, and pushes out the real tombstones. |
| Three bits of the date, for powers of four | Rounding up drops unread writes that were sent after the other was confirmed. |
| **Four more bytes, only if a write counts from over 1 ms after its date** | Chosen. Its own door goes by the date, and the others by the sum. It needs feature level 10. |

When two dates merge, the door of the one that counts for longer is kept. With that of the later date, a door's own earlier write hid the lagging one from it.

## Other choices

- **A transaction that is late keeps its watch,** and its refusal says so. Without a repeat it would answer nil whenever it overwrote a hot key. Sending it again as a trade would need the watch too.
- **The entries of a stream count as fields,** named by their numbers. To count every `XADD MAXLEN` as a change would drop the unread entries of any busy, capped stream. A trim of over 256 does count so.
- **A write without a date gets no grace once the cluster has dates.** A door that had yet to learn the time treated it as at level 8 (seeds 89, 247 and 547).
- **A new master that lacks the time goes by the entries.** It took the time from the stamps, so a lagging door's old write seemed newer than the takeover (seed 1861).
- **A long request that is late holds no keys for a client that has left.** Each had held them for 250 ms, so that 30 of them stopped a key for 8 s (seed 236).

## A client that only ends its input

No packet tells it from one that has closed, until it is sent a byte. But a proxy normally runs beside its application, and the kernel can then show the client's own socket. The proxy asks only after a `-LATE`.

For other machines we weighed three probes, and built none. A keepalive is answered alike by both. An urgent byte corrupts the replies if a middlebox clears its flag.
The first byte of the expected reply would do, but the repeat may get a reply of another type, and the connection would then have to end in the middle of it. A clear `-LATE` is better than that.

## What no server can tell apart

| one history | the other |
|---|---|
| All clocks agree. A `SET` is confirmed at door B, and 0.5 ms later another is sent to door A and left unread. It is held up for a second, and must run. | The nodes that door A follows are 1 ms ahead of the master. The unread `SET` came first, and the other just after its close. It must not run. |

The stamps and their arrivals are the same. Asking the master's clock afterwards does not help, since crystals may part by more than that in the second. A margin would drop the first history's write with no fault, so we served that one. [Release 0.7.0](margin-for-the-clocks.md) serves the other.
The second takes nodes that differ by more than a round trip, since the door lags by an answer's way and the newer write counts from the end of its own. The simulator meets it with no time between the close and the next write, and crystals that are off by a 1,000th or a 64th.

Two unread writes can also still change places if the later is behind a full socket, since it is dated by its client's last sign of life. That is pair C too. The simulator does not excuse it, and we know of one seed that met it.

## What it costs

These are release builds on a quiet machine, before and after the lag in entries (5ec07563 and e7943540), with pipelines of 500 and values of 100 bytes. Each figure is ns of processor time, in three alternating runs. The runs vary by more than any change.

| | before | after |
|---|---|---|
| `SET` through a proxy, at its master | 5,406, 4,243, 4,538 | 4,586, 4,619, 4,838 |
| the same at the proxy | 2,302, 1,672, 1,922 | 1,881, 1,960, 1,922 |
| a direct `SET` | 3,782, 2,639, 3,849 | 3,411, 3,427, 3,521 |

The keys took the same memory. We did not time the earlier changes: the door's clock, its order, and the two hashes that each `XADD` now takes.

## The evidence

Seven scenarios of the audit kept every promise that they check, with P81 and P89, in 5.2 million requests and 224 faults (seed 60211, b6aeccd5, a development build). They were `hidden-pauses`, `short-hidden-pauses`, `stutter`, `stalls`, `hasty-clients`, `minority-clocks` and `trades`.

## What was left

[A later entry](lagging-masters.md) has a master's own hidden pause, the traces that go early, and seed 3697. Needless refusals after a failover are as before: fields have no dates, and absent keys share one.
