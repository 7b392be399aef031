# Tests of the proxy's late writes, after release 0.2.0

These changed with [the fixes](../late-repeats.md) in 7552abda, 1d9fbdc6 and bfbea80a. [Another reader has reviewed them](review-0.3.0.md).

| test | change | why |
|---|---|---|
| `known_bug_a_write_that_was_late_twice…` | It is `a_write_that_was_late_twice_replaces_nothing…`, with three delays. The newer write's reply is read at the end. | That write now waits for the repeat. `nor_does_one_that_has_been_late_twice…` has the scene with a real proxy. |
| `known_bug_the_rest_of_a_split_transaction_replaces_a_newer_field` | It is the first case of `…spares_newer_fields_and_members…`. | It passes. A push is a new expected failure. |
| `closes_count_in_their_order…` and `a_line_behind_input_that_is_not_taken…` | They are back, as in 0.1.0. | |
| `no_reply_follows_a_refused_write…` | It has all five cases of its forerunner. | Two of the three failed, and the proxy was fixed. A client seemed to want no replies once it was cut off, and while its `RESET` waited. |
| `only_a_client_that_has_waited_has_given_up…` | A close after 14 ms is at once, where one after 19 ms was. One after 16 ms has given up. | A late tick must not hide a wait of 20 ms. |
| The proxy's rig | When its script refuses a write, the real port behind it is made to refuse one too. | A real node knows of its own refusals. |
| The simulator's clients and the model | They no longer excuse a write within a repeat's grace. The clients no longer excuse a timeout within 8 ms of the bound, or two closes that change places. | Stricter. |
| `no_abandoned_write_follows_its_successor_through_any_proxy` | **It failed, and was changed.** It plays its 12 seeds and more, until 24 have had every check. Two others may meet a known limit of recovery. | See below. |

The storm draws its faults at random, so any change of the proxy's messages deals new ones. Seed 4 then wiped two disks and cut a third machine's power while a master was cut off. That log's end had no proof, which the simulator classed as the design's known limit.
Ordinary seeds allow that, and the storm already skipped its check of the keys after a loss, but scripts may not meet it. No promise about writes was broken. At least 24 worlds now get every check, where 12 did. The first version did not replace the worlds that met the limit, and its reviewer asked for that.
