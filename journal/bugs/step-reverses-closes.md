# A step of the wall clock reversed two closes

**State:** fixed for steps of more than two of the kernel's ticks, and open for smaller ones. A review of the tests of 88878fe3 found that release 0.5.0 had got a step of 15 ms right, and that its test was gone.

**The cause.** The kernel dates packets by the wall clock. If that is stepped while a door stands still, a date fits both sides of the step, and the door took the earlier. So the later of two unread writes could seem the older.

**The fix.** In just that case, the door asks for the age of the socket's last data in ticks, which never step. That is a proven lower bound, and the door takes the earliest date that it allows.
Ticks are slewed with the wall clock, so the two are compared on the monotonic clock. On the door's own, a slew of a twelfth would have been larger than the step.

**The cost** is one more reading of a clock at each comparison, which is at most every 200 µs.

**What is left.** Ticks take 1 to 10 ms. Take two closes 1 µs apart, with a step back by 2 ms between them. In another history, the second comes 2 ms before the first, and both before the step. The kernel tells the same dates and ticks for both.
An independent test of b6ccead2 found that this pair holds only within one tick, while the door errs for steps of up to two. So it is a known bug, and no proven limit. The ticks also date only a socket's very last data, so input that a port thread has read keeps the earliest date.

**The tests** are `a_step_of_the_wall_clock_does_not_reverse_two_closes`, which is back, and `known_bug_a_small_step_back_can_reverse_two_closes`.
