# Waking clients that are blocked across slots

**A master tells the proxy when a key is written, and the proxy tries the blocked command only then.** 4,000 idle clients in `XREAD BLOCK` or `BZPOPMIN` took 3 cores while they polled every 50 ms. They now take 0.3 to 0.4, in single runs on a busy machine.

| option | verdict |
|---|---|
| A harmless blocking command for each key. | It takes a link for each key. Not built. |
| **One link for each master, on which it names written keys (`CLIENT BELL`).** | Chosen. A needless ring costs one trade, so a bell also rings whenever its key may have changed unseen. |

A ring wakes one waiter of each kind, and then twice as many while they succeed. So one element does not start a trade for each waiter.
A waiter's claim on a key now names the type that it waits for, so that one of another type holds up no removal.

`BLPOP` and `BLMOVE` keep [their own wait](offers-to-waiters.md). Below feature level 11, the proxy still polls.
