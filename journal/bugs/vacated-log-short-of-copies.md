# A log that was ended to find an heir had only two copies, so two more failures lost saved writes

**State:** fixed.

**How it showed.** In the simulator, with the default `repair-delay`. The last owner of [slots that every survivor had handed on](all-survivors-are-sources.md) was destroyed. Two seconds later a survivor had vacated, and was declared dead on purpose.
Two other machines were then destroyed at once, and the slots got `-UNAVAILABLE` for good, because that survivor's log was incomplete. No release has this bug.

**Cause.** A segment with two copies may wait for its third backup to return, because its master's memory stands in for that copy. The coordinator counted such segments as backed up, and then threw that memory away.
The fix's own test has no `repair-delay`.

**Fix.** The log is ended only when each of its segments has three copies, by figures that are newer than the last death. While some slots have no heir, masters repair their segments without the delay.

**Test.** `a_log_that_was_ended_to_find_an_heir_survives_the_loss_of_two_machines`.

**Cost.** The slots also wait for those repairs, and for 0.8 s after each further death or join. A master of release `8b5a952` waits out its `repair-delay` first.

**Attacked.** The figures had only to be recent, so those of a master that had missed the map with the death still counted. They must now go with that map
(`a_vacated_log_is_not_ended_before_its_master_has_heard_of_the_last_death`, which fails without that). Only this unit test shows it. In 12 seeds of a script, the deaf master always still had a part in some slots, and so was not ended.
Someone else saw that test fail without the change, and found nothing by reading it.
In 72 more runs of the script, all orders for copies were lost for 2 s from a random moment after the death, and in half of the runs the coordinator died then. Every key survived the loss of two more machines.
