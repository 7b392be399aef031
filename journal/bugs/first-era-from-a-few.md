# A new cluster took its date from one wrong clock

**State:** fixed in 0.7.0.

**Found by** a seed of an unreleased build. Release 0.6.0 has the same code.

**How it showed.** The coordinator failed between the forming of the cluster and its first era. When the next began that era, most nodes were down, and one of those left had a clock that was eight hours slow. Right clients' `ONCE` was refused. A fast clock would have made an `EXPIREAT` delete its key.

**Cause.** The first era took the median of whichever machines were up.

**Fix.** It waits like the others: for a majority that agrees, for all machines, or for two minutes in which no further one comes. It begins at what that majority has reached.

**Test.** `a_new_cluster_does_not_take_its_date_from_the_one_machine_that_is_left`.
