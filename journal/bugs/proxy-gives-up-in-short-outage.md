# The proxy fails requests at once in an outage of one second

**State:** open

**Found by** an independent test with a recorded load, with the script `proxy_gives_up_in_short_outage`.

**How it shows.** Four of eight nodes restart together, and requests get `-UNAVAILABLE` within a millisecond. Nothing is lost.

**Cause.** The proxy takes that refusal for a lasting one, and never sets `outwait_unavailable`.

**No fix has been tried.** Setting it would make every request for a key that is really missing take the whole timeout. The wait should count from the start of the slot's outage instead.

**Test.** `known_bug_the_proxy_does_not_ride_out_a_log_that_is_briefly_incomplete`.
