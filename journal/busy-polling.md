# When a node polls instead of sleeping

*[A budget of cores](budget-of-cores.md) has since replaced the test of spare cores.*

**Summary.** A lone `GET` took as long as Valkey's, although the node's own work in it is under a microsecond. The rest
is the kernel's, and above all the waking of a core that has gone to sleep. A thread that busy-polls never pays that,
but it takes a whole core, and we also run a thousand nodes on one computer. So a node polls only while it is busy and
the computer has cores to spare. That took a lone `GET` from 84 to 48 µs, and costs crowded nodes no CPU.

## The rule

Since 76f40b7 a node polls for up to 1 ms before it sleeps, as long as two things hold
([`spin.rs`](../crates/runtime/src/spin.rs)). The code calls this *waiting awake*.

- Its recent waits average under 250 µs. So a node that is idle or lightly used always sleeps.
- The runnable threads on the whole computer are at most two thirds of its cores. The node reads that from
  `/proc/loadavg` every 5 ms, and only when it would like to poll.

The second test was wrong for a node in a container, because its four idle cores did not count on a busy host. So a
process that is confined to some cores now also polls if `/proc/stat` shows that those were idle for a third of the last
200 ms ([`cores.rs`](../crates/runtime/src/cores.rs)). A tenth is enough if the node has a [replication
thread](replication-thread.md). With one core, or a CPU quota of less than two, a node never polls. `--spin on` and
`--spin off` overrule all of this.

Since eaf0948 a node with a replication thread also allows nine tenths in the count of runnable threads, and not two
thirds. Four such nodes and their clients on a quiet computer were just at the old limit. Their serving threads slept for
3% of the time, and a third of the slowest reads had waited for one to wake.

## What it gains and costs

We ran 4781f5d with and without polling, on virtual machines of 8 cores that ran nothing else but were noisy. Times are
in µs, and semicolons separate runs.

| | polling | sleeping | Valkey |
|---|---|---|---|
| lone `GET` by `redis-benchmark`, mean, median of 5 runs | 48 | 84 | 88 |
| [the game mix](workloads.md#the-target-deployment), 37,500 a second on 4 nodes: reads, p50 | 30; 21 | 73; 65 | |
| their p99 | 268; 125 | 676; 203 | |
| writes, p50 | 92; 72 | 201; 181 | |
| CPU a request | 106; 104 | 46; 43 | |
| 100 nodes, 20,000 a second: CPU a request | 154 | 160 | |
| 25 nodes, 60,000 a second: CPU a request | 47 | 51 | |

So a busy node on a roomy computer shows as one core at 100%, and crowded nodes take no more CPU than before. The
latencies of the crowded runs were milliseconds either way, and differed threefold between identical runs.

## Mistakes

- With `--durability disk`, a lone `SET`'s p99 was 0.9 to 1.3 ms, which is suspiciously like the longest time that a
  node polls. Presumably a woken thread had been queued behind a polling one. With a yield in the loop (05e20f7), the
  p99 was 504 µs against 898, in one run each.
- An idle node's lease renewals come in bursts. While a long wait counted for at most 4 ms in the average, those bursts
  could have passed for traffic. A long wait counts for 16 ms since dcdd7c2. We found that one by calculation, and never
  saw it happen.
