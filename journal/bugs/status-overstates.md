# `status` said more than the coordinator knew

**State:** fixed, except for the drill

**Found by** a reading of the journal (K27, K28, K31). Unit tests confirmed each, and none was seen on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A rack could be lost "by copies" during a recovery. | Only living masters report where their segments are. | The answer is `UNKNOWN` while a dead log is needed, or a master has not reported. | `no_rack_is_said_to_be_dispensable_while_a_dead_log_is_needed` |
| A log was called incomplete although its backups had answered. | Their answers [were still queued](loss-of-answered-log.md). | Neither `status` nor the events judge such a log. | `no_loss_is_accepted_while_answers_to_the_seal_wait_to_be_taken_in` |
| The limit on growth allowed more than `status` had room for. | It counted the free memory of a node that is leaving. | It does not, but that node's own clients may go on writing. | `the_free_memory_of_a_node_that_is_leaving_is_no_room_for_a_failure` |

**Cost.** `rack_loss_has_copies` is 0 during every recovery, and its alert waits 30 minutes. In a nearly full cluster, `-OOM` begins with a drain and not at its end.

**Open.** `drill` [can take the wrong stretch for the freeze](drill-wrong-stretch.md) if the coordinators' clocks are off (`known_bug_a_coordinators_fast_clock_makes_the_replay_pass_for_the_freeze`). Its records would need the clocks' differences. We have not tried that.
