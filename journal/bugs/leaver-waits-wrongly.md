# A stopping node gave up too soon behind another, and waited too long after lending

**State:** fixed. The script is `operator/rack_exits_without_handover`. K39, a move that is really stuck, stays open.

**Who found it.** An independent test of the operator's tools found the first at 6d0e8037. Seed 878 of the simulator found the second, at 017e45d9.

**How it showed.** When a rack's six nodes got SIGTERM, one or two exited after 2.4 s and were recovered as after a crash. In the seed, a node of a full cluster had lent all but 16 slots, for which nobody had room, and had still not stopped after a hundred failure timeouts.

**The cause.** A node waits 32 s or more while slots are on their way, and 2.4 s otherwise. It judged that wrongly in both directions. The first leavers had taken all new owners, and the others saw no move of their own.
And slots that are lent get no copies, so they counted as on their way for ever.

**The fix.** The coordinator tells a leaver while all new owners are busy, and lent slots no longer count once they have arrived. The short wait begins when the last move ends.

That was not enough. The script still failed, for a third cause: a lender exited 0.2 s after it had *sent* its last chunk, which was still queued on the slow link. New owners now say when they have replayed a loan, from feature level 8 on.

**What failed.** In a8bd460f, a leaver waited whenever its map showed another leaver as a source. But lent slots show like that for ever, so two nodes whose last slots fitted nowhere waited for each other. Four of 2,000 seeds failed with stops that long.

**The tests.** `a_node_that_is_stopped_waits_while_another_keeps_all_new_owners_busy` and `a_node_does_not_wait_for_copies_of_the_slots_that_it_has_lent`. The mutants `LeaverAwaitsNoTurn` and `LentSlotsAreAwaited` are the old code. So is `SentSlotsHaveArrived`, for `a_node_stays_until_the_slots_that_it_has_lent_have_arrived`.

**The cost.** A rack takes longer to stop, since all its nodes now hand over.

**What is left.** An independent test of the fix found that at 16 Mbit/s a move stalls, and its node exits after 32 s, as in 0.4.0. We have not traced that. The simulator shows it too, in `known_bug_a_stopping_nodes_move_stalls_at_16_megabits_a_second`: 12 MB move in 1.5 s at 100 Mbit/s, and not in 32 s at 16. By reading, a small leaver behind a large one also gives up after 32 s.
