# The drill reported a later run of slow requests as the freeze

**State:** fixed.

**How it showed.** After 11 of the 36 single deaths [on 100 machines](../separate-machines.md#46-faults-on-100-machines). Nine figures were too high, and two too low.

**Cause.** It took the longest stretch of waits that had begun by 200 ms after the declaration of the death. An outage can be over in less, and the replay's stretch is often longer.

**Fix.** It takes the stretch during which the death was declared, or else the nearest within 200 ms on either side. The longest stretch is still a column of its own.

**Test.** `a_longer_stretch_just_after_the_outage_is_not_taken_for_it`.

**What is left.** The run's raw records are not in the repository, so its table is as the old rule printed it, and the README says so. A coordinator's clock that is over 100 ms ahead can still point at the wrong stretch.
