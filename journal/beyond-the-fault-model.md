# What no design can prevent

These were known issues, and are now part of [the fault model](../docs/guarantees.md#the-fault-model). For each, two histories look the same to the cluster, and the harmless one must be served.
Their tests still show them. Those names now begin with `limit_`.

## Impossible

| case | the harmful history | the harmless one |
|---|---|---|
| Disks go back, and an operator vouches for them | A write is confirmed and the power fails. Each of its three disks returns as it was before the write, or is lost. | The power fails just before the write. Every byte that is left is the same. We refuse both until an operator says which it was. |
| The store and the disks go back | The cluster stops cleanly, runs and takes writes. All disks are put back to the stop. | It has stayed stopped. |
| The store's members resume from snapshots | Three members return with their old memory, while the nodes that know better are cut off. | The store has paused, and a rack has failed. That must need no operator. |
| A scan of each master | A client scans A. A slot moves from B to A. It then scans B, or leaves B out. | One client scans only A, and another at that address only B. Each reply is true, and B cannot refuse for ever. |
| A flood before the login | The lobby is full, and the connection that must go is a real caller's. | It is one more of the flood, from the same address, with the same first bytes. |
| Damaged memory | Bits flip after the last check, or turn a cell into another valid one. | The program has written those bytes. |

Two of these are only impossible as a whole. A stronger code in the index's cells would find two flipped bits, and a larger lobby would stand a larger flood. Either moves the bound, and costs memory in every cluster.
To refuse every direct scan would end the fourth case, and break stock clients.

## No wrong answer

| case | why the answer is right |
|---|---|
| A blocked client misses an element that is trimmed | Its pop has no reply yet, so it may take effect after the trim. Valkey gives the same history if the network delays the `BLPOP`. |
| Closed subscribers are still counted | A close has no reply, so it may take effect later. The history is that of a close that the network delays. |
| A log's end on two disks is lost | Its keys get `-UNAVAILABLE`, as they would if the disks were only away. That takes four failures, and two machines cannot hold three copies. |
| A disk fails a sync now and then | That copy is not counted, and is made again. The history is that of a sound disk that was passed over. |
| Two copies are within reach during a restart, or after a stop | The third is on the stopped node's disk. To lose data, that node must stay away while two more fail, which is three failures. |
