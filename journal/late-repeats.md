# Late repeats, and the proxy's other late writes

Release 0.2.0 had seven known ways in which [the proxy](late-writes-at-the-proxy.md) let writes change places or dropped them. The fixes are 7552abda, 1d9fbdc6, 2232c05e and bfbea80a.

## No grace for a repeat

A write that had been late twice was vouched for 20 ms into the future, or a hot key would have starved it. But a client that has waited can give up at any moment, so all of that time was a window.
Without a grace, a repeat is late whenever another write arrives while it is on its way. So some writes must wait for it.

| option | verdict |
|---|---|
| A shorter grace | It is still a window. |
| No grace, and nothing else | A distant proxy never writes a hot key. |
| Writes on one link never conflict with a fresh stamp | That is sound, but does nothing between proxies. |
| The master keeps the key for one repeat at a time | Each late write costs the key a round trip. Those that wait become late in turn, so a busy key might never recover. |
| **The master keeps the key, and holds only what was sent later** | This is the choice. All that are late together run in one round. |

Only the last was built. A write can be the successor of another only if it was sent after that one's client was last seen. So a repeat says how long the proxy has had it, and on a kept key it counts from then, and not from when it ran.
The guarantee therefore speaks of values that were *sent* since the close. One that was sent before is concurrent with the abandoned write, and was no newer value even if it ran later.

Keys are kept only for a repeat that was fresh when it left, so a first refusal, a watched transaction and a client that has given up hold up nobody. If the next repeat never comes, others wait for 20 ms and an eighth of the time that the write had waited, 1 s at most.
A node of 0.2.0 keeps nothing, and would refuse the longer stamp. The proxy learns that from `CLIENT CLOCK 2`, and gives such a node the old grace.

**The audit's case is still not traced.** Its client gave up after 22 ms, and there were two guesses: this grace, and a late tick of the kernel.
We timed 92,864 closes after 22 ms, on a machine with a load of about 50, and the kernel never counted less than 20. So the grace is the likelier, the more so since each move to a returning node makes waiting writes late once more.
A wait of exactly 20 ms has no slack, though, so a close now counts as giving up from 15 ms on. A third window was found by reading: a client that filled its socket after a wait got a new grace for its old writes.

## A crowd and a refusal

From four departed clients on a key, each write followed the last on its link without waiting. If the node refused one and ran the next, they changed places.
Single file would be safe, but a crowd would fall ever further behind. Now a stamp says since when the writes that it follows were sent, and the node refuses it if it has refused anything on that connection since.
That is always safe, so the threshold went, and connected clients follow too. A time in each session broke the bound on an idle connection's size by 5 bytes, so connections share 32 of them.

**That exposed an older flaw.** Clearing the attempt of a script or transaction woke its followers, which left before it did. `untaken_write` then lost 2 of 60 newer values, and 2 of 700 in a longer run, where 0.2.0 lost none. It is 0 of 700 since bfbea80a. The simulator has no such jobs, and could not show it.

A close that reaches the proxy after the newer write stays [a limit](late-writes.md#what-no-server-can-do). Until then the older write is an open client's, and may lie behind a blocking pop or unread replies. A stranger who sends the same newer write must not wait for that.

## The order of closes

Epoll reports a connection's close when it is accepted, and the proxy put all those first. It now goes by the kernel's date of the last data, as a node does. Reads take that date along, since a session may have read the data before the close is seen.
`close_order` replaced 60 of 160 values with 0.2.0, and none now. A Unix socket has no dates, so only the listener's place among the events is known.

The same script had failed unnoticed in a second way, with 40 of 40 values. A deep pipeline that waited behind a departed client was excused for ever. That now lasts only while its socket is full.

## The loader's lost write

Eight half-closing loaders of a hot key shared one core with the cluster and 14 busy loops. Of 88 loaders, 17 lost a write. In the first trace, the loader had ended its input after 52 ms.
Its close then lay behind a full socket for 2.4 s, since the proxy read on only after a `-LATE`. That came 260 ms after the last reply, and so the close looked like a timeout. The proxy had made the evidence itself.

Now a session that has stood still for 20 ms reads on, for up to 8 MiB and while under a quarter of the memory is in use. And a loader's silence counts up to its close, and not up to the verdict.
The same load then cost 1 loader of 64 a write, and 9 of 80 in a traced run on a busier machine. In each trace that we read, the proxy had had hardly a turn on the core for over 250 ms while the socket was full.
That is what a paused proxy sees of a loader that has timed out, whose write must not run, so it stays in the guarantees.
Keeping back the last byte of a reply, to send as a probe, would tell the two apart. But it would delay that reply, and nearly all these losses were of a first write. It was not built.

The cost is that loaders of one key now run in the order of their closes, and no longer side by side. One waited for over 30 s in that run, and had its writes refused. So the time of a client that has hung up does not run out while such a line advances.

## A departed client that holds up others

It was dismissed after a second, with all its commands. Now the input that it has left is only vouched for until that moment, and the masters refuse just the writes that another has really passed.

What is left are pairs of clients that send the same packets.

| the packets | one client | the other | we serve |
|---|---|---|---|
| A pipeline and the end of input, with no reply read. Then another's write of its key. | It will read later, and wants its write to run first. | It never reads, and the other write must not wait for ever. | the other write, after a second |
| A write, a wait and a close, in a long outage | It has ended its input, and still reads. | It has timed out, and needs a connection for its retry. | the second, once half are in use |
| A long line of writes to a key, each with a close | One client, which needs their order | Strangers, who need the proxy to go on accepting them | the strangers, once half are in use |

For the first, a node runs the rest without replies. The proxy keeps the replies and refuses the write, as its tests have demanded since 0.1.0.
In the third, waiting until no connection is left would keep the order, but would turn away the next clients, whose writes are then lost without their knowing. A write that goes first is never acknowledged.
We first put the last two in the guarantees. A reviewer objected that waiting would serve both clients for as long as any room is left, so they are a known issue.

## The rest of a split transaction

A late part is to act as if it had run before the newer writes. That can be computed where those have overwritten something. So the master also remembers which fields and members were set or removed, in a ring of their own, where a large `HSET` pushes out no key.
Any command but a script is skipped if all its keys have been overwritten. The first version hashed the key anew for each member, and the test of costly requests found one that took 1.2 s.

**A push after a newer push stays a known issue.** Skipping every command on a changed key would tear transactions on each hot counter. Only intents that are saved before the first part runs can serve both.

## Two values that the audit lost at ed08881d

One client sent a `SET`, closed at once and went on at the same proxy. The other gave up on a watched transaction and went on at the node. The audit suspected that its own forks had held the closes back.

**They can.** A Go program with 1,000 sockets and a heap of 300 MB forked every 50 ms, on three cores beside up to 45 busy loops or a loaded cluster. Of 45,828 closes, 1,632 were held back, 29 for over 8 ms, and the longest for at least 18 ms. No `shutdown` was.
We had thought that a hold must last until the newer write's reply, 37 and 48 ms. That was wrong: one of 9 ms lost a value that was acknowledged after 177.

Then 64 clients that never fork left writes at that build, with six nodes. In the runs with a hold, a quarter of the closes were held back by a copy of the socket. These are the values that were replaced.

| run | hold | at once, held | at once, prompt | watched, held | watched, prompt |
|---|---|---|---|---|---|
| 15 busy loops | 20 ms | 0 of 1,698 | 0 of 5,031 | 103 of 1,688 | 0 of 5,087 |
| and moving slots | 20 ms | 15 of 2,505 | 0 of 7,928 | 124 of 2,685 | 0 of 7,835 |
| 30 loops, moves, and pauses of the proxy of 10 to 60 ms | 8 ms | 9 of 2,058 | 0 of 6,098 | 1 of 2,042 | **2 of 6,018** |
| the same faults | none | | | | 0 of 8,195 |
| the same, at 97c73b1c with a trace | none | | | | 0 of 15,354 |
| that again | 8 ms | 0 of 1,314 | 0 of 3,947 | 0 of 2,642 | 0 of 7,800 |

So a held close can cause both, though nothing shows that it did in the audit's run. **But the second case also came twice without a copy, and that is not explained.** Both clients had waited for 30 ms, had read no reply, and had had their data acknowledged.
Reading the proxy's and the node's paths found no flaw. The traced runs prove little, since even held closes lost nothing in them. Three guesses are untested: the kernel's ticks stood still, so that the wait looked like none; a reply that TCP had yet to send passed for an acknowledged one; or the client's kernel delayed the close.

## Cost

`scatterback-bench sidecar speed --seconds 0.7` ran three times each, in turns, on a quiet virtual machine with 32 cores. It compared 5fd96c81 with the four commits above on top of it. These are the medians and ranges of nine rounds, and all ranges overlap.

| | before | after |
|---|---|---|
| lone `GET` through the proxy, µs | 75 (59–82) | 75 (68–97) |
| lone `SET` | 291 (218–309) | 272 (246–319) |
| pipelined `GET`s, thousands a second | 832 (712–906) | 843 (795–901) |
| pipelined `SET`s | 241 (169–257) | 227 (173–255) |
| the same directly | 481 (408–506) | 522 (387–562) |

`HSET`, `SADD` and `ZADD` now hash and note each member, which was not measured.
