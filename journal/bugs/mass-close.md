# A crowd that closed together got its node declared dead

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `threads/mass_close_stops_node`.

**How it showed.** 15,000 clients of a node with port threads exited together. One turn took up to 570 ms.

**The cause.** A turn took back and examined every socket that had hung up. That had no limit on purpose, since a later write must not pass a closed client's.

**The fix.** A turn tells 320 hang-ups, oldest first. The rest hold up later writes by the rule that already covers connections which wait to be accepted, and no poll counts as a sign of life beyond the oldest of them.

**What we decided against.** Holding back the time of the last poll while any hang-up waits is one line. But new hang-ups would then get that old time too, so under a steady flood it would never advance, and no write would run.

**The cost.** Writes still wait for the whole crowd, as they did. Reads and the node's other duties now go on meanwhile.

**The test** is `a_crowd_that_closes_together_is_told_in_slices_and_before_a_later_write`, with 400 and 4,000 clients.

**What the fix broke.** An independent test of it lost 13 to 17 jobs in each round of 9,000 closes. The rule for unaccepted connections waits only 20 ms, after which a push served a blocked client whose close had yet to be told.
An unaccepted client cannot be blocked, so we had taken over a limit that did not fit. Writes now wait for noticed hang-ups without one. The test is `a_push_waits_for_a_crowds_hang_ups_however_long_they_take_to_tell`.
