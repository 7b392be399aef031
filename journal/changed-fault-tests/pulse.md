# Fault tests that the pulse changed

| test | change | why |
|---|---|---|
| `late::what_a_client_leaves_behind_replaces_nothing_that_it_writes_next` | It runs as before, and once more with datagrams blocked. The mutant `OvertakeDeparted` uses the second run. | Its pauses of up to 900 ms now nearly always kill the master, so the mutant escaped. Without a pulse, the master lives as often as it did. |
| every simulated pause, hidden or not | It stops the pulse's thread too. `stall_serving_thread` does not, even for a process with no replication thread. | A real pause stops all threads. |
| the model of a full-size recovery, with `Fault::Dark` | It begins with missed pulses, and the lease is the short one. No limit has changed. | That is how such a recovery now begins. |

`drill_charges_a_freeze…` checks that the measuring tool reports a freeze of over 400 ms for every class of key. With the pulse its fault froze them for only 140 ms, so its failure timeout went from 1 s to 5 s, which makes the freeze about 700 ms again. Its checks are unchanged.
