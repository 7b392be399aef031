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
