# `60,000ms` was read as 60 ms

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `guards/comma_in_a_time`.

**The cause.** The library that parses times takes a comma for a decimal point. All flags and settings use it.

**The fix.** A comma after a digit is refused. That **costs** `1,5s`, which no document showed. `1h, 30m` is still taken.

**The test** is `a_length_of_time_may_be_written_in_the_usual_ways`.
