# A drain while the backups were behind stalled the giving node for up to 1.3 s

**State:** fixed.

**How it showed.** In `master/drain_stalls_giver`, the node was often declared dead.

**Cause.** For each of up to 1,024 pulls in a turn, it parsed all its unsaved records to see whether any was in the moving slots.

**Fix.** The log notes the number of each slot's last write, so the check reads no records. It is made once for each assignment in a turn.

**Test.** `the_unsaved_records_are_not_read_to_tell_which_slots_they_are_in`. It damages the records, which shows without a clock whether they are read.

**Cost.** 128 KiB for each master, and one more store to memory for each write.

**Attacked.** Only by reading. Each record is in one slot, and records are saved in order, so a slot's last number gives the same answer as its records did. Nothing was found.
