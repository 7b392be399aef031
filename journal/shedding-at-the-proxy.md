# Overload at the proxy

**Summary.** Clients that time out, close and come back kept a proxy down after a burst. It now serves the newest first, and leaves out what it has not sent when a client gives up.
The rule is [`overload-drops-the-given-up`](../docs/rules.md#overload-drops-the-given-up). Patient clients only wait.

## The scene

6,000 clients make 10,000 requests a second. For 2 s they send as fast as they can, and the proxy is stopped for the second of those. Each closes after 0.5 s without a reply, and sends again on a new connection.
That is 12,000 connections a second, at about 160 µs each on two cores of a busy machine. With `SET`s, no reply came in time for the remaining 8 s.

There were three lines, and in each everybody waited for longer than 0.5 s.

| the line | what ends it |
|---|---|
| The proxy's own threads are the limit. | A thread begins 64 connections in a turn, [the newest first](../crates/proxy/src/hall.rs). Whoever is answered keeps its connection, and is cheap again. |
| The writes that closed clients have left on a hot key keep their order. Between threads each waits for the last one's reply. | One who gives up in that line does not join it, unless its master is in an outage. |
| A master is the limit, and the requests wait on its links, where no close can recall them. | [A gate](../crates/proxy/src/gates.rs) lets in as many as it answers in a tenth of a second. |

## What lost

| option | verdict |
|---|---|
| Refuse new connections with an error while the proxy is behind. | Not built. After a deploy, 6,000 clients that would all be served within a second would get errors. |
| Stop accepting, and let the kernel drop them. | Not built. A client whose last packet of the handshake is dropped sends its write all the same, and that can arrive seconds after its close. |
| Do the closed clients' writes last, and drop none. | Not built. Later writes to their keys wait for them, and a hot key is everybody's. |
| A gate that always works. | Not built. It cannot tell a long line from a slow disk, and would starve a master that answers thousands at once every 150 ms. That clients give up is the proof that waiting does harm. |
| Send a write that must follow another on that thread's link. | Not built. It spares the round trip, but each change of thread still waits for a turn, and turns are long just then. |
| Give every connection that has closed already to the first thread (f52db039). | That thread drowned while the others accepted for it, until the process had no files left. They now go to each thread in runs of 1,024. |
| Tell a long line from an outage by how many writes of its slot have ended meanwhile. | Built first. It missed the lines that move slowest, and those behind scripts. |
| Open the gate after a tenth of a second without an answer. | Built first. A crowded machine has such gaps, and each let in half a second of work. |
| Begin a connection that has closed at once, outside the 64 (a385bc51). | A turn then took over 0.5 s, so the next thousands had closed before they were accepted, and nobody could tell that they had waited. They now go first, but within the 64. |

**The price** is an exception to the promise that an abandoned write runs unless it is contested. It needs a client that has waited for its reply, and so knows that the outcome is open.

**The rig hid a flaw.** On Linux, unread data takes the date of the close behind it, so no client in the hall seemed to have waited, and a crowd of unconfined scripts never recovered.
`TCP_INFO` tells the times of the last data and of the last acknowledgement apart, also after a pause of the proxy. That crowd now recovers in 2 to 4 s.

**A line across threads.** A tester's 1,200 clients on six hot keys across slots stayed down after a pause of 2 s. Their line moved 30 writes a second, on one thread at a time.
The other threads saw no answer, took that for an outage, and let it grow. Threads now share when a master last answered, and the sweep cuts a line that formed before the overload showed.
In three runs the answers were back within 2 s. In two of them, some patient request still waited 6 to 8 s, and we do not know why.

**A wrong guess.** We expected waiters that were woken again and again. A count showed under 100,000 waits for as many connections. The time went to the kernel, and a fifth to `malloc`.

## A crowd that leaves

15,000 idle clients are killed at once. Another client's longest wait was 560, 1,180 and 540 ms with one thread, and 410, 750 and 470 with four. Closing at most 256 in a turn made that 290, 220 and 300. The machine was very busy.

## Memory

With `--buffer-memory 128MiB`, this is the most that the process held, in MiB. Each is one run of 4 s, in which clients send for as long as their sockets take it.

| | before | now |
|---|---|---|
| an outage; 2,000 clients pipeline transactions | 2,338 | 161 |
| 1,000 pipeline requests across slots | 1,177 | 135 |
| 500 pipeline `SET`s of 10 kB | 272 | 95 |
| the same, and each reconnects every 0.5 s | 313 | 141 |
| 1,000 do that with small `SET`s | 316 | 236 |
| no fault; 200 read none of their replies of 1 kB | 299 | 187 |
| the same with 100 kB | 430 | 319 |

- A transaction was charged 512 bytes, and its futures took 14 kB. An `async fn` that takes a future holds it twice, so those now take it pinned.
- The copies on the links had a limit of their own. They now count with the rest, and clients wait once requests take half.
- Each connection had a buffer of 16 kB. It now reads onto the stack, and keeps what has come. 6,000 clients took 194 MB in that scene, and now 108.
- Unread replies wait in pieces of 64 kB, where one buffer used to double.
