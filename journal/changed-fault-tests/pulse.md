# Fault tests that the pulse changed

| test | change | why |
|---|---|---|
| `late::what_a_client_leaves_behind_replaces_nothing_that_it_writes_next` | It runs as before, and once more with datagrams blocked. The mutant `OvertakeDeparted` uses the second run. | Its pauses of up to 900 ms now nearly always kill the master, so the mutant escaped. Without a pulse, the master lives as often as it did. |
| every simulated pause, hidden or not | It stops the pulse's thread too. `stall_serving_thread` does not, even for a process with no replication thread. | A real pause stops all threads. |
| the model of a full-size recovery, with `Fault::Dark` | It begins with missed pulses, and the lease is the short one. No limit has changed. | That is how such a recovery now begins. |
