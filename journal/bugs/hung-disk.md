# Under `--durability memory`, a hung disk silenced its whole node

**State:** fixed.

**How it showed.** It was the documented limit `hung-disk`, which the audit's scenario of that name reaches. Had all disks stalled together, all nodes would have fallen silent.

**Cause.** Small writes to heads were made on the thread that talks to other nodes, to save waking a worker.

**Fix.** Every disk job goes to a worker.

**Test.** `not_even_a_small_write_is_made_on_the_drivers_thread`.

**Cost.** Under that setting, each batch of small writes waits for a thread to wake on each backup. The published latencies for that setting are therefore too low, and [many nodes on one machine](thousand-on-one-machine.md) need about a fifth more processor time. The default setting is not affected.

**Attacked.** With the old code put back, the test fails. The rest of the driver's use of the disk was only read, and nothing was found.
