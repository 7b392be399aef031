# Three expected failures about large packets

They lost large *messages* for ever. Since [the driver makes its packets smaller](../narrow-links.md), no link does that, so their fault could no longer happen.

| was | is | what changed |
|---|---|---|
| `known_bug_trades_take_no_detour_round_a_link_that_loses_only_large_messages` | `trades_pass_a_link_that_loses_only_large_messages` | `Fate::Lost` became `Fate::TooLarge`, which also loses all that follows on the connection, until the driver would give that up. The limit of 2 s stays. |
| `known_bug_an_heir_that_gets_no_large_answer_by_any_route_during_its_replay_keeps_its_slots` | `an_heir_whose_links_all_drop_large_packets_during_its_replay_answers` | The same. |
| `known_bug_a_master_whose_probes_pass_keeps_its_slots_without_a_majority` | `replays_trades_and_moves_pass_links_that_drop_large_packets` | It told a coordinator that such masters reach no backup. They now do, which the new test shows on real processes, with all links in that state. The coordinator's rule is unchanged. |

The passing tests that lose large messages for ever are unchanged.
