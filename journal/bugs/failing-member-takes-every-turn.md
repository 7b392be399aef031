# A member of the store with a full disk kept sound ones out

**State:** partly fixed. The script is `full_member_blocks_others`.

**Who found it.** An independent test of the operator's tools, at ef12d6f9. Release 0.4.0 has it too.

**How it showed.** One member's etcd exited at each start, and was restarted every 2 s. Another member restarted once, and was still outside after 45 s. The loss of a third then left no quorum, and a crashed node's keys waited 18.6 s.

**The cause.** Members join one at a time, in the order of their names. One that was just added and is silent is waited for 5 s. The failing member was back sooner each time, and went first again.

**The fix.** A member that finds itself listed as added, but never served, stays silent while another waits, for at most 10 s. The others then pass it over by their old rule, whichever release they run.

**What we rejected,** by reasoning. A new order, such as members with logs first, would leave an emptied member waiting, and could have an old and a new release wait for each other. A count of failed starts cannot be written to a full disk.

**The cost.** A member that was killed while it joined can return up to 10 s later, if others are waiting too.

**The test.** `a_member_that_keeps_failing_to_join_lets_a_sound_one_pass`. Without the fix it gave up after 60 s.

**What is left.** An independent test of the fix, `cut_member_blocks_others`, restarted a member that had lost its link to the leader. It waits for ever, and so does a sound member whose name comes later. ef12d6f9 has that too. No test in the repository shows it.

We saw that again at 2ae0add6. The sound member does get its turn, and its etcd exits at once, every 12 s. The likely cause is that the cut member's etcd never hears the leader, and gives the newcomer an old list of members.
Having the lead moved to another member when the lists do not come to agree is untried.
