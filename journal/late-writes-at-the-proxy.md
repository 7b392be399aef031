# Late writes at the proxy

A client sends a write, gives up, closes, and writes the key again. The first write must not run last.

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
| Read a departed client's input ahead, and list its keys, as before | That made others wait for seconds behind a loader, and was the cause of nine known bugs. |

These were reasoned and not built, except for the last. Giving it up loses a protection: input that the proxy has not yet taken, because it is behind a full window or behind a command that runs alone, can be overtaken.
Such a client sends the same packets as a loader that is followed by a stranger, who must not wait for it. The first part of `untaken_write.py` showed exactly that, and has been removed.

**A crowd must not go in single file.** Clients that each write one key and close would go at one round trip each, and fall ever further behind. So a client that has itself hung up may follow a first attempt that is ahead on the same link.
If a node refuses the first and runs the second, those two change places. A client that is still connected always waits for the end.

**A client that has given up is not stopped.** It may only have ended its input, and its writes are harmless unless they are late. But in a long outage, clients that time out would then take every seat for 30 s each.
So they are dismissed while over half of the seats or of the memory is in use.

**A split transaction** is first sent as usual. If every part is late, none runs. If one part has run, the late ones are sent again with `finishes`, and the master skips only their plain overwrites of keys that have been overwritten since.
A late `HSET` or `LPUSH` in such a part still runs, since the transaction would otherwise be torn. One that has not begun when its client gives up is not begun.

**A watched transaction cannot be sent twice,** so its only attempt gets the stamp of a second one, after a fresh look at the client.

**A full socket.** A close can be stuck behind it. An acknowledged reply shows the client alive, and so do replies for which it has no room, since a close with replies unread is a reset. Otherwise the proxy reads on, for up to 16 MiB.

## Wrong guesses

- At first a full socket passed for an open one once reading on had used up its room. The reply to the first write then brought the reset, but the second write had left in the same turn (`no_further_write_begins_if_the_close_is_still_on_the_clients_machine`). Now only the oldest write goes, and the next waits until its reply is acknowledged.
