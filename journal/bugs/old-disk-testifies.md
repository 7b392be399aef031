# One old disk could show that a later head had saved nothing

**State:** fixed. It is one of the cases of K13.

**Who found it.** The model of the jury, during [the work that was never released](../unreleased-features.md). The fix is ported from there.

**How it showed.** Only in the model. A backup closes a head, and saves writes with the two spares in the next. The spares lose their power before they sync, as they can with `durability = "memory"`, and the backup's disk goes back. After `confirm-disks`, the earlier head passed for the end.

**The cause.** The backup had kept its power and lacked the later head, so we took it never to have got that head.

**The fix.** Notes do not go back with a disk, and a backup removes a head's note when it closes it. So it now testifies only if it has that note.
A machine that keeps no notes says so in its inventory. It cannot tell the two cases apart, and the operator's word decides there as before.

**What failed.** The original fix sent that as a plain boolean, in a place where release 0.4.0 writes a null. No inventory of that release could then be read, as `nothing_that_a_release_wrote_is_misread` showed. The field is now optional.

**The cost.** A node of 0.4.0 is taken to keep notes. If it keeps none, such an end waits for `accept-loss`.

**The tests.** The last case of `a_later_head_that_reached_only_a_rebooted_spare_does_not_hide_the_end`, and the model's flaw `UnsureBackupTestifies`, which is the old rule. The simulator has no scene or mutant for it.
