# The examples made half a trade, made one twice, and let a login go back

**State:** fixed.

**Found by** an independent test of the clients, which ran the examples unchanged under faults. All three bugs are in 0.4.0 too.

| script | what happened | cause | fix |
|---|---|---|---|
| `python_trade_reconnects` | Half a trade, or a second one, after a master's short pause | When a node leaves the map, redis-py marks its connections, and reconnects them between two commands. `WATCH` and `MULTI` are then gone. If the node has its slots back by then, it runs the rest. | Transactions use a pool of their own. |
| `go_trade_runs_twice`, `go_watch_confirms_nothing` | 13 to 19 of 42,000 confirmed transactions had never run | go-redis's `Watch` returns nil if its last attempt got `-MOVED`. The example took that for a failed `WATCH`, and chose a new name. | The example goes by its own function's result. |
| `login_goes_back` | A session went back to an older token after a cut of 1.1 s | The login repeated a bare `SET`, whose first attempt [arrived late](unseen-wait.md). | It is within `ONCE`, and the manual now asks that for every direct write. |

The first two lie in the libraries, and a server sees only valid requests. An application that uses those calls as they are still has them, so the manual names both.

**The cost.** Each login keeps a receipt for 10 minutes.

**The tests** are in [pitfalls.rs](../../crates/scatterback/tests/real/examples/pitfalls.rs). That of the login shows only that it is within `ONCE`.
