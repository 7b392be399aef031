# Peer connections: healing, bulk and idling

The machine was shared throughout, so trust the ratios more than the figures.

## After a partition
TCP doubles its wait with each retransmission, so a connection stays dumb long after the network is back.
Messages may be lost anyway, so we drop such a connection (`TCP_USER_TIMEOUT`), and give up an attempt to
connect after 200 ms. Two drivers exchanged a message every 100 ms, and a firewall dropped their packets
for 18 different times from 0.3 to 6 s. The longest wait from the healing to the next answer:

| timeout | longest wait | commit |
|---|---|---|
| 600 ms | 365 ms | 7aef639 |
| 400 ms | 417 ms | not committed: the same code with another constant |
| 200 ms | 235 ms | fdcfb53 |

We had expected 400 ms to be enough. But the kernel counts from its first retransmission, which comes after
a probe, some 400 ms after the message. Only at 200 ms does it give up before the next long gap.

The timeout also ends a connection whose reader has had no room for that long. Bulk connections therefore
get 1.2 s, and may take up to 0.8 s longer to heal (reckoned, not measured).

## Bulk
A frame carries its payload apart from the encoded message. The sender passes it to `writev`, and the
receiver reads it into the buffer that the message keeps. From one thread to another, 32 pieces in flight,
and one run each: 4.3 GB/s with pieces of 20 kB, 4.0 with 200 kB and 3.3 with 2 MB. That is about what a bare
TCP stream does on this machine, so we tried nothing else.

## Idling
An idle node made the fewest system calls that it could, yet 1,000 of them took 13 cores. A profile of 100
showed why: 119 wake-ups a second for each node, at 76 µs each with cold caches.

Masters now renew on multiples of the interval, and not an interval after their last renewal. Nodes on one
machine share its clock, so a backup's three renewals and its own arrive together. Alternating runs of 200
nodes, at a load of about 45:

| renewals | cores | wake-ups a second for each node |
|---|---|---|
| each on its own | 1.47, 1.69 | 54, 56 |
| on a common beat | 0.98, 1.12 | 35, 35 |

1,000 nodes then took 6.4 cores, against a goal of 6, and 8 MB each. That was at a load of 90 from other
work, with some leases lapsing. The price is a burst of work every 50 ms, which only idle masters add to.
