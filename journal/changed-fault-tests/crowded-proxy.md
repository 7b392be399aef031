# A crowded proxy, and the fixtures' unfinished copies

[The decision](../interrupted-looks.md#a-crowded-proxy) has the reasons.

| test | change | why |
|---|---|---|
| `a_line_behind_input_that_is_not_taken_does_not_use_up_the_proxys_connections`, `a_line_of_clients_that_want_no_replies_does_not_use_up_the_proxys_connections` | They demanded that the newer write go first. They now demand that all `--max-clients` other clients are served meanwhile, and that the order holds. The script declares its key, since one without keys would make those clients' writes wait. | What they demanded was the bug. |
| the two `known_bug_a_crowded_proxy_…` | They are ordinary tests, and otherwise the same. | The bug is fixed. |
| the check of an archived cluster, in `upgrades.rs` | A node may call a file damaged if it is a copy whose closing block is blank in the archive. The recorder no longer waits for copies to end. | The crash can cut a copy short, and did in two attempts at a release. Waiting did not prevent that, since a copy can begin after the last report. |
| the refusal of an old release, in `upgrades.rs` | It uses 0.2.0, and not 0.1.0. | That is now the newest release that is refused. |
| the simulator's scripts that use `without_spares` | They set the number of spares to 0, and so now have the pulse, shunning and woken masters too. | They stayed at level 5, at which this build does not run. |
| `a_move_does_not_queue_behind_the_cleaners`, and the port's `recovering_board` | They ran at level 6, which has no patches. That was weaker, and [is undone](back-at-level-7.md). | With patches, the first's load no longer left the cleaners a backlog, which it asserts before it begins. The second's rig handed over a patch as if it were a whole entry. |
