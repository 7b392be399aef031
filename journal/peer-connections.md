# Connections between nodes: healing, bulk data and idling

**Summary.** This entry has three decisions about the TCP connections between nodes. After a partition, TCP's backoff
keeps a connection useless long after the network is back, so a node drops any connection that has not been acknowledged
for 200 ms, and nodes talk again within 235 ms. Large payloads are sent and received without a copy, at 3.3 to 4.3 GB/s.
And all masters renew their leases on a common beat, which took 1,000 idle nodes from 13 cores to 6.4.

The machine was shared throughout, so trust the ratios more than the figures.

## After a partition

TCP doubles its wait with each retransmission. Our protocol tolerates lost messages anyway, so we drop a connection that
makes no progress (`TCP_USER_TIMEOUT`), and give up an attempt to connect after 200 ms.

To choose the timeout, we had two processes exchange a message every 100 ms, while a firewall dropped their packets for
18 different lengths of time, from 0.3 to 6 s. The table has the longest wait from the healing to the next answer.

| timeout | longest wait | commit |
|---|---|---|
| 600 ms | 365 ms | 7aef639 |
| 400 ms | 417 ms | not committed: the same code with another constant |
| 200 ms | 235 ms | fdcfb53 |

We had expected 400 ms to be enough. But the kernel counts from its first retransmission, which comes after a probe,
some 400 ms after the message. Only with a timeout of 200 ms does it give up before the next long gap between
retransmissions.

The timeout also ends a connection whose reader has had no room for that long. So the connections for bulk data get
1.2 s, and may take up to 0.8 s longer to heal. That figure is calculated, and not measured.

A reader later found that an old attempt's deadline could end a newer attempt to connect to the same peer, which cost
one message. Each deadline now names its attempt (3a0569c).

## Bulk data

A frame carries its payload apart from the encoded message. The sender passes the payload to `writev`, and the receiver
reads it into the buffer that the message keeps. We measured from one thread to another, with 32 chunks in flight, in
one run each. It made 4.3 GB/s with chunks of 20 kB, 4.0 with 200 kB and 3.3 with 2 MB. That is about what a bare TCP
stream does on this machine, so we tried nothing else.

## Idling

An idle node made the fewest system calls that it could, and yet 1,000 idle nodes took 13 cores. A profile of 100 nodes
showed why. Each woke up 119 times a second, and a wake-up with cold caches took 76 µs.

A master renews its lease with its three backups every 50 ms. Masters now do that on multiples of the interval, and not
an interval after their last renewal. Nodes on one machine share its clock, so the three renewals that a node gets as a
backup arrive just when it sends its own. These are alternating runs of 200 nodes, at a load of about 45:

| renewals | cores | wake-ups a second for each node |
|---|---|---|
| each on its own | 1.47, 1.69 | 54, 56 |
| on a common beat | 0.98, 1.12 | 35, 35 |

1,000 nodes then took 6.4 cores, against an aim of 6, and 8 MB each. That was at a load of 90 from other work, with some
leases lapsing. The price is a burst of work every 50 ms, to which only idle masters add.
