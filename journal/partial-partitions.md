# Nodes that reach the coordinator, but not each other

Every node answers, so nobody looks dead. The [audit](audit-first-version.md) cut clusters into some twenty such shapes under load. No answer was
wrong, and no healthy master was declared dead. But four things kept keys away until the links were mended.

| what happened | what we did | script |
|---|---|---|
| A master that reached only two others kept its slots, and refused every write | It counts as cut off, and is declared dead if most others are not | `a_master_that_reaches_only_two_backups_loses_its_slots_for_good` |
| Two nodes reached only each other. One's newest head was open on the other alone, and was taken for its log's end, which could then not be copied | Any proven end will do, so after 350 ms the one with the most copies is taken | `two_masters_that_reach_only_each_other_are_recovered` |
| When no majority reached three, a master that reached one served nothing. One that reached two tried the silent ones with a new head every 1.6 s, at the risk of its lease | After 5 s one backup will do for reads, and silent ones are tried only once they answer a knock | `reads_go_on_without_a_break_when_no_master_reaches_three_backups` |
| In a cluster split four and four, **the balancer moved slots across the gap**, and they stayed frozen | The giver first knocks on those that might take | `no_slots_are_moved_between_nodes_that_do_not_reach_each_other` |

For the moves we weighed three designs, and built only the last:

- **Give the slots back.** The failed taker may have accepted writes, so it stays a source, and the giver cannot reach it either.
- **Move nothing while any master finds a backup silent.** An idle cluster would not notice the gap, and an overloaded one, which
  needs moves most, finds backups silent all the time.
- **Knock first.** It costs a round trip for each move, and 200 ms if a node is silent.

**A wrong guess.** Our first script for the two nodes passed without the fix. Both died together, so neither was there to answer
for the other's log. It takes one of them being back in its next life.

**What is left.** A move that is under way when the link breaks is handed on to others. Each failed taker becomes one more source, so
across a clean split no taker can succeed (limit 9).
