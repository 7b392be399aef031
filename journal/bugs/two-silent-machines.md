# Two machines that fell silent together froze keys for 2.7 s

**State:** fixed.

**How it showed.** In `control/two_silent_machines` and the audit's `crowded-machines`, a verdict now and then waited
the full 2.4 s that is meant for a coordinator in doubt.

**Cause.** A quick verdict needs answers from most of five witnesses. They were drawn once, several could be on the
other silent machine, and they still counted after they had been declared dead.

**Fix.** Each witness is on a machine of its own. If only two machines are outside the suspect's rack, a third witness
comes from inside. Witnesses that are declared dead no longer count, and new ones are drawn if none is left.

**Tests.** `two_machines_that_fall_silent_together_do_not_delay_each_others_verdicts`, with five layouts of machines and
racks.

**Cost.** None.

We did not discount witnesses that are merely suspects. A coordinator on the small side of a partition would then
declare the large side dead at once.

**Attacked,** by reading the choice and the replacement of witnesses. Nothing was found. No partition was tried.
