# A crowd's requests across slots for one hot key collapse

**State:** open. Release 0.4.0 collapses too, but a producer's plain pushes did not fail there.

**Found by** an independent test of the clients (`crowd_collapses`), with no fault, and four cores for everything.

**How it shows.** 2,000 workers blocked in `BLMOVE` from one queue to lists of their own, and a producer pushed 2,000 jobs. 1,372 workers and 286 of the pushes got `-UNAVAILABLE` after 30 s. In 0.4.0, the pushes took 1.5 s.
Of 3,000 transactions that each incremented one counter and set another key, 2,302 failed. About 290 requests finished in a second with 200 clients, and 20 with such a crowd.

All six runs with 1,500 clients or more failed, and 1,000 passed in up to 32 s. With one hash tag, 3,000 took 0.5 s. The keys matched the answers, so nothing was lost.

**Cause.** By reading, only `BLPOP` and `BRPOP` share their waits at the proxy. Every other request runs a trade of its own. All of those wait for one lock, are looked at again and again, are refused after 2 s, and begin anew.

**A smaller crowd fails a pipeline** (`bulk_producer`), which is a regression. Beside 600 consumers in `XREADGROUP` of two streams, about 200 of 500 pipelined `XADD`s got `-UNAVAILABLE` in both runs. In 0.4.0, all ran in 1.2 s.
By reading, a batch that meets a trade's lock is [taken apart](batched-lifetime-short.md), so each write waits for a whole round of trades, and all share one deadline.

**Why it is not fixed.** We tried no fix. It was found too late to test a change of the order in which trades get their keys.

**Test.** `known_bug_a_larger_crowd_finishes_fewer_trades_for_one_hot_key` shows the collapse at one node. No test shows the failed pushes.
