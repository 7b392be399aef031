# Starting 1,000 nodes on one machine

**Summary.** A cluster of 1,000 nodes should start on one machine within 30 s, so that anyone can try it at that size.
On 32 quiet cores, at 7086c37, it takes **2.5 s**. The nodes then idle on 3.1 cores in all and 11 MB each, and a stopped
cluster of 1,000 is back in 8 s. To get there, the coordinator had to encode the cluster map once for all nodes, and to
pace its questions after a restart. On a machine that is short of CPU, the start can still fail altogether.

## Earlier runs, on busy machines

All of these ran beside other heavy work. A *takeover* here is a standby coordinator replacing the active one.

| commit | load before the run | until ready |
|---|---|---|
| d1a488e | not noted | 17.5 s |
| 9f350cc | 91 | 10.1 s |
| 500e6d8 | 128 | 44 s |
| 1c987cf | 193 | 130 s |
| 32e17cc | no core idle | 15.5 s, with 8 takeovers; 4 healthy nodes were declared dead |

A cluster of 250 nodes took 1.6 s at a load of 90, and 0.8 s to come back after a clean stop.

## What goes wrong

The coordinator falls behind, and a standby takes over. Masters lose their leases and ask for the map again, and so the
new coordinator falls behind too. The slow starts had at least 7 takeovers each.

A profile of a restart showed that the coordinator was mostly cloning and encoding the whole map, once for each node
that asked. The map is now encoded once, and its bytes are shared (1c987cf). That removed the encoding from the profile.
But it did not end the takeovers, and since the machine was busier still, we could show no gain.

**Restarting a stopped cluster of 1,000 did not finish** in three tries, which we gave 124, 15 and 20 s. In a restart,
all 1,000 masters' logs must be recovered at once. Each recovery asks every node what it holds of that log, and asked
again every 100 ms. That was a million messages each time, from one thread. Recoveries now wait until nodes have stopped
arriving, put 16,384 questions at a time, and repeat them ever less often (dc0e448). The restart of 8 s still had six
takeovers.

## What is left

On a virtual machine whose host withheld about two thirds of the CPU time that was asked for, neither a start nor a
restart finished in 60 s, though nobody was declared dead. The renewals of the masters' leases alone need 3 cores, and
nothing slows them down when there are fewer. A longer `--failure-timeout` should help there, but we have not tried it.
