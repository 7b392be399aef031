# One member with a damaged database kept the whole store down after a restart

**State:** fixed.

**How it showed.** In `control/store_damaged_database`, four sound members never formed a quorum.

**Cause.** The wrapper judges only the Raft log. etcd failed on the database, and at each restart the member claimed its
place among the best three again. That restarted the wait of the members which would have replaced it.

**Fix.** The wrapper counts its starts in the file `starts`. A start counts if a quorum was within reach, and either the log has not grown since, or it was [a moment ago](served-starts-count.md) and other members still run etcd without this one.
After two such starts in one boot of the machine, or if the file cannot be written, the member withholds its log for four times `wait-for-members`. The others form a quorum, and it joins as a new member.
If they do not, it tries its log again, so a wrong guess cannot stop the store for good. A withheld log is still shown, and [two that are better than all the others are waited for](old-member-outvotes.md).

**Tests.** `a_member_on_whose_database_etcd_fails_does_not_keep_the_others_from_a_quorum`, its like for two members, and `a_member_whose_etcd_lengthens_its_log_before_it_fails_does_not_keep_the_others_from_a_quorum`.

**Cost.** A sound member that is killed twice while the others need it for their quorum holds back for 20 s. If two members are damaged, and only they have the last write, the store waits for an operator.

**Attacked.** The first fix let the store forget commits, which we showed on real processes. Two sound members that had been restarted twice called their logs damaged, and two laggards and one old disk then outvoted them.
The first mend was a wait of 30 s for two damaged members. It was counted from the wrong moment, and then covered only one further try. The rule of the shown logs has replaced it. The tests are
`an_old_member_cannot_outvote_members_that_were_restarted_without_a_quorum`, `an_old_member_cannot_outvote_members_that_were_killed_while_they_started`,
`an_old_member_that_has_waited_long_cannot_outvote_members_that_were_killed_while_they_started` and `an_old_member_cannot_outvote_members_that_are_killed_again_and_again_while_they_start`.
The model has no member that holds back.
