# Stock clients: what it took to ride out a failure

**Problem.** With their defaults, four stock clients stay with a frozen master for 5 s to over a minute, and all four
counted an `INCR` twice with no error. The figures are in [docs/clients.md](../docs/clients.md). None needed a change to
the server: settings, `ONCE` and a retry loop were enough.

## A trade needs more than `ONCE ... EXEC`
A retried trade reads the inventory again, finds the sword gone, and would answer "refused" although its own first
attempt sold it. So the examples send `ONCE ... EXEC` even for a refusal, and get the saved reply if there is one.
Answering the refusal directly makes the test's totals wrong, and leaving out `WATCH` sells a sword that is not there.
Both were tried on the redis-py example, and the test caught both.

## Making the check able to fail
A kill doubles a write only if it falls between the saving and the reply: 5 of 12 kills did so under 16 plain `INCR`
loops. That is no basis for a test. A backup that stalls for a second does it every time, since writes are made, their
replies wait, and clients time out and send them again. Without `ONCE`, players earned 935 to 1,095 coins and held
180 to 215 more, in four runs. Every example goes through that stall too.

The same shows the price of short timeouts without `ONCE`: they turn a slow disk into free coins.

## What failed
Lettuce's first run hung for 40 s on the frozen master. Addresses from its map do not inherit the seeds' timeout, so a
trade's own connection waited for its handshake with the default of 60 s.
