# Waiting awake

A lone `GET` took as long as Valkey's, although the node's own work in it is under a microsecond. The rest is the
kernel, and above all the waking of a core that has gone to sleep. A thread that polls instead never pays that, but
it takes a whole core, and we also run a thousand nodes on one computer.

## The rule

Since 76f40b7 a node waits awake, for up to 1 ms, while two things hold ([`spin.rs`](../crates/runtime/src/spin.rs)):

- its recent waits average under 250 µs, so a node that is idle or lightly used always sleeps;
- the threads that are runnable on the whole computer are at most two thirds of its cores. It reads that from
  `/proc/loadavg` every 5 ms, and only when it would like to stay awake.

That second test failed a node in a container: four idle cores of a busy host did not count. So a process that is confined to some cores
now also stays awake if those were idle for a third of the last 200 ms (a tenth, if it has a replication thread), by `/proc/stat` ([`cores.rs`](../crates/runtime/src/cores.rs)).
With one core, or a quota of less than two, it never does. `--spin on` and `--spin off` overrule all of this.

## What it gains and costs

Virtual machines of 8 cores that ran nothing else, but were noisy. 4781f5d, with and without spinning. Times in µs.

| | awake | asleep | Valkey |
|---|---|---|---|
| lone `GET` by `redis-benchmark`, mean, median of 5 runs | 48 | 84 | 88 |
| game mix, 37,500 a second on 4 nodes: reads, p50 | 30; 21 | 73; 65 | |
| their p99 | 268; 125 | 676; 203 | |
| writes, p50 | 92; 72 | 201; 181 | |
| CPU a request | 106; 104 | 46; 43 | |
| 100 nodes, 20,000 a second: CPU a request | 154 | 160 | |
| 25 nodes, 60,000 a second: CPU a request | 47 | 51 | |

So a busy node on a roomy computer shows as one core at 100%, and crowded nodes take no more CPU than before.
The crowded runs' latencies were milliseconds either way, and differed threefold between identical runs.

## Mistakes

- With `--durability disk`, a lone `SET`'s p99 was 0.9 to 1.3 ms, suspiciously like the longest spin. Presumably a
  woken thread had been queued behind a spinning one. With a yield in the loop (05e20f7) it was 504 µs against
  898, in one run each.
- An idle node's renewals come in bursts, which could have passed for traffic while a long wait counted for only
  4 ms. It counts for 16 since dcdd7c2. That one was reckoned, not seen.
