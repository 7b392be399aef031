# `accept-loss` said "up to about 201" keys, and lost 5,257

**State:** fixed.

**Who found it.** An independent test of the operator's tools, with `loss_understates_keys.py`.

**How it showed.** A master had 300 values of 50 kB and 12,000 small ones, and a segment of small ones was lost.

**Cause.** The coordinator divided the missing bytes by the mean size of an entry, and the command printed that as a bound.

**Fix.** Nothing that survives says how many entries a lost segment had. So the bound now takes each to be as small as an entry can be, which also holds for tombstones and patches. It is capped by the digest's count of keys, except for segments that this digest has not counted.
The old figure follows, as what to expect if the keys are of average size.

**Cost.** With large values the bound is far too high. A count for each segment would be tighter, but would lengthen every digest, and we did not build it.

**Test.** `the_count_of_keys_holds_although_the_missing_ones_are_the_smallest`.
