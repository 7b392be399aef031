# One member with a damaged database kept the whole store down after a restart

**State:** partly fixed.

**How it showed.** In `control/store_damaged_database`, four sound members never formed a quorum.

**Cause.** The wrapper judges only the Raft log. etcd failed on the database, and at each restart the member claimed its
place among the best three again. That restarted the wait of the members which would have replaced it.

**Fix.** The wrapper counts its starts in the file `starts`. After two in one boot of the machine that did not lengthen
the log, or if the file cannot be written, the member calls its log damaged for four times `wait-for-members`. The
others form a quorum, and it joins as a new member. If they do not, it tries its log again, so a wrong guess cannot stop
the store for good.

**Tests.** `a_member_on_whose_database_etcd_fails_does_not_keep_the_others_from_a_quorum`.

**Cost.** A sound member that is killed twice just before it would have had a quorum holds back for 20 s. If two members
seem damaged and there is no quorum, the store starts after 30 s.

An etcd that lengthens its log before each failure is not noticed. That is a known issue, and has no test.

**Attacked.** The fix let the store forget commits, which we showed on real processes. Two sound members that had been
restarted twice called their logs damaged, and two laggards and one old disk then outvoted them, although all five
had returned. Now a start counts only if enough members were there for a quorum. And a member that sees two damaged logs
waits until those have had another try. The tests are
`an_old_member_cannot_outvote_members_that_were_restarted_without_a_quorum` and
`an_old_member_cannot_outvote_members_that_were_killed_while_they_started`. A third shows that two damaged databases still
do not stop the store. The model has no member that holds back.

**Attacked again.** That wait was counted from the waiting member's own start. So if only the two sound members were
killed, and their starts took long enough, it was over before they held back, and the store again forgot commits. It is
now counted from the first sight of two damaged logs. The test, on real processes, is
`an_old_member_that_has_waited_long_cannot_outvote_members_that_were_killed_while_they_started`. By reading, the wait
covers one further try only. Two members that are killed in that one too are passed over, as two that stay away are.
