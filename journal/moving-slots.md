# Moving slots while they are in use

**Summary.** A node that joins, or returns from a crash, owns no slots, and upgrades and drains are more common than
crashes. So slots must move under load, and a move must survive the death of either side or of the coordinator. We made
a move the same thing as a recovery, except that the data comes from a living master's memory. The new owner serves at
once, and fetches the keys that clients ask for ahead of the rest. While a slot of 200 MB moved, that kept the p99 of
its requests at 25 to 32 ms, against 923 to 3,955 ms without.

## A move is a recovery whose source is alive

The coordinator assigns the slots to a new owner, and names the old owner's log as the *source* of their data, just as
it would if the old owner had died (bdf8b01). The old owner stops serving the slots, and sends their entries from its
memory. The source is dropped from the map when the new owner has three copies of its own. If either side dies, the map
already says where the entries are, and an ordinary recovery goes on from there. We built no second mechanism, such as
copying first and switching owners last.

Because the new owner serves at once, a request may find that its key is still on the way. The new owner asks for such
keys out of turn. To see whether that is worth its code, we drained one slot of 200 MB while it got 2,500 requests a
second (`bench operations --steps big-slot --size 200MB --segment-size 8MiB`). The table has the requests' waits in ms,
in two runs each.

| | p50 | p99 | longest |
|---|---|---|---|
| awaited keys out of turn (a4fdc90) | 4.4, 5.1 | 25, 32 | 54, 86 |
| every key in its turn (af7328c) | 3.9, 16 | 923, 3,955 | 1,270, 4,782 |

## Bugs in the balancer

1. **It never came to rest.** In 3 of 1,500 simulator seeds, nodes that could not be evened out traded single slots for
   ever. Now a move must be a real step: at least an eighth of the tolerated imbalance, and less than the difference
   between the two nodes (4afc5c2).
2. **Hot slots spread slowly.** A move shows in the request rates only after two measuring windows, so the whole cluster
   made one such move every 4 s. With 64 hot slots on one of 16 nodes, spreading them took 62 s (bd2f0a0). Now only the
   two nodes of a move wait, and a hot node gives slots to all the coolest nodes at once. That takes 11 to 15 s, of
   which 5 are the benchmark's check that the load stays even (7ed5fba).
3. **Assignments only ever multiplied.** An *assignment* is a range of slots that was given to one master at one time.
   We had kept the ranges that clients see few, and had counted nothing else. But each move and recovery cut
   assignments, and nothing could join them, because log entries are stamped with their assignment (rule:
   entries-carry-their-epoch). Now the assignments that a master gets together stamp their entries alike, and merge once
   their sources are dropped (7ed5fba). After the benchmark below there are 252 to 294 assignments instead of 736.
4. **A hot node was never relieved.** On a busy machine, `bench operations` failed once in five runs, because after
   120 s a node still had 4.75 times the mean of requests. It had given away all but 24 slots, all of them busy. Memory
   came first as a reason to give slots away, but busy slots never move for the sake of memory. So a node that was still
   above its share of memory gave nothing, and its requests were never considered. Now they are (d74d365), and a script
   that builds that state fails without the fix. Afterwards 16 runs of 16 passed, in 14 to 28 s. That alone says little,
   since eight more runs without the fix had passed too.

`status` was wrong too. It called moving slots "not served", and so reported a failure during every rebalancing
(a4fdc90). [saturated-disks.md](saturated-disks.md) has further bugs that only a slow disk showed.

## Bugs in drains and in half-announced moves

One run of the test suite failed with "node-6 was said to be empty, and has 10 replicas". We then [ran the suite in a
loop](changed-fault-tests.md#tests-that-failed-now-and-then), and found these three bugs. Each has a script in
[`drains.rs`](../testing/sim/tests/simulation/drains.rs) that fails without its fix.

- **`drain` called a node empty that still had files.** A backup's count of its replicas left out the files that were
  waiting to be deleted, and deletions rest on a busy disk. Those files now count (dd31c82).
- **`drain` believed a report from before the node knew of its drain.** A master with an older map, or a recovery, could
  also fill the node again. Now the report says that the node knew, an empty draining backup refuses masters, and
  recoveries prefer other backups (dd31c82, 61adb13). We found this by reading, and first blamed it for the failure
  above. The hole was real, but ten files at once are what slow deletions leave.
- **The two sides of a move redirected clients to each other for a minute**, in 1 of 28 runs of
  `masters_serve_without_any_coordinator`. The coordinators had died having told only one side. Nodes that hear no
  coordinator now ask each other for a newer map (61adb13).

At first a draining backup refused every new segment. But a master that is refused needs a coordinator to move on, so
the script for the half-announced move then failed. The backup now refuses only once it is empty.

## On real processes

`scatterback-bench operations --store etcd` loads 256 MB into 8 nodes. It then grows the cluster to 16 nodes, makes some
slots hot, restarts every process, drains a node, and crashes nodes 50 times. Two loads of 2,500 requests a second run
throughout. The benchmark checks the history of one for linearizability, and times the other's requests from when they
were due.

[data/moving-slots.txt](data/moving-slots.txt) has five runs. All had their disks in memory, on 32 cores that were
overloaded by other work, so their waits say more about the machine than we would like. In every run the history was
linearizable, no restart or drain started a recovery, and the disks ended with exactly three files for each segment. On
six to nine nodes, `local down` and Ctrl-C took 0.4 to 0.6 s.

Three later runs with SQLite (one at eb8b853 and two at a240a67, at a load of 100 to 110) ended with every node's memory
within 2.3% of the mean, and with 67 to 93 ranges. The longest waits were 101 ms while growing, 35 ms with hot slots,
53 ms in the restarts, 20 ms in the drain and 295 ms in the crashes. A wait of 6.4 s, seen once on a loaded machine, did
not come again and is not explained.

## What is left

- Ranges kept multiplying. On 16 nodes there were 146, 206, 254, 283, 308 and 301 after each 50 crashes.
  [slot-ranges.md](slot-ranges.md) has what stopped that.
- A slot moves because of its requests only if it has at least a 32nd of the mean node's requests. So a node that is hot
  through very many lukewarm slots stays hot.
- A stopping node waits 32 s for a slot to be copied ([longer if it has much data](bugs/slow-handover.md)), and 2.4 s for anyone to take one. After that it exits, and its
  remaining slots are recovered.
- A client that does not retry can lose its connection to a stopping node, and with it the outcome of a write. That
  happened to 1 of 52,000 writes in one rolling restart.
- At the time, each build spoke one version of the peer protocol, so a change of it could not be rolled out one node at
  a time. [tagged-formats.md](tagged-formats.md) has since solved that.
