# A master that reaches too few backups keeps its slots for about 3 s

**State:** open.

**How it showed.** In the simulator, a master that reaches the coordinators and only two other nodes made a write wait 2.9 s.

**Cause.** It answers every ping, so the failure timeout does not apply. It is declared dead only once it counts as [cut off](../handing-slots-on.md), while most other masters do not.

**Why it is open.** A quicker verdict risks declaring masters dead whose backups are merely slow. We did not try one.

**Test.** `known_bug_a_master_that_reaches_too_few_backups_freezes_its_keys_for_over_2_s`.
