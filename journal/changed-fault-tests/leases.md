# Tests that changed when reads began to be confirmed

[The decision](../hidden-pauses.md) makes a master that is cut off hold a stock client's reads at once, where it used to answer them until its lease ended.

| test | the change | why it is as strict |
|---|---|---|
| `known_bug_by_default_a_hidden_pause_lets_a_master_serve_a_stale_read`, `a_master_that_confirms_its_lease_serves_no_stale_read_after_a_hidden_pause` | They are one test, `a_master_serves_no_stale_read_after_a_hidden_pause`, in `hidden_pauses.rs`. | The script is the same. It runs at all four steps of a turn, with and without `confirm-lease`. Half of its twelve worlds now have a second thread, and a third block datagrams. |
| `master_wrongly_declared_dead_is_asked_at_once`, `report_comes_after_a_restart`, `recovery_master_of_a_zombie_exits` | They call `watch_leases`, which fails the run if two nodes hold a lease on the slot at once. Nothing was taken away. | Their last read now waits for a confirmation, so it no longer showed a wait that was cut short, and four mutants escaped. Stamped reads still rest on that wait. All four are caught again, at seed 0. |
| the mutants `ReadWithoutLease` and `RestoreWithoutLease` | They also skip the confirmation. | They stand for an answer with no right to give it, which now takes both. |
| `lose_segment_after_its_replay`, which sets the stage for tests in `torn.rs` | It waits for one round of the scrubbers before it demands that the loss be known. | The set-up was wrong. Only a scrubber can find that loss, a round takes 5.6 s, and it allowed 5. It passed by the luck of its seeds, and failed at seed 4 when new messages shifted the dice. What the tests assert is unchanged. |
| the fault `HiddenPause` | It is in the repertoire of every storm, and not only of wide ones. It is no longer skipped for a master without `confirm-lease`. | Wide seeds draw from that repertoire too. This changes what each seed does. |
| random seeds | Three in 19 block all datagrams. Every other client stamps its requests, by a clock that is slow by a twelfth. Old builds confirm nothing, and show no clock. | These add cases. |
| the proxy's scripted nodes | They answer `CLIENT STAMP`, without showing it to the script. | It is no request of a client. |
| `testing/reproductions/loss/paused_clock.py` | It no longer turns `confirm-lease` on. | It now tests the default. |

## Review

A second reader compared the simulator's scripts, faults and setups with release 0.1.0's. The hidden pause's script is the same line for line, and the three races only gain a check. Approved.
The longer wait in `lose_segment_after_its_replay` is a change of timing after a failure. It is approved because it comes before the scene is set, and nothing promises that a scrubber finds a loss within 5 s.
The mutants, the proxy's scripted nodes and `paused_clock.py` were not compared.

## Second review

A third reader compared these with release 0.1.0's.

- The wait in `lose_segment_after_its_replay` is one round of the scrubbers, by the seed's own setting, and the check that follows is the same. `watch_leases` only adds a check to three races. Approved.
- `paused_clock.py` has lost only the setting, which is stricter. The scripted nodes answer one more command. The two mutants that also skip the confirmation keep their scripts. Approved.
