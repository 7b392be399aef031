# The recovery of a slot that fills a whole node does not end

**State:** open.

**Found by** seed 6085 of the simulator, at 0155b048. It was the only one of its kind in 6,000 seeds.

**How it shows.** One slot had filled its master, with 249,106 bytes in a capacity of 249,037. After many faults it was handed from node to node, and each lacked the memory for it.
The last of the four kept it, at 254,355 bytes. It reported that it was answering, and refused writes with `-OOM` for the 100 s that the run lasted.

**Cause.** Not traced to its end. The heir had read all segments, and held about 2% more than the dead master had. No value was lost.

**Why it is not fixed.** We had no time for it, and have no scripted scene.
