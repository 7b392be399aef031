# A drain while the backups were behind stalled the giving node for up to 1.3 s

**State:** fixed.

**How it showed.** In `master/drain_stalls_giver`, the node was often declared dead.

**Cause.** For each of up to 1,024 pulls in a turn, it parsed all its unsaved records to see whether any was in the moving slots.

**Fix.** The log notes the number of each slot's last write, so the check reads no records. It is made once for each assignment in a turn.

**Test.** `the_unsaved_records_are_not_read_to_tell_which_slots_they_are_in`. It damages the records, which shows without a clock whether they are read.

**Cost.** 128 KiB for each master, and one more store to memory for each write.

**Attacked.** Only by reading. Each record is in one slot, and records are saved in order, so a slot's last number gives the same answer as its records did. Nothing was found.

**It failed once more, at 5fccc5cf,** at a load of up to 119: a `PING` waited 302 ms, while the node ran for 232. The node was not declared dead, and its log was not kept. We found no long step.
In 20 runs with every turn timed, no turn took over 9 ms of processor time, also with the node or the script starved of a core. A `PING` waits for one turn of each of the 50 writers, which takes the node several turns of its own.
The longest in each run came to 36 to 71 ms of processor time. A profile shows it spent on parsing and refusing their requests, on chunks for the new owners, and on sending.
But [the script counts its own delays](../changed-fault-tests.md#the-script-about-a-drain-counted-its-own-delays): stopped for 300 ms, it reported a wait of 330 ms while the node ran for 234. That is the likely cause, though starving the script did not bring it about.
