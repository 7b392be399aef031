# Late writes at the proxy

A client sends a write, gives up, closes, and writes the key again. The first write must not run last.

[A later entry](late-repeats.md) replaces the grace for repeats, the crowd of four and the dismissal of those who hold up others. [Dates](the-proxy-as-a-door.md) replace the vouching.

## The problem

Up to release 0.1.0 the proxy tried to keep that promise alone. It judged each close, stopped the client's writes, and made later writes wait for whatever a departed client might still run.
That took eight files and ten timers, and every review found another path that had no judgement: a close after `QUIT`, one during SIGTERM, an `EVALSHA` whose text had to be fetched, a transaction without keys.
It could do nothing about a write that had already left, so a timeout just as a failover ended replaced 121 of 576 newer values. It also refused healthy clients that had only ended their input.

## The rule

The proxy now only vouches, and the master enforces (`no-late-writes`). Every attempt at a write passes one function, `Pipeline::clear_claims`, which does three things.

1. **It waits for the earlier writes to its keys whose clients closed without waiting.** No master refuses those, so only their order protects the client's next write.
2. **It stamps the attempt** with the time until which the client is known to have wanted it, in the master's clock.
3. **After `-LATE`, it looks at the client's socket,** and sends the write again unless the client has given up. Where no master checks a stamp (a flush, a message, a script outside `ONCE`, a node of release 0.1.0), every expired stamp counts as late.

## Decisions

**Dating a request without a pulse.** A stamp may not count from the read, since the proxy may have stood still before it. Release 0.1.0 woke every 25 ms to notice its own pauses.
Now each connection remembers when its socket was last read empty, and whatever comes later was sent after that. If that is over 10 ms ago, the kernel is asked when the data came. So a busy client costs no system call, and an idle one three for a write.

**Order by key, and only behind clients that have hung up.** The options were:

| option | why not |
|---|---|
| All held writes of a slot in the order of arrival | One key that is not back yet would hold up its whole slot, and a hot key might never leave single file again. |
| The same, only behind clients that have hung up | A split `DEL` that waits for one dead master would hold up every slot that it names. |
| Skip a late overwrite, as for split transactions, for clients that closed at once too | The master dates a write by when it ran. Of two such clients, the first would make the second's write look late, and the order would be wrong every time. |
| Order only what the proxy has taken | This was the first design (becff7e7). It lost a protection that release 0.1.0 had promised, and over a dozen passing tests had to go. |

The first three were reasoned and not built.

**Input that has not been taken** is therefore listed too. Once a close has arrived, all the input before it has, so it is bounded. It counts as writing everything until a task has looked through a copy of it, and then each key is listed until its last use.
All of it has the place in the order that the close has. A stranger who writes such a key waits for the loader, up to its timeout: 1.1 s behind 2,000 transactions, and up to 0.16 s on other keys, on a busy machine.
A departed client is dismissed if it keeps others waiting by not reading its replies, or if it may write any key and an outage holds it up. That takes no timer of its own.

**A crowd must not go in single file.** Clients that each write one key and close would go at one round trip each, and fall ever further behind. So a client that has itself hung up may follow a first attempt that is ahead on the same link, once four are listed for the key.
If a node refuses the first and runs the second, those two change places. A client that is still connected always waits for the end.

**A client that has given up is not stopped.** It may only have ended its input, and its writes are harmless unless they are late. But in a long outage, clients that time out would then take every seat for 30 s each.
So they are dismissed while over half of the seats or of the memory is in use.

**A split transaction** is first sent as usual. If every part is late, none runs. If one part has run, the late ones are sent again with `finishes`, and the master skips only their plain overwrites of keys that have been overwritten since.
A late `HSET` or `LPUSH` in such a part still runs, since the transaction would otherwise be torn. One that has not begun when its client gives up is not begun.

**A watched transaction cannot be sent twice.** If it is late and its client is still there, it answers nil, as for a lost watch.

**A loader's close cannot be dated,** since it waits behind a full socket. Until a loader has had no reply for 250 ms, or while it waits behind another, its oldest write runs even if it is late, and the reply shows whether it is there.

**A full socket.** A close can be stuck behind it. An acknowledged reply shows the client alive, and so do replies for which it has no room, since a close with replies unread is a reset. Otherwise the proxy reads on, for up to 16 MiB.

## Wrong guesses

- At first a full socket passed for an open one once reading on had used up its room. The reply to the first write then brought the reset, but the second write had left in the same turn (`no_further_write_begins_if_the_close_is_still_on_the_clients_machine`). Now only the oldest write goes, and the next waits until its reply is acknowledged.
- A write that had been late was sent again with 20 ms of grace, as first planned. As a failover ended, that replaced 12 of 618 newer values. The first repeat now has none: 0 of 1,516. The owner's start was made more exact at the same time, so the two gains were not measured apart.
- A watched transaction got such a grace at its only attempt. A run with overloaded cores lost one value of 1,532 in a way that fits this.
- A script went in a task of its own, and so left after a plain write that had arrived just behind it. With random pauses, that replaced 2 values in 8 runs of about 300 closes at once each. A trace of one showed the close being noticed 2 ms after the later write was taken, so nothing had ordered the two. A job's first attempt now leaves at once. A close that late still leaves retries unordered.
- With 20 ms for loaders too, eight healthy loaders of a hot key lost 1 write of 160,000. With 250 ms, that still happened in 2 of 23 runs at a load of 75 on 32 cores, and has not been traced.

## In the simulator

The core reads no clock and touches no socket, so the simulator runs it as it is, behind the trait `Host`. The alternative was `turmoil`, which would have run the tasks too, but in a second simulator with no real nodes. So jobs, such as split transactions, are still tested only with sockets.
Four seeds of 25 have a story with two proxies, whose clients time out, close at once, half-close and flood. Each write appends its number to a key, so the last value shows what ran and in which order.

Five mutants are each caught within 60 seeds. A sixth, which dated a request by its read, escaped 600 and was dropped: it matters only if a client times out within 20 ms of the end of a pause, and no test covers that.

The story found three things.

- A loader's silence was counted from its request's date, which reading a full socket renews. So behind a paused proxy, a loader that had long given up had its oldest write run (3 of 1,500 seeds).
- A socket that had once been full stayed so in the judgement, and a later close at once passed for a timeout (30 of 882).
- **A master whose clock has stood still** takes the stamps from before and during that pause for later than they are, and runs an abandoned write (2 of 1,500). It has [since been fixed](late-writes.md#a-master-whose-clock-has-stood-still).

## Cost

Processor time of the proxy for each request, with 50 clients and pipelines of 32, against the same nodes. Each is the median of five alternating runs, on a busy machine.

| | release 0.1.0 | becff7e7 | with a dense table of tickets, and smaller batches |
|---|---|---|---|
| scattered `SET`, quieter | 1.88 µs | 2.32 µs | |
| scattered `SET`, busier | 3.18 µs | 3.73 µs | 2.88 µs |
| `GET`, busier | 1.82 µs | 1.65 µs | 1.76 µs |

Scattered writes mostly wait for memory, and the first core made each batch larger. The two remedies were measured only together. Lone requests differed by less than the noise.

With input listed ahead again (718e50df), a third series of runs gave 3.60 µs for a scattered `SET` against the old proxy's 3.24, 1.63 against 1.50 for a hot key, and 31.5 against 33.6 for a lone one.
So pipelined writes are between 9% cheaper and 11% dearer, and only a quiet machine can say which. Reads no longer compare, since the nodes now confirm those of the old proxy with their backups.

## A full socket with little in it

`no_further_write_begins_if_the_close_is_still_on_the_clients_machine` failed in 5 of 60 copies that shared eight cores: one later batch was sent for a client that had closed.
A socket passed for open if under 32 KiB were unread. But Linux merges packets, and charges the socket for the whole until its last byte is read. In all 13 traced failures, reading on had stopped with between 2,966 and 27,648 bytes left, and the close never came.
A bare pair of sockets showed a window of zero with 914 bytes unread, which held 95,666 of the buffer's 131,072.

| option | verdict |
|---|---|
| A lower threshold | One byte can hold the window shut. |
| A socket that was full stays so until it is read empty | It misses one that filled between two looks. Not built. |
| Ask for the window (`tcpi_rcv_wnd`) | Only recent kernels report it. Not built. |
| Ask for the memory in use (`SO_MEMINFO`) | Chosen. The kernel shuts the window only when over half is in use. |

Nodes look at their clients' sockets with the same function, so they had the flaw too. A look costs one more system call if something is unread, but under 32 KiB.
The test is unchanged, and passed in 150 of 150 such copies. `a_socket_that_holds_its_sender_back_is_full_however_little_is_unread` fails without the fix.
