# A hunt among users, notifications, large requests and the collector

**Summary.** A tester who had written none of these features tried them on real processes at 059fc3cc. No confirmed write was lost, no key was shown to a user without the right to it, and no event was missing at a subscriber that stayed open.
Four faults were found and fixed. Each has a test that fails without its fix. All runs were of the optimised development build, on four cores of an overloaded machine, with a `failure-timeout` of 2 s or more.

## What broke

### A wait for two million keys held up its node and its proxy

The limit on arguments had risen sixteenfold for all commands, but only jobs go through their words in steps. We sent 46 kinds of request with two million arguments, and timed another client's `PING`.

| request | at a node | at a proxy |
|---|---|---|
| `BLPOP` | 2.4 s, and 1.8 GB | 11.4 s |
| `XREAD BLOCK` | 0.5 s | no answer in 15 s |
| `CONFIG GET` | 0.4 s | 0.04 s |
| `WATCH`, and the commands that subscribe | up to 0.2 s | 0.5 to 0.8 s |
| 22 commands on data, and scripts | 0.05 to 0.4 s | 0.1 and 0.2 s, for the two that were tried |

By default, a node that is stuck for 0.35 s is declared dead. Now a command that blocks, or is not about data, has the old limit of 131,072, by one check in the table of commands.
Registering a wait in steps would have served nobody. The last row stands: two million keys take up to 0.23 s of one turn, which leaves a slow machine little slack.

### A large request across slots never ended

[An `MSET` of a million keys](large-requests.md#arguments) had got no answer in 200 s. It got none in 130 s here, with the limit on keys taken out, and its home was made to print why it began again.
Three attempts reached their votes, and were given up after 43, 34 and 42 s: one after a silence of 646 ms, and two after a refusal. Participants had let loans lapse, and had many turns of 0.2 to 0.56 s.

A home's patience grew with its attempt's age, but only up to 640 ms, and a loan outlasts its home's silence by twice that. So any attempt that lasts longer than the time between two such stalls begins again for ever. The limit of 500,000 keys only moved that to a slower machine.

| option | verdict |
|---|---|
| A larger bound for all | Small requests would keep their locks for longer in every fault. Not built. |
| Cheaper turns at the participants | 41% of their time was in one loop, probably the walk through a bucket of recent writes. That would move the threshold too. Not built. |
| **An attempt with over 256 KiB waits for a quarter of its age, up to 4 s** | Chosen. Nothing changes in its first 2.5 s, and a death still frees its keys by the next map. |

We had guessed that the home's own turns were too long, since it holds two million words. It had only two of over 0.2 s.

With all nodes paused for 1.5 s after every 10 s, an `MSET` of 500,000 keys was refused after 93 s before the change, and was answered in 24 s after it. That is one run each. With only two participants paused, for 1 s, both took about 44 s.
The limit on keys stays: a million need more than the least `job-memory`, and were not tried again.

### Closures kept their garbage

The collector took every closure, iterator and coroutine for a root. So a loop with `pcall(function() ... end)` or `gmatch` over 250,000 strings of 3 kB ran out of 512 MiB, where Valkey answers.
It now follows them as it does tables. Their own few bytes stay, since their ids are not used again.

### A subscription outlived its command

After `ACL SETUSER u -@all`, the user's subscribers went on getting messages and the events of its keys, as in Valkey. But we promise that no old right is honoured. A subscription now lasts as long as its command would be allowed.

## What held

| what | count |
|---|---|
| Scripts that keep values among garbage, in tables, iterators, coroutines, metamethods, error handlers, varargs, `loadstring` and a function | 21 of 23 gave Valkey's answer. The other two are above. |
| Scripts of 25,000 random commands, in one slot and across slots, whose views move | 6 gave Valkey's replies and data, which two crashes left as they were |
| Each key's events beside Valkey's, at two proxies and two nodes, with trades, convoys, jobs, expiries and a user who sees half of the keys. Between and during: port threads, restarts, crashes, a pause, a drain, a new node, a restart of everything, and a roll from 0.5.0 | 268,499 events in 18 rounds, none missing, repeated or out of order at an open subscriber |
| `expired` for 100,000 keys at once, after a crash, a restart and a restart of everything, for keys that are being read, and at full memory | 114,900 keys, each once at both subscribers. The 100,000 took 1.0 s, and the others at most 0.16 s. |
| 400,000 writes beside two subscribers that do not read | Three others got all their 266 messages. |
| A user with one command and one prefix, through a proxy, beside Valkey | 142 of 144 alike. The others are `EVALSHA`, as documented. |
| Five ways to revoke, for six kinds of blocked command at a proxy | None of 90 clients got an element. |
| 121 changes of rights and three crashes under 16 writers, with long scripts, transactions, convoys, pipelines and `ONCE` | 204,692 confirmed increments. No counter was below those, or above those plus the ones in doubt. |
| 20 nodes with TLS, and `local down` and `up` | 630 of 630 checks just after a change, and 8,000 events. Users and the setting were kept. |
| 22 commands with a secret value | None was in the slow log. No key's name was in the metrics. |
| 1,693 users, and 200 passwords of a user with `nopass` | A clear refusal at the limit. The proxy closed its links for deleted users, and opened none for each password. |

## Worth knowing

- A restart moves slots. So with writes across slots under way, it closed all subscribers to events in two of five runs, which the manual allows under "a slot moves".
- A proxy's subscriber that does not read is closed only when the proxy's `buffer-memory` is full. One held 186 MB.
- Not tried: cuts of the network, clocks that step, and client libraries.
