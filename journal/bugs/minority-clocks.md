# A minority of wrong clocks deleted every key that had an expiry, once some right machines were down

**State:** fixed.

**How it showed.** Three of seven clocks were two hours fast, and were outvoted. Two of the other machines crashed for 3 s, and 5,000 of 5,000 keys with an hour to live were gone.
So they were when two fast machines of nine returned first from a restart, and when three machines of the right rack were stopped beside a fast rack.

**The cause.** The coordinator took the majority among the machines that were up.

**The fix.** [Nobody tells the time](../nobody-tells-the-time.md), and the majority is of all machines.

**The tests** are `a_minority_of_clocks_does_not_set_the_time_when_right_machines_are_down`, with the mutant `CountOnlyClocksThatAreUp`, and `a_minority_of_clocks_that_returns_first_does_not_set_the_time`. Each has fast clocks and slow ones.

**The cost.** If all nodes restart while most machines are away, no key expires or gets a lifetime until those are started or drained.
