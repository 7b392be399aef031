# Offers to a proxy's waiters

**A node pops nothing for a proxy's client that has been waiting. It answers `-LATE`, sets one element aside for 20 ms, and the proxy looks at its client and asks again.** That replaced the vouches of [0.5.0](bugs/closed-waiter-pops.md) (3eef9570).

## The problem

A vouch lasted 150 ms. A worker that closed at a paused proxy within that time took the next job, 10 times in 10. Any term has such a window, since only a look *after* the push can show that the client was there for it.

## What an offer must not cost

0.5.0 already had `-LATE` for a silent proxy, and claims against removals. A prototype only made that the usual path. By reading, each of these would then have harmed a healthy queue, so each has a rule and a test.

| the plain way | the harm | what is built |
|---|---|---|
| Offer a key to all its waiters. | One job wakes 1,000 workers. | Offer it to as many as it has elements. |
| Offer it to one at a time. | A queue gives out one job for each round trip. | The same. A group's count is its undelivered entries. |
| Let a newcomer take what is there. | A busy worker keeps taking the first waiter's job. | Other blocking commands do not see what is set aside. |
| Answer `-LATE` whenever a waiter is woken. | A timeout, or a value of another type, costs a round trip and a turn. | Only a waiter that would take something gets it. |
| After 20 ms, offer the key to all. | A busy or distant proxy has all its waiters woken by each push, which makes it slower still. | Only that proxy counts as silent. The key goes on to the others at once, and to its own waiters as far as there are elements. |
| Hold every removal while a claim stands. | Each `XADD ... MAXLEN` waits for a round trip, and `LPOP` can starve. | A trim waits only if it reaches an offered entry, and a pop only for older offers. |

Silence is now kept for each proxy, so the waits for one no longer begin again when another stalls. And a returning waiter does not queue behind departed clients, so their removals can wait for it like any other.

A proxy still vouches in rounds below feature level 9. A node of 0.5.0 would otherwise turn all its waiters away at each push, with claims that have expired. Our nodes ignore those words.

The model `waiters` checks one waiter and a newcomer, and catches five planted flaws.

## What it costs

A job reaches a blocked worker one round trip later, and its pop is no longer saved together with its push. These are release builds on three cores of a busy machine, one run each, with four nodes and a driver in Python.

| | 0.5.0 | now |
|---|---|---|
| from a push to one of 64 blocked workers, median | 0.78 ms | 1.07 ms |
| the same with one worker | 0.75 ms | 1.34 ms |
| the longest, with the first 32 workers at a proxy that has long been paused | 1.9 ms | 22 ms |
| jobs a second in bursts of 16, for 64 workers that are all blocked: a list | 4,400 | 2,600 |
| a group | 3,200 | 2,100 |
| a group on a stream that each `XADD` trims | 1,070 | 980 |

A queue with a backlog blocks nobody, and pays nothing.

## What remains

A client can close between the look and the reply. The job was then pushed before its close, and a lone server loses it too.
