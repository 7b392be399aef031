# Restarts

These changed when [a node that stops began to lend its slots](../restarts.md).

| test | change | why |
|---|---|---|
| `saturated::a_move_does_not_queue_behind_the_cleaners` | The node's request to leave is stripped of its offer to lend. Its load, limits and assertions are as before. | It used a stop to bring about moves with new copies, and a stop no longer makes any. |
| `calm::a_rolling_restart_needs_no_recovery`, `operations::neither_a_rolling_restart_nor_a_drain_needs_a_recovery`, and the benchmark's `roll` | None to the tests, but to what they look at. A lender's log is dead while it is still a source, so the coordinator proves its end. `status` lists that as a recovery only if the lender still owned a slot, or an heir had not read all of its own. | No key waits for that log, and every roll would set off the alert `FrequentRecoveries`. |
