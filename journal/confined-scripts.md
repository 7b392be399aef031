# Scripts that go like plain writes, and batches from a whole read

**Summary.** The proxy proves from a script's text that it uses only `KEYS`, and then sends it like any write to those keys. It also parses a whole read before it sends a slot's first write.
The rule is [`confined-scripts-keep-to-their-keys`](../docs/rules.md#confined-scripts-keep-to-their-keys).

## The problem

A script may use any key, so the proxy began nothing behind one until it was answered. One connection's pipeline then made one script for each round trip to the backups, about 1,700 a second. Plain `INCR`s made 70,000.

## How the proxy knows

| option | verdict |
|---|---|
| Trust the declared keys, and let the node refuse a script that strays. | Not built. The later commands have left by then, and may have run on the stray key. |
| Learn from a script's earlier runs. | The same flaw, only rarer. |
| Send the scripts of one read as one transaction. | A stand-in made 25,300 a second over all slots, where a proof made 55,100. It alone helps scripts that build their keys, but only within one slot: 59,100 against 3,420, and 3,500 against 1,720 over all. Not built. |
| Follow the values through the compiled code. | Not built. It would also see through helper functions, but must change with every change of the instructions. |
| **Match shapes among the lexer's tokens.** | Chosen. It knows no scopes: a name is a key only if every place in the text that gives it a value gives it an item of `KEYS`. |

It proves locks and rate limiters as people write them, with `local key = KEYS[1]` or a loop over `KEYS`. It fails for a key that is passed to a function, and for `local call = redis.call`. Those scripts go as before.

[The tests](../crates/lua/tests/sandbox/confinement.rs) have 42 scripts that stray in different ways. They also splice every start of those and of the good ones to every end, and run each result that is proved.
Writing them down found the odd cases: `ipairs` returns its table, `self` and `_VERSION` get strings unasked, and a call at the end of the arguments can give several.

## How the node enforces it

It makes the same proof, once for each script, if a proxy has sent that. A flag on the wire would also cover a future proxy that proves more, but costs a word in each request, or another kind of link.
So **a stronger proof needs a new feature level.** Direct clients are not checked, since nothing of theirs rests on it. No mutant covers the refusal, since only a flaw in the proof can reach it. With one planted by hand, the script had no effect, and the writes around it ran.

Two things that the slower path did had to come along:

- A long script whose client has given up can be ended by its node, if the proxy tells it so.
- A batch is refused if a blocked client would have to be served between its commands. That test knew removals by their names, and now counts a script as one.

A batch has at most 32 scripts. One that takes a node over a millisecond is refused, and then goes one by one.

## Digests

The proxy used to send each `EVALSHA` as text, after searching that for the word `publish`. It now searches once. A text of over 256 bytes goes only after a node has answered `-NOSCRIPT`, under the same ticket.
A set of known digests for each link would spare that round trip, once for each node and script, and would still need the refusal for a flushed cache. Watched transactions and trades still carry the text.

## A whole read

A slot's first write used to leave at once, and the rest waited for its reply. Now writes wait until the session has parsed what it has read, or must wait for anything. No other client runs in between, so nobody can overtake them.
`INCR` and `EXPIRE` in one pipeline then take one round trip, and not two. Reads still end a batch: taking them in gained 0.9 to 1.2 times in a stand-in, and puts their replies in the log.

## The figures

Three alternating runs on five cores of a busy machine, with the master on one and all three backups on another. Thousands a second:

| | before | now | directly |
|---|---|---|---|
| 1 × 64 confined scripts, all slots | 1.9, 1.7, 1.5 | 26, 25, 28 | |
| the same on one slot | 1.8, 1.8, 1.6 | 39, 37, 26 | |
| the same with built keys, all slots | 1.7, 1.6, 1.6 | 1.6, 1.7, 1.6 | |
| 64 × 1 scripts of 8 kB | 14, 15, 15 | 20, 22, 21 | |
| 64 × 16 `SET`s on 16 slots | 152, 144, 161 | 148, 192, 167 | 221, 294, 285 |
| the same on one slot | 179, 176, 167 | 258, 267, 242 | 294, 268, 269 |
| 1 × 16 `SET`s on one slot | 12, 13, 12 | 19, 26, 20 | 34, 26, 30 |

The rows of `SET`s show the batches alone, and the first row the proof alone.

The same on a quiet virtual machine of 32 EPYC cores, with four for each node and for the proxy. That is 49fe681a against f52db039, which also has [threads](proxy-threads.md).

| | before | now | directly |
|---|---|---|---|
| 1 × 64 confined scripts, all slots | 2.2, 2.1, 2.3 | 76, 76, 73 | |
| the same on one slot | 3.1, 2.7, 3.4 | 61, 59, 53 | |
| 64 × 1 scripts of 8 kB | 31, 38, 40 | 81, 82, 81 | |
| 64 × 16 `SET`s on 16 slots | 238, 230, 239 | 222, 186, 243 | 430, 505, 396 |
| the same on one slot | 363, 390, 332 | 468, 439, 440 | 429, 387, 432 |

**Scattered `SET`s miss their aim of 0.6 of the direct rate.** The master is the limit, and a client's 16 writes still make about ten requests, each with its receipt. Only a request that spans one master's slots, or a receipt inside its write's entry, would change that.
