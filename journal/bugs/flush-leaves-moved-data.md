# A flush said OK and left data that was moved meanwhile

**State:** fixed from feature level 12 on, for a proxy's flush that takes under half a second. An independent test found it within one slot, which [was a regression](flush-repeats-as-never-late.md).

**How it showed.** One worker moves old data from key to key while a client waits for its `FLUSHALL`. We took this for a regression too, but release 0.6.0 has it. Each cell counts the flushes that left old data, of 20 on five busy nodes.

| the worker | 88878fe3 | 1ab5973c | now |
|---|---|---|---|
| `RENAME` across masters | 10 | 11 | 0 |
| `RENAME` across one master's slots | 14 | 15 | 0 |
| `LMOVE` across masters | 13 | 8 | 0 |
| `COPY` across masters | 14 | 20 | 0 |

**The cause.** A flush goes key by key, and each range of slots by itself. Data that moves from a key that it has yet to reach into one that it has passed is never met.

**The fix.** We call any write that could do so a *carrier*. Each master notes when the last one ran. After its flush the proxy asks for that age, which needs no common clock. If one has run, it has all masters hold up new ones, flushes again, and asks again.
Only the answer is relied on. The wait serves to end the rounds, and lapses by itself. Jobs and trades that hold keys go on, since the flush would wait for them. A new owner counts its takeover as a carrier.

| option | verdict |
|---|---|
| Repeat without holding anything up. | Never ends under a steady load of scripts or pipelines. |
| Hold up a trade at its locks. | It would keep the keys that it has elsewhere, for which the flush waits. So it waits at its home, before it has any. |
| Hold up carriers for as long as a flush takes. | A large flush would stop most applications for seconds. |
| An error if half a second does not suffice. | A large flush under load would always fail, where the manual promises only a flush key by key. |
| Let every request take older entries for deleted. | That would be atomic, but adds to every read and write. Not built. |

**The cost.** Each flush asks each range once more. Beside carriers, its median went from 9 to 18 ms to 39 to 58 ms, and the worker's longest wait from 20 ms to 30 to 60 ms. A write notes the time if it is a carrier, and compares one time.

**Attacked.** Beside nine writers of pipelines, scripts, transactions and large unions, each flush held them for the whole half second. The unions ran as jobs, which were exempt, so now a job waits before it begins.
The median flush then took 0.15 s where 1ab5973c took 0.09, and the writers' longest wait was 0.1 s where it was 0.08. Three flushes at once end each other's waits, so that writers waited up to 0.5 s. None got an error.
With a node killed within 40 ms of each, 12 of 12 flushes left nothing. A proxy or nodes of release 0.6.0 behave as before.

**What remains.** A longer flush, a direct one, and one whose client has ended its input are as before (`known_bug_a_direct_flush_leaves_what_is_moved_into_a_key_that_it_has_passed`).

**The tests** are the client port's `carriers`, and the proxy's `a_flush_is_made_again_at_all_masters_until_no_carrier_has_run_beside_it`.
