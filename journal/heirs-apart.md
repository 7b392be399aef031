# Standing heirs on separate machines

## The questions

We wrote these down before we rented any machine. [The last runs](three-zones.md) predate [standing heirs](standing-heirs.md), [jurors first](jurors-first.md) and
[witnessed reads](witnesses.md), which have only met loopback and [a model](full-size.md).

1. **Does the freeze stay flat from 24 to about 200 machines in three zones,** for a crash, silence, a rack and a zone? On one machine the work of 200 nodes adds up, and the model has no noise.
   We begin with 24, which is the least that has copysets and equal racks, and go on to 201 only with what that has taught us.
2. **Is it the same for one master of 20 GB?** Its replay fills real links, which loopback never does.
3. **How often is a verdict wrong on a real network, and what does one cost?** That decides whether each node can have its own patience.
4. **What does a safe read cost in round trips?**
5. **Does a real loss of power under load lose anything?** On one machine, a killed process keeps its unsynced writes.

## The answers

**No answer was wrong in 80 faults and a power cut of all 201 nodes, and every saved write was read back.** The freeze no longer grows with the cluster: a silent master's
requests waited at most 149 ms among 24 machines and 140 among 201, in the median. [The last runs](three-zones.md) had 124 and 270, by a similar measure. **That still misses the aims** of 50 ms for a crash and 100 for silence, and
so do racks and a master of 20 GB. But on these machines 1% of all other requests waited 35 to 60 ms with no fault at all.

## The set-up

| run | commit | nodes | data | requests a second | faults |
|---|---|---|---|---|---|
| A | 3e4abe2d | 24 in six racks | 300 MB each | 9,000 through 3 proxies | 17, 10 s apart |
| B | the same | the same | one master with 19.3 GiB in 34 million keys | 4,500 | 4, 70 s apart |
| C | 9d4a0b37, with each node's own patience | 201 in twelve racks | 150 MB each, and one with 1.6 GB in 6,700 segments | 36,000 through 12 proxies | 59, 1 to 25 s apart |

Each node had a virtual machine of four cores (B's master eight), and there were three zones. Five more machines had etcd, and three of those a coordinator. Peers and etcd used TLS, and clients did not. B and C had `--rebalance off`.
A round trip took 2 to 2.5 ms (p99 5), through tunnels that use the machines' own cores, and we added no delay between zones. **The hosts withheld 2 to 23% of the senders' processor time.** A crash was `SIGKILL`, and silence `SIGSTOP` for 2 s. A *hiccup* was the same for 80 ms.

[The drill](separate-machines.md#how-a-drill-measures) sent and checked the requests. **Its own figure for the freeze failed in run A,** since the noise joined the outage to unrelated waits: it gave 4.8 s for a rack whose requests waited 0.4 s at first and 2.1 s at worst.
So the table has the longest wait of any request for the failed slots that was due from 60 ms before the fault to 150 ms after it. That includes any noise in that time, and leaves out later waits. In run C the drill's figure was 113 to 141 ms for a crash and 121 to 150 for silence, by class of key.
[The data file](data/heirs-apart.csv) has a row for each fault.

## The freezes

Each cell is the median and the worst, in ms. Of two figures, the median is the worse. *Proven* and *answering* count from the verdict, and are those of the last log and the last heir.

| fault | nodes | times | verdict | proven | answering | **longest wait** | aim | other keys' p99 in the next second, and before |
|---|---|---|---|---|---|---|---|---|
| a crash | 24 | 5 | | 16, 21 | 124, 138 | **120, 253** | 50 | 54 and 50 |
| | 201 | 7 | | 23, 49 | 49, 107 | **119, 227** | | 39 and 38 |
| silence | 24 | 5 | 53, 72 | 19, 27 | 73, 134 | **149, 284** | 100 | 56 and 61 |
| | 201 | 11 | 51, 64 | 21, 76 | 50, 446 | **140, 178** | | 37 and 35 |
| a rack | 24 | 2 | 68, 215 | 37, 39 | 151, 155 | **248 and 432** | 300 | 125 and 72 |
| | 201 | 2 | 160, 188 | 45, 155 | 276, 304 | **378 and 958** | | 61 and 38 |
| a zone | 24 | 2 | 110, 141 | 68, 76 | 175, 178 | **257 and 290** | 300 | 122 and 54 |
| | 201 | 2 | 95, 251 | 95, 179 | 213, 466 | **448 and 922** | | 66 and 30 |
| 6,700 segments: silence; a crash | 201 | 1; 1 | 53 | 31; 21 | 56; 58 | **163; 115** | 100; 50 | 53 and 40 |
| 19.3 GiB: silence | 24 | 3 | 53, 157 | 14, 17 | 241, 270 | **258, 427** | 100 | 60 and 24 |
| 19.3 GiB: a crash | 24 | 1 | | 18 | 282 | **231** | 50 | 49 and 28 |

- **Runs A and B overstate *answering*** by up to 100 ms at a time. The coordinator dropped every report that came while inventories were waiting, and the next came 100 ms later. Run C had the fix. B's requests did wait longer than a small master's, and we have no trace that says why. Its keys were all in memory after 12.9 s.
- In the slower rack of run C, the coordinator's own thread waited 99 ms for a core.
- A rack's or zone's verdict is that of its last node, and some node nearly always had earned its own patience. Since those runs, that patience ends when another node of the rack is overdue. Only the simulator has run that.
- **The power cut** dropped all unsynced writes on the 201 nodes' machines, under load. They were started again about 3 s later, and no request waited over 6.7 s. The machines kept their boot ids, so nobody had to vouch for the disks.

## A read

These are medians on the idle cluster of run A, from its two quieter senders.

| request | ms | round trips |
|---|---|---|
| `PING` | 1.9 and 2.5 | 1 |
| `GET` through the proxy | 2.9 and 3.2 | 1, and the slowest of three witnesses |
| a stock client's `GET` | 5.7 and 6.5 | 2, and the slowest of three jurors |
| `SET` through the proxy | 7.9 and 8.0 | 2, and a sync |

We did not measure the error of the cluster's clock.

## Each node's own patience

These machines stall often. In run C, nodes were away for over 60 ms 190 times in 8 minutes, not counting our faults. But three machines had 71 of those, and in run A two had half. So an absence foretells the next one of the same machine.
We ran C's logged absences through several rules. The replay counts more wrong verdicts than really happen, since it leaves out the pulse's own pace.

| comebacks in 5 s that make all verdicts wait | own patience, and its half-life | wrong verdicts a minute | a real fault's verdict: median, p90, ms |
|---|---|---|---|
| never | none | 23.9 | 50, 50 |
| 3, as in release 0.5.0 | none | 6.8 | **99, 157** |
| 3 | 120 s | 2.1 | 95, 148 |
| 8 | none | 20.6 | 50, 76 |
| 16 | none | 23.5 | 50, 50 |
| 16 | 5 s | 17.3 | 50, 50 |
| 16 | 30 s | 10.1 | 50, 50 |
| 16 | 120 s | 5.7 | 50, 90 |

We chose one comeback for every 12 nodes, which is 16 here, and a half-life of 60 s. That gives about as many wrong verdicts as the old rule, at half the wait. With 120 s, one stall a second among 200 nodes would leave most of them patient.
We had guessed that the pulse's half-life of 5 s would do for a node too. A machine's stalls are further apart than that.

Run C really had 11 wrong verdicts in the three minutes of starting and loading, and 7 in the first three of the faults. With a hiccup each second, the five real silences got their verdicts after 49 to 59 ms.

**What a wrong verdict costs.** Of 35 hiccups of 80 ms, 34 ended in a verdict. The heirs answered 29 ms after it in the median, and the slots were back in the woken master's memory after 133 ms, with their copies after 0.6 s.
The longest wait was 118 ms in the median, and 448 at worst. Other keys' p99 stayed at 37 ms. So it costs a client about 40 ms more than the stall itself.
