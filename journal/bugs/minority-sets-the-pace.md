# A minority of fast clocks took the date ahead while right machines were down

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3 (`dates/minority_sets_the_pace`).

**How it showed.** Three of seven clocks were 1.5 s fast, and two right machines were down. The date gained 0.5 ms a second, and after 50 s a `PXAT` key went 25 ms early.

**Cause.** The pace followed the median of the machines that were up.

**Fix.** The time is hastened only as far as most of all machines have got, and slowed only if most of all are behind it. Steps of the calendar already went by that span.

**Cost.** Between those two the crystals alone keep the time. With half of the machines down there is no pace.

**Test.** `a_minority_moves_no_date_even_if_it_is_most_of_those_that_are_up`.
