# The web page, its history, and latency

**Summary.** Every coordinator serves one page of plain JavaScript. Events and recoveries travel in writes that the store gets
anyway, so they outlive the coordinator and add no write to a freeze. Latency is counted for every request, with one reading of
the clock for each turn. All of it arrived in c2d5e2e and eae0c40.

## Where the history lives

| option | verdict |
|---|---|
| The standbys copy it into their memory. | Not built. It is gone after a power cut, which is when an operator most wants it. |
| It goes to the store once a heartbeat, and never during a freeze. | Built first, and wrong: see below. |
| **It goes along with every write.** What is left gets a write once a heartbeat, but not during a freeze's first 5 s. | Chosen. |

**Wrong guess.** We thought that losing the last second with a coordinator would seldom matter. The first time that we killed a
rack among 1,000 nodes, on a starved machine, the coordinator changed in the middle of the recovery. The page then showed 20
dead nodes and no event for them. A coordinator fails when there is news. Now a death and its event are one write, and a
[test](../testing/sim/tests/simulation/history.rs) kills every coordinator just after it.

The history is an optional field of the store's records, so it needs no feature level. The first release skips it, and forgets
it at its next snapshot. An event's label is text for the same reason: a new variant would make an older build refuse the store.

## Latency without a clock for each request

Requests of one turn that have the same command are counted as a run. The clock is read once, at the turn's end, for all runs whose
replies may then be sent. These are instructions inside `Clients::serve`, counted by callgrind over 200,000 requests of
`benches/port.rs` on 20,000 keys, with a clock lent.

| request | without | with | more |
|---|---|---|---|
| `GET`, 16 at a time | 3,529 | 3,601 | 2.0% |
| `SET`, 16 at a time | 3,410 | 3,461 | 1.5% |
| a lone `GET` | 3,894 | 4,136 | 6.2% |

The price is that the time before a request's first run is not seen. We did not build sampling, which would miss the few requests
that a recovery holds.

The `prometheus` crate encodes the metrics. `prometheus-client` writes only OpenMetrics text, which would have changed what existing
scrapers get. Either library's own histograms are shared between threads, so the serving thread counts in plain integers.

## The page

- It has no framework and no build step, so the program builds with Cargo alone. Judgements are made in Rust, and the scripts draw.
- On loopback it shares the metrics port. A flag of its own would have kept a local cluster's processes from being rolled back
  to the first release with the same command lines.
- Among 1,000 idle nodes, the active coordinator's thread worked 19 ms a second, and 21 to 23 with a browser's polling at its
  highest rate. `data.json` then has 270 kB. Drawing the nodes took 21 ms in Chromium, and 122 ms on a starved machine.
- Looking at it found a wrong figure: 12,000 requests a second were shown of 15,000 sent. Each slot's rate was rounded before
  they were added up, and most slots had under one request in a window.

The dashboard's queries were run against Prometheus during a crash, and each gave data. It has not been opened in Grafana itself.
