# One bad time server deleted every key that had a lifetime

**State:** fixed. [A step at a restart](unrecorded-step.md) took a second fix, and the first caused [another bug](brief-step-back.md).

**Found by** a review of the documented limits (K11, W11). K79 and K89 are at the end.

**How it showed.** Most wall clocks stepped an hour ahead, and on real processes 100 of 100 keys with 30 minutes to live were gone for good. Each node had seen the step against its monotonic clock, and taken it off. Then the vote put it back.

**The cause.** [A majority of the wall clocks set the time](../nobody-tells-the-time.md). Machines that share a time server are not independent.

**The fix** is the rule `steps-need-a-word`, from feature level 8 on.

- The wall clocks' time does not count while most of the nodes that keep a time are behind it. The nodes go on from theirs, and one that restarts learns it.
- If only a few still keep it, the others stay in doubt. Those few may as well have stood still in a hidden pause, and the model finds a wrong time if they decide.
- A node that has no time waits for all machines that are up, or for the end of the round. Otherwise three restarted nodes of five would settle on their clocks before the other two had answered.
- The coordinator records the step in the map, as the least time that the stepped clocks showed. An operator who sees a wrong `TIME` is likely to restart everything. The nodes then believe only clocks that are back below that time.
- `scatterback accept-time` sends the time of the operator's own machine. For 10 s the nodes may follow clocks that are within 10 s of it. So the word cannot be used for another step, and does nothing if the operator's clock is right and the nodes' are not.

| option | why not |
|---|---|
| Follow steps of up to a minute. | Locks live for seconds. |
| Catch up slowly. | All lifetimes would be short by that rate, and the wrong time would win in the end. |
| Hold steps back too. | A brief error either way would then leave no trace. But a cluster that had started fast would go on deleting the keys of `EXPIREAT` after its clocks were mended. |
| Note the time in a file of each node. | It does not outlive a reboot. The map does. |

These were argued, and not built.

**The cost.** A true correction ahead needs an operator, and so does the end of an error that set the clocks back. Until then absolute deadlines come late, and a client's own `ONCE` is refused if the step was over 5 minutes. Proxies and the Rust client [follow the cluster's time](proxy-fast-clock.md).
After a restart of everything, a machine that is silent but not yet declared dead delays the time by a heartbeat.

**What no node can see.** Clocks that are set ahead while all nodes are stopped look like a longer stop. So does a step that is followed by a crash of all nodes before the store has it, which takes about a second.
A slew moves the monotonic clock too. Steps of under 2 s each are within what clocks may differ by, and are followed like a slew.

**The tests** are those of `clock_steps.rs` in the simulator, with the mutants `FollowAnyStep` and `ForgetClockStep`, and the model's `a_step_ahead_of_any_number_of_clocks_misleads_no_node`. [Some older tests changed](../changed-fault-tests/clock-steps.md).

## The middle clock

An independent test with a recorded load found a neighbour of this, `no_majority_expires_keys`. Five nodes restarted with two right clocks, and three that were 2, 4 and 6 hours fast. No majority could agree, so the middle clock decided, and 20 of 20 keys were gone.
The manual says that no key expires then. Now the nodes stay in doubt, unless the slowest clock has half of the machines with it. That costs such a cluster its lifetimes until enough clocks are mended. The test is `without_a_majority_only_the_slowest_half_of_the_clocks_sets_a_time`.

## K79 and K89

K79, a client's own `ONCE` that is refused after the time was fast, now takes a start with wrong clocks or a mistaken word. What is left [cannot be removed](future-watermark.md) while receipts are dropped at all, and keeps its expected failure.
The second half of K89, keys that live too long after the watermark has run ahead, now takes the same.

The first half of K89 stays: without a majority of the clocks or a kept time, nothing expires or gets a lifetime. Four machines of nine that restart with one time look the same whether it is right or two hours fast. To serve the first case is to delete the keys in the second, as `a_minority_of_clocks_expires_nothing_however_long_it_is_alone` and the model's flaw `LetTheRestDecide` show.
