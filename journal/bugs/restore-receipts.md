# A cluster that was 40% full could not restore its own snapshot

**State:** fixed.

**How it showed.** With 1.2 million small keys, `restore` met `-OOM`, and then so did the application (`ops/restore_receipts`).

**The cause.** A snapshot has a slot's keys together, and 512 keys were in flight. So nearly every key was sent under a name of its own, and left a receipt larger than itself for ten minutes.

**The fix.** A slot begins with one write at a time, and gets one more for each 4 kB that has been loaded into it. `restore` reads up to 65,536 keys ahead, so that other slots fill the gap.
Sending without `ONCE` was rejected, because an attempt that was given up could then overwrite or bring back a key after the restore has ended.

**The test.** `the_receipts_of_a_restore_take_little_memory_beside_its_keys`, on real processes.

**The cost.** The first keys of each slot load with less parallelism. On a busy machine, 300,000 keys of 10 bytes took 4.6 to 5.8 s where they had taken 3.2 s, and 100,000 of 1 kB took a quarter longer.
That compares a development build with the old release build, so it may overstate the cost.
Each run still leaves receipts of about a fortieth of its data, and one for each slot, for ten minutes.

**Attacked.** On real processes, snapshots of small and large collections were restored 32 times while nodes failed, and every key arrived. Those clusters were nearly empty. A slot with waiting keys always has one in flight, so none is left unsent at the end of a file. Nothing was found.
In a full cluster, `restore --replace` of 150 lists stopped ten times with `-OOM`, while room was made step by step, and then succeeded. Each list was always whole, or as it had been. But [staging keys were left](restore-twice.md).
