# A master's leap after its jurors' answer ended a lifetime early

**State:** fixed in 0.7.0, but for [one case](#requests-that-read-time).

**Found by** a review of what release 0.6.0 had weakened. Its manual named this as an exception, and the test of a leap under a witnessed read had been deleted with its guard.

**How it showed.** A request was confirmed as of its arrival, but ran by the time of its turn. Behind a blocked request those are far apart, and a witnessed read is not confirmed by its master at all. A leap that ends the lease shows first, so the harm was at most 40 ms, or 250 ms without spares.

**Fix.** A view notes the latest deadline that it has taken for past. If that is later than the last confirmation, the request waits for the next, once, and then judges expiry by the confirmed time. The sweeps already did.
[We had thought](../lagging-masters.md#lifetimes) that the whole request would have to run by that time.

| option | against |
|---|---|
| Run each request by the time of its confirmation. | `SET k 1 PX 100`, `BLPOP q 1` and `GET k` in one pipeline would find the key. |
| Hold a request until every deadline that it finds passed is confirmed. | In a hash with a deadline in each millisecond, the next has passed by then. |
| Hold it once, and keep its first time. | Any write outdates that time, so a hot hash takes one write in each round trip. |

A lifetime of 0 is now a deadline that has always passed, and `SCAN` leaves out only what its look-up has found gone.

**Cost.** A request waits one more round trip if a key that it reads has expired since the last confirmation.

**Tests.** `nor_does_a_leap_between_the_jurors_answer_and_the_request_that_it_confirms` and `nothing_expires_until_the_jurors_have_confirmed_a_time_after_its_deadline` (mutant `ExpiryUnconfirmed`).
`a_witnessed_read_deletes_no_key_by_a_clock_that_has_leapt` is back as it was, and `a_read_at_a_side_port_finds_no_key_expired_by_a_clock_that_has_leapt` is new.

**An independent test of the fix** (`script_sees_two_times`) found that a script which had waited judged expiry by the confirmed time, while `TIME` showed it a later one. A `PEXPIREAT` just before that time deleted nothing, and a limiter carried its count into the next window.
Now `TIME` moves the request's time of expiry up to what it shows, and a request that has already judged a deadline by the earlier time runs again. It still waits for one confirmation, but not for a second: its time is later in each run, and a kept time would let other writers of a hot key starve it.
So for a request that reads `TIME`, and no other, a leap between that answer and its turn can still end a lifetime early, as in 0.6.0. The test is `a_script_finds_no_key_alive_whose_date_is_before_its_own_time`.

## Requests that read `TIME`

That one wait belonged to the connection. At a proxy's busy connection, some request has nearly always waited, so such a request did not wait at all.
Now it waits for its own deadlines, for two in a row. Only at a third does it go on, and so does the input that had arrived by then. So a request that meets one or two deadlines is safe, and the bug is left where deadlines keep passing.

| what would close it (all judged on paper) | against |
|---|---|
| Wait every time. | With a deadline in each round trip, the request never ends. |
| Become a job, which keeps one time and reserves its keys. | A limiter on such a hash would serve one request in several round trips, with no fault. |
| Show the confirmed time, or take the key for alive. | `TIME` would go back, or be later than a living key's date, with no fault. |

**Cost.** On such a hash, a batch of those requests waits up to three round trips, where it waited one.

**Tests.** `a_leap_ends_no_lifetime_for_a_script_that_reads_the_time`, `scripts_that_read_the_time_get_through_to_a_hash_whose_fields_keep_expiring`, and `known_bug_a_leap_ends_a_lifetime_for_a_script_that_reads_the_time_and_keeps_meeting_deadlines`.
