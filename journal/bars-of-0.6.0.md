# The bars of release 0.6.0

**Summary.** We set bars for 0.6.0 before we began, and this is where each ended. The features are all there but numbered databases. The freeze no longer grows with a master's size, and a thousand nodes keep the promised 2 s.
Most bars on throughput and on the latency of reads are missed, and a few ways remain in which an unread write is left out.

A figure with \* is from a development build before feature level 12, and was not measured again. Many of those ran on a host that withheld processor time. [The published figures](figures-of-0.6.0.md) are from one late build.

Against 0.5.0, a lone write takes about 30% longer, loading a dead master 35 to 52% longer, and small keys 11% more memory. We have not traced the first two.

## Lost writes and wrong answers

| bar | result |
|---|---|
| An unread write is left out only for a real rival. | **Mostly.** [Through a move or a crash](dates-of-fields.md), 0 of 300 unread trades are left out, where all were. [A few cases](../testing/expected-failures.md#a-write-whose-reply-is-not-read-can-be-left-out) remain, and [overload](overload.md) is an exception to the rule. |
| Only the six pairs of histories remain. | Pair C had to be widened: [clocks that differ](clocks-that-lag.md) by over a round trip can let an overwrite be undone. 3 of 5,889 storms with drifting crystals failed that check. |
| Dates cost scattered writes at most 10%. | A small `HSET` takes 6.5% more instructions for its fields' dates, and 54% more bytes on disk in a flood. |
| No clock or change of master shortens a lifetime. | Met, but for [three cases](../docs/guarantees.md#the-fault-model) that no process can tell from sound ones. |

## Reads, and a thousand nodes

| bar | result |
|---|---|
| Among 1,000 nodes, all keys are back within 2 s, for five seeds of five. | **Met:** [229 to 544 ms](crowded-machine.md), on a quiet host. The further aim of 75,000 requests a second was not run. |
| A stock client's read is no slower than Valkey's. | **Missed:** a median of 97 µs and a p99 of 926, against 71 and 219 |
| The Rust client's read takes 0.6 of Valkey's. | **Missed:** 147 µs, in one run on a starved host |
| A read through the proxy takes under 100 µs. | Two runs of three: 93, 94 and 111 |
| An idle node sends 30 messages a second. | **Missed** between machines: 55\*. It is 29\* on one. |
| Tiny keys take 450 processor seconds a million. | **Missed:** 473\*, on smaller data |

## The freeze

| bar | result |
|---|---|
| A master of 5,000 segments is back in 100 ms, and within 15 ms of one of 500. | 85\* and 87\*, and 127\* on a starved host. **The difference is missed:** 15 to 20\*. |
| Other keys wait 25 ms more. | **Missed** in two runs of three: 32, 28 and 21\* |
| Simulated at full size: 50 ms for a crash, 100 for silence, 300 for a rack and 500 for a zone | 33\*, **114**\*, 209\* and **636**\* |
| No turn of the coordinator takes over 5 ms. | **Missed:** up to 90\* |
| The warm state takes 7 bytes an entry. | 6.5 to 7.6\* |
| The freeze is flat from 24 to 200 machines. | [Flat](heirs-apart.md) for a crash (120 and 119 ms\*) and silence (149 and 140\*), but not for a rack or a zone (up to 432 and 958\*). We did not go on to 1,000 machines. |

## Load

| bar | result |
|---|---|
| 15,000 skewed payments a second, and as many on one key | 16,100 to 18,300\*. On one key it is **missed** twice in three: 14,763, 15,021 and 14,934\*. |
| 80% of the peak at twice the load, and the usual p99 within 2 s | **10 of 15** [measurements](overload.md)\* |
| One mechanism replaces the four detours. | **Not built** |
| 300,000 requests a second on four cores | **Missed:** 180,000 to 212,000\*, where Valkey made 235,000 to 241,000 |
| A million on one slot, with a freeze of 100 ms | **Missed:** 497,000 to 650,000\*. The freeze was 82 to 102 ms\*, but the heir served a quarter of the load half a second later. |
| 350,000 through one proxy | **Missed:** 142,000 to 155,000\* |
| 40,000 pipelined scripts | **Met:** 73,000 to 76,000\* |
| 1.3 times Valkey over 61 kinds of request, and 0.4 at worst | **Missed:** 1.10\* over 58 kinds, and 0.22\*. Lists made 0.44, `XADD` 0.75 and `ZADD` 0.34. |

## Features

| bar | result |
|---|---|
| `follow` takes 150,000 writes a second. | **Missed:** [79,000 to 100,000](following.md#speed)\* on a starved host |
| The feed costs nothing while it is off. | [0.3% more instructions](feed.md). While it is on, a `SET` takes 55% more. |
| A mirror lags under a second over 80 ms. | **Met:** [199 ms at worst](mirrors-and-archives.md) at 6,000 writes a second, in one run for each target. A comparison took it to 1.4 s. |
| Spring gets its expiries within a second. | **Met:** [20 of 20 within 210 ms](notifications.md) |
| Three libraries connect with their caches on. | rueidis and node-redis do. **redis-py needs two constants set.** |
| A cache cannot stop another team's logins. | Met with [a quota](quotas.md). `maxmemory-policy` is refused, since it would evict other teams' sessions. |
| Numbered databases | **Not built** |
| 2,280 of Valkey's tests pass. | **Not counted** as a whole. Of its tests of users, 103 of 118 pass, and of tracking 23 of 59. |

## The code, the tests and the manual

| bar | result |
|---|---|
| The tests take 15 minutes, and pass three times in a row, once beside busy loops. | They took 14 minutes\* before the new features. **The three runs were not made.** |
| One machine sends requests for both the proxy and the Rust client. | **Not built** |
| The rewrites remove more lines than they add. | We did not count them apart. The crates' sources grew from 151,000 to 203,000 lines. |
| The README has 8 kB, and the users' pages 110. | The README and the seven main pages have 109 kB. **With the pages on single topics there are about 185.** |
| The audit leaves no promise unchecked. | It can check 144 of 178, and other tests 29. **Five are unchecked.** |
| The audit passes on the last code. | **Missed.** [At f31f9046](audit.md), on a starved machine, it kept 68 promises and broke 9. No write was lost, but keys expired late once, and several clusters did not heal in time. A short run on the release saw dated keys expire early. |

## Older bugs and older data

Data that 0.4.0 and 0.5.0 had stored opened whole in f31f9046, after a clean stop and after a kill.

We ran 208 scripts for reported bugs against a development build of b6472e1b, at a load of 50 to 190. At first 182 behaved.

| the other 26 | |
|---|---|
| 5 | We had not given them Valkey, Helm, the checkout or the old program. With those they behave. One of them, `budget_outruns_repair`, had probed the wrong path and so lost keys. |
| 4 | `wide_transaction_kills`, `roll_refuses_writes`, `trades` and `gray_node` failed by waits, refusals or a false death. They behaved in a second run on a quieter machine, so starvation is likely, but not shown. |
| 4 | They run `accept-loss` as 0.5.0 had it, and meet `-TORN`. With the upgrade step, `--serve-older`, they behave. |
| 1 | `cache_stops_logins` fails, since it asks for `maxmemory-policy`. |
| 6 | They [could not set their scenes in 0.5.0 either](hunt-for-0.5.0.md). |
| 6 | They did not run. Two need a build of the Rust client, one Kubernetes, and one feature level 6. `restore_receipts` finds its keys too large for its scene, and `short_heads_pile_up` made too few writes. |
