# The drill reported a later run of slow requests as the freeze

**State:** fixed.

**How it showed.** After 11 of the 36 single deaths [on 100 machines](../separate-machines.md#46-faults-on-100-machines). Nine figures were too high, and two too low.

**Cause.** It took the longest stretch of waits that had begun by 200 ms after the declaration of the death. An outage can be over in less, and the replay's stretch is often longer.

**Fix.** It finds the stretch during which the death was declared, or else the nearest within 200 ms on either side, and takes the longest up to that one, or up to 100 ms after the declaration if that is later. No replay begins that soon. The longest stretch is still a column of its own.

**Tests.** `a_longer_stretch_just_after_the_outage_is_not_taken_for_it` and `a_short_stretch_at_the_declaration_does_not_hide_the_outage_after_it`.

**Limits.** The run's raw records are not in the repository, so its table is as the old rule printed it, and the README says so. The coordinators' clocks must be within 50 ms of the drill's, as the command's help says.
Beyond that, the times alone cannot tell a short outage and then a slow replay from a slow request and then the outage. The column of the longest stretch is right in any case.

**Attacked.** The first fix took the nearest stretch however short it was. With a coordinator's clock a little ahead, one slow request hid the outage before it, and 1,190 ms were reported as 60.
Earlier stretches now count again, as they did at first. `a_short_stretch_at_the_declaration_does_not_hide_the_outage_before_it` failed before that.

**Attacked again,** with every error of the clock from -100 to 100 ms (`an_error_of_the_clock_within_100_ms_never_makes_the_freeze_shorter`). The figure was never too low.
With a clock 50 ms or more ahead, the replay's stretch counts again, and the figure can be too high. The help asked for 100 ms, and now asks for 50.

Without the 100 ms after the declaration, that test and `a_short_stretch_at_the_declaration_does_not_hide_the_outage_after_it` fail.
