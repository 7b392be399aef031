# A blocking read within `ONCE` seemed to get no answer

**State:** not a bug of the product. The simulator's client was wrong.

**Found by** the simulator, in seed 1754 at 66e8a607.

**How it showed.** With long requests, a client repeated `XREADGROUP ... BLOCK 3` within `ONCE` for 8 s after all faults had ended, and got no answer.

**The cause.** The request never blocked, since the stream had entries for it. It had become a [job](../jobs.md), which that world slows down to a step in 0.8 ms. The client reset its connection after 13.4 ms, and the job took 14.5.
A job ends with its connection, so each attempt began anew.

**The fix** is [in the simulator's client](../changed-fault-tests/hasty-client.md).

| option | why not |
|---|---|
| Let a job within `ONCE` outlive a reset, for the next attempt to take over. | It would hold its keys for a client that may never return. A pop would also take an element for a worker that has gone. |

This was argued, and not built.

**The test** is `a_client_that_gives_up_sooner_than_its_job_ends_is_answered_in_the_end`. The seed passes with the fix at its commit.
