# A large request that was held during a recovery ran twice in one turn

**State:** fixed.

**How it showed.** In `commands/needless_refusals`, a new owner had turns of 67 to 125 ms of processor time. On an overloaded machine, such nodes were declared dead.

**Cause.** A profile shows that the turns are the script's `ZADD` of 2,000 scores. A held request is run again whenever keys have come back. If it then lacked new ones, it also got a dry run in the same turn,
which did all its work once more and could find nothing else. That was 29% of the new owner's time, beside 52% for the real runs.

**Fix.** If the run was costly, its dry run only asks for the keys that the request names, and for its receipt.

**Test.** `a_costly_request_that_is_held_runs_only_once_in_a_turn`. Without the fix, the turn is charged twice as much.

**Cost.** None was seen. In three runs of each, at a load of 40 to 60, the median of the turns over 4 ms went from 11 to 14 ms to 7 to 9 ms. Turns of 20 ms or more went from 68, 144 and 403 to 51, 63 and 65.

**Attacked.** The fix loses no fetch, but the attack found an older fault. A costly request used up the work allowed for dry runs, so those behind it were not looked at, and passed for requests to recovering slots.
Unless the recovery made progress, a `PING` behind it then waited for up to 2 s in place of 100 ms. The front request's dry run no longer counts toward that allowance, so a turn can have one more costly dry run, within the request's time limit.
`a_costly_request_that_is_held_does_not_hide_the_requests_behind_it` has a script, the same in `ONCE`, and a long `MGET`. It fails without that. A costly request in second place can still hide those behind it, as the next few hundred ordinary ones do.

That repair (c9d4fbb9) was attacked on the port's rig, with pipelines of 1 to 40 scripts of four different costs during a recovery. All keys were fetched ahead, and each script took effect once and in order.
No turn did more than twice a costly script's work, and that only until each script had had its dry run. All the port's tests pass with it, `expensive` and `ordering` among them.

**What is left.** The longest turns are no shorter, at 61 to 103 ms against 57 to 83 ms. One run of such a request can take that long, within its limit of 150 ms, so it can still [outlast a starved node's timeout](starved-request.md).
The repeated runs also keep the new owner's thread busy for as long as the request waits, which was 8 to 12 s with these slow disks. Its other clients are served between them.
