# An active coordinator that had lost the store held up the standbys for 2 s

**State:** fixed.

**How it showed.** In `control/leader_without_store`, one silent link and one crash froze keys for 2.3 s.

**Cause.** It told the standbys that it was leading until its write had timed out.

**Fix.** It stops answering them once a write has waited for two failure timeouts, which is longer than an election in
etcd.

**Tests.** `a_coordinator_whose_store_is_silent_lets_a_standby_take_over`.

**Cost.** A store that takes over a second for a write may cause a needless change of coordinator.

**Attacked.** On real processes, with the crash half a second after the cut, and with a standby cut off from the store as well. Keys waited for 1.1 and 1.2 s.
