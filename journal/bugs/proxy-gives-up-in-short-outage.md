# The proxy fails requests at once in an outage of one second

**State:** fixed

**Found by** an independent test with a recorded load, with the script `proxy_gives_up_in_short_outage`.

**How it shows.** Four of eight nodes restart together, and requests get `-UNAVAILABLE` within a millisecond. Nothing is lost.

**Cause.** The proxy takes that refusal for a lasting one, and never sets `outwait_unavailable`.

**Fix.** The proxy tries again until its timeout has passed since the outage began, and then passes the refusal on at once. Simply setting that flag would make every request for a key that is really missing take the whole timeout.
An outage is known by its refusal's text. By slot, a client that reads many keys of a lost log would wait 30 s for each. One that was ridden out counts as over after a second without a refusal, and one that has lasted after a minute.

**Cost.** In a lasting outage, a connection's later replies wait behind such a request during the first 30 s, and again after each quiet minute.

**Tests.** `the_proxy_rides_out_a_log_that_is_briefly_incomplete` and `an_outage_is_waited_for_once_and_the_next_one_anew`. The simulator's proxy does not wait in this way.
