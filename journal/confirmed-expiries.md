# Expiries that the jurors have confirmed

**Summary.** A master's clock could leap between its jurors' answer and the request that this confirmed, and the request then deleted a key early. Now nothing expires until the jurors have answered a question from after its deadline.
The other case that was left, a date that is named just after a step back, stays.

## The leap

A request was confirmed as of its arrival, but ran by the time of its turn. Behind a blocked or long request those are far apart. A leap that ends the lease shows before anything runs, so the harm was at most 40 ms, or 250 ms without spares.
The scene `clock_leaps_after_the_jurors_have_answered` shows it with the mutant `ExpiryUnconfirmed`.

[We had thought](lagging-masters.md#lifetimes) that the whole request would have to run by the time of its confirmation. But only one direction does harm, and only for deadlines that lie between that time and the present.

Only the last option was built.

| option | against |
|---|---|
| Run each request by the time of its confirmation. | `SET k 1 PX 100`, `BLPOP q 1` and `GET k` in one pipeline would find the key. `TIME` could go back. |
| Hold a request until every deadline that it finds passed is confirmed. | In a hash with a deadline in each millisecond, the next has passed by then. With a round trip of 1 ms it never runs. |
| Hold it once, and keep its first time, as scripts do. | Any write to the key outdates that time, so a hot hash takes one write in each round trip. |
| **Hold it once, and then judge only expiry by the confirmed time.** | Chosen. The requests behind it in that turn do the same, so a pipeline waits once. |

A view notes the latest deadline that it has taken for past, and one comparison after each request checks that. A job or a trade brings that number to its last step, and waits there. A job runs again if the time has meanwhile been corrected to before it.
The sweeps already went by the confirmed time.

Two things followed.

- **A lifetime of 0 is no longer the present time,** which might not have been confirmed, but a deadline that has always passed.
- **`SCAN` left out a key by its own look at the clock.** It now leaves out only what its look-up has found gone.

**The price.** A request waits one more round trip if a key that it reads has expired since the last confirmation. And one that has waited can see a field that has expired during that round trip, beside a write from just after. Keys may expire late, so we accept that.

**What is left.** Within that window a leap still shows in `TTL`, `TIME` and the idle times of a consumer group, which delete nothing.

## The two minutes

The servers' clocks step back by 5 s. A client then sends `PEXPIREAT k D`, where `D` is 10 s ahead of the old date.

| one history | the other |
|---|---|
| The servers are wrong. The client's clock has not stepped, or it has asked for `TIME`. It means 10 s, and the manual of 0.5.0 promises that. | The client's clock has stepped too. It means 15 s. |

Every byte and every clock at the servers is the same in both, until after the tenth second. The key is there in the twelfth second or it is not, so one client is served wrongly.

We looked for evidence that would tell them apart, and for a way to put the choice off.

- **The proxy's clock** says nothing of its clients'. Only `ONCE` shows a client's own clock, and stock clients do not send it.
- **Whether the clocks return** decides every date that lies beyond the two minutes, because [it is stored as a date](dated-deadlines.md). It comes too late for the others.
- **Taking the later meaning** never ends a key early. But after a step of an hour, a right client's lock of 5 s then lasts until the clocks return, or for that hour. We had that at feature level 9, and the audit reported it as a broken promise. `a_date_that_is_named_while_most_clocks_are_behind_comes_on_time` keeps it from coming back.

So the promise stays. No lifetime is affected, only a date: a lock that is set with `PX` is safe in both histories.
