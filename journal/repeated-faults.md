# Repeated faults on slow machines

**Summary.** On seven one-core machines with a fault every 10 s, a dead master's keys were unavailable for 2.6 s in the
median, and 5.9 s at worst. We reproduced that on one computer. The largest cause was none of our guesses: **recovery
data that was only late was sent again**, which made it later. We fixed that, and made background copies give way to a
recovery. In the reproduction the median fell from between 3.3 and 4.0 s to between 1.8 and 2.0 s. On real machines the
changes helped only with the first faults, and the aim of 2 s was still missed. These runs are from the first version,
in which most keys waited until the dead master's log had been replayed.

In the reproduction, the worst case, a double fault, fell from between 8 and 12 s to between 4.1 and 4.7 s. The 2 s were
still missed in 4 to 6 faults of 12. A lone fault took 0.9 s, or about 1.3 s if the machine fell silent. The price of
the changes is that after a lone fault, lost replicas are made again about 1.4 s later.

The *freeze* is the time for which the dead master's keys wait. Its slots go to several *recovery masters*, and its
backups send them its log in *chunks*. [separate-machines.md](separate-machines.md) has the original runs.

## The reproduction

Seven nodes (`--memory 1GiB`, `--disk-rate 100MB`, disks in memory, no TLS, SQLite) each had a core and a network
namespace. Their packets went through a tunnel on that core, which burned 12 ns a byte and added no delay. A node could
therefore move about 60 MB/s, in and out together. `bench witness` loaded 0.93 M keys of 1 kB and sent 6,500 requests a
second, and a second witness timed each fault.

Twelve faults came 10 s apart. Five were kills with a restart after 2 s, and seven were pauses of 3 s. The ninth fault
paused two nodes, and was given 16 s. As on the real machines, new copies took 7 to 9 s, and then fell behind for good.
The computer's other cores were busy throughout.

The old and new code ran alternately, and no answer was wrong in any run. Times are in seconds. A dead log is *retired*
when its data has three new copies.

| | median freeze | worst single fault | the double fault | freezes over 2 s | longest until a dead log was retired |
|---|---|---|---|---|---|
| before (7900e1d) | 4.0, 3.3 | 6.2, 4.8 | 12.4, 8.0 | 10, 11 | over 56, 71 |
| after (8246738, with other work on reading) | 2.0, 1.8, 1.8 | 3.3, 4.0, 2.7 | 4.7, 4.2, 4.1 | 6, 4, 5 | 36, 23, 19 |

To compare single changes we ran two clusters at once, with a milder tunnel that sleeps for 15 ns a byte instead. The
numbers in the first column are those of the next two sections.

| | median, s | worst, s | bytes sent ÷ the log's, at most |
|---|---|---|---|
| before | 2.5 | 11.1 | 3.7 |
| 1: late chunks are waited for | 1.8, 1.9, 1.8 | 3.4, 14.0, 5.6 | 1.3 |
| **1, and 2: copies give way** | 1.5, 1.8, 1.6 | 4.0, 4.0, 3.4 | 1.1 |
| those, and slots go back to a returning node sooner (93d33ae) | 1.5, 1.9, 1.4 | 3.6, 4.3, 3.1 | |

## 1. Chunks that were only queued were sent again

Recovery masters took in twice their shares. A disk reads 100 MB/s and the link took 30, so chunks queued at their
senders. The coordinator counted a chunk as lost once a chunk that was 350 ms younger had arrived, or none had for a
while. But a recovery master's own backup delivers at once, and several logs share each link. The coordinator was
changed to time the chunks' trips, and to wait longer by twice that time (a0879a3).

In [the model](full-size-replay.md), with a log of 300 MB among seven nodes and links of 5 MB/s, that took a recovery
from 40 to 48 s down to 12 s, and each segment was read once instead of 16 times ([all link
speeds](data/repeated-faults.txt)). Giving no more reads to a backup whose chunks are queueing gained nothing: the
median was 1.6 s against 1.5 s, in one run, and it was not committed.

## 2. Copies give way on the processor and the network

Until then, only the disk's scheduler put a replay before background copies. Now a node that has taken part in a
recovery within the last failure timeout fetches only one chunk of a copy every 100 ms (6910a1e). Taking part meant that
its backup had been asked to seal or split a dead log, or that its master had received a chunk. The rule covers repairs,
the cleaner's segments, and the copies of moves and of earlier recoveries. It needs no message, leaves the rest of a
large cluster alone, and ends by itself when a replay is stuck.

The rule does nothing for a lone fault, whose repairs queue behind its chunks anyway, and there it has a price. After
one kill with the slow tunnel, every lost replica was made again after 6.8 to 7.6 s, instead of 5.5 to 6.0 s ([the
runs](data/repeated-faults.txt)). We kept it for the bad cases. With repeated faults, some segment lacked a copy for 47
to 53% of the time with the rule, and for 49 to 54% without.

The sweep for expired keys and old tombstones took a fifth of the serving thread's time during a replay, which was 3% of
the core. It now rests during a replay (fc908e6). We did not time that change by itself.

## 3. A migration drowned in its own repeats

The freeze of 14 s in the second table hit slots that had just moved to a master which then died. Their recovery master
therefore had to fetch them from their earlier owner's memory. It repeated its request every 50 ms, and each repeat
brought 256 kB, so it received 45 MB/s and gained 4. Before that, a first recovery master's migration had queued behind
the earlier owner's chunks, and had been taken for stuck. Its slots were [handed on](handing-slots-on.md), after which
no key was served until all had arrived.

Now the wait before a repeat follows the last round trip, and grows. And a migration does not count as stuck while
chunks are arriving (8246738). The case is rare, so three runs without it prove little.

## Slow reads of other masters' keys

Some reads of living masters' keys had been slow too. Those keys were in slots that were moving off the dead master, and
the witness counts such slots for their new owner. In 143 faults, such reads waited over 0.8 s 21 times. Each time, a
move from the dead master had begun in the last 2 s. In the 84 faults without such a move, they never waited that long.

## Back on real machines, the gain was mostly gone

We used seven one-core machines again, with 20 faults in the same order as the first time. These machines were slower
than the first seven: they loaded 39,000 to 47,000 keys a second, against 50,000. Each row is one run. No answer was
wrong, and nobody was falsely declared dead.

| | round trip, one stream | median freeze of the first eight faults, s | of all 20 | worst | over 2 s |
|---|---|---|---|---|---|
| 9c362b3 | 0.8 ms, 161 MB/s | 2.1 | 4.4 | **20.7** | 16 |
| 109db1a, on another seven | 1.0 ms, 218 MB/s | 1.5 | 3.9 | 7.6 | 14 |
| 452c9f5, from before all this, on those same seven | the same | 2.0 | 3.6 | 7.7 | 17 |

So the changes help until the first double fault. **After that the cluster never catches up, with the changes or without
them**, and our reproduction was too kind. The limit is CPU: the median core was 94% busy when we looked.

**The freeze of 20 s was probably our own doing.** When a dead log was read again for new recovery masters, the time
since its first sending, 9 s before, was taken for a chunk's trip. A lost chunk was then waited for twice as long as
that. A simulator script shows this, and 109db1a fixes it. We have no trace from the run itself, but the figures fit.

## What is left

The dead logs grow to twice their size, because a returning node is not refilled before the next fault. For each byte of
a dead master, the cluster moves eleven: one to replay it, three to copy it, up to three to repair the replicas that the
node held, and four to send it back when the node returns. At this pace of faults, that is all that the links can carry.

- **Sending slots back while the recovery masters are still copying** (93d33ae, removed by 0533e3b) only takes bandwidth
  from the copies, as the second table shows.
- **Six moves back at once** were worse. The median was 2.2 s against 1.6 s, in one run before changes 1 and 3, and it
  was not committed.
- **Reading only some segments of an earlier dead log** would save little, since every segment has entries of all slots.
  It was not built.
- **Sending slots back before their recovery masters copy them** looked like the cure. It saves three of the eleven, and
  leaves only one node with uncopied slots. It needs a living master to stand in for a dead log, and a log to discard
  the segments that it has replayed. It was [built later](fewer-bytes.md), and [was not
  enough](under-stress.md#seven-one-core-machines).
