# Tests that the steady time changed

[Keys now expire by the steady time](../one-clock.md), and at feature level 8 still by the wall clocks. No limit, wait or seed of a scene changed.

| test | change | why |
|---|---|---|
| all of `clocks.rs` and `clock_steps.rs` | Each plays its twelve seeds at level 9, and again at level 8. Their filters match the messages of both. The mutants of level 8 are hunted at that level. | Both mechanisms run in this release. |
| `a_minority_of_clocks_that_returns_first_does_not_set_the_time`, `machines_that_are_gone_for_good_do_not_stop_expiry`, `a_node_without_the_time_serves_what_does_not_depend_on_it`, and the scenes on `only_wrong_clocks_are_left` | At level 9 the machines, and the coordinators', lose power where their processes were killed. | These need a cluster without a time, and a crash no longer causes that. The crash is now `a_minority_of_the_machines_carries_the_time_through_a_restart`. |
| `a_minority_of_clocks_expires_nothing_however_long_it_is_alone` | After five minutes at level 9, a lifetime must be accepted where it had to be refused, and `status` may name clocks. The key must still be alive. | The time goes on from the stored one once the missing machines are given up. |
| `the_step_is_followed_once_an_operator_vouches_for_its_time` | At level 9 the key must survive `accept-time`, where it had to expire. | That command shortens no lifetime. `a_pause_that_every_machine_hides_counts_once_an_operator_says_that_it_has_elapsed` has the other form. |
| `key_expires_and_its_next_master_has_a_slower_clock`, `key_expires_while_writes_are_refused_and_the_clocks_go_back`, `all_clocks_but_one_run_ahead_while_writes_are_refused`, `keys_expire_again_after_the_watermark_has_run_into_the_future` | They run unchanged, with all twelve seeds, but at level 8. | They expire a key by setting wall clocks. At level 9, `no_key_comes_back_when_the_steady_time_goes_back` catches the mutants of the first two. |
| `known_bug_a_long_step_back_leaves_the_time_behind` | It was a unit test of level 8's panel. It is now the script `a_long_step_back_and_its_return_change_no_lifetime_and_need_no_word`. | The bug stays at level 8. |
| eight other expected failures | Turned round at level 9. Two lose their controls, which only showed that nothing else made them fail. | Fixed. |
| the check for early expiry | At level 9 it excuses no error of a wall clock and no hidden pause, unless an era has begun after a reboot. In a cluster that reaches level 9 it now excuses the crystals' drift over the lifetime and two heartbeats, 750 millionths, and 2 ms where it was 1. | Lifetimes run by the crystals, which drift in the simulator while its wall clocks do not. |
| a process's monotonic clock | It runs on when the process restarts, until its machine loses power. The dice are drawn as before. | A real one does. |
| the audit's `clocks` | It runs unchanged, but at level 8. The new `steady-clocks` has steps ahead of any clocks and steps back of a few at level 9, and allows 5 ms where `clocks` allows any error. | At level 9 it failed. It makes the date step, and its model demands that `PEXPIRETIME` stays, which [is no longer so](../one-clock.md#what-stays-impossible). No audit covers such steps at level 9. |

## A second reading

A model that wrote none of the clock's code judged the last row. **The audit's `clocks` was not wrong. It had found a real change, which breaks a promise of release 0.5.0, and `steady-clocks` was not as strict.**

**What a user sees.** Five nodes, a coordinator and a proxy ran with the audit's shim, once as add62693 and once as 3ec9243f. All their wall clocks stepped by an hour.

| scene | 0.5.0 | level 9 |
|---|---|---|
| A key has a date, and the clocks then step back. | `PEXPIRETIME` stays. The key goes on time. | `PEXPIRETIME` and `TIME` go back an hour. The key goes on time, which is an hour before `TIME` shows its date. |
| During that step, which lasts 9 s, a client with a right clock sets a date 5 s ahead. | The key goes on time. | **It lives an hour longer**, and after the return `PEXPIRETIME` says so. |
| The clocks step ahead, a client that shares the step sets a date 3 s ahead, and an operator runs `accept-time`. | The key goes at its date. | It lives an hour longer. The manual offers `--elapsed` for that. |

No write was lost, and no key went early in real time. But a lock or a session can outlive its date by the whole step.

**The promise.** The manual of add62693 says: "If most clocks step back, the cluster keeps its time for two minutes, so a brief error changes no lifetime. Deadlines such as those of `EXPIREAT` go by the old time meanwhile." The second scene breaks that.
It also gave `EXPIRETIME` no exception from Valkey's replies, which all three scenes now need. The new manual states the rule, so this is an admitted weakening.
Waiting two minutes before the date follows a step back would mend the second scene. That was declined, since a client whose clock has stepped too would then lose its key at once, as in 0.5.0.

**The replacement.** `steady-clocks` is stricter in what it allows, which is 5 ms. But it leaves out every step that the date follows, and `accept-time`. So at the default level nothing checked exactly-once writes, retries or linearizability across such a step, although only `PEXPIRETIME` had failed.
The new `stepped-dates` plays the unchanged faults of `clocks` at level 9. It is weaker in one point: `PEXPIRETIME` must say rightly whether a key has a deadline, but may name any date, and two dates need not pass in their order. Its first run showed the latter: a key whose date had been set during a step back was alive when a later date had passed. It is stricter in another: a lifetime must be kept to 5 ms and a thousandth, where `clocks` allows any error.
P184 in [the promises](../../testing/audit/PROMISES.md) records the point that is given up.

**The simulator's rows** had a second reading too. The scenes keep their faults and waits, their filters match both levels' messages, and every mutant is still hunted. Three things are weaker.

- Level 8 still ships, and its scenes played three seeds where they had twelve. That was a loss with no reason but time, so all twelve are back.
- The check for early expiry allows 2 ms, and the crystals' drift, where it allowed 1 ms. The design needs that, and the manual says so. It excuses far fewer wrong clocks in return.
- The bugs that remain at level 8 have no expected failures any more.
