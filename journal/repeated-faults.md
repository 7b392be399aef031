# Repeated faults on slow machines

On [seven one-core machines](separate-machines.md), with a fault every 10 s, the freeze was 2.6 s in the median and 5.9 s at worst.
In a copy of that set-up on one computer:

- **The median fell from 3.3 to 4.0 s, to 1.8 to 2.0 s.** The worst, a double fault, fell from 8 to 12 s, to 4.1 to 4.7 s.
- The largest cause was none of our guesses: **what was only late was sent again**, which made it later.
- **It still misses the 2 s**, in 4 to 6 faults of 12. A lone fault takes 0.9 s, or about 1.3 s if it is silent.
- On real machines it helped only with the first faults: [see below](#back-on-real-machines-the-gain-was-mostly-gone).
- The price: after a lone fault, lost replicas are made again about 1.4 s later.

## The copy
Seven nodes (`--memory 1GiB`, `--disk-rate 100MB`, disks in memory, no TLS, SQLite) each had a core and a network namespace. Their
packets went through a tunnel on that core, which burned 12 ns a byte, so a node moved about 60 MB/s, in and out together. It added no delay.
`bench witness` loaded 0.93 M keys of 1 kB and sent 6,500 requests a second, and a second witness timed each fault.
Of the twelve faults, 10 s apart, five were kills with a restart after 2 s, and seven pauses of 3 s. The ninth paused two nodes, and had 16 s.
As on the real machines, new copies took 7 to 9 s, and then fell behind for good. The computer's other cores were busy throughout.

Alternating runs. No answer was wrong in any.

| | median, s | worst single fault | the double fault | over 2 s | longest until a dead log was retired |
|---|---|---|---|---|---|
| before (7900e1d) | 4.0, 3.3 | 6.2, 4.8 | 12.4, 8.0 | 10, 11 | over 56, 71 |
| after (8246738, with other work on reading) | 2.0, 1.8, 1.8 | 3.3, 4.0, 2.7 | 4.7, 4.2, 4.1 | 6, 4, 5 | 36, 23, 19 |

To run two clusters at once, the comparisons below used a tunnel that sleeps for 15 ns a byte instead. It is milder.

| | median, s | worst, s | bytes sent ÷ the log's, at most |
|---|---|---|---|
| before | 2.5 | 11.1 | 3.7 |
| 1: patience with pieces | 1.8, 1.9, 1.8 | 3.4, 14.0, 5.6 | 1.3 |
| **1, and 2: copies give way** | 1.5, 1.8, 1.6 | 4.0, 4.0, 3.4 | 1.1 |
| those, and slots go home sooner (93d33ae) | 1.5, 1.9, 1.4 | 3.6, 4.3, 3.1 | |

## 1. Pieces that were only queued were sent again
Heirs took in twice their shares. A disk reads 100 MB/s, and the link took 30, so pieces queued at their senders. One counted
as lost once a piece 350 ms younger had come, or none had for a while. But an heir's own backup delivers at once, and several
logs share each link. Now the coordinator times the pieces' trips, and waits longer by twice that (a0879a3).
In the [model](full-size-replay.md), with a log of 300 MB among seven nodes, and three seeds:

| link, MB/s | 25 | 15 | 10 | 5 |
|---|---|---|---|---|
| before: seconds, times read | 2.5, 1.0 | 5.5 to 6.2, 3.3 | 13 to 15, 8 | 40 to 48, 16 |
| after | 2.5, 1.0 | 3.9 to 4.1, 1.0 | 5.9 to 6.1, 1.0 | 12, 1.0 |

Giving no more reads to a backup whose pieces are queueing gained nothing (one run: median 1.6 s against 1.5 s; not committed).

## 2. Copies give way on the processor and the network
Only the disk limit put a replay first. Now a backup that has been asked to seal or split, or whose master has received a piece, within
the last failure timeout, fetches one piece of a copy every 100 ms (6910a1e). That covers repairs, the cleaner's segments, and the copies of
moves and of earlier recoveries. It needs no message, leaves the rest of a large cluster alone, and ends by itself when a replay is stuck.

It does nothing for a lone fault, whose repairs queue behind its pieces anyway, and there it has a price. One kill, no restart, three runs:

| seconds | slow tunnel: before | after | free tunnel: before | after |
|---|---|---|---|---|
| replayed | 0.85 to 0.92 | 0.84 to 0.87 | 0.33 to 0.45 | 0.34 to 0.39 |
| every lost replica made again | 5.5 to 6.0 | 6.8 to 7.6 | 1.6 to 2.1 | 1.9 to 2.4 |
| the dead log retired | 6.7 to 7.5 | 7.9 to 8.4 | 2.3 to 2.9 | 2.7 |

We kept it for the bad cases. With repeated faults, some segment lacked a copy 47 to 53% of the time with it, and 49 to 54% without.

The sweep took a fifth of the serving thread's time during a replay, which was 3% of the core. It now rests then (fc908e6). We did not time that by itself.

## 3. A loan drowned in its own repeats
The freeze of 14 s above hit slots that had just moved to a dead master, so their heir borrowed them from the lender. It asked again
every 50 ms, and each repeat brought 256 kB: it received 45 MB/s, and gained 4. Before that, a first heir's loan had been taken for stuck behind the
lender's pieces, and handed on, after which no key thaws until all have come. Now the wait follows the last trip and grows, and a loan is
not stuck while pieces are arriving (8246738). The case is rare, so three runs without it prove little.

## Reads of other masters' keys
They were slots that were moving off the dead master. In 143 faults such reads waited over 0.8 s 21 times. Each time a move from that master had
begun in the last 2 s, and in the 84 faults without such a move they never did. The witness counts those slots for their new owner.

## Back on real machines, the gain was mostly gone
Seven one-core machines again, with 20 faults in the same order as the first time. These machines were slower than the first seven:
they loaded 39,000 to 47,000 keys a second, against 50,000. One run each. No answer was wrong, and nobody was falsely declared dead.

| | round trip, one stream | median of the first eight, s | of all 20 | worst | over 2 s |
|---|---|---|---|---|---|
| 9c362b3 | 0.8 ms, 161 MB/s | 2.1 | 4.4 | **20.7** | 16 |
| 109db1a, on another seven | 1.0 ms, 218 MB/s | 1.5 | 3.9 | 7.6 | 14 |
| 452c9f5, from before all this, on those same seven | the same | 2.0 | 3.6 | 7.7 | 17 |

So the changes help until the first double fault. **After it the cluster never catches up, with them or without**, and our copy of
the set-up was too kind. The floor is CPU: the median core was 94% busy when we looked.

**The 20 s were probably our own doing.** When a source was read again for new heirs, its first sending, 9 s before, was taken
for a piece's trip. A lost piece was then waited for twice as long. A script shows that, and 109db1a fixes it. We have no trace
from the run itself, but the figures fit.

## What is left
The dead logs grow to twice their size, because a returning node is not refilled before the next fault. For each byte of a dead master the
cluster moves one to replay, three to copy, up to three to repair, and four to send it home. At this pace that is all that the links can carry.

- **Sending slots home while heirs still copy** (93d33ae, removed by 0533e3b) only takes from the copies: see the table.
- **Six moves home at once** was worse (one run, before 1 and 3: median 2.2 s against 1.6 s; not committed).
- **Reading only some segments of an earlier source** would save little, since every head has all slots. Not built.
- The cure would be to **send slots home before their heirs copy them**, which saves three of the eleven, and leaves only one node with uncopied slots.
  A loan would have to stand in for a dead source, and a log to take back its side segments. It was [built later](fewer-bytes.md), and [was not enough](under-stress.md#seven-one-core-machines).
