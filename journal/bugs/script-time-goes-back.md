# A script can see an earlier time than the request before it

**State:** fixed for scripts that run again and again, which release 0.4.0 does not have. It is open for long scripts within one slot.

**Who found it.** An independent test of the fixes of requests across slots.

**How it showed.** With five undeclared keys and no fault, 19 to 37 of 1,200 scripts saw a `TIME` up to 15 ms before their predecessor's. `PTTL` gave 60015 just after `PX 60000`.

**The cause.** A script that is run again and again keeps the time of one early run, so that keys which it names after the time stay the same. It does so even if it names none that way, and locks its later keys after that time.

**The fix.** A script whose keys do not depend on the time does more work in each run before it lacks one. So the time is kept only after three runs that have got no further than the one before. That needs no record of which keys a run has used, and holds for trades and replays alike. The script is `script_time_goes_back`.

An independent test, `catch_up_script`, then found a script that hung. It worked through one key for each millisecond up to the present, so each run got further, and none reached the end. So the time is also kept after 16 runs. With a limit of 255 it still hung, which was not traced. Perhaps runs that have become jobs are not counted. Its test is `a_script_that_works_through_keys_up_to_the_present_ends`.

**The second fix.** A script gives up the time that it keeps when it meets a key that was written later. A lender says how long ago the keys were written, and in a replay the entry's number shows it. A trade keeps its locks meanwhile, so a key with a fixed name can cause that only once.
A lender of release 0.4.0 does not say.

**Cost.** Such a script then goes through its keys again. If others keep writing the very keys that it names after the time, it ends at `--job-time` with an error. In a replay it may have to wait for the replay's end.

**What is open.** We found by reading, and then in a test, that a job within one slot has the same fault: it takes its time at its start, and reserves each key only when it comes to it. No fix was tried. A new run would have to keep the reservations of the last, or a busy key would starve it.

**The tests** are `a_script_with_many_undeclared_keys_sees_no_time_before_their_writes` and the three after it, of which the last is an expected failure. [Three older ones changed](../changed-fault-tests/kept-time.md).
