# A restart keeps the node's memory

**Summary.** A node that was stopped moved its slots away, and they moved back when it returned. So each restart wrote
its data six times, and a roll of 400 servers took half a day by calculation. Now the node only lends its slots to other
nodes' memory, and leaves its own memory to its next process. For a node of 10 GB, the disks wrote 38 MB, and no request
waited over 130 ms. **The data still crosses the network once**, and the others need room for it. The design has no new
fence or proof: it is a [move](moving-slots.md), a death, and a [woken master](woken-masters.md).

One of seven nodes had 10 GB in 41 slots, in values of 500 bytes. Its keys got 15,000 reads and 30 writes a second. This is one
run of a development build, on eleven cores of a very busy machine.

| step | seconds | longest wait, ms |
|---|---|---|
| the heirs read the slots from the lender | 38.7 | about 36 |
| the next process reads the image | 21.8 | about 26 |
| the slots return, and the backups link the replicas | 10.0 | 130 |

A later run, on a less busy machine, took 13.1, 10.6 and 1.7 s for those steps. It wrote 29 MB, and its longest wait was
28 ms. A node of 2 GB among 24, on three cores, wrote 11 MB, with a longest wait of 70 ms. What clients write during a
restart is written a second time when the slots return, so these runs had few writes.

## The options

A node cannot tell a restart from a reboot or a stop for good, since each is a SIGTERM. So whatever it does must be good
for all three.

| design | verdict |
|---|---|
| The next process goes on with the same log, in shared memory. | Nothing would move. But keys wait from the exit until the start, which we do not control, and every reboot would be a crash. Each build would have to keep the last one's index, and shared memory has no huge pages by default. |
| The same by `exec`, on a signal of its own. | It bounds that wait. But the backup half needs seconds to list its disk, and the layout is still shared. |
| A fork goes on serving. | The node has then not stopped. |
| Exit at once, and let heirs serve from the backups until the node is back. | Each restart has a crash's freeze, which was 169 ms at this size, and the heirs read the whole log from disks. |
| **Lend the slots, then exit, and come back as a woken master.** | Built. Each step that fails leaves a state that the cluster knows already. |

We built only the last. For keeping the memory, a file in `/dev/shm` would take a second copy's time, and would stay for
good if the node never returned. systemd's store of files would not serve `local`. A fork copies nothing, frees each
buffer as it sends it, and ends by itself.

## What had to be thought about

- **Which entries are live.** Our first plan was to let the highest number win, as in a replay. But a woken master's
  buffers hold the writes that it has undone. So the keeper walks its index, and sends a bit for each 16 bytes. It can
  then free the index before the reader has built its own.
- **Dead keys.** Compaction removes old values from memory and not from disk, so the image must carry their
  fingerprints. Without them a deleted key returns, in the model and in the simulator. They depend on the hash and on
  the size of the memory, so the image has samples by which a reader checks that it would hash alike.
- **Work under way.** An image has no merge, revision or unsaved write. The lender waits for its cleaner, for 15 s at most.
- **An image that is read twice**, as from a snapshot of the machine, would use a slot epoch a third time. The map now
  rules that out. An image also names its cluster, since a new cluster in the same folder uses the same ids.
- **The balancer** takes a lent move for ended once the heir serves its slots. It then began to even out the heirs, which
  a test of the map found. It now waits while any node lends.
- **Repairs.** The node joins only when it has read its image, which takes longer than `repair-delay`. So a lender says
  how long it may need, and segments with two copies left wait that much longer. That is 5 minutes at 60 GB, also for a
  node that never returns. Joining first would avoid it, but needs a master that can run while its log is half read.
- **Four machines.** Writes would wait for as long as the image is read, so such a cluster does not lend.
- **It is not shown as a recovery**, unless an heir needs the dead log. Otherwise each roll would set off an alert.

## What is left

- The heirs read everything from one thread of the lender. If they loaded only its directories, and served cold keys
  from the backups, next to nothing would move, but reads would take a disk's time for the whole restart.
- The image is read by one thread.
- A node that stops while it is an heir copies what it has borrowed.
- We have not run the keeper under systemd itself.

## How it is checked

[The model of woken masters](../testing/model/src/woken.rs) has a step for the image, and three more planted flaws.
[Scripts](../testing/sim/tests/simulation/restarts.rs) fail or stop each party at each of six steps, damage and repeat
images, and change the disk under a keeper. The random seeds read images too. [Tests of real
processes](../crates/scatterback/tests/real/woken.rs) count the disks' bytes, and roll a cluster under traffic.

## A keeper that starts late

A keeper is a fork, and has the node's sockets until it first runs. On a busy machine that came after the node's end, and a test found the node's UDP port still taken. The node now waits until its keeper has closed them.
With the keeper delayed by 0.7 s, that test failed before the change and passed after it.
