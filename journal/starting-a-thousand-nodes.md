# Starting 1,000 nodes on one machine

The goal is 30 s. On 32 quiet cores, at 7086c37, it takes **2.5 s**. The nodes then idle on 3.1 cores in all and
11 MB each, and a stopped cluster of 1,000 is back in 8 s. On a machine that is short of CPU it can fail altogether,
as these earlier runs show, all made beside other heavy work.

| commit | load before the run | until ready |
|---|---|---|
| d1a488e | not noted | 17.5 s |
| 9f350cc | 91 | 10.1 s |
| 500e6d8 | 128 | 44 s |
| 1c987cf | 193 | 130 s |
| 32e17cc | no core idle | 15.5 s, with 8 takeovers; 4 healthy nodes were declared dead |

250 nodes took 1.6 s at a load of 90, and 0.8 s to come back after a clean stop.

**What goes wrong.** The coordinator falls behind, a standby takes over, masters lose their leases and ask
for the map again, and the new coordinator falls behind too. The slow starts had at least 7 takeovers each.

A profile of a restart showed the coordinator mostly cloning and encoding the whole map, once for each
node that asked. It is now encoded once, and its bytes are shared (1c987cf). That removed the encoding from
the profile, but did not end the takeovers, and with the machine busier still we could show no gain.

**Bringing back a stopped cluster of 1,000 did not finish** in three tries (given 124, 15 and 20 s). All
1,000 logs are then dead at once. Each recovery seals its log on every backup, and asks again every 100 ms:
a million messages a round, from one thread. Recoveries now wait until the nodes have stopped arriving, put
16,384 questions at a time, and repeat them ever less often (dc0e448). The 8 s still had six takeovers.

**Still open.** On a virtual machine whose host withheld about two thirds of the CPU time asked for, neither a start
nor a restart finished in 60 s, though nobody was declared dead. Renewals alone need 3 cores, and nothing slows them
down when there are fewer. A longer `--failure-timeout` should help there, but we have not tried it.
