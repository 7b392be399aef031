# Quick copies used up the reserve before the map told of it

**State:** fixed.

**Found by** `disks_that_clients_have_filled_have_room_for_a_restart_of_everything`, with seed 1, when [another fix](repairs-on-filled-disks.md) had changed how full the disks were.

**How it showed.** After a restart of everything, all six dead logs stayed for good.

**Cause.** The disks were just short of nearly full, so all heirs began to copy. Each disk was nearly full 4 ms later, but the map said so only after 100 ms, and a master without writes gets few acknowledgements.
By then each heir had begun 10 to 15 segments, where the reserve allows for 6.

**Fix.** Each report of a copy says how much room a nearly full disk has left. The master treats that like an acknowledgement that says so, and uses only the other disks until too few are left.

**What we did not take.** The backup could refuse the copies of logs that lack their turn. Those would then fill the master's few places for copies, ahead of the log that has it.

**Cost.** A report has one more optional field.

**Tests.** That one and `disks_that_clients_have_filled_outlast_restarts_in_the_middle_of_the_copies` both failed without the fix.
