# On filled disks, copies stick among four nodes, and `drain` moves no slots

**State:** open. **Found by** an independent test of the change that keeps room for a lost disk, on real processes. Neither has a test.

**Four nodes.** Clients filled the disks, one node crashed, and then everything restarted. Three or four dead logs stayed for the 20 to 30 s that were watched: in four of four runs, against one of five before this release's changes to the copies, and none of two with 0.6.0. We have not explained that difference. Five nodes did the same after one was lost. All keys were served, and deleting half of them ended it.

By reading, the crashed node gets few slots back, since no node takes writes. So it backs up every other log, and each of those has grown. `room_for_a_loss` keeps no room for that among four disks.
The proposed fix is to return 0 only for three disks or fewer. It is untried. By reckoning, clients could then fill only about half of each of four disks, where they now fill 58%.

**`drain`.** Among six nodes with filled disks it moved the replicas but no slots, and printed nothing for 30 s. It did so before those changes too. The cause is probably the same: slots go only to nodes that take writes.
