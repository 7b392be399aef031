# A crowd's requests across slots for one hot key collapse

**State:** open. Release 0.4.0 collapses too.

**Found by** an independent test of the clients (`crowd_collapses`), with no fault, and four cores for everything.

**How it shows.** 2,000 workers blocked in `BLMOVE` from one queue to lists of their own, and a producer pushed 2,000 jobs. 1,372 workers and 286 of the pushes got `-UNAVAILABLE` after 30 s. In 0.4.0, the pushes took 1.5 s.
Of 3,000 transactions that each incremented one counter and set another key, 2,302 failed. About 290 requests finished in a second with 200 clients, and 20 with such a crowd.

All six runs with 1,500 clients or more failed, and 1,000 passed in up to 32 s. With one hash tag, 3,000 took 0.5 s. The keys matched the answers, so nothing was lost.

**Cause.** By reading, only `BLPOP` and `BRPOP` share their waits at the proxy. Every other request runs a trade of its own. All of those wait for one lock, are looked at again and again, are refused after 2 s, and begin anew.

**The failed pushes** had [a cause of their own](batch-apart-at-a-lock.md), which is fixed for plain writes to one key. Beside 2,000 workers they then took 8 s, and none failed.

**Why it is not fixed.** We tried no fix. It was found too late to test a change of the order in which trades get their keys.

**Test.** `known_bug_a_larger_crowd_finishes_fewer_trades_for_one_hot_key` shows the collapse at one node.
