# The Rust client settled abandoned writes wrongly

**State:** fixed

**Found by** an independent test of the clients. An earlier one had the second row as a lead.

| script | how it showed | cause | fix |
|---|---|---|---|
| `rust_dropped_settle` | A write that had ended in `Unknown` replaced a later, confirmed one. | A write in between was dropped while it asked about the first. The next took that question for the original attempt, and its refusal for the write's end. | Only the original's own answer spares the question. |
| `rust_unrouted_write` | A dropped script replaced a confirmed `MSETEX`. | The client took each write's first argument for its key, and settled that slot. | It knows the writes for which that is wrong, and a test compares the list with the servers' table. `routed_by` now only routes. |
| `rust_one_doubt_stops_all` | After one abandoned write across slots, or one endless script without keys, every write failed. | Both were filed under all slots, and the script was run again to find its receipt. | A write across slots is filed under the slots of all its arguments, and settled at its home. A writing script without keys goes across slots at once, so that it has a home. |
| `rust_deep_reply` | A reply of 17 nested arrays failed, and so did each later write to its slot. | The parser stopped at 16 levels, and each `SETTLE` fetched the same reply. | It takes 1,024, and a script can make 1,000. |

`rust_read_script_strays` was mended with [the timed scripts](timed-script-half-applied.md).

**Cost.** A writing script without keys is a trade. One that is abandoned while its home is out of reach still holds up all of the client's writes, since it may use any key. So does a transaction of over 65,536 words. [Stamps](../node-as-a-door.md) have since cut that to 20 ms.

**Tests.** In the client's `outcomes.rs`: `a_question_that_was_dropped_and_refused_settles_nothing`, `a_write_whose_first_argument_is_no_key_settles_and_is_settled_in_its_keys_slot`, `a_write_across_slots_that_is_in_doubt_holds_up_only_the_slots_that_it_names` and `the_deepest_reply_of_a_script_is_understood`.
In `real/rust_giving_up.rs`: `an_endless_script_that_was_dropped_is_not_run_again_to_settle_it`.
