# How a key expires while writes are refused

**Summary.** A read that finds its key expired must record that with a write, because the key's next owner may have a
slower clock and would bring the key back. So while a cluster refused writes, for lack of machines or of disk, such a
read got `-TRYAGAIN`, although we had promised that reads go on. Now the cluster map carries an *expiry watermark*, a
time that every node's clock has passed. A key that expired before it needs no write. At first two clocks could advance
it, the master's and the coordinator's. In an audit both ran on one machine whose clock was set ahead, and all 139 test
keys expired early. The watermark now follows the slowest clock of all nodes.

## The options

Two scenarios of [the audit](audit.md) failed on the refused reads. At first we only wrote them down as a limit.

| option | verdict |
|---|---|
| Answer "not found", and write nothing. | The key can return. This is the mutant `ExpiryWithoutWrite`. |
| Let no key expire while writes are refused. | That is linearizable, but an expired session would be let in. |
| Record a time for each log, which later owners apply as they replay it. | That needs care in every replay and every move. |
| **Record one time for the whole cluster, in the map.** | Chosen, and the only one built. |

## How it works

Any later owner of a slot has a later map, and so knows the watermark. A read that finds a key which expired before the
watermark can therefore answer "not found" without a tombstone.

A read that finds a key which expired after the watermark gets `-TRYAGAIN`. Its master then asks for the watermark to
advance, in its answers to the coordinator's pings, and that takes a few tenths of a second. We first held the read
meanwhile. But that holds up every request behind it, and for seconds if a clock is wrong. A cluster that takes writes
never moves the watermark.

## The first attempt lost data

A watermark in the future expires keys on every node, and cannot be taken back. We knew that, so the first attempt
(dcce667) moved it only as far as the earlier of two clocks, the master's and the coordinator's. But in the layout that
our own manual sets up, those two can be on one machine. The audit made that machine's clock a day fast for a second,
and 139 keys of 139 on *other* machines were gone.

The watermark now follows **the slowest clock of all nodes that are up**. A majority of the clocks would do as well
against one bad clock. But with a majority a mistake costs data, and this way it costs a retry.

## What is left

A slow clock anywhere in the cluster puts such reads off by as much as it is slow. Without a coordinator they are
refused as before. If every node's clock jumps ahead while writes are refused, keys expire early, as they would anyway.
The watermark then lies in the future, and is [brought back](bugs/future-watermark.md) once writes work again.
