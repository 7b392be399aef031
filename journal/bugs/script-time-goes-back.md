# A script can see an earlier time than the request before it

**State:** fixed, except for scripts that name keys after the time, or have over 15 undeclared ones. Release 0.4.0 does not have it.

**Who found it.** An independent test of the fixes of requests across slots.

**How it showed.** With five undeclared keys and no fault, 19 to 37 of 1,200 scripts saw a `TIME` up to 15 ms before their predecessor's. `PTTL` gave 60015 just after `PX 60000`.

**The cause.** A script that is run again and again keeps the time of one early run, so that keys which it names after the time stay the same. It does so even if it names none that way, and locks its later keys after that time.

**The fix.** A script whose keys do not depend on the time does more work in each run before it lacks one. So the time is kept only after three runs that have got no further than the one before. That needs no record of which keys a run has used, and holds for trades and replays alike. The script is `script_time_goes_back`.

An independent test, `catch_up_script`, then found a script that hung. It worked through one key for each millisecond up to the present, so each run got further, and none reached the end. So the time is also kept after 16 runs, and such scripts can still see an early one. With a limit of 255 it still hung, which was not traced. Perhaps runs that have become jobs are not counted. Its test is `a_script_that_works_through_keys_up_to_the_present_ends`.

**What is open.** A script that does name keys after the time must still keep one before it has locked them all. Without that, such scripts hung for minutes with their keys locked. By reading, a script in a replay can also pass for one, if others keep shrinking what it reads.

**The tests** are `a_script_with_many_undeclared_keys_sees_no_time_before_their_writes` and `known_bug_a_script_that_names_keys_after_the_time_sees_one_before_their_writes`. [Three older ones changed](../changed-fault-tests/kept-time.md).
