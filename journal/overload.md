# Twice the peak load

**Summary.** A cluster should complete 80% of its peak rate at twice that load, through a crash, and be back to its usual p99 within 2 s of the load's end. `scatterback-bench overload` measures that.
Wherever a line grew longer than the clients' timeout, the cluster completed almost nothing, and stayed so after the surge. A node now drops what a direct client has given up in a crowd, and serves the newest first while that happens.

## The benchmark

| choice | why |
|---|---|
| Requests arrive at random times, whatever has been answered | Clients that wait for each reply slow down with the server, and cannot overload it. |
| Up to 6,000 pooled connections, each closed after 500 ms without a reply | The common libraries do so. Only replies within that time count, and a request that finds no free connection counts as failed. |
| The peak is the best of 64 to 4,096 patient clients | With only up to 1,024, the surge completed 120% of the "peak". |
| *Usual* is up to 1.5 times the highest p99 of any half second before the surge, at a quarter of the peak | The cluster has a node less afterwards. It must stay so for 2 s. On a noisy machine that is a weak demand. |

**Our first runs showed nothing for plain requests and scripts.** The one proxy was the limit, and 6,000 of its requests took only 170 ms. `--script-steps` and `--value-bytes` make the masters or their disks the limit, and then both collapsed.
The search for the peak also left trades collapsed before the surge had begun, so that any p99 passed for usual. The benchmark now waits until the usual load has no failure.

## What collapsed

These are single runs of six nodes, which shared four busy cores with the proxy and the clients, with disks in memory. Each cell is the share of the peak that was completed during the surge.

| traffic | way | before | with this change |
|---|---|---|---|
| scripts that count to 30,000 | direct | 13%, and not back after 6 s | 94%, back at once |
| values of 50 kB | direct | 55%, and not back | 82%, back after 1.5 s |
| scripts that count to 20,000 | proxy | 14%, and not back | see [the proxy's part](shedding-at-the-proxy.md) |
| values of 50 kB | proxy | 23%, and not back | the same |
| trades | proxy | 1%, and not back | the same |

Through the proxy, the line stands in its links, where a node cannot see who has given up. So that cure is the proxy's.

## At a node

| option | verdict |
|---|---|
| Answer `-TRYAGAIN` to whatever has waited 100 ms | Patient clients and loaders would get errors where they now only wait. Not built. |
| Only drop what was given up | The line then settles at the timeout, and most replies come just too late. Not built alone. |
| Always serve the newest first in a long line | Patient clients would starve. Not built. |
| **Drop what was given up, and serve the newest first for a second after each such drop** | Chosen ([the code](../crates/port/src/shedding.rs)). The oldest still gets one turn in 16. |

A request is dropped only if its client is known to have waited 100 ms, 64 or more are waiting, and it waits for its turn, the backups or the cleaner. So neither a recovery nor a client that closes at once loses a write to this.
The price is that a client which writes, sleeps and closes without reading loses that write in an overload. A turn in line costs one more comparison.

## Why the exception stays

We asked again whether a write that was given up could still run unless it has a rival, as [the rule](abandoned-writes.md) says. This is reasoned, and nothing was built.

| one history | the other |
|---|---|
| A client sends a write, times out, closes, and sends it again. | A client sends a write, does something else for as long, and closes. It wanted no reply. |

The server sees the same. To serve the second it must run the first's write too, and such clients offer a write for every timeout whether or not any is served. Above its capacity a server must therefore leave some writes out, or keep a line that grows without bound.

| option | against |
|---|---|
| Keep them in line. | That is the collapse above. |
| Refuse with an error before the client can give up. | The second client never reads that, so it loses the same write. Patient clients would get errors too. |
| Take no more connections. | A client has sent its write before it is accepted. |
| Put them aside, and run them when there is time. The dates would protect later writes. | It would save them only in a short burst, since memory and dates end. Each second at twice the peak leaves a second of work, mostly writes that were already sent again, so counters would count twice long after their clients had gone on. And the order at one door would be lost. |

So this is one more pair of histories that no server can tell apart, and it arises only in an overload. A client that closes at once is not affected.

## With both parts, on a quiet machine

These are three runs of b3f38d79 on 32 cores, with real syncs: eight nodes, one proxy, and `--peak-seconds 1`. The host withheld 10, 29 and 2 s of processor time from them. Each cell has the median and the range.

| traffic | peak, thousands a second | completed at twice that | the usual p99 is back after |
|---|---|---|---|
| `GET` and `SET`, through a proxy | 127 (105–136) | 90% (89–100) | 0.5 s twice, and once not within 4 s |
| scripts | 115 (113–121) | 80% (79–81) | 0.5 s |
| trades | 25 (23–27) | 78% (67–92) | 0.5 s (0.5–2) |
| scripts with `--script-steps 30000` | 18 (17–18) | 99% (93–100) | 0.5 s |
| the same with `--direct` | 17 (13–19) | 82% (73–96) | 1 s (0.5–2) |

**Of the 15 measurements, 10 met both aims.** Nothing collapsed for good, and no answer was wrong. The run in which the p99 did not return was the most disturbed, and we did not keep its series.

- **Trades lose most at the start of the surge.** Their rate fell to almost nothing for up to 2 s, and then stayed at about 85%. We guess that thousands are under way before the first client gives up, which is what shuts the proxy's gates. The crash hardly shows.
- **Light scripts sit at the aim.** We did not find out why 6,000 connections get less done than the best number does.
- On four cores that were shared with other work, heavy scripts through the proxy completed only 23 to 56%. In the run that we watched, the proxy and the clients took half of the cores during the surge.
