# A read waits for a deadline between the bounds

`a_key_expires_by_the_earliest_that_the_time_can_be` sent a read 15 ms before a key's end, while its master's bounds were 100 ms wide, and demanded the value.
That master cannot tell this read from one that is sent 15 ms after the end, which [the audit](../bugs/late-after-power-cuts.md) demands to find nothing. The read now waits, and is answered with nil after the end.

The test plays the same scene twice. The first time, nil must not come before the end. The second time the wait is switched off, and the read must find the value, as before.
