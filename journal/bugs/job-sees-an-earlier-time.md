# A long script saw a time from before the write of one of its keys

**What showed.** A long script read a key that another client had set with `PX 60000` meanwhile, and its `PTTL` was above 60,000.

**The cause.** A job goes by the time of its start, but takes effect at its end, and reserves each key only when it comes to it.

| option | verdict |
|---|---|
| Move the job's time on when it meets a later key. | A script would see the time change, and keys that it has found alive may have expired by then. |
| Run it again. | A busy key is written again during each run, so it never ends. |
| Run it again with the whole slot reserved. | It ends, but all the slot's writers wait, in an ordinary case. |
| Run it again, and keep its keys. | It ends in the second run, unless the script names other keys each time, as after the time or by chance. |
| **Keep the keys once, and then take the slot.** | Built. Only a script of that last kind holds up other keys. |

**The fix** covers transactions, deletions and keys that are only overwritten too. A single command comes to its keys before
it shows a time, and never runs again for this. A job that has not used the time does not either.

**The cost** is one more look-up for each key of a job, and a second run for a long script that uses the time and loses a race for a key.

**An independent test** found that scripts with one fixed key took the slot too. An older script took the key from a younger one, which then met it too late a second time.
With four such scripts on real processes, another key of the slot waited for up to 2.2 s. A job that is broken now forgets its first late run. Each older request can break it only for as long as that runs, so it still ends.

**The tests** are `a_long_script_sees_no_time_before_the_write_of_a_key_that_it_comes_to_late` and `long_scripts_that_take_a_busy_key_from_each_other_hold_up_no_other_key`.
