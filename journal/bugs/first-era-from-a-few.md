# A new cluster took its date from one wrong clock

**State:** fixed in 0.6.0.

**Found by** seed 2000101000512, in a build between `812454fc` and the fix.

**How it shows.** The coordinator failed after the cluster had formed, and before its first era was in the store. When the next one began that era, most nodes were down, and one of those that were left had a clock that was eight hours slow.
The cluster's date was then eight hours behind until a majority was heard, and right clients' `ONCE` got `-ERR sent-ms is too far ahead`. A fast clock would have made the date early, so that an `EXPIREAT` deleted its key.

**The cause.** After a reboot of every machine, an era waits for most of the clocks. The first era did not. It took whichever were up, and only marked the calendar as a guess.

**The fix.** It waits like the others: for a majority that agrees, for all machines, or for two minutes in which no further one comes.

**The test** is `a_new_cluster_does_not_take_its_date_from_the_one_machine_that_is_left`.
