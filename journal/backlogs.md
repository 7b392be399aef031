# Working off the backlog after a failure

**Summary.** After [the first work on the proxy](where-requests-wait.md), heirs could answer 80 ms after a silent failure, and a busy proxy's clients still waited for half a second.
Much of the proxy's work in that time was of its own making. It closed its links because it took waiting clients for slow ones, opened a hundred others, and woke a task for every waiting request at once.
It no longer does, and a healthy key no longer waits behind a recovering one (f6a647ac, 84bff485).
On quiet hosts, shortened runs of `rack`, `zone` and `crash` then met their aims, as did `silent` with two changes that we did not keep, and `unplugged` mostly still missed them. **[The whole runs of the final code](#whole-runs) fell on a starved host, where all but `hiccups` failed.**

All runs are of release builds, on virtual machines of 32 AMD EPYC cores. No answer was wrong in any. Times are in ms, and a cell is one run: all keys back; the failed keys' longest wait; the other keys'.
Unless a run is called whole, it has only its workload's first fault, after 3 s. Runs of one build differ by a quarter, so **only the sum of the changes stands out from the noise**. For each by itself we have counts.

## What the proxy did

We sampled all threads at 1 kHz, and had the proxy count events for each 10 ms. Its profile is flat, with no function above 7%. The counts are from the first 440 ms after a fault.

| cause | before | change | after |
|---|---|---|---|
| A reply that took 2 ms counted against its client, even if the node was fetching the key, or the proxy was late itself. After four, the proxy closed the shared link, repeated all its reads, and cut the client's window to 16. | 36 links closed in `unplugged`, and up to 20 in `rack` | Replies for recovering slots do not count, nor do those that come in a bunch. | none |
| A freeze makes every pipeline deep, and deep ones have links of their own. So do announcements and slots that were refused. | 100 to 300 links opened | Recovering slots share one link for reads, one for writes and one for announcements. A proxy opens those beforehand, once a node's link has had 1,024 requests. | 1 to 18, and one to each dead node |
| Each waiting request had a task, which every map woke. A request passes the run queue four times, behind thousands of those. | a pass took up to 59 | One task rings all alarms, 512 in a pass, and shallow pipelines first. With only that change, and 256, `rack` went from 646; 431; 312 to 472; 188; 177. | up to 26 |
| Long passes made the sends come in bursts, so the proxy did not count as crowded, and made them itself. | 5 to 8% of its time | A crowd has ended only after 32 ms. | 1 to 2% |
| A reply woke a session's reading half too, which then asked the kernel for unread bytes. | 2 to 4% | A half is polled only when it was woken. | not in the profile |

A slot with a new owner now goes on the separate links at once, and the others say `CLIENT NO-HOLD STRICT`. So the hold of 20 ms stays, and delays only keys of recovering slots.
The price is up to three idle connections from a busy proxy to each node, and that deep and shallow pipelines share a link for 2 s after a move.

| by turns, on a quiet host | `unplugged` | `rack` | `zone` |
|---|---|---|---|
| the aims | 200; 160; 120 | 400; 350; 250 | 600; 500; 300 |
| before | 538; 271; 364 | 466; 298; 209 | |
| the first four changes | 213; 133; 60 | 355; 219; 120 | |
| all five | | | 430; 237; 272 |
| also with the replay put off for 300 or 450 | 194; 174; 174 (a) and 199; 121; 69 (b) | 369; 271; 148 and 296; 244; 126 (a, b) | 417; 234; 196 (b) |

In (a) a pass rang 128 alarms, and in (b) the C library kept 8,192 freed blocks of each size. On another host, the old code gave 706; 529; 442 in `zone`, and 242; 148; 90 in a whole `unplugged`.
With the first four changes, hosts that withheld 15 to 29% of their time gave 340 to 344 in `unplugged`, 766 to 841 in `rack` and 734 to 1,142 in `zone`. One that withheld 2% gave 304; 114; 164 in `unplugged`.

## Wrong guesses

- **We took `rack` for a plain regression.** By turns, d3b76246 gave 404; 206; 199 and 403; 195; 184, and so missed the aim too. 6d0e8037 gave 461; 290; 261 and 536; 314; 159. It opens more links (71c9de41, 8394a6e7). We did not bisect further.
- **Another allocator.** The C library's takes a tenth of the proxy's time. With mimalloc in all processes, `rack` gave 637 against 646, and with the new alarms 493 and 378 against 472. But `crash` took 1,239, with a third of the nodes' time in page faults.
- **Putting the replay off for longer** gave nothing that stands out in the table above, so its pause is as it was.
- **Fewer confirmations on a crowded machine.** A master waited between its rounds for twice the time by which they were late. That saved 2% of the processor time in `crash`.

These trials were a few lines each behind environment variables, and were not committed.

## A hundred nodes on one machine

Before any fault, `crash` and `silent` keep about 25 of the 32 cores busy, and a replay fills the rest. Longer [naps](where-requests-wait.md#a-hundred-nodes-on-one-machine) let each turn serve more messages, so `local up` now doubles them (58f62e08). **That is tuning for a crowded machine, and gains a real cluster nothing.**
We also tried 16 heirs in place of eight, and a smaller window for chunks than 128 MB. Neither showed a clear gain, so neither was kept. The aims are 250 for all keys in `crash`, and 150 for other keys.

| nap, ms | other changes | CPU for a request, µs | all keys back | other keys' longest wait | all in memory | passed |
|---|---|---|---|---|---|---|
| none | mimalloc | 277 | 854 | 549 | 1,305 | no |
| 0.6 | | 309 | 311 | 213 | 1,608 | no |
| 0.6, `silent` | | 310 | 249 | 451 | 1,840 | no |
| 0.6 | 24 or 32 MB | 309, 320 | 479, 935 | 366, 1,033 | 2,117, 2,006 | no |
| 0.6 | those and 16 heirs | 306, 301 | 504, 346 | 391, 300 | 1,464, 1,296 | no |
| **1.25** | | 271 | 182 | 115 | 1,116 | yes |
| 1.25 | 32 MB | 272 | 171 | 107 | 897 | yes |
| 1.25, `silent` | 32 MB, and a heap that keeps more | 273 | 220 | 107 | 975 | yes |
| 1.25 | 32 MB, 16 heirs | 280 | 189 | 281 | 1,478 | no |
| 1.9, `silent` | the same | 253 | 185 | 179 | 963 | no |

In the run that took 935, **a healthy node lost its slots**, and we did not find out why. Eight further runs with naps of 0.6 or 1.1 ms and other mixtures all failed.

A replay walked each chunk twice while it was out of the cache, once for an assertion. That now runs just behind the replay, which reads ahead (de4d7130). In one pair of profiles, those two and the checksums fell from 26% of the busiest heir's time to 18%.

## Whole runs

| | `unplugged` | `rack` | `zone` | `crash` | `silent` | `hiccups`, longest wait (aim 180) |
|---|---|---|---|---|---|---|
| 6d0e8037, quiet | 242; 148; 90 | | | | | 71 |
| all five changes, quiet | 232; 146; 241 | | | | | |
| the final code | 741; 506; 549 | 912; 655; 712 | 1,756; 1,802; 1,500 | 774; 800; 576 | 304; 241; 266 | 81 |
| what its host withheld | 33% | 33% | 27% | 23% | 11% | 2% |

So whole runs show no gain in `unplugged`. The wait of 241 came outside any fault, and is unexplained. Its two small masters took 212 and 210, although their heirs could answer within 10 ms of the verdict and other keys hardly waited.
So the proxy was not the limit there. Each had only four heirs, and more are the next thing to try.

[A busy sorted set](busy-collections.md) waited 745 directly and 1,002 through the proxy, against an aim of 200. Its heir's thread was full, with turns of 10 to 19 ms and a flat profile. We did not run `thousand`, a master of 20 GB or a power cut.
