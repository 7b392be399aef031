# Separate machines

Everything else in this journal ran on one computer, where a killed process's writes survive in the page cache and
no packet is ever late. These runs used rented virtual machines, with etcd, TLS on every port, a password,
`--durability disk` and the default `--failure-timeout` of 350 ms. A power cut there drops all unsynced writes.

**With one node on each of 10, 56 and 100 machines, no answer was wrong, no saved write was lost, and no living node was
declared dead. 400 machines have not been tried:** too few could be had, until our time had run out.

**The network** was tunnelled, at the cost of the machines' own cores. Between two nodes a round trip took 0.7 to
1.0 ms (p99 up to 3.2), and one TCP stream carried 144 to 203 MB/s. Speeds vary between runs, and processors by up
to a factor of 2 between machines. The disks that we timed wrote 300 MB/s, and synced in about 1 ms.

**The load** was `bench witness`, from a machine of its own. A *freeze* is the longest time for which some request
for the dead master's slots had waited over 50 ms. It includes reads of absent keys, which wait for a whole slot.

## One node a machine
All at a14fb53, one run each. A node had one core, `--memory 1GiB` and `--disk-rate 100MB`. The settings were those of
[operations.md](../docs/operations.md), but started by a script: its ssh and systemd steps were not tried here. At 10,
three of the machines also ran a coordinator and etcd, as it describes. The larger runs gave them three of their own.

Every 5 to 14 s a master was killed, lost its power, was paused, or was cut off in one direction for 3 or 4 s.
Twice in each run two failed together: once by one cut, and once by power cuts 0.5 to 1.4 s apart.

| machines | 10 | 56 | 100 |
|---|---|---|---|
| round trip, ms | 0.7, 0.9 | 0.8, 1.0 | 1.0 |
| one stream, MB/s | 177, 203 | 144, 188 | 181 |
| requests a second | 6,500 | 11,500 | 19,000 |
| the dead logs, MB | 166 to 233 | 126 to 156 | 137 to 161 |
| faults that killed a master | 20 | 19 | 19 |
| **freeze, median** | **1.74 s** | **0.89 s** | **0.96 s** |
| **freeze, worst** | **2.60 s** | **1.22 s** | **1.35 s** |
| longest wait for other keys: read, write | 1.18 s, 0.49 s | 0.25 s, 0.25 s | 0.52 s, 0.23 s |
| longest wait when a disk fell to 20 operations a second | 0.35 s | 0.32 s | 0.23 s |
| false deaths | 0 | 0 | 0 |
| power cut of all, etcd too: longest wait, with 2 to 7 s switched off | 13 s | 16 s | 19 s |
| history checked: writes saved, reads | 255,000, 106,000 | 154,000, 66,000 | 257,000, 125,000 |
| keys read back at the end | 1.4 M | 5.6 M | 11.2 M |

At 10 machines **four freezes missed the 2 s**: 2.2, 2.2, 2.4 and 2.6 s, the last a double failure. Three faults there took
the active coordinator with its node, and froze for 1.3 to 1.8 s. Other machines were joining the network during part of
that run. In most faults of the larger runs, other keys waited 0.1 to 0.2 s, about the time it takes to leave a silent backup.
Even between faults some requests waited 50 to 100 ms, and the median read of the whole run took 6 to 9 ms.

**What sets the floor.** A silent master is declared dead after about 0.37 s, and a killed one at once, though its lease
lasts 0.2 s more. Replay then took 0.7 to 1.7 s at 10 machines, and 0.3 to 0.9 s at 56 and 100. Disks explain at most 0.26 s
of that at 10, and 0.03 s beyond. Each log went to only four heirs, which need 0.2 to 0.3 s to take in their quarters.
We put the rest down to **CPU**, by elimination and not by a profile: an heir's one core also runs the tunnel and TLS, and
at 100 machines the median one was half busy. That would be why 100 machines are no faster than 56. More heirs for
logs this small is the thing to try.

## Throughput
Three machines of 8 cores each ran `bench traffic --mix game --keys 100000 --threads 6 --seconds 5`, with its own `--prefix`.

| nodes | at 150,000 a second: median read, by sender | answered a second, of 900,000 offered |
|---|---|---|
| 10, still rebalancing after the power cut | 94 to 109 ms | 287,000 |
| 56 | 21 to 42 ms | 278,000 and 286,000 by two senders; in a second run 289,000 and 255,000 |
| 100 | 24 to 77 ms | 679,000 |

So it grows from 10 to 56, and **we did not measure growth beyond that**: at 100 the senders themselves were 0.7 s late.
These are an overloaded system's figures, with waits of seconds, and the senders' five seconds did not overlap exactly.
At 56 one sender ended with an error in both runs. The first message was lost; the second was a connection that timed out.

## Two machines first
At first we could have only two, of 8 cores each (2.1 ms, 176 MB/s). One had eight nodes on one disk
(`--disk-rate 35MB`), the coordinators and the load. The other had the one or two nodes that we broke.

| run | commit | faults | the dead logs | freeze, median | worst | false deaths |
|---|---|---|---|---|---|---|
| one node | e07f032 | 12 | 54 to 119 MB | 1.0 s | 1.1 s, and one mismeasured | 0 |
| one node | 93f460b with 123fd61 | 12 | 58 to 122 MB | 0.9 s | 1.0 s | 0 |
| two at once | the same | 6 | 31 to 109 MB each | 1.4 s | 1.6 s | 0 |

Two more double faults found the nodes still empty, and are left out. No answer was wrong.

## What went wrong
**A healed cut cost a second outage.** After each of four one-way cuts of 4 s, the node came back, slots moved to it,
and requests for them waited 1.7 to 2.2 s. The servers drop a connection that has gone dumb
([peer-connections.md](peer-connections.md)), but our client kept its own, and waited for TCP's next retransmission.
It now leaves the connections of a node that has left the map (123fd61). After the same four cuts had healed, no
request waited over 0.2 s. Waits of about 1.1 s were still seen three times in later runs. The likely cause,
found afterwards on one machine, was [an attempt to connect that began during the cut](reading-the-rest.md#the-wait-after-a-healed-cut).

**The first witness mismeasured.** It took a master's first and last slow request in an outage, and so counted 6 s
of unrelated slow writes into one freeze of "7.3 s". It now takes the longest unbroken stretch (14a8e2e). It can still
name a living master as frozen, and after a restart that gives masters their old slots it names few or none.

**Full disks stopped a cluster** ([since fixed](full-disks.md)). Nine nodes shared a disk of 7.8 GB, and used 3.5 GB of it (a14fb53). Twice
we cut the power of all, and every key was back after 9 s, 2 s of them spent switched off. The third cut came while the
second's new copies were being made. The keys were back after 10.6 s, but there were now three generations of logs on
the disk, since a source is kept until its heir has three copies. Eleven seconds later it was full. No master could open a
head, so none had a lease, and reads stopped too. The witness gave up after a minute, so this run's history was never checked.

Nothing frees space in that state, and it lasted five minutes, until we moved three nodes' folders to another disk. Within
8 s every slot was served, and within 24 s the old logs were gone. The sizing rule, twice the space in use, had allowed for one
restart and not for two in a row. It now says so. Two real cures are left to try: backups keep some room for heads alone,
and a dead log's copies that are in no digest are deleted as soon as its end is recorded.
