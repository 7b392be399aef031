# After repeated deaths during replays, a nearly empty node answered `-OOM`

**State:** open.

**How it showed.** Real nodes of 96 MiB with slow disks had a fault about every 2 s. One that held 9 MiB of values kept 219 MiB for its replays, and refused writes that add data.
The proxy retried parts of split writes until its timeout of 30 s. No data was lost, and all slots were served once the faults had stopped.

**The cause.** A new owner [keeps room](slot-outgrows-its-move.md) for the size that each source announces, and for the whole of each source's head. Sources that hold the same keys are added up.
The heads made up 43 to 83% of that room in two runs, and their share is given back only when no dead log is left.

**Why it is not fixed.** A manifest says neither which keys the sources share nor which slots a head's entries belong to. With less room, clients can fill what the replay needs, which leaves slots unserved until an operator helps.
Giving back each head's share when its log is done would shorten the refusals, but not end them. We did not build that.

**The test.** `known_bug_a_small_slot_refuses_new_keys_after_several_owners_have_died_during_their_replays` gets `-OOM` after four deaths.
