# Starting 1,000 nodes on one machine

The goal is 30 s. **It is not met reliably.** Every run shared the machine's 32 cores with other heavy work,
and none has been made on a quiet one.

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
a million messages a round, from one thread. Next to try: one seal for many logs, or a limit on how many
recoveries take their inventories at once.
