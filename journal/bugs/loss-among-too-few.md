# Among too few machines, an accepted loss does not end the outage

**State:** open. Release 0.4.0 has both cases.

**Found by** an independent test of the operator's tools. Both take more than two failures, and neither lost a write or gave a wrong value.

| script | how it shows | cause | test |
|---|---|---|---|
| `loss_among_three` | With under four machines, 35 to 43% of the keys timed out after `accept-loss`, in 6 of 6 runs, while `status` said that all slots were served. That ended within a second of more machines joining. | The check after a loss has to write, and waits while writes are refused. Every key that a transaction has written waits for that check. | `known_bug_among_three_machines_the_replay_after_a_loss_does_not_end` |
| `accept_loss_hangs` | With one node of eight up, `accept-loss` waited 60 s for each of several logs, and said that some new owner had not heard of the loss. | Not traced. The coordinator goes on counting the only node as unaware. | `known_bug_a_loss_is_not_acknowledged_while_only_one_node_is_up` |

Both scenes pass among four machines. The first script needed requests across slots, whereas its test uses a torn transaction within one slot.

**Why they are not fixed.** We tried no fix. They were found too late to test a change of what is served after a loss. The runbook now asks for four machines first, which is no fix.
