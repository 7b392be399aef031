# The node and the Rust client as doors

**A node dates its direct clients' writes as a proxy does, and the Rust client stamps its own. Neither guesses any more why a client has left. A later write waits for a departed client's keys, and for 20 ms at most for what is not known.** It replaces the node's part of [late-writes.md](late-writes.md) and [order-of-closes.md](order-of-closes.md).

## The problem

Release 0.5.0 sorted closes by their timing. Ten clients that each sent one `INCR` to a paused node and closed had nine dropped. A client that seemed to want no reply was never late, so no later write could ever pass it: its job held its slot, and its script without keys held the whole node. The Rust client's writes had no stamps, since its connections never close.

## The node (eb423631)

The driver gives the port the kernel's date of each read, and the time of its last poll for closes. A client that was open at that poll is late for nothing that has run here, so the usual write costs no system call more.

| choice | why |
|---|---|
| The sign of life is the last poll, and not the turn's time. | A pause between the two would vouch for a client that closed during it, and a trade takes that stamp to other masters. |
| A departed client claims keys, 131,072 of them at most for a node. | Slots made a job hold all its neighbours. A script also claims its slot, for 20 ms. |
| One that takes no replies for 20 ms loses its place. | It used to lose its replies after a second, since nothing might pass it. |
| `-LATE` no longer refuses the commands behind it. | Those have no rival of their own. No library retries it. |
| A reset connection's input still runs, unless it is a proxy's. | An uncontested write always runs. |
| A job still ends if its client has closed after a wait, and a write needs its key. | Otherwise the retry of a client that has timed out would wait for an endless script. |
| Without memory to search for a close, a contested write gets `-LATE`. | It used to run within 250 ms of a reply. A loader that acknowledges the refusal loses no other. |

Under gVisor the kernel gives no dates. Input then counts from its read while its socket is open, and otherwise from the last poll. That needs a kernel that reports a close. Debian 12's gVisor does not, and a paused node there undid 12 of 40 newer values, so it now refuses to start.

At a paused node, of ten each:

| | 0.5.0 | now |
|---|---|---|
| unread `INCR`s or scripts of one key that are dropped, closed at once or after 30 ms | 9 | 0 |
| newer values that are undone, in four scenes | 0 | 0 |

A loader that closes without reading 20,000 replies still loses 11,999 writes, as it does at Valkey. Its own kernel drops what is unsent when the first reply meets the closed socket.

Writes cost the node more, with the master's dates and the new clock included. On a busy machine, in two alternate runs, a pipelined `SET` took 1.9 and 1.7 µs of the serving thread in 0.5.0, and 2.1 and 2.5 µs now. A lone one took 9.9 and 9.5 µs, and now 10.3 and 10.1. Reads showed no difference beyond the noise.

## Two wrong guesses about dates

**One date cannot be both bounds** (efa12b32). The design dated a full socket's input by its client's last sign of life, so that no date lies after a close. But the retry of a large write fills a socket too. Both attempts then had dates from before the pause, the retry was confirmed, and the first attempt replaced it. We found that by reading. Now the date is the arrival, and only the sign of life is early.

**One date for a connection is too few** (25bdf832). The last read's date is safe for all earlier input, and needs no queue. But a write that was sent first could then pass for a later rival. The random test of departures found the dropped write at seed 202.

## The Rust client (87103dd8)

A caller is there whenever its request is sent, so each attempt says that. The client follows three nodes' clocks for it, with 12 small requests a second.

We kept the settling of an abandoned write before the next one to its slot. Stamps alone would let an abandoned `INCR` land behind the same client's next, which the manual rules out, and below feature level 9 there are none. Only where it is not known whether two writes meet does the later one go on after 20 ms.

A watched transaction cannot be repeated on its connection, so it counts as wanted for its first 20 ms.
