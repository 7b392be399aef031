# The recovery of a slot that fills a whole node does not end

**State:** open.

**Found by** seed 6085 of the simulator, at 0155b048. It was the only one of its kind in 6,000 seeds.

**How it shows.** One slot had filled its master, with 249,106 bytes in a capacity of 249,037. After many faults it was handed from node to node, and each lacked the memory for it.
The last of the four kept it, at 254,355 bytes. It reported that it was answering, and refused writes with `-OOM` for the 100 s that the run lasted.

**Cause.** A manifest has the sizes of only those slots that its addressee had when it was sent. An heir that had other slots of the dead log was given this one too, and took a manifest from before that for it.
So it kept no room for the slot's replay, and accepted 6,503 bytes of writes. The slot then fitted no node. No value was lost.

**What we ruled out.** A full slot is recovered after overwrites, changes of heads, deleted or trimmed collections, expired keys, and up to five deaths in a row.

**Why it is not fixed.** We found the cause too late to test a change of recoveries, and tried none. A manifest could name the slots that its sizes are for, and an heir could wait for one that covers its own.

**The test** is `known_bug_a_full_slot_outgrows_every_node_if_its_heir_gets_an_old_manifest`. The same scene recovers without the old manifest.
