# The web page, its history of events, and latency metrics

**Summary.** Every coordinator serves one status page, written in plain JavaScript. The page's history of events and
recoveries must outlive the coordinator, but must not slow a recovery. So events travel inside the writes that the
coordinators' store gets anyway. The latency of every request is counted too, with only one reading of the clock for
each turn of the event loop, which adds 2.0% to the instructions of a pipelined `GET`. All of this arrived in c2d5e2e
and eae0c40.

## Where the history lives

| option | verdict |
|---|---|
| The standby coordinators copy it into their memory. | Not built. It is gone after a power cut, which is when an operator most wants it. |
| It goes to the store once a heartbeat, and never while a dead master's keys are unavailable. | Built first, and wrong: see below. |
| **It goes along with every write to the store.** What is left gets a write once a heartbeat, but not in the first 5 s for which keys are unavailable. | Chosen. |

**Our wrong guess** was that losing the last second of events with a coordinator would seldom matter. The first time
that we killed a rack among 1,000 nodes, on a starved machine, the coordinator changed in the middle of the recovery.
The page then showed 20 dead nodes, and no event for them. A coordinator tends to fail just when there is news. Now a
death and its event are one write, and [a test](../testing/sim/tests/simulation/history.rs) kills every coordinator just
after it.

The history is an optional field of the store's records, so it needs no [feature level](tagged-formats.md). The first
release skips the field, and forgets the history at its next snapshot of the store. An event's label is text for the
same reason: a new variant of an enum would make an older build refuse the store.

## Latency without a clock reading for each request

The requests of one turn that have the same command are counted as one group. The clock is read once, at the turn's end,
for all groups whose replies may then be sent. The table has the instructions for each request inside `Clients::serve`.
callgrind counted them over 200,000 requests of `benches/port.rs` on 20,000 keys, with a clock supplied.

| request | without latency metrics | with them | increase |
|---|---|---|---|
| `GET`, 16 at a time | 3,529 | 3,601 | 2.0% |
| `SET`, 16 at a time | 3,410 | 3,461 | 1.5% |
| a lone `GET` | 3,894 | 4,136 | 6.2% |

The price is that the time before a request first runs is not seen. We did not build sampling, which would miss the few
requests that a recovery holds.

The `prometheus` crate encodes the metrics. The alternative, `prometheus-client`, writes only OpenMetrics text, which
would have changed what existing scrapers get. The histograms of both libraries are shared between threads, so the
serving thread counts in plain integers instead.

## The page

- The page has no framework and no build step, so the program builds with Cargo alone. All judgements are made in Rust,
  and the scripts only draw.
- On loopback the page shares the metrics port. With a flag of its own, a local cluster's processes could not have been
  rolled back to the first release with the same command lines.
- Among 1,000 idle nodes, the active coordinator's thread worked 19 ms in each second, and 21 to 23 ms with a browser
  polling at its highest rate. `data.json` then has 270 kB. Drawing the nodes took 21 ms in Chromium, and 122 ms on a
  starved machine.
- Looking at the page found a wrong figure: it showed 12,000 requests a second when 15,000 were sent. Each slot's rate
  was rounded before the rates were added up, and most slots had under one request in a measuring window.

We ran the Grafana dashboard's queries against Prometheus during a crash, and each gave data. We have not opened the
dashboard in Grafana itself.

## Why the HTTP server is our own

We first used a library that had no limits on a request. One request to the metrics port that announced a body, and did
not send it, stopped `/health` until its connection closed. The manual says to restart a process whose `/health` fails.
A reader showed this with `curl`, and a small server of our own, with limits, replaced the library (fa9fedf).
